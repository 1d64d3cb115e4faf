# N40: A spent `--redo-lost-epochs` or `--gone` ended the wait for Ray's former hosts

**How it showed.** A run that had once been started with either lost all its hosts at once, as in a split. `train` founded a new etcd on empty machines,
without waiting for hosts that could have been training on.

**Causes.** Assignments carry the leave to go back for good. The coordinator holds it to its epoch, but the command only asked whether there was one.
And a host named as gone stayed so for as long as the command ran, even after it had served again. Collecting would have given up its epochs too.

**Fix.** The leave counts only until the run has got further. The launcher alone decides which hosts are gone, and drops one that it has seen serve.

**Test.** `test_an_old_leave_founds_no_etcd_beside_hosts_that_may_train_on` failed without the fixes, and with the first alone.

**Cost.** None.
