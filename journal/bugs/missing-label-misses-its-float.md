# `--missing-label 999` missed `999.0`

**Found by** a model, testing import and buckets.

**How it showed.** The marks were trained on, with no word.

**Cause.** Only text was compared, and nobody looked whether a mark was met.

**Fix.** A whole number matches its float, but not among the codes of `--task classes`, where the first fix took the class `999.0` too. A mark that no cell has is warned of.

**Cost.** Such a source gives another dataset than before.

**Test.** `tests/test_tables_from_other_writers.py::test_a_missing_label_is_found_as_a_float_too_or_is_warned_of`
