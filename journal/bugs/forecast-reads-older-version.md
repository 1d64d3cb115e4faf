# C28: A forecast read a version beyond the staleness

**Showed** in `typed/forecast_reads_older_version.py`. **Cause:** batch t trained on a forecast from versions t - k and
t - k - 1.

**Fix:** with `predict_weights` the pipeline's delay is k - 1, so the older version is k old, and `staleness_seen`
counts it. The job file is translated as it is parsed. Stored jobs hold the delay, as they always did, so older runs
export and predict unchanged. Forecasting from the optimizer's moments was rejected: for Adam that is the same number
under another name.

**Test:** `test_a_forecast_reads_no_version_beyond_the_staleness`. It fails without the fix. The torch loop in
`tests/oracle/loop.py` had the old formula, and now has the new one. **Cost:** one batch fewer in flight for the same
`staleness`. An older run is refused until its `staleness` is raised by 1, and then goes on with the same bits.

**Tried again.** With staleness 0, 1 and 2 on two stages, `staleness_seen` was 0, 0 and 2. At 1 there is no room for a forecast, and the bits are those of 0.
