# Under Ray, `export` doubted the latest epoch and named no host

**Found by** the record of clients' requests, seeds 100107 and 100119.

**How it showed.** Ray had moved all machines to new hosts. `export` rightly refused, and said only that hosts which Ray had taken might have later epochs. The manual says that it names them.

**Cause.** The message left out the list that the doubt was drawn from.

**Fix.** It names the hosts that the run has had (`crates/archive/src/lib.rs`). `export` still does not search them for a latest epoch, which the manual now says.

**Cost.** None.

**Test.** `tests/schedulers/test_ray_former_hosts.py`, where the later hosts stay away.
