# Parts ignored the umask, and went into a stranger's folder

**Found by** the testing of guards.

**How it showed.** Parts were 0600 under any umask, and another user's folder in a public place was taken for them.

**Cause.** A store kept its drafts' mode, and the owner was checked only for a folder that did not exist.

**Fix.** `private::Access` gives modes and adopts folders, whether they exist or not.

**Cost.** `--parts` refuses another user's folder, and parts are as open as the umask says.

**Test.** `tests/test_borrowed_runs.py::test_parts_follow_the_umask_and_go_to_no_strangers_folder`
