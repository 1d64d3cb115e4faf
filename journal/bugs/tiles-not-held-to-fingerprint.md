# K29: A forged dataset with good checksums was trained on

**How it showed.** Labels that were rewritten with good checksums were trained on: in a folder, in a bucket, and under a run that had begun.

**Cause.** The fingerprint was computed at import, and only ever compared as a name. The dataset's own files were trusted.

**Fix.** No format changes, so existing datasets are covered.

- `train`, `predict` and `verify --recompute` compute the fingerprint again, and refuse a mismatch. `reference` only warns, since it is how one finds out what a
  forgery would have done. A run that has begun on real machines is only warned of a failing checksum, since they may hold good copies.
- The same pass gives a keyed digest of each part and header file (`graph/src/digests.rs`). A machine gets those from the submitter or from another machine, and holds
  to them whatever it takes from the source. If nobody has any, it reads the source through itself.
- Emulated machines read a folder in place. A node opens it only at the stamp (inodes and times of change) at which it passed, and each read fails if its file
  has been written to since. The agent then checks the fingerprint again, and the run stalls until that passes.

**Rejected.** The fingerprint's own leaves are stretches of 1 MiB, which do not follow tiles, so each machine would have read most of `vertices.bin` and `labels.bin`.
A new fingerprint over tiles would have left existing datasets uncovered, and no run could have resumed on a dataset that was imported again.

**Tests.** `crates/supply/tests/forgeries.rs`, `crates/graph/tests/fingerprint.rs`, and the three `test_labels_that_are_forged_*`, which fail without the fix.

**Cost.** One pass over the dataset on one core, with two hashes, the first time that it is used. **For a bucket that pass is over the network, features included,** once for each
user's cache. A machine keeps up to 56 bytes a tile. A node that reads in place makes one `fstat` a read, and a write to its folder costs the epoch in progress even if it changes nothing.
A mirror's row whose seeder is away is fetched with its tile's rows.

**Limits.** The fingerprint never covered a dataset's names, nor its record of what import did.

**Tried again.** Broken six ways. `tests/test_forged_descriptions.py` shows the first five, and each test was seen to fail before.

- The fingerprint leaves out what the manifest says of pairs, so a forged number of types or claim of symmetry was trained by. Types and kinds are now
  computed again from the pairs, and symmetry is refused where edges have no features.
- `train` opened the dataset twice, and built its model from the manifest that it had not checked. It now compares the two.
- `predict --partners` and `to_pyg()` read pairs from files that nobody had checked. They now check the very files that they hold. That **costs** one more
  pass over a dataset that has no mark, and they refuse a dataset that is damaged anywhere.
- A mapping that was dirty before the check hid its later writes. Files that others may write are now flushed first, so that the next write shows.
  On tmpfs it never does, so emulated machines keep copies of such a dataset, which **costs** the disk that real machines need.
- `predict` on real machines had come to need a cache, and a bucket with all of its objects. It needs neither again.
- By reading: any number of askers were sent the digests at once, each from its own 75 MB at 400M vertices, which could outgrow an agent's cap. Four are now.
  The test in `net/turns.rs` was not run without that.

**What the fingerprint leaves out** is now under a *seal* in `names.json`: a SHA-256 of the fingerprint, the account of the pairs, what import did, and the digests of the names.
The fingerprint itself could not take them. The same graph must have one fingerprint from tables and from PyG (`typed/empty_table_shifts_types.py`), and it salts the rows that machines keep.

No hash without a key stops a forger who computes it again or strips it: the earlier version's import gives such a dataset, and that must keep working. So two things outside the folder
hold it. Before a run, the seal that import printed does, as the printed fingerprint does for the content. From then on the run's record does, with or without a seal:

- Commands and nodes compare the whole description, and not the fingerprint alone (`Meta::trains_like`). A forged claim of symmetry used to change a resumed run's negatives.
- The run keeps the SHA-256 of each file of names, and pairs, partners and Python's predictions are held to those. A run of an earlier version has only a CRC of its ids, for pairs and partners.
- A resumed run keeps its record of what import did, where it used to take the dataset's.
- An open dataset holds its names to the first list that it read, also while they are being read. They could be rewritten in place while `predict --partners` waited for its machines.

`tests/test_seals.py` shows these, each of its tests fails without the fix, and the case `typed` now passes. The cost: new names for the same graph are refused for a run's answers, with a way out in the message.

**Tried again.** With datasets and runs of c4cd5c8 and 71335d2, in folders and buckets, moved and imported again by either version: all resume and predict. Three forgeries got through,
and each one's test fails without its fix.

- A command that copied from a bucket during another's first check left a forged part in the user's cache for good, and every later `reference` trained on it unwarned. Commands now take
  turns with a copy until it has digests (`tests/test_shared_cache.py`). The cost: one that lacks parts waits for that check, and says so.
