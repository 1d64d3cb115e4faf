# The check against torch was skipped in silence

**Found by** the following of leads.

**How it showed.** A module that was not finite on made-up features was never checked, and its wrong trace trained. A `node_type` beyond an embedding's rows trained on zeros, where torch raises.
A BatchNorm of a rare kind was refused, since the piece had no such vertex.

**Cause.** Graphs with kinds were checked on made-up rows, through the tracer's own code for filling arguments, and a check that could not decide let the job pass.

**Fix.** `loop.py` calls the module by code of its own. `stratum sample` searches for every kind and relation. A doubt leads to a piece 16 times as large, and then to a refusal, which `allow_unchecked` waives.
Weights that a warm-up leaves at zero are checked again from other values. If only numbers differ on a piece, as a mean degree does, the piece's own trace is checked.

Failing closed showed one more hole. In a module that draws, the check's own shaking was taken for a draw and raised, so no difference was ever reported.

**Tried and dropped.** Checking again after any passing difference refused a sound `GENConv` on features of 1e6, for a gradient's rounding. Only differences in other results are followed up.

**Cost.** A module that reads kinds has all vertices' records read once more before it starts, and all edges if a relation has none.

**Test.** `tests/oracle/test_closed_check.py`.
