# N24: After a blackout, a Slurm job with spares outlived its script again (open)

**How it shows.** With `spares = 1`, everything lost power and Slurm queued the job again. Then the host of the batch script was lost. The spare took over and the epochs
were right, but for 120 s, until that host was back, the job was not queued again and its log had no epoch. It did so four times of four, once on 71335d2:
`python -m audit run FOLDER --launcher slurm --scenario threads --seed 840016 --rounds 2 --faults lose_batch_host blackout preempt_job freeze_machine cut_machine`.

**Cause.** Slurm 22.05 logs that it removes the host from the job, and sets it down, but `squeue` still lists it (seen). [N14's step](bug-slurm-job-outlives-its-script.md) goes by that list alone.

**Not tried,** for lack of time: the step could also ask `sinfo` whether the host is down.

**Test.** `the_watchdog_acts_for_a_host_that_is_down_and_still_listed` in `slurm.rs` is expected to fail.
