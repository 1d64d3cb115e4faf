# Threads and memory by NUMA node

**Decision.** A node stays within one NUMA node if its machine's partitions divide evenly among them. If it has more threads than one has cores, it interleaves its pages. Otherwise the kernel decides.

**No gain has been measured,** since every machine that we had has one NUMA node. The rule is tested against made-up folders of processors, and both system calls against the real kernel.
A run that saw such a folder in place of the kernel's put its nodes on the expected processors, or interleaved, and had the same hash either way.

## The problem

Halvard's machines have 64 hardware threads on two sockets. The kernel gives a page to the socket whose thread first touches it, so a node's graph and weights lie where the thread that loaded them ran,
and its matrices wherever their first pass did. The gathers are [bound by memory](memory-is-the-limit.md), and one socket's channels are half of the machine's.

## Options

| option | outcome |
|---|---|
| **A partition to a socket, by affinity alone** | Chosen where the plan allows it. Pages follow the first touch, and spill to the other socket when one is full, which a strict binding would turn into a killed node. |
| **Interleaving** | Chosen for a node that spans sockets. Half of its reads are remote, but all channels and both directions of the link between sockets are used evenly. |
| Tiles that belong to a socket, within one node | Not built. Every queue of tasks would need two ends, and its gain could not be timed here. Two partitions on a machine do the same. |
| Having the planner choose a partition a socket | Not built. It costs mirrors and sums, and the price of a remote read is not known. |
| A thread pinned to each core | Not built. Stages take turns on the same cores, and runs that share a host know nothing of each other. |

Hardware threads count as what they are in two places, by one function: the planner gives each half of a core's products, and the rule above compares a node's threads with cores.

## One node on 32 threads

The goal is 85% of the efficiency that it has on 8. **It is missed, at 60%.** An earlier build had [55%](against-the-release.md#one-node-from-1-to-32-cores) with one layer.
`benchmarks/threads.py` times it beside four nodes of 8 threads that share only the hardware, which tells the host's limit from the engine's.

These are three runs of 2ea935ad in the quick profile, with `--layers 2` on the stand-in, on an otherwise idle virtual machine with 32 cores of an AMD EPYC.

| seconds an epoch on 8 threads | on 32 | on 8, beside three such nodes | efficiency | the host's own |
|---|---|---|---|---|
| 4.99 | 2.13 | 7.09 | 59% | 70% |
| 5.11 | 2.13 | 8.03 | 60% | 64% |
| 5.08 | 2.06 | 7.64 | 62% | 66% |

Four nodes that share nothing but the hardware reach only 64% to 70%, and one node has 83% to 94% of that. So on this host the goal takes less use of what the cores share, such as memory, and no better scheduling of threads would reach it.

## Libraries

| library | why not |
|---|---|
| `hwlocality` | It is an alpha, and needs hwloc's C library in a wheel that must be portable. |
| `many_cpus` | Its latest release needs Rust 1.95. The last for our 1.89 panics on a NUMA node without processors, as CXL and HBM make. It sets no policy for memory, and does not tell hardware threads from cores. |

So affinity goes through `rustix`, the policy through `libc`, and the topology is two names in the kernel's folder of each processor, which need no parser.
