# `--gone` took any IP address

**Found by** earlier testing; it was a known issue.

**How it showed.** An address in place of a machine's name was accepted, and gave nothing up.

**Cause.** Ray's former hosts go by addresses that may be listed only on each other's disks, and the exception held for every launcher.

**Fix.** It holds only for a run that is on Ray, or was when it last trained. There a mistyped address still passes, and the stall goes on naming the right one.

**Cost.** Outside Ray, a script that gave `--gone` an address is refused.

**Test.** The test of `--gone` in `tests/test_true_answers.py`.
