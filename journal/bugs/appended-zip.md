# An appended zip archive kept only its last chunk

- **Found by** the testing of import's fixes.
- **How it showed.** A table that pandas wrote to a zip archive in three chunks gave a third of its edges, in silence. Two calls of `np.savez` on one open file gave the last graph.
- **Cause.** The zip library lists one member for each name, and only those of the last archive.
- **Fix.** An archive is refused unless a listed member begins at its first byte.
- **Cost.** A new refusal: such an archive must be written again in one piece.
- **Test.** `test_an_appended_archive_is_refused` in `tests/test_tables_from_other_writers.py`.
