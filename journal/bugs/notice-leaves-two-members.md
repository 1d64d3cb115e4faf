# A notice left etcd with two members while a third caught up

**Found by** the testing of the fix for [two notices](notices-take-the-quorum.md), as a lead: with two members left, killing the second leaver took the quorum.

**Cause.** A leaver's member was treated as a lost one, and removed before its successor was added. Until that voted, etcd needed both of the others.
With two leavers and `stratum train`, one of those two was itself about to go. If that command had just died, its lease kept etcd so for 5 s.

**Fix.** A leaver's member that answers keeps its vote until its successor has one. The submitter is that successor as soon as only one machine stays.

**What stays.** With no successor, etcd goes from three members to one, and its API changes one at a time. The second removal follows the first at once, or after an election. A leaver that dies just then takes the quorum, as does one that
dies when another member has already left. Either is the loss of most members, and takes that machine's return or `--new-etcd`.

**Cost.** The elected agent calls a leaver's member at each step, which takes a second if its host has gone.

**Test.** `a_leaver_votes_until_its_successor_does` in `crates/protocol/src/etcd_members.rs`. The order that it replaces was pinned by the test beside it.
