# K11: One NFS export on several hosts counted as several disks

**How it showed.** By reading. Agents on different hosts, with their folders on one file server, could get both copies of an epoch, in silence, while
another machine had a disk of its own. And the plan gave each of them all of the export's free room.

**Cause.** A disk was told by its kernel and its device's number, which each host chooses for itself.

**Fix.** `disk/remote.rs` reads what is mounted. A source like `server:/path` or `//server/share`, or a GPFS or BeeGFS, is known by its server's address and its path.
The server stands for the host where copies are placed, and the export for the disk where room is counted.

**Test.** `tests/test_file_servers.py`, in which two tmpfs mounts have the source of one export. Both tests fail on e483d90 (seen). No real NFS was tried.

**Cost.** None where folders are local. A server with several addresses still counts as several, and so do different exports that share their room.
