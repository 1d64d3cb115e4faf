# N3: `status` calls a machine that has just come back a cut in the network

**Still open.**

**How it shows.** For a second or two in [the third check](promise-checks.md), around the end of a freeze or a power cut. The log was right.

**Cause.** In each of the five answers that were read, the machine must have answered again, while its peers' links to it were still silent. `train` remembers
that the machine was late, and takes those for echoes. `status` has one heartbeat from each machine, and no past.

**Fix.** None was tried. A heartbeat would have to say how long ago its agent started or was last held up.

**Test.** `a_machine_that_has_just_come_back_is_no_cut_in_a_snapshot` in `protocol/tests/late_listeners.rs` is expected to fail.
