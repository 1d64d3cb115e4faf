# Checking the promises against recorded runs

Each check holds what clients sent and got back, while machines failed under load, against the list in `tests/audit/PROMISES.md`,
which also says how to repeat it. Every node is its own process, and every machine has its own network namespace and disk.

| check | commit | runs | minutes | faults | epochs | calls | promises broken |
|---|---|---|---|---|---|---|---|
| first | c4cd5c8 | 10 | 78 | 209 of 55 kinds | 5,694 | 24,583 | 67 of 98 |
| second | c4cd5c8 | 3 | 23 | 74 of 33 kinds | 2,503 | 10,248 | 103 of 158 |
| third | b70bfcb to 262bc8a | 11 | 74 | 166 of 51 kinds | 4,551 | 26,947 | 41 of 158 |

The last column also counts what the bugs' scripts and the project's own admissions show. It grew because a second reading of the
documents added 60 rows, and because P63 no longer counts as held "but for a stated limit".

## The third check

It was made while the last fixes were being merged, so no run is of the final code. The load is the median, on a shared host of 32 cores.

| `--scenario`, seed | commit | faults | dealt | epochs | calls | load | found |
|---|---|---|---|---|---|---|---|
| rechecked 71101 | b70bfcb | as in the second check | 24 | 561 | 2,754 | 292 | |
| pipeline 71102 | b70bfcb | as in the second check | 18 | 290 | 3,754 | 294 | N3, N4 |
| int8 71103 | b70bfcb | the list's | 18 | 312 | 1,471 | 294 | K22 |
| links 71104 | b70bfcb | `--harsh` | 20 | 212 | 2,007 | 326 | N4 |
| grid 71105 | b7e38a3 | the five of `faults/commands.py`, and blackout | 6 | 149 | 1,051 | 325 | N3, N5 |
| tight 71106 | b7e38a3 | the list's | 21 | 328 | 3,258 | 349 | N4, N8, K22 |
| triplets 71107 | 5b27e78 | `--harsh` | 18 | 246 | 4,340 | 270 | N6, N7 |
| triplets 71108 | 5b27e78 | the list's, with split_for_long | 12 | 596 | 2,659 | 252 | N4, N5 |
| triplets 71109 | 5b27e78 | the list's, with new_etcd_in_a_split | 4 | 543 | 1,600 | 214 | B4's rest; a killed call |
| rechecked 71110 | 262bc8a | the list's, with old_desk for lose_desk | 11 | 1,100 | 1,892 | 87 | N5 |
| pipeline 71111 | 262bc8a | crawling_node, and seven of the list's | 14 | 214 | 2,161 | 80 | N6, N7 |

Every epoch, 7,655 exports and 17 predictions had the reference's bits. No epoch was lost while a holder's disk survived, and no answer was below an
announced epoch. No call hung; the slowest took 24 s. The slowest of 74 timed stall reports took 6.4 s. Three more are not held to 10 s: two came
12.7 and 23.3 s after a node began to crawl, and one waited for a submitter that had no power. All records were judged by the [stricter checker](bug-audit-forgave-too-much.md).

| breaches | promise | what | bug | found by |
|---|---|---|---|---|
| 11 | P31 | While a node crawled, an epoch was committed 2 s before it was announced. One call gave it as the latest, and later ones gave the epoch before. | N6, new | calls |
| 10 | P31, P34 | Beside a `train` on the small side of a split, `status` said `stalled` at 62, with its `doubt`, while the other side reached 169. | the rest of B4; K15 | calls |
| 5 | P6, P32 | A submitter came back with an old disk, and as its log caught up it told `resumed` at an old epoch: 15 after 759, at worst. The machines had not gone back. | N5, new | audit |
| 2 | P67, P68 | A crawling node was called a cut in the network, once between its machine and itself. | N7, new | audit |
| 14 | P37 | `verify` said `corrupt` of copies that were only missing, just after a holder came back with an empty or old disk. | N4, new | reading |
| 1 | P37 | `verify` called a commit log corrupt whose disk was only full. | N8, new | reading |
| 3 | P68 | For a second or two `status` called a frozen or dead machine a cut in the network. The log was right. | N3 | reading |
| 1 | none known | An `export` ended by SIGKILL after 1.8 s, with no fault on its machine. No code that could have sent it was found, and others shared the host. | unexplained | calls |

