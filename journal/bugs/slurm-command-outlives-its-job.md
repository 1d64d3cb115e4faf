# N32: A command that had outlived its Slurm job made every later job fail

**How it showed.** In the audit with seed 850000, the batch script's host was cut off, and the user pressed Ctrl-C. Slurm gave the job up without reaching that host, and `train` said that
the same command resumes the run. For 80 s after the cut had healed, each new job failed: "another `stratum` command is already running".

**Cause.** The old command still ran, and held the lock of the run's folder. Slurm ends it only when that host next registers. A requeued job waited for that, also for as long as a cut lasted.

**Fix.** A command in a Slurm job notes the job in `RUN/slurm/`. One that finds the lock taken asks Slurm about that job. If it is over, it notes that there too, and waits.
The old command reads the note, and ends as on Slurm's own signal.

**Test.** `schedulers/test_slurm_batch_host.py::test_a_command_that_outlives_its_job_makes_way_for_the_next`, with a real Slurm. It fails on 71335d2 (seen).

**Cost.** Two small files, one of which is read every 3 s. A command that is frozen, or has yet to start its agents, is still waited for or refused.

**Tried again,** by reading. No answer of Slurm's but an end or a later start ends a command, and an array's tasks do not end one another. One flaw is left, which loses nothing:
if a command of another launcher has the folder after a Slurm job has ended, a new job waits for it, and says so, where it used to be refused.
