# A killed `from_arrays` left a hidden copy of its arrays

**Found by** a model, testing import.

**How it showed.** A folder as large as the source stayed beside the dataset for good.

**Cause.** Each import saved its arrays under a new random name, and nothing removed an earlier one.

**Fix.** The folder is named for its dataset and locked. The next import of that dataset removes those whose lock is free.

**Test.** `tests/test_import_destinations.py::test_the_arrays_of_a_killed_python_go_with_its_next_import`
