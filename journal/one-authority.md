# One authority for "saved", typed stalls, and what `train` still does

**Decision.** While nodes train, an epoch is told to nobody until a fenced write has published it in etcd, and [two machines have heard so](#answering-without-etcd). One function without I/O, `Answers::saved`, tells every command
`Exactly(n)` or `AtLeast(n)`. The simulation runs that function from every host throughout.

| | the reader weighs and writes back (075f0b3) | publish, and then tell (first try) | the same, mended |
|---|---|---|---|
| kinds of epoch that a reader weighs | declared, given, declarable, committed, recorded | published, committed, recorded | the same |
| readers write to agents | yes | no | no |
| the reader is simulated | no | yes | yes |
| etcd may hold commits up for 7.5 s with no stall | yes | **no** | yes |
| no epoch is told later than a round trip after a loss, if the coordinator was frozen | yes | **no** | yes |
| writes to etcd for an epoch | 1 | up to 2 | up to 2 |
| etcd and a machine are both lost between a commit and its publication | gives the commit | "at least" | "at least" if two may have synced its record, and else the epoch before |

## The problem

A coordinator declared an epoch saved in its own memory. A reader that did not hear it had to guess whether it had, and then have two agents remember the guess, so that no
later answer was older. [N6](bugs/spare-answered-first.md), [N16](bugs/slurm-mirrors-ahead-of-agents.md) and [N21](bugs/epoch-given-in-a-stall.md) each added a case to that.

## Options

- **The last commit is the answer, always.** It needs no new write. But a successor hands a commit on in the middle of a stall, which is N21 again. Not built.
- **Readers ask etcd themselves.** One could then read an epoch that no coordinator has learnt of, and a later reader that hears every machine and no etcd would go back. An etcd that is back from a
  backup also needs a coordinator's judgement. So readers hear etcd through a coordinator, and wait for an election if they must. Not built.
- **Publish.** Built. Two scenarios of the simulation failed on the first try, as the table shows. The nodes are now released when the roll call passes, without waiting for etcd. And a coordinator that learns late
  of its own write calls the roll again before it tells. Only a successor takes etcd's value at once, since it cannot know who was told.

The second write also filled the disk in `test_a_random_job_trains_and_resumes_on_the_least_disk`. The first guess was that nodes which are released early make one copy too many. That can happen, so no copy is ordered
meanwhile, but it was not the cause. Without the write that disk had 8 KB to spare: the planner counted one outbox for all the machines on a disk, though each writes its own replica. It now counts them all.

## What the simulated reader found

The first three were in the old reader too, by reading it. None was run on it.

| flaw | cure |
|---|---|
| A machine that had been cut off for under 1.5 s passed for one that had heard etcd since the call began. The code believed that heartbeats leave out silences under 0.75 s. | A command's heartbeat has those two silences exactly. Rounded to a quarter of a second they still failed a real test. |
| A coordinator that `--new-etcd` had left behind was believed. | It says when enough machines are unheard for that. Only the run's folder, which would know, then believes it. |
| So was the new one, while it waited for rivals that trained on. | It says so, and nobody believes it. |
| A commit was given just after a new assignment, while others were still led under the old. | It is given once a coordinator has ended the old generation, and two machines know it. |
| One that was only in memory was given just before a blackout. | One of them must have synced it. |
| Old disks that had read the log passed for caught up, and gave its epoch 53 after 54 was given. The check had at first been off after such restores, which hid this. | One of them must have that epoch's record. |

The check is always on. It fails only in the two known issues in which the run itself goes back.

## Answering without etcd

The table's last row was a promise made weaker. 075f0b3's answer there was no guess: the reader gave the commit, and had two agents remember it.

| cure | a reader that hears a coordinator, while a record is synced and not published | gives an unpublished epoch in a stall |
|---|---|---|
| write the commit back, as 075f0b3 did (not built) | must wait for all machines but one, so it fails when a rack is lost | yes |
| **tell nobody until two machines know that it is published** | answers at once | no |

Any two witnesses meet any set of all machines but one. The log counts them in the heartbeats that it gets anyway, so it waits for no further round trip. A reader that reaches one machine goes by the coordinator's count (`RunState::witnessed`).

It was hoped that readers need then write nothing. But the coordinator can be lost when just one machine has heard it, and a reader cannot tell whether the silent machine was the second. So a reader in doubt passes the epoch on (`Query::Give`).
Agents repeat that only to commands.

`no_answer_goes_back` again makes every two calls in turn and wants an answer from all machines but one, in ten states where 075f0b3 had seven. It found that one machine may no longer give a commit alone between two generations, as
the others would now be sure of the epoch before.

[N50](bugs/epoch-given-in-a-stall.md) stays. To end it, readers would have to give the published epoch between generations too. After a blackout nobody remembers that, and a folder of stores has only records, so those readers must give the commit, and a later one would go back.

## Scenarios that had passed by luck

The new write shifted every schedule by a step, which showed three places where a scenario had passed by its timing.

- A request could reach etcd after a blackout or a restore that took no time. Three scenarios then saw a commit that they had not counted. What is at etcd's door now lands before the blow or is lost, by lot. Late requests still land after it.
- A machine that gets one step a second has a disk that skips a step at random, and four in a row were told as a hung disk. That was first taken for right. But the disk was blamed for its machine's pauses,
  so up to 1.5 s of those now count for no pulse. Of 110 runs (10 seeds, 11 phases), 12 told that stall before and 1 after. More would name a hung disk later than a standstill.
  In 28 of them (30 before) two saves are over 10 s apart. In the one that was traced, the epoch takes 5 s, and the first that the slow machine must hold waits for two of its writes and two roll calls.
  Work moves throughout, and the promise excepts a slowed machine, so that stays as a known issue.
- Seed 104 of `--commands` once failed. A machine with the idle nodes of a finished pass lost power just after `train` came back, and was up 1.2 s later. [N52](bugs/short-faults-beside-commands-untold.md)'s cure needs nodes
  that are found running, and a pass's never are. A young agent's heartbeat now has its uptime, and one that is younger than the monitor has restarted. Scripted in ten phases, 8 told nothing before and none after.
  In the other 2 the checker wanted the pass's numbers for the nodes. It now wants all that the machine has in the present assignment.

## The log as state

Whether a run has ended, and its last check, are now filed with the assignment. `FolderState::migrate` alone reads them from the log of an older folder.
The log is still read for what it alone is the record of: which epochs and stalls the user was told of. That is the floor of every answer, and the guard against old disks after a blackout.
A second file with the same number would have the same writer and the same disk, and so add a sync to each epoch and no safety.

Stalls carry typed `Remedy` values, and get their words when they are logged or printed. That also mended a loss: a remedy went with its reason when a stall had more than four.

## Whether `train` can be a client

| duty | its stand-in | outcome |
|---|---|---|
| watching the host of a Slurm job's script | two tiers of shell scripts, one with job steps of its own | **Moved** to a thread of each agent's supervisor. The Slurm launcher starts agents and nothing else. |
| planning | `leeway.rs`, `resizing.rs` | [Tried](slow-machines-and-growing.md#whether-the-elected-agent-can-be-the-only-planner). The elected agent plans while `train` is away, if it can read the dataset. The stand-ins stay for where it cannot. |
| checking | epochs that are kept until `train` is back | Not tried. A check needs another plan, so it follows planning. |
| collecting | `stratum collect` and Ray's actor | Not tried. Under Ray and by hand no machine sees the run's folder, so some process on its host must. |
| founding etcd | the same | Not tried. With no etcd nobody is elected. |
