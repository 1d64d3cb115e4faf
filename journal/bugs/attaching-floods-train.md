# Attaching to 128 machines flooded `train`

**Found by** the stress testing.

**How it showed.** With records that named 128 holders, a `train` that attached took up to 10 GB, and blamed healthy machines. A new coordinator was flooded likewise.

**Cause.** Every machine sent 256 records in every heartbeat to a listener that lagged, and the queue of statuses had no bound.

**Fix.** All machines together send about 512 records, and each at least four. A coordinator asks two machines for whole pages, and `train` reads them from a disk as before. Its queue drops statuses beyond 4,096.

**Cost.** A listener that lags gets fewer records from each heartbeat, so it needs more of them, or a read from a disk, to catch up.

**Test.** `a_new_listener_gets_the_records_a_few_times_and_not_from_every_machine` in `crates/protocol/tests/bounds.rs`.

After Ctrl-C on 128 machines, a coordinator had been restarted every 5 s for minutes. By reading, that was the same flood, which the test bounds. It was not tried again at that size.
