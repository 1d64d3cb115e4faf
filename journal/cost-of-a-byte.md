# What a byte costs in cores

**Decision: the copy that a link keeps for resending is written past the caches, and a full window is looked at 16 times a round trip.** Both gains are small, and no whole run could
show them. Most of what a byte costs is the kernel's two copies and the cipher. Hand-offs within a machine [leave the socket out](#hand-offs-within-a-machine). Other figures are from three cores of a crowded Xeon.

| change, by itself | before | after |
|---|---|---|
| the kept copy, in a program of its own, GB/s | 8.3 to 9.0 | 16.4 to 16.8 |
| the same in a job on three capped links, ms for 1.7 GB; one run each | about 230 | 134 |
| wake-ups a second at the two ends of a link of 50 MB/s with a queue of 40 ms | 1,840; 900 | 1,030; 890 |
| core-seconds a GB there, without TLS; bare TCP takes 0.55; one run each | 0.96 | 0.88 |
| with TLS | 1.71 | 1.47 |

## The path of a frame

GCNII 8 x 256 on a tenth of the stand-in, as 11 x 4 with TLS, before these changes:

| | share of all samples | what limits it |
|---|---|---|
| `recv` | 4.1% | Over half is the copy out of the kernel, from pages that have left the cache. |
| `send` | 3.4% | Clearing pages, the copy into them, and the receiver's half of loopback. |
| AES-GCM | 3.1% | |
| `memmove` | 2.5% | The kept copy is part of it. |
| frames' CRC | 1.6% | Half is a hand-off's first touch of its matrix, which something must pay for. |

On one link of loopback, `examples/throughput.rs` gives 0.29 core-seconds a GB for bare TCP, 0.39 for a plain channel and 0.62 with TLS. That is the same before and after, since one link's window stays in
the cache. So the floor with sockets is three quarters of a plain channel's cost.

**Wrong guess: system calls and wake-ups are the cost.** They are when a link is slower than its sender, but then the cores have time to spare. Reading a header with its payload would save one short
call in a frame of 100 to 250 KB, and was not built.

**Windows.** The main job's are 1 MiB. One link can then carry all of a machine's 300 MB/s up to a round trip of about 3 ms, and ten links up to 30 ms. They were left as they are, but [more may wait at the receiver](separate-machines.md).

## Hand-offs within a machine

**Without staleness, the receiver's threads copy a matrix straight from the sender's memory,** with `process_vm_readv`. As 1 x 4, a tenth of the stand-in has the matrices of one machine of the main job.
With 4 layers and 3 threads its hand-offs move 1.8 GB an epoch. One run of each, on a shared EPYC whose load was 80:

| | seconds an epoch | samples in copies, clearing and CRC, beyond the rest of the job's |
|---|---|---|
| through a socket, with one thread at each end | 1.20 | 1,540 |
| copied straight into place | 0.45, 0.47 | 860, 920 |
| **copied into a buffer in the cache, and from there past the caches** | 0.40 | 905 |

What is left is one read of memory, at 5 GB/s a core on that host. The sender also no longer checks the rows, since the receiver does, and a flipped bit is the same machine's.

The receiver answers on the link's other direction, which a crossing hand-off could be using. So pipelines with staleness keep the socket, and their cores have other work meanwhile.
Where Yama or seccomp forbids the call, as Ubuntu does by default, the answer says so and the socket is used too. Having nodes allow it with `PR_SET_PTRACER` was not tried, as our hosts have no Yama.

| option, not built | expected | against it |
|---|---|---|
| several connections between two stages | at most 2x on 4 cores, and 1.45x where 11 machines share 32 | No less work. Each needs a window, heartbeats and a name in the greeting. |
| matrices in shared memory, which change hands | no copy at all | Shared memory has no huge pages by default, and counts against two caps. |

## Not built

- *Keeping the ciphertext as the copy.* With TLS there would be no copy at all, for the 0.08 core-seconds a GB that it now costs. After a cut it would have to be decrypted under the old connection's keys.
- *No CRC under TLS.* Only the CRC covers a frame [while it waits in the sender's window](processor-time.md#tls-without-copies).
