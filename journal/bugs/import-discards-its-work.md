# An import threw its work away after passing faults

**Found by** a model, testing import.

**How it showed.** 40 s of 503, a slow or killed completion of an upload, or SIGTERM deleted all results. Once a bucket had expired the uploads, every resume failed.

**Cause.** A bucket's outage was bad input, the attempt ended before its uploads were completed, SIGTERM was Ctrl-C, and the uploads' ids were kept for good.

**Fix.** Work goes only after publishing, on damage, on a mistake in the source, or on Ctrl-C of an import that is not shared. Uploads that are gone are begun anew, as are those whose parts have other tags. Since results now outlive the final sync, a disk may write some that it was spared before.

**Cost.** A failed import leaves its work on the disk until it is resumed or removed.

**Test.** `tests/test_import_buckets.py::test_a_shared_import_resumes_from_its_last_moments_though_uploads_expire`, `test_the_work_outlives_an_outage_of_the_source` and `tests/test_import_destinations.py::test_a_terminated_import_resumes_though_its_parent_was_made_since`
