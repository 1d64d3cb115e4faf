# Shards on Ray's former hosts were never used

**Found by** the testing of launchers.

**How it showed.** An epoch was called lost though a former host had all of it as local shards, and `export` could not put former hosts' shares together.

**Cause.** The search knew only `epochs/`, had a rule of its own for what is kept, and took a folder that it could not list for an empty one. Readers tried each fetched store alone.

**Fix.** The command names the epochs, from the one rule for what is kept, and `_ray.py` only moves their files, local shards included. A store that cannot be listed is waited for. `train` and `export` put an epoch together from the fetched stores and the machines.

**Test.** `tests/schedulers/test_ray_host_lists.py`, and `tests/test_local_shards.py::test_those_of_a_former_host_serve_too`.
