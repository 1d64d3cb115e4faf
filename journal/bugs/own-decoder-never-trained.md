# C1: A module's own link decoder was never trained

The fixes below were replaced: see [unfilled-arguments](../unfilled-arguments.md).

**How it showed.** The run reported a ROC-AUC of 0.95, and the module's decoder scored 0.52.

**Cause.** Only `forward` is traced, and what it does not reach was frozen in silence.

**Fix.** On a dataset of pairs, an unused part with weights is refused if it is evidently a decoder: by its name, or
because another of the module's methods uses it. Any other unused part, but for norms and graph layers, gets a warning,
since a spare layer trains rightly. Training such decoders was never promised.

**Test.** `tests/oracle/test_meanings.py::test_a_decoder_that_would_never_be_trained_is_refused`, seen to fail without
the fix.

**Cost.** A second head that another method uses must be frozen. A decoder with an unusual name and shape, such as
a square matrix that only the script applies, cannot be told from a spare layer, and is warned of.

**Tried again.** Decoders with other names were only warned of. One is now also known by its shape: it takes two tensors
or two embeddings side by side, makes one number of an embedding, or is a table with the embeddings' width.

**The square one.** From the module alone it cannot be told from a spare layer, which trains rightly, so it is now known by its use. A line like `model.judge(z)` in a file that
is running refuses the job, and is quoted. If it is applied only later, as in a notebook, the copy from `to_pyg()` raises an error when the part evaluates with its first weights. The test that was expected
to fail had no script, and asked to refuse the very module that its neighbour asked to accept. `tests/oracle/test_unused_decoders.py` replaces it, and both of its tests fail without the fix.
Reading the part's weights from an export is not stopped.

**Tried again.** Scripts that had trained rightly were refused: `table.head(rows)` beside a spare `head`, and a head that the script trains afterwards. Now the line must apply the module, a copy from `to_pyg()` or a `model`,
and no loop or function may both apply it and call `backward`. The copy's own `forward` also raised if it called the part and dropped the result, or used it only to evaluate, so what `forward` calls is no longer marked.
The tests are in `tests/oracle/test_unused_decoders.py`, and fail without the fix. A copy that is tuned without `train()` still gets the error, which says so.

**Why the rest cannot be mended.** Take two scripts that are the same until the weights are exported. One then loads them into a new module and scores pairs with the unused part; the other tunes that part first,
or ignores it. The second is right, so nothing up to the export may refuse, and the export must load. The first is wrong only in a call of a plain `Linear` on an object that Stratum never saw, perhaps in a process without it.
Leaving the part out of the export, or filling it with NaN, would break the second script (`load_state_dict` is strict, and NaN cannot be tuned), and would still raise nothing under `strict=False`.
The export equals what torch's own loop would give, which leaves that part untrained too. So the warning stays, and so does the test that is expected to fail.

**Requiring `decoder` to be named** was built, and removed. The released manual says what the decoder is when it is left out, and the released `examples/knowledge_graph.py` leaves it out. Every such script is refused, those that are right too.
And it changed no number: with `decoder="dot"`, the script that scores by a distance still got 0.16 from the run for a pair that it puts at -1.30. That script and a right one give Stratum the same job, so nothing can tell them apart.
`test_a_decoder_outside_the_module_is_the_runs` stays expected to fail.
