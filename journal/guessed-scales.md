# Guessed scales, and other waits among many partitions

**Decision.** Where a link carries only a few frames, passes run while the totals travel, small frames share a packet, windows hold a whole exchange, and a quarter of the sums leave on a guess of their scale.
No bit changes. [Umpires](packets-or-waits.md) have since replaced the guesses, and [the exchange](../docs/exchange.md#many-partitions) describes the rest.

**Together the three that could be taken in turns gain about a tenth on emulated links with a long delay, and nothing that shows under pauses.** The wider windows gained about as much again in one pair of runs.
None of these trials was on separate machines. There, on 128, [the build with all of them](shares-follow-speed.md#where-the-time-goes) takes 303 to 429 ms for an exchange and b704d41e 678 to 916. Which change gains how much of that is not known.

| time of an exchange, with wider windows throughout | 10 ms, uneven links | 100 ms | 100 ms, again | 10 ms, with pauses |
|---|---|---|---|---|
| none of these | 1,253 ms | 1,238 ms | 1,296 ms | 1,437 ms |
| passes after the totals, alone | +3% | -4% | -4% | |
| shared packets, alone | +1% | +3% | | |
| half of the pairs guess, alone | +3% | -2% | | |
| the first two | | | -7% | -4% |
| **those, and a quarter of the pairs guess** | **-8%** | **-10%** | **-13%** | **0%** |
| those, and half guess | -3% | -8% | -9% | |
| those, and all guess | -4% | -6% | | |
| half guess, and a quarter of all only once their scales have left | | | -10% | |
| all guess, and three quarters only then | | | -5% | |
| standard error of each figure | 3.5% | 2.8% | 3.9% | 4.3% |

`benchmarks/capped_links.py` ran GCNII 4 x 256 on a tenth of the stand-in, as 32 x 1, with links of 8 or 10 MB/s and 6,000 bytes more for each packet. A link then has 280 sums, much as on 128 machines at full size.
All 32 machines shared four cores of a crowded host, where two runs of one build differed by more than these gains. So the ways took turns **from one exchange to the next** within a run, and a fit took out each layer's and each epoch's own time.

Windows cannot change within a run. These are single runs of 3 layers with pauses, one after another, and so are weaker evidence:

| | none | passes after the totals | shared packets | wider windows | all three |
|---|---|---|---|---|---|
| ms for an exchange | 2,347 | 2,261 | 2,183 | 2,131 | 2,001 |

Two more pairs of single runs disagree with each other. Without pauses, guesses by half of the pairs took 1,579 ms to 1,421. With pauses and a rising load on the host, all four changes took 2,004 ms to 2,310.
The switches and the second wave were only in trial builds, which were not kept.

## The problem

[On 128 machines](sums-on-arrival.md) an exchange is four hops, each of which needs the one before: exponents, scales, sums and totals. A link has one frame in each, so nothing overlaps.

- Links idled through the first two hops.
- Every chunk needs nearly every link's one frame, so all chunks are complete at the same moment. Each then ran its pass before the next was finished, and the totals left only after the last.
- The mean link's sums, 134 kB, just exceeded its window of 128 kB. So most needed a second round trip, while their frame held one of ten buffers.
- Tunnels took three times as much of the cores for each byte as on 11 machines. So we took packets to cost, and credits and wanted columns each had their own. The emulation does not show that sharing them gains anything.

## Why guesses, and not sums of one term

The first plan was to send only sums of one term early, with spare bits for a second rounding. One spare bit would do, since the sender knows the only scale on which the value is a tie.
But such a row also pays for every bit by which its own scale is finer than the true one, and each list would need a second order and references of its own.

A guess needs none of that. It is the layer before's scale, or the sender's own exponent if that is greater. It travels in the frame, so the two ends need not agree on anything, and any guess gives the same total.
What a sum lacks then comes as an ordinary frame in its usual place, and its checksum makes up that of the true sum, which thus also guards the owner's conversion. With half of the pairs guessing, an epoch sent 1.3 to 1.6% more.

The sender keeps its guesses under a checksum. Without one, a guess that flipped to a very coarse scale would have a sum sent twice, and both checksums would agree.

**Wrong guess: the more that leaves early, the better.** A machine has one queue, and its scales wait there behind the guessed sums. With half of the pairs they came 70 to 130 ms later, and with a quarter 0 to 30.
We then expected a second wave behind the scales to fill their hop. It did not, perhaps because guessing also costs the cores, which were short here.

Wanted columns do not go an exchange early. A guessed frame waits only for its own link's, and not for all.

## What was left

| | why |
|---|---|
| A source's row once for several sums of a link | It is [at most 4%](near-the-entropy.md) of the sums on 11 partitions. On 128 a link has a hundredth of those sums, and the planner mirrors a source that two of them need. This was not counted. |
| A cheaper coder | With AVX2, packing and unpacking are 18% of all processor time on 32 partitions, and dense products 19%. The profile shows no other waste that grows with the partitions. |
| Weights' gradients in the next exchange's waits | With many partitions they now run while the totals travel. On 11 machines the slowest has no waits to fill, and the products would need matrices of their own. |
| Guesses in int8 and int16 | A wrong guess would cost about half of a sum's bits, and their owners give credit in parts. |
| Int8 on one host, which is [a tenth slower](sums-on-arrival.md#one-host-and-int8) than with rounds | It took 6% more processor time in the nodes' code here, in one pair of runs on a build that is less optimized than the release. No single function stood out. |
| Windows after [tiles have moved](../docs/shares.md) | They stay as they were dealt when the generation began. |
