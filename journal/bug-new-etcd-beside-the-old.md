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

**Tests.** `crates/simulation/tests/splits.rs` and the `--lasting` schedules, not run without the fix. In
`tests/test_etcd_recovery.py`, the tests of `--gone` and of a stopped run were seen to fail without it, and that of agents beyond
the cut is expected to fail.

**Cost.** A stopped run that hears none of the machines which last trained it waits for them, or for `--gone`.
