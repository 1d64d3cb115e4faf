# A backup that never holds training up

**Decision.** One thread reads the run as `export` does, and copies the latest saved epoch by way of a scratch folder. `stratum train` runs it, and while that is away the elected agent does.
The backup has no part in what counts as saved. Going back to it fills the run's folder as a collection would, so resuming needed no new path.

| who copies | a slow bucket | with `train` away | credentials only on `train`'s host | |
|---|---|---|---|---|
| the bucket as one more holder in the commit | holds every epoch up | works | fails | not built |
| the coordinator has holders keep an epoch until it is up | fills their disks | works | fails | not built |
| a stream from the holders, with no scratch copy | never ends, once an upload outlasts `keep_epochs` epochs | works | works | not built |
| **one keeper with a scratch copy** | skips epochs | works | works while `train` is there | built |

The table is reasoned. What was measured is in `tests/test_backup.py`: with versitygw frozen, 50 more epochs were saved with no stall, and the backup caught up once it was woken.

## The problem

With every machine and the run's folder gone, so was the run. On a spot market that is one bad hour.

## Choices within it

- **A run is known by its credentials' id, and they stay out of the backup.** A run that goes on from it makes new ones and writes their id there first. Old machines that were only cut off then find another owner, and stop before they prune.
- **Two keepers may overlap,** as when `train` comes back. So a copy's folder is named for its bytes, its manifest is written last, and a keeper prunes only behind an epoch that it has read back itself.
- **The latest `keep_epochs` of the backup's own stay.** By the run's rule alone, a backup that skips epochs would hold one recent copy, and one flipped bit would send the run back to its best epoch.
- **`export` and `predict` need `--epoch`.** Without it, success has always meant the latest epoch, which a backup cannot know.
- **Only the run's folder begins a backup.** An agent that made the folder would fill its own disk, and call that a backup.

## Left undone

All of an epoch passes through one host. That suits weights, and learned embeddings up to what one disk and link take in a few epochs. Larger tables need each owner to upload its own rows.
