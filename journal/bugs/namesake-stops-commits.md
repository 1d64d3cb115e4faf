# D1: A second agent of one name stopped a run in silence

**How it showed.** After another agent had briefly had a machine's name, or the site's etcd was full, nothing was saved and
`status` said `training` (`stalls/commits_fail_in_silence.py`, `saving/same_name_twice_hangs.py`,
`splits/ray_paused_worker_hangs_the_run.py`).

**Cause.** The newcomer's lease took `members/NAME` with it, and the first agent never looked at the key again. The coordinator
retried a refused transaction for ever and told nobody.

**Fix.** Each survey checks the machine's own key. Of two agents with one name the later has it, and the other is mute until that
is gone. Writes that are refused for 5 s while nothing is late are a stall with the cause `etcd`.

**Tests.** `test_training_goes_on_after_a_second_agent_has_had_a_machines_name`, seen to fail without the fix, and
`writes_that_etcd_refuses_are_told_while_the_nodes_still_run_ahead` in the simulation, which was not run without it.

**Cost.** One more read of etcd at each registration. If a machine's clock has stepped back, its next agent waits 5 s for the last
one's lease.
