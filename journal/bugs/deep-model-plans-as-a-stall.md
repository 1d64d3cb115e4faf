# Planning a deep model was told as a stall

**Found by** the testing of the engine, on a busy core.

**How it showed.** While it planned 1,000 layers, `train` said that no work moved in it.

**Cause.** Compiling a stage noted no progress. Counting a routine's matrices also took time with the square of its layers, as did scanning its ways to stash.

**Fix.** Compiling is bounded work, whose processor time counts as progress. The count follows what each step takes and gives back, and a stage of over 136 layers has only some of its ways scanned.

**Test.** `test_it_is_no_stall` in `tests/test_deep_plans.py`. The stall needed a busy core, and the test was not seen to fail without the fix.

## Thousands of layers took minutes

**Cause.** A deep stage's program outweighed a shard of the planner's cache, and was compiled anew for each question. Three loops of the tape and the compiler took time with the square of the layers. The search moved one layer at a time, and a refusal made some hundred searches.

**Fix.** The cache has one shard and holds three cuts, and those loops are linear. Stages of over 136 layers are cut and stashed in twelfths, and packed by bisection. A refusal of over 512 layers tries only more memory.

**Cost.** Such a stage may recompute or spill up to a twelfth more of its layers than it must.

## It still did where nodes cannot keep them all

**Found by** the test of that fix, which had been dropped for taking too long.

**Cause.** Fitting a stage asks for some fifty programs, and the cache held three. So each layout compiled them all again, and then walked each for its budget.

**Fix.** A budget now reads only a program's outline (`plan/src/outline.rs`), which is small, and the planner keeps outlines and no programs. Stages of over 256 layers get fewer steps, down to three.

| GCNII, 16 wide, with too little memory to keep all | layers compiled | processor seconds |
|---|---|---|
| 2,000 layers in two stages, before | | not ended after 55, in a release build |
| the same with outlines alone | 400,000 | 62 |
| the same with fewer steps too | 123,000 | 21 |
| 2,000 layers, refused on 4 nodes | 275,000 | 37 |
| 2,000 layers on 16 nodes, and on 64 | 328,000 and 827,000 | 49 and 131 |
| 10,000 layers, the most that a job may have, in two stages | 560,000 | 134 |

Each is one run. All but the first are of the development build, on a host with seven times as much work as cores. The search spreads over all cores.

**Cost.** A stage of over 768 layers may recompute or spill up to a third more of its layers than it must. Its leanest way is still tried.

**Tests.** `a_deep_stage_has_few_ways_and_still_its_leanest` in `planner/src/stashing.rs`, and the last two of `tests/test_deep_plans.py`.
