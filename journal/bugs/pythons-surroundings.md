# Python lost an interrupt, a run and its binary

**Found by** the testing of a study, and the newcomer's.

**How it showed.** A Ctrl-C as a command started was dropped. A run whose path had `..` after a link, or began with `~`, was read from another folder. After `pip install --user` the binary was missing.

**Cause.** `preexec_fn` runs Python's hooks after the fork, which drop interrupts. `abspath` drops `..` by the letter. Only the default scheme's scripts were searched.

**Fix.** The command ties itself to Python, and Ctrl-C is held back until the child is known. Paths go through one function. The binary is looked up in pip's own record.

**Test.** `tests/test_users_shell.py`
