# N41: `status` gave no state beside a new `train` that had told a stall

**How it showed.** In the audit (grid 860002 and triplets 860003, Ray), after a blackout, when one machine answered and had not caught up. `status` printed only its doubt.

**Cause.** With enough silent machines to be training, and no witness, it kept back everything, since its epoch may be from an old disk.

**Fix.** If the present `train` has logged a stall, that is told, with no epoch in the JSON. The exit code stays 1.

**Test.** `test_status_tells_the_stall_of_a_new_train_that_has_only_an_empty_machine`, which failed without the fix.

**Cost.** None.
