# A newcomer made `status` fail until the next election

**How it showed.** `test_a_newcomer_gets_a_lost_machines_tiles_with_the_submitter_gone` failed now and then, when the lost machine
had the coordinator: "the latest saved epoch is not known".

**Cause.** A machine that has not caught up may be a holder with an empty disk, so it and one silent machine leave a real doubt. The
next coordinator ends that, but the roll call gave up after 3 s, before the old one's lease had run out.

**Fix.** While machines that have caught up hear etcd, and another has yet to, a call that is in doubt waits for up to 20 s.

**Tests.** `test_status_waits_for_the_election_that_a_newcomer_waits_for`, seen to fail without the fix.

**Cost.** In that state `status`, `export` and `verify` answer later, unless `train` follows the run from the same folder.
