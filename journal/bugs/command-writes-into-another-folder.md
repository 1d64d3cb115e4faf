# A command that had lost its folder wrote into another

**Found by** the testing of a newcomer's first steps, and a lead from reading the code.

**How it showed.** A suspended `train` filed its job in a new run of the same path, whose predictions then changed. A run that was renamed while it trained called its epochs lost.

**Cause.** The lock went with the folder, and all writes went by path.

**Fix.** A command that locks a folder keeps it open, as does an emulated agent, and writes through that handle. Comparing inodes before each write was rejected, as a process can be suspended between the two. `train` and its emulated agents also end as soon as the path names anything else.

**Cost.** Moving the folder of a run that trains ends its `train`.

**Test.** `held.rs`, and `test_identity.py::test_a_suspended_train_leaves_a_new_run_of_the_same_path_alone`.
