# E5: Every node panicked on a row that was longer than a frame

In `plans/wide_normalizers_panic.py` a vertex has 78,000 normalizers. `deliver` put whole rows in a frame, had room for none, and divided by that.

Frames now carry the rows' words as one stream, and may begin and end within a row. The same bytes travel.
`tests/test_budgets.py` holds that job to the reference's bits on two partitions, and failed on the old build.
