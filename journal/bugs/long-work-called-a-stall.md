# D2: Long work that was getting somewhere was told as a stall

These were found by trying to break the [backstop](no-backstop-on-progress.md).

| how it showed | cause | fix |
|---|---|---|
| One thread worked for long with nothing to show: 0.9 s on the norm of 750,000 embeddings of 16 columns, 0.5 s on their gradient, and 0.3 s on sorting a partition's edges in a graph of 30 million. Each grows with the partition. Past 7.4 s it is a stall, and past `replace_after_seconds` the nodes start again. | Processor time counts for only 0.4 s, and these loops noted nothing. | They note their steps or are `bounded`. So are their siblings, found by reading: the other sorts of nodes and of the planner, a hub's list, adopted edges, seals, packing, and the checksums of weights and sums. |
| Weights that came at 20 kB/s were told as "no work moves". | Only a whole chunk of 256 kB was progress. | So is each part of a chunk that has been coming for half a second. |
| Initial weights that took over 30 s were told as "have not come; run it again", which would begin them anew. | A timer took no notice of progress. | It also needs 5 s in which no work has moved. |
| Machines saw no progress while `train` wrote the initial weights, so by the code `status` would tell a standstill. | A server said only that it was alive. | It says whether the work on the answer moves, and the asker counts that as its own. |

The first row was measured with a profiler's timer that took a stack whenever a process had computed for 0.1 s with no note, fault or read. No job was large enough to
give the stall itself. Ranking a hub's million pairs among a million candidates, and planning for 400 million imagined vertices, had no such gap.

**Tests.** `tests/test_long_work.py` has the second and third rows, and was seen to fail for each without its fix. `model/tests/progress.rs` has the embeddings, and
`an_asker_is_told_whether_a_long_answer_is_getting_anywhere` the last row. Neither was run without the fix. The other loops have no test.

**Cost.** One more tag among the frames of an answer, and two loads of a flag for each row of a table and each edge that the planner surveys. Neither was measured.

**What remains.** Nothing forces a new loop to note its steps.

**Tried again: a large replanning.** On 12 million edges a machine was lost with no spare, and a node was frozen as the search for the survivors' plan began. It was named after 4.8 s, and no other stall
was told until the run had shrunk and saved again. That is one run by hand. The search's threads are not watched, so their work cannot put off the machines' backstop.
