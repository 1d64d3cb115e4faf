# Workers that left a finished run were taken for the other side of a cut

**Found by** the testing that records clients' requests over a run's whole life.

**How it showed.** After a run had finished, its workers were replaced with notice, and exited with 0. With more `epochs`, `train`
stalled: they "do not answer, and are enough to be training this run beyond a cut".

**Cause.** A run that has ended gets a new etcd, which waits until too few of the last workers are silent to be training under another.
Nothing told the command that they had been let go.

**Fix.** The coordinator names the machines that have left with notice, in the run's state and in etcd, until they are heard again.
`train` does not wait for those after a run has finished or been stopped. `departed` could not serve, as it also has machines that
are merely silent.

**Cost.** Leavers count like the spares of an ended run, which were never waited for. If enough of them are started again beyond a
cut, and a copy of the credentials trains them there, the run's own folder does not notice.

**Test.** `tests/test_notices_after_the_end.py`.

**Tried for `--new-etcd`, and not done.** There, machines that left with notice still count among the silent, so a run that has been through many must name them with `--gone`.
But a notice also comes before every restart, and a run that trains takes such a machine back unasked. In `a_leaver_may_be_back_beyond_a_cut_and_so_counts_against_a_new_etcd`
(`crates/simulation/tests/leavers.rs`) a leaver returns beyond a cut, and that side saves with it. Leaving it out of the count would found a second etcd beside that. The refusal gives the whole command.
