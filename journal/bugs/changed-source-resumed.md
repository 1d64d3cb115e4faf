# A resumed import missed that its source had changed

**Found by** a model, testing import.

**How it showed.** Features that were edited through a memory map kept their old values. A folder that was swapped and swapped back left the other's rows.

**Cause.** A write to a dirty mapped page, or to any in tmpfs, changes no time. Tasks opened files by name, and only the start and the end compared the listing.

**Fix.** The source's files are synced before they are stamped, and hashed if they lie in tmpfs. Each file that is opened is held to the first listing. The cost is that a freshly written source is flushed first.

**Test.** `tests/test_import_destinations.py::test_an_edit_through_a_mapping_is_not_missed` and `test_a_table_that_was_swapped_for_a_while_leaves_no_rows`
