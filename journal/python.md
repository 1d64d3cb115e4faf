# The Python package drives the binary

The package could have bound the Rust crates with PyO3, or run the `stratum` command. It runs the command, and reads
`events.jsonl` and JSON. Bindings were not built, for these reasons:

- Import and planning promise to stay under a node's cap. Inside a process that has imported PyG (640 MB, measured;
  `import stratum` alone takes 39 MB) there would be no cap to enforce.
- A run lasts days, and must not depend on a notebook's interpreter or its lock.
- There is one interface to test, and one wheel for every version of Python.

It costs 2 ms a command, and one copy on disk of arrays that were in memory. Callbacks see an epoch after it is
saved, while training goes on, so they can stop a run but not steer it; schedules and early stopping are therefore in
the job, where they are also part of what a resumed run repeats exactly.

## What went wrong

- A test asked `train` for a model of 48 x 16,384, expecting a refusal. `train` made the initial weights before it
  planned, and took 48 GB. It now plans first, and the test runs under a limit on its address space.
- After a stop, the log was some epochs behind what had been saved, so `run.history[-1]` and the latest export could
  differ. A clean stop now tells every saved epoch.
- Ctrl-C and a notebook's interrupt go to Python's whole process group, and Python then passed on a second one, which
  `train` takes as "do not wait". By the code, that would leave real machines training. `train` now has a group of
  its own, and gets SIGTERM if Python dies.
