# Slow machines, growing, and who plans

**Decision.** A slow machine is named after two epochs, and relieved then. A link counts as slow only once a probe with the others' streams stopped agrees. A run with no spare shrinks as soon as it has waited
for as long as the move takes, and it grows up to `max_machines`. `stratum train` stays the planner while it is there. While it is not, the elected agent runs the same code.

`benchmarks/goodput.py`, with eight machines on links of 20 Mbit/s and epochs of 25 s. All shared three cores of a busy host. Each figure is one run, and every run had the reference's bits.

| trial | before: epochs lost | now | seconds from save to save, now |
|---|---|---|---|
| one link is 3 times slower, for six epochs | 8.1 | 3.6 | 61 65 35 29 28 29 |
| the same, with a spare | not run | 3.6, before the probe was made quicker | 61 66 44 24 26 24 |
| the same, with no spare and no `train` | not run | 4.9 | 57 59 64 39 28 29 |
| a machine is lost, with no spare | 4.5, at 075f0b3 | 2.1 | 79 26 |
| the same with no `train` | not run | 2.0 | 70 25 25 |
| four machines join four, at 32 s an epoch | unused | used in the epoch under way | 31 26 24 24 |
| the same with no `train` | unused | used after one epoch | 32 30 26 25 |

Seven machines take 26 s, so the plan that keeps the slow link is within 11% of leaving it out.

## Why a slow link was never relieved

Each row adds one change.

| build | what the probe found, of 2.4 MB/s and one link of 0.8 | the move | epochs lost |
|---|---|---|---|
| before | 1,250 MB/s for all | none | 7.6 to 8.1 |
| counters from `/proc/net/dev`, and no review for work that hides behind links | 0.8, and a sound link at 1.4 or 1.1 | after two epochs, with that sound machine cut down too | 4.4 |
| a query for the link alone, so that all measure at the same moment | 0.8, and up to four sound links at 1.1 to 1.3 | none | over 7 |
| links that seem slow are measured again, with only their own streams | 34% and 40% of the usual, and no other | 17 s into the third epoch | 4.3 |
| a probe answers without waiting for its streams to end | the same | sooner | 3.6 |

In a network namespace `/sys` showed the host's `eth0`, which carried nothing. The probe took that for a failure and silently gave the assumed rate, also for the first plan.
Besides, a machine that computed for 1.4 s of 59 where it had taken 0.5 began a new review, which ended the trial of the last.

**Wrong guess: sound links seem slow because the machines measure at different moments.** Aligning them made it worse. What a machine receives is its share of the others' full links, and TCP shares those unevenly over a second.
The first plan's probe is now confirmed in the same way.

## Slow cores

Three machines had a core each, and one's nodes were stopped for two thirds of the time. The run moved after two epochs of 19 and 23 s. It promised 11.0 s and gave 12 to 13, where 2.38 machines' worth of cores would take about 12.
Slowness that moved every 3 s was told, of all three, and caused no move. The rules for that are [unchanged](replanning.md). The host was too busy for a count of epochs lost: the healthy run took 12 to 31 s an epoch.
An earlier trial on four machines had promised 26 s and given 38. That was not repeated at its size.

Naming needs no fit. Each plan carries what its nodes should spend, and `protocol/src/stragglers.rs` holds every window of epochs to that. So it also works with `replan = false`, and sees a recovery at once.

## Shrinking

A run waited for three epochs in all. The first protects the work in hand, as it does with a spare. After it, a machine that came would save only the move back. So the second wait is now as long as a move, and 5 s at least.

## Growing

A run grows if the fitted model promises 4%, and goes back if the epochs then show otherwise. The audit's first job for it rightly never grew: on capped links its model gave 0.96 s for three machines and 1.02 to 1.08 for more.
But resumed on another grid, it grew before any epoch was measured, from 2.6 s to 3.4, and stayed, since it had only the model's 4.4 s to beat. Growing now waits for a measured epoch.

## Whether the elected agent can be the only planner

It was built as `stratum planner`, and the rows without `train` above are its. It did not replace `train`'s planning, nor `leeway.rs` and `resizing.rs`.

| the dataset is | the agent's planner | so |
|---|---|---|
| in a folder that all machines see | as good as `train`'s | it could be the only one |
| in a bucket, in format 2 | plans from the summary, and machines count. It cannot list mirrors, which [sends about a fifth more](planning-from-a-summary.md) | `train` plans better below 2^30 edges |
| in a bucket in format 1, or only on `train`'s host | cannot plan | `leeway.rs` is still the only way to shrink |

For the last row, machines would have to cache the summary and the ranking, and count their own tiles and spare copies. Their plans would still list no mirrors, and format 1 has no summary. That was not built.
`unattended.rs` collects into a folder that no machine sees, which no planner changes.

An agent's plan may have no fewer slots than the assignment before it allowed. `--new-etcd` and `status` count on that number, and may never hear of the new plan.
