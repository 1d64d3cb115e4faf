# `status` could not tell how a backup stood

**Found by** earlier testing; they were known issues.

**How it showed.** It overstated the lag while `train` attached, did not know it after a power cut or through `--join`, and called a healthy run `stalled` when asked of its backup.

**Cause.** It only repeated a file that the last keeper had left, and had no state for not knowing.

**Fix.** Without a keeper at work it reads the backup, for at most 3 s. `train` removes the old file as it attaches. A backup calls an unfinished run `unknown`. The first version counted every epoch as lacking once a restored run had taken the backup over. The audit caught that, and the lag is then not known.

**Cost.** `status` can take 3 s longer, and scripts see the state `unknown` of a backup where they saw `stalled`.

**Test.** `test_backup.py::test_the_lag_is_known_though_a_power_cut_has_emptied_the_word_of_it`, and `test_backup_damage.py::test_a_backup_does_not_call_its_run_stalled`.
