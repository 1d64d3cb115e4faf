# F3, G8: A downloaded `ogbl-*` folder could forge Python objects

**Showed** in `security/ogb_split_forges_objects.py`. **Cause:** the unpickler could call `np.ndarray` with any
arguments, and torch before 2.6 was allowed.

**Fix:** the file gets stand-ins for numpy's classes, which make only arrays of numbers or text, and nothing that the
process has allowed elsewhere. The extra requires torch 2.6, and the loader checks that itself.

**Test:** `test_an_ogbl_folder_cannot_forge_objects`. It fails without the fix. `test_no_torch_that_loads_unsafely_is_given_an_ogbl_folder`
has torch claim to be 2.5.1. **Cost:**
torch 2.4 and 2.5.
