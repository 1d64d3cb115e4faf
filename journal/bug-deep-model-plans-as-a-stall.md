# Planning a deep model was told as a stall

**Found by** the testing of the engine, on a busy core.

**How it showed.** While it planned 1,000 layers, `train` said that no work moved in it.

**Cause.** Compiling a stage noted no progress. Counting a routine's matrices also took time with the square of its layers, as did scanning its ways to stash.

**Fix.** Compiling is bounded work, whose processor time counts as progress. The count follows what each step takes and gives back, and a stage of over 136 layers has only some of its ways scanned.

**Left open.** Planning 5,000 layers still takes 93 processor seconds with memory to spare, and longer without. No one function has over a tenth of the time at 2,000.

**Test.** `test_it_is_no_stall` in `tests/test_deep_plans.py`. The stall needed a busy core, and the test was not seen to fail without the fix.
