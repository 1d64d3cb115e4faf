# The journal

Each page records a design decision: the problem, the options with their measurements, and what failed. Pages tell how
things were when they were written. For how they are now, read the [architecture](../docs/architecture.md).
"The design" in these pages is the paper design that the work began from, and "the brief" is the project's list of requirements.
Language models wrote and checked all of it: an author, a checker or a second reader in these pages is one of those.

## The right answer

- [exact-sums](exact-sums.md): sums that no order can change, which give every plan the same bits.
- [column-scales](column-scales.md): when a sum over neighbours needs a scale for each column.
- [accuracy](accuracy.md): holding the reference to PyTorch Geometric in float64.
- [curves](curves.md): exact ROC-AUC and average precision, by a sort across the replicas.
- [cora](cora.md): whether a deep model reaches its published accuracy, and keeps its bits over a long run.
- [staleness](staleness.md): what delayed weights do to learning, and weight prediction.
- [silent-inputs](silent-inputs.md): whatever a user gives is used, or they are warned.
- [tables-by-column](tables-by-column.md): reading parts and groups of rows on many threads, from folders and buckets.
- [tables-as-saved](tables-as-saved.md): a table gives the clean one's dataset, or is refused with the option that settles it.
- [silent-faults](silent-faults.md): catching a flipped bit.
- [recomputing](recomputing.md): checking an epoch by training it again on another plan.
- [going-on-from-a-run](going-on-from-a-run.md): other settings need a new run, which inherits the old one's state and history.
- [partners](partners.md): lists of partners are scored by the machines, after the pass and in the nodes' place.
- [going-on-by-name](going-on-by-name.md): `--like` and `--from` on a graph that has changed, and what a new vertex's moments begin with.

## Models and Python

- [python](python.md): why the package drives the binary instead of binding it.
- [tracing](tracing.md): tracing the user's own torch module.
- [unfilled-arguments](unfilled-arguments.md): refusing what `forward` asks for and would not get, and decoders that a run would not use.
- [some-vertices](some-vertices.md): kinds, known labels and `x[mask]` as masked rows of one graph, and draws that can be checked.
- [strips-of-edges](strips-of-edges.md): one fast way to compute on edges, timed against PyG, and a loss of the user's own for pairs.
- [one-relation](one-relation.md): a relation's sum by the plain kernel, GELU, and why models with kinds stay slower than they should.
- [both-ends](both-ends.md): messages that read both ends, with the target's gradient as one more sum of messages.
- [own-decoders](own-decoders.md): cutting a `forward` that scores pairs into embeddings and a decoder.
- [tracer-contract](tracer-contract.md): refusing state by name, in place of a sandbox that tried it.
- [custom-layers](custom-layers.md): recording a user's layers as operations; maxima and attention.
- [edge-messages](edge-messages.md): messages that read their edge's features or type.
- [links](links.md): the loss and gradient of link prediction.
- [embeddings](embeddings.md): splitting a table of learned embeddings with the graph.
- [sampled-steps](sampled-steps.md): making epoch 0 by steps on sampled subgraphs, in one process.
- [muon](muon.md): the Muon optimizer, orthogonalised in float32.
- [soap](soap.md): the SOAP optimizer, with eigenvectors that have one possible result.
- [programs](programs.md): compiling a stage, so that its memory can be counted.
- [int8](int8.md): training in 8 bits, with the same bits on every plan.
- [int16](int16.md): 16-bit rows, a precision for each layer, and two ideas for a leaner int8.
- [harmful rounding](harmful-rounding.md): measuring what 8 bits lose, and ending a run that loses too much.
- [dithered gradients](dithered-gradients.md): five bits for a gradient's terms, and where an int8 epoch's time goes.

## Graphs and plans

- [import-as-tasks](import-as-tasks.md): steps that resume, and that many machines can share.
- [import-on-all-threads](import-on-all-threads.md): ids, labels and new ends by tasks, and defaults that suit the machine.
- [import-over-the-wire](import-over-the-wire.md): workers hold their results and a leader deals the tasks, so that a store sees only the dataset.
- [whole-graph](whole-graph.md): 400M vertices and 12B edges, from Parquet parts to saved epochs.
- [import](import.md): importing under a memory cap, into a format that can be checked in pieces.
- [sources-misread](sources-misread.md): URLs taken for folders, OGB's missing reverses, and edges held as matrices.
- [ordering](ordering.md): the order of the vertices, which bounds traffic and cache misses.
- [partitioning](partitioning.md): partitions that are even first, and then cheap.
- [planning](planning.md): the planner's search, its memory budget and its cost model.
- [prices](prices.md): a fitted price for each kind of operation.
- [time](time.md): an epoch's time on separate machines, and what the probe must measure.
- [shares-follow-speed](shares-follow-speed.md): moving tiles between two epochs, the rule for shares, and what holds 128 machines back.
- [what-a-pace-is](what-a-pace-is.md): why the first rule for shares gained little, how the second weighs cores against links, and what it gains.
- [replanning](replanning.md): changing the plan while a run trains.
- [supply](supply.md): getting the graph to machines that share no file system.

