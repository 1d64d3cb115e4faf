# G3: A start of many nodes on a crowded host was told as a cut

**How it showed.** As 128 nodes connected on few cores, a stall said that the network was cut, or that nodes did not keep up.

**Cause.** A link's silence counts from its first dial, and a node with 127 handshakes to make on a sliver of a core needs more than 5 s for them.
Nor was a handshake progress to the backstop.

**Fix.** A peer's first greeting counts as data on the link. The monitor misses no link until neither of its machines, while connecting, has had such data
for 5 s. Each link greets once, so a real cut shows once the others are made.

**Test.** `a_link_that_waits_for_its_turn_is_no_cut_until_neither_end_makes_any_other` in `protocol/tests/late_listeners.rs`. It was not run without the fix.
By hand, 128 nodes on two cores of a busy host told two false stalls before the fix, and none in a start of 35 s after it. That is one run of each. A first
version, which counted a link's whole silence once 2.5 s had passed with no greeting, still told one. 1,000 nodes were not tried.

**Cost.** A cut at a start is told 5 s after both machines have made their other links, and not 5 s after it began.

**Tried again.** Any data passed for a greeting. So while one node waited for a firewall and others of its machine were at work, as on a large graph's first epoch, the cut was never told, and
the backstop saw work move. Nodes now report greetings apart from data, and only greetings excuse a link. `data_on_other_links_hides_no_cut_at_a_start` failed before (seen).
