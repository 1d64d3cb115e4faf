# K31: `status` briefly reported a cut that was none

**Found by** the audit, as the rest of the same fault [in `stratum train`](staggered-return-called-a-cut.md).

**How it showed.** Just after a blackout or an outage of etcd, `status` said that etcd could not be reached from a machine that had yet to find it again.

**Cause.** One heartbeat from each machine did not show that the others had only just found it. `stratum train` knows that from having listened.

**Fix.** A heartbeat says whether its agent has found etcd or a coordinator within the last 5 s. While that holds of all that have both, a snapshot says that etcd does not answer the rest "yet".

**Cost.** `status` names a true cut up to 5 s later after an outage. It reports the stall as before.

**Test.** `nor_if_they_have_only_just_been` in `crates/protocol/tests/after_a_blackout.rs`, which was an expected failure.
