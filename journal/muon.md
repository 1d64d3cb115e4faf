# Muon

**Decision.** Muon orthogonalises in float32, where torch uses bfloat16. Every replica of a stage takes the step on one
thread. A matrix is hidden if the operation graph has a product before it and a product after it.

The error of one step against the same formulas in float64, relative to the step, in the worst hidden matrix of a 3-layer SAGE:

| | width 21 | width 128 |
|---|---|---|
| Stratum | 3.1e-6 | 5.4e-6 |
| torch, with its cast to bfloat16 taken out | 5.0e-6 | 6.3e-6 |
| `torch.optim.Muon` as it is | 5.5e-2 | 8.1e-2 |

So torch's own step is 5 to 8% rounding. Imitating its casts would not give its bits, since its sums have no fixed order, and
was not built. The float32 products that the engine already has give one result on every processor. The tests hold Stratum to
torch without the cast within 1e-5 over five epochs, and to torch as it is within 15% of one step.

## Smaller choices

- **Which matrices.** "All but the encoder and the head" means nothing for a traced module, so the rule reads the graph. Naming
  AdamW's `params` overrules it.
- **One rate.** AdamW takes Muon's `lr` unless it is given its own, so that there is one number to tune.
- **State.** Every parameter has two moments, as with Adam, and Muon leaves the second at zero. That wastes a third of a hidden
  matrix's checkpoint, and keeps one layout for shards, digests and the budget.
- **Threads.** A step costs 30 n³ operations for a matrix of n x n, which is 24 GFLOP for 48 x 256. The planner counts it. It will
  matter for wide models on small graphs, where replicas could share the matrices out.
- **Flipped bits.** Weights and momentum stay under the step's checksum. The iteration's buffers do not. A flip there makes
  replicas disagree, which is caught, but with one partition only `verify --recompute` would find it.

## Tuning the rates for the time to a score

These were the times to 80% on a tenth of the stand-in, on 32 cores with AVX2, one run each:

| seconds (epochs) | GCNII, Adam | GCNII, Muon | residual, Adam | residual, Muon |
|---|---|---|---|---|
| Stratum, float32 | 38 (15) | 69 (27) | 140 (55) | 30 (10) |
| Stratum, int8 | 32 (15) | 56 (27) | 98 (52) | **23** (10) |
| PyG, full batch | 82 (15) | 173 (27) | cut off after about 200 | 65 (10) |
| PyG, Cluster-GCN | **20** (4) | 134 (4) | 47 (5) | 43 (1) |

These are epochs to 80% validation accuracy on the stand-in at a tenth, at seed 0. A dash did not get there in 80.

| full batch, float32 / int8 | 0.0003 | 0.001 | 0.003 | 0.01 | 0.03 | 0.1 |
|---|---|---|---|---|---|---|
| GCNII, Adam | | | 77 / 77 | 31 / 31 | **15 / 15** | 44 / 44 |
| GCNII, Muon | | | - / - | 46 / 46 | **27 / 27** | 41 / 41 |
| residual, Adam | 72 / 72 | **55 / 52** | 68 / 69 | - / - | | |
| residual, Muon | | | 19 / 19 | 10 / 10 | **10 / 10** | |

Cluster-GCN has two things to tune. Here a dash did not get there in 5 epochs, and a star not in 8.

| | steps an epoch | 0.0001 | 0.0003 | 0.001 | 0.003 | 0.01 | 0.03 |
|---|---|---|---|---|---|---|---|
| GCNII, Adam | 10 | | | | | **4** | 5 |
| | 40 | | | - | - | 5 | * |
| | 125 | | | - | - | - | |
| GCNII, Muon | 10 | | | | | 6 | * |
| | 40 | | | - | 5 | **4** | * |
| | 125 | | | - | 5 | - | |
| residual, Adam | 40 | * | 6 | - | - | | |
| | 125 | 6 | **5** | - | - | | |
| residual, Muon | 10 | | | | | 2 | |
| | 40 | | | 3 | 2 | **1** | 1 |
| | 125 | | | 2 | 1 | 1 | |

Neighbour sampling was not tuned. The benchmark samples with NumPy, as PyG's loader needs a compiled extension that the tests do not install.

The rate of 0.01 with 40 steps was chosen for the residual model with Muon because it scored highest after its one epoch.

## Other seeds, and neighbour sampling

These go with the table of times above. All of Stratum's times there and here are from before the [guards against flipped bits](bugs/flipped-bit-in-hand.md), which cost time, and before the rounds of speed.
These ran on 6 cores with AVX-512 of a busy host, whose load changed threefold. **Trust the epochs, and the seconds only to a factor of two.**
The int8 row is from a build with coarser gradients, which has been withdrawn.

| seconds (epochs) | GCNII, Adam, seed 1 | seed 2 | residual, Muon, seed 1 |
|---|---|---|---|
| Stratum, float32 | cut off at 150 (12) | 79 (15) | 116 (11) |
| Stratum, int8 | 98 (15) | 65 (15) | 96 (11) |
| PyG, Cluster-GCN | 114 (4) | 127 (7) | 44 (1) |
| PyG, neighbour sampling | 131 (2) | 75 (2) | 108 (1) |
