# A9: Every copy was called lost while a holder was booting

**How it showed.** After a blackout `train` failed and advised a redo, 40 s before the holder was back
(`clients/late_holder_is_forgotten.py`).

**Cause.** Only machines of the assignment, and those that this coordinator had heard, were waited for.

**Fix.** The coordinator is also given its agent's roster, and looks at the holders that the record names. Each is waited for until it
has been read or named by `--gone`.

**Test.** `a_holder_that_joined_late_is_waited_for` in `simulation/tests/storage.rs`. It fails with the fix taken out (seen).

**Cost.** A run that has lost a machine for good, and later its latest epoch, stalls with advice where it used to fail with the same
advice.

**Tried again.** A machine that `--gone` had named and that came back stayed gone for the agents. After a blackout, however much later, every
copy was called lost while it booted. A generation now notes the first epoch of its assignment, and a machine with a slot, or a copy of
that or a later one, is back. `a_machine_that_was_named_as_gone_and_came_back_is_waited_for` in `simulation/tests/waits.rs` failed before (seen).
