# F1: The launchers ran code that somebody else had planted

**How it showed.** A `ray.py` in the current directory, and a script named by a run folder's `sbatch` words
(`security/launchers_run_planted_code.py`).

**Cause.** `python -m` puts the current directory first on the path, and Ray passes the driver's on to every worker. The
words went to `sbatch` unread.

**Fix.** The Ray launcher runs with `-P`, in `/`. Of the words from a run's folder, only options that choose machines, time
and account are passed on, each as one word. That also shuts out `--export`, `--output` and `--container`. A job file's own
words are the user's, and all go through. A link in place of a batch job's log is refused.

Every other subprocess is Stratum's own binary, etcd beside it, or one of Slurm's commands from `PATH`. None takes a program
from a file's content.

**Test.** `test_no_module_is_taken_from_the_current_directory` and
`test_a_runs_folder_supplies_neither_a_batch_script_nor_a_file_to_write`.
Seen to fail at c4cd5c8.

**Cost.** `predict` leaves out unusual `sbatch` options, and says so. A relative `PYTHONPATH` does not reach the Ray
launcher.

**Tried again.** By reading, the words for `sbatch` hold. But Ray's machines ran whatever lay at the submitter's path of `stratum`, also where a stranger had made that path,
as under `/tmp`. They now take the one on `PATH` then. `test_ray_runs_no_program_that_a_stranger_has_put_at_the_submitters_path` tests that choice alone, and starts no Ray.

Each of 23 names in a run's folder was then made a link, for `train`, `predict` and `report`. One was written through: `tensorboard`. It no longer is, which **costs** a user who
made that link the curves, with a warning. The test is `test_curves_are_written_through_no_link_that_came_with_a_run`.
