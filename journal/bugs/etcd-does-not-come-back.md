# D19: Frozen members of etcd were never restarted, and a founding could not be resumed

**How it showed.** `splits/frozen_etcd_is_never_restarted.py`, `splits/blackout_while_etcd_is_founded.py`.

**Cause.** A member was ended only while the others had a quorum. Only the very processes that were named could found etcd.

**Fix.** A member that does not answer even without a quorum is ended too. A founder is known by an id in its folder, and founds
for as long as it has no data and etcd has never listed its members. An empty disk has another id.

**Tests.** The first two tests of `tests/test_etcd_recovery.py`, seen to fail without the fix.

**Cost.** Two small synced files when an agent starts.
