# F6: A finished draft and a scratch folder were open to others

**How it showed.** By watching all that other users could read while a run trained, was checked, exported and predicted.

**Cause.** A draft got its file's permissions just before its name, so a crash between the two left readable weights under a hidden name. The folder in which `train` tries its arithmetic
followed the umask.

**Fix.** A draft is renamed first, and that folder is private. The file that the user names still follows the umask, as `test_an_export_is_as_readable_as_any_other_file` requires.

**Test.** `test_only_what_the_user_names_follows_the_umask`. It failed without the fix. It watches, so it can miss a short moment, but never sees one that is not there.

**Cost.** Another user who shares a run's folder may find a file closed for an instant after it was replaced.

**Tried again.** By reading. A crash between the rename and the change of mode leaves that file closed to others until its owner opens it, since a replacement keeps a closed file closed. That errs on the safe side, and stays.
