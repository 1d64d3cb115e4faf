# A requeue that shifted the machines' names filled their scratch disks

**Found by** the testing of Ray and Slurm.

**How it showed.** A run took 160 MB of each host's 300. The first host was drained, and the requeued job stalled for good with "No space left on device".

**Cause.** Names go by place in the allocation, and a store lies under its name. So each host that moved up kept its former store beside the new one.

**Fix.** An agent marks its store with its Slurm host. Before it copies its mirror, it frees the run's other stores that have its mark and that no agent has locked.
A copy goes only if that name's mirror gives the same, read through, or the mirror's latest record no longer keeps it.

**Test.** `tests/schedulers/test_slurm_sites.py::test_a_host_that_gets_another_name_frees_its_former_store`, and the unit test in `disk/former.rs`.

**Not chosen.** Names that stay with their hosts would save the copying, but a host that comes back after its name was given away still has two stores.

**Cost.** After such a requeue each mirror is read once more. The stores of an earlier release have no mark until an agent of this one has opened them, and stay.

**Tried again.** The testing of this fix found that it removed local shards, which no mirror has, and which had been the last good copy of an epoch. They now stay until their epoch is past keeping.
