# A spare got no tiles once the bucket had lost them

**Found by** a model, in the [large run](../large-run.md).

**How it showed.** A lost machine had the only copy of part of the bucket, so its spare could not load, and the run stayed stalled.

**Cause.** Spare tiles were off for a bucket, which was taken to outlive any machine.

**Fix.** Unless `spare_tiles` is set, machines keep a bucket's spare tiles in the room that the plan leaves on their disks. Counting them in the plan would refuse stored runs that only just fit.

**Test.** `tests/test_supply.py::test_a_machine_is_replaced_though_the_bucket_has_lost_its_tiles`

**Cost.** The cache doubles where it can, and each partition crosses the network once more, between machines. A machine without the room keeps none, unless `spare_tiles = true` has the plan make it.
