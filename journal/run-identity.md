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

A move and a copy differ only in whether the old folder still holds the run, so that is what is looked at. A copy on a host that does not see the original passes for a move.

**Older runs** have no id, and take that of their credentials, by which their backup knows them. If those have been renewed, the backup is adopted when its job
is the run's and its newest record is the run's own, with the measured times. The same adopts a backup that has lost both files that name its owner.

**The phase** is one field: where the folder is still getting its first epochs from. It counts only while the folder has no record of what it trains,
so the write that completes a restore or a `--from` also ends it.
