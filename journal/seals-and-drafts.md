# Seals and drafts

**Decision.** A command fills a bucket's copy as a randomly named draft, checks it, and renames it. A new dataset says in `meta.json` that it
needs its seal, and a job can pin the seal with `dataset_seal`.

| case | locks and an optional seal (075f0b3) | now | what mends it |
|---|---|---|---|
| clones share a cache and no lock, and the bucket changes | a forgery is read unwarned | each checks what it reads | drafts |
| a command freezes while it fills the cache | the host's others wait | they finish | drafts |
| the seal is removed and the names are changed | trains | refused | `needs_seal` |
| the seal is computed anew, or the dataset is passed off as an early one | trains | refused if the job pins it | `dataset_seal` |

The cases are in `tests/test_shared_cache.py` and `tests/test_seals.py`.

## The cache

A part that arrived during another command's check escaped that check. [Earlier fixes](bugs/tiles-not-held-to-fingerprint.md) kept writers apart with four
locks (the cache, a copy's folder, a `turn` file, a `claim` folder), a `failed` file and a copy for each boot id. Clones of a running machine share the boot id, and
`nolock` shares no lock, so they still met. With a draft, unchecked bytes have one writer, and nobody needs to know which host they are on.

| option | why not, or its price |
|---|---|
| check the whole bucket before any use | `plan` and the tracer's sample would read all the features, which they never need |
| delete an unchecked draft when its command ends | `plan` and then `train` would fetch the edges twice |
| **leave it as `DIGEST.idle`, which the next command takes by renaming it** | chosen: only one rename can win |
| lock a draft, to see that its command has died | without shared locks, a live draft would be removed |

The price is that commands which start together each download their own copy, and that a killed command's draft is not reused, and takes room for a week.
These options were weighed, not timed.

## The seal

Without its seal, a dataset was just what an early version had imported, and those must still open.

| option | why not, or its price |
|---|---|
| put the mark, or the names, under the fingerprint | a new import would no longer resume a run on an old one, and a forger could still compute a new seal |
| format 2 | older builds would refuse datasets that they can read perfectly well |
| **a key in `meta.json`, outside the fingerprint** | chosen: it catches a seal that is lost or removed, and no fingerprint changes |

Nothing inside a folder can stop someone who may rewrite all of it, since a seal has no key. Only a value that is kept elsewhere can, which is the pin. It is compared with
a seal computed from the description and the names, so an early dataset can be pinned too: the refusal prints its seal.
