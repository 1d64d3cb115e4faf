# What a run is known by

A run draws a random id when its folder is first claimed. It is in `identity.json`, in every assignment and in the backup.
Beside it is a *writer*, which a restore into another folder draws anew. A backup takes epochs from one writer, and records that one's folder.

| known by | new credentials | a move | a restore shuts the old machines out | a copy of the folder | a new run with copied credentials |
|---|---|---|---|---|---|
| its path | kept | lost | no | told apart | taken for it |
| its credentials, as at f70ca5ab | lost | kept | only with new ones | taken for it | taken for it |
| an id from its first credentials | kept | kept | only with new ones | taken for it | taken for it |
| a random id, a writer and the folder | kept | kept | yes | told apart | told apart |

The third was written first, as it needs no migration. It needed a comparison of jobs to stop the last column's case, and that would have kept
the mark of a wrong epoch from a backup whose description differed.

A move and a copy differ only in whether the old folder still holds the run, so that is what is looked at. Another host cannot look, so the backup also records the folder's host and inode.
If both differ, `train` refuses until `--redo-lost-epochs` says that it was a move. Either alone would refuse too much: a shared file system has many hosts, and a move between two disks changes the inode.
It costs that flag after a real move to another host, and where the host changes over a file system without lasting inodes (`test_a_copy_on_another_host_takes_the_backup_only_when_told`).

**Older runs** have no id, and take that of their credentials, by which their backup knows them. If those have been renewed, the backup is adopted when its job
is the run's and its newest record is the run's own, with the measured times. The same adopts a backup that has lost both files that name its owner.

Their machines' folders have no lineage, so the agent works it out from the assignment that it finds there, and `train` from the folder's. A machine with another job's epochs then stays out
(`test_a_machine_with_another_jobs_epochs_stays_out`).

Their backups have one `run.json`. Nothing can replace what it says, but the epochs have their own checksums, so `export` and `--from` take them without it and say what is unchecked
(`test_its_backup_gives_an_epoch_without_its_description`). A restore in place stays refused, since it would claim the bits of a job that nobody can confirm.

**The phase** is one field: where the folder is still getting its first epochs from. It counts only while the folder has no record of what it trains,
so the write that completes a restore or a `--from` also ends it.
