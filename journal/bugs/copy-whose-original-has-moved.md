# A copy whose original had moved took that one's later epochs in place of its own

**Found by** the testing of Ray and Slurm, and of [the first fix](copy-meets-the-originals-stores.md).

**How it showed.** A run was copied at epoch 6, trained on to 12, and moved. After a `predict` on the copy, that had epoch 12, and its own were pruned.

**Cause.** A copy was known only by its original, with the same credentials, in the place that its job names. Without that it passed for an old image, which must catch up with the machines.

**Fix.** The machines are the witness, since their assignment names the folder that issued it. A folder that should have all of its run is refused if they have later epochs for a folder in another place
(`crates/cluster/src/copies.rs`). That also shields an original from a copy that went first. Under Slurm each agent looks before it merges its store with its mirror, which is where the harm was done.
Under Ray the command looks before it issues anything, and so it does for a moved folder with agents that were started by hand.

**Test.** `tests/schedulers/copies.py`, under both schedulers. It also takes both ways on that the refusal names, and moves a folder.

**Not chosen.**

- New credentials for any folder in a new place. A run that is brought back from a snapshot to another path would silently train saved epochs again, and every move would leave its stores behind in `scratch`.
- Refusing any folder with a new inode. A move to another file system is that too, and must work.

**What is the run itself.** A copy that is put in the very place of its original is an old image. One that was made while Ray's machines trained has no epochs of its own to rely on, and has the bytes of a
detached run's folder that was moved. Both catch up with the machines, as they must.

**Cost.** Nothing for a folder that has not moved, but for one more question to a Ray machine. A moved one reads its log, and under Ray waits for all its machines, for at most 20 s.
