# A waiting Slurm job trained its old job over a run that had changed launchers

**Found by** the testing of Ray and Slurm.

**How it showed.** While a job for 30 epochs waited, the user trained the run locally to 20, keeping all. Slurm then started the job, which trained on and removed 18 kept epochs.

**Cause.** Only a command that submits looked at the queue.

**Fix.** A `train` that was not itself submitted is refused while another batch job waits to train the run. That also holds for one in the user's own script.
A silent or absent Slurm must not keep a run from moving, so another launcher also removes the copy of the job in `RUN/slurm/train/`. The batch job then fails as it starts.

**Test.** `tests/schedulers/test_slurm_sites.py::test_a_waiting_job_never_trains_a_run_that_has_gone_to_another_launcher`.

**Cost.** One `squeue`, for a run whose last Slurm job has not finished it.

**Tried again.** The testing of this fix did the same with a waiting job of [the user's own script](slurm-own-script-gets-a-second-job.md). Another launcher now looks for that too, if the run's folder has `slurm/`.
A command in a job does not, since jobs of one script are often chained.
It also found that the fix refused a copy of the folder for its original's job. The note of the job now has the folder's path and inode, and holds for no folder that has neither.
