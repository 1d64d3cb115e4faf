# B12: A damaged `assignment.json` passed for no job, or for another

**How it showed.** One flipped bit in the file changed predictions with exit code 0. An unreadable file let a changed job go on
from the old job's weights (`saving/unchecked_assignment_file.py`).

**Cause.** The run folder's JSON files had no checksum, and `RunFolder::read` turned every error into "no such file".

**Fix.** Every such file ends with 64 bits of its SHA-256, written as a line of tabs and spaces, so it stays plain JSON of the same
shape for Python, `jq` and older builds. Each file that the run depends on has a second copy, `.NAME.spare`, written first. `read` gives
the file, or else the spare, or else an error that names the file. The assignment is also rebuilt from emulated machines' own copies.
A file with no checksum is an older build's, or was rewritten by a JSON tool, and is taken on trust until it is next written.

**Tests.** `sealed_json`'s unit test flips every bit and cuts at every byte. `test_small_files.py` fails without the fix (seen).

**Cost.** Four syncs instead of two for each write of such a file, which happens when a plan is issued.

**Tried again.** A file that was cut short of its checksum was trusted, and so was any later damage to it. Its spare now shows that it had one, and
is read instead (`test_a_file_that_is_cut_short_of_its_checksum_is_not_believed`). Python reads the spare first. A file that a tool has rewritten is still trusted, and has a test that
is expected to fail. Distrusting it is one line, but forging `assignment.json` is how `test_recompute.py` and `known/wrong_epoch_is_served.py` make a wrong epoch.
