# The journal

Each page records a design decision: the problem, the options with their measurements, and what failed. Pages tell how
things were when they were written. For how they are now, read the [architecture](../docs/architecture.md).
"The design" in these pages is the paper design that the work began from.

## The right answer

- [exact-sums](exact-sums.md): sums that no order can change, which give every plan the same bits.
- [column-scales](column-scales.md): when a sum over neighbours needs a scale for each column.
- [accuracy](accuracy.md): holding the reference to PyTorch Geometric in float64.
- [curves](curves.md): exact ROC-AUC and average precision, by a sort across the replicas.
- [cora](cora.md): whether a deep model reaches its published accuracy, and keeps its bits over a long run.
- [staleness](staleness.md): what delayed weights do to learning, and weight prediction.
- [silent-inputs](silent-inputs.md): whatever a user gives is used, or they are warned.
- [silent-faults](silent-faults.md): catching a flipped bit.
- [recomputing](recomputing.md): checking an epoch by training it again on another plan.

## Models and Python

- [python](python.md): why the package drives the binary instead of binding it.
- [tracing](tracing.md): tracing the user's own torch module.
- [custom-layers](custom-layers.md): recording a user's layers as operations; maxima and attention.
- [edge-messages](edge-messages.md): messages that read their edge's features or type.
- [links](links.md): the loss and gradient of link prediction.
- [embeddings](embeddings.md): splitting a table of learned embeddings with the graph.
- [muon](muon.md): the Muon optimizer, orthogonalised in float32.
- [programs](programs.md): compiling a stage, so that its memory can be counted.
- [int8](int8.md): training in 8 bits, with the same bits on every plan.
- [dithered gradients](dithered-gradients.md): five bits for a gradient's terms, and where an int8 epoch's time goes.

## Graphs and plans

- [import](import.md): importing under a memory cap, into a format that can be checked in pieces.
- [ordering](ordering.md): the order of the vertices, which bounds traffic and cache misses.
- [partitioning](partitioning.md): partitions that are even first, and then cheap.
- [planning](planning.md): the planner's search, its memory budget and its cost model.
- [prices](prices.md): a fitted price for each kind of operation.
- [time](time.md): an epoch's time on separate machines, and what the probe must measure.
- [replanning](replanning.md): changing the plan while a run trains.
- [supply](supply.md): getting the graph to machines that share no file system.

## Speed

- [baseline](baseline.md): the first complete run, which later versions are measured against.
- [speed](speed.md): tuning the main job, side by side with PyTorch Geometric.
- [processor-time](processor-time.md): where an epoch's core-seconds go, prefetching, and TLS without copies.
- [strips](strips.md): taking a pass in strips that fit the cache.
- [pipeline](pipeline.md): keeping the pipeline full with a stash of fixed size.
- [all-to-all](all-to-all.md): the threads and bytes of the exchange between partitions.
- [mirrors](mirrors.md): mirrors chosen by what they save, and sums on a third partition.
- [fewer-bytes](fewer-bytes.md): sending fewer bytes between machines.
- [delta-coding](delta-coding.md): a partial sum as its difference from the layer before.
- [waiting](waiting.md): what an epoch on separate machines waits for, with the latest comparison.
- [scale](scale.md): what broke on leaving one host, and what the network costs.

## Connections and security

- [wire](wire.md): frames, and the first handshake and detection of cut links.
- [reconnecting](reconnecting.md): connections that resume after a cut.
- [link-speed](link-speed.md): what congestion control and windows cost an epoch.
- [tls](tls.md): TLS on every connection, and what encryption costs.
- [private-folders](private-folders.md): keeping other users out of scratch folders and cached tiles.

## Saving and recovery

- [pauses](pauses.md): the present control plane, in which a stall is a pause and etcd is the only authority.
- [packets](packets.md): why 1,000 nodes had become twice as slow: small frames, etcd's readers, and a storm of handshakes.
- [new-etcd](new-etcd.md): when a new etcd may be founded.
- [saving](saving.md): where a checkpoint's copies go.
- [checkpoints](checkpoints.md): streaming checkpoints in pieces, and their mirror under Slurm.
- [save-every](save-every.md): saving less often than every epoch.
- [growth](growth.md): leaks that only a long run shows.

## Designs that were replaced

- [recovery](recovery.md): the first failure detector and its timeouts.
- [telling](telling.md): reporting a stall in time, with a watcher for each kind.
- [quorum](quorum.md): a vote of our own on who may go on when machines are missing.
- [crowded-links](crowded-links.md): rules for giving up a slow link.

## Running and checking it

- [packaging](packaging.md): one `pip install` with etcd inside, and a portable wheel.
- [launchers](launchers.md): Ray and Slurm, which only start agents.
- [real-machines](real-machines.md): power losses and partitions on separate machines.
- [audit](audit.md): the independent audit's method and findings.
- [audit-of-pauses](audit-of-pauses.md): the audit of the rebuilt control plane, and the review of its tests.
- [audit-of-the-engine](audit-of-the-engine.md): the audit of delta coding, listed mirrors and split embeddings, on one host and on real machines.
