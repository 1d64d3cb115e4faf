# B9: A power cut at the submitter lost the machines' addresses

**How it showed.** `status` said `stopped`, `export` said corrupt, and `train` never reattached (`clients/roster_lost_in_a_power_cut.py`).

**Cause.** `roster.json` was replaced without a sync, and an empty file counted as a run with no machines.

**Fix.** The roster is written durably, with a checksum and a spare (see B12), at most once for each turn of the submitter's loop, and
again later if the disk refuses. If both copies are damaged, that is an error, unless `--join` or a fixed `listen` port can rebuild it.

**Test.** `test_small_files.py::test_an_emptied_roster_does_not_lose_the_machines` fails without the fix (seen). The sync itself is
shown only by the script, which cuts the power.

**Cost.** Four syncs whenever an agent joins or restarts.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.
