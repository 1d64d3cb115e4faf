# D18: `train` ended if a machine was lost while it was measured

**Shown by** `splits/machine_lost_while_measured.py`.

**Cause.** The machines were measured once, and one of them was asked once for its assignment.

**Fix.** Both are tried until they succeed, on another thread. The machines that have failed most often give way to spares.

**Test.** `test_hindered_train.py::test_a_machine_that_is_lost_before_it_is_measured_gives_way_to_a_spare`, which fails without the fix.

**Cost.** A machine that can never be measured, with no spare, makes the command wait and say why, where it used to end.

**Tried again.** With 600 kbit/s for all connections together, measuring outlasts its 40 s and is blamed on the disk. Before the fix, etcd got no quorum on that link.
