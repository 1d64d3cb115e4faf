# Seed 27052: A true stall is taken for one with no fault

**How it showed.** It was the one of seeds 0 to 29,999 that failed: "with no fault, machine m0 is replaced by m2".

**Cause.** Two machines train beyond a split, until the disk of one has been full for 31 s. Both faults heal in one instant. The spare is
heard before the disk has been probed again, and takes the slot, which is told 0.7 s after the healing. Meanwhile the 53 epochs from beyond
the split are told all at once, and the schedule takes them for the 40 after which a run must be free of trouble.

**Verdict.** The schedule was wrong, and a second reader of the trace agreed. The stall is true, and no coordinator can know that a disk is
about to recover.

**Fix.** The 40 epochs count from the last that was committed when the faults healed, so every round must now train 40 new ones. An earlier
excuse with the same cause, which allowed any stall for 10 s after a fault, is gone. The seed is in `no_schedule_breaks_a_promise`, and
failed before (seen). All four planted bugs are still caught.

**Cost.** A seed deals other faults than it did, from the first round that ends with epochs committed and not yet told.

**Left open, and [mended since](three-seeds-told-wrongly.md).** Of seeds 0 to 29,999, only 18,686 now fails. The model holds five requests to etcd up in a row, so that no write is
answered in time for over 6 s. The stall is true, but calls that a refusal, and the checker does not count late requests as a fault. No
excuse was added and no fix was tried. `an_etcd_that_is_only_slow_is_not_said_to_refuse_writes` showed it.
