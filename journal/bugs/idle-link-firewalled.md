# D11: A firewall on an idle link was not told within 10 s

**How it showed.** `known/idle_link_firewalled.py`.

**Cause.** Links of later stages had no heartbeats while they had nothing to deliver.

**Fix.** They have every third, and their silence counts from when that is due.

**Tests.** `a_resting_channel_sends_little_and_still_shows_a_cut` in `crates/wire/tests/cut.rs`. It replaces a test that demanded
no packets and no silence of an idle link, which is the bug. It was not run without the fix.

**Cost.** With 8 stages on each machine, an idle grid sends 3.3 times the heartbeats that it did. That was not measured on a large
one.

**Tried again.** The new test was read by another: the old one demanded the bug, and the new one bounds both the packets and the delay.
The script told the two cuts after 5.5 and 7.6 s. On a loaded host it can give no verdict, as slow round trips make the planner put a whole stage on one machine.
