# E4: A spare took a slot that it had no memory for

In `plans/spare_is_never_measured.py` a spare with 150 MB got a larger node. Only the planned machines were measured, and the coordinator gave a slot to any spare.

The assignment now says what each slot takes of memory and disk, and an agent without nodes reports what it has, every 2 s. A spare that
has less gets no slot. The run is then short of a machine, and `stratum train` plans anew with the spare as it is. A spare that does take a slot
is planned for with no more than it reported.

`tests/test_disks.py` offers a spare that lacks memory, and one that lacks disk. The first failed on the old build, and the second did not. Heartbeats and assignments have a field more.
An assignment of an older build has no needs until the run is planned again. The stall's message still says that there is no spare.
