# The audit of the new engine

A model that had written none of the code ran [the audit](../docs/promises.md) on delta coding, listed mirrors, split embeddings and the new
records of TLS. **No fault gave a wrong hash, lost a saved epoch, saved one in a stall or broke a cap. One run hung with no stall told,** which breaks the fourth promise.

| | found | how | state |
|---|---|---|---|
| 59 | **After a change of plan a run was silent for 122 s, until the audit gave up, and `status` said `training`.** The new assignment had one machine in two slots, so two nodes never started and nothing was late. By its code, `Assignment::readdress` takes changes of slot for swaps, which a chain of them is not. | `thrifty-int8`, harsh, seed 9121, after 102 faults | mended, with a unit test of the same slots, and such an assignment is now refused; **not audited again** |
| 60 | With all links capped at 6 to 25 Mbit/s, a stall was told that was over within 1.3 s. No work was redone. | once with seed 9124; then 4 times in 26 such spells (9130, 9131); 8 times in one spell on real machines, where four jobs shared the links | **open** |
| 61 | A machine that was cut off as a recheck began was named by the check's node numbers, which the log had on a healthy machine. | `rechecked-long`, seed 9113, 4 of 8 cuts | fixed in 4a982c0; the same seed then held in 9 of 9 |
| 62 | A machine that was lost as a recheck began was named after 5 s, but with no nodes. | `rechecked`, harsh, seed 9141 | **open** |
| 63 | The check of growth failed twice, on an agent that went from 23 to 30 MB. Both times it was one step and then flat. The largest agent of the long run had 33 MB early and late. The step's cause was not found. | the long run, and one job on real machines | **open**; the check is unchanged |

## The runs

| | builds | runs | minutes | faults | epochs | exports | changes of plan | slowest report, s | findings |
|---|---|---|---|---|---|---|---|---|---|
| unbroken, float32, with delta coding and 749 listed mirrors | about f544e31 | 1 | 90 | 365 | 7,989 | 298 | 2 | 5.4 | 63 |
| harsh, int8, meant to last 52 minutes | ca9b150 | 1 | 27 | 102 | 3,740 | 68 | 2 | 5.1 | 59 |
| short | about f544e31 to ef3d3a8 | 28 | 185 | 474 | 14,272 | 491 | 50 | 5.9 | 60, 61 |
| short, the last round | 45099d0 | 12 | 81 | 220 | 5,702 | 216 | 15 | 5.2 | 62 |
| real machines | ef3d3a8 | 4 | 21 each | 68 | 6,198 | 73 | 8 | 6.7 | 60, 63 |
| real machines, the last round | 45099d0 | 4 | 5 each | 16 | 1,461 | 20 | 4 | 5.3 | none |

Every epoch and export had the reference's bits. The slowest report is among faults that must stall a run. The seeds were 9101 to 9151, and 57 of the 62
kinds of fault were dealt. The host's 32 cores had a load of 41 to 64 in the median, and 143 at most. None of 40 flipped bits saved a wrong epoch (e8d2e80).

The real machines were a submitter and five others, of 4 cores, with links capped at 400 Mbit/s. Four jobs shared them and met the same faults, which are counted by job:
GCNII with delta coding in each precision, a traced model, and a link job. They met cuts, a freeze, a split, losses of power, blackouts, and empty and old disks.
In the first round a machine was also destroyed. Their references ran on another machine, at ef3d3a8.

## Where the audit was wrong

Each change was checked by a model that had not written it.

| failed | why | now |
|---|---|---|
| Nodes were started again after pauses. | A recheck does that by design. | Those checks end where a recheck begins. |
| A cut machine's own nodes were called healthy. | They had just been ended for a recheck. | A machine with no live node is known by its last. |
| No epoch lasted through a cut, on real machines. | The machine was a spare. | Only a victim that has nodes must hold an epoch up. |
| `--new-etcd` refused in a split of two machines (seed 9146). | Five machines that had been destroyed earlier still count as silent, as `--gone` is not remembered. That is the safe side. | Unchanged, so the run counts as failed. |

## The review of the changes to checks

| change | verdict |
|---|---|
| The simulation misses no node that is at work elsewhere (4868db4). | As strict, since that node is reachable. |
| It allows a stall for 10 s after a fault (4868db4). | Looser in the letter. In 600 quiet spells of 200 schedules the allowance never applied. |
| The audit types `--gone` as the message gives it. | As strict. It now also checks that no running machine is named. |
| It merges a table's rows from several shards. | As strict. A missing, cut or doubled shard, swapped ids and one flipped bit were each noticed. It reads no moments, and never did. |
| `same_bits.rs` compares digests in two parts. | Stricter, since the written shards are now compared too. |

## Random jobs that did not end in time

Of seeds 930001 to 930300, 285 were clean at 7d20be7b, on four cores of a host with up to twenty times as much work as cores. No bit differed, and no bound was passed.

| the others | seeds | cause |
|---|---|---|
| 8 | 930121 to 930125, 930265, 930266, 930268 | The host's load made etcd or machines fall silent. They were clean when run again. |
| 4, and three of an earlier sweep | 930142, 930179, 930205, 930269; 910100, 910163, 920017 | They drew `STRATUM_ISA=portable`, which calls a function for each multiply-add, and passed the sweep's 90 s. With vector instructions each ended with the reference's bits. None was run to its end without. |
| 2 | 930025, 930093 | Their own plans foresaw longer than 90 s. They were saving epochs, and were not run to their ends. |
| 1 | 930012 | The guard on rounding refused to predict with a run whose loss had been 2e20. That is tried twice, and the sweep takes the stall between for a fault. |

Three older suspicions did not hold. Seed 8003 of the large jobs kept its bounds. Four jobs at staleness 250 were never told that no work moves, though one with a gigabyte of versions had saved no epoch after 80 s on that host.
A run of 075f0b3 with `ARMAConv` is refused by Python since its operations have changed, as the changelog says. It exports, predicts and goes on with `from_run`, and `stratum train` resumes it to its own bits. One with `TAGConv` resumes from Python too.

On 751a9015, 321 of 324 were clean (seeds 940001 to 940231, and 941001 to 941093), and no bit differed. Two [passed the bound on bytes between racks](bugs/bound-between-racks-of-stages.md). One, 941029, drew the portable kernels and passed the 90 s.
