# Any 400 from a site's etcd counted as a refused login

**Found by** reading, in the testing of launchers. It was not shown on a running system.

**Cause.** etcd also answers so to a grant that is repeated after a time-out, and to a transaction that is too long. The run then advised giving a `user`, and logged in again.

**Fix.** An error of etcd's own counts only if it is about users or authentication.

**Test.** `a_request_that_etcd_finds_wrong_is_no_refused_login` in `cluster/src/etcd/client.rs`.
