# The wire: frames, strangers, TLS and cut links

The frames and the choice of Reno on loopback still stand. The handshake has since been [replaced by TLS's](tls.md), and the
reading of `TCP_INFO` by [heartbeats and reconnecting](reconnecting.md).

The stand-in job moves gigabytes a second between nodes, on cores that also do the mathematics. Every port must
keep strangers out, a node has no memory for threads or buffers that its budget does not list, and a cut link must
be told from a slow peer within 10 seconds.

Rates below are from `cargo run --release -p stratum-wire --example throughput`: one link over loopback, 2 GiB a
run. The 32-core host was busy with compilers (load 8 to 12), so trust the ratios. "One core" pins sender and
receiver to the same core, and so measures their CPU cost together; it was the steadier figure.

## What a frame costs

| 256 KiB frames, GB/s, three runs | one core | two cores |
|---|---|---|
| bare TCP, no frames, the host's default (BBR) | 2.98-3.22 | 3.90-4.62 (not pinned) |
| frames with CRC-32, BBR | 2.24-2.27 | 2.05-4.72 (not pinned, six runs) |
| **frames with CRC-32, Reno** | 2.42-2.80 | 5.92-6.36 |
| **the same inside TLS** | 1.23-1.34 | 2.06-2.78 |

A frame is one `writev` of header and payload, and is read straight into the caller's buffer.

**Wrong guess: the checksum is what frames cost.** `crc32fast` hashes a cached buffer at 54-67 GB/s, which explains
only a quarter of the gap to bare TCP. Looking for the rest found something larger: the host's default congestion
control was BBR, which paces packets even on loopback. One run of each setting:

| 256 KiB frames, GB/s | one core | two cores |
|---|---|---|
| BBR | 2.05 | 4.01 |
| Reno | 2.67 | 5.98 |
| CUBIC | 2.62 | 6.11 |
| BBR, socket buffers of 200 kB | 3.10 | 3.43 |
| Reno, socket buffers of 200 kB | 4.02 | 5.18 |

Links within one host now use Reno, which needs no privilege. Links between hosts keep the site's choice. Changing
once connected was not enough ([all-to-all](all-to-all.md)).

## What TLS costs

About 0.4 core-seconds for each GB, both ends together (1.3 against 2.7 GB/s on one core), with AES-128-GCM from
`ring`. So a saturated 10 Gbit/s link costs half a core more, shared between its ends. A link's heap grows from 121
bytes to 206 kB; a test holds both to `Link::memory_bytes`.

## Keeping strangers out without TLS

TLS is optional, and authentication is not. The options:

- **Always do a TLS handshake, then drop to plain.** A stranger could then make a node allocate and sign, outside its
  budget.
- **Send the token.** Anyone who sees one packet has it.
- **An HMAC challenge and response** (chosen). The first 59 bytes must already carry a valid HMAC, so a stranger gets
  no byte back, and holds one of 128 small slots at most. TLS, when asked for, follows on the same socket.

Only the third was built. Without TLS it does not protect against someone who can rewrite packets on the path.

A second reading found that it did not quite do so with TLS either. Nothing tied the greeting to the session that
followed it, and all nodes' certificates are alike. So someone on the path could swap two callers' sessions, or lead a
call to another node, and partial sums would be taken for another partition's if their sizes happened to agree. The
caller now repeats the handshake's digest inside TLS, and a node's greeting names whom it calls. A test for each makes
the attack.

Whoever had recorded a hello could send it again, and hold all 128 slots for 30 seconds. Now a hello that repeats a
waiting one is hung up on, and one that is not followed up within 3 seconds makes room for a newcomer. Making room at
once would be simpler, but a stage of more than 128 true callers would push each other out. Someone with many recorded
hellos can still delay callers, by 3 seconds for each 128.

Handshakes advance inside `accept` by `poll`, since a thread for each would take address space from a capped node.
With 400 strangers holding connections open, a true caller still gets in.

Certificates carry one fixed name, so they hold at any address. That is not enough for etcd's members, which check
one another's addresses, so the authority's key travels with the credentials and a machine certifies itself.

## Telling a cut from a slow peer

A timeout on `recv` would have to outlast the slowest epoch. But the peer's *kernel* acknowledges packets however
slow its process is, so `Watch::silent_for` reads `TCP_INFO`. Retransmissions alone miss the end that only waits,
and a sender stuck behind a closed window, whose probes back off to minutes. So keepalive probes start after 3 idle
seconds. Under a real nftables cut, idle, sending and receiving links all showed 5 seconds of silence after 5.02 s.
A sender whose peer merely does not read showed none.

The silence counts from the last acknowledgement, which on an idle link is up to 3 seconds before the cut. So among
many links, one reaches a limit that much early: on real machines a limit of 6 s fired 3.4 s after a cut.

What is done for links that are starved and not cut is in [crowded-links.md](crowded-links.md).

## A receipt for each call

The caller has a handshake's last word, so it cannot know that it was heard. The audit damaged one under TLS, and the
run was silent for 120 s ([audit](audit.md), finding 34). The listener dropped the call or waited for the rest of it,
while the caller took it for a link and went on to wait for its other peers.

| option | why, or why not |
|---|---|
| A shorter wait for callers | It would have to be under 10 s, and a peer that is starved of the processor takes longer. |
| The listener reports a handshake that fails | A stranger could then end a generation. |
| The node that takes a call says so in an empty frame | Taken (d217050). It costs a round trip, and the caller gives up after 7 s. |

Only the last was built. 85 aimed faults that damaged handshakes then left no silence, and on 1,000 nodes six
generations started with no false stall.

A second reading followed every message of the set-up. Damage to the hello, challenge or greeting breaks a seal, and
the caller is hung up on. Damage that makes a TLS record seem longer leaves one end waiting, which the caller's limits
of 3 s (it calls again) and 7 s (it gives up) both end. Two such faults in one node's calls add up to over 10 s.

**The same reading found a hole after the set-up.** TLS does not check a record's length until the record is whole. If
damage that passes TCP's checksum lengthens the last record that a node sends before it waits for an answer, both ends
wait, and neither is silent to the kernel. The audit then showed it: 10.6 s of silence between stages, and machines that
stayed unheard for 12 to 19 s while heartbeats trickled into a record that was never done.

- **A time limit on a half-read record** would take a frozen sender or a starved link for damage.
- **A checked length around the records** would no longer be TLS on the wire.
- **Records that never straddle a header and a payload** (c4425b9, the only one built). The reader always knows how much of
  either is due, and refuses a record that promises more. One that promises no more is sure to be filled, and fails its
  tag. It costs 22 bytes a frame.

A test adds one to each byte of a last frame in turn. Before, byte 3 left the reader waiting. The plain framing never had
the hole, as its header has a checksum. Twelve of the audit's faults of this kind then held. One gap is left: a change of
keys may come unasked, so a record of 5 bytes is allowed even where fewer are due.

## Fuzzing

Property tests run 20,000 cases each against the decoder (any changed byte, any truncation, noise behind a valid
header checksum) and the handshake (any changed byte in any message, noise). They found nothing.
