# Five bits for a gradient's terms

**The decision.** A gradient's terms keep 8 bits, rounded to nearest. We tried five, dithered, with no mask of wanted columns (4dd3920). An epoch moved 15% fewer
bytes, but the deepest GCNII then needed a fifth more epochs for the last 3% of its loss, as the table under *Dither* shows.

The table is the gradient's distance from float32's, in percent, from the same weights after 30 epochs. The bytes are GCNII's on 4 partitions.

| terms forward | terms backward | GCNII 32 x 128 | directed, 1% labelled | DeeperGCN | Cora | MB an epoch |
|---|---|---|---|---|---|---|
| 8 | 8, as before | 2.4 | 1.1 | 3.4 | 6.1 | 447 |
| 7 | 8 | 3.4 | 2.0 | 3.4 | 15 | 419 |
| 6 | 8 | 6.1 | 5.3 | 3.8 | 31 | 390 |
| 6, dithered | 8 | 7.1 | 4.3 | 4.6 | 16 | 392 |
| 8 | 6 | 2.6 | 1.4 | 4.4 | 8.4 | 397 |
| 8 | 6, dithered | 2.5 | 1.3 | 3.2 | 11 | 399 |
| **8** | **5, dithered** | **2.7** | **1.7** | **3.2** | **12** | **375** |
| 8 | 4, dithered | 3.0 | 2.6 | 3.2 | 27 | 352 |
| 8 | 3, dithered | 4.2 | 4.3 | 3.1 | 39 | 331 |

A bit saves about 6% in either direction. Forward it nearly doubles the error, which we put down to tipped ReLUs, and dither does not help.
Backward all is linear, so noise that is right on average mostly cancels in the weights' gradient. In that commit, the rivals are a switch on
`Rounding::fewer_bits` and on where `model/src/precision.rs` chooses `Rounding::Dithered`. The definition before is that of df9e758.

## The problem

On separate machines both bytes and processor time count. We hoped to find the bytes in the code, and counted sampled frames of the trained
stand-in first. In bits a column:

| | forward | backward, 5 bits, of the wanted columns |
|---|---|---|
| as packed | 5.5 | 2.3 |
| entropy, given the row's size | 5.4 | 1.9 |
| a Rice code | 5.3 | 2.1 |

Predicting a row from the best of the frame's earlier rows saved 6% forward and 18% backward, and from 32 principal components 8% and 18%. So
the packer was near the limit, and the bits had to come out of the definition. ([The layer before](delta-coding.md) predicts far better.)

The mask of wanted columns costs a bit a column and an all-to-all. It left out a third of the columns, at 2.5 bits each, so it no longer pays.

## Dither

A term is rounded to a 256th of a step, a number from a fixed table is added, and the low 8 bits are dropped. The place in the table is a hash of the
term's multiplier, which every partition computes alike, so no vertex id is needed. Zeros stay zeros.

**What that costs.** A hub's row has the same multiplier, and so the same error, in all of its neighbours that share a scale. On the full stand-in the
gradient's error went from 0.2% to 0.8% at one epoch, and from 1.2% to 2.6% at another. For GCNII 48 x 256 after 178 epochs it went from 0.8% to 1.7%. Hashing
the destination too should help, but a sender does not know whose sum it makes.

**It probably costs the deepest GCNII some learning,** which the gradient's error had not led us to expect. These are GCNII 48 x 256's least validation loss
against float32's, and the epochs to come within 3% of that. The other studies in [docs/precision.md](../docs/precision.md) are level.

| seed | float32 | 8 bits, to nearest | 5 bits, dithered |
|---|---|---|---|
| 0 | 82 epochs | -1.5%, 86 | |
| 1 | 88 | -1.0%, 84 | +2.6%, 118 |
| 2 | 94 | | +1.6%, 106 |

## Where the processor's time goes

Core-seconds an epoch, for 8 layers on a quarter of the stand-in as 11 x 1, from trained weights, in turns on a busy host. *After* includes
the same day's gains in the wire, the mirrors and the binned sums.

| | before | after |
|---|---|---|
| all | 25.6 | 20.8 |
| the gather's kernels | 5.3 | 3.5 |
| packing and unpacking | 3.5 | 2.8 |
| the operating system | 3.2 | 2.5 |
| binned sums of gradients | 1.1 | 0.7 |

The rest of *after* is 8-bit products 2.4, which run near the processor's peak; rounding and other work on entries 1.9; the exchange's own loops 1.3; agreeing
on scales 0.6; seals 0.8, mostly waiting for memory; the encoder's and the head's float32 products 0.8; copies and the wire's checksums 0.5; and about 2 in
pieces of under 1% each. We aimed for 30% less, and got 19%. On a quiet machine of 8 cores, 32 layers as 4 x 4 went from 12.0 s to between 9.4 and 10.6.

- **The gather was bound by its instructions,** where we had assumed memory. With all rows in cache a term took 8 to 11 ns, and a lean loop in C took 4. One large
  function served every case, and set all of them up for each list. Three small kernels take 5 ns, or 8 with dither, and half as long as before on short lists. In
  training a term still takes 17 ns, so now it is memory. Asking 32 edges ahead, into the first-level cache, beat 8, 16 and 64, and the second level.
- Finishing and rounding a total in one kernel, and scaling 8-bit rows without going through floats, saved 1% together. Asking early for a total's row saved 2%.

## What failed

- **A Rice code in bit planes,** with `pext` (25c57da). It took 185 ns a row forward, to pack and unpack, against 244, and 130 against 169 backward, with 4 to 7% fewer
  bits. We had estimated 80 ns. That is 3% of an epoch for a second codec of 650 lines, which AMD's processors before Zen 3 could not use.
- **Pushing two or four vectors of small values at once** made the packer about 8% quicker.
- **Strips of 16 or 8 rows,** so that scratch stays in the first-level cache, made no operation quicker.
- **Asking for the next strip during this one** moved the wait from the seal to the prefetch.
