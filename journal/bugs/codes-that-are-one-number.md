# Codes that are one number became one class

**Found by** a model, from reading [the tasks that list labels](../import-on-all-threads.md), and shown with `stratum import`.

**How it showed.** A CSV file had 100 rows each of the codes `250`, `250.0` and `250.1`, in turn, and was imported with `--task classes`. No build warned.

| rows of `250.0` that got the class `250` | b704d41e | 546b66be | now |
|---|---|---|---|
| of 100 | 1 | 100 | 0 |

**Cause.** Labels are numbers until the first fraction, which makes names of them all. The earlier labels then took the first spelling of their number. In b704d41e that harmed only the rows before the fraction.
A task gives a text's first label to all its later rows, so the harm spread to the end of the task, and depended on how the table was cut into parts.

**Fix.** An earlier label keeps its own spelling. Having a task forget its texts at its first fraction would have given b704d41e's fingerprint, with its wrong rows. Such a table now has another fingerprint,
so import does not replace its earlier dataset unasked.

**Test.** `tests/test_import_vertices.py::test_codes_that_are_one_number_stay_apart_wherever_the_first_fraction_is`.
