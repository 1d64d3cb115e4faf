# An epoch's processor time

**Decision.** Sums over neighbours keep about 6 KB on its way from memory, and on AMD's processors ask for it in the first-level cache.
TLS's records are encrypted straight from frames and decrypted straight into place, by aws-lc. No bit of any result changed.

| the nodes' core-seconds an epoch, in turns | before (df9e758) | after (4bc16f2) | gain |
|---|---|---|---|
| with TLS | 21.5, 18.8, 22.2, 19.5 | 16.5, 18.0, 17.5, 18.1 | 15% |
| without | 20.2, 16.9, 18.3, 16.6 | 17.8, 17.4, 15.2, 16.7 | 7% |
| without, and held to AVX2 | 28.2, 25.8, 27.5, 25.2 | 23.7, 24.8, 23.7, 21.4 | 12% |

This is GCNII 8 x 256 on 0.15 of the stand-in, as 8 x 1, from new weights, on one virtual machine with 4 cores of a Zen 5. Runs of one build differ by
up to a fifth. The later commit also has better mirrors, which send 6% fewer bytes here. **The aim of 25% is missed.**

On a quiet host of 32 Zen 3 cores, which have only AVX2, it is no faster than 7221172, which packed less. GCNII 16 x 256 on half the stand-in, seconds an epoch:

| | 7221172 | 4bc16f2 |
|---|---|---|
| 9 x 1, the planner's choice | 12.1, 11.0, 11.4 | 12.3, 11.1, 11.2 |
| 10 x 2 | 12.7, 11.5, 11.2 | 12.4, 12.0, 11.8 |

## Where the time goes

One profile of each build of the first table, with TLS, in core-seconds an epoch:

| | before | after | what limits it |
|---|---|---|---|
| dense products | 5.0 | 4.9 | Arithmetic. Alone the kernel does 226 GFLOP/s, as do bare multiply-adds. In the job it does about 180. |
| gathering neighbours' rows | 4.7 | 4.1 | Memory. |
| the kernel, mostly TCP on loopback | 2.2 | 1.8 | |
| packing and unpacking | 1.6 | 1.6 | Arithmetic. |
| seals and frames' checksums | 1.0 | 1.0 | Mostly a strip's first touch, which something must pay for. |
| scales, and finding each list | 1.0 | 1.1 | |
| AES-GCM | 1.0 | 0.75 | Cold buffers. |
| copies, the allocator and rustls | 1.1 | 0.5 | What is left includes the window's copy. |
| entry-by-entry work | 0.7 | 0.65 | |
| binned sums | 0.5 | 0.4 | They are now prefetched. |
| the rest | 0.3 | 0.25 | |

Whole runs cannot show a gain of 3%. So a trial build held several variants of a kernel, and drew one at random for each stretch of work. Their
samples in one profile can be compared. That is what "in the job" means below.

## The gather

Nanoseconds a row of 1 KB, for one partition's real lists in a program of their own, on four cores at once:

| | its own vertices' lists | other partitions' |
|---|---|---|
| 6 edges ahead, into the second-level cache (as it was) | 22.4 | 70 |
| **6 edges ahead, into the first-level cache** (b3d4ef3) | 19.4 | 50 |
| the same, marked as not to be kept | 18.2 | 50 |
| 10 edges ahead | 16.6 | 49 |
| a round in two blocks of columns | 18.9 | 48 |
| in four, which fit the second-level cache | 21.4 | 47 |

In the job the first-level cache saved a fifth of the gather. Going 10 ahead then saved up to a tenth on one kind of list and lost as much on the other.
On Zen 3 the level makes no difference. No Intel processor was at hand, so those keep the old hint.

**Wrong guess: blocks of columns would help.** A simulated cache of 800 rows misses 5.7 rows a vertex, and a round has only 3.0 distinct ones. But
blocks gained nothing alone, and in the job no more than looking further ahead does.

**AVX2 had a quarter as much on its way.** It sums a row in four pieces, and looked 6 edges ahead for each. On Zen 5, in the job, its own vertices' lists took
2,207 samples at 6 edges, 1,649 at 12 and 1,274 at 20. From 24 to 48 little changed. So the distance is now counted in bytes (81dd2c2), which narrow layers
get too. A sum is also masked and checksummed in its registers (ad96d94), which was not timed apart.

## TLS without copies

rustls copied each byte once to send it and, with our buffer, three times to receive it. Its interface without buffers still allocates and copies each
record. The kernel's TLS is a module that the machines at hand lack. So rustls makes the handshake and derives the keys, through its interface for
the kernel's TLS, and `wire/src/records.rs` frames the records (b810dec). It is still TLS 1.3 on the wire, and a test has rustls at the other end, through changes of key.

- **The cipher is aws-lc's,** which can write elsewhere than it reads, and uses AVX-512. In cache it does 20 GB/s against `ring`'s 10, but in the job only 9 against 7.
  It adds half a minute to a first build. Handshakes stay with `ring`.
- **A batch no longer ends in a short packet.** Each write of 64 KiB was a little more than a packet of 60 kB. All but a frame's last now say that more follows.
- **The frames' CRC stays,** at 1%. Only it covers a frame while it waits in the sender's memory or window.

Encryption now adds about 0.25 core-seconds for each GB that is both sent and received, where it added 0.45. That is 4 to 5% of the processor's time.

## What gave nothing

- **Prefetching the next strip during a product,** [again](strips.md). It saved 3% of a pass on a crowded host and under 1% on a quiet one.
- **Prefetching inside a strip's checksum:** under 1% of a pass.
- **Prefetching a product's next panel of weights or its output, and copying a gradient's left matrix with AVX-512:** each was 4 to 9% slower in the job.

## Not built

- *Skipping ReLU's zeros in products.* Only the backward products have any, about 37% of one operand once trained. A kernel that skips single zeros loads a
  register for each multiply-add. We estimated 3% of an epoch at best.
- *A hand-off on several threads.* Within a machine it takes 2% of the epoch above, and sharing it out needs more connections or another process's memory.
  Between machines it reads its matrix twice, to check and then to pack, since a block's seal may span frames that are packed in place.
