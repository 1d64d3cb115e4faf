# F7: Idle connections took the live page and the metrics away

**How it showed.** 1,100 silent connections used up the descriptors of `report --serve` (`security/idle_connections_blind_the_report.py`).

**Cause.** Nothing bounded the connections that had not shown the token.

**Fix.** There are at most 256 of them, and each newcomer pushes the oldest out. One that has shown the token is never pushed out.

**Test.** `test_idle_connections_do_not_take_the_metrics_away` in `tests/test_strangers.py`.

**Cost.** A second descriptor for each connection, until it shows the token.

**Tried again.** The fix was read for ways round it, and its script was run again. None was found.
