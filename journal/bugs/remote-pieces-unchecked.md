# Bytes on their way from and to a bucket were not checked

**Found by** a model, testing import and buckets.

**How it showed.** A byte that changed in a downloaded piece became another id. One that changed in a staged file was uploaded, and the dataset confirmed. An object that was overwritten and rolled back left the other version's edges in a resumed import.

**Cause.** Libraries read the downloads as plain files, the upload read its files again after their last check, and requests named no version.

**Fix.** Downloads lie in scratch files with checksums, which the libraries read through `source/pieces.rs`. A file's checksum is compared as its last piece is read, before it can appear. Each request has the listed tag, or else the listed time.

**Cost.** Downloads and uploads are checksummed once more, and a source that is overwritten meanwhile ends the import.

**Test.** `tests/test_import_buckets.py::test_a_downloaded_piece_that_rots_in_scratch_is_not_imported`, the test before it, and `test_a_file_that_rots_before_its_upload_completes_no_dataset`
