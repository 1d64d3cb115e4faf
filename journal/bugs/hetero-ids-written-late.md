# C13: A `HeteroData`'s dataset appeared before its ids

**Showed** in `data/hetero_ids_written_late.py`. **Cause:** Python wrote them after import had published the folder.

**Fix:** import takes all names from the source folder, in `.names/`, and lists them as for C9. **Test:**
`test_a_hetero_datas_names_appear_with_it`. It fails without the fix. **Cost:** none.

**Tried again.** By reading, and with `HeteroData`s that have numbers as ids, an empty kind or an empty type. It held.
