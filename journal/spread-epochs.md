# Learned embeddings are saved where they are trained

**Decision.** An epoch is a set of pieces, each with its holders, and every rule about copies holds for each piece. An epoch without a split table is one piece.
With one, each shard is a piece, which goes to the machine that wrote it and to that one's partner. A machine that starts reads only the rows of its own nodes.

| with a checkpoint of C bytes on M machines, and Adam | whole copies, as at 075f0b3 | spread |
|---|---|---|
| most that a disk holds of one epoch | C | 2 C / M |
| most that a machine receives for a save | C | C / M, and C / 3 for the two that hash |
| what a machine receives to start | C | its mirrors' rows and 4 bytes a vertex; under a new plan, C / M more |
| losses that cost an epoch | its two holders | any machine and its partner |

## The problem

Two machines fetched all of every epoch, and every machine all of the one that it started from. For 400M vertices and 256 columns that is 1.2 TB each time.
