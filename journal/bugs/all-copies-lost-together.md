# K11, K12: An epoch is lost if all its copies are (open)

**How it shows.** With the default launcher both copies are on one disk. Anywhere, both holders can lose an epoch before a repair, or
acknowledge a sync that they have not done.

**Why no fix is possible.** With every copy gone, the epoch can only be computed again, which `--redo-lost-epochs` does with the same bits.
An emulated run is given one folder. A disk that lies about a sync returns the right bytes until the power fails, so no reading can find it out.

**What was narrowed.** Copies go on different hosts (A6), errors of reading cost none (A4), and a bad last copy is kept. `copies = 3` outlasts two losses.
The latest epoch and the best are also [on every machine that ran them](../copies-on-every-machine.md).

**Test.** `test_lost_epochs.py::test_an_emulated_run_outlives_the_disk_of_its_machines` is expected to fail.
