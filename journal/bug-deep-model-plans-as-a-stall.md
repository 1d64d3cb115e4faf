# Planning a deep model was told as a stall

**Found by** the testing of the engine, on a busy core.

**How it showed.** While it planned 1,000 layers, `train` said that no work moved in it.

**Cause.** Compiling a stage noted no progress. Counting a routine's matrices also took time with the square of its layers, as did scanning its ways to stash.

**Fix.** Compiling is bounded work, whose processor time counts as progress. The count follows what each step takes and gives back, and a stage of over 136 layers has only some of its ways scanned.

**Test.** `test_it_is_no_stall` in `tests/test_deep_plans.py`. The stall needed a busy core, and the test was not seen to fail without the fix.

## Thousands of layers took minutes

**Cause.** A deep stage's program outweighed a shard of the planner's cache, and was compiled anew for each question. Three loops of the tape and the compiler took time with the square of the layers. The search moved one layer at a time, and a refusal made some hundred searches.

**Fix.** The cache has one shard and holds three cuts, and those loops are linear. Stages of over 136 layers are cut and stashed in twelfths, and packed by bisection. A refusal of over 512 layers tries only more memory.

**Left open.** In the development build, 5,000 layers on four nodes take 29 processor seconds with memory to spare. Where they cannot all be kept it is still minutes: 2,000 layers in two stages had not ended after 60,
and refusing 600 took 46. Each cut that is tried compiles about 16 programs a stage, and the search fits the same cut several times.

**Cost.** Such a stage may recompute or spill up to a twelfth more of its layers than it must.

**Tests.** `a_deep_stage_has_few_ways_and_still_its_leanest` in `planner/src/stashing.rs`, and the last of `tests/test_deep_plans.py`.
