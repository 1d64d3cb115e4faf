# K20: A hung shared file system stops a Slurm run, and an unattended Ray run holds its machines

Both are still open. Neither loses anything, and each way out that was considered would. No code was tried.

**Slurm.** A preempted job gets no time to fetch from its machines, and may get none of them back. So an epoch that is only
on their disks is not durable, and announcing it would break the first promise. Training on without announcing would need
room for any number of unsaved epochs, while the credentials, the log and the binary are on the file system that hangs.

**Ray.** Machines may go only after their epochs are collected, and they share no folder with the submitter. With no command
attached there is nowhere to collect to. Releasing all but the holders would save most of the cost, but Ray cannot shrink a
placement group. `predict` now collects and releases too.

**Tests,** both expected to fail: `test_a_run_goes_on_while_the_file_system_of_its_mirrors_hangs` and
`test_a_run_that_finishes_unattended_gives_its_machines_back`.

The test of the hung mirrors once passed by mistake, on a very busy host. The likely cause is that the log was over 50 epochs behind when the hang began.
It now counts only epochs that come five seconds or more into the hang.
