# C15: `from_ogb` dropped weights and features

**Showed** in `typed/ogb_folders.py`. **Cause:** it opened the files that it knew and never looked at the rest.

**Fix:** it lists the folder and strikes off what it uses, so whatever is left is named in a warning. It uses weights,
features of edges and of each kind, and `data.npz`. A broken folder is a `BadInputError`.

**Tests:** `test_an_ogbl_folder_is_used_whole` and `test_an_ogbn_folder_is_used_whole`, which fail without the fix. They
use made-up folders, not downloads. **Cost:** such folders import to another fingerprint.

**Tried again.** Weights in the split's file, an own list of edges in another order, years, relations, and labels with NaN. Each was used or named in
a warning. The folders were made up again.
