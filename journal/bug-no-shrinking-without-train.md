# K19: Without `train` a run never shrank (open for three machines, and for full ones)

**How it showed.** With `train` detached, a machine that was lost with no spare stalled the run. The stall was told by `status`, and nothing saved was lost.

**Cause.** A plan needs the whole graph's structure and minutes of work. Only the submitter has those.

**Fix.** The run needs no new plan, only other machines for some nodes. A node's budget does not depend on where it runs, and its tiles have a spare copy.
The submitter counts each machine's vacancies when it plans, which takes no time. If no machine hears it, the coordinator's agent issues the assignment with the lost
nodes moved (`leeway.rs`), after the same wait as `train`'s. That is an assignment like any other, so etcd's fences need no change. Its id is a random step above the last.
Two coordinators therefore differ, and a command's next id beats both. The run also grows back by itself, or a reboot of two minutes would have slowed it for days.

A second plan made in advance was not built. It doubles the planning, serves for one loss only, and which machine goes decides its sizes.

**Test.** `tests/test_shrinking_alone.py`, of which the first test fails on the unfixed build (seen), `simulation/tests/shrinking.rs`, and 1,500 schedules of the simulation's `--detached`.
The audit's `no_train_and_lost_machine`, held for 85 s on five machines, shrank the run twice, and all promises held.

**Cost.** Whoever hears none of three quarters of the machines can no longer rule out that they train. `--new-etcd` then wants `--gone`, and `status` doubts.
The machines that take nodes set the pace: with one node on each, epochs take up to twice as long. A `train` that was suspended or cut off meanwhile goes back to its own assignment,
and waits for the lost machine once more.

**What remains.** Machines with no memory for another node, or whose lost tiles had their spare copy on another lost machine, need `train`. So does a run of three.
If two of three could go on by themselves, then nobody who hears only the third could tell their loss from a cut. But two of three are just what `--new-etcd` is for.
It was tried with a third in place of a quarter. The run of three then shrank, but `status` no longer told the stall once two machines were lost, which
`test_a_run_that_went_on_alone_is_known_by_its_machines_or_not_at_all` demands. That breaks what works, so it was left out.
`test_hindered_train.py::test_a_detached_run_shrinks` has three machines, and is expected to fail.
