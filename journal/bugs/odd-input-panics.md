# E8, G9: Forged rows, huge widths and short objects caused panics

**Showed** in `security/odd_input_panics.py` and `splits/bucket_object_cut_short.py`. **Causes:** rows and pairs were
checked by CRC but not by range; sizes wrapped; and a bucket's answer was taken to be as long as asked. A bucket's cache
was trusted whoever had written it before it became private.

**Fix:** every number that is used as an index is checked as it is read. `hidden_channels` and the count of weights are
bounded. A command compares each object's length before it starts, and every range is checked. A pipe in a dataset is
refused, and a cached copy with a stranger's file in it is dropped.

**Tests:** the later ones in `tests/test_planted_data.py`, which fail without the fixes. **Cost:** a few comparisons a
row, and one request for each file of a bucket.
