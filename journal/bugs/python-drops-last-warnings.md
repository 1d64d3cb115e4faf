# Python dropped the warnings of a command that it stopped

**Found by** the check of histories.

**How it showed.** After `StopTraining`, `train` returned in silence though the backup had nothing. A command that took over 30 s to collect its epochs was killed.

**Cause.** Leaving the `with` block read nothing more.

**Fix.** It passes the last warnings on, and after 30 s says that it waits.

**Cost.** Leaving `train` waits for the whole collection, however long that takes.

**Test.** `tests/test_true_answers.py::test_python_passes_on_the_warnings_of_a_command_that_it_stops`
