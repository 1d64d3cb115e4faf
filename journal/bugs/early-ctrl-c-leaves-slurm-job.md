# An early Ctrl-C left a Slurm job running

**How it showed.** `test_a_preempted_job_goes_on_on_other_machines` failed once in the whole suite. It comes back to a running job, and soon presses Ctrl-C.

**Cause.** The fix of K29 made `train` read the dataset through first, and gave up on Ctrl-C there, before it had looked for a job to cancel.

**Fix.** Under Slurm the dataset is checked only before a new job is submitted. A job that runs has checked it itself.

**Test.** `test_ctrl_c_cancels_a_running_job_however_early_it_comes` in `tests/schedulers/test_slurm_endings.py`.

**Tried again.** That made a refused job leave its folder behind (N12). A run that has never had a batch job is now checked first, as before
(`test_a_damaged_dataset_is_refused_before_the_run_has_a_folder`).

**Cost.** None.
