# A sum as its difference from the layer before

**Decision.** Where links set the pace and layers resemble each other, a partial sum travels as its difference from the same sum in the
layer before (`kernels/src/packing/`). Both ends keep that in 8 bits. It costs about one matrix of memory, so the planner decides.

**It saves a tenth to a third of the bytes. That gains time on slow links, and loses it on fast ones.** The first three rows are the stand-in job on 11 real
machines of 4 cores, from trained weights. The last two are a twentieth of it from new weights, on a busy host whose loopback was capped. Hashes were equal.

| | bare TCP, MB/s | GB without, and with | seconds without, and with |
|---|---|---|---|
| float32, one epoch each, before [listed mirrors](mirrors.md) | 266, 245 | 136, 122 | 61.7, 60.6 |
| float32, switched at each stage's pass for five epochs | not measured | | 51.7, 50.6, give or take 2 |
| int8, three epochs each | 445 | 39, 29 | **17.1, 19.1** |
| float32, 4 x 1, median of three epochs | 125, shared by all | 4.2, 3.7 | 34.5, 29.6 |
| int8, likewise | likewise | 1.6, 1.1 | 17.6, 16.3 |

In the first row both runs used 75% of bare TCP, so there time followed bytes. In the third the cores were the limit ([waiting](waiting.md)). The planner had chosen the coding
there, since its model credits every saved byte. It now tries it only where the links take twice as long as the cores, which on these machines is below about 300 MB/s.

## The problem

[Packing](fewer-bytes.md) had left 17 bits a value, nearly all of them mantissa. We had concluded there that the cores were now the limit.
Counted from outside, the usual machine of 4 cores spent 1.35 on Stratum and 0.9 on its network, and 1.6 were idle. So we turned to bytes again.
**That was half wrong:** an exchange waits for the slowest machine, whose cores are short. A byte also costs the network about 4 ns of processor, so saving
a bit a value is worth a nanosecond even where cores are short.

## What predicts a sum

We took real partial sums between two of 11 partitions (GCNII 32 x 256 on the stand-in at a twentieth), and counted what the packer would need
for what each predictor leaves over. Bits a value, forward / backward, with one for the mask:

| predictor | needs | epoch 2 | epoch 11 | epoch 30 | int8, epoch 30 |
|---|---|---|---|---|---|
| none | | 22.2 / 21.9 | 18.2 / 19.3 | 20.4 / 21.7 | 6.3 / 6.2 |
| the best 8 directions of this exchange | a fit, and 16 products a column | 20.5 / 18.6 | 17.3 / 17.3 | 19.8 / 19.7 | 6.0 / 4.8 |
| the best 32 | four times that | 20.9 / 16.7 | 17.4 / 16.9 | 19.8 / 19.2 | 6.0 / 4.6 |
| the nearest of 64 typical rows | a search | 20.4 / 18.9 | 17.3 / 17.6 | 19.8 / 19.8 | 5.9 / 4.9 |
| the layer before, in 4 bits | half a matrix | 19.6 / 20.1 | 16.1 / 18.2 | 18.4 / 20.3 | 4.4 / 5.1 |
| **the layer before, in 8 bits** | a matrix | 18.8 / 19.7 | 15.5 / 17.8 | 17.8 / 20.0 | 4.0 / 4.9 |
| that, and then the best 8 directions | both | | 14.7 / 17.2 | 16.9 / 19.3 | 3.6 / 4.5 |

We had hoped for the low rank, which needs no memory. Gradients have it, but activations do not, since every layer adds the first one's
full-rank output again. The layer before also predicts the mask: only 2 to 5% of the columns flip, so naming those takes a third of a bit in place
of one. With dropout 0.5 nothing saved more than 0.7 bits, and the layer before nothing. Only the chosen code was built.

## How it works, and what it costs

The sender fits one gain for each row, and the rest is in integers that wrap. So any reference gives the right sum if both ends hold the same,
and nothing has to decide whether the layer before is a good one. A row that it does not predict is packed as before, and no row passes its old
bound. References need no seals: if the two ends ever differ, the sum disagrees with the checksum that it came with.

Packing and unpacking a row take about 200 and 175 ns, against 95 and 100 without. That is about what the network's processor time falls by.
Unrolling the loops for 256 columns made them no faster. The stand-in's nodes spill two layers of eight in place of one, which cost a second in 60.

The planner tries it only if some value reaches two consecutive sums column by column, with no dropout between.

## Counted and left

| | saves of float32's bytes |
|---|---|
| an offset for each column, learned as frames go by | 2% |
| naming the flips of the wanted columns too, as the requests travel | 2% |
| wider classes for the gradients' differences, whose tails are heavier | under 1% |
| a reference for the first layer of each stage, which the stage before holds | 2%, estimated |
| the same coding for mirrors' totals | 2%, estimated; 7% in int8 |
