# Every release was 0.1.0

**Found by** the newcomer's testing.

**How it showed.** The documented upgrade installed nothing.

**Cause.** The version had never been raised.

**Fix.** This release is 0.2.0. `train` and `status` also name a machine that breaks off their calls, as one of another version does.

**Test.** `tests/test_users_shell.py::test_pip_can_tell_this_release_from_the_earlier_ones`
