# `predict` waited for an etcd that was not installed

**How it showed.** Without `stratum-etcd`, `predict` and `verify --recompute` on emulated machines printed the reason and tried on. So did `train` if the file could not be run.

**Cause.** Only `train` looked for the program, and only whether it was there.

**Fix.** All three look before they start a machine, and also whether it may be run. Real machines are left alone, as their programs are their own.

**Test.** `test_no_pass_waits_for_an_etcd_that_cannot_be_run`, seen to fail without the fix. It costs nothing.