- One command was enough if the forger rewrote `meta.json` in other bytes before the check, which then passed a fresh copy while the command read the forged one. A check now says which files it covers.
- A run of c4cd5c8 took the digests of forged ids into its record when it resumed, and then no longer looked at its own CRC of them.

**Tried again.** Where the cache's file system keeps no modes, as on a Windows share, each look at the cache threw the copy away. The check then never covered the copy that was
being read, and `train` was refused for good. A command now starts afresh there only once. `test_a_cache_may_lie_where_no_modes_are_kept` passes at 71335d2 and failed since (both seen).
The refusal itself now has `test_a_copy_that_is_not_the_checked_one_is_refused`. By reading: no command waits for a turn while it holds one. One that is suspended in its turn holds up
the others, which say so, and commands on different hosts of one NFS home may not see each other's turns.

A `train`, `predict` or `verify` that waited for its turn ignored SIGTERM and the first Ctrl-C. Now either ends the wait, at no cost. `test_a_command_that_waits_for_its_turn_can_be_interrupted`
hung without that (seen).

**Tried again: hosts that share the cache.** NFS keeps a folder's lock to one host, so one host's unchecked part could land in the copy that another had checked. A lock on a file would cross hosts, but
not on a mount with `nolock`. Nothing now depends on a lock between hosts:

- A copy's name has the kernel's boot id, and a command takes another's copy only once that has digests. So nobody writes unchecked parts where another host reads.
  `test_a_host_never_writes_unchecked_parts_to_the_copy_that_another_reads` shows it.
- A command holds what it finds in a copy to the digests, and fetches again what they do not cover. That heals a copy which is already spoilt, and covers hosts with one boot id, such as clones of a running machine.
  `test_a_part_that_comes_during_anothers_check_does_not_stay_in_the_cache[2]` now passes as it stood. Between such clones, one of the two first commands could still read the part itself.

Both fail without the fix (seen). They have stand-ins for the locks and the boot id, and no real NFS was tried. The **cost** is one more hash of the parts that a command needs, and a copy that is
never checked, as after `stratum plan` alone, is not used after a reboot. Where no modes are kept, a command now tags its copy with a secret of its own, and so resumes no other.

**Tried again.** A checked cache of 8c77284, no boot id, and a bucket that was forged and then mended all gave the true bits. The added hash was lost in the noise of planning a million vertices.
No forgery got through, but three other things broke, and each one's test in `tests/test_shared_cache.py` was seen to fail.

- Where no modes are kept, a second command removed the copy that the first was filling, which then called its dataset corrupt. It did at 8c77284 too. Each command now has a folder of its own there,
  and a lock in it tells the host's next command whether that may go. The **cost** is a copy for each command that runs at once.
- Every boot and every host left a copy for good, until one passed the check, and without modes even then. Such a copy now goes once it has lain unused for a week.
  Another host's use shows only when a command opens it, so a first check that took longer than that could fail, and would say so.
- When a second host's copy passed between a command's opening and its check, the command could check that one, and was told that the dataset had changed. It now takes the first that passed.

**Clones.** Hosts with one boot id shared a copy but not its turns. One could store a changed part after the other's check had passed, and then read it unwarned.
A turn now locks a file as well as the folder, since NFS shares the lock of a file. `test_a_clone_of_the_checking_host_trains_on_no_forgery_unwarned[of files]` fails without that.
It uses a stand-in for NFS. The cost is that a clone waits for another's first check, and says so.
A second reader found no deadlock, as the folder is always locked before the file. But the lock made the clones of `test_a_part_that_comes_during_anothers_check_does_not_stay_in_the_cache[2]` take turns,
so that no part came during a check. They now share no lock.

**Clones that share no lock,** as with `nolock`, stayed open until [drafts](../seals-and-drafts.md) replaced the locks. These were weighed, and not built:

- To look for digests just before storing a part misses one that comes during the check. To look just after does not save the command that is already reading.
- Clones share the host's name and machine id too. An address tells them apart only where they are not behind a translator, and may change under a running command.
- A mark made with `O_EXCL` crosses hosts, but cannot be told from that of a command which was killed. Each kill would then cost the whole copy, under a new name.

**Tried again.** The removal of abandoned copies was read. It takes only entries of the cache that begin with the dataset's digest, and follows no link. Where no modes are kept, another host can
remove the copy of a command that has run for over a week. That command has its files open, so it reads on or gets an error. At 8c77284 any second command removed it at once.

**Still open.** Before a run's first start a forger can strip the seal. A mark in `meta.json` would be stripped as easily, and the result is byte for byte what 71335d2 imports from tables
with those names, which must train. A record of imports in the user's cache would refuse a dataset that was rightly copied over from elsewhere. Only a seal that the job names could tell
them apart. `test_no_run_begins_on_other_names_whose_seal_was_removed` is expected to fail.
