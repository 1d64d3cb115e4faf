# A price for each kind of operation

**Decision.** A plan's time is a sum of counted work times prices, and the prediction lists its seconds by kind of work. So one
command, `benchmarks/calibration.py`, fits all the prices by least squares. Custom layers and 8-bit rows have prices of their own.

Four layers of width 128 on a directed R-MAT graph that no fit used, as 4 x 1 on a virtual machine of 8 cores:

| layer | seconds, float32 | error | seconds, int8 | error |
|---|---|---|---|---|
| GIN | 0.50 | +3% | 0.31 | +1% |
| GraphConv, mean | 0.48 | +8% | 0.29 | -8% |
| GraphConv, max | 0.84 | +16% | 0.78 | +19% |
| DeeperGCN, max | 1.24 | +13% | 1.02 | +11% |
| GAT, 4 heads | 2.76 | -8%, then -2% | 2.74 | -12%, then -6% |
| DeeperGCN, softmax | 14.3 | **+38%**, then -7% | 14.4 | **+45%**, then -3% |

The softmax is attention with a head for each column, and no fit had more than 8 heads. After seeing this table we made an
edge's factors grow with the power 0.88 of their number. So the last two rows' second figures are no longer unseen.

That table is of older prices. A factor for every column, as in a softmax, has since been vectorised, and has a price of its own. [time.md](time.md) has
later figures, for separate machines.

## The problem

Custom layers were predicted 1.4 to 1.8 times off. Every entry-by-entry operation had one price, be it an addition or a call of
`tanh`, and so had every kind of sum. The old prices had been fitted by hand, with nothing in the repository to do it again.

## The fits

Each is of 61 or 65 plans on the same machine. Errors are root mean square.

| engine | before the fit | after | what was done with it |
|---|---|---|---|
| first 8-bit rows | 22.5% | 14.7% | applied; weighted edges and partial sums got prices of their own |
| packed exchange | 24.6% | 11.3% | applied by about two thirds, as the first cases ran 30% to 60% slower than ever |
| encrypted links, faster sums | 17.1% | 11.6% | not applied: the machine was about 10% slower throughout, and one price wanted to grow fivefold |
| a factor for each column, and a limit for one connection | 21.7% | 12.1% | applied; before these two, a softmax was predicted up to 3.4 times too long |
| faster sums and packing | 22.3% | 11.2% | not applied: the first ten cases met a busy host, and one price wanted to grow 41-fold. The other 55 were off by 13.2% as they stood, and 19 of 23 custom layers by under 20% |

**The machine drifts by more than the fit's error.** One case on one thread took 0.96, 1.26 and 1.13 s in the three rounds.
Expect 17%, not 11%.

## Does it choose well?

`benchmarks/prediction.py` trained GCNII 4 x 256 on the chosen grid and four or five others, once each, on three graphs
that no fit used. The third comes from the same generator as some that did.

| graph | machines | chosen plan's error | behind the fastest | all plans' errors |
|---|---|---|---|---|
| directed R-MAT | one of 8 cores | -1% | 0% | -10% to 0% |
| bipartite ratings | the same | -2% | 0% | -20% to -2% |
| power law, half of the edges mixed | the same | -4% | 0% | -12% to 0% |
| directed R-MAT | 11 of 4 cores, capped at 1 Gbit/s, rates stated | -22% | **14%** | -24% to -7% |

The last row misses both aims. It ran while 64 other machines crowded the same network, and the other two graphs were not
reached. Its five plans were predicted within 5% of each other, and the one with fewest partitions won.

## Wrong guesses

- **A small virtual machine has little contention.** One of 4 cores was predicted at 6.3 s and took 9.5. Its cores are threads of a
  larger, busy processor. Fewer than 8 cores were then counted as a slice of 8, which takes away a third of that error.
  On quieter hosts that made such plans too long by up to 40%, and it is gone again.
- **Exchanges thin out over twenty steps.** With Adam at 0.01, GCNII 16 x 256 sent 0.89, 0.67 and 0.59 of its bound in its first three
  epochs, and 0.54 by the twenty-third. In int8 it sent 0.83, 0.69, 0.62 and 0.54. The expected bytes now fall within two steps. But
  48 layers on 1.2B edges sent 0.85 and then 0.83, so this is a rough guess, and a running job uses its own count.
- **A second of probing tells a link's rate.** Sixty-four machines probed at 309 MB/s, and for ten minutes on end the same ones
  carried about 120. No probe that short can see a network whose capacity is shared and changes. Only measured epochs do.
