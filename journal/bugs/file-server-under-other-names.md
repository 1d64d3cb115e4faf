# K6, K43: One file server under several names counted as several disks

**Found by** earlier testing; it was a known issue.

**How it showed.** Two hosts mounted one export under other names and addresses. They got both copies of an epoch though a third had its own disk, and the plan gave each all of the free room.

**Cause.** Nothing in the list of mounts joins the two. The test then showed a second cause: the mount's name stayed in the key by which copies are placed, so even two names of one address counted as two servers.

**Fix.** An agent on a file server leaves `.stratum-disk` in the outermost folder there that its user owns around its own. It has the address and the path under which the first agent saw the export, and all that see it take those. It has its own inode too, so a copy on another server is void. Names are dropped once servers are joined.

A probe between machines was not built, as it needs a new exchange, and each would have to guess the others' paths. Exports in which no folder of the user's is common are still apart: for room if they are of one server, and also for copies if names and addresses differ.

**Cost.** A small file stays in the user's folder on the server, and plans find less room where a disk was counted twice.

**Test.** `tests/test_file_servers.py`, with two overlay mounts of one folder. No real NFS was tried.
