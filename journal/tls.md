# TLS on every connection

**Decision: every connection opens with rustls's handshake, and nodes go on encrypting between real machines unless the job says
`tls = false`.** They never encrypt within a machine, nor by default between emulated ones. The rule was to encrypt where it costs under
3% of an epoch.

| GCNII 4 x 256, seconds an epoch | plain | encrypted | cost |
|---|---|---|---|
| 8 real machines of 4 cores, 8 x 1, 400,000 vertices | 2.79 | 2.83 | 1%, give or take 2 |
| one machine of 4 cores, 4 x 2, 200,000 vertices | 2.15 | 2.61 | 21% |

The machines' speed drifted by half during a run, so whole runs could not show 3%. For the first row a trial build reconnected at every
epoch, with and without TLS in turn, for 30 epochs of each. The second row is the mean over eight machines. All were AMD EPYC with VAES.

Encryption takes about 0.6 core-seconds for each GB that a node both sends and receives. About half of that is AES-GCM itself, so
rustls's interface without buffers had little to offer and was not tried. (Both halves have [since been cut](processor-time.md).) Where links are the limit, cores have that much to spare. A site
whose links outrun its cores will see something nearer the second row.

## One handshake, not two

Until 93f14e1 a handshake of our own, with HMACs of a shared token, came first, and TLS was optional after it ([wire.md](wire.md)). That
kept a stranger from making a node allocate or sign. It also needed a digest to tie the two handshakes together, a check for replayed
hellos, and a receipt. Now the greeting travels inside TLS, and says whether TLS goes on afterwards. A listener has at most 64
handshakes under way, which bounds what strangers can take. A stranger who speaks TLS now sees the run's certificate, which holds no secret.

## Wrong guess: a handshake is cheap

A stage of 50 partitions opens 2,450 connections. The libraries' defaults were P-384 for both the certificates and the key exchange,
which `ring` computes with its general-purpose arithmetic. These are 200 nodes, as 50 x 4, on 6 cores of a busy host, with about 10,000 connections.

| | core-seconds of the nodes' connecting threads | seconds to the first saved epoch |
|---|---|---|
| our own handshake, without TLS (7221172) | not measured | 1.8, 2.3 |
| P-384 throughout (93f14e1) | not measured | none in 9 minutes ([why](reconnecting.md#what-went-wrong-on-the-way)) |
| X25519, and P-384 certificates (3cf8af1) | 66 | 12.3, 25.8, each with a stall |
| **X25519, and P-256 certificates** (418ad63) | 8.6 | 3.3, 4.6 |

So a generation still starts later than it did, by about a millisecond of processor time for each connection. Resuming sessions might
cut that for later generations, and was not tried.
