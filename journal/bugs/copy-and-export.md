# A trained copy or an export was not the module

**Found by** the testing of tracing, the testing of a study's workflow, and the later testing of models.

**How it showed.** `to_pyg().decode` scored each pair twice. The copy crashed on sparse features, lacked reverses that import had added by type, and was never checked if a kind had an embedding. The export of shared weights did not load.

**Cause.** A method was judged by its arguments' names alone. Normalising assumed dense rows. A graph with fewer edges than the run's was taken for another. The piece kept the real graph's rows of a table. Only one name of each tensor was recorded.

**Fix.** A method that is named as a decoder is tried as one. Sparse rows are normalised in their own layout. The copy refuses what may be the run's graph if it cannot tell its reverses. A model lists `aliases`, which an export repeats.

**Cost.** An export has a shared weight once for each of its names, so it can be larger. The copy refuses some graphs that it took.

**Test.** `tests/oracle/test_trained_answers.py`. `tests/oracle/test_training_loops.py`.
