# Fuzzed inputs made commands panic, overflow the stack or hang

`tests/test_fuzz.py` spoils job files, traced programs and their weights, datasets, every form of source, run folders and options. Some 15,000 trials, with about 230
more by hand or against `train` and `predict`, found these. Each now gets exit code 2 and names its place.

| input | what it did | fix |
|---|---|---|
| one wrong bit in `ca.pem` | `predict` waited for machines that could not answer | credentials are checked against each other as they load |
| an edited model or plan in `assignment.json` | nodes panicked in `predict` | it is checked before machines are borrowed |
| a pipe as an array or Parquet, `/dev/zero` as text | hung, or took all memory | `base::input` opens what the user names |
| Parquet with columns nested 200,000 deep | overflowed the stack | the depth is read before the library recurses |
| damaged Parquet | exit code 2, after the text of a panic | the decoder's panics are not printed |
| a manifest with no kind of vertex in a pair | the planner panicked | it is impossible |
| `core_gflops` of 1e-300 or 1e300 | a panic, or a stall for ever | rates have bounds |
| a site's etcd with no URL, or unreadable certificates | stalled for ever | checked before anything starts |
| `generate --edges=2^62`, `import --threads=2^32` | took all memory, or spun | both have bounds; the threads are just fewer |
| `agent --dir` naming a file | was started again for ever | refused |

**Tests:** the first three of `tests/test_fuzz.py`, and the new cases of `tests/test_bad_input.py`. Each kind of input was seen to fail without its fix, most of them by
the fuzzer and not through these tests. **Cost:** one check of a signature when credentials load.

**Tried again.** The fix had refused three things that worked: `/dev/null` as text, `[model] graph` from a pipe, and a file on which a file server holds a lease. All work
again. Job files from `<(...)`, large rates and older credentials were not affected. A pipe or `/dev/zero` as `initial_weights`, and a pipe as a run's log, lock, JSON file or
credential, are now refused. A plan with 2^62 edges made a node panic, and one with no threads made it hang: both are now refused. Counts that are possible but wrong end in a
node's error that names them. Five broken lists of hosts from Slurm did no harm. Ray's were only read: names that are no addresses are dropped. The tests are in
`tests/test_special_files.py`. The test of an early Ctrl-C under Slurm held its command with a pipe as `initial_weights`, and now holds it at the same call with a lease.

**Left as it is:** text may come from a pipe, so a command waits for its writer, as `cat` does. A pipe inside a store acts as a hung disk, which tests of faults rely on, so
`export` waits for it. That was [mended since](pipe-among-saved-epochs.md). An agent whose folder cannot be made keeps trying, and says why, as a disk may come back.

**Tried again.** A pipe in place of `assignment.json` still held `verify --recompute`, which looks there for an edit. `test_a_pipe_in_place_of_the_assignment_holds_no_check_up`
failed without the fix. The bounds on a plan's counts refused none of four runs of e483d90.
