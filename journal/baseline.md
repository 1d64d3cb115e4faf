# The baseline

**7f3bffa** is the first commit on which the stand-in job was run from start to finish. Later versions are measured
against it.

    .venv/bin/python benchmarks/main_job.py STANDIN --epochs 2

GCNII 32 x 256 with Adam, 44 nodes of 2 GB on 11 emulated machines, on an otherwise idle AMD EPYC with 32 virtual
cores. The planner chose 10 partitions by 4 stages, with every layer kept.

| run | seconds an epoch | saved epochs an hour | to the first save | fullest node |
|---|---|---|---|---|
| 1 | cut off at 150 s, before its second epoch was saved | | | |
| 2 | 64.5 | 55.8 | 70.7 s | 1.913 GB |
| 3 | 61.9 | 58.1 | 68.7 s | 1.914 GB |

The first run lost 554 core-seconds to the machine's other tenants.

An epoch of run 3 was 42.1 s of exchanges, 6.6 s of forward passes, 12.0 s of backward passes, 1.3 s of hand-offs and
0.2 s of adding gradients and stepping. It moved 290 GB between nodes, 18% of the naive split's 1.61 TB.

The loss was 3.4704 and then 3.3957. These are the weights' hashes, for the dataset that `stratum import` makes of
`standin.py`'s graph. `stratum reference` gave the first two, and no later commit has changed any.

| epoch | `weights_sha256` |
|---|---|
| 1 | `a07a654c78593dcd…` |
| 2 | `f4c011ad88b159d4f84b90de4015b6898d8dbc5443c45c59c92fe8cef41f9acc` |
| 3 | `163c2c650c2a7888587012f9f524560411a48a897ea9c4445ea184acbac98b09` |
