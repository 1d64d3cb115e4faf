# K3: A run resumed in silence under a build with other arithmetic

**How it showed.** An int8 run of an earlier build resumed, and ended with another hash than a whole run's.

**Cause.** Nothing recorded how a build computes.

**Fix.** `train` trains the job for four steps on a fixed graph of 96 vertices, and records the weights' hash in the assignment. A built-in model
is shrunk, a small model of the user's is tried itself, and a large one has a stand-in with its precision and optimizer. Another hash is
refused, also by `verify --recompute`, which would otherwise mark sound epochs as wrong. A run with no hash resumes with a warning, or is refused as told below.
An agent of another build makes the same trial before it takes up a run that is on its disk.

**Not covered.** A change that only large or odd data shows. [Large models](trial-misses-large-models.md) were covered later.

**Tests.** Those about arithmetic in `test_foreign_runs.py`. They change the recorded hash, and do not use a second build.
But for the agent's, they were run against the earlier build, and did not pass.

**Cost.** One tiny import and training at each start.

**Tried again.** Five ways past the check were found, and closed.

- A run of c4cd5c8 whose bits have changed resumed with a warning, and a recomputation would have marked its sound epochs as wrong. It is now refused if its
  traced model has one of the operations that changed (`oracle/test_earlier_bits.py`). That refuses some runs whose bits would have stayed.
  Of 201 jobs that c4cd5c8 saved (67 modules, in float32, in int8 and under Muon), 30 get other bits now, and all 30 were refused.
- An agent of another build with an empty disk was not checked. It now files the assignment and restarts, and its supervisor makes the trial first.
- Two builds of one size passed for the same. The program is now hashed, once in each process that compares.
- After an upgrade in place, a node or agent that was restarted ran the new program, unchecked. A child now runs its parent's program.
- An agent could not try a traced model, as it lacks the file of initial weights. The trial now draws its own (`test_earlier_bits.py`, seen to fail).

The last two tests of `test_foreign_runs.py` show the second and the fourth. Without the fixes, the fourth's test and the first's failed (seen), and the second's waited for the check until it was ended.
