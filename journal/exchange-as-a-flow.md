# An exchange as a flow

**Decision.** An all-to-all has several legs, and a round's frames are taken from whichever peers have them. An exchange has three all-to-alls where it had
four or five, and the next frame comes from a heap. The bits are the same. **No gain in time is shown:** we expect 5 to 7%, and the shared host's noise was
greater. It is kept for the heap, which a grid of 128 partitions needs, and should be timed on separate machines.

`benchmarks/capped_links.py`, with GCNII 8 x 256 on a tenth of the stand-in, against the same build without this change. Seconds an epoch, for every pair of runs, while compilers shared the cores:

| | before | after |
|---|---|---|
| 6 machines of 1 core, links of 85 MB/s give or take 30%, float32 | 6.75, 6.55, 6.88 | 6.25, 6.68, 7.55 |
| the same in int8 | 4.42, 3.68, 4.16 | 3.00, 4.63, 4.00 |
| 3 machines of 2 cores, 130 MB/s, int8 | 5.02 | 5.08 |
| 6 x 4 at staleness 7, 4 layers | 3.11 | 3.07 |
| one host with no caps, 3 x 1 with 2 threads, 4 layers | 3.87, 4.40 | 3.86, 3.55 |

The aim was an epoch within 10% of the greater of its floors in float32, and 25% in int8. The best runs were 36% and 15% above, and the worst 70% and 60%.

## Why links and cores are idle together

At 85 MB/s a core, the benchmark has the real machines' proportions: float32 used 72% of bare TCP, against their 70%. It adds no delay but its queues', and
no core is taken away by a host. A trial build timed each phase before the change, while the host was quieter. Milliseconds an epoch, on the mean machine:

| | float32: wall | processor | its bytes at bare TCP's rate | int8: wall | processor |
|---|---|---|---|---|---|
| forward sums, with their passes | 2,403 | 1,171 | 2,090 | 1,030 | 798 |
| backward sums, with theirs | 2,043 | 1,546 | 1,610 | 1,117 | 1,017 |
| mirrors' totals, and waiting for the slowest | 396 | 118 | 260 | 425 | 116 |
| scales | 165 | 83 | 20 | 180 | 91 |
| wanted columns | 123 | 24 | 130 | 119 | 23 |
| the longest lists | 71 | 46 | 0 | 45 | 24 |
| outside exchanges | 362 | 211 | 110 | 364 | 179 |

1. **They are idle at different times.** Forward sums are many bytes and little work, and backward sums the reverse. At staleness 0 neither can lend the other its
   slack, so the true floor is the sum of each exchange's greater floor. A costlier code would pay in the forward pass alone.
2. **Each exchange waits for whichever link is slowest just then.** With even links the epoch took 4.98 s and not 5.76 (its plan also sent 4% fewer bytes), and the sums were within 10% of their floors.
3. **The short phases use links or cores, and not both.** This is the part that the change addresses.

## What changed

The parts were not timed one by one. Each bound is from the table above.

| change | at most |
|---|---|
| hubs' totals follow the sums on each link, as their rounds finish | 2% in float32, 4% in int8 |
| wanted columns travel beside the exponents, in frames that a socket takes whole | 2%, 3% |
| frames are taken from any of 8 watched links, not in ring order | unknown; it should matter when a host pauses a peer |
| a heap chooses the next frame | nothing at 6 partitions |

Totals wait for their rounds, which needs a new rule against deadlock: while the earliest frame is not ready, no later one is begun. `node/src/random_flows.rs`
tests the argument with frames that outgrow the sockets, under random delays and real cuts. Its test of delays takes under 21 s, and without that rule it had not ended after 80.

## What failed, or was left

**Wrong guess: one frame a thread is too shallow a queue.** With 2 MB of unsent bytes a socket in place of 128 KiB, the sums took 1% less and the wait after them
twice as long: 6.15 s an epoch against 5.76, and 5.92 with no limit on the lead too. TCP shares a link evenly, and the order of rounds shares it by need.

Weights' gradients are not deferred into the waits, as that needs one more matrix. The longest lists still leave the links idle, for 1% of an epoch. Scales cannot go
ahead, as they need every row of the layer before.
