# N18, N19: Under Ray, `status` misjudged a run whose latest epoch was on a former host

**How it showed.** In the audit. Ray gave the name of a holder that was late to another host. With no `train`, `status` said that every copy was lost, and advised `--redo-lost-epochs` (N18).
A new `train` rightly waited for that host, but logged no stall, and `status` said `training` (N19).

**Cause.** Agents know one another by name, and only `train` knows of former hosts. Its wait for them comes before any assignment, where no monitor looks, and each search counted as progress.

**Fix.** Under Ray, `status` calls the agents' verdict a stall, and points to `train`, until the log has that verdict too. `train` tells its wait as a stall.

**Test.** `test_an_epoch_on_a_former_host_is_not_called_lost_and_the_wait_for_it_is_a_stall`. Its first half was seen to fail without the fix.

**Cost.** `status --join` has no log, so under Ray it never calls an epoch lost.

**Tried again.** A sibling was open: a new `train` told nothing for 15 to 20 s while Ray had no machine back, as its launcher's work counted as progress. For a run that was left
training, nothing counts now until a machine with an assignment is heard. `test_a_new_train_tells_in_time_that_no_machine_is_back` failed before.
The audit (triplets 860003) also showed the wait's stall offering `--redo-lost-epochs` for a host that was 6 s late (N42). It now offers `--gone`, and only the verdict
after that offers to go back. The first test asserts that too, and failed before.

**Tried again,** with no `train` at all. The collector ended such a run as lost: [N71](ray-collector-ends-a-sound-run.md).
