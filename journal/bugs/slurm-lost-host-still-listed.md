# N24: After a blackout, a Slurm job with spares outlived its script again

**How it showed.** With `spares = 1`, everything lost power and Slurm queued the job again. Then the host of the batch script was lost. The spare took over and the epochs
were right, but for 120 s, until that host was back, the job was not queued again and its log had no epoch. It did so four times of four, once on 71335d2:
`python -m audit run FOLDER --launcher slurm --scenario threads --seed 840016 --rounds 2 --faults lose_batch_host blackout preempt_job freeze_machine cut_machine`.

**Cause.** Slurm 22.05 logs that it removes the host from the job, and sets it down, but `squeue` still lists it (seen). [N14's step](slurm-job-outlives-its-script.md) went by that list alone.

**Fix.** The step also acts if the host's state is `DOWN`. It asks `scontrol`, since `sinfo` calls a host that is also drained `drained`.

**Test.** `the_watchdog_acts_only_for_a_running_script_that_has_lost_its_host` in `slurm.rs` has the case, in place of the test that was expected to fail.
With that seed the job is now queued again. A plain `scontrol requeue` does not bring Slurm into that state (tried), so no test with a real Slurm has it.

**Cost.** One more question to Slurm at each look. Where `PrivateData` hides the hosts' states, the step has only the list.
