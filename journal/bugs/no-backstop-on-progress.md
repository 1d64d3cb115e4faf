# D2: A run in which no work moved was called `training`

**How it showed.** A file system or bucket that hung under the dataset stopped the run with no stall (`stalls/hung_dataset.py`,
`splits/bucket_hang_is_silent.py`). Reads of a spill file that hang (G4) and the silences of G3 and K24 are of the same kind.

**Cause.** Every sign of life came from a thread that beat whatever became of the work, and a machine that fetched tiles owed
none.

**Fix.** Heartbeats say how long no work has moved, and 7 s on all machines is a stall. Progress is what the kernel counts for the
working threads (time on a processor between sleeps, faults, bytes) and the data on links, so no loop has to report it. A node in
one uninterruptible call is a silence of its own, with the cause `disk`, so it also gives way to a spare. The job's `dataset` is
read on a thread that is left behind after 2.5 s without movement, or 30 s if nobody else has the tiles. A standstill that
outlasts `replace_after_seconds` replaces the machine that is behind, or starts the nodes again.

Two first attempts failed. Measuring a machine ran on a pool that was not watched, and raised a false stall under load. And the
simulation found a loop of fetching and removing one copy that passed for progress, so only an epoch's first fetch counts.
It also found that a spare's restart passed for progress, so of a spare only work on tiles and checkpoints counts. Nor does
the repair of a saved epoch while nodes run (`--lasting`, seed 595).

**Tests.** `tests/test_standstills.py` stops one thread of a node with ptrace, which nothing foresees, and hangs a mount under
agents and under `train`. They were seen to fail without the fix. `crates/simulation/tests/standstills.rs` has deadlocks and hung
tiles. With the coordinator's word on refused writes (D1) taken out, a full etcd was told by the backstop alone, 7.7 s after the
fault. `tests/test_hung_files.py` hangs the reads of spill files. The silences of G3 and K24 were not
reproduced.

**Cost.** Three small files of `/proc` are read twice a second for each working thread of an idle node. `resumed` can come half a second later.

**Tried again.** On a host with ten times as many threads as cores, long epochs, a check and a prediction on 2 million edges told no
stall. 128 nodes told one false cut while they connected, as they did before the fix. A [result that hung](hung-result-of-a-pass.md)
was still silent. 
## The three gaps that were left

Each test is in `tests/test_hung_files.py`, and was expected to fail until its fix.

| gap | fix | cost |
|---|---|---|
| A thread that spins passed for one that computes. | Processor time counts only for 0.4 s after a thread last had anything to show. The loops of nodes and of the planner note their steps: a tile, a strip, a frame, a batch of edges, a candidate. What only computes and always ends, such as an optimizer's step or a sort, is trusted throughout. | A single step of over 7 s, with no page fault or read, while nothing else in the run moves, would be told as a stall. Two loads of a flag for each step, not measured. |
| Agents that a launcher starts had 30 s. | The special case is gone. The command counts the work of the processes that it has started as its own. | A scheduler that shows nothing on this host for 7 s is told of as a stall, which `resumed` ends. |
| `train` opens its dataset before it locks the folder, so only the terminal was told. | The watchdog owns the lock, and takes it early if it has a stall to log. It does not if machines may be training, as `status` asks those. | A job that hangs and is then refused leaves that line in the log of an older run. |

The first version trusted nothing, and took a long step of Muon for a spin. `test_a_long_step_of_the_optimizer_is_no_spin` has that.

Locking before the dataset is opened was not tried: a refused command would write to a folder that it must leave alone.
The two tests that were added beside these, of a new run that hangs and of a command that spins, were not run without the fixes.

## G4: a spill disk that fails

`tests/test_failing_spill.py` makes one machine's spill files give errors. With `EIO` the run shrinks onto the others, and needed no new fix.
`EUCLEAN`, `ENXIO`, `ENODEV` and `ESTALE` were not taken for a disk's errors, so five in a row ended the run. Now they are.

**Tried again.** Several loops that grow with a partition noted nothing, and slow initial weights were told as a stall. See [long work](long-work-called-a-stall.md).
After such a stall, `train` refused an edited assignment on its own early lock, and now takes that lock through the watchdog. A job that hangs and is then refused
takes back the folder of a new run. An older log is never cut, as readers follow it by position: the stall stays in it, and its ending is written again.
`tests/test_early_refusals.py` has all three, seen to fail without the fixes.

**Tried again (G4).** ext4 and XFS give `EBADMSG` for a failed checksum, and five of those ended the run (seen, and now a case of `test_failing_spill.py`). The errors of a bad medium and of a
file server that is away are now a disk's too. Those have no test.

**Tried again: a slow import of Ray.** The wait for machines follows the launcher's process, but the command's own watchdog did not. So a `train` that first had to give back an earlier Ray reservation told a
false stall after 7 s. The watchdog now follows children until the command has agents. `test_a_slow_import_of_ray_is_no_stall` failed before (seen).
