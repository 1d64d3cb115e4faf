# G1: Raw rows cross between partitions (embeddings fixed, the rest cannot be)

**How it shows.** The brief lets only partial aggregations cross cut edges. `clients/raw_features_cross.py` finds vertices' own rows on other machines.

| what the script finds, of 4,096 vertices | before | after |
|---|---|---|
| mirrors' learned embeddings, in the packets | 252 | 0 |
| mirrors' features, on both machines | 252 | 252 |
| features in the packets, where a module takes the mean or the maximum of `x` itself | 155 and 384 | the same |

## Embeddings

**Cause.** Only the owner stepped a row, so it sent the row to its mirrors whenever a pass read it.

**Fix.** A mirror already found its owner's gradient, to the bit. It now loads the row and its moments from the checkpoint, which every machine fetches anyway, and steps them
(`node/src/tables.rs`). Before each save, owners send one checksum to each partition that mirrors them, so a copy cannot drift unseen.

**Test.** `tests/test_mirrored_embeddings.py`, which fails without the fix. `same_bits.rs` shows that the bits are the reference's.

**Cost.** A mirror holds as many copies of its row as the owner does (four with Adam), and the plan counts them. A node with mirrors reads most shards at each start, not only its own.
The mirror's machine still knows the row: it is computed there, and is in the checkpoint.

**Tried again.** No bit differed from the reference's, and no alarm was raised, in:

- 120 random models with a table under maxima, attention, means, formulas and NaNs, on random grids. `same_bits.rs` keeps 28 of them.
- Ten random jobs at their tightest cap, half with a node killed, with four optimizers, weight decay, clipping, staleness up to 4 and predicted weights. Each node kept 6 MB to spare.
- Six traced modules with two tables (R-GCN, GAT, GINE, `EdgeConv`, maxima, weighted GCN) on 3 x 2 nodes, with portable or AVX2 instructions.
- Three runs of e483d90 at the cap that their plan had filled, which were predicted from, resumed and recomputed. Each got a plan that fits. A job whose pins leave no such plan would be refused.

The walks through a table outside the optimizer's step noted no progress, so on a node with tens of gigabytes of rows they would have been told as a stall. That was found by reading, and was not run
at such a size. They now count as work (`no_walk_through_a_table_is_taken_for_a_spin`, which fails without that).

## Mirrors' features

A mirror repeats its vertex's row-wise work from the encoder on. These are the planner's counts for GCNII 8 x 256 on the stand-in at a tenth of its size, with links of 1 Gbit/s.
The brief allows 40% of the naive split's bytes, and 1.25 times the mean on the busiest machine.

| partitions | mirrors | bytes an epoch | of the naive split's | busiest machine | expected seconds |
|---|---|---|---|---|---|
| 8 | 50,609 | 3.78 GB | 23% | 1.02 | 2.9 |
| 8 | none | 9.12 GB | **56%** | 1.15 | 7.4 |
| 48 | 92,199 | 7.94 GB | 19% | 1.09 | 1.6 |
| 48 | none | 16.9 GB | 40% | **2.51** | 7.0 |

So without mirrors each grid breaks one limit. A hub's owner must then send a sum to each of the hub's remote neighbours, and where the hub is that neighbour's only one there, the sum is the hub's own row.
Sending mirrors the encoder's output in place of the features would hide them from the script, but one vertex's row would then cross in every pass, and not once. That was not done.

## A sum of one neighbour

No design avoids this. Let `v` have the one neighbour `u`, on another partition, and let the module begin with `lin(mean(x_j))`. The weights' gradient at `v` is the outer
product of `v`'s gradient and `x_u`, and its output is `W x_u`. The reference's bits need the aggregate `x_u` where `v` is. Sending `W x_u` instead changes the bits, gives `x_u` away
whenever `W` can be inverted, and is impossible for a maximum, which does not commute with `W`. Keeping all such pairs together would forbid cutting any edge that is alone
between a vertex and a partition, and a connected graph has no balanced split of that kind in general. What crosses here *is* a partial aggregation, and links are encrypted unless `tls = false`.

So the script cannot come out right. [The architecture](../../docs/exchange.md#what-crosses-between-partitions) lists what crosses, and what turns each off.
`test_no_vertexs_features_are_on_two_machines` in `tests/test_supply.py` is expected to fail.
