# Readers failed as a healthy run removed their epoch

**Found by** the check of histories.

**How it showed.** With short epochs, `export --parts` and `weights("best")` failed now and then.

**Cause.** Each chose a number first. Only a plain `export` went on to a later epoch.

**Fix.** Parts are written again from a copy that is fetched as `export` does. Python chooses again if its epoch has changed, also in `to_pyg`.

**Test.** `test_parts_go_on_to_a_later_epoch_if_theirs_is_removed` and `test_python_chooses_the_best_epoch_again_if_it_is_removed` in `tests/test_bounded_commands.py`
