# An old disk from when etcd had one member ran a second etcd

**It stays open** for a machine that none of the newcomers calls in its first 5 s.

**Found by** the testing of the last fixes for notices and etcd, 6 times of 8.

**How it showed.** a and b left with notice, so etcd shrank to c, and an image of c's disk was taken. d, e and f joined and trained on. c crashed, and came back from the image.
It elected itself beside the real coordinator, and stayed at its old epoch for good. Machines that joined through it were lost to the run. No lost epoch or older answer was seen.

**Cause.** A member starts from its disk if none that it remembers has a quorum, and most of their hosts are there. With one voter that holds at once.

**Fix.** Such a member waits until its agent is 5 s old. Agents that hear no `train` call the address through which they joined twice a second, and say where their members listen. The restarted machine now asks those too,
finds their quorum, and joins it like any other that comes back. With `train` attached, it learns the same from that.

**Why the rest stays.** The last machine must go on by itself after a plain restart, and [its old disk looks the same](last-machine-takes-etcd.md). Giving way to the other etcd later was weighed.
Both have one cluster id and each lacks the other's members, so neither can tell for sure which is the later, and both might give way.

**Cost.** The last machine's etcd is back 5 s later after a restart. Runs that began with one member do not wait, and so are not covered.

**Tests.** `test_the_last_machine_runs_no_second_etcd_beside_those_that_have_joined_it` in `tests/test_old_members.py`, seen to fail before. `test_nor_if_their_calls_come_late` is expected to fail.
