# K11: One NFS export on several hosts counted as several disks

**How it showed.** By reading. Agents on different hosts, with their folders on one file server, could get both copies of an epoch, in silence, while
another machine had a disk of its own. And the plan gave each of them all of the export's free room.

**Cause.** A disk was told by its kernel and its device's number, which each host chooses for itself.

**Fix.** `disk/remote.rs` reads what is mounted. A source like `server:/path` or `//server/share`, or a GPFS or BeeGFS, is known by its server's address and its path.
The server stands for the host where copies are placed, and the export for the disk where room is counted.

**Test.** `tests/test_file_servers.py`, in which two tmpfs mounts have the source of one export. Both tests fail on e483d90 (seen). No real NFS was tried.

**Cost.** None where folders are local. A server with several addresses still counts as several, and so do different exports that share their room.

**Tried again.** The server had replaced the host, so with all folders on one server both copies could go to two agents of one host. Its loss then stalled a run
that had spares, which it did not at e483d90. So could a host with one folder on the server and one of its own (by reading). A heartbeat now tells both. Hosts are joined by
their server only if that leaves more than one. `spares_take_over_from_a_host_whose_folders_are_on_a_file_server` in `simulation/tests/unattended.rs` failed before (seen).
A server on a host's loopback, such as a tunnel's end, is no longer taken to be the same on all hosts (by reading). A host with folders on two servers is joined to one of them.

**Exports that share their room.** No fix was built. Equal free room cannot tell one pool from twin volumes, so to join exports by it would refuse jobs that fit. Such a disk that fills stalls the run by name, and loses nothing.
The test has this case, and a server under two names, as expected failures.
