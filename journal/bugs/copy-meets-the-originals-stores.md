# A copy of a run's folder lost its epochs to the original's later ones

**Found by** the testing of Ray and Slurm.

**How it showed.** A run was copied at epoch 6 and trained on to 40. After a `predict` on the copy, that had the original's last epochs, and its own were pruned.

**Cause.** Hosts keep a run's store in `scratch` under the id of its credentials, which a copy shares. Agents found the original's stores, and the collection took the longest
commit log. [The guard on copies](copy-shares-machines-and-backup.md) covered only `train`, and left Slurm out because its agents end with the job. Their stores do not.

**Fix.** The guard covers `predict`, `verify --recompute` and Slurm. The user removes the copy's `credentials/`, as the manual already said for training.

**Cost.** A copy needs its `credentials/` removed before it predicts or recomputes on real machines.

**Test.** `tests/schedulers/test_slurm_endings.py::test_a_copy_of_a_run_does_not_meet_the_originals_stores`.

**Not chosen.** Renewing the copy's credentials unasked would cut it off from the machines, should it be put back in the original's place.

**Tried again.** The testing of this fix trained a copy locally first. That overwrote the path by which the original is found, and the copy then went to Slurm with the original's credentials.
A copy that trains locally now draws credentials of its own, as it has then become another run. The test goes that way.
A copy whose original has moved has [its own page](copy-whose-original-has-moved.md).
