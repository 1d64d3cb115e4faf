# A backup of a module that an earlier tracer wrote could not be restored

**Found by** the testing of backups and upgrades.

**How it showed.** The same script was refused for `to_hetero`, HGT and `dropout_edge`, since "the operations differ".

**Cause.** Python learnt the tracer's edition from the run's folder alone, which was lost.

**Fix.** The assignment carries the edition, and Python asks the backup for it and for the signature before it traces for a restore or a `from_run`. A backup that names none is of an earlier edition.

**Cost.** The assignment has one more field, and Python reads the backup before it traces.

**Test.** `tests/test_backup.py::test_a_module_is_restored_as_an_earlier_tracer_wrote_it`
