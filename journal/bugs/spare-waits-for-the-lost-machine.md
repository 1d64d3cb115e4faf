# A spare waited 10 s for tiles from the machine that it replaced

**How it showed.** In audits, a spare often took 7 s or more to fetch the tiles of a tiny graph, which was told as a standstill.

**Cause.** A tile's seeder is named by the plan, so the spare first asked the very machine that was lost. A host that is off answers nothing, and the call took its whole 10 s, once for each partition.

**Fix.** Machines that have no slot are asked after those that have one, and after the dataset's source.

**Test.** `test_a_spare_waits_for_no_tiles_from_the_machine_that_it_replaces` in `test_hindered_nodes.py` failed before (seen).

**Cost.** None. A spare may still wait for a second machine that is lost and not yet replaced, or for a `train` whose host is off.

**Tried again.** Its test passed six times of six on a crowded host, and reading found nothing.
