# A lost member of etcd was tried for ever on one bad spare

**Found by** the testing of copies.

**How it showed.** A spare had no room for a member. etcd stayed at two, and the next loss took its quorum.

**Cause.** The choice of a host knew nothing of earlier tries.

**Fix.** A host whose learner has not caught up after 20 s is passed over for 200 s. Both grow with each try.

**Test.** `a_host_whose_member_never_catches_up_gives_way_to_another` in `crates/protocol/src/etcd_members.rs`.
