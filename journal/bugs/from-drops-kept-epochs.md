# `--from` left kept epochs out

**Found by** the testing of the operator's tools.

**How it showed.** On a disk that was briefly full, the new run lacked 20 of 30 kept epochs, and nothing said so.

**Cause.** Any failed copy was taken for an epoch that is no longer kept.

**Fix.** Only an epoch that every holder is known to lack, or that is corrupt everywhere, is left out, by name, and older ones are still copied. Any other error fails the command, and the same command begins again.

**Cost.** A passing error of a disk fails `--from`, which must then be typed again.

**Test.** `test_identity.py::test_from_takes_all_kept_epochs_or_has_not_begun`.
