# A later `train` waited again for a machine that `--gone` had named

**Found by** the record of clients' requests, seeds 100102 and 100111.

**How it showed.** A later command found the latest epoch lost. It then waited 10 s for the machine, and advised that the epoch might be on it.

**Cause.** The collection from the machines left out only those that this command's own `--gone` named.

**Fix.** It also leaves out those that the run remembers as gone, unless [they have been back](gone-machines-that-came-back.md) (`crates/submit/src/give_back.rs`).

**Cost.** None.

**Test.** `test_nor_by_a_later_command_that_does_not_name_them`.
