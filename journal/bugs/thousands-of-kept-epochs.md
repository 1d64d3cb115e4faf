# Thousands of kept epochs crashed agents, and outlasted a notice

**Found by** the stress testing, and the testing of leads.

**How it showed.** Lowering `keep_epochs` from 6,000 crashed every agent. A notice to both holders of 3,100 small epochs left over half with no copy.

**Cause.** All removals began at once, each on a thread. Every decision walked every epoch, and a machine fetched three at a time.

**Fix.** An agent works on at most 32 removals. A decision looks at the newest epochs, those that need work, and 64 more in turn. During a notice the first copy of each endangered epoch comes before any second, and machines fetch 32 at a time once the latest and the best are safe.

**Cost.** A fault in an old epoch among thousands is acted on later, as it waits for its turn.

**Test.** `an_agent_removes_a_few_copies_at_a_time` in `crates/protocol/tests/bounds.rs`, and `more_epochs_than_one_decision_looks_at_are_handed_over_and_removed` in `crates/simulation/tests/keeping.rs`.

**Second copies.** Only first copies had been put before other work, so second ones took turns with all other repairs. The leavers' epochs are now ordered by how many copies stay, counted in one pass over the heartbeats.
With three of six machines leaving, 3,000 epochs had their second copies after 62 more rounds of directives, and now within 40; 32 is the least.
`a_notice_gets_thousands_of_epochs_their_first_copies_and_then_their_second_in_few_rounds` in `bounds.rs` fails without that (seen).

On the real programs, on four busy cores, both holders of 3,000 small epochs left. Before this change already, every epoch had one copy after 6 s of the notice's 25, and two after 12 s.
No notice can cover any number of epochs. With [a third holder](older-epochs-lost-with-two-holders.md), two leavers no longer take the last copy of any.
