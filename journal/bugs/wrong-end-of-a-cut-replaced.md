# A cut that never healed could keep a run from its sound spares

**How it showed.** The simulation's `--lasting` schedules, seeds 2015, 2445 and 469.

**Cause.** Of the two ends of a cut, the first by name was always replaced, and spares took turns in a way that could pass one
over for ever. A surplus copy was also removed while a keeper's disk failed, and then fetched again without end.

**Fix.** The end that has been blamed more often goes, for the spare that has been blamed least. Only copies on sound disks make
another surplus.

**Tests.** `a_machine_with_two_bad_links_is_the_one_that_goes`, not run without the fix, and those seeds, which failed before it.

Seed 3203 failed for a fault of the model, whose etcd never moved the member of a host that was lost for good. It now does.

**Cost.** Nothing.
