# K1: A machine that was replaced at once was never named

**How it showed.** Seeds 10091 and 1005283 of the simulation.

**Cause.** It lost power as a split healed, and was replaced for the split's sake before its own silence had lasted.

**Fix.** When the placement changes, the monitor tells of any replaced machine whose nodes the present stall does not name.

**Tests.** `a_machine_that_is_replaced_before_it_was_missed_is_named`. KONE

**Cost.** One more `stalled` event in such a case.
