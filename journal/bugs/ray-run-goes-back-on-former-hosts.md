# Moved back onto hosts where it had trained, a detached Ray run went back by itself

**Found by** the record of clients' requests, seed 100119.

**How it showed.** A run left two hosts at epoch 7 and reached 189 on two others. With `train` detached, those lost power, and Ray moved it back. It trained on from epoch 7, and `status --join` and `export --join` gave those epochs as the latest.
With `train` attached the run rightly waited, but `--join` still gave an older epoch than one that had been given. The bits were the same.

**Cause.** Every name answered, with an assignment to train and a quorum of the old etcd, so the agents took it for a plain blackout. And the doubt of readers rested on the folder's list of hosts, which a copy of the credentials lacks.

**Fix.** Ray's head notes each machine's host. If Ray has moved a machine off all of those and no other agent runs, its own waits for a command (`python/stratum/_ray.py`). A reader with no list doubts whenever no machine is a witness (`crates/archive/src/lib.rs`).
Removing the old assignment from such a disk was considered, and not done: it also tells whose epochs the disk has.

**And again.** Any command started the agents, before it had told them anything. One that then ended, as a `predict --epoch` or an interrupted `train` does, left them to go back as before.
Now the actor of such a machine leaves a file beside the store. While that is there, the agent answers commands, but takes no part in etcd to train until one with the run's log follows its assignment (`crates/agent/src/hold.rs`).
The file stays until the nodes run, since the command's word is only in memory. A held agent is no sign to other actors that the run lives. `test_nor_once_a_command_has_only_called_on_them` is the test.

Holding every machine that Ray has moved was rejected: two machines that swap hosts in a blackout would then need a command.

**What is left.** Once a command stays, the machines are held to the log, and former hosts are searched if the log or etcd shows the need. If Ray has moved the machines one at a time while the run was detached, the log may be as old as the disks, and they then go on from there.
That is from reading the code. It is the known limit of old disks while all that know better are away.

**Cost.** After a blackout that moves every machine, the agents start a minute or two later unless `train` is attached. They needed a command for a new etcd in any case, except with a site's own. Under Ray, `--join` gives no latest epoch between a blackout and the first coordinator.

**Test.** `test_a_detached_run_does_not_go_back_on_hosts_that_it_left_while_training`. Without the first part of the fix it trained from epoch 12 to 1,521 in 20 s, and without the second `export --join` took the log's epoch for the latest.
