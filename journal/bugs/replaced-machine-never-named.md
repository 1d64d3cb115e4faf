# K1: A machine that was replaced at once was never named

**How it showed.** Seeds 10091 and 1005283 of the simulation.

**Cause.** It lost power as a split healed, and was replaced for the split's sake before its own silence had lasted.

**Fix.** When the placement changes, the monitor tells of any replaced machine whose nodes the present stall does not name.

**Tests.** `a_machine_that_is_replaced_before_it_was_missed_is_named`. It was not run without the fix. Other changes alter what a
seed deals, so this fix was also applied alone to c4cd5c8, where both seeds then pass.

**Cost.** One more `stalled` event in such a case.
