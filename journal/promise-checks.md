# Checking the promises against recorded runs

Each check holds what clients sent and got back, while machines failed under load, against the list in `tests/audit/PROMISES.md`,
which also says how to repeat it. Every node is its own process, and every machine has its own network namespace and disk.

| check | commit | runs | minutes | faults | epochs | calls | promises broken |
|---|---|---|---|---|---|---|---|
| first | c4cd5c8 | 10 | 78 | 209 of 55 kinds | 5,694 | 24,583 | 67 of 98 |
| second | c4cd5c8 | 3 | 23 | 74 of 33 kinds | 2,503 | 10,248 | 103 of 158 |
| third | b70bfcb to 262bc8a | 11 | 74 | 166 of 51 kinds | 4,551 | 26,947 | 41 of 158 |
| fourth | 8fdf604 | 3 | 23 | 77 of 31 kinds | 2,116 | 9,172 | 43 of 158 |

The last column also counts what the bugs' scripts and the project's own admissions show. It grew because a second reading of the
documents added 60 rows, and because P63 no longer counts as held "but for a stated limit".

## The fourth check

The three ran side by side at 8fdf604, on a shared host of 32 cores whose load was 45 in the median.

| `--scenario`, seed | faults | dealt | epochs | calls |
|---|---|---|---|---|
| triplets 81101 | `--harsh` | 25 | 429 | 4,281 |
| rechecked 81102 | the list's, with old_desk and crawling_node for lose_desk and desk_back_without_train | 25 | 1,019 | 2,870 |
| int8 81103 | the list's but crash_while_replanning, which was not dealt, and full_disk, empty_disk and crawling_node | 27 | 668 | 2,021 |

Both checkers passed all three. Every epoch, 2,641 exports and 3 predictions had the reference's bits. No call hung; the slowest took 20 s. The slowest timed
stall report took 9.4 s, as `train` restarted during a cut. N4 to N8 did not show: no call said `corrupt`, and neither `status` nor `resumed` went back.
The four crawls caused no timed stall, so they say little of N7. N3 showed at least twice, in `status` after a frozen node. Not made: runs under Ray or Slurm, and the bugs' scripts.

### Trying to break the fixes since 245c54f

These four are new and open. No fix was tried, and none has a test yet.

| bug | promise | how it shows | cause |
|---|---|---|---|
| N9 | P28, P83, P85, P150 | `forward` counts its calls in `self.n`, and does `if self.n > 10: self.warn()`, where its own `warn` halves a factor. It is accepted, and after 30 epochs a weight is 0.07 off torch's. c4cd5c8 and the commit before fddfecf refuse it. | `tracing/logs.py` takes a call for harmless by its last name, whoever defined it. It also misses a local that is read through `locals()`. |
| N10 | the same | `try: w = 1 / self.n`, with `except TypeError: w = 1.0`. It is accepted, and a weight is 0.25 off. c4cd5c8 refuses it; the commit before fddfecf does not. | `_Tally` in `tracing/state.py` lacks `__rtruediv__`, and others such as `__pow__`. So Python raises an error that the module can catch, in place of the refusal. |
| N11 | P76 | 32 askers each request a piece of 4 MB from one server, and stop reading. A healthy asker then waited 29 s, and 18 ms beside 31 of them. Shown on a bare server, not in a run. | `serve` in `net/query.rs` holds its turn while a send blocks, for up to 30 s, and tells those who wait that it works. |
| N12 | none | Under Slurm, a job that is refused for a damaged dataset leaves `RUN/credentials` and `RUN/slurm/lock` behind. Shown with a stand-in for `squeue`. | Since 8fdf604 the check runs in `prepare`, after `sbatch::run` has made the folder. |

Of 23 modules that use a count or the clock, five were wrongly accepted, all by N9 or N10. The others were refused, or trained as in torch.
The fixes of N4 to N8 and of unreadable mirrors, and the cancelling on Ctrl-C, were read, and no flaw was found beyond what their entries admit.

### Verdicts on changed tests

Each is from reading the change, by someone who did not write it.

- **The 5 s wait in `test_other_machines.py`: sound.** The test is expected to fail, and a backlog of epochs from before the hang could pass it. It still asks for
  50 epochs in 10 s, which must now be new. A log that lags by more than 5 s could still pass it wrongly.
- **The longer reference in `test_mirrors_and_kept.py`: as strict.** Every epoch of the stopped run is still compared, in all fields. The old reference
  evaluated its last epoch, which the stopped run had no reason to.
- **The simulation's checker in 19ea14d: stricter.** One excuse is gone, another now ends, and a redo must keep epoch 0. The quiet stretch can only be longer, and
  the checker's 10 s of grace went in exchange. Seeds may deal other faults than they did, so the pinned ones need not repeat their first schedules. Seed 18,686 is
  marked as failing, and not excused. `may_go_back` is an excuse that still never ends, in the scripts that set it.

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
