# Resuming a stopped run of 1,000 nodes told of a lost coordinator

**Found by** the audit with 1,000 nodes, seed 100213, in both runs of it on 61f96dfc. One run on 1ad3538d held, and two more there were cut short.

**How it showed.** The run is stopped, and `train` resumes it on the same agents with a new etcd. It logs "the coordinator on m16 was lost, and another has taken over", and resumes 4 to 6 s later. No epoch is lost or wrong.

**Cause.** The new etcd's founders are mostly the old members' hosts, and listen at the same addresses with the same credentials. So an agent that takes the new assignment up before those hosts have ended their old members
talks to the old etcd. It checks which cluster answers only before it asks for a lease. But it had one id for its lease in every cluster, and the old etcd still had that lease. So the agent renewed it, read that it was itself the
elected one, and started a coordinator, which took a generation from the old etcd and told the machines of it. The new etcd then elected another machine.
It is a race that a crowded host makes likely, since the old members then live longer. Nothing in it depends on the fixes between those two builds.

**Fix.** An agent draws a new id for its lease whenever it turns to another cluster. The old etcd does not know that id, and the check before a grant then keeps the agent out of it.
The result of an election that was being read just as the agent turned is dropped too. That second race is from reading the code, and has no test.

**Test.** `test_a_resumed_run_takes_no_coordinator_from_the_etcd_before` has three machines, whose members of etcd end 2 s after they are killed. At first it looked only for the stall, and the unmended build gave that in 1 run of 3,
as the new etcd may elect the same machine. It now requires that no coordinator starts before the new etcd has a quorum, and failed 3 times of 3 without the fix.

**Cost.** None.
