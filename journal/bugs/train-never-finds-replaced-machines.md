# `train` never found a run whose machines had all been replaced

**Found by** the record of clients' requests, at seeds 94023 and 94024.

**How it showed.** While `train` was detached, each machine was replaced in turn by one that joined another agent. The same `train`, at the same `listen`, then waited for the first machines for ever.

**Cause.** An agent called only a submitter that it had heard itself, and its own `--join`. `train` calls only the machines that its folder knows.

**Fix.** An agent learns the submitter's last address from the one that it joins, stores it, and sends heartbeats there while no command follows it.

**What remains.** A `train` at another address, as when `listen` names no port, is found only once one agent is started with `--join` to it.

**Cost.** Agents pass on one more field, and keep calling the submitter's last address while the run is detached.

**Test.** `test_train_finds_a_run_whose_machines_were_all_replaced_meanwhile` in `tests/test_unknown_newcomers.py`.
