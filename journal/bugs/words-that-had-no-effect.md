# A mistyped `--gone` or `listen` had no effect, and two runs had the same metrics

**Found by** the newcomer's testing.

**How it showed.** `--gone m7` was accepted in a run that never had such a machine, and `listen = "somewhere"` with no launcher. The metrics of `a/seed0` and `b/seed0` had the same labels.

**Cause.** Nothing looked the names up, `listen` was read only where it is used, and the only label was the folder's last name.

**Fix.** A name is refused unless the folder or the machines know it. Addresses pass, since Ray's former hosts may be listed only on each other's disks. `listen` must have a port with any launcher.

**Tried and undone.** A second label with the folder's path told the metrics apart, but broke scripts that read them as the last release documents. Nor can `run` be lengthened only where two collide,
since each report sees one run. `test_runs_of_one_name_are_told_apart_in_the_metrics` is expected to fail.

**Not changed.** A sound `sbatch`, `scratch` or `listen` with no launcher gives a warning and trains. The results are right, and users drop `launcher` to try a cluster's job at home, which the last release allowed.

**Cost.** Scripts with such a name or such a `listen` are refused.

**Test.** `test_a_name_that_no_machine_had_is_not_given_up` and `test_a_senseless_listen_is_refused_with_any_launcher` in `tests/test_true_answers.py`
