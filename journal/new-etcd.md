# When a new etcd may be founded

**Decision: `--new-etcd` goes on only if the machines that do not answer are too few to fill the plan, not counting those that the user names with `--gone`.** Before, it
always went on, and during a split both sides then saved.

| rule | is the old side unable to save? | 3 of 128 machines are lost, with etcd's quorum |
|---|---|---|
| always go on | no | one command |
| most of etcd's last known members answer | no: beyond a cut a quorum replaces its members, and a disk here may be old | refused |
| the user names every silent machine | if the user is right | a list to check, which grows with every machine that was ever replaced |
| **fewer are silent than the plan has slots, or else the user names some** | **yes, unless machines joined there unseen or the user is wrong** | **one command** |

The rules were compared on paper, and only the last was built. A commit needs a lease from the machine in every slot, and only `stratum train` can change the number of slots. The machines that answer
leave the old etcd for good. So what the old side lacks is machines, whatever its quorum, and those can be counted from here.

The stall's message applies the same rule, and gives the command with `--gone` where that is needed. At first it did not, and the audit's
`lose_most_machines` found that the command which the message gave was refused.

An old side that does go on used to have no reason to call the new one. Now its elected agent asks a machine that holds no lease every 5 s, and follows any newer assignment that it finds.

**What remains.** Both sides can still save, with the same bits, until they meet: if `--gone` names machines that are running, if agents that nobody here has heard of joined beyond the cut, or if machines
that had answered are cut off before they get the new assignment. No rule can close the first, since from here a machine that is gone looks like one beyond a cut.
