# Sampled steps make epoch 0

**Decision.** With `sampled_steps`, the command trains the reference on small subgraphs, and the cluster starts from the result. The exchange, the protocol and the four promises know nothing of it.

| on a tenth of the stand-in | sampled steps and one exact epoch | exact Adam's best | times sooner to that score |
|---|---|---|---|
| GCNII 32 x 128 | 90.6% at 222 s | 88.9% in 404 s | over 1.8 |
| the same, mixing 0.6 | 56.9% at 227 s | 55.9% in 221 s | about 1.1, since Adam needs some four epochs more |
| residual SAGE 28 x 128 | 99.5% at 201 s | 94.0% in 401 s | over 2.0 |
| the same, mixing 0.6 | 75.3% at 203 s | 25.6% in 216 s | not known |

These are one run each of ec675bdb, which takes [each step twice](#flipped-bits). [The manual](../docs/time-to-score.md#what-it-gains) has the method and the other contestants.
The bar for building it was two times, which [the first timing](#the-first-timing) passed on all four. **Now that is shown only on one, and GCNII with mixing 0.6 misses it.** Of the goals:

| goal | outcome |
|---|---|
| 99% of the gain of 100 well-tuned epochs of Adam, five times sooner | **Not shown, and unlikely.** Adam was cut off after 22 to 66 epochs. 100 epochs would take only 3 to 4 times as long as the steps. Higher rates were no better in 25 epochs: 55.6% for that one at 0.06, and 33% for the residual model at 0.003. |
| the same on the whole stand-in | Only the steps were run: 93.1% with the built-in GCNII. |
| twice as soon as PyG's best sampler | **Missed.** Neighbour sampling had 88.8% at 100 s, and 96.0% at 92 s. |
| Cora and PubMed within a point | **Missed on Cora:** 84.2, 84.0 and 82.7 with Adam, and 81.6, 82.7 and 81.9 with SOAP, against 85.4, 84.3 and 85.4. All the usual epochs after the steps gave 84.5, 85.2 and 84.3. Met on PubMed. |

## The problem

An exact epoch is one step of the optimizer, and a deep model needs a hundred or more. Cluster-GCN got to a score before Stratum did.
Trials in torch at 12 layers of width 32, on eleven graphs, gave the recipe: blocks and neighbourhoods in turn, SOAP, a rate that falls to zero, and then exact epochs.
It reached 99% of Adam's gain on 17 of 20 pairs of graph and model, at a median of 5.8 times less cost. Blocks alone failed where labels show only across communities, and
neighbourhoods alone where a step had too few labels. Nothing had been tried at depth.

## The check at depth

It was to run in torch on a GPU, for which `benchmarks/sampled_trials.py` was written. No GPU could be had, so that script has run only on a toy, and the check was made with Stratum itself.
So the feature was built before the check, and not after. These are validation scores after the steps and one exact epoch, on a tenth of the stand-in, one run each:

| model | optimizer, rate | steps x rows | mixing 0.2 | mixing 0.6 |
|---|---|---|---|---|
| GCNII 32 x 128 | SOAP, 0.02 | 250 x 2,048 | 87.2 | 55.4 |
| | SOAP, 0.05 | 250 x 2,048 | 85.4 | 51.8 |
| | SOAP, 0.1 | 250 x 2,048 | 83.2 | |
| | Adam, 0.02 | 250 x 2,048 | 83.6 | |
| | SOAP, 0.02, and 0.05 at mixing 0.6 | 125 x 4,096 | 85.3 | 53.7 |
| | SOAP, 0.03 | 500 x 1,024 | 84.9 | |
| | SOAP, 0.01 | 500 x 2,048 | 88.9 | 57.9 |
| | SOAP, 0.02 | 1,000 x 2,048 | 90.6 | 56.9 |
| residual SAGE 28 x 128 | SOAP, 0.002 | 250 x 2,048 | 96.6 | 63.5 |
| | SOAP, 0.002 | 125 x 4,096 | | 60.2 |
| | Adam, 0.001 | 250 x 2,048 | 23.4 | |

- **SOAP is much of the gain.** With Adam, the residual model had hardly begun to learn after 250 steps.
- **2,048 rows are the default,** since as many rows in all did no better as fewer or as more steps.
- **A wrong guess:** that the steps want Adam's best rate or more. They want somewhat less.

## How it is built

| choice | why | what lost |
|---|---|---|
| A subgraph has its own degrees. | It is then just a graph, so any traced model runs on it, and torch gives the same weights within 1e-5 from `Dataset.subgraphs`. | Rescaling each sum by the edges that it lost did as well in the small trials, and needs to know the layer. |
| The reference runs the steps. | Every operation is there already, and its bits do not depend on the threads. It got a pool of matrices, and the nodes' kernel for plain sums, which the exact reference still does without. | A core for each piece of a subgraph would scale further, but changes BatchNorm and drops more edges. It was not built. |
| Many steps are drawn together. | A tile is then read and checked once for all of them, in four sweeps in the order of the files. | A tile for each sampled vertex would read 60 MB a step. |
| Edges are halved until a step has at most 64 a vertex. | Memory is then bounded without a look at the graph. | |
| The result is a file in the run's folder. | Machines fetch epoch 0 from the command, again whenever its last copy is lost. | Taking the steps when a machine first asks hides their progress. That remains for when the file is lost too. |

A step of GCNII 32 x 128 takes about 0.22 core-seconds with SOAP, and the profile is nearly all kernels. The process peaked at 287 MB, where the plan said 400 MB.

## Flipped bits

At first only the weights and the optimizer's state were guarded, so a flip in an activation, a gradient or a subgraph silently gave another epoch 0.
Now two trainers draw and take every step, and share only the job, the model and the dataset's files. After each step their losses and the digests of their states are compared,
and every thread computes the known bits, since a processor that always slips would do so in both. The result is read back from its file and held to the digest that both had.

| 40 steps of GCNII 32 x 128 with SOAP, on 20,000 vertices; one run each, on a busy Xeon | once | twice |
|---|---|---|
| core-seconds, less those of the same job without steps | 10.4 | 19.7 |
| planned memory, MB | 317 | 634 |
| the hash of epoch 1 | `7ab7e1fd` | `7ab7e1fd` |

The 0.22 core-seconds and the memory in the section above are from before that.

| option | outcome |
|---|---|
| **Two trainers, side by side in one pool of threads** | Chosen. It is 50 lines, and covers the sampler and every operation, present or future. One trainer's threads fill the other's waits. |
| Checksums on the reference's matrices, as nodes have | Not built. It would cost perhaps a fifth, but every operation with buffers of its own needs its own guard, which took the nodes several rounds of bugs. And the reference must stay plain, to check the nodes. |
| Each step twice in turn, from one state | Not built. It saves the memory, but the subgraph and the step need guards of their own, and it always takes twice as long. |
| Redoing only the step that differed | Not built. The flip may lie in what outlives a step, and flips are rare, so the steps begin again. |

An error of only one trainer counts as a flip, since a flipped exponent often shows as a loss that is not finite.
`test_a_bit_that_flips_in_a_steps_activations_costs_only_time` flips bits in a live `stratum train`. The build before it ran on with no word.

## The first timing

Each step was then taken once. The runs used the same cores and commands as the table at the top, and had the same scores, epoch for epoch.

| | GCNII | with mixing 0.6 | residual | with mixing 0.6 |
|---|---|---|---|---|
| **sampled steps with SOAP, and one exact epoch** | **90.6% at 123 s** | **56.9% at 136 s** | **99.5% at 158 s** | **75.3% at 163 s** |
| exact epochs of Adam, at about that time | 72.4% at 133 s | 42.5% at 129 s | 11.1% at 152 s | 9.1% at 164 s |
| their best in 400 s, which is 33 to 41 epochs | 88.2% | 57.3% | 56.0% | 34.2% |
| exact epochs of SOAP, after 7 to 9 | 22.6% at 88 s | 13.7% at 84 s | 21.8% at 89 s | 15.0% at 89 s |

That read as 2.3 to over 3.3 times sooner. On the whole stand-in, 1,000 steps took as long as 1.6 exact epochs, on five cores of a busy host.

- **Taking each step twice costs GCNII 1.7 to 1.8 times the seconds,** and the residual model 1.3 times, on its ten cores. The hosts differed too.
- **The first timing flattered the steps.** Adam ran in a turn of its own, in which the virtual cores waited 346 s for real ones, and the steps in one where they waited 6 s.
  The second timing ran them side by side, with waits of 26 s at mixing 0.2 and 14 s at 0.6. Adam then took 54 and 66 epochs in 400 s, for 41 and 36.

## Running statistics of a rare kind

A step leaves out an update of a running statistic if the subgraph has fewer than two of the vertices that its mean is over.

| way to tell | outcome |
|---|---|
| The update is exactly zero | Removed. One vertex's variance is only nearly zero, and pulled the running variance from 1 to 0.21 in 30 steps. It also missed an absent kind if kinds share a BatchNorm, and skipped a true mean of zero. |
| The tracer names each mean's vertices in the model | Not built. A run resumes only with an equal model, so the new field would need an exception there, and stored models would lack it. |
| **The engine finds the mean's mask among the model's operations, and counts** | Chosen. It depends on how the tracer writes such a mean, which `tests/oracle/test_subgraphs.py` holds it to. |

The old value stands in for the missing mean. For a shared BatchNorm that is torch's result without that call if the missing kind comes first. Otherwise the earlier kinds weigh a little less, by a factor of one minus the momentum.

## What is left

- A step has about 36 tiles of 64 rows, and threads meet after each of some hundreds of operations. So many cores probably need a larger `sampled_rows`. More than ten were not timed.
- Neighbourhoods touch nearly every tile of a large graph. At 400M vertices that is about 200 GB of edges read for 500 steps of 32,768 rows, by arithmetic, and a bucket is nearly all copied. Nothing of that size was run.
