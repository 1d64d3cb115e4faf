# N91: A wait for a mark slept through a new connection

**How it showed.** `a_mark_overtakes_unread_data_and_crosses_no_cut` failed in 1 of 25 runs, having slept for 20 s.

**Cause.** `Channel::hears` slept until its deadline on the connection of the moment, which a cut may replace. Runs were not touched, as nodes give it only 50 ms.

**Fix.** It looks again every 50 ms.

**Test.** `a_mark_is_heard_at_once_on_a_connection_that_is_younger_than_the_wait`, which fails without the fix (seen).

**Cost.** None.

**Tried again.** The shorter sleep changes no answer and no deadline. The tests of channels and cuts pass, and the new one did 15 times on a loaded machine.
