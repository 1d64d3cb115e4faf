# C14: Parquet checksums were ignored, and `--memory` passed in silence

**Showed** in `security/parquet_checksums_are_ignored.py` and `known/import_limits.py`. **Causes:** `parquet` was built
without `crc`; and the bytes for each vertex were held only against `ulimit -v`.

**Fix:** the feature is on. `--memory` sizes threads and buffers and is no cap, so refusing would stop large imports
that work with the default. Import says before the slow work how much it may need.

**Tests:** `test_a_parquet_page_that_fails_its_checksum_is_refused` and
`test_vertices_that_outgrow_the_memory_are_told_of`, which fail without the fix. **Cost:** a CRC of each page.

**The rest: `--memory` is a cap.** The warning was no fix. A `--memory` that the user gives is now kept: buffers shrink to what the
vertices leave, and a graph that leaves nothing is refused before the slow work, with the figure that would do. Tables are
refused at the row where that becomes plain. The default is no cap, so large imports that never named one still work.
Keeping the vertices' arrays on disk was not tried: mapped pages count as resident too, and clustering reads them at random.

Nine kinds of source with about a million vertices, each given the least that was accepted, peaked at 67 to 89% of it. That margin is the
**cost**: a cap that would just have done is refused. **Test:** `test_import_fits_its_memory_or_refuses`, in place of the test of the warning. It fails without the fix.

A Parquet table of 200 columns then still took 106 MB of 50, as the reader holds a dictionary and a page of each, and 1,024 rows of every list.
Batches now follow the width of a row, and under a cap the pages are measured first, which **costs** one more read of the file. That figure is an
estimate, held against five shapes of file.
**Test:** `test_a_wide_parquet_table_fits_the_memory_or_is_refused`. It fails without the fix.

**Tried again.** 420 flipped bits, in Parquet with dictionaries, lists, version 2 pages and several codecs, in `.npz` and in gzipped CSV. Each was refused or
changed nothing.

**Tried again.** The cap refused imports that had fitted: 1.45M vertices with `--memory 100MB`, which took 69 MB with `--keep-order` and 78 to 84 without. The first is mended, as
it is reckoned at 48 bytes a vertex. What clustering takes depends on the communities that it finds, so a cap between two thirds of the estimate and all of it is now tried. Import
looks at its own peak at each step, and ends with the same refusal once that is over. **Cost:** such an import passes its cap for a moment before it stops.
**Test:** `test_no_import_that_would_fit_is_refused`, which was expected to fail until then.

**Tried again.** Stars, paths and random graphs of 1.45M vertices at caps of 55 to 95 MB: each fitted, or stopped about 1 MB over its cap and left nothing behind.

**Still open:** that moment over the cap. Only clustering shows what clustering takes, and memory that is asked for is not all touched, so any check that is made
beforehand refuses some imports that fit, as the first fix did. `test_an_import_that_is_refused_has_kept_its_cap` is expected to fail. Graphs of up to 4M vertices went 1 to 11 MB over.

That test first measured the peak by `ru_maxrss`, and passed once in CI although the import had stopped for a `VmHWM` above its cap. The kernel's counts are inexact, which is the likely
cause; 1,100 repeats did not show it again. It now goes by the import's own finding too, with the same graph and cap.
