# A leaver counted on the vote of a `train` that had just ended

**Found by** the testing of the last fixes for notices and etcd, 3 times of 3.

**How it showed.** With two machines, etcd's members are theirs and that of `train`. `train` and one agent got SIGTERM within a second, as when their host shuts down. Both ended at once, with no warning.
Two newcomers joined the other machine, and nothing trained until `train` was typed again. Nothing was lost.

**Cause.** Each counted on the other's vote. A lease outlives its holder by 5 s, so the leaver took the member of `train` for one that stays. And `train` learnt of a notice only from etcd, up to a second late.

**Fix.** A leaver asks the members that it counts on, and stays until a quorum of them answers. Once the dead one's lease has run out, etcd shrinks as usual. That covers any member that died just before a notice.
With this alone the run still stalled in 1 of 4 tries in which the notice came 0.2 to 0.8 s before the other signal. So `train` now also takes a machine's own word for its notice. The run then went on in 16 of 16, from 0.05 to 1 s.

Taking a silent member for lost at once was weighed. One that is only slow would lose its vote, and etcd could shrink to a single disk for no reason. Revoking the lease of `train` would not cover a member that is killed.

**Cost.** Such a leaver stays about 10 s. Every leaver calls two or three members twice a second, and one that cannot reach enough of them stays for all of its notice.

**Tests.** `test_a_leaver_does_not_count_on_the_vote_of_a_train_that_has_just_ended` in `tests/test_keeping.py`, which hung before. `a_leaver_does_not_count_on_a_member_that_has_only_its_lease_left` in `crates/protocol/src/etcd_members.rs`,
and `the_submitter_is_needed_as_soon_as_one_of_two_machines_tells_of_its_notice` in `crates/cluster/src/etcd/mod.rs`.
