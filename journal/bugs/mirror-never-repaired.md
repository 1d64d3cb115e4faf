# A19: A rotten mirror of an older epoch was never restored

**How it showed.** `saving/slurm_mirror_never_repaired.py`.

**Cause.** Opening a store left older epochs to the scrubber, which never read the mirror. Beside that, a mirror's rotten
commit log replaced the disk's good one if both were as long.

**Fix.** Opening checks every epoch on both sides, and prefers a log that is intact. A thread then reads one mirrored copy
after another back, and replaces bad shards.

**Test.** `either_side_restores_the_other` in `disk/mirror.rs`, which was extended and not run without the fix.

**Cost.** An agent's start reads all that it keeps twice, which is long with `keep_epochs = "all"`. The thread reads for at
most a two-hundredth of the time.

**Tried again.** The thread mended rotten and missing shards, but took a copy that was missing whole for one on its way in, for ever. Now a copy
that is missing on two turns makes the agent open its store again, which costs a short stall.
`test_a_mirror_that_rots_under_its_agent_is_mended` was seen to fail before. A mirror's commit log is still mended only when an agent starts.
