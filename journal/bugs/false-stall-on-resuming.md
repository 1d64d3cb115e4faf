# Resuming a stopped run of 1,000 nodes told of a lost coordinator (open)

**Found by** the audit with 1,000 nodes, seed 100213, in both runs of it on 61f96dfc. One run on 1ad3538d held, and two more there were cut short. So it is not known whether the fixes between those builds brought it.

**How it shows.** The run is stopped, and `train` resumes it on the same agents with a new etcd. It logs "the coordinator on m16 was lost, and another has taken over", and resumes 4 to 6 s later. No epoch is lost or wrong.

**Cause,** from the log. The machine that the old etcd had elected started a coordinator for the new assignment, about half a second before the new etcd's members started. The new etcd then elected another. Why the agent still took itself for elected was not found.

**Why it stays.** No fix was tried.

**Test.** None.
