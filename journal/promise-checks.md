# Checking the promises against recorded runs

Each check holds what clients sent and got back, while machines failed under load, against the list in `tests/audit/PROMISES.md`,
which also says how to repeat it. Every node is its own process, and every machine has its own network namespace and disk.

| check | commit | runs | minutes | faults | epochs | calls | promises broken |
|---|---|---|---|---|---|---|---|
| first | c4cd5c8 | 10 | 78 | 209 of 55 kinds | 5,694 | 24,583 | 67 of 98 |
| second | c4cd5c8 | 3 | 23 | 74 of 33 kinds | 2,503 | 10,248 | 103 of 158 |
| third | b70bfcb to 262bc8a | 11 | 74 | 166 of 51 kinds | 4,551 | 26,947 | 41 of 158 |
| fourth | 8fdf604 | 3 | 23 | 77 of 31 kinds | 2,116 | 9,172 | 43 of 158 |
| fifth | e483d90 to f08577c | 16 | 137 | 322 of 51 kinds | 5,110 | 41,585 | 23 of 166 |
| sixth | 6a45361 to 6edd616 | 13 | 88 | 159 of 53 kinds | 4,472 | 29,588 | 23 of 166 |
| seventh | 71335d2 | 3 | not noted | 48 | 793 | 6,563 in two | none anew |
| eighth | 71335d2, and fixes since | 19 | 94 | 135 of 56 kinds | 2,894 | 34,184 | 35 of 187 |
| soak | 71335d2 | 1 | 91 | 345 of 32 kinds | 5,794 | 15,829 | P62, P63, P68 |
| ninth | b41db17 to 9b206f0 | 13 | 64 | 119 of 47 kinds | 3,454 | 22,561 | 52 of 187 |
| tenth | 8c77284 | 19 | 79 | 125 of 56 kinds | 3,034 | 28,898 | 52 of 194 |
| eleventh | 8528849 | 17 | 63 | 141 of 53 kinds | 5,625 | 22,717 | 58 of 197 |
| soak | 8528849 | 1 | 91 | 369 of 32 kinds | 9,948 | 15,008 | P50, P62, P63 |
| twelfth | 2e455aa | 5 | 15 | 48 of 19 kinds | 1,879 | 6,395 | 58 of 197 |
| thirteenth | 945dc4dd to a76fd9ed, and its fixes | 10 | 57 | 132 | 2,678 | 14,826 | P201 of five new rows |
| sixteenth | c41b5eb9 to 5d87a9c0 | 18 | 92 | 210 | 7,701 | 29,390 | none anew |
| twentieth | a6e29535 and 0ebdabec | 24 | 145 | 490 | 12,514 | not added up | 71 of 277 |

The last column also counts what the bugs' scripts and the project's own admissions show. Later readings of the documents added rows.

## The twentieth check

**No record had a wrong bit, a lost epoch or a passed cap.** Those that failed did so on time and on messages, and are in bold.
The runs shared five cores, three at a time, on a host of 32 whose load was 30 to 490. The first table is of a6e29535.

| run, seed | faults | minutes | dealt | epochs | verdict |
|---|---|---|---|---|---|
| audit `moving` 88103, as it had failed | moves, freezes, slowness | 6.6 | 27 | 557 | **failed** again: no tile left a slow machine in 120 s |
| the same, after a first change of the audit | | 6.7 | 23 | 725 | **failed** likewise |
| the same, after the second | | 6.4 | 45 | 953 | held, with 32 moves |
| audit `moving` 77082, with a line that prints the paces | short freezes | 0.7 | 3 | 84 | held |
| audit `links-racks` 77001 | `--harsh` | 7.8 | 22 | 351 | held |
| requests 88201, learned embeddings, as it had failed | all kinds | 7.4 | 20 | 480 | held; the gap was 7.6 s |
| requests 77071, that job | a link of 6 Mbit/s | 4.7 | 12 | 270 | **broken**: twice over 10 s with no epoch, and one false stall |
| requests 77072, that job with no client but `status` | the same | 4.8 | 13 | 360 | held |
| requests 77031: tiles that keep moving, int8, two stages, racks, relays | all kinds | 7.3 | 20 | 810 | held, with 6 moves |
| requests 77051: sampled steps, SOAP, int8, two stages, racks | six in the steps, then all kinds | 6.8 | 16 | 720 | **failed** four checks in the steps; see below |
| requests 77061: begun by 0.2.0 and upgraded after a power cut; embeddings, int8, racks | in pairs | 7.4 | 29 | 330 | held |
| requests 77062: begun by 0.2.0 and upgraded after Ctrl-C; two stages, staleness, int8 | all kinds | 6.7 | 26 | 1,200 | held |
| requests 77032: tiles that keep moving, parking, SOAP | in pairs | 6.9 | 26 | 330 | **broken** once by the known stall of a `train` that is cut off; 25 moves |
| requests 77052: sampled steps, two stages, staleness | six in the steps, then all kinds | 4.2 | 16 | 990 | **failed** four checks in the steps |
| requests 77091: embeddings, three copies of 40 kept epochs | rot, pauses, old disks | 6.5 | 17 | 300 | held |
| audit `umpired` 77002 | the usual | 5.7 | 21 | 368 | held |
| audit `relayed-int8` 77003 | in moves, racks, frames, blackouts | 7.1 | 18 | 289 | held, with 12 moves |
| audit `pipeline` 77004 | `--harsh` | 6.6 | 23 | 446 | held |
| audit `grid` 77005, Ray | the usual | 6.5 | 16 | 1,066 | **failed** "no silent stall" once; see below |

The last runs are of 0ebdabec, built with the `quick` profile. It has the last change of the product's code before this entry.

| run, seed | faults | minutes | dealt | epochs | verdict |
|---|---|---|---|---|---|
| audit `triplets` 77101 | `--harsh` | 6.6 | 18 | 600 | held |
| audit `moving` 77107 | in moves, frames, power, cuts | 5.6 | 26 | 392 | held, with 11 moves |
| audit `triplets` 77106, Slurm | the usual | 6.0 | 18 | 323 | **broken**: commands gave one epoch during a stall; see below |
| requests 77102, as 77061 but upgraded after Ctrl-C | in pairs | 6.2 | 22 | 300 | **broken** once by the known stall of a `train` that is cut off |
| requests 77109, as 77031 | all kinds | 3.9 | 13 | 270 | **failed** once: the run grew back 1.2 s after its coordinator was killed, and the checker laid that restart to the kill |

*Requests* are records of seven clients, with a checker that is not the audit's. Scripts aimed at the last fixes and at import, of which the seeds from 77103 ran on 0ebdabec:

| what, seeds | outcome |
|---|---|
| A site's etcd fills between an epoch's commit and its publication, and all that epoch's copies rot (a20422ed). 77011, 77013, 77014 and 77104: plain, with embeddings, and with stages, staleness and int8 | All eight times the run went on with the reference's bits. 0.2.0 (77012) ended and asked for `--redo-lost-epochs`. |
| The latest epoch rots on every agent, and only the run's folder has it. An agent may be killed or frozen as `train` or `predict` starts (65f153a0). 77021, 77022 and 77103 | All 30 commands succeeded, with the same bits. |
| Four hosts share imports of tables, with pairs, folds and `--like`, while their disks lose power, fill and rot, and they are cut off, paused and killed. 77041, 77042 and 77108 | 19 imports through 97 faults gave the dataset of one process. 1,506 reads meanwhile saw only the old or the new. In 77041 the script's own filler kept one disk full, and 77108 twice failed to start by the script's fault. |
| The host loses power once or twice around the end of the sampled steps. 77053 and 77105 | All 40 runs had the reference's bits, 14 of them from a result that had been kept. 77053 was first run with a script that read the wrong log, and so **failed** throughout. |
| One of three epochs of 200 MB rots (a8aef659) | It was repaired after 52 s. |
| The tests that P256 to P277 name, but for the simulation's, and `tests/released` | 110 passed, and one failed as expected. |

### Why `moving` 88103 failed

The audit was wrong. Earlier faults had left the victim with 5 of its 12 tiles. The others had 15 of 12, 13 of 11 and 14 of 12, the last with a short tile among its own, so one more would have taken any past a quarter.
`strike_while_moving` still asked for a move. It now chooses among the machines that have all their tiles, and asks the same of those in the same time.

The first change waited up to 30 s for the victim to get its tiles back, and it did not get them. Epochs took no longer for that, as links set their pace.
In four trials with the paces printed, the tiles were back within 3 s. A guess is that the freeze before had been taken for a slow link, which is tried again ever more rarely. It is a known issue.

