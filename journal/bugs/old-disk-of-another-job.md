# A machine with another job's epochs took a run over

**Found by** the testing of recorded histories.

**How it showed.** Credentials were reused for a new job. A machine that had kept its folder joined late, and the run logged 142 of the old job's epochs as its own, and trained on from them.

**Cause.** Jobs were compared only as `train` started. An agent followed any newer assignment.

**Fix.** Assignments and statuses carry a lineage: a hash of the job and of what it inherited, fixed at the first assignment. No agent follows another lineage, and nobody hears one. Refusing reused credentials was rejected, as the benchmarks reuse them with good reason. A disk of an earlier release has no lineage, and is not told apart.

**Cost.** Assignments and statuses have one more field, and a machine with another job's epochs stays out of the run until its folder is emptied.

**Test.** `test_identity.py::test_a_machine_with_another_jobs_epochs_stays_out`.
