# N3: `status` calls a machine that has just come back a cut in the network

**How it shows.** For a second or two in [the third check](../promise-checks.md), around the end of a freeze or a power cut. The log was right.

**Cause.** In each of the five answers that were read, the machine must have answered again, while its peers' links to it were still silent. `train` remembers
that the machine was late, and takes those for echoes. `status` has one heartbeat from each machine, and no past.

**Fix.** A heartbeat says whether its agent or a node has been away in the last 5 s. A silent link is put down to such an end, or to a node
whose process is no longer there, and not to the network.

**Tests.** `a_machine_that_has_just_come_back_is_no_cut_in_a_snapshot` in `protocol/tests/late_listeners.rs` was expected to fail until then. The
test after it covers a thaw. `tests/test_thaws.py` asks `status` around real ones, and its case of a whole machine was seen to fail without the fix.

**Tried again.** [The sixth check](../promise-checks.md) had one more such answer, as a machine came back with an empty disk. Its new nodes had started by the time
it answered, and its peer's heartbeat was a second older. A link to an address that the node no longer has is now no cut either.
`nor_is_one_whose_new_node_listens_elsewhere` fails without that (seen).

**Cost.** One more field in a heartbeat.
