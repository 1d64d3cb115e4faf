# `ulimit -v` hung a run, and `renice` ended one

**Found by** the newcomer's testing.

**How it showed.** Under 8 GB of address space etcd died for ever. After a `renice`, no node could start.

**Cause.** etcd maps 10 GiB unless it has a quota. A node asked for a niceness that its parent no longer had.

**Fix.** etcd has a quota of 900 MB, of which a run uses a few. It then started under 2.6 GB and not under 2.2, so a limit below 3 GB is refused by name, as is a local `memory` above `ulimit -v` or `-d`. A node takes the niceness that it can have.

**Cost.** Jobs under a lower `ulimit -v` than 3 GB are refused, though etcd started under 2.6.

**Test.** `test_a_limit_on_address_space_is_met_or_named` and `test_a_node_starts_after_a_renice` in `tests/test_users_shell.py`
