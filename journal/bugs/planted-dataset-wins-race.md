# F2: Another user could race a forged dataset into a run

**Showed** in `security/planted_dataset_wins_a_race.py`. **Cause:** the path was checked, which passes while nothing is
there, and then opened. The manifest and index were also read again by name.

**Fix:** `private::open_not_planted` opens each step from the one before and checks the handle, for every file. A
`Dataset` keeps all its files open and never goes back to their names. Folders that a group may write now count as
public too, which is part of K29.

**Test:** `crates/graph/tests/planted.rs`. It calls the new function, so it was not run without the fix. **Cost:** a
colleague's dataset in a group's folder is served by `stratum train`, and not read by the machines themselves.

**Tried again.** The fix was read for ways round it, and its script was run again. None was found.
