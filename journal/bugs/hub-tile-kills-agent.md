# E2: A hub's tile killed the agent at its own cap

`plans/hub_tile_kills_agent.py` has a tile of 1.1 GB. Agents fetched, checked and served a tile's edges whole, and read them whole
again to find the hubs beside them.

A block of edges or pairs of over 8 MB now travels in pieces, and wide rows in shorter runs. The block has one checksum, so its pieces
are written as they come and get their tags only once all have made it pass. Each piece has a tag of its own, so a machine can vouch for
one without reading the rest. Neighbours are read through a fixed buffer.

`crates/supply/tests/large_tiles.rs` fetches, serves, damages and repairs two tiles of 22 MB, and allows no allocation above 16 MB. It
was not run without the fix; the script, which showed the bug, now passes.

A cache that an older build filled has no tags for pieces, so its large tiles are fetched once more.

**Tried again.** An agent still held up to 8 MB and a thread for each machine that was asking it, and all ask the two holders of an epoch when a run restarts.
A server now makes at most 32 answers of each large kind at once (`net/turns.rs`, with its test, which was not run without the fix). The others are told that work goes on.
That costs time if 32 askers stop reading together: each keeps its turn for up to 30 s. An open connection still takes about 1 MB. No run of 1,000 machines was tried.
