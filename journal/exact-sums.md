# The same bits on every plan

**The problem.** The design's own table shows two float32 runs that differ only in vertex order drifting 1e-2 apart
in 50 epochs. So every sum that a plan could reorder has to be free of order. There are three: over neighbours, over
the inner index of a product, and over vertices.

## Over neighbours: 25 bits a term, for every vertex

The design gives each destination a grid from its largest term and its degree, with 32-bit sums up to degree 64 and
64-bit above. It warns that sending the wide ones whole lifts traffic from 30% of the naive split to 38-41%.

We left the degree out of the grid: a term is always 25 bits. Then what decides a *partial* sum's width is the number
of terms in that partial sum, and not the destination's degree. Nearly all partial sums have a few terms, also those
bound for hubs, so nearly all fit 32 bits, and were later packed into fewer ([all-to-all](all-to-all.md)).
Both ends can work the width out from their own
tiles. The price is precision that low-degree vertices could have had (31 bits at degree 1). It was not needed: each
layer's gradient is within 2.9 times the error of PyG's float32, and usually level with it ([accuracy](accuracy.md)).

Not built, and why:

- *Bins as in ReproBLAS, for neighbours too.* It would save the two rounds that agree on grids, at twice the bytes in
  every partial sum. Grids are 2 bytes against 1,024.
- *Widths that follow the data*, such as skipping ReLU's zeros. The planner could no longer predict bytes.
  That was a poor reason, and they came later ([fewer bytes](fewer-bytes.md)).

## Within a product: our own kernel

The design suggests `matrixmultiply`, the one library that gave a row the same bits in any company. We measured it
against a kernel that defines each entry as one chain of fused multiply-adds, on a 256 x 256 x 256 tile and one core
(`kernel_rates` at 3faecaf):

| | AVX-512 | AVX2 |
|---|---|---|
| `matrixmultiply` 0.3.11 | 146 GFLOP/s | cannot be chosen at run time |
| one chain an entry | 169 GFLOP/s | 85 GFLOP/s |

Speed was the lesser reason. The library's bits depend on its blocking and on whether the processor has FMA, so an
upgrade could change every hash. A chain has a one-line definition that any processor can meet, and the tests hold
each instruction set to that line. It has since given equal hashes on Intel and AMD machines.

## Over vertices: 40-bit integer bins

A tile's gradient is float32, and tiles are added in two bins of 40 bits at fixed places, held as 64-bit integers.
With ReproBLAS's doubles, room for 2^23 tiles would leave 30 bits a bin. 64 sums share their bins, so that a block is
plain data that can be merged, sliced and sent. Adding a tile costs 25 us beside the 200 us of the product that made it.

## Wrong guesses

We assumed that a plain loop inside a function compiled for AVX-512 would use it. Twice it did not, and only a profile
showed it.

| one tile, in cache | at 3faecaf | at 32aa64a | what was wrong |
|---|---|---|---|
| binned sum | 57 us | 25 us | the closure was called through a shim that was not inlined, and ran as SSE2 |
| dropout, AVX2 | 552 us | 28 us | a branch on each random bit |
| ReLU's signs | 16 us | 3 us | the compiler cannot pack a mask; now by hand |
| ReLU's gate | 46 us | 7 us | likewise |

The second time, the weighted sum of two matrices captured its factors by reference and stayed scalar. The kernel's
own timing missed it, because there the factors were constants. It took 6.8% of the main job's processor time, and
2.5% after 7ce47b5.
