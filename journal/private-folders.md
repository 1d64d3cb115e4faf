# Cached tiles carry a keyed tag, in folders whose owner is checked

**Decision.** Scratch folders are private, and one that another user made is refused. Besides, each cached row and tile
has an 8-byte HMAC under a key made from the run's credentials and the dataset's fingerprint.

| how a cache is checked | stops a forger who can write it | a machine's tables, hubs above 1,000 | above 100 | datasets imported earlier |
|---|---|---|---|---|
| its own CRCs, as before | no | 23 MB | 33 MB | work |
| the fingerprint's own hashes, which cover blocks of 1 MiB | yes | 166 MB | 178 MB | work, once read through |
| new hashes for each tile and hub, made at import | yes | not built | not built | must be imported again |
| **a keyed tag, made on arrival** | yes | 23 MB | 33 MB | work |

The figures are the rows of vertices, features and labels that a machine must fetch, as a mean of eight machines with a
partition each, on the stand-in at a tenth. All three tables are 178 MB. The second line is counted from the same caches.
Tags raise a cache's disk from 30.0 to 33.1 MB in the first case, and from 67.4 to 71.6 MB in the second.

## The problem

Scratch was `/var/tmp/stratum-UID`, made with the usual mode. Another user could read all of it. One who made the folder
first could also rewrite the cached labels with good CRCs, and the run then reported 97% for a true 1.4%.

## Why not the fingerprint's own hashes

That was the first idea. The fingerprint hashes each table in blocks of 1 MiB, and a block can only be checked whole.
Hubs are scattered, so a machine needs a row of nearly every block, and would fetch nearly the whole dataset.

Finer hashes at import would work, but they are a new format, and either change every fingerprint or are not bound by it.

A tag proves less than those would: that a holder of the run's secret got these bytes from a source of this
fingerprint, not that they hash to it. So sources are still trusted. They are the submitter's folder, a bucket, another
machine's tagged cache, and the dataset's path as a machine sees it. The last can be planted like a scratch folder, and
is passed over when it may have been. Tags are checked when a node starts and when a cache serves; while a node runs,
only the folder's privacy protects it.

## Which owners are refused

OpenSSH refuses a path unless root or the user owns all of it. That would refuse a run in a colleague's project folder,
and anything in a user namespace, where root appears as nobody. So the named folder must be the user's or root's, and
a folder above it is refused only if another user owns it in a place where everyone may write. Members of a group
that may write a parent folder are trusted.

## Found on the way

- `export` and `predict` wrote their draft to `OUT.partial`, through a link if one was there. Drafts are now new files.
- `reference --run` removed the `events.jsonl` of any folder.
- A job that real machines refused had already replaced the run's `job.json`.
