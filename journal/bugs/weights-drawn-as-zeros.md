# C8: A module's missing weights were drawn as zeros

**How it showed.** Without `initial_weights`, or with `initial_weights_for`, matrices were 0 and stayed so.

**Cause.** The tracer wrote a constant 0 as every parameter's `init`.

**Fix.** It also writes `draws`, with the size of the module's own weights, which are used for those that the job does
not give. They are apart from `init`, so earlier runs resume. A fixed tensor, and a file from before, are refused by
name.

**Test.** `tests/oracle/test_trained_copy.py::test_a_modules_weights_are_drawn_if_the_job_does_not_give_them`, seen to
fail without the fix.

**Cost.** None.

**Tried again.** A traced GCN with BatchNorm trained from a job file without `initial_weights`.
