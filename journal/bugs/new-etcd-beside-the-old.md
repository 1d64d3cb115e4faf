# D20: `--new-etcd` could start a second run beyond a split

**How it showed.** After a larger plan that never started (`splits/new_etcd_counts_the_wrong_plan.py`), when the split widened
during the command (K17), and with no check at all when the run was taken for stopped (G10). Machines that were long gone had to
be named again (K18).

**Cause.** Silent machines were counted once, against the newest plan, before any had left the old etcd.

**Fix.** Each assignment carries the fewest slots of any plan that is not yet fenced off, and the machines that may follow the old
etcd. The coordinator starts nothing until too few of those have stayed behind. Names that `--gone` has given are kept until the
machine is heard.

Agents that join beyond the cut (the rest of K17) cannot be counted. This side sees the same as when two of three machines are
destroyed, where `--new-etcd` must work. The far side sees the same as when one is destroyed and a newcomer takes its place, which
must work without `train`. So neither can refuse. A machine that was named as gone, and returns while `train` is detached, is such
an agent too.

Asking for `--gone` whenever the silent machines could be a quorum of etcd was considered next. It would refuse the plain command in the very case that it is for, and
still not close this: a quorum that has taken newcomers in can lose its old members one by one, so that every name is rightly given and the far side trains on.
Only a rule that newcomers get no slot without `train` would, and a detached run would then not outlive its spares.

Both rules were then built and run. Each breaks what works, and neither was kept.

| rule | agents beyond the cut | what it broke |
|---|---|---|
| without `--gone`, most of the plan's machines must answer | the command refuses, as the test wants | `test_with_most_of_etcd_gone_the_run_goes_on_only_by_the_command_that_it_gives`: the advised command is refused |
| with no `train`, only machines that the assignment names get a slot | the far side stalls | `test_a_newcomer_takes_the_place_of_a_silent_machine_with_no_command`: it stalls for good |

No third rule can do better. Those two tests are the two sides of the split, each by itself. No message crosses the cut, so each side does in the split what it does in its
test, where it must train. A record of the newcomer in a place that both sides reach would tell them apart, but agents that are started by hand share no such place.

**Tests.** `crates/simulation/tests/splits.rs` and the `--lasting` schedules, not run without the fix. In
`tests/test_etcd_recovery.py`, the tests of `--gone` and of a stopped run were seen to fail without it, and that of agents beyond
the cut is expected to fail.

**Cost.** A stopped run that hears none of the machines which last trained it waits for them, or for `--gone`.
