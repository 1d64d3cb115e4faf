# K25: A node's cap left out its sockets' buffers

A link's window bounded what the kernel held to send. What it held to be read was bounded only by `tcp_rmem`, which is 6 to 32 MB for each link.

Each link's receiving buffer is now fixed at its window, and the budget counts two windows a link. The first 16 MB of those
lie in the part of a budget that is never resident; charging them too turned away a job of `tests/test_embeddings.py` that fits. `SO_RCVBUF` is
held to 208 kB on many hosts, so the buffer is grown by a low-water mark and then locked, with `SO_RCVBUF` as the way out on kernels before 5.14.
`crates/wire/tests/channels.rs` stops a fast reader and counts what the kernel takes. It was not run without the fix.

A node with up to 24 links is charged at most 8 MB more. With more links a window is 512 kB, where it was up to 1 MB, so 128 partitions cost 51 MB more. Smaller
windows may slow links whose round trip is long. That was not measured on a real network.

The limit that the kernel enforces is still on address space. etcd now has a soft limit of 256 MB on its heap, but no hard one, nor has the supervisor: an etcd
that died at a cap would stall the run for nothing. They and the agent live in the tenth of a machine that a plan leaves. Slurm's cgroup limits remain untried.

**Tried again.** Both builds planned the demo, `examples/halvard` and 20 other jobs of up to 1,000 nodes. None was refused, and all but one kept their grid.
Nodes need up to 11 MB more with few partitions, and up to 63 MB with about 128.

**etcd and the supervisor, capped.** etcd maps 10 GB of its database to read it, and Go reserves ranges that it never touches, so no cap on address space suits it.
`RLIMIT_DATA` counts only what can be written. Both now have 2 GB of that, as agents have of address space. The agent lifts the supervisor's limit for its nodes.
One member, with the run's flags and TLS, was given what 1,000 machines could ask of it at worst:

| | writable MB |
|---|---|
| idle | 84 |
| 1,000 clients connected | 127 |
| each has registered | 177 |
| all read all 1,000 registrations at once, three times | 368 |

Under a cap of 200 MB the last step ended it with "cannot allocate memory", so the kernel does enforce it. The clients were synthetic: no run of 1,000 machines was made.
`test_every_process_of_a_machine_is_capped` was expected to fail, and now passes.

**Tried again.** Under a user's own limits of 1 GB and 9 GB on writable memory, machines train, and their nodes have those limits and not the supervisor's.
`tests/test_agent_memory.py` shows it. Ray and Slurm start the same command, and were not tried.
