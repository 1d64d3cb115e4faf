# The check against torch took minutes on a busy host

**Showed** as the examples of `docs/models.md` not ending within 300 s on 32 cores with a load of about 250. Each job took over two minutes to start.
With `OMP_NUM_THREADS=1` the whole page took 26 s.

**Cause:** the check does many small operations, and at each all of torch's threads spun for those that had no core.

**Fix:** it runs on one thread, and gives the user's number back. **Test:** `tests/oracle/test_guard_threads.py`. It was not run without the fix.

**Cost:** not measured on an idle host, where a very wide module is checked more slowly.
