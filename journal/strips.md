# Taking a pass a strip at a time

**The problem.** Products ran at about 100 GFLOP/s a thread in the main job and at 169 alone, and plain loops such as
scaling rows took several times what they take in cache. A pass ran each instruction over a whole tile, 256 KB for
each value. With its scratch, its matrices, the weights and 1.1 MB of binned sums, a thread cycled through over 3 MB.
The second-level cache is 2 MB on the Xeon, and 512 KB on the EPYC.

## The kernel alone

Variants of one product of 256 x 256 x 256, in C, with weights and output cycling through 4 MB; GFLOP/s a thread:

| | 1 thread | 32 threads |
|---|---|---|
| bare multiply-adds | 174 | 159 |
| 12 rows x 32 columns, packing the weights for each tile (as it was) | 151 | 120 |
| the same with the weights packed once, and a fixed stride | 162 | 136 |
| 6 x 64, packing for each tile | 154 | 135 |
| **6 x 64, packed once** | 163 | 140 |

## What was built (bd02f52)

- All of a pass's instructions run on 64 rows before the next 64, so scratch is a quarter of the size. What needs a
  whole tile (a gradient's chains, the loss, a spill) keeps a *tray* meanwhile. The bits are the same, since a chain
  that is stored and taken up again is the same chain.
- Weights are packed once a pass.
- A product's inner loop prefetched the next strip of every matrix, and the binned sums.

Core-seconds an epoch, GCNII 4 x 256 on the stand-in, two runs back to back on the Xeon:

| | whole tiles (d407b5e) | strips |
|---|---|---|
| entry-by-entry work | 8.5 | 4.6 |
| checksums, with each tile's first touch | 5.5 | 3.7 |
| binned sums | 4.0 | 2.7 |
| products | 33.9 | 33.2 |

## Wrong guesses

**That the products were slow for want of cache.** They did not move. Minutes later the same binary ran them at
140 GFLOP/s, and then at 100 again: it is the host's other tenants. Most of the gain is in the cheap loops.

**That prefetching during a product would hide the memory's delay.** A product needs little memory, so it seemed
free. Switched on and off from epoch to epoch, over 14 pairs, it was 0.9% slower, give or take 0.7. It went in
d8a8b20; 5699edd is the last commit with it. That was on the Xeon alone.

**That what suits AVX-512 suits AVX2.** With strips, the gradient's product became slower there, 24.7 core-seconds
against 19.1. Its left matrix is read down a column, 1 KB apart, which lands in four sets of the first-level cache.
Copying it into lines of 272 words (8aa9090) took the kernel from 71 to 80 GFLOP/s, and the job back to 19.6. With
AVX-512 the same copy costs 7%, so it is skipped. Unrolling the loop gained 0 to 3%, and prefetching the next block's
sums nothing.