No breach is a missed deadline, and N5, N6 and N7 came back at a quarter of the load, so none is put down to it. Not made: runs under Ray or Slurm,
of 90 minutes or of 1,000 nodes, the scenarios `pair` and `long`, and the bugs' scripts.

## The second check

| `--scenario`, seed | faults | dealt | epochs | calls |
|---|---|---|---|---|
| triplets 61101 | `--harsh` | 32 | 813 | 4,364 |
| rechecked 61102 | cut_while_rechecking kill_machine lose_desk power_loss kill_coordinator freeze_node restart_train_in_a_fault | 21 | 1,232 | 2,770 |
| pipeline 61103 | no_train_and_lost_machine predict_under_faults restart_train_in_a_fault empty_disk old_disk blackout corrupt_files strangers second_train freeze_coordinator | 21 | 458 | 3,114 |

Every epoch, 3,042 exports and 9 predictions had the reference's bits. No epoch was lost, and no call hung; the slowest took 17.1 s.
The slowest timed stall report took 6.3 s. The three ran side by side on a shared host of 32 cores, whose load was between 6 and 65,
and 19 in the median. No breach is one of timing, so none is put down to the load.

| breaches | promise | what | bug | found by |
|---|---|---|---|---|
| 88 | P34 | `status` said `finished` (52) or `stopped` (36) of a live run with `recompute_every` | B2 | calls |
| 3 | P31 | a machine that was cut off gave epoch 340 after 341 was announced | B6 | calls |
| 2 | P31 | as `train` restarted, `status` went back from 244 to 37, and from 940 to 728 | G2 | calls |
| 1 | P67 | a machine was killed as a check began, and the stall named no node | D27 | audit |
| 2 | P37 | `export --epoch N` said `corrupt` just as the run removed N | B15 | reading |
| 40 | P37 | `verify` said `corrupt` when a holder was only silent, and no copy was bad | N1, new | reading |
| 1 | P37 | after a power cut at the submitter, `verify` read only a stale `RUN/kept/`, named nobody as silent, and said that no machine had the record of epoch 728, while all were up | N2, new, and probably of B9's cause | reading |
| 2 | P67, P68 | a restarted `train` called a frozen machine a cut in the network, and named a healthy one at the thaw; a stall advised mending the way to a machine that had just come back | N3, new | reading |

Both checkers passed the triplets and pipeline runs. These runs used only float32 and the `manual` launcher, and the bugs' scripts were not run again.

## The first check

The runs were triplets 52101, 52102 and 52106, links 52103, tight 52104, rechecked 52201, pipeline 52202, int8 52203, pair 52204 and long 52205,
two at a time on 8 cores of a busy host. An eleventh, twins 52105, is not counted, since the audit itself crashed (G6).
Every epoch, 6,836 exports and 9 predictions had the reference's bits. No call hung, and no epoch was lost while a holder's disk survived.
The slowest of 92 timed stall reports took 8.2 s.

| breaches | promise | what |
|---|---|---|
| 98 | P31 | older than an announced epoch: late holder 95, cut-off machine 2, empty disk 1 |
| 187 | P31 | older than an earlier answer: a split's small side 182, `train` restarting 5 |
| 2 | P32 | `resumed` and `status` at epoch 6 of 409, from a submitter with an old disk |
| 120 | P34 | `finished` or `stopped` of a live run: in a recheck 119, empty disk 1 |
| 1 | P38 | `verify` passed after a blackout, having read only epoch 0 |
| 1 | P70 | a false stall, 14.7 s into capped links |
