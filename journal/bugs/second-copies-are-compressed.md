# SeaweedFS compressed second copies, and ran out of memory

**Found by** a model, in the third try of the [large run](../large-run.md#what-it-showed).

**How it showed.** While edges were written, one holder's server grew to 7 GB and was ended by the kernel. All 65 workers ended, and that phase took 237 s.

**Cause.** Objects had the type `application/octet-stream`, so that they would not be compressed. SeaweedFS 4.18 takes that for no type when it makes the second copy, and compresses a chunk whose first
bytes are regular, as sorted edges are. Each range of that copy then unpacks all 8 MB. Workers keep a fixed number of requests open, so the requests gather at the slowest holder.
We reproduced this on one host, and did not inspect the chunks of the holder that died.

**Wrong guess.** We first blamed the server's read buffer of 4 MB. With chunks that do not compress, 500 slow readers took 0.3 GB whatever its size.

**Fix.** The type is `application/x-stratum`.

| SeaweedFS with two copies, on one host | before | now |
|---|---|---|
| 200 slow readers of 330 kB from the second copy: the server's peak | 5.2 GB | 0.2 GB |
| its core-s | 18.3 | 0.7 |
| five workers generate 11M edges: the servers' core-s, in turns | 77, 69 | 41, 36 |
| what the holders' disks then have | 849 MB | 1,002 MB |

The imports compare b704d41e with a build that also has other changes to import, on a crowded host. All made the same dataset.
At 31M edges the new build took 172 core-s of the servers. The old one had not finished after 170 s in two tries, at 158 and 243 core-s.

**Cost.** Such a store needs about a fifth more disk. The fix has not been tried on separate machines.

**Test.** `tests/test_import_buckets.py::test_objects_and_their_parts_have_a_type_that_seaweedfs_does_not_compress` checks the requests. No test runs SeaweedFS.
