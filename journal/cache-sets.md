# Shares are binned in whole registers, and a matrix keeps its order

**Decision.** `binned::add_shares` names its registers, and tiles' shares lie 256 bytes further apart. An exchange's input is not skewed. **No gain in an epoch's time is shown:** the change saves about 1% of the samples, and was not timed on an idle host.

Samples of `perf` for two epochs of GCNII 4 x 256 on the stand-in, as 11 x 1 with `STRATUM_ISA=avx2`, on six cores of a crowded Xeon. Every run had the same hash.

| | binning shares | sweeps | yardsticks: products | chains |
|---|---|---|---|---|
| 119a9460 | 3,661 | 18,298 | 31,396 | 7,931 |
| **with the change,** twice | 1,788, 2,060 | 19,881, 20,758 | 31,788, 32,238 | 8,232, 8,718 |
| and the skew, on a busier host | 2,289 | 24,048 | 33,385 | 10,591 |

## Shares

The compiler had vectorised two loops across the shares, with a gather for each column. And shares lay 256 KiB apart, so the twelve lines that are added together had one set of each cache. The two fixes were not timed apart.

## The skew, which lost

A [sweep](memory-is-the-limit.md) reads the same 64 columns of rows of 256, and those can use only a quarter of a cache's sets. So the pass before an exchange swapped groups of 64 columns by the row's number, and sweeps also prefetched their lists.
It is the commit "Skew the columns of a matrix that only an exchange reads". We expected sweeps to gain up to a third, and they slowed about as much as the chains did.
That run does not settle it. Its 33 threads shared six cores' caches, and the skew reached every forward exchange but only one of three backward ones in a test.

## A large node's serial parts

A partition's digest is now a sum over numbered pieces, which the threads share. Threads also take tiles in turn to build the routes, as many as the cap has room for. Sorting the remote edges and finding mirrors stay serial. Neither change was timed by itself. [Another page](against-the-release.md) times a build that has both.

## Not built

The forward pass still computes rows that no loss depends on. By an earlier count, skipping them would give 1.03 times on the stand-in, and 1.5 to 5 times on a directed graph with 1% labelled. It needs a mask for each layer that all partitions agree on.
