# K3: A run resumed in silence under a build with other arithmetic

**How it showed.** An int8 run of an earlier build resumed, and ended with another hash than a whole run's.

**Cause.** Nothing recorded how a build computes.

**Fix.** `train` trains the job for four steps on a fixed graph of 96 vertices, and records the weights' hash in the assignment. A built-in model
is shrunk, a small model of the user's is tried itself, and a large one has a stand-in with its precision and optimizer. Another hash is
refused, also by `verify --recompute`, which would otherwise mark sound epochs as wrong. A run with no hash resumes with a warning.
An agent of another build makes the same trial before it takes up a run that is on its disk.

**Not covered.** A change that only large or odd data shows, an operator that only a large custom model uses, and an agent of another
build that joins with an empty disk, or cannot read the initial weights of a custom model.

**Tests.** The last three of `test_foreign_runs.py`. They change the recorded hash, and do not use a second build.
But for the agent's, they were run against the earlier build, and did not pass.

**Cost.** One tiny import and training at each start.
