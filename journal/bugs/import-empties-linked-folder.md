# A15: Import emptied whatever folder a planted link named

**Showed** in `security/import_empties_a_linked_folder.py`. **Cause:** `.NAME.importing` was made with `create_dir_all`,
used by name, and emptied of everything.

**Fix:** it is opened without following a link, its owner is checked on the handle, and it is then used only through
that handle. Only what an import writes is removed from it, since a stranger may also rename one of the user's own
folders to that name. A sibling went too: another user's link as the destination had a dataset elsewhere replaced.

**Tests:** the first two in `tests/test_planted_data.py`, which fail without the fix. **Cost:** a planted name refuses
the import until it is removed, and import needs `/proc`.

**Tried again.** The fix was read for ways round it, and its script was run again. None was found.