## Speed

- [baseline](baseline.md): the first complete run, which later versions are measured against.
- [where-the-time-goes](where-the-time-goes.md): the main job beside its limit, phase by phase, its hard cases, and what to speed up first.
- [measuring-on-machines](measuring-on-machines.md): the same table for separate machines, the bare all-to-all as their limit, and their pauses on one host.
- [speed](speed.md): tuning the main job, side by side with PyTorch Geometric.
- [processor-time](processor-time.md): where an epoch's core-seconds go, prefetching, and TLS without copies.
- [products-at-the-limit](products-at-the-limit.md): binning a gradient as its product ends, AMX, and merging threads' sums.
- [strips](strips.md): taking a pass in strips that fit the cache.
- [sums-in-registers](sums-in-registers.md): making and finishing sums over neighbours once, prefetching, and skipping rows of zeros.
- [fused passes](fused-passes.md): entry-wise work and its checksums in registers, by an interpreter and not by generated code.
- [passes and memory](passes-and-memory.md): prefetching from within products, skipping rows of zeros, and why products are slower on a full host.
- [pipeline](pipeline.md): keeping the pipeline full with a stash of fixed size.
- [sums-on-arrival](sums-on-arrival.md): an exchange without rounds, and what still holds 11 and 128 machines back.
- [guessed-scales](guessed-scales.md), since replaced: sums that leave before their scales, wider windows, and other waits among many partitions.
- [mirrors](mirrors.md): mirrors chosen by what they save, and sums on a third partition.
- [planning-from-a-summary](planning-from-a-summary.md): dataset format 2, and machines that check their own parts and count a plan's edges.
- [large-run](large-run.md): making and training a graph of over 2^32 edges, with its hashes and where the time went.
- [racks](racks.md): relays that add up a rack's partial sums, mirrors for racks, and measuring uplinks.
- [plans-for-large-graphs](plans-for-large-graphs.md): three rounds of the search for mirrors, moving the heaviest tiles, and fetching while the plan is made.
- [mirrors-at-any-size](mirrors-at-any-size.md): a search among all vertices, tolls that even partitions out, and the time of planning.
- [fewer-bytes](fewer-bytes.md): sending fewer bytes between machines.
- [delta-coding](delta-coding.md): a partial sum as its difference from the layer before.
- [cheaper-codes](cheaper-codes.md): a frame's direction, Rice's code, and why delta coding was off.
- [coded-totals](coded-totals.md): mirrors' totals and wanted columns as differences, three precisions on 11 machines, scaling to 32, and what hosts steal.
- [near-the-entropy](near-the-entropy.md): a level for each column, the usual zeros, and how little an ideal coder would save beyond them.
- [first-round-of-speed](first-round-of-speed.md): the fused passes, the flow, the codes and the mirrors, timed together on a quiet host and on 11 machines.
- [gathers-at-full-size](gathers-at-full-size.md): a profile of the whole job, the floor of the gathers, and prefetching and threads that gave nothing.
- [second-round-of-speed](second-round-of-speed.md): passes, scales and hand-offs, timed together on a quiet host.
- [parking](parking.md): stashes that wait in the idle stage before, which makes room for references and mirrors.
- [memory-is-the-limit](memory-is-the-limit.md): what holds 32 cores back, and sums in bands and sweeps, which move fewer bytes.
- [cache-sets](cache-sets.md): binning shares in whole registers, a skewed matrix that showed no gain, and a large node's serial parts.
- [instructions](instructions.md): what the compiler added to gathers, chains and the packer, a wide total's narrow part, and the first epoch.
- [against-the-release](against-the-release.md): the main job against two earlier builds and PyG, and one node from 1 to 32 cores.
- [numa](numa.md): a node's threads and memory on a machine with several sockets.
- [program-size](program-size.md): why the program must stay small, and the builds that were tried.
- [waiting](waiting.md): what an epoch on separate machines waits for, with the latest comparison.
- [scale](scale.md): what broke on leaving one host, and what the network costs.

## Connections and security

