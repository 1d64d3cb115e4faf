# B7: Machines with old or empty disks answered before catching up

**How it showed.** `clients/old_disk_answers_before_catching_up.py`.

**Cause.** Spares and empty disks counted towards "most machines", and any `events.jsonl` turned the check off.

**Fix.** The rule of B4: machines that have heard no coordinator since they started are believed only if every machine answers.

**Tests.** `roll_call::disks_that_may_be_old_are_believed_only_all_together`, and `test_answers.py::test_after_a_blackout`.
The Python tests were run against the earlier build, and none passed.

**Cost.** After a blackout, commands refuse until every machine or a coordinator is back.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.
