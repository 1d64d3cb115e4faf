# A3: Hosts that only Ray's head had seen were lost with it

**How it showed.** With `train` detached, Ray replaced all three hosts of a run, one by one. Then everything stopped, the head lost its state, and only the first
three came back. `train --new-etcd` called every copy of epoch 211 lost and advised `--redo-lost-epochs`, while the other three had 100 epochs more.

**Cause.** Only the head knew of hosts that had come and gone with no command attached.

**Fix.** Each actor copies the head's list to its own disk every second, under the id of the reservation. A search reads those lists, of the reservations
that the run's folder names, so each host that is read leads to those that served beside it. The last one that is read cannot know who came after it left. But
the run went on without it only if a quorum of etcd stayed, and it knows those. So `train` waits while two or more hosts that the head has forgotten are silent.

**Test.** `test_hosts_that_only_a_lost_head_has_seen_are_waited_for`. It fails on e483d90 (seen).

**Cost.** One question a second from each host to the head. After the loss of a head, a run that has ever lost two hosts needs `--gone` for them, and says so.
A host that is lost within a second of another's coming may not have noted it.

**Tried again,** by reading and with the tests of `tests/schedulers`. Nothing broke.
The lists were later [fuzzed and measured](ray-lists-of-hosts.md).

**Two siblings.** One agent that had lived on spared `train` the wait for former hosts, though it may have been cut off while they trained. It must now hear a coordinator that knows.
So a run that has lost its etcd, and over time as many hosts as its plan has, needs `--gone` for them. And `--gone` held for one command only. It is now kept in `ray/HOST/gone`, with the
host's stays, which the head and the other hosts note beside its address. A host that serves again has a new stay, and is waited for again.
`test_a_lone_witness_spares_no_wait_and_a_host_stays_gone_until_it_serves_again` shows all three.
Its first part failed without the fix (seen), and also while an agent was believed that heard only the coordinator on its own host, with no etcd. That one vouched for the log too, under any launcher.
