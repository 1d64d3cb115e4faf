# The main job through a notice and a lost machine

GCNII 32 x 256 trained three epochs of the full stand-in, as 14 partitions by 2 stages with nodes of 2 GB. Seven agents and two spares were started by hand on one crowded host, which gave the run under ten cores.
The build was of the dev profile, with [third holders for all kept epochs](bugs/older-epochs-lost-with-two-holders.md). The dataset's fingerprint began with `177a0cdcd858`.

| epoch | seconds | loss | `weights_sha256` | then | from the fault to `resumed` |
|---|---|---|---|---|---|
| 1 | 312 | 3.4704 | `7779d1b807325b07…` | A holder got SIGTERM, exited after 3.2 s, and lost its disk. | 7 s |
| 2 | 331 | 3.3957 | `96d8e6bfc928dd66…` | A holder was killed, and lost its disk. | 15 s |
| 3 | 357 | 3.3371 | `70934b2b100b8fca…` | The run finished, and `verify` passed. | |

Epoch 1 had by then lost both of its first holders, and was on three other machines. The fullest node took 1.90 GB.

**Epoch 3 has the hash of [six undisturbed runs](cost-of-the-fixes.md),** three of them by f70ca5ab. Only the last epoch's was compared.
[The baseline's](baseline.md) hashes differ, probably as its dataset came from the import of 075f0b3, which gives another fingerprint.
