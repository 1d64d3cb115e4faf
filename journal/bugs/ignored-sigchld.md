# Python took failures for success where SIGCHLD was ignored

**Found by** the newcomer's testing.

**How it showed.** A job that diverged returned a run, and a failed `predict` returned an earlier file's rows.

**Cause.** `Popen.wait` gives 0 for a child that the kernel has reaped. The command inherited the setting too.

**Fix.** Python waits by itself. If the code is lost, it takes the one that the command prints last for it, and a command that printed none has failed. The command restores SIGCHLD for its own children.

**Test.** `tests/test_true_answers.py::test_python_knows_how_a_command_ended_where_sigchld_is_ignored`
