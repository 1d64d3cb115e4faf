# The doubt of -999 refused sound tables

- **Found by** the testing of import's fixes.
- **How it showed.** A `-99` outside the splits was refused, and the advice for `-999.0` led to the same refusal.
- **Cause.** The check saw every row, and printed the number while the option compares text.
- **Fix.** It skips rows whose split is empty, and quotes the table's spelling.
- **Test.** `test_the_doubt_of_nines_can_be_settled` in `tests/test_tables_from_other_writers.py`.
