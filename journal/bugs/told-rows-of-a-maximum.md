# What a maximum of messages is told was in no plan

**Found by** the testing of the engine with random jobs (seed 910197: five layers of `TransformerConv` with edges' features).

**How it showed.** Epochs sent 726.6 MB where the plan's bound was 718.1. A module in which no gradient passes such a maximum ended its nodes with a panic, on any plan of several partitions.

**Cause.** Owners tell the targets' rows to the partitions that make their messages. `Routine::told_words` took those to be the input before the peaks, and a maximum has no peaks. So they had no room but what another exchange needed, and no bytes.

**Fix.** Both count them. Such models' plans have a larger bound and expected time.

**Test.** `tests/oracle/test_told_rows.py`, seen to fail without the fix.
