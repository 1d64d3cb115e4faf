# A message is a formula that runs where its edge is summed

A message that reads its edge's features or type is a small graph of the usual row-wise operations, run on 32 edges at a
time inside an ordinary exchange. Its gradient is taken by the source's owner, which fetches the gradients of the sums.
[docs/models.md](../docs/models.md) has the result, and [strips-of-edges](strips-of-edges.md) tells how it was made fast.

The choice was made by counting, and only the last row was built.

| way | exchanges in a layer with T types | what crosses | what it covers |
|---|---|---|---|
| follow each type in turn, as PyG's `RGCNConv` does | T | sums | types only |
| a kernel for each layer | 1 | sums | the layers that we thought of |
| the target's owner fetches its neighbours' rows | 1 | raw rows, which the design forbids | anything |
| **a formula, summed as integers like any other term** | **1** | **sums, and their gradients** | **any function of the source and the edge** |

One measurement stands behind it. On FB15k-237 a CompGCN layer of width 192 with its decoder took 20.5 processor seconds
an epoch on two nodes, and 35.3 in PyG on one thread (`benchmarks/links.py pyg`, one run each on a crowded host). A test
holds an R-GCN with 1,000 types to within a tenth of the bytes that it moves with two.

## Why the gradient is not an exchange

A parameter's gradient is a sum over edges. Where an edge is summed depends on the plan, so float32 sums over the edges of
one site would too, and an order-free sum for each edge costs far more than the formula. A tile's outgoing edges are the
same on every plan. So its owner goes through them in the dataset's order, in pieces of 4,096, and adds each piece to the
binned sums. The decoder of [links](links.md) already fetched rows in this way.

The price is that a hub's gradient is fetched once a round and not mirrored, and that the planner has no count of the rows.
It takes every edge for a fetched row. For the CompGCN above that bound was 5.8 GB an epoch, and 1.1 GB were sent.

## The tracer needed no new kind of term

A term was already any function of the source, times a function of the target. An edge's features are recorded as if they
were the source's, with a flag. When such a term is scattered, the flagged operations are cut out as the formula. `GINEConv`,
`GENConv` and CompGCN then trace as they are written. `RGCNConv` does not, as it builds every type's matrix and loops over
them, so the tracer gives it another `forward` with the same parameters.

## A softmax's two sums are one formula

At first the denominator and the numerator were two exchanges. They went back separately and then nearly cancelled. With `GENConv(t=60)` that
failed the test of gradients, which allows 4 times PyG's own float32 error, and the test's case was lowered to `t=40`. That was a mistake: the
test was right. The same two arrangements in torch's float32 showed the cause, with errors 2.6 to 8 times PyG's apart, and 1.1 to 1.3 times
joined. The tracer now joins sums that read the same rows along the same edges, which also saves an exchange. The worst layer's error, in multiples of PyG's:

| | t = 40 | t = 60 | t = 100 |
|---|---|---|---|
| two sums | 2.3 | 4.2 | 5.1 |
| **one formula** | 1.3 | 1.8 | 2.6 |

## What is known to be weak

- R-GCN's mean needs the target's count of the edge's type. All T counts travel with each partial sum, which for 1,000 types
  is more than the sum. Storing the count with the edge at import would end that.
- Every formula has a grid for each column, so each message is computed twice, and none is ever in 8 bits.
