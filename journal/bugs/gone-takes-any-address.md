# `--gone` took any IP address

**Found by** earlier testing; it was a known issue.

**How it showed.** An address in place of a machine's name was accepted, and gave nothing up.

**Cause.** Ray's former hosts go by addresses that may be listed only on each other's disks, and the exception held for every launcher.

**Fix.** It holds only for a run that is on Ray, or was when it last trained.

**Cost.** Outside Ray, a script that gave `--gone` an address is refused.

**Test.** The test of `--gone` in `tests/test_true_answers.py`.

**Tried again.** Under Ray a mistyped address still passed, and the stall went on naming the right one. The command now asks the launcher for every host that Ray, the run's folder
or a host's list knows, and refuses any other. If Ray does not answer, it takes the user's word. `test_an_address_that_is_no_host_cannot_be_given_up` in
`tests/schedulers/test_ray_giving_back.py` shows it. It costs one look at each host's `scratch`, and only when `--gone` names an address.
