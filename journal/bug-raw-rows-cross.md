# G1: Raw rows cross between partitions (open)

**How it shows.** The brief lets only partial aggregations cross cut edges. `clients/raw_features_cross.py` finds vertices' own rows on other machines.

| what crosses | why | can it be mended |
|---|---|---|
| a mirrored vertex's features, once for a plan | a mirror repeats its vertex's row-wise work from the encoder on | only by doing without mirrors. In the design's measurement the busiest partition then moved 3.75 times the mean, where the brief allows 1.25 |
| a mirrored vertex's learned embedding, in every pass | only the owner steps it | probably: the mirror could step its own copy from the summed gradient. That has not been tried |
| a sum or maximum over one neighbour, where a module aggregates `x` itself | it *is* that neighbour's row | no: the owner needs exactly that number, in any design that gives the reference's result |

**What was done.** Nothing in the engine. The documents said that only sums cross, and now say what does, and how to turn mirrors off
([architecture](../docs/architecture.md#what-crosses-between-partitions)).

**Test.** `test_no_vertexs_features_are_on_two_machines` in `tests/test_supply.py`, which is expected to fail.
