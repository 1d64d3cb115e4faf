# A machine that makes epochs six times as long is not named (open)

**Found by** the audit's `moving`, seed 88103 ([the twentieth check](../promise-checks.md#the-twentieth-check)).

**How it shows.** One machine's nodes ran a tenth of the time for 120 s, and epochs took about 2 s for 0.3 s. The log had no `slow` event. `status` named the machine in 23 of 116 answers.

**Causes.** Both are in `crates/protocol/src/stragglers.rs`.

1. A machine is named again only after 16 windows in which it was not slow. This one had been named over three minutes before, with all others, for 0.06 s an epoch on a busy host. It was never fast for that long since.
2. A machine's computing is compared with what the plan's own share should take. This one held 42% of its tiles, and pauses that fall in its waits do not count as computing. So most windows showed nothing.
   By reading, the same comparison can also name a healthy machine that has taken a quarter more tiles. Such events were in the records, each for about 0.05 s.

**Why it stays.** It costs a message, and neither time nor a bit. Naming a machine again when its cost has grown would mend the first cause, but tests count these events, so it needs trials on busy hosts.
The second needs the amendment's work in `timings` (`crates/submit/src/replan.rs`), and a measure of how long others wait for a machine.

**Test.** `a_machine_that_was_named_for_little_is_named_again_when_it_costs_much` is expected to fail. The second cause has none.
