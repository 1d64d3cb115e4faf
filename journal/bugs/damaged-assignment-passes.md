# B12: A damaged `assignment.json` passed for no job, or for another

**How it showed.** One flipped bit in the file changed predictions with exit code 0. An unreadable file let a changed job go on
from the old job's weights (`saving/unchecked_assignment_file.py`).

**Cause.** The run folder's JSON files had no checksum, and `RunFolder::read` turned every error into "no such file".

**Fix.** Every such file ends with 64 bits of its SHA-256, written as a line of tabs and spaces, so it stays plain JSON of the same
shape for Python, `jq` and older builds. Each file that the run depends on has a second copy, `.NAME.spare`, written first. `read` gives
the file, or else the spare, or else an error that names the file. The assignment is also rebuilt from emulated machines' own copies.

**Tests.** `sealed_json`'s unit test flips every bit and cuts at every byte. `test_small_files.py` fails without the fix (seen).

**Cost.** Four syncs instead of two for each write of such a file, which happens when a plan is issued.

**Tried again.** A file that was cut short of its checksum was trusted, and so was any later damage to it. Its spare now shows that it had one, and
is read instead (`test_a_file_that_is_cut_short_of_its_checksum_is_not_believed`). Python reads the spare first.

**The rest.** A file that a tool had rewritten passed for an older build's. Only a build that writes checksums writes spares, so beside a spare a file without a checksum is now
damaged, and the spare is read. So is a spare without one, and a missing file is read from its spare too. Older runs have no spares, and are read as before.
`test_a_file_that_is_rewritten_without_its_checksum_is_not_believed` and `test_a_rewritten_assignment_changes_no_prediction_and_lets_no_other_job_in` fail without the fix (seen).

**One edit is still taken up, with a warning:** another optimizer in `assignment.json`, by `verify --recompute`, or by a `train` whose job file states the same and sets `recompute_every`.
That is how `known/wrong_epoch_is_served.py` and `saving/status_finished_too_early.py` make a wrong epoch, and without it neither could judge. The first marks a sound epoch as wrong, and the second
trains on with the edit, whether or not a check falls due. `RunFolder::as_edited` can go when no reproduction needs it. The tests forge the checksum instead.

**Tried again.** A file that was cut short of its checksum and had one flipped bit passed for such an edit. Damage keeps the text's length, so a text as long as its spare's is now no edit
(`test_no_damage_to_the_assignment_passes_for_an_edit`, seen to fail before). A flip in a file that a tool has reformatted is byte for byte what those scripts write, so it stays a known issue,
and a test shows the way back. Runs of e483d90 resume and export, also with every checksum and spare taken away.

**Closed.** No checksum can tell that flip from an edit, as they are the same bytes. A second witness can, and the scripts have one: they change the job file too. `train` already asked for that.
It now notes where the job file is, in `job_file.json`, and `verify --recompute` takes an edit up only if that file states the same optimizer. The rule about lengths is gone.
`test_a_bit_that_flips_in_a_reformatted_assignment_marks_no_epoch_as_wrong` and `test_an_edit_of_one_file_alone_marks_no_epoch_as_wrong` fail without the fix (seen).
The test of the way back now edits both files. The cost is one more small file.

**Tried again.** `verify --recompute` read the job file even with no edit, and so hung if that file's disk did. It now reads it only after an edit. `test_a_job_file_that_hangs_holds_no_check_up` fails without that (seen).
Also, a run that an edit had marked under the build before had lost its way back, as it has no `job_file.json`. An edit back to what the run's own `job.json` states now counts too.
The test of the way back again undoes only `assignment.json`. A run of that build failed so without the fix (seen).

**Deleted.** The exception is gone, and `job_file.json` with it. An edit is damage, whatever the job file says. `test_an_edit_of_both_files_marks_no_epoch_as_wrong` now passes.
