# On 32 cores, memory is the limit

**Decision.** A partition's own terms are summed for a *band* of up to 16,384 rows at a time, in *sweeps* of 64 columns (`node/src/bands.rs`). Tiles' shares of a large gradient are set aside and binned twelve at a time (`node/src/shares.rs`).
Both move fewer bytes between memory and the cores. No bit of any result changed.

A C program does a layer's gathers, products and streams as 11 partitions would, on a graph drawn like the stand-in, with no links and no guards. Its gathers, products and gradients took 14.6, 6.8 and 5.3 core-seconds where the job's took 13.2, 6.8 and 5.3.
A variant takes it two seconds to try, so it decided the design. Core-seconds a layer on an idle EPYC (Zen 3, AVX2, 32 virtual cores), as means of two turns:

| | others' lists | own lists | gradient | all |
|---|---|---|---|---|
| as it was, first and last | 4.7 | 10.5, 10.4 | 6.6, 6.1 | 32.3, 31.6 |
| sweeps of 64 columns within a round of 1,024 rows | 4.6 | 9.5 | 6.3 | 30.9 |
| within rounds of 2,048; of 4,096 | 4.4; 4.5 | 8.8; 8.9 | 5.8 | 29.4; 30.4 |
| in bands of 4,096; 8,192; **16,384** | 4.4; 4.4; 4.2 | 8.3; 7.9; 7.7 | 6.1; 6.0; 5.8 | 29.6; 28.7; **28.1** |
| bands of 8,192 with sweeps of 32 columns; of 16 | 4.2; 3.8 | 8.7; 12.3 | 5.7; 5.5 | 28.6; 31.1 |
| bands of 8,192, all before the first round | 4.1 | 8.6 | 5.8 | 28.8 |
| bands of 8,192, **the gradient's operands packed by block, and its shares set aside** | 4.1 | 7.6 | 4.9 | **26.9** |
