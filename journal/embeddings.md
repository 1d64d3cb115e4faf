# A learned embedding lives with its vertex

A table of embeddings is split with the graph. A vertex's owner alone holds its row, moments and gradient, steps it, and
saves it. [docs/links.md](../docs/links.md#embeddings) has the result.

| | replicated, as at df9e758 | split |
|---|---|---|
| bytes an entry with Adam | 37 on every node of the first stage | 16 on one node |
| FB15k-237, GCNII 1 x 256 on 4 nodes, 8 batches: bytes an epoch | 3.70 GB | 0.67 GB |
| the same: largest node | 184 MB | 74 MB |
| the same: weights after two epochs | `d8d94f53` | `d8d94f53` |
| the stand-in with pairs and a table of 1.7 GB, GCNII 32 x 256 on 44 nodes of 2 GB, planned only | refused: a node needs 17.4 GB | fits, as 22 x 2 |

## The problem

The table was an ordinary parameter. So every replica held all of it, with binned sums for its gradient, and they added
those up in every batch, although only one of them had a term for any row.

## Mirrors

A mirror needs its hub's row. These were compared by counting, and only the last was built.

| way | sent in a batch | a mirror holds | why not |
|---|---|---|---|
| the mirror steps a copy of its own | nothing | versions, moments and a gradient | It relies on a mirror's backward pass being whole, and nothing would compare its copy with the owner's. |
| the owner sends the row after each step | a row | every version | It needs buffers and checksums of its own. |
| **reading the table is a step that fills a matrix** | **a row** | **nothing more** | It costs a matrix where the row used to be copied inside a pass. |

## The same bits

A row's gradient has one term for each reading of the table, added in the tape's order, so plain float32 is the same on
every plan. Only clipping sums over rows. It takes each tile's squares in float64, and adds tiles in binned sums.

A state's digest has a term for each row, keyed by the vertex's id, so it does not depend on the split. Replicas still
compare the digest of what they share. Nobody holds a second copy of a row, so the checksums that carry a state through
its step are all that guard it between two recomputations.

## Shards

The design said "by tile". A shard holds a partition's tiles, but in the order of the original ids, beside the list of those.
An export and `weights_sha256` need the whole table in that order for every saved epoch. Rows in tile order would have
taken a sort or a seek for each row, and the dataset's vertices on every machine that hashes. Sorted lists only need merging.

## What is weak

- Checkpoints were at first copied whole, which [spread epochs](spread-epochs.md) have replaced.
- The planner does not count the time that saving takes, and a node steps its rows on one thread.
