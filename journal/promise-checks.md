# Checking the promises against recorded runs

Each check holds what clients sent and got back, while machines failed under load, against the list in `tests/audit/PROMISES.md`,
which also says how to repeat it. Every node is its own process, and every machine has its own network namespace and disk.

| check | commit | runs | minutes | faults | epochs | calls | promises broken |
|---|---|---|---|---|---|---|---|
| first | c4cd5c8 | 10 | 78 | 209 of 55 kinds | 5,694 | 24,583 | 67 of 98 |
| second | c4cd5c8 | 3 | 23 | 74 of 33 kinds | 2,503 | 10,248 | 103 of 158 |

The last column also counts what the bugs' scripts and the project's own admissions show. It grew because a second reading of the
documents added 60 rows, and because P63 no longer counts as held "but for a stated limit".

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
