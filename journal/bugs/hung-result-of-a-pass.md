# A result of a pass that hung stopped the training in silence

**How it showed.** With one agent's file of results hanging as it was opened, `predict` waited for ever without a word. With
`recompute_every`, so did the training.

**Cause.** The backstop on progress ended when the machines had finished the pass, though they still waited for the command.

**Fix.** While the command works beside machines that have finished, it applies the backstop to its own threads (`OwnWork` in
`submit/standstill.rs`). That also covers the saved epoch's digest and the search for a third plan. A check that stays stalled is put
off like any other, and training goes on.

**Tests.** The two tests of results in `tests/test_hung_files.py`, seen to fail without the fix.

**Cost.** The command reads `/proc` for its threads twice a second during that work.
