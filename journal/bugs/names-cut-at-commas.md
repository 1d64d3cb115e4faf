# Listed names were cut at their commas, and escaped quotes garbled ids

**Found by** a model, running a study as a user would.

**How it showed.** `['transcription, DNA-templated']` gave two labels, and a cell from `[2Fe-2S]` to `[GO:0005829]` lost its outer brackets. An id with `\"` kept stray marks.

**Cause.** Lists were split at every separator, any outer brackets were taken for a pair, and the CSV reader accepts text after a closing quote.

**Fix.** `source/lists.rs` respects quotes and matches brackets. Text after `\"` is refused, and `--quotes escaped` reads it.

**Cost.** Such a table gives other labels than before, and one with `\"` needs `--quotes escaped`.

**Test.** `tests/test_tables_in_doubt.py::test_listed_names_keep_their_commas_and_brackets` and `test_quotes_after_a_backslash_garble_no_id`
