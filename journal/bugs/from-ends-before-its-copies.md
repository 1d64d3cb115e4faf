# A short run `--from` thousands of kept epochs ends before they are copied (open)

**Found by** the testing of the promises' limits.

**How it shows.** A run went on from 4,000 kept epochs for five more, and finished. `verify` then found older epochs with one copy on the machines, or none. With 300 it passes.

**Cause,** by reading. A start waits only three rounds for the epochs that it does not need, and the end of a local run does not wait for them.

**Why it stays.** No fix was tried. `kept/` has every epoch. It has no test, as it takes minutes to show.
