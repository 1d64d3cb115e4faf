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
