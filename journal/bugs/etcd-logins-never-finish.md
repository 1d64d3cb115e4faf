# Many machines never got into a site's etcd

**Found by** the testing of launchers.

**How it showed.** With the default cost of a login, 40 machines kept one core of etcd busy for ever, and none got in.

**Cause.** Each gave up after 1 s and tried again 0.1 s later, while etcd still worked through the abandoned logins.

**Fix.** A login waits 10 s, and twice as long after each time-out. One that was refused is repeated after a pause that doubles up to a minute, or at once with a new password.

**Test.** `tests/schedulers/test_own_etcd.py`, and the tests in `cluster/src/etcd/access.rs`.

**Cost.** A member that dies in the middle of a login holds that client for 10 s.
