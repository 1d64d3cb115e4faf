# C24, C25, C26: State and branches that the tracer did not see

**How it showed.** Warm-ups never ended, stochastic depth was frozen, and modules took another branch when traced.

**Cause.** Only a module's own plain attributes were watched, a loss not at all, and stand-ins answered questions
otherwise than tensors.

**Fix.** `state.py` follows attributes, containers, closures, classes and named globals from the module and the loss.
What changes between calls is refused, and everything is put back. Stand-ins have their parameters' attributes, a `Data`
has labels that refuse to be read, and a module that depends on having `adj_t` is refused. `type(x)` cannot be answered,
and the check against torch refuses it. A replaced `step` and global hooks are refused, and AdamW's groups say whether
they decouple.

**Test.** `tests/oracle/test_hidden_state.py` and `test_meanings.py::test_code_that_would_run_in_a_step_is_refused`,
seen to fail without the fix.

**Cost.** Tracing takes about 30% longer. At first a counter that is only for logging was refused too; now the trace is
repeated with a stand-in for it that can only be added to. One that is read, but for a message, is refused. The clock,
files, and objects of other installed packages are not watched.

**Tried again.** Counters, logs, hooks, stored activations and `checkpoint` trained as in torch. [Two harmless globals](../hunt-through-python.md) were refused that once were not: a counter in a message, and a stored time.
The stand-in now takes the place of whatever number is stored, before the next instruction, and answers only in statements that do nothing but write a message (`logs.py`).
`test_a_count_in_a_message_or_a_stored_time_changes_nothing` was seen to fail without that. A count that goes to a logger of the user's own, or whose source
cannot be read, is still refused; the first has a test that is expected to fail.

**Attacked.** Of 18 more sources that decide a result rarely or late, 12 passed. The clock, BatchNorm's count, scipy's distributions, bit generators and an unseeded `random.Random()` are now followed, and
[counts are judged by behaviour](count-passes-for-a-message.md), which also lists what is still not seen.
