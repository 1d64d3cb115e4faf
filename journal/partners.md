# Partners are scored where the embeddings lie

**Decision.** An ordinary pass leaves each partition's embeddings on its machine's disk, and the nodes end. For each batch of questions, the agent starts a *searcher* in the node's place and under its cap.
That scores the partition's vertices against the batch by dense products, and returns each question's best. The command merges the lists by score and id.

`benchmarks/partners.py --seed 7`, in turns with 78da0534 on an idle 32-core AMD EPYC, three runs each. The graph has 170,000 vertices of width 256, and a machine has one core.

| | questions | seconds beyond one question's | ns of a core for each question and candidate |
|---|---|---|---|
| the command alone (78da0534) | 200 | 5.3, 4.9, 5.5 | 148, 142, 157 |
| 1 machine | 20,000 | 21.5, 21.3, 20.9 | 6.6, 6.6, 6.5 |
| 2 | 20,000 | 11.6, 11.0, 12.0 | 7.0, 6.7, 7.3 |
| 4 | 20,000 | 7.1, 6.1, 7.3 | 7.6, 7.0, 7.8 |
| 8 | 20,000 | 4.9, 3.5, 4.0 | 8.8, 7.5, 8.3 |
| 16 | 20,000 | 3.4, 2.9, 3.5 | 10.9, 9.6, 10.6 |

The goal was 10 ns, which holds down to 21,000 candidates a machine. About 2 s do not shrink with the machines: five batches are each fetched, packed and checked by every searcher, and the command names the lines.
The lists were equal on all plans. No separate machines were tried. Nothing was tuned: the sizes of blocks, strips and batches are the first guesses.

## The problem

The command gathered all embeddings, exported all weights, and read the whole dataset. It then made a dot product and several hash look-ups for each question and each vertex of any kind, on one core.
For 20,000 proteins among 400M vertices that was 620 hours.

## Who scores

Only the last was built. The others were turned down on paper.

| option | verdict |
|---|---|
| the nodes, as a task of the pass | The protocol would restart it after a fault, but from the first question, and a search can take far longer than its pass. The questions would travel in the assignment. Every job's budget would need room for them. |
| the agent's own threads | No process to start, but the agent runs ahead of everything else, and has no planned memory. |
| **a process for each request** | It keeps nothing, so any request can be repeated on any plan, and a fault costs one pass and one batch. The nodes have ended, so their cap is free. Only the machines of the last stage work. |

## Known links

The old search collected the links of the vertices that were asked about. Sent to every machine, a hub's would have had no bound. But each link is stored at both ends, so a searcher reads the candidates' own edges and pairs,
and marks a bit for each candidate and question. A filter of 16 kB turns away nearly all neighbours before any look-up. So the command reads only the dataset's names, and a few tiles to see which types were trained.

## Guards

Doing the whole search twice would have been the least code, and about 13 ns. As in training, a product is made once, and is held to the checksum that it took in its registers. All that follows it is done twice.
A script flipped one bit of a running searcher's nonzero memory, 203 times in searches of 12,000 vertices. No list was wrong, and no command gave up.

| what came of it | flips |
|---|---|
| the batch differed when it was made again | 54 |
| a question's embedding differed from its owner's | 35 |
| the two lists differed | 18 |
| the embeddings' digest, a product's checksum, the known bits, or a reply's hash | 6, 2, 1, 1 |
| the searcher crashed | 2 |
| nothing | 84 |

## What is weak

On a busy host, with 170,000 vertices and two threads, once each:

| case | ns of a core for each question and candidate | the likely reason |
|---|---|---|
| `--top 1000`, 2,000 questions | 31 | A batch has only 131 questions, and each thread keeps two heaps for each. |
| 168,000 questions among 2,000 scattered candidates | 52 | A tile has three candidates, which is too few for a product. Each batch also reads all embeddings, to check their digest. Gathering candidates across tiles would mend the first. |

- Every question's embedding goes from the command to every machine, and that does not overlap with the products. For 20,000 questions and 128 machines it is 2.6 GB.
- The user's own decoder is run twice for each candidate. Its first layer could be split by end, and made once for each vertex.
- `--pairs` still gathers all embeddings. It could ask the searchers for just the rows that it needs.
