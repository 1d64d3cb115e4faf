# K19: Without `train` a run never shrank (open for three machines)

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

**Tried again.** A run that could not train on fewer machines, for want of ports, memory or disk, ended or stood still for good, where it used to wait for the lost machine and go on.
Such failures now make a machine overdue, and a run that gets nowhere grows back as soon as it can. `a_run_that_cannot_train_on_fewer_machines_goes_on_when_the_lost_one_is_back` failed before (seen).

A `train` that joined a shrunk run with more epochs to keep panicked in the planner, as the survivors had more nodes than seats. The estimate for int8, which places the nodes anew, is now left out then.
Giving them the seats was tried, and kept the run from growing back.
`test_a_run_that_has_shrunk_can_be_given_more_epochs_to_keep` failed before (seen).

Three refusals were wider than they had to be. Silent machines that lack the room for all nodes no longer count as a run. `status` still tells the stall while their agents are down or have not had
the time to shrink. And a run that was stopped or has finished goes on with new machines for most of its old ones, as it did. The last two have tests in `test_shrinking_alone.py`, which failed before (seen).
`--new-etcd` must still want `--gone` for three quarters, even at once and with `train` attached, since those may shrink later.

The simulation's `--detached` had left out a `train` that is cut off during a pass, which failed some seeds. The checker was wrong. The machines stay with the run, or go back to it, and it held the numbers of their nodes
against a stall that it had put into the numbers of the pass. The user was told of all those nodes. It now uses one numbering, and the combination is back.

**Tried again,** by reading `leeway.rs`, `resizing.rs` and how a command takes a shrunk run over. No way to lose an epoch or to hang was found. Nothing was run for it.

**Full machines shrink too.** The elected agent's planner can split the job anew, but it was held to the same least number of machines as a move under the old plan, and that number came from the vacancies.
So a run with one large node on each machine, like Halvard's, never shrank. The least number is now three quarters, whatever the room.
That alone did not pass the test. The fastest plan for the survivors used one machine, was too small to be allowed, and was dropped in silence. The planner now tries again with all nodes.
The cost is that `status` and `--new-etcd` take three quarters of such a run's machines for a possible run too, as they did for all others.
`test_it_shrinks_onto_machines_that_have_no_room_for_another_node` in `tests/test_planning_alone.py` failed before (seen). Full machines that cannot read the dataset still need `train`.

A build that checks for overflow also showed that a shrunk run, with more nodes than seats, counted billions of idle nodes. It now counts none.
