# A17: `job.save` replaced the user's weights

**How it showed.** `job.save("x.toml")` wrote initial weights over an exported `x.safetensors`.

**Cause.** `TracedModel.table` wrote two files beside the job file, whatever was there.

**Fix.** The weights go to `NAME.initial.safetensors`, which no export is likely to be called. Either file takes the
first name that is free or has the same bytes. A mark inside the file was ruled out: a run knows its initial weights by
the file's checksum, so earlier runs would not have resumed.

**Test.** `tests/oracle/test_trained_copy.py::test_saving_a_job_replaces_no_other_file`, seen to fail without the fix.

**Cost.** Saving different modules under one name leaves the earlier files there.

**Tried again.** Files of the user's under the old name and both new ones, and a link under the next, were all left as they were.
