# `predict` sent a file that a stranger's run folder named

**Found by** the testing of guards.

**How it showed.** `predict` on a copy of a run with `[cluster.etcd]` logged in at the folder's address with the first line of the user's own `password_file`.

**Cause.** Commands without a job file took the folder's job as it was. Only `sbatch` was filtered. `scratch`, `listen`, `backup`, `tls` and a dataset's URL had the same flaw, and so had the assignment of the agents that a folder names.

**Fix.** A downloaded copy belongs to its user, and its author can forge all in it, so the proof lies outside: `train` notes the places in the user's own jobs under `~/.local/state`, and `submit/src/places.rs` takes only those. A folder that lies where it was trained keeps all but its etcd, so that older runs keep their `listen` and `scratch`. That test was not enough for etcd, as a path such as `/workspace/run` can be guessed. It costs an older run its site's etcd in `predict` until its job is trained again.

**Test.** `tests/test_borrowed_runs.py::test_no_address_or_path_is_taken_from_a_copy`

**Tried again.** Whoever guessed the path could still name all but etcd, a backup in a stranger's bucket always lay "where it was trained", and `status` asked any bucket that a folder named.
The path now proves nothing. Notes in the home alone would fail a container whose home is read-only or does not last, so `train` also leaves them in the folder (`cluster/src/places.rs`).
There they are hashed with the inode and the change time, to the nanosecond, of an empty file beside them, which no unpacking can set.
It costs a run of an earlier release all those settings until `stratum train` has seen its job once.
`test_a_copy_at_the_very_path_is_not_trusted_and_the_original_needs_no_home` shows it.
