# Seeds 18686, 57243 and 87101: A stall was false, late, or left a node out

Three of 100,000 simulated schedules broke a promise. The checker is unchanged. A seed stops replaying its bug when a message
changes, so each also has a test of its own.

| seed | cause | fix | test |
|---|---|---|---|
| 18686 | The coordinator took a request that timed out for one that was refused. Six in a row said that etcd may be full. | The two are told apart. Refusals are a stall after 5 s as before, and timeouts after 7 s, like any standstill, as "too slow". | two in `simulation/tests/chains.rs` |
| 57243 | A disk hung for 5 s, and a link was cut as it came back. Epochs that had been finished before both were then saved, which made the detector forget the first silence. | An epoch parts two silences only if it was saved while neither went on. | `a_cut_that_follows_a_hung_disk_is_told_in_time`, there |
| 87101 | A machine's own failure was filed under its first node, over that node's death, before any heartbeat had told of it. | It has a place of its own. | `a_failure_of_the_machine_hides_no_death_of_a_node` in `agent/nodes.rs` |

The seeds, and one test of each of the first two, were seen to fail without the fixes. The last test was not run without its fix.
The test of a slow etcd also showed that "no work moves" could be told in the instant after a long obstacle had gone. It no longer is.

**Cost.** An etcd that renews leases and answers no write is told of about 2 s later, still within 10 s.

**After the fixes,** on cb914f4, seeds 0 to 99,999 all passed, and so did 2,000 each with `--lasting` and `--commands`.

`--commands` is new. Until then only scripted scenarios had faults in a restart of `train`, a pass or a change of plan. It found no bug in the system, and three gaps
in the simulation: the checker did not know a pass's numbers for nodes, it kept victims across a change of plan, and `train` could not read old records from a disk.

**Tried again.** The checker had been eased too far: in a pass it took a named machine for its nodes, and any change of placement cleared its victims. Now a stall in a pass must name
the nodes that the run has on that machine, and a machine that is away stays due under the new plan. 600 seeds with `--commands` pass.
