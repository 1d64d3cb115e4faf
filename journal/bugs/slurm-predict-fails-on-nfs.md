# `predict` of a Slurm run always failed on NFS

**Found by** the testing of launchers.

**How it showed.** It ended with "Bad file descriptor".

**Cause.** NFS gives a shared lock only on a file that is open for reading, and this one was open only for writing.

**Fix.** Lock files are opened for both.

**Test.** `a_file_to_lock_is_open_for_both_kinds_of_lock_on_nfs` in `crates/submit/src/sbatch.rs`.
