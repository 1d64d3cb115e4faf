# A relation's sum, GELU, and why models with kinds stay slow

**Decision.** A sum over one type of edge picks its edges out and goes through the plain kernel, and GELU is computed a register at a time. No bit changes.
**The goal of twice PyG's speed for every family is missed** for `to_hetero`, HGT and R-GCN with up to 16 types.

| seconds an epoch, in turns | PyG | before | after | times PyG's speed, by medians |
|---|---|---|---|---|
| GAT | 0.316, 0.317, 0.307 | 0.130, 0.139, 0.152 | 0.145, 0.154, 0.154 | 2.1 |
| links, an MLP | 0.279, 0.240, 0.264 | 0.120, 0.130, 0.139 | 0.129, 0.130, 0.134 | 2.0 |
| R-GCN, 4 types | 0.134, 0.103, 0.129 | 0.115, 0.120, 0.114 | 0.103, 0.100, 0.105 | 1.3 |
| R-GCN, 16 types | 0.228, 0.240, 0.202 | 0.180, 0.169, 0.155 | 0.160, 0.143, 0.143 | 1.6 |
| HGT | 0.775, 0.707, 0.762 | 0.527, 0.543, 0.914 | 0.525, 1.087, 0.612 | 1.2 |
| `to_hetero` | 0.171, 0.089, 0.306 | 0.306, 0.400, 0.179 | 0.369, 0.384, 0.300 | 0.5 |
| `to_hetero` again, with each of Stratum's runs by its fastest epoch | 0.057, 0.059, 0.060, 0.136 | 0.121, 0.123, 0.134, 0.148 | 0.109, 0.120, 0.121, 0.131 | 0.5 |
| R-GCN, 4 types, likewise | 0.144, 0.198, 0.261, 0.113 | 0.100, 0.122, 0.114, 0.092 | 0.091, 0.094, 0.083, 0.075 | 2.0 |

These are the small graphs of `benchmarks/families.py`, on 4 cores of a Xeon whose load was 60 to 150, with the same hashes before and after. **They are noisy:** GAT, the links and 16 types run the same code
before and after, and differ by up to 15%. No quiet host was to be had.

## What each change gained by itself

The host has no counters of instructions, so this goes by a profile's samples, against those of the dense products, which did not change.

| change | gain |
|---|---|
| a relation's sum by the plain kernel | Its own samples fell by about 40% in `to_hetero`, which is 8% of the epoch. R-GCN with 4 types gains 10 to 20% on the clock. |
| GELU without branches | Its samples fell from 3,800 to about 2,000 of HGT's 60,000. It has `libm`'s bits for all 2^32 floats. |
| slices and concatenations copied once, with a checksum of their source (44754032, taken out in the next commit) | **None.** The copy took 6,300 samples and saved 2,900 of `memmove`'s, and the checksums' did not fall. The first copy's cache misses are the cost. |

A [batch](strips-of-edges.md) had filled, compared and copied three rows for every vertex, though five in six edges are of another relation, and most vertices have none of this one.

## What stands in the way

Every value has a row for every vertex, whatever its kind. So with three kinds, two thirds of all entry-wise work, copies, checksums and finished sums are for rows that nothing reads. Only large products skip them.

| share of the samples, with starting and saving | `to_hetero` | HGT |
|---|---|---|
| dense products | 18% | 9% |
| finding and moving the rows of zeros that those skip | 7% | under 2% |
| entry-wise work, copies and checksums | 17% | 25% |
| the kernel and etcd | 17% | 13% |

In `to_hetero` the products alone take about 0.11 core-seconds, and PyG's whole epoch 0.23 to 0.39. So twice its speed needs tiles of one kind, and passes that skip the tiles of other kinds.
That is another order of vertices, which changes the bits of sums over vertices, so it was not built.

R-GCN with 16 types spends a third in products, as the forward ones are made twice: for their scale, and to be summed. [A bound in place of the first](strips-of-edges.md#options-that-were-not-built) would change bits too.
