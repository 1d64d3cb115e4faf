# K21, K22: A stall left out a machine that cannot be called, or named its healthy peer

**How it showed.** With a firewall on one of two machines, both were named. With one on a machine whose peers were all lost, it was not named.

**Cause.** The only witnesses were a link's two ends. They cannot tell whose fault a silence is, and nobody calls a node whose peers are dead.

**Fix.** While anything is late, the submitter opens an empty connection to each node's port every 2 s (`submit/port_watch.rs`). A port that
once answered it and no longer does is blamed alone for its silent links, and is named in any stall. It never makes a stall by itself.

Blaming the end that is not heard, with no third party, was thought through and not built: a machine that loses the large packets which it sends would go unnamed.

**Tests.** The two with a firewall in `tests/test_hung_files.py`, which were expected to fail until then.

**What remains.** Where the submitter can call both ends, or neither, or is not running, the evidence is the same whichever end is at fault, and both are named.
So it is for a frame that was damaged on its way.

**Cost.** One connection to each node when it starts, and one every 2 s during trouble.
