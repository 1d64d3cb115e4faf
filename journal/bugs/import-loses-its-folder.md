# An import lost its folder, or could not publish from it

**Found by** a model, testing import.

**How it showed.** Once `data/` was made, workers and the same command no longer found an import to `data/big`. An import to a mount point failed at its last step.

**Cause.** The hidden folder lay in whichever ancestor existed, and nothing looked for a mount point.

**Fix.** The parent is made first, and removed again if the import leaves nothing. A mount point is refused at once. The lock is now on a file, which NFS shares among hosts as it does not a folder's.

**Cost.** A mount point is refused as a dataset's place.

**Test.** `tests/test_import_destinations.py::test_a_terminated_import_resumes_though_its_parent_was_made_since` and `test_a_mount_point_is_refused_at_once`
