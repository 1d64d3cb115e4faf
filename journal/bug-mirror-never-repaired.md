# A19: A rotten mirror of an older epoch was never restored

**How it showed.** `saving/slurm_mirror_never_repaired.py`.

**Cause.** Opening a store left older epochs to the scrubber, which never read the mirror. Beside that, a mirror's rotten
commit log replaced the disk's good one if both were as long.

**Fix.** Opening checks every epoch on both sides, and prefers a log that is intact. A thread then reads one mirrored copy
after another back, and replaces bad shards.

**Test.** `either_side_restores_the_other` in `disk/mirror.rs`, which was extended and not run without the fix.

**Cost.** An agent's start reads all that it keeps twice, which is long with `keep_epochs = "all"`. The thread reads for at
most a two-hundredth of the time.
