# Addresses, names and packets on real sites

**Decision.** `cluster/src/net/address.rs` chooses every address. A new agent asks the run for its network and its roster before it
speaks, and starts again under another address or name if it must. Heartbeats and etcd never depend on large packets, and a machine
that is held up tests itself for losing them.

Three machines and a spare, as network namespaces with an MTU of 9,000. One machine with nodes comes to lose all packets over 1,500 bytes.
The times are until 30 more epochs were saved, on three busy cores, with the default patience of 20 s.

| design | runs | the spare took the right slot | seconds |
|---|---|---|---|
| that machine is cut off altogether, for comparison | 1 | 1 | 26, for 5 epochs |
| small packets for messages and etcd | 7 | 3 | 33, 35, 40; and 75, 77, 78, 95 |
| and the machine tests itself | 2 | 2 | 29, 69 |
| and it is asked last for saved epochs | 4 | 4 | 29, 34, 34, 41 |

## Large packets

The coordinator's directives are short and the agents' heartbeats are long. So a coordinator on the faulty host missed the healthy
machines, while they heard it and had no reason to depose it.

- **Padding every heartbeat to a full packet** would turn the fault into a plain cut. It was not built: at 1,000 machines the coordinator
  would send 18 MB/s of padding.
- **Small packets for all messages** would cost where packets are dear ([packets](packets.md)). So a message link uses them only once a
  connection has failed. etcd has no such moment to hook into, sends little, and always uses them. Without that, 2 of 4 runs of `tests/test_addresses.py` never went on,
  and in the one that was looked at etcd answered nobody. With it, 4 of 4 did.
- **That was not enough.** Often one link alone stands still, since all else waits for it. Its ends look alike, and the coordinator prefers
  to replace the end that it is not on. So a machine that is held up echoes 64 KiB with three others.
- **The first such test never fired.** It sent the same 128 KiB again with a small segment size. But a virtual link carries many segments as one
  packet, and the firewall that plays the switch drops that. The test now sends 1 KiB at a time, and 64 of those must take no longer than the
  large echo may. That also keeps a slow or lossy link from passing for this fault, which matters, since such a machine is given no copies.

A site's own etcd gets no small packets. A run of two machines with no spare has no third to test against.

## Addresses and names

Agents that are started by hand have no job file, and may start before `stratum train`. A flag alone would have left `[cluster] interface`
without effect there. An agent that changed its address after its first heartbeat could already be one of etcd's founders. So it stays silent until any
process of the run has answered it. The same question shows whether its name is taken. Giving every machine a suffix would have been simpler, but
a replaced host must keep its name.

## Advice

Whether etcd could still have a quorum was guessed from the number of machines, and one lost spare turned the advice into `--new-etcd`. Now each
member that has its data and its address says who votes, and the command calls the port of each agent that it misses. The first version began those calls once
a stall was told, and its first advice was sometimes the wrong one.

## Not done

One `srun` for all agents would avoid Slurm's rate limit. It would also tie all agents to one step, whose behaviour on losing a host differs between
Slurm's versions and settings, and there was only one host to try it on. The command warns instead.
