# `--from` a run that is training failed, or dropped the best epoch

**Found by** reading, in the testing that records clients' requests, and then reproduced.

**How it showed.** Beside a fast run with `keep_epochs = 1`, one of six `train --from` failed with "epoch 53 is no longer kept". Another
went on with a warning that it lacked an epoch that was kept as a best.

**Cause.** The epoch was chosen once, and the best was copied last of all. The old run removed them meanwhile.

**Fix.** The last epoch and the best are copied first. If the old run has moved on and dropped either, its new latest epoch is chosen,
up to twenty times. Fourteen of fourteen tries then passed. Other old epochs may still be left out, with a warning.

**Test.** `test_a_run_that_moves_on_while_it_is_taken_over_gives_its_new_latest_epoch`, in `tests/test_commands_beside_training.py`.
