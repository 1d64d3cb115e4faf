# Import's refusals named the wrong cause

**Found by** a model, testing tables.

**How it showed.** Import refused its own drawn split for a rare type's number, a tar archive for a missing column, and Zstandard with a skippable frame as no text.

**Cause.** A rule for the user's own numbers was applied to import's, and two signatures were unknown.

**Fix.** In a drawn split, a type that no training pair has is warned of by name. A tar archive is refused as one, and the skippable frame is skipped.

**Test.** `tests/test_tables_in_doubt.py::test_a_type_that_is_drawn_only_for_test_is_warned_of_by_name` and `test_a_tar_archive_is_named_and_a_skippable_frame_is_skipped`
