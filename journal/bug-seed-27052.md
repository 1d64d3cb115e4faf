# Seed 27052: A true stall is taken for one with no fault

**How it showed.** It is the one of seeds 0 to 29,999 that fails: "with no fault, machine m0 is replaced by m2".

**Cause.** Two machines train beyond a split, until the disk of one has been full for 31 s. Both faults heal in one instant. The spare is
heard before the disk has been probed again, and takes the slot, which is told 0.7 s after the healing. Meanwhile the 53 epochs from beyond
the split are told all at once, and the schedule takes them for the 40 after which a run must be free of trouble.

**Not changed.** The stall is true, and no coordinator can know that a disk is about to recover. The check looks wrong: the 40 epochs
should count from the last that was committed when the faults healed. That changes the timing of a fault test, and so waits for a second opinion.
