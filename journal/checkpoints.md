# Checkpoints stream, and under Slurm they have a mirror

**Decision.** A shard is read, written and sent in pieces of 4 MB, and no process but a node holds more of it.

| largest resident size | whole shards in memory | in pieces |
|---|---|---|
| `stratum train` | 3,543 MB | 31 MB |
| an agent | 1,204 MB | 41 MB |
| `stratum verify`, `stratum export` | not measured | 17 MB, 22 MB |
| resuming on two new machines | never: the agents restart in a loop | 29 s, with one more epoch |

That is GCNII 28 x 1024 at staleness 7 on a graph of 400 vertices, with two agents on one busy host. A checkpoint is
1,175 MB. The first epoch took 36 s from start to end before, and 29 s after, in one run each.

## The problem

An agent's cap was raised to sixteen checkpoints once it knew the job. But a new machine fetches the kept epochs before
it knows the job, under 2 GB, into a buffer that doubles. Raising the cap sooner would have mended this model, and left
a limit that grows with the model on a process that the planner does not budget.

## Pieces, not one long answer

A query's answer is already a stream, so a shard could have been one answer. Asking for each piece by its offset kept
the store's interface, which the simulation implements, and bounds both ends' memory with no further code. The price is a
round trip for every 4 MB, which was not measured on a slow link. The holder no longer checks a shard before it
sends; the receiver always did, and now finds a rotten one at its end.

Epoch 0 was the largest of all, being every version and moment of the whole model in the submitter's memory. It is now
written tensor by tensor to a nameless file, when a machine first asks for it.

## Headers

A shard's header was bounded at 8 MB, so that a damaged length could not exhaust a node's cap. A deep model at high
staleness passes that, and every copy then looked corrupt. The header is now parsed as it is read, so damage fails at
once and no bound is needed. The `safetensors` crate has a bound of its own and wants whole tensors, so only its types
are used; the tests read exports with its Python package.

## Slurm

Both copies used to be on the shared file system, which is one system and not two machines. Yet a requeued job may get
none of its machines back.

| option | a saved epoch survives a requeue | survives losing the shared copies |
|---|---|---|
| the shared file system alone, as before | yes | no |
| own disks, fetched when the job is told to end | only if the notice is long enough | yes |
| own disks, and the submitter copies behind | not the newest | yes |
| **own disks, and every write repeated in a mirror** | yes | yes |

The middle two break the first promise, and were not built. The mirror lies below the store, so the protocol does not
know of it, and the shared file system is written exactly as much as before. A shared file system that hangs still
pauses the run. At its start an agent gives each side what only the other has.
