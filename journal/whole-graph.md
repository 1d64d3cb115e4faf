# The whole graph: 400M vertices and 12B edges

**Decision.** The clustering stays as it is, so no dataset changes by a bit. At this size the links and the disks bound an import, so a shuffle gets one level where it had two, lists are removed
once they have served, and a sweep's task keeps within one file.

## The question

Can a graph of Halvard's size be imported from Parquet parts and trained with 48 layers, how long is it from the first command until the first epoch begins, and where does that time go?
Does the run outlive a machine that is destroyed in its second epoch, and has that epoch the same bits on another plan?
One host cannot tell. The import's scratch files take 550 GB, and the activations 600 GB.

## The size, on paper

| | counted from | so |
|---|---|---|
| a worker's memory | 45 to 48 bytes a vertex at the peak, measured on 24M vertices, and five times a task of 128 MB for each thread | 24 GB, so machines of 8 cores and 32 GB |
| scratch space, with second copies | 46 bytes an edge, measured on 60M edges | 550 GB, or 11.5 GB on each of 48 machines that have about 22 GB free |
| the bucket, with second copies | 56 GB of Parquet, and a dataset of 82 GB | 276 GB, on 20 holders of 2 cores that do not train |
| a node's memory | 30 bytes a vertex and layer at width 16 in int8, and 68 in float32 | 16 GB on each of 47 machines, in int8 |
| the import's processor time | 0.9 to 1.7 µs an edge in tasks, and 0.5 µs a vertex in every process | 55 s and 25 s on 8 cores |
| its bytes | about 200 an edge, and 55 a vertex for every process | 72 GB for each machine, or 5 minutes at 250 MB/s |
| an epoch's processor time | 5 core-s a layer for 60M edges | 48,000 core-s, or 130 s |

Width 8 takes more time than 16, and more bytes, since int8's kernels need 16 columns. So 16 is the narrowest that helps.

## What was changed

| change | by itself |
|---|---|
| A shuffle has up to 2,048 buckets in one level, not 256. A large step is not cut so finely that its ranges get short, and with `--machines` a task may have 128 MB, not 32. | Counted: each of the four shuffles of 12B edges crosses the links twice, not four times, which saves about 0.9 TB. No smaller graph shows it. |
| A graph's lists are removed when its last step is done. One more step first copies the lists' lengths, which a late process reads again. | Counted from the levels' sizes on 150M edges: 23 bytes an edge at the peak for 28, and 12 for 24 while communities are ordered, which needs room of its own. |
| A task of a sweep or a renaming ends where a file ends. | With the next two, eight processes sent 170 bytes an edge for 191, and held 46 for 50, on 60M edges. |
| Degrees travel as varints. | Counted: 3 bytes a vertex for 12, to every process. |
| A coarse level is renamed in as few rounds as the first level's room allows. | Six steps fewer for most levels, and one more for the lengths. |
| Each worker tries the bucket with an object of its own. All had written and removed the same one, and SeaweedFS makes such writers take turns. | Four workers had joined after 8 s. Now twenty join within 1 s. One rehearsal each. |
| A worker with a little less free memory than its leader keeps all its threads. | By reading: about half of them would have used seven of eight. |
| Moves are read on all threads, and four more arrays ask for huge pages. | On 24M vertices a process spent 4.5 s between steps, for 6.4 s. The host was less busy then; the core-seconds were 11.9 and 13.9. |

**Not built: the clustering with few steps.** A graph of 150M edges takes 150 steps, and its levels shrink to 41% and then to under 1% of the links. At 12B edges a step has a second of work for every machine,
so the bytes matter more than the number of steps. It would also have given every large graph another order.
