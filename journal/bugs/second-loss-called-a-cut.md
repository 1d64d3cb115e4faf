# N22: A machine that was lost as a stall was told was called a cut

**How it showed.** One machine froze, and another lost power 2.8 s later. The stall said that the network was cut between the second and a healthy one, and that was never corrected.

**Cause.** The link to the second machine was late a moment before the machine was. Once the stall had named it, its own silence was no news.

**Fix.** A connection that has been silent for under 5 s is left out of a stall if the machine at its end has missed two heartbeats. That machine is then told of in its own time.

**Test.** `a_machine_that_is_lost_as_a_stall_is_told_is_no_cut` in `protocol/tests/late_listeners.rs` failed before (seen).

**Cost.** None: such a connection stalls nothing by itself yet.

**Tried again,** by reading. A link that reaches 5 s just before its machine does is already an echo, as that machine is late by then. Nothing was found.
