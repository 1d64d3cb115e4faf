# D27: Capped links were called cut

**How it showed.** `clients/false_stall_on_capped_links.py`.

**Cause.** One connection of many starved for seconds, and such silences added up.

**Fix.** While a machine's nodes exchange data, the monitor takes no notice of a silent connection until 7 s have passed. The
first attempt excused only links between nodes, and the script then showed the same of a fetch of a checkpoint. In a real cut the
data stops too, so that is told as soon as before.

**Tests.** `a_link_that_starves_while_others_flow_is_given_longer_than_one_that_is_cut`, not run without the fix.

**Cost.** A firewall on one link, while the others flow, is told after 7 to 8 s and not 5.
