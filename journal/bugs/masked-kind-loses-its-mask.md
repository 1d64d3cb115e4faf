# A `HeteroData`'s masked array lost its mask

**Found by** a model, testing import and buckets.

**How it showed.** The values under the mask were imported as features, with no word.

**Cause.** Masks were refused as arrays were saved, and a kind's arrays are converted before that.

**Fix.** The conversion refuses them too.

**Cost.** A new refusal: the masked values must be filled first.

**Test.** `tests/oracle/test_rivals.py::test_a_kinds_masked_features_are_refused`
