# Over 2^32 edges on 128 machines

## The questions

One host has neither the memory nor the disk for such a graph, and its processes share a page cache and a loopback. So only many machines can tell:

1. What do an import's steps cost when 128 workers meet in a real bucket, and does its time grow in proportion to the graph?
   Seventeen machines with an eighth of the graph are asked first.
2. Do counting, fetching, training, replacing a machine and recomputing work beyond 2^32 edges, and how long does each take?
3. How long does an epoch of the tenth take on 64 machines, beside 075f0b3?
