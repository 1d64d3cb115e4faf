# Under Ray a new `scratch` was ignored, and the run was later called lost

**Found by** the testing of Ray and Slurm.

**How it showed.** A detached run was given another `scratch`, and trained on in the old one. After a restart of Ray its latest epoch was called lost, with both copies intact there.

**Cause.** Living actors keep the request that they began with. New ones, and the search of former hosts, use the job's.

**Fix.** The change is made like one of launcher: the run is stopped and collected with the earlier job, and machines are reserved anew. A command that cannot know the
earlier job, as one that attaches from a new folder, is told the machines' `scratch` and ends.

**Test.** `tests/schedulers/test_ray_giving_back.py::test_a_run_that_trains_moves_to_another_scratch_folder`.

**Cost.** The machines go back to Ray for a moment, and fetch their tiles again.

**Tried again.** The testing of this fix added `--gone` for one host, which skipped the collection if no agent answered, and the run was called lost. Now only `--gone` together with
`--redo-lost-epochs` skips it (`test_so_does_one_that_has_lost_its_roster_and_gives_a_host_up`).
An earlier release's run has no note that its `scratch` was the user's choice, so the collection looked in the default folder. That move is now refused until the job has run once with the old `scratch`.

**What stays.** The collection needs agents in the old folder. If that is read-only and Ray has restarted, the command fails and says so, and the epochs stay there. `test_so_does_one_whose_scratch_has_become_read_only` is expected to fail.
