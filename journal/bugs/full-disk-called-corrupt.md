# N8: `verify` called a commit log corrupt whose disk was only full

**How it showed.** Once in the third check, on a machine whose only fault was a full disk.

**Cause.** Read from the code, as the file was not kept. A full disk cuts an append short, and refuses the new file that would mend it. A survey did not tell half a last line from a bad one.

**Fix.** It now does (`Contents::commit_log_cut_short`). `verify` says that the write was cut short, and exits 1. A bad line is still corrupt, and so is a file that ends before a record
that lies beside a copy, since that one had been synced.

**Test.** `test_a_commit_log_that_a_full_disk_cut_short_is_not_corrupt` in `test_verify_words.py`, which writes the half line itself. It fails without the fix (seen).

**Cost.** One more field in an agent's answer, which may be absent. Damage to a file's last newline is told as a write cut short, unless that record lies beside a copy.