- [wire](wire.md): frames, and the first handshake and detection of cut links.
- [reconnecting](reconnecting.md): connections that resume after a cut.
- [separate-machines](separate-machines.md): why links and cores idle together on 11 machines, and what buffers, priorities and delta coding gain there.
- [cost-of-a-byte](cost-of-a-byte.md): what a frame costs in cores, the copy kept for resending, and hand-offs within a machine.
- [start-up](start-up.md): from `train` to the first saved epoch: reading the dataset through, routes, and first touches.
- [link-speed](link-speed.md): what congestion control and windows cost an epoch.
- [tls](tls.md): TLS on every connection, and what encryption costs.
- [seals-and-drafts](seals-and-drafts.md): a bucket's cache without locks, and a seal that a job can pin.
- [private-folders](private-folders.md): keeping other users out of scratch folders and cached tiles.

## Saving and recovery

- [pauses](pauses.md): the present control plane, in which a stall is a pause and etcd is the only authority.
- [backup](backup.md): copying saved epochs to a bucket without holding training up.
- [slow-machines-and-growing](slow-machines-and-growing.md): naming and relieving slow machines, growing, and planning with no `train`.
- [one-authority](one-authority.md): publishing the saved epoch in etcd, typed stalls, and what `train` still does.
- [packets](packets.md): why 1,000 nodes had become twice as slow: small frames, etcd's readers, and a storm of handshakes.
- [packets-or-waits](packets-or-waits.md): what packets and waits cost on 128 machines, umpires, and where the time goes there.
- [final-figures](final-figures.md): more turns against the release on 11 and 128 machines, in int8 too, with tiles that do not move, and on one host.
- [new-etcd](new-etcd.md): when a new etcd may be founded.
- [old-members-after-a-blackout](old-members-after-a-blackout.md): a member of etcd may vote from an old disk.
- [saving](saving.md): where a checkpoint's copies go.
- [spread-epochs](spread-epochs.md): learned embeddings are saved by their owners and a partner, and copies lie in two racks.
- [copies-on-every-machine](copies-on-every-machine.md): every machine keeps its own nodes' shards, so an epoch outlives its two holders.
- [checkpoints](checkpoints.md): streaming checkpoints in pieces, and their mirror under Slurm.
- [scrubbing](scrubbing.md): how fast copies are read back, and the stall that this uncovered.
- [goodput](goodput.md): what notices, lost machines and lost racks cost, and spares that load meanwhile.
- [coming-and-going](coming-and-going.md): planning for survivors during the wait, amending the plan, late machines, and machines that keep failing.
- [notices](notices.md): handing checkpoints and votes over before a machine is taken away.
- [one-writer-a-log](one-writer-a-log.md): how several hosts add to one log, with no lock.
- [save-every](save-every.md): saving less often than every epoch.
- [growth](growth.md): leaks that only a long run shows.
- [What a run is known by](run-identity.md)

## Designs that were replaced

- [recovery](recovery.md): the first failure detector and its timeouts.
- [telling](telling.md): reporting a stall in time, with a watcher for each kind.
- [quorum](quorum.md): a vote of our own on who may go on when machines are missing.
- [crowded-links](crowded-links.md): rules for giving up a slow link.
- [all-to-all](all-to-all.md): the threads and bytes of an exchange in rounds.
- [exchange as a flow](exchange-as-a-flow.md): why links and cores are idle together, and the legs of an all-to-all.

## Running and checking it

- [packaging](packaging.md): one `pip install` with etcd inside, and a portable wheel.
- [developers-loop](developers-loop.md): a quick build, a short check, and all tests on all cores.
- [launchers](launchers.md): Ray and Slurm, which only start agents.
- [real-sites](real-sites.md): choosing addresses and names, and hosts that lose only large packets.
- [real-machines](real-machines.md): power losses and partitions on separate machines.
- [hard-cases](hard-cases.md): 32 stages with 8 batches in flight on 1,024 nodes through faults, and graphs with no communities or with giant hubs.
- [audit](audit.md): the independent audit's method and findings.
- [audit-of-pauses](audit-of-pauses.md): the audit of the rebuilt control plane, and the review of its tests.
- [audit-of-the-engine](audit-of-the-engine.md): the audit of delta coding, listed mirrors and split embeddings, on one host and on real machines.
- [promise-checks](promise-checks.md): checking the promises against recorded runs.
- [last-checks](last-checks.md): the scripts of earlier bugs, odd jobs, the census and the files of earlier releases, after the exchange and import were redesigned.
- [removals](removals.md): every place that removes something that was saved.
- [giving-back](giving-back.md): giving machines back.
- [hunt-through-python](hunt-through-python.md): a hunt for wrong answers through the Python API.
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes of c4cd5c8's bugs cost together.
- [main-job-through-faults](main-job-through-faults.md): the main job through a notice and a lost machine.

## Bugs

[Each bug](bugs/README.md) has a page too.
