# Ray and Slurm: a launcher only starts agents

Saving, recovery and replacing machines already work for agents that are started by hand. So the Ray and Slurm
launchers do one thing, which is to keep `stratum agent` running on each machine. No scheduler knows of epochs.

The hard part turned out to be elsewhere. **A scheduler does not give the same machines back**, and saved epochs
live on the machines' disks. A run that is stopped, preempted or finished must still resume, and still predict.

## Where the epochs go when the machines do

| option | for | against |
|---|---|---|
| ask the scheduler for the same machines | nothing moves | autoscaled machines are gone, and a preempted job would queue behind the job that took them |
| keep them in the run's folder all along | survives a kill without warning | needs a shared file system, and both copies are on it |
| fetch them into the run's folder before letting go, and hand them to the next machines | needs nothing shared | needs a moment's notice, and a submitter |

Slurm preempts with little or no notice, and its sites have a shared file system, so it takes the second
(`agent --store`). Tiles and spills stay on local disks. Ray sites often share nothing, but Stratum chooses
when to let go, so it takes the third (`RUN/kept/`, `agent --inherit`). The first was not built.

Slurm has since moved to its machines' own disks, with the run's folder as a mirror: see [checkpoints.md](checkpoints.md).

Inheriting needed no change to the protocol: a machine that starts with old copies is a case that it already has.
Only two machines inherit, so the submitter's link carries the same however many there are.

## Naming machines

Named by address, a replacement is a stranger: the run waits 20 s for the old machine before a spare may have its
slot. And a run whose machines are all new would wait for ever to hear from half of the old ones. Named by place
(`m0`, `m1`), a replacement is the old machine with an empty disk, and starts at once.

## Slurm: where `stratum train` runs

If it stays on the login machine and only the agents are a batch job, requeued agents have new addresses and
nobody to introduce them once the user has logged out. So the batch job is `stratum train` itself, and a requeue
is an ordinary resume. On a login machine the command submits itself and relays the log.

## What the real schedulers taught

Tests start Slurm 22.05 (five `slurmd`, up in 1.1 s) and Ray 2.61 (2.7 s for the head, 1.9 s for each worker).
These were all found by running them:

- Removing a Ray placement group does not end actors that have `max_restarts=-1`. Their names stayed taken, and
  the next `stratum train` failed. They are now killed first.
- Right after `scancel` a job is still listed as `COMPLETING`, so a quick second `stratum train` followed the dying
  job. Ctrl-C now waits until the job is gone.
- The Ray actor first chose its agent's port, so as to tell a replacement whom to join. Two Ray nodes on one host
  chose the same port of a range, and the run never started. The agent now chooses, and the actor reads it.
- Steps were first placed with `srun --relative=N`. When a Slurm node fails, the others' numbers shift, and its
  agent was started again beside another machine's. Steps now name their host.
- A requeued job waits out its credential's lifetime, which is 120 s by default, so that is the least that a
  preemption costs at a site. The tests set `cred_expire=5`.
- Slurm resolves no address, not even `127.0.0.1`, in a network namespace that has no other.

## A batch job is its request

A queued job was found by the run's name alone, and read the user's job file whenever it started. So a second, different
job followed the first and reported its weights, a second `predict` followed the first and wrote nothing, and an edit
changed a job that was waiting. Now the request is hashed (the job with its model and initial weights, or the epoch and
the output), only an equal one follows, and the batch job reads a copy. Predictions are written into the run's folder,
which is the one place known to be shared, and moved from there.

`predict` failed the second time for another reason: an agent that restarts takes up its last order, which was the first
prediction, and that looked like a run at work. Only training can be at work with no command attached.

## Not tried

Machines in these tests are daemons on one host. Slurm's cgroup limits, Ray's
autoscaler and `ray://` clients have not been run.
