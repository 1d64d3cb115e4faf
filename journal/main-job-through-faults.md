# The main job through a notice and a lost machine

GCNII 32 x 256 trained three epochs of the full stand-in, as 14 partitions by 2 stages with nodes of 2 GB. Seven agents and two spares were started by hand on one crowded host, which gave the run under ten cores.
The build was of the dev profile, with [third holders for all kept epochs](bug-older-epochs-lost-with-two-holders.md). The dataset's fingerprint began with `177a0cdcd858`.

| epoch | seconds | loss | `weights_sha256` | then | from the fault to `resumed` |
|---|---|---|---|---|---|
| 1 | 312 | 3.4704 | `7779d1b807325b07…` | A holder got SIGTERM, exited after 3.2 s, and lost its disk. | 7 s |
| 2 | 331 | 3.3957 | `96d8e6bfc928dd66…` | A holder was killed, and lost its disk. | 15 s |
| 3 | 357 | 3.3371 | `70934b2b100b8fca…` | The run finished, and `verify` passed. | |

Epoch 1 had by then lost both of its first holders, and was on three other machines. The fullest node took 1.90 GB.

**The hashes have yet to be held to an undisturbed run on the same dataset.** The losses are [the baseline's](baseline.md), but the hashes are not, even that of epoch 1, which came before any fault.
The baseline's dataset was probably another import: at a tenth of the size, 075f0b3 gives one fingerprint, and f70ca5ab and this build another.
At 0.4% of the size, f70ca5ab's reference and this build's give the same hash for this model.
