# Outdated or unfinished parts of other systems' tables were imported

**Found by** a model, testing tables.

**How it showed.** Replaced parts of Delta Lake, Hudi, Iceberg, Databricks and Spark stream tables became edges, and half of an unfinished Spark job's table was confirmed.

**Cause.** Import knew two logs, and looked for them only among the files that its pattern had kept.

**Fix.** `source/foreign.rs` looks in every folder from the parts up to the table's top, and up to four further for Parquet, on disk and in buckets. It refuses by the system's name. One file that is named by itself is still taken.

**Cost.** Such tables must first be exported as plain files, and import lists the folders above its parts.

**Test.** `tests/test_tables_in_doubt.py::test_another_systems_table_is_refused_by_name` and `tests/test_import_buckets.py::test_a_log_above_a_prefix_is_found`
