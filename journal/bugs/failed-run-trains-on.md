# A failed run trained on, and commands then went back

**Found by** the testing of backups and upgrades, after agents were restarted in turn.

**How it showed.** A node crashed five times, so the run failed at epoch 2 and `train` ended. Once their agents were restarted, the
machines trained on by themselves, while `status` said "stopped" with a rising epoch. With the machines off, `status` and `export` gave
epoch 2 as the latest, with exit code 0.

**Cause.** A failure lived only in the memory of the coordinator and the agents. Their assignment still said to train. The run's folder
recorded that the machines had stopped, and so passed for having every epoch.

**Fix.** After a failure, `train` gives machines that outlive it an assignment to rest, as it does after Ctrl-C. The folder records an
end only once all have that. Their own word is enough, since a coordinator never declares a rest complete while the latest epoch is lost.

A folder that f70ca5ab left after a failure no longer passes for whole, unless its machines were dismissed or the run diverged, which
it would do again. **Cost:** while the machines of such a run are off, `status` exits with 1, `export` needs `--epoch`, and `--from` is
refused until `stratum train` has settled the run.

**Tests.** `tests/test_failed_runs.py`.