The missing `slow` event is [the product's fault](bugs/slow-machine-not-named-again.md).

### Why 88201 had 12.2 s with no epoch

The link was full. The switch's counters were read twice a second in 23 faults that capped one machine's link at 6 Mbit/s:

| clients | faults | longest gaps between saves | what the link carried in those |
|---|---|---|---|
| all seven | 11 | 12.6, 11.8 and 10.3 s | 8.0, 8.5 and 6.9 MB, nearly always at the full rate, with 773 to 1,839 drops |
| only `status` | 12 | 8.0, 5.1 and 4.9 s | 4.7 MB in the first. A usual gap had about 2 MB |

So no timer or backoff is at fault. Exports share the link with the run, and work that moves is no stall. The counters cannot tell exports from packets that were sent twice.
The false stall came 10 s into the longest gap, and called the link cut. Both are known issues, and only the first has an expected failure.

### Faults during sampled steps

In each of the two records, three of the four failed checks ask for an epoch while none is due. The fourth is that Ctrl-C in the steps logs no `stopped`, though the command says what it has done.
A stall that is logged in the steps also stays open until the nodes run, which was 112 s after the fault. The checker was not changed. Epoch 0 and all later ones had the reference's bits.

### Under Ray and Slurm

In 77005 the checker was wrong, and was not changed. An epoch was logged just as `train`'s host lost power, and the observer first read that line when the disk was back.
The checker took it for a sign that `train` ran, though nobody typed that command for another 16.8 s. `status` showed the machines training all the while.

In 77106 a machine lost power 0.04 s after the copies of epoch 201 were made. `status` and `export` gave that epoch during the stall, and the log had it only after `resumed`, with the reference's bits.
That fits the [known issue](../docs/known-issues.md#what-commands-tell) for Slurm. The commit logs that the audit reads got the record 1.1 s after the fault, and the record does not show when etcd took it.

### Earlier records of this code

Other testers made these, on builds from 7b10af4e to 8775f11f.

| runs | outcome |
|---|---|
| nine audits, with 222 faults and 4,806 epochs | Eight held. `moving` 88103 **failed**. |
| requests 88202 and 9101 | held |
| requests 88201, and 9102 three times | **broken** by a link of 6 Mbit/s: three gaps of 11 to 13 s, and three false stalls. Twice in 9102 a new plan restarted nodes beside a short cut, which the checker does not allow for. |
| requests 9103 and 9141 | **broken**: a `train` that was cut off reported a stall while epochs were saved, which is known |
| requests 9142, also on 0.2.0 | **broken** likewise when only one machine was cut from `train`, which 9c0d7c33 mended |

## After the last fixes of 0.2.0

These ran on 751a9015, which lacks only the fix that the soak led to, beside the whole test suite, at a load of 40 to 120 on 32 cores. None had a wrong bit, a lost epoch or a passed cap.

| run, seed | minutes | faults | epochs | calls | verdict |
|---|---|---|---|---|---|
| thousand 99002, with 1,000 nodes | 3.4 | 4 | 44 | none | held |
| grid 99003, Ray | 7.8 | 24 | 957 | 3,206 | held |
| triplets 99004, Slurm | 7.8 | 26 | 659 | 4,300 | **failed** "no healthy node blamed", once |
| threads 99005, Slurm | 7.7 | 31 | 867 | 3,823 | **broken**: [a one-way cut was laid to a healthy machine](bugs/slurm-one-way-cut-of-the-batch-host.md) |
| relayed-soak 99001, meant for 55 minutes | 26.1 | 98 | 1,979 | 7,834 | **broken**: [it stalled for good](bugs/elected-again-cannot-write.md), which is mended |
| record of requests 99010, learned embeddings and racks | 6 | 18 | 270 | 1,232 | held |
| record of requests 99011, a backup in a bucket | 6 | 12 | 780 | 1,091 | held |

Three short runs with old disks and frozen agents (99013 to 99015, 21 faults each) did not meet the soak's stall again. With its fix, 99016 added killed agents and a frozen etcd, and held through 28 faults.

In 99004, `kill_machine` struck the batch script's host, and the stall named all nodes. The record's samples show that all were indeed gone within 2 s, as the job's steps ended with their `srun`.
So the stall was true, and the checker does not know of that effect. It was not changed, and the seed was not repeated.

Before those fixes, 13 records of requests ran on 841bd210, with seeds from 98001, 225 faults and 16,515 calls. Ten held, three of them but for the known stall of a `train` that is cut off, and three after their checker was eased for what the pages allow.
98003 showed [a notice that never ends](bugs/notice-never-ends-with-quick-epochs.md), 98014 [a coordinator that keeps being killed](bugs/coordinator-keeps-being-killed.md), and 98011 had an invalid job.

## The soak again, and a fifth record

These ran on 1ad3538d, at a load of 70 to 150 on 32 cores. The fixes that they led to came after them.

The soak with seed 99001 ran for 90.8 minutes, through 338 faults, 6,983 epochs and 4 changes of plan. It did not stall again, and **failed** one check, of growth.
With two nodes, the coordinator and no member of etcd, one agent's descriptors went from 52 to 62. With its commonest duties the same agent had 61, 61, 65 and 60 by quarter, and single samples from 49 to 84.
So that looks like noise and no leak, which was not proved. The checker was not changed. Every other promise held.

The records of requests had seeds from 100100. None had a wrong bit, or lost an epoch that the tester had not destroyed.

| seeds | what | verdict |
|---|---|---|
| 100100, 100101, 100108, 100117, 100125, 100126 | faults under seven clients | held, the first four only after the tester had added excuses to its checker |
| 100102, 100111, 100116 | lost epochs, redoing, a new etcd | held with those excuses; two showed [a wait for a machine that is gone](bugs/gone-machine-awaited-again.md) |
| 100106, 100124 | Slurm | held |
| 100109 | two machines | **broken**: [`verify` skipped the best epoch](bugs/verify-skips-epochs-in-a-stall.md) |
| 100110 | cloned, swapped and wiped disks | **broken**: [an old epoch beside `predict`](bugs/predict-lets-empty-machines-vouch.md) |
| 100107, 100119 | Ray | **broken**: [no host was named](bugs/ray-export-names-no-host.md), and [the run went back](bugs/ray-run-goes-back-on-former-hosts.md). 100107 also stalled when a second member of etcd was lost within 8 s |
| 100113 | two racks | not finished, as the tester's harness deadlocked |
| 100121, 100122 | a machine at half speed | the first held; the second **failed** a rule that the tester then changed, and was not repeated |

R30, R47, R71, R90 and R91 were judged for the first time, and R2, R6 and R46 in part.

After those fixes, these ran on 61f96dfc, most of them beside the whole test suite. None had a wrong bit, a lost epoch or a passed cap.

| run, seed | minutes | faults | epochs | verdict |
|---|---|---|---|---|
| record of requests 100210 | 5 | 20 | | held, with one stall excused that asks for `--new-etcd`. Its record of lost epochs held too, though one of that one's clients died of a bug in the harness |
| grid 100211, Ray | 8.1 | 25 | 755 | held |
| triplets 100212, Slurm | 8.0 | 23 | 496 | held |
| thousand 100213, twice | 3.3 and 2.8 | 5 each | 48 and 58 | **broken** both times: [a false stall on resuming](bugs/false-stall-on-resuming.md) |

A second soak, `relayed-soak` 100200, **held** for 91.3 minutes, through 344 faults and 6,966 epochs. It ran on 5bf0652f.
The fixes for Ray's former hosts, for newcomers and witnesses, for machines that come back after `--gone`, for restores with gaps, and the second ones for `predict` and for a spare's probe came after that build.

## Under Ray and Slurm, after the fixes for launchers

The author of those fixes ran these, on four cores that they shared with each other and with tests, at a load of 24 to 207 on 32. None had a wrong bit, a lost epoch or a passed cap.

| `--scenario`, seed | build | faults | minutes | dealt | epochs | verdict |
|---|---|---|---|---|---|---|
| twins 95001, Slurm | 6ba47e18 | the batch host, cuts, freezes, power | 5.8 | 15 | 223 | **broken**: [a spare logged no stall](bugs/spare-logs-no-stall.md), and Slurm held the job |
| grid 95002, Ray | 6ba47e18 | the usual | 9.4 | 29 | 605 | held |
| threads 95003, Slurm | 6ba47e18 | the usual | 9.1 | 31 | 364 | **broken**: [a frozen etcd was called a cut](bugs/frozen-etcd-called-a-cut.md) |
| triplets 95004, Slurm | before 1a1226b3 | a batch host with no nodes: three cuts, three losses | 10.0 | 7 | 610 | **failed** on 21 calls; held once the checker was changed |
| links-racks 95005, agents by hand | just before 1a1226b3 | two holders of learned embeddings | 4.2 | 6 | 113 | held |
| twins 95001, Slurm | just before 1a1226b3 | as above | 3.7 | 12 | 138 | **broken**: [the job ran out of hosts](bugs/slurm-job-runs-out-of-hosts.md) |
| long 95006, Slurm | just before 1a1226b3 | cuts, the batch host's agent | 9.4 | 6 | 61 | **failed** on a new fault's own wait; not run again |
| twins 95001, Slurm | just before acca8fef | as above | 7.7 | 16 | 207 | held |
| threads 95007, Ray | just before acca8fef | the usual | 11.1 | 23 | 473 | held |
| triplets 95008, Slurm | just before acca8fef | the batch host, cuts, slowness, pre-emption | 11.0 | 18 | 473 | held |

One more start of 95001 was ended within a minute, as it had been given a stale build. These runs changed the audit in four ways:

- **It releases a job that Slurm holds after five lost batch hosts,** as an administrator would. So that stall, which needs a person, can no longer fail it.
- The first run's epochs on a spare counted as saved without a node, since only the lost command logs nodes' starts. The checker now takes the kernel's word for a node on a machine that had none.
- In 95004, the new cut that must raise no stall excused no refusal, even of calls to or from the machine that was cut off. It now excuses what other cuts do.
- In 95006, a new fault waited 120 s for twelve epochs of 8 s, after a stall of 26 s. It then waited for the usual six, and now waits for twelve again.

After the later fixes for copies, requeues and `scratch`, their author ran these, again on four shared cores:

| `--scenario`, seed | build | faults | load | minutes | dealt | epochs | verdict |
|---|---|---|---|---|---|---|---|
| long 95006, Slurm | b4cbe5ce | cuts, the loss of an idle batch host | 290 to 780 | 11.3 | 4 | 67 | **failed**: it did not finish. Three minutes after the last fault began, most disks hung and etcd fell silent, as the load reached 780. Not run again |
| triplets 97001, Slurm | before fc125207 | the batch host's agent and its loss, pre-emption, power, agents | 75 to 165 | 8.1 | 11 | 277 | held |
| backed-up 97002, Ray | before fc125207 | the usual | 90 to 215 | 6.7 | 19 | 258 | held |

The wait for twelve epochs held in 97001.

The third record of clients' requests ran the audit at 7d20be7b. Seed 96010 held under Slurm. Seed 96011 **failed** under Ray, at a load near 500 with hanging disks: it did not recover from a blackout in time, and commands gave
epoch 222 where the audit had seen that record on one machine only. Whether that epoch was saved is undecided.

Both failed seeds were run again at bd1bcbd4, each on six cores, at a load of 45 to 60:

| `--scenario`, seed | faults | minutes | dealt | epochs | verdict |
|---|---|---|---|---|---|
| long 95006, Slurm | cuts, the batch host's agent, the loss of an idle batch host | 9.7 | 6 | 133 | held, with the wait for twelve epochs |
| grid 96011, Ray | the usual | 6.8 | 17 | 714 | held |

Of group F's 14 scripts, 12 were right, both of F4 among them. F3 ran out of its 295 s twice, while its last upload was still under way, and was right the third time. F10 had no installed build of 075f0b3.

## The nineteenth check

It ran on 5d0b02b6, which has the fix that followed the eighteenth. No record had a wrong bit, a lost epoch or a passed cap. No seed was repeated, and the audit was not changed.
All runs had clients. Each short run had cores of its own, but for a soak that could use any. The load was 2 to 74 on 32 cores, and up to 83 with 1,000 nodes.
The eighteenth check's soak, seed 4910001, was lost with its host, so it has no verdict.

| `--scenario`, seed | build | cores | faults | minutes | dealt | epochs | calls | verdict |
|---|---|---|---|---|---|---|---|---|
| relayed-soak 5010001 | 5d0b02b6 | any | the usual | 90.7 | 331 | 8,334 | 17,391 | **broken**: P66 |
| backed-up 5010002 | 5d0b02b6 | 6 | the list's | 5.9 | 15 | 913 | 2,242 | **broken**: P236 |
| threads 5010003, Slurm | 5d0b02b6 | 6 | the list's | 8.9 | 16 | 554 | 3,520 | held |
| grid 5010004, Ray | 5d0b02b6 | 6 | the usual | 8.7 | 32 | 634 | 3,543 | held |
| quarter 5010005 | 5d0b02b6 | 14 | the list's | 11.2 | 23 | 194 | 2,118 | held |
| thousand 5010006 | 5d0b02b6 | 26 | a node, a machine's link, its power | 3.2 | 5 | 49 | 4,289 | held |

**The soak once saved nothing for 15.2 s, and told no stall (P66).** The switch had capped one machine's link for 18 s, and the last 10.2 s of the gap came after the cap was lifted.
No disk shows a commit between epochs 1358 and 1359, and `status` said `training` throughout. Epochs took 0.3 s soon after, and the other eight such faults were followed by one in 0.7 s in the median.
The likely cause is a connection that waited out TCP's backoff, but the record has no sockets' state, so it cannot show whether work moved. The test suite shared the host then, at a load of 34.
It was not mended, and has no test.

The code's author then dealt that fault alone 52 times on 8b2d9fc1 (seeds 5020001 to 5020005), and read the sockets about twice a second. The next epoch came at most 2.3 s after healing, so the pause did not recur.
The soak's standstill check did not fire, which suggests that work trickled. One lead: in the slowest case, two connections from agents' ports were still paced at 0.4 and 0.6 Mbit/s, 1.9 s after the cap had gone.
Agents fetch shards over such connections, but so do clients, and the sockets do not show whose these were.

**After a blackout, `status` twice called a current backup 749 epochs behind (P236).** Both calls came within 0.1 s of a new `train`, and the next, 0.5 s later, gave the true lag of 0.
By reading, `backup.json` is written without a sync, so a loss of power can take it, and `backup_lag` then counts the unknown epoch as 0 where it should give `null`.
8b2d9fc1 gives `null` without that file, with a test that failed before. The code's author ran the seed again on it: with the same five kinds of fault it held through 15 faults and 897 epochs,
and with the usual ones through 26 faults and 649 epochs. Nobody else has checked that fix.

In the other runs:

- **Three of the soak's crawling nodes were reported after 10.1 to 10.2 s.** The checker passes them, as an epoch was saved 6 s into each fault, and the stall came 4 s after that. No other kind of fault took over 7.2 s there.
- **Nothing outgrew the check in the soak,** but `train` rose steadily from 58 threads to 69 and from 56 descriptors to 66, while eight machines were lost and replaced. It may keep some for each machine that it has known.
- **Slurm's run does not clear the eighteenth's findings.** The batch script's host was lost three times, but always had nodes, and it was never cut off.
  Each of those stalls was in the log after at most 8.0 s, and on the terminal after 8.2 s. Twice the others then trained on unlogged, for 20 and 34 s, which the checker allows after a witness's `resumed`.
- **1,000 nodes** took 2.8 s an epoch in the median, where the eighteenth check had 1.9 s. The cause was not looked for. The slowest timed stall report took 4.8 s. Under Ray it took 6.1 s, and in `quarter` 5.5 s.
- **`quarter`'s nodes** reached 283 MB under a cap of 322. Of 16 flipped bits, 6 were caught with their machine named, and the rest changed no saved epoch.

The bugs' scripts were not run for this check, and the documents were not read again for new promises.

## The eighteenth check

It ran on the release candidate, bcf0c180. No record had a wrong bit, a lost epoch or a passed cap. No seed was repeated, and the audit was not changed.
Each run had cores of its own. The load was 6 to 55 on 32 cores, and about 90 and 155 in the two runs of 1,000 nodes.

| `--scenario`, seed | build | cores | faults | minutes | dealt | epochs | calls | verdict |
|---|---|---|---|---|---|---|---|---|
| thousand 4910002 | bcf0c180 | 26 | a node, a machine's link, its power | 1.9 | 4 | 53 | no clients | held |
| thousand 4910006 | bcf0c180 | 26 | the same | 2.5 | 5 | 58 | 3,373 | held |
| quarter 4910003 | bcf0c180 | 14 | the list's | 11.2 | 26 | 208 | 2,799 | held |
| grid 4910004, Ray | bcf0c180 | 6 | the usual | 7.8 | 26 | 992 | 3,212 | held |
| threads 4910005, Slurm | bcf0c180 | 6 | the list's | 7.9 | 14 | 824 | 3,129 | **broken**: P63, P65, P66 |

**Slurm's run broke three promises,** each when the batch script's host was struck. The first two ways are new, and both need a host that has no node. A spare had taken its nodes after a cut.

- **The log and the terminal were silent for 42 and 47 s (P66).** The host lost power twice with neither a node nor the coordinator, so nothing stalled and no witness stepped in. Nobody wrote the log until Slurm queued the job again.
  The checker also calls these two late stalls. But the disks show a commit at least every 0.6 s, and `status` said `training`, with rising epochs.
  It stays, with a test that is expected to fail. Mending it takes a second writer of epochs in the log.
- **A stall of 8.0 s never reached the terminal (P65).** That time the host had the coordinator. A witness logged `stalled` after 7.7 s, and another `resumed` 8 ms later.
  By reading, `tell_untold_stalls` prints a witness's stall only if it still stands when the log is next read.
  It was mended after the check: the follower now prints the latest witnessed stall that lies beyond what it had read. A test that freezes the follower across such a stall failed before and passes since.
- **Twelve epochs were committed in a logged stall (P63),** and nine calls gave them. The host was cut off for 30 s, and the others went on with a spare. That is K15, and the stall said that they might be training.

In the other runs:

- **1,000 nodes** took 1.5 s an epoch on 26 cores, and 1.9 s with clients. The slowest timed stall report took 5.0 s. Under Ray it took 5.5 s, and in `quarter` 4.9 s.
- **`quarter`'s nodes** reached 283 MB under a cap of 322. Of 16 flipped bits, 7 were caught with their machine named, and the rest changed no saved epoch.

The rows' own tests and the bugs' scripts were not run for this check, and the documents were not read again for new promises.

## The seventeenth check

It made the runs that the sixteenth had left out. No record had a wrong bit, a lost epoch or a passed cap. All but `thousand` had clients.
Up to three runs shared four cores, at a load of 25 to 290 on 32.

| `--scenario`, seed | build | faults | minutes | dealt | epochs | calls | verdict |
|---|---|---|---|---|---|---|---|
| thousand 4810002, on 4 cores | 119a9460 | none was reached | 2.9 | 0 | 4 | none | **broken**: starved |
| backed-up 4810003, Slurm | 119a9460 | the list's, and a read-only backup | 6.6 | 11 | 260 | 2,540 | held |
| backed-up 4810004, Ray | 119a9460 | blackouts, lost machines, no `train` | 7.5 | 8 | 275 | 2,622 | held |
| quarter 4810005 | 119a9460 | kills, cuts, damaged frames, disks, blackouts | 14.9 | 14 | 88 | 6,489 | **broken**: two slow epochs |
| relayed 4810006 | 119a9460 | uplinks and links cut, one of two racks lost | 6.2 | 12 | 235 | 1,658 | held |
| relayed-int8 4810007 | 119a9460 | uplinks and links cut, 8 flipped bits | 4.9 | 8 | 133 | 2,747 | held |
| backed-up 4810008 | 119a9460 | no `train`, no etcd, 15 flipped bits | 3.8 | 8 | 266 | 1,598 | **broken**: the backup's lag |
| triplets 4810009, Ray | 119a9460 | both holders of epoch 0 drained and destroyed | 4.1 | 2 | 204 | 1,632 | held |
| quarter 4810010 | 119a9460 | 32 flipped bits, a notice | 14.7 | 5 | 96 | 3,238 | held |

- **The backup's lag.** While `train` is attached, every `status --join` says that the backup is the whole run behind, since an unknown epoch counts as 0. That was found by reading a record, in 2,656 of 2,656 calls.
  The checker has asked about it since 4810006, so the verdicts on 4810001, 4810003 and 4810004 leave it out.
- **1,000 nodes on four cores** took 28 s an epoch, so only four of the six that were due came in 240 s. One node was also silent while it started, and its machine was replaced.
- **The two slow epochs** were 15 and 45, which both evaluate. They took 23 and 27 s where 8 s was usual, and the checker allows 10 s more than that. No node was held away in either.
  Other audits shared the cores, which is the likely cause, but a record cannot show that work moved. The limit was left as it is.
- **The reference could not keep up with `quarter`,** at 38 s an epoch, and was ended after 16. Until a run on one node had taken its place, the checker called all later bits wrong for want of anything to compare.
  That run has the reference's hashes and losses for those 16 epochs, and the audited run's for all 88. `quarter` now starts such a run by itself. Its nodes reached 283 MB under caps of 322 and 324.
- **Flipped bits.** Of 32 in `quarter`, 21 were caught and 11 were harmless. Of 23 in small jobs, 9 were caught and 14 were harmless. One, in a sender's graph, was first laid to the machine that received the sums,
  and 0.1 s later to the right one. It depends on [which node speaks first](bugs/flipped-graph-laid-to-the-receiver.md).
- **A spare from the other rack** raised the bytes between racks from at most 14.6 MB an epoch to 28.5, where the plan says 16.0 at most. The run kept that placement for up to 104 epochs, until another fault moved it.

The tests that P228 to P244 name were run on 119a9460 too, but for P239's, and passed.

## The sixteenth check, up to 5d87a9c0

It followed racks and relays, spread epochs, the backup, growing, planning with no `train`, and coded totals. No record had a wrong bit, a lost epoch, a passed cap or a late stall.
Sixteen runs held, and two were **broken** by a flaw of the audit. All had clients, and no seed was repeated. Up to three shared five to nine cores, at a load of 33 to 190 on 32.

| `--scenario`, seed | build | faults | minutes | dealt | epochs | calls | verdict |
|---|---|---|---|---|---|---|---|
| relayed-int8 4710001 | c41b5eb9 | a rack, cuts, kills, damaged frames | 6.0 | 15 | 261 | 1,775 | **broken**, by a flaw of the audit |
| links-racks 4710002 | c41b5eb9 | racks, notices, disks, a blackout | 5.5 | 12 | 315 | 1,244 | **broken**, by the same |
| backed-up 4710003 | c41b5eb9 | a read-only backup, the desk, a blackout | 5.5 | 13 | 510 | 1,164 | held |
| growing 4710004 | c41b5eb9 | the list's | 5.5 | 19 | 500 | 2,040 | held |
| triplets 4710005 | c41b5eb9 | notices, and restarts in turn | 5.7 | 13 | 470 | 1,101 | held |
| flat 4710006 | c41b5eb9 | no `train`, and a machine lost for 85 s | 5.6 | 3 | 256 | 1,266 | held |
| threads 4720001, Slurm | 8b4f9249 | the list's | 6.3 | 9 | 389 | 2,523 | held |
| grid 4720002, Ray | 8b4f9249 | the usual | 5.4 | 14 | 585 | 2,206 | held |
| relayed-int8 4720003 | 8b4f9249 | racks, cuts, kills, a blackout | 5.5 | 14 | 356 | 1,528 | held |
| links-racks 4720004 | 8b4f9249 | a rack, notices, disks, predictions | 5.5 | 12 | 282 | 1,450 | held |
| thrifty-tight 4720005 | 8b4f9249 | the usual | 5.1 | 14 | 329 | 1,883 | held |
| racks 4720006 | 8b4f9249 | the list's | 4.7 | 9 | 1,318 | 1,089 | held |
| backed-up 4720007 | 8b4f9249 | a read-only backup, old disks, a split | 4.8 | 10 | 334 | 1,636 | held |
| relayed 4720008 | 8b4f9249 | `--harsh` | 4.9 | 18 | 263 | 2,971 | held |
| growing 4720009 | 8b4f9249 | the list's | 5.1 | 18 | 502 | 1,890 | held |
| links-shifting 4720010 | 8b4f9249 | no `train`, and a machine lost for 85 s | 5.6 | 3 | 190 | 1,061 | held |
| growing 4730001 | that, with 5d87a9c0 | most of the list's | 2.8 | 6 | 577 | 1,350 | held |
| tight 4730002 | that, with 5d87a9c0 | kills, disks, a blackout | 2.6 | 8 | 264 | 1,213 | held |

The last build has all of 5d87a9c0's code but the level of optimisation for Arrow. The slowest timed stall report took 8.1 s, after the loss of Slurm's batch host.

- **The two broken verdicts** were both "only struck machines are silent", in 9 and 16 calls. The loss of a rack destroyed its spare without noting that, and the checker did not know that a rack never returns.
  So every machine that was complained of had really been destroyed. 1de5ec56 and 61e50a69 mend the audit, and a second reader found the first sound. With the spare named, copies of both records hold.
- **Machines that were replaced long ago still count as silent.** In links-racks 4710002, six had been destroyed. One `status` then refused in a run that trained, and named only those.
  The host was starved at that moment, and by reading, slow answers do not count as a coordinator's fresh word. Commands also refused for 6 s when the next rack went. The mended checker lets both pass.
- **Under Slurm, a third of the calls exited with 1.** All of those had `--join`, and nearly all asked an address at which no agent answered.

Not made: a soak, `thousand`, a graph of over 20,000 vertices, traced models, buckets, `--parts`, int16, `audit flip`, killed imports, the loss of one of two racks, and Ray's or Slurm's notices.
No run with notices had long epochs, so none shows a move at an epoch's end. No graph was chosen to be large enough for bands. The rows' own tests and the bugs' scripts were not run.

| the changed test or check | verdict of a second reader |
|---|---|
| `readers::no_answer_goes_back` | As strict as at 075f0b3 again: the same machines must know, in more states. Against f6e02ef3, one machine alone has to know in fewer cases, and all but one in more. |
| `readers::a_record_counts_where` | **Weaker**, also than at 075f0b3. After a blackout one machine with a coordinator gave the epoch, and now it takes two. That costs a refusal, and no wrong answer. |
| `readers::but_not_if_too_few` | It lost an exact value, which d7dd014c restored. It now has two machines, as two of three always know. |
| `readers::all_but_one_know`, and `two_machines_that_are_cut_off` in place of `a_coordinator_that_is_cut_off` | Stricter. The first is no longer expected to fail. |
| `replanning::slowness_that_moves_is_not_chased` | **Weaker** than its draft, of which only a report is left. That failed with one spell in an epoch, and the case was dropped. It concerns only speed. |
| `planning_alone::grows_and_shrinks` | **Weaker** than its draft, likewise: `replace_after_seconds` went from 2 to 6 after a failure. This check did not find the cause. |
| `flipped_buffers::attentions_factors` | **Weaker** in its aim, once the factors had left the stack: strikes fell on any noted buffer. By reading, e544451e is as strict as before, as it strikes only words with a factor's bits. |
| The audit's `verify_is_current` | **Weaker**: it believed the command's own count of copies. Since 1de5ec56 it asks for two good holders as well. |
| The audit's `growing` job | As strict. The first job could not gain by growing, so the test was wrong. The fault that it showed was mended, and has an assertion. |
| `lose_machines_that_hold` skips spread epochs | As strict, as split embeddings never had local shards. But the product now loses such an epoch with any machine and its partner, where it took one certain pair. |
| The audit's and the simulation's counts of copies, by piece | As strict for whole copies. The simulation now also reads the bytes, and counts racks. |
| `local_shards::an_epoch_is_lost_once` spoils other machines | The old one was wrong: it left a good copy of each stage. The assertion is the same. |
| `slurm_queue::logs_a_requeue`, `blackouts::a_log_from_the_same_backup` | Stricter. The second expects its own error again. |
| The kernels' scaled sums, winners and columns | As strict. They are now in `scatter.rs`, with the same shapes and bounds. |
| The count of epoch 0's shards, from 5 to 17 | As strict. It follows `FEWEST_PARTS`. |
| `same_bits.rs`, `random_flows.rs`, `flipped_bits.rs`, `own_decoders`, and the simulation's schedules | As strict, with the same seeds and limits. They only gained cases and arguments. |

## The fifteenth check, up to 8b4e5b88

It followed the publishing of saved epochs, int16, format 2, lent hand-offs and import's tasks. No record had a wrong bit, a lost epoch or a passed cap. Ten runs held and two were **broken**.
All had clients and datasets of format 2, and none was repeated. Up to five shared two to six cores, at a load of 23 to 165 on 32.

| `--scenario`, seed | build | faults | minutes | dealt | epochs | calls | verdict |
|---|---|---|---|---|---|---|---|
| mixed 4610001 | a draft of 2e4a6154 | the usual | 5.7 | 19 | 357 | 2,026 | **broken**: P62, by N50 |
| counted 4610002 | 9af2a97e | notices, a split, an old disk, a blackout | 4.8 | 7 | 236 | 864 | held |
| grid 4620001 | 385cb16a | the usual | 6.9 | 21 | 533 | 2,006 | held |
| int16 4620002 | 385cb16a | the usual | 6.7 | 21 | 353 | 2,595 | held |
| threads 4620003, Slurm | 385cb16a | the list's | 6.0 | 11 | 213 | 2,331 | **broken**: P65, by N108 |
| triplets 4620004 | 385cb16a | `--harsh` | 6.9 | 20 | 339 | 2,876 | held |
| grid 4620005, Ray | 385cb16a | the usual | 6.0 | 15 | 390 | 2,310 | held |
| grid 4630001 | 852022c3 | the usual | 7.5 | 18 | 338 | 1,506 | held |
| triplets 4630002 | 852022c3 | old disks, blackouts, cuts, frozen etcd | 6.9 | 16 | 193 | 1,902 | held |
| mixed 4630003, Slurm | 852022c3 | the usual | 4.7 | 14 | 231 | 2,059 | held |
| grid 4640001 | 8b4e5b88 | the usual | 5.3 | 18 | 336 | 1,234 | held |
| int16 4640002 | 8b4e5b88 | the usual | 5.1 | 13 | 312 | 2,281 | held |

The slowest timed stall report took 7.7 s, but for two. One came 56 s into a blackout that took the log's machine, 0.7 s after `train` was back.
The other came 10.2 s after a node began to crawl, and 6.1 s after the last save. `int16` has the very cap that the planner asks for.

- **[N50](bugs/epoch-given-in-a-stall.md) again.** A machine crashed 0.04 s after epoch 305 was copied, and the commit reached the disks 1.2 s later. Commands gave the epoch 2.7 s before the log did. Publishing has not ended this.
- **N108, since mended.** The batch script's host was killed, and Slurm queued the job again at once. `status` told the stall after 0.2 s and the log after 6.9 s, but the terminal showed only the job's states.
  By reading, `tell_untold_stalls` resets its clock at every turn while the job does not run, and so never prints the stall that it has logged. 075f0b3 has the same lines.
  It now prints it, and `test_the_login_machine_logs_a_requeue_that_no_host_has_lived_to` fails without that.
- **The same seed, with that mended,** ran for 6.7 minutes, with 15 faults and 286 epochs. Both losses of the batch host were told within 7.9 s. It was **broken** at its last fault.
  A new plan had put both nodes on m0, which also ran `stratum train`, and m0 was cut off. The stall was told after 5.0 s, but from m0's side: it named m1 and no nodes.
  That is the known limit of a `train` that is cut off, and was not mended. Nothing was lost.

`audit flip` on threads, with seed 4620006 on 385cb16a, flipped 60 bits. Of those, 39 were caught with their machine named, and 21 were harmless.

Five imports of 1.5 million edges, on 385cb16a, were struck at random moments and typed again. Each gave the bytes of an undisturbed one, and the earlier dataset stayed whole until then.

| source | faults |
|---|---|
| arrays | 16 kills |
| Parquet in parts | 4 kills |
| each, with `--share` | 40 losses of the disk's power |
| arrays, with two workers | 40 kills and pauses of any of the three |

Not made: a soak, `thousand`, a graph of over 8,000 vertices under the audit, traced models, links, buckets, faults during a count, and Ray after 385cb16a.

| the changed test or guard | verdict of a second reader |
|---|---|
| The tests of int8's one digit, and `wrong_epochs` with `--from` | **Weaker** in one assertion: that a changed job cannot go on from epochs that were taken over. It is back in `from::belong_to_the_job`. |
| `fits_and_starts` | It had passed by its seed: of 300 seeds, 106 failed before publishing and 92 after. It was loosened, and 852022c3 restored it. |
| The simulated reader's excuse after a restored etcd, and `answers::stays_the_same_while` | **Weaker**, and restored by 852022c3. |
| `readers::no_answer_goes_back` | Stricter on the answers, and **weaker** on who must know: all machines but one may now be in doubt without etcd. That has a test that is expected to fail. |
| `blackouts::a_log_from_the_same_backup`, which is expected to fail | **Weaker**: any complaint of the checker now passes for the expected one. |
| `earlier_bits::with_no_trial` | The product changed: a traced run from before trials is now always refused. The changelog said otherwise, and is corrected. |
| The kernels' tests for 16 bits, with the bound of half a step | As strict. That bound is slightly tighter. |
| The tracer's refusals, `urls`, `fuzz`, `supply`, the watchdogs', the pinned fingerprint and the count of charts | As strict. What is no longer refused has tests of its own. |
| A prefetched strip is checked only after use, and a lent matrix only by its receiver | By reading, a lasting flip in a sealed block is still caught, on the same machine. |

## The fourteenth check, of the code of 185a706d

It followed the rewriting of the kernels, the exchange, its codes and the choice of mirrors. Three runs with clients, and the flips, ran side by side, once each.
The load on 32 cores fell from about 45 to 5 meanwhile. All three held. A changed test, read afterwards, showed a broken promise that the audit cannot reach.

| `--scenario`, seed | the job | minutes | faults dealt | epochs | calls | changes of plan | verdict |
|---|---|---|---|---|---|---|---|
| thrifty 1857001 | 4 x 2, TLS, delta coding, 989 listed mirrors | 6.0 | 19 | 542 | 2,406 | 0 | held |
| thrifty-int8 1857002 | 4 x 2, int8, delta coding, 451 listed mirrors | 5.7 | 23 | 800 | 1,924 | 1 | held |
| int8 1857003 | 3 x 2, int8, TLS, staleness 1 | 6.5 | 21 | 687 | 2,263 | 1 | held |

The faults were the usual ones, and the mirrors are counted by `stratum plan` on the same jobs. The checker found no wrong bit and no lost epoch. The slowest timed stall report took 6.9 s.

`audit flip` on thrifty, with seed 1857004, flipped 100 bits in two minutes. No wrong epoch was saved, no run failed, and no other machine was named.

| flipped in | caught, its machine named | harmless |
|---|---|---|
| weights | 18 | 2 |
| moments | 20 | 0 |
| stash | 13 | 7 |
| sums | 3 | 17 |
| graph | 11 | 9 |

Not made: `--harsh`, Ray, Slurm, a soak, spilling, staleness together with delta coding, and flips in int8.

**A run that diverged could leave saved epochs out of its log.** Epochs that are committed during a stall are told only after `resumed`, and the monitor tells none once the run has failed.
A small job's second try at a harmful epoch lasts about 10 ms, and `train` can miss it. That breaks "`epoch_saved` appears exactly once for each saved epoch". The same lines are in 075f0b3.
No weights are lost, and in one try a second `train` logged the missing epoch. With harm in epoch 11:

| `train` | runs | the log's last epoch | that of `status` and `export` |
|---|---|---|---|
| left alone | 24 | 10 | 10 |
| suspended for 2.5 s at the first stall | 4 | 8 or 9 | 10 |

| the changed test | verdict |
|---|---|
| 99830512: a run that harm ends must log a prefix of the reference's history, and not the epoch before the harm | The old one asked a little more than is promised, as earlier epochs get only a second to be saved. But it read the log, so the bug above gives the same failure, and the failed run's folder was not found. The new one is stricter on bits, and **weaker** on the count: it passes with that bug, and with one epoch of ten. |
| 185a706d: the busiest of 13 partitions may have 1.12 times the mean, not 1.10 | No document claims 1.10. The planner's stated aim is 1.25, which another test holds. The looser bound also covers the two graphs for which no need was noted. |

**What was done about it.** The monitor now tells `resumed` and the missing epochs before the end of a run that has diverged. The test also suspends `train`, which fails without that fix.
It holds the log to `status`, and to within five epochs of the reference. No audit was recorded after this fix.
It first covered divergence alone, on the wrong guess that a run which fails otherwise has not resumed. Any failure, and a stop, can follow epochs that were saved in a stall,
and a command that attaches to a failed run may lack pages of records. The monitor now tells them before every end (`late_listeners.rs`).

**`status --join` could be one epoch behind the folder.** `test_join_is_not_behind_the_folder[slurm]` failed in a full run, and then in 3 of 24 copies side by side, two of them of 075f0b3. An agent learnt the silent machine's
record during the call, too late to be counted, and that machine's store was then read only from the record after it. It is now read from the first epoch that is not counted, and 96 of 96 copies pass, with the test unchanged.
A wrong guess came first: that a restarted coordinator made the command skip the store. With that changed, 4 of 48 still failed, and it was undone.

## The thirteenth check

It followed notices, local shards and the log's claims. No record had a wrong bit, a lost latest or best epoch, or a late report. Scripts written to break notices found four bugs, and a record a fifth.
Up to three runs shared four cores with tests, at a load of 40 to 200 on 32. *Before* and *after* say whether the build had the fixes below.

| `--scenario`, seed | build | faults | dealt | epochs | calls | verdict |
|---|---|---|---|---|---|---|
| grid 710801 | 945dc4dd | the usual | 31 | 566 | 3,322 | held |
| triplets 710802 | 945dc4dd | `--harsh` | 34 | 424 | 4,424 | **broken**, by the checker's mistake |
| grid 812003 | before | cut links of 3 to 19 s | 15 | 156 | none | held |
| triplets 812001 | before | the six kinds of notice | 7 | 259 | 1,065 | held, and showed N106 |
| scattered 812002 | before | both holders, unwarned | 6 | 333 | 817 | held |
| links 812004 | after | the six kinds of notice | 8 | 177 | 958 | held |
| flat 812005 | after | both holders, notices, freezes, a slow disk | 8 | 171 | 895 | held, with one `--new-etcd` |
| triplets 812006 | after | notices in pairs with other faults, and blackouts | 17 | 402 | 1,497 | **broken** twice, by the audit's own mistakes |
| triplets 812006 | after | `blackout_and_late_holder`, once mended | 1 | 59 | 446 | held |
| threads 812007, Slurm | after | the batch host's loss, cuts, a freeze, a kill | 5 | 131 | 1,402 | held |

In 812006, `verify` called local shards corrupt ten times. It was right: the fault had deleted their files and left their folder, and now removes the folder.
And `status` seemed late, at 12.2 s. Three spares had left first, with epochs saved meanwhile, and the first worker had its notice at 7.4 s. The checker now counts from that.
That call took 6 s, as `status` waits for machines that are gone.

**Two seeds that had failed** were run again. Their first options were not kept, so these runs had `--clients` and 8 minutes.

- 710802 failed as before: `status` told a stall after 10.7 s. A node was frozen for 3.3 s, an epoch was saved, and at 4.0 s a machine was frozen. The log told that after 4.8 s and `status` after 6.7 s.
  The checker counted from the first fault, which stalled nothing. It now counts from the second if the first was a pause, had ended, and an epoch came between. With that the same record holds.
- 710801 did not fail again. Its one cut link lasted 1.2 s, so the run probably did not reach the first failure's fault, where an epoch came 3.4 s after the healing. Over 15 longer cuts the worst was 2.0 s. That failure remains unexplained. Nor did a later run of that seed show it, with `--pauses --faults cut_link --hold 3 19` at a load of over 100: after 49 cuts, the worst was 1.6 s.

| bug | what happened | the fix | test |
|---|---|---|---|
| N103 | The only machine that stayed had been silent for 5 s. Both holders took that for having no heir, and left at once without a word. So epoch 0 went with their disks. | A machine that is silent, or whose disk fails, counts as an heir unless it has said that it leaves. | `notices_in_trouble::paused`, and a scenario |
| N104 | An agent that died after its notice was not started again, and the command ended with 0 and no warning. So did that of a frozen agent. | The supervisor starts agents until the notice runs out, and then warns. | `notices_in_trouble::die`, `::frozen` |
| N105 | A leaver did not wait for its local shards, even when they were all that was left of the latest epoch. | Their epoch must be whole on machines that stay. | the scenario `a_leaver_hands_over_local_shards` |
| N106 | While a lost machine had a slot, leavers waited for it to fetch the base: 19 s, and once 25 s with a false warning. | Only machines that are heard are waited for. | the scenario `a_leaver_does_not_wait_for_a_lost_machine` |
| N107 | SIGTERM to an emulated machine's agent ended that machine for good. A run of two then stalled for ever. | An emulated machine takes no notice. | `notices_in_trouble::emulated` |

N103's fix costs time: a run that has ever lost a machine may keep its last leavers for the whole 25 s. The first fix of N105 waited for the epoch's record too, as for whole copies.
Every new epoch brings local shards, so that kept leavers for as long as the run trained, and an existing scenario caught it.

These are left:

- The two holders are often most of etcd. Their loss then costs no saved epoch, but needs `--new-etcd`. That was so in one of two tries on five machines, and in none of six on eight.
- Epoch 0 and older kept epochs have two holders only. Once epoch 0 has lost both, the run goes on, but `verify` fails for good.
- The best epoch's local shards are not made again when their machines are replaced.
- A notice that follows another's closely took up to 21 s with N106 fixed, which is near the deadline. That was not traced.
- Not made: Ray, `thousand` and a soak. The log's claims met only the one short run under Slurm.

| the changed test | verdict |
|---|---|
| `Site.destroy`, and three stops in `answers` and `machines`, send SIGINT | As strict: the two signals were one before. |
| Nine more stops of agents still sent SIGTERM, among them the losses in `shrinking_alone`, `hindered_train` and `supply` | **Weaker** with no edit, as the lost machine now handed over first. Restored to a stop with no notice. |
| `copies_are_whole` lets the best epoch stay | The check was wrong for a run with a best epoch. Others are judged as before, and now on local shards too. |
| `check_nothing_saved_is_lost` takes local shards for a copy | As strict: only where a new scenario asks for it. |
| `spoil_all`, four scenarios, three tests of `faults` and `blackout_and_late_holder` also spoil local shards | As strict: the same assertions, on the same loss of every source. |
| The audit's `epochs_held`, and its reading of copies | Stricter: local shards raise the floor of a redo, and do not count as one of the two copies. |
| The simulated disk's errors of reading, and `same_bits` | The first now covers local shards. The second opens one shard of each stage, as before. |
| `slurm_queue::the_last_of_six_hosts` holds no lock, and the log's unit tests | Stricter: hosts may freeze at any moment, and two expected failures must pass. The one assertion that went was of the lock. |
| The new scenario `spares_take_over_from_both_holders` | Its count of copies included the lost disks, and so could not fail. It now leaves them out. |

## The soak of 8528849

Seed 920001 ran for 91 minutes with clients and 4 changes of plan. The checker found no wrong bit, no lost epoch and no late report. Its verdict was **broken**, for three moments:

| fault | what |
|---|---|
| 64, a frozen machine, and 303, an empty disk | Commands gave epochs 1,684 and 8,341 during the stall, before the log had them. Each was the epoch after the last that was logged before the fault. That fits [N50](bugs/epoch-given-in-a-stall.md), which is open. |
| the first restart of one machine's agent | Its supervisor grew from 11.1 MB to 14.9 in one step, and not at all in the next 11 minutes. Other supervisors had 14.6 to 15.4. It is no leak. Before its second agent a supervisor first reads an assignment, and so maps more pages of its own program. Over eleven later restarts, `RssFile` rose by 2.0 MB at the first and not again, and `RssAnon` by 0.1 MB in all. The checker was left as it is. |

Three later changes are not in this run: N101, N102 and the undoing of a fix of `status`.

## The twelfth check

It came after the last fix but N102. Two ran at a time, with clients, at a load of 12 to 40 on 32 cores. Each dealt a freeze and its thaw, and none broke a promise.

| `--scenario`, seed | faults | dealt | epochs | calls |
|---|---|---|---|---|
| small 930013, which showed N101 | the list's | 7 | 845 | 729 |
| triplets 940001 | `--harsh` | 10 | 298 | 1,930 |
| pipeline 940002 | freezes, empty disks, a blackout, `train` typed again | 9 | 174 | 1,327 |
| int8 940003 | frozen machines and etcd, one-way cuts, killed agents, power | 15 | 448 | 1,198 |
| grid 940004, Slurm | freezes, cuts, preemption | 7 | 114 | 1,211 |

The checker found no wrong bit in the logged epochs, 1,841 exports or 3 predictions, and no lost epoch. The slowest call took 13 s, and the slowest timed stall report 8.1 s.
No thaw was called a cut. A seed does not repeat the instant that N101 needs, so that is no proof of its fix. Not made: Ray, `thousand`, a soak, and the bugs' scripts.

A second reader judged the tests that changed when [a fix was undone](bugs/stranger-on-a-dead-agents-port.md), and N100's. The first two passed 10 runs of 10.

| the test | verdict |
|---|---|
| `answers::gives_no_epoch`, in place of `test_taken_ports.py` | The deleted test was wrong to want certainty beside a listener. This one keeps all its own assertions, holds its ports, and wants the doubt with one listener, not two. |
| `test_unknown_newcomers.py[ab]` | The same assertions, which must now pass. It assumes a new copy during each `status`, which lasts 3 s: over 100 came in each that was counted. |
| `[abc]`, and `slurm_queue::a_host_without_slurm` | Each failed at its last assertion, as meant, in two runs of two. Their marks would also forgive a failure before it. |

## The eleventh check

Two ran at a time, with clients, at a load of 14 to 45 on 32 cores. `thousand` ran beside a soak only, with no clients, and raised the load to 100. No run has the fix of N101.

| `--scenario`, seed | faults | dealt | epochs | calls | found |
|---|---|---|---|---|---|
| long 900014, a third time | the list's | 9 | 62 | 2,400 | |
| int8 930001 | the list's | 9 | 339 | 1,009 | |
| threads 930002, Slurm | the list's | 6 | 274 | 1,945 | |
| traced 930003 | `--harsh` | 14 | 385 | 1,726 | |
| triplets 930004, Ray | three kinds of blackout | 4 | 106 | 1,927 | |
| pair 930005 | `--harsh` | 14 | 433 | 1,064 | |
| triplets 930006 | the list's first | 5 | 457 | 1,208 | |
| pipeline 930007 | the list's | 10 | 308 | 1,783 | |
| rechecked 930008 | the list's | 6 | 637 | 1,223 | |
| tight 930009 | the list's | 11 | 356 | 1,580 | |
| grid 930010, Slurm | the usual | 17 | 260 | 1,798 | |
| triplets 930011 | the list's second | 2 | 139 | 752 | |
| links 930012 | `--harsh` | 12 | 267 | 1,261 | |
| small 930013 | the list's | 7 | 892 | 716 | [N101](bugs/pause-within-a-turn-forgotten.md), mended since |
| grid 930014, Ray | the usual | 10 | 486 | 1,741 | |
| flat 930015 | no_train_and_lost_machine | 1 | 164 | 584 | |
| thousand 930017 | kill_node, cut_machine, power_loss | 4 | 60 | none | |

The checker found no wrong bit in the logged epochs, 5,918 exports or 2 predictions, and no lost epoch. No call hung; the slowest took 20 s. The slowest timed stall report took 8.0 s,
leaving out two runs whose worst, 51 and 53 s, was in a blackout. Runs this short do not deal every kind that they list. Not made: triplets with `--harsh`, and the bugs' scripts.
An attempt to show N101's cause by holding an agent in a debugger never reached its breakpoint, so that cause rests on reading.

A sixth reading added P195 to P197 and found [N100](bugs/waiting-job-unseen-without-slurm.md). P34, P117 and P178 now count as broken, as known issues go against them.

### The change of plan in long 900014

It was no bug. `Training::measure` leaves out an epoch that is longer than the time since the stall ended. The paused one took 21.7 s and was saved 5.5 s after `resumed`.
A stall also ends any review, and a move for speed must pass a trial on epochs later than those that it was chosen for. The three after the paused one took 12.7, 13.7 and 16.9 s, as the load rose from 106 to 136.
Before the cut, the load alone had taken epochs from 5.2 s to 11.7 s. The second move named machines that no fault had touched.
The wait for recovery asks for six epochs in a row within 120 s, and the moves came after four and five.

At a load of 15 to 37 the same seed dealt the same cut, after the same epoch. Epochs took 3.5 to 4.1 s before it and 3.5 to 3.9 s after, and none of its nine faults led to a move.
The failed record has no times for single machines, so it cannot show why m0 was the slowest in those epochs.

## The tenth check

Three ran at a time, all with clients, at a load of 17 to 250 on 32 cores. No run has the fixes since 8c77284, though the last column above counts them.

| `--scenario`, seed | faults | dealt | epochs | calls | found |
|---|---|---|---|---|---|
| triplets 900001 | blackouts, old disks, cuts, power | 7 | 107 | 1,217 | |
| grid 900002, Ray | the usual | 14 | 223 | 2,163 | |
| threads 900003, Slurm | the list's | 7 | 102 | 2,129 | |
| rechecked 900004 | the list's | 9 | 266 | 1,311 | |
| pipeline 900005 | the list's | 8 | 259 | 2,048 | |
| int8 900006 | the list's | 11 | 222 | 970 | |
| triplets 900007 | new_etcd_in_a_split, lose_most_machines | 2 | 183 | 1,018 | |
| tight 900008 | the list's | 9 | 252 | 1,809 | |
| links 900009 | `--harsh` | 12 | 195 | 1,645 | |
| triplets 900010, Ray | three kinds of blackout | 4 | 68 | 2,631 | |
| pair 900011 | `--harsh` | 11 | 197 | 1,083 | [N60](bugs/awaited-shard-called-a-cut.md), mended since |
| small 900012 | the list's | 5 | 279 | 593 | |
| flat 900013 | no_train_and_lost_machine | 1 | 59 | 1,022 | |
| long 900014 | none was reached | 0 | 10 | 930 | failed: see below |
| long 900014 again | cut_machine | 1 | 21 | 1,518 | failed: see below |
| traced 900015 | `--harsh` | 4 | 60 | 2,027 | failed: see below |
| triplets 900016 | `--harsh` | 10 | 116 | 2,099 | |
| triplets 900017 | split_by_turns, a blackout, old and empty disks | 4 | 259 | 1,686 | |
| links-shifting 900018 | crashes between plans, `train` typed again, freezes | 6 | 156 | 999 | |

Every logged epoch, 7,848 exports and 2 predictions had the reference's bits, and no epoch was lost. No call hung; the slowest took 23 s.
The slowest timed stall report took 8.1 s, leaving out a blackout in which the log's own machine was off. Nine answers of `status` had no epoch, and all met
[the tightened rule](bugs/stale-log-gave-latest-epoch.md). Not made: `thousand`, a soak, and the bugs' scripts.

The checker failed three runs for what seems to be the load. Its limits were left as they are.

| run | the verdict | the record |
|---|---|---|
| long 900014 | It never got going. | As the load rose to 250, epochs went from 7 s to 23 s and more, so six did not fit the audit's wait. |
| traced 900015 | It was silent for 11.6 s. | In the same minute, before any fault, one epoch took 11.7 s. A long epoch is no stall, but this job is not marked as having them. |
| long 900014 again | It never recovered, and took a pause for slowness. | At a load of 106 to 155 it saved nine epochs after the cut, and changed plan twice. The first move called the machine that had been cut slow. [It was the load](#the-change-of-plan-in-long-900014). |

A fifth reading of the documents added P188 to P194. Each of the first check's 98 rows still has its words, and every test that a row names exists.

## The ninth check

Two or three ran at a time, at a load of 23 to 197. They aimed at what had changed since 71335d2.

| `--scenario`, seed | build | faults | dealt | epochs | calls | found |
|---|---|---|---|---|---|---|
| triplets 870000 | b41db17 | blackouts, old disks, `train` away or typed again | 16 | 518 | 2,853 | |
| int8 870001 | b41db17 | firewalls, cuts, a crawling node, strangers, etcd frozen or erased | 17 | 551 | 2,765 | |
| links-shifting 870002 | b41db17 | no `train`, a cut for good, crashes between plans, predictions | 7 | 476 | 1,603 | |
| flat 870003 | ab9c9d6 | no_train_and_lost_machine, for about 90 s | 2 | 187 | 948 | |
| thousand 870005 | ab9c9d6 | kill_node, cut_machine, power_loss | 5 | 64 | none | |
| triplets 870006, Ray | ab9c9d6 | four kinds of blackout | 7 | 112 | 2,801 | the rest of N43 |
| grid 870007, Ray | ab9c9d6 | blackout, lose_machine, no `train` | 3 | 349 | 1,641 | |
| threads 840016, Slurm | ab9c9d6 | as in the eighth | 9 | 236 | 1,929 | |
| traced 870004 | 9b206f0 | `--harsh` | 14 | 291 | 857 | |
| sealed 870008, Slurm | 9b206f0 | lose_batch_host, a blackout, a split, disks, `train` typed again | 7 | 158 | 1,970 | |
| thrifty 870009 | 9b206f0 | short ones in pairs, aimed at etcd and at starts | 23 | 269 | 2,677 | |
| triplets 870010 | 9b206f0 | lose_most_machines, empty_disk | 2 | 73 | 740 | |
| pipeline 870011 | 9b206f0 | `--harsh` | 7 | 170 | 1,777 | N51, after slow_disks |

Every logged epoch, 5,554 exports and 2 predictions had the reference's bits, and no epoch was lost. No call hung; the slowest was a `predict` that was refused after 60 s, as the run still trained.
The slowest timed stall report took 8.0 s, leaving out a blackout in which the log's own machine was off. Both findings are false causes, which the code explains and the load does not.
Not counted: 870011's first fault again on e387c63, which has N51's fix. It held, but met no stall of that kind. Nor is a run that was ended in its first seconds, to make room. The bugs' scripts were not run, and strangers did not flood etcd.

Reading the README's known issues and the documents' limits again showed 12 more rows that one of them goes against: P3, P30, P31, P32, P43, P66, P159, P167, P173, P175, P183 and P186.
No record broke those. Each known issue has a test that is expected to fail, and the reverse. P66's limit, work that moves and gets nowhere, had neither until later.

## The soak of 71335d2

Seed 830001 ran for 91 minutes with clients, at a load of 5 to 263, with 3 changes of plan. Every logged epoch and 4,453 exports had the reference's bits, and no epoch was lost.
The slowest call took 22 s, and the slowest timed stall report 7.6 s. Nothing outgrew the check: the largest agent went from 27.2 MB to 27.6, and `train` from 28.9 to 29.1.
The verdict was **broken**, also by the checker of ab9c9d6, for two moments:

| found | load | what |
|---|---|---|
| [N50](bugs/epoch-given-in-a-stall.md), a case of the rest of N21 | 30 | A commit that a frozen etcd had held ended in a stall, and 10 calls were given its epoch there. Open. |
| [N51](bugs/end-of-an-outage-called-a-cut.md) | 145 | A stall at the end of an outage of etcd had the cause `network`. The load may explain the stall, but not its cause. Mended since. |

## The check of Slurm after the eighth

Two ran at a time, at a load of 18 to 263: 8 runs, 46 minutes, 65 faults of 26 kinds, 1,619 epochs and 17,853 calls. Every logged epoch and 4,265 exports had the reference's bits,
and no epoch was lost. The slowest call took 28 s, and the slowest timed stall report 8.0 s.

| `--scenario`, seed | with the fixes up to | faults | dealt | epochs | calls | found |
|---|---|---|---|---|---|---|
| sparing 840002 | N30 | `--harsh` | 15 | 206 | 2,595 | a false alarm |
| threads 840016 | N30 | as in the eighth | 8 | 143 | 2,257 | N31; the same false alarm |
| sealed 850000 | N30 | long splits, restart_train_in_a_fault | 3 | 274 | 2,753 | N32 |
| threads 840016 | N32 | lose_batch_host, blackout, cut_machine | 5 | 104 | 1,403 | a false alarm |
| twins 850002 | N32 | splits, corrupt_files, lose_batch_host, `train` typed again | 6 | 161 | 1,891 | |
| grid 850003 | N32 | preemption, kills, hung disks, a firewall, corrupt copies | 13 | 241 | 2,259 | |
| threads 850000 | N32 | splits, lose_batch_host, cuts, `train` typed again | 8 | 241 | 2,460 | N33; a requeued job waited 80 s, as the audit's cluster had too few hosts left |
| the same, for 7 rounds | N33 | the same | 7 | 249 | 2,235 | |

Not counted: triplets 850001, which the audit hung in its tenth fault by taking the shared file system alone. Slurm is no longer dealt such faults.

| the checker's change | why |
|---|---|
| A split's victims are those that the log's writer cannot hear. | Under Slurm that is not the desk, so the checker was wrong. It demands the same of the other side. |
| If a cut leaves the writer's host alone, a stall that says so may name both sides. | From there the loss of all others looks the same, and then they must be named. The victim must still be. |
| After a witness's `resumed`, a run is not silent while its ledgers grow. | The log has no writer then. Ten seconds without a commit still fail. |

A second reader judged these four, by reading and with made-up histories. Slurm 870008, in the ninth check, met the tightened rules.

| the change | verdict |
|---|---|
| A split's victims | The old one was wrong. As strict: the other side must be named, and as soon. |
| Both sides may be named | The old one was wrong. The excuse also covered a split under other launchers, whose writer is on no machine: **tightened** to Slurm. |
| Growing ledgers | The old one was wrong. The excuse had no end, so a job that is never queued again, as in N14, N24 and N30, would have passed: **tightened** to 60 s. |
| No `old_desk` or `blackout_and_late_holder` | They took the shared file system from running hosts, which hangs the audit. No rule changed, but it is less: under Slurm, an old run folder and a late holder go unchecked. |

A second reader also judged those of the eighth check that loosened something:

| the change | verdict |
|---|---|
| A machine that went down under Slurm need not answer. | The old check was wrong. The excuse outlasted the job's next start: **tightened**. |
| The victim that `crash_while_replanning` had not announced may be silent. | The old one was wrong. As strict: only that machine, and only from then on. |
| `lose_most_machines_unseen` may be called a cut. | The old one was wrong. The excuse outlasted the cut by minutes: **tightened** to 10 s. |
| A `status` with no epoch is not compared. | That also passed one with exit code 0 and no doubt: **tightened**. |
| Under Ray and Slurm, no machine is asked the moment it returns. | The fault failed for want of an agent to ask. No bound changed, but that moment goes unchecked there. |
| The histories' `train` starts at -25 s, not -30 s. | Needed by the new limit of 30 s. No verdict changed, and it is still 20 s before each call. |
| The test of N13's excuse was replaced. | Stricter: only a job that ends is excused. Each history that was removed fails now, for want of the log's line. |

## The eighth check

Three ran at a time, and for moments four, on a shared host of 32 cores, whose load was 7 to 234. They chose the jobs and pairings that had been tried least, above all blackouts under Ray and Slurm.
No run is of the final code. The fixes of N20 to N23 came too late to be in any.

| `--scenario`, seed | build | faults | dealt | epochs | calls | found |
|---|---|---|---|---|---|---|
| threads 840001, Ray | 71335d2 | `--harsh` | 3 | 52 | 1,223 | N17 |
| sparing 840002, Slurm | 71335d2 | `--harsh` | 20 | 396 | 3,837 | N20; a false alarm |
| sparing 840003 | 71335d2 | blackouts, old disks, a split, no `train` | 8 | 241 | 1,724 | |
| links-shifting 840004 | 71335d2 | crash_while_replanning, predict_under_faults, erase_etcd and others | 7 | 203 | 1,881 | N21; a false alarm |
| thrifty-int8 840005 | 71335d2 | aimed firewalls, hung disks, damaged frames and files | 12 | 215 | 2,862 | |
| spill 840006 | 71335d2 | `--harsh` | 13 | 133 | 1,379 | |
| triplets 840007, Ray | 71335d2 | blackout_and_late_holder | 1 | 17 | 1,767 | N18, N19 |
| triplets 840008 | 71335d2 | lose_most_machines_unseen, new_etcd_in_a_split | 2 | 95 | 1,291 | a false alarm |
| rechecked 840009, Ray | 71335d2 | lost machines and disks, no `train` | 4 | 290 | 1,935 | |
| rechecked-long 840011 | 71335d2 | none | 0 | 12 | 0 | not judged: epochs took 7 to 11 s, so six in a row did not fit the audit's wait |
| flat 840012 | 71335d2 | `--harsh` | 16 | 130 | 2,111 | N22 |
| threads 840014, Ray | 71335d2 | old disks, a split, a frozen head and others | 10 | 194 | 2,470 | a fault that does not suit Ray |
| grid 840015, Ray | 71335d2 | blackout | 1 | 15 | 639 | N17 |
| threads 840016, Slurm | 3e3ca3f | lose_batch_host, blackout, preempt_job, cuts, freezes | 8 | 358 | 2,189 | N20, N23, N24 |
| sealed 840017, Slurm | 3e3ca3f | a blackout, splits, power, `train` typed again | 10 | 150 | 2,732 | two faults that do not suit Slurm |
| triplets 840018 | 3e3ca3f | old and empty disks, blackouts, no `train` | 14 | 165 | 2,818 | |
| grid 840015 again, Ray | with N17's fix | blackout | 3 | 61 | 939 | |
| triplets 840007, Ray | the same | lose_machine, old_desk | 2 | 116 | 1,127 | |
| triplets 840020, Ray | the same, with those of N18 and N19 | blackout_and_late_holder | 1 | 51 | 1,260 | |

Every logged epoch, 8,104 exports and 3 predictions had the reference's bits, and no epoch was lost. No call hung; the slowest took 60 s. The slowest timed stall report took 7.9 s.
Load explains only the run that was not judged. Not counted: two Slurm runs that the audit's own flaw ended, and those made to find a cause.
Reading the documents against c4cd5c8 added 21 rows, and showed that 15 which said "held" had an exception or a known issue against them.

| the checker's change | why |
|---|---|
| **Tightened:** a new `train` must tell something in 30 s. | N19's 120 s of silence had passed. |
| **Tightened:** the state and reason of a `status` that exits 1 are judged, and a doubt excuses no older epoch with exit code 0. | They were not recorded, and it did. |
| **Tightened:** under Slurm the log must have the loss of its writer. | N13 is mended. |
| Under Slurm, a machine that went down need not answer. A machine that `crash_while_replanning` crashes may be silent. `lose_most_machines_unseen` may be called a cut. | False alarms: Slurm starts no agent there, the crash was not noted, and that fault does cut. The first two have false histories. |
| Under Ray and Slurm, no machine is asked the moment it returns. | It has no agent then, so the fault failed for having asked nobody. Clients still ask throughout. |
| Ray's driver joins the daemon of its own machine. | It had joined the head's, through which no shard of over 100 kB could come from a former host. |
| A machine that loses power takes a batch job's shell with it. | That had kept the dead file system mounted, so the machine came back with errors of reading. |

Four more Ray runs tried the fixes of N17 to N19, at a load of 150 to 215.

| `--scenario`, seed | build | faults | dealt | epochs | calls | found |
|---|---|---|---|---|---|---|
| threads 860001 | with those fixes | blackout | 1 | 44 | not noted | |
| grid 860002 | and a first fix of N17 with no `train` | three kinds of blackout, split_for_long | 5 | 258 | 2,328 | N41 |
| triplets 860003 | and that of N40 | three kinds of blackout, no_train_and_lost_machine | 6 | 348 | 4,495 | N41, N42 |
| triplets 860003 again | and those of N41 and N42 | blackout_and_late_holder, blackout_and_disk_loss | 2 | 66 | 1,259 | N43 |

A second reader judged these changes of other tests:

| the change | verdict |
|---|---|
| bc806e7, e343986: on a machine that is cut off beside a pass, the simulation counts dead nodes in the pass's numbers. | The old check was wrong: it failed 13 of 2,500 seeds, and in the one that was read the stall had named the node. As strict: the machine's nodes must still be named in 10 s. |
| e343986: `--detached` may wait a moment between a pass and the cut. | Wider: half do not wait. It hides nothing, as 2,500 seeds pass without it. |
| fbbdeaf: H6's tests ask for `asks_for_size`. | The old ones pinned a refusal of graphs on which the module is right. The new flag refuses less, and only one of three modules was followed to the refusal: **tightened** to all, and to other edges alone. |
| fbbdeaf: what `on_epoch` changes in vain is an error, and H8's expected failure is another. | Stricter: all four changes must raise. One after the last epoch rightly passes. A rate that is set is now refused, and still not followed. |
| 5d18855, 24bdf0e: `…machine_was_away…` freezes etcd or the coordinator too. | The old wait for a later epoch was wrong once workers could deny it. The assertion is the same, in two cases. |
| 5e09b78: `…mark_that_an_edit…` undoes only `assignment.json`. | It had dropped the case in which both files are put back: **restored**, beside the new one. |
| 24bdf0e: a `status` with no epoch counts as a refusal. The simulation holds workers that are led to what was announced. | The first is stricter. The second was narrowed in 4976c79 and widened again, to the workers whose word a command takes. |
| 4675cdf: `20 * unseen < caught` for 8-bit sums. | Stricter: it no longer passes if no strike lands. |

## The seventh check

All held on 71335d2, and so did 10,000 simulated seeds from 200000.

| `--scenario`, seed | faults | dealt | epochs | calls |
|---|---|---|---|---|
| triplets 771301 | `--harsh` | 21 | 358 | 3,716 |
| traced 771302 | not noted | 19 | 267 | 2,847 |
| 771303 | crawling_node | 8 | 168 | not noted |

## The sixth check

Three ran at a time on a shared host of 32 cores, whose load was 80 to 240. The first build is 6a45361, and the second 78da793. No run is of the final code.

| `--scenario`, seed | build | faults | dealt | epochs | calls | found |
|---|---|---|---|---|---|---|
| rechecked 92203 | first | the list's, blackout, old_desk, no_train_and_lost_machine | 19 | 875 | 2,710 | |
| pipeline 92202 | first | most of the list's, crawling_node, lose_most_machines | 11 | 286 | 2,853 | N3; a false alarm |
| triplets 92201 | first | lose_most_machines, split_by_turns, new_etcd_in_a_split, old_desk | 4 | 491 | 1,689 | N4; two false alarms |
| int8 92206 | first | most of the list's, slow_disks | 23 | 921 | 2,191 | |
| tight 92205 | first | the list's, slow_disks | 29 | 529 | 3,942 | N15; a false alarm |
| links 92204 | first | `--harsh` | 26 | 469 | 3,434 | |
| triplets 92208 | second | `--harsh` | 24 | 304 | 4,321 | |
| pipeline 92209 | second | empty_disk, crawling_node, restart_train_in_a_fault, slow_disks, power_loss | 9 | 200 | 2,144 | |
| triplets 92201 again | second | lose_most_machines | 1 | 58 | 842 | |
| threads 92207, Slurm | second | preempt_job, cut_machine, power_loss, lose_batch_host | 4 | 37 | 2,010 | a flaw in the new fix of N14 |
| the same | first | the same | 4 | 104 | 1,270 | |
| threads 92210, Slurm | second | lose_batch_host | 1 | 93 | 869 | N16 |
| threads 92207, Slurm, again | with that flaw mended | as before | 4 | 105 | 1,313 | |

Every logged epoch, 3 predictions and every export that could be compared had the reference's bits. 190 could not, as the log stood still in the hung Slurm run.
No call hung; the slowest took 23 s. The slowest timed stall report took 7.0 s. Epoch 0 was lost when five machines of six were destroyed with all its copies, which is K12.
[N3](bugs/returned-machine-called-a-cut.md), N4, [N14](bugs/slurm-job-outlives-its-script.md) and [N15](bugs/slow-disks-called-a-cut.md) each had a sibling, now mended.
[N16](bugs/slurm-mirrors-ahead-of-agents.md) was mended later, but for one case. A spare often took 7 s or more to fetch its tiles after a loss, which was told, and was not looked into.

### The checker's changes since e483d90

| the change | verdict |
|---|---|
| Commits may come 1 s into a fault, not 3. | Both were wrong: a record reached the disks 10 s after its copies were made, through a slow etcd. A late one now passes only if its manifests are older than the fault, and neither the log nor a client is given it. |
| One record passes that a new coordinator hands on within 1 s. | The old check was wrong, and so was this: a transaction holds several. It now goes by the manifests too. |
| A run may grow back during a pause. | The old check was wrong. The new one is as strict. |
| A pause is held to the epoch before it. | The old check was wrong. The new one also forgave an epoch that held a restart: **tightened**. |
| Under Slurm, the log may lack a fault of the first machine. | That is N13, which is open. It also forgave cuts and the faults of one process, and nothing judged the login machine's stalls: **tightened**. |
| A requeued job's nodes may all be blamed, and a new command may wait for its scheduler. | Sound. `test_audit_schedulers.py` has false histories for these, and for the row above. |
| New: a finished run is not silent, and an agent that was started within 5 s may not listen yet. | Each was a false alarm in this check, and has false histories. |

A second reader then judged these:

| the change | verdict |
|---|---|
| A late commit passes by its manifests (the first two rows). | The old rule was wrong: no clock bounds a slow etcd. The new one heard only the log and `--clients`, and not the `status` that every run asks: **tightened**, but for a record that is handed on. It cannot tell when a transaction was sent. |
| A finished run, and an agent that is starting. | The old checks were wrong. As strict: the time up to `finished` is still judged, and only the new machine's name is excused. |
| `a_new_coordinator_may_hand_on` was split in two. | The old one was wrong to allow one record. Each of its false histories has a successor. |
| f4d635f: the pin of large packets is on an idle link. | The old one was wrong once the fix made it depend on the reader's backlog. The pin asserts the same, and the loaded case now has a passing test, which fails if what is under way is not awaited (seen). |
| b96ef45: the pipe in place of a mirror's ledger is put back. | The old one was wrong: an agent could end the hang. The new one still let it for 5 s, whose backlog could pass for progress: **tightened**. |

## The fifth check

Three or four ran at a time on a shared host of 32 cores, whose load was 85 for the first three and 200 to 250 for the rest. No run is of the final code.

| `--scenario`, seed | build | faults | dealt | epochs | calls | found |
|---|---|---|---|---|---|---|
| pair 91101 | e483d90 | `--harsh` | 28 | 476 | 1,960 | |
| long 91102 | e483d90 | the list's | 11 | 81 | 4,894 | N3; G6 |
| twins 91103 | e483d90 | `--harsh` | 26 | 319 | 3,364 | G6 |
| soak 91104, 37 minutes | e483d90 | the usual | 123 | 1,833 | 7,020 | N3, N15; no growth |
| grid 91107, Slurm | with N13's fix | the usual | 25 | 371 | 4,571 | a stall at Ctrl-C |
| grid 91108, Ray | the same | the usual | 25 | 301 | 3,395 | N3 |
| small 91110 | the same, and others' | the list's | 14 | 618 | 1,556 | N3; G6 |
| threads 91109, Slurm, three times | before, amid and after N14's fix | the list's | 14 | 295 | 6,710 | N14; its first fix's flaw; nothing |
| rechecked 91111 | 6463ac6 | the list's, old_desk, old_disk_asked_alone | 19 | 442 | 3,214 | |
| triplets 91114 | after 63dcadb | old disks, blackouts, splits, freezes, no `train` | 20 | 169 | 3,261 | |
| thousand 91112, 91113, 91115 | the last two | a node, a machine, its link, its power, the coordinator | 8 | 101 | none | see below |
| soak 91116 | f08577c | slow_disks, freeze_machine | 9 | 104 | 1,640 | |

Every logged epoch, 3 predictions and every one of 11,559 exports that could be compared had the reference's bits. 203 could not: under N14 the log stood still,
and the reference follows the log. No epoch was lost, and no call hung; the slowest took 23 s. The slowest timed stall report took 7.6 s.
[N13](bugs/slurm-batch-host-lost-untold.md) came from a short trial of the Slurm audit, which is not counted, nor are those that the audit's own flaws ended.
N3 did not show in a build with its fix. [G6](bugs/audit-crashed-between-plans.md) is the checker's false alarms.

**1,000 nodes** ran as 25 partitions by 40 stages on 20 machines and a spare, with 2,000 vertices, at about 7 s an epoch. Each stall came within 5 s, and none was false.
The first two runs failed at the end, as the audit asked for more partitions than the dataset has tiles, which was rightly refused. The first also
failed for an epoch of 10.6 s, as the job was not yet marked as one of long epochs. The third passed, and ended on 992 nodes.

Not made: a run of 90 minutes, the scenarios `tight`, `int8`, `links` and `pipeline`, a new etcd in a split, the loss of most machines, and the bugs' scripts.

### Checks that were once loosened after a failing run

| commits | the change | verdict |
|---|---|---|
| 4868db4 | The simulation allowed any stall for 10 s after a fault, and forgot a node that had moved. | The first was undone in 19ea14d. The second is right: a node that works elsewhere is not held away. |
| 2514744, 5eee442 | A recheck or a change of plan by choice ends the judging of a pause's cost. | The test was wrong: both start nodes again by design. Stalls and bits are still judged. |
| 17566b1, 0438c51 | A machine that is cut between plans is known by its last nodes. A paused spare need hold nothing up. | The test was wrong. |
| ed57761 | A spell whose epochs were all in hand was skipped, and so every hung disk at a high staleness. | **Restored:** the audit now waits for more epochs than can be in hand. No record has such a spell yet. |
| 4ab960a | The long job ends with 5 epochs, not 20. | The test was wrong: 20 could not fit its wait. No bound changed. |
| ac97e3a, c4fce65, 4c325b7, f259d28 | Growth is compared like with like. | The test was wrong. Each has a planted leak that must be found. |
| 40a897c | A commit counts once both holders have it. | The test was wrong: that is the protocol's meaning of saved. |
| ea7a3e3 | int8's gradient may be 40% off on one graph, not 15%. | The test was wrong. Rounding each matrix's input to 8 bits in torch gives 16% and 15% where Stratum has 20% and 15%. `sharp_gat` is back. |
| 7949801 | GIN left the directed graph. | **Restored** for the weights. Its gradient there is measured against torch's float32, which depends on the processor. |
| 159b724, 391b787, f07f868, 31d83f0 | Bytes are held under the plan's, and three workloads changed. | Sound: packing made the plan's bytes a bound, and f07f868 tightened its own. No lower bound is checked. |
| a26bd17 | When `status` may fail in the audit. | That of e483d90 excused no failure, and was wrong: one that cannot know must exit 1. Only that is excused, with a state, a doubt and a wide fault, and its epoch is still judged. Under a scheduler any fault that may stall counts as wide. |
| d42e819 | The test of waiting checks has fewer, longer epochs and smaller disks. | As strict: checks must still be given up, with 20 MB free throughout. The old one was not wrong, but had less slack. |
| 4365c24 | A lease, not a pipe, holds `train` for the early Ctrl-C. A fuzz test's second run trains outside the 60 s. | Both were wrong: pipes are now refused, and the limit is for refusals. The same moment and assertions. |
| dc691c3, 1b44f93 | The words of the refusal of reverses. `test_no_import_that_would_fit_is_refused` passes. | The first follows the message, and a new test pins types. The second is stricter: it checks the peak and the fingerprint. |
| f4ace7e, ee0dd62 | The simulation renumbers its victims at a change of plan, and a thawed agent reports its return. | Stricter than cb914f4, which forgot them. Killed nodes are still forgotten there, rightly, as they end with their plan. The real agent reports after the same `LATE`. |

## Earlier checks

Each run, breach and verdict on a changed test is in this page at e483d90. In all four, every epoch, export and prediction had the reference's bits,
no call hung, and no epoch was lost while a holder's disk survived.

| check | what the records showed |
|---|---|
| first | 285 answers older than an announced epoch or an earlier answer; 120 that called a live run over; `resumed` at epoch 6 of 409; a false stall |
| second | B2, B6, B15, D27 and G2; N1, `verify` calling a silent holder corrupt; N2, `verify` reading a stale `RUN/kept/`; N3, a frozen machine called a cut |
| third | N4 and N8, missing copies and a full disk called corrupt; N5, `resumed` at an old epoch; N6, an answer that went back by one; N7, a crawling node called a cut; an `export` ended by an unexplained SIGKILL |
| fourth | N3. Trying to break the fixes found N9 and N10 in tracing, N11 in `net/query.rs`, and N12 under Slurm |

On 5cf702d three more recorded runs held every promise: seeds 880001 (harsh), 880002 (short faults of disks, frozen etcd, crawling nodes) and 880003 (Slurm), with 63 faults, 1,251 epochs and
8,961 calls. The slowest report took 8.2 s. While Slurm queued its job again, `status` said `stopped` for 33 s and no stall was logged, which the checker allows.
Of 16,000 new simulated seeds, [two failed](bugs/short-faults-beside-commands-untold.md).
