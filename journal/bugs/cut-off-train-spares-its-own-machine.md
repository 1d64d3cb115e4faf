# N20: A `train` that was cut off with one machine named only the others

**How it showed.** Under Slurm, a one-way cut of the batch script's host. The stall called the healthy machines unreachable, and never named the one that was cut off.

**Cause.** The command shares that machine's host, and so still heard it. What that machine missed was taken for an echo of the others' silence.

**Fix.** If two or more machines on other hosts fall silent together, no other host is heard, and nobody hears a coordinator, the stall also names the machines on the command's own host.

**Test.** `a_command_that_hears_only_its_own_host_names_the_machine_there` in `protocol/tests/late_listeners.rs`. It cannot be built without the fix.

**Cost.** If all other machines are really lost at once, the one that is left is named too. From that host the two cases look the same.

**What remains.** In an audit under Slurm with 11 one-way cuts (sparing 840002), all five of the script's host named it. But those stalls still name the healthy machines too, and the checker rightly objects.
To leave those out would leave a real loss of them untold. That is the known issue of a `train` that is cut off, which `test_a_train_that_is_cut_off_tells_no_stall_while_the_machines_save` pins.

**Tried again.** If the only machines on other hosts were two spares that had been lost together, however long ago, any 2.5 s without a coordinator were told as a cut of the command's host,
naming every node. One of the silent must now have a slot. `spares_that_were_lost_long_ago_show_no_cut_of_the_commands_host` failed before (seen).
No way was found to clear the healthy machines: a host that hears nothing gets the same packets, none, whether it is cut off or they are lost.

**Tried again.** Seeds 840002 and 840016 now name the victim in time, beside the healthy machines. A witness could narrow that where the cut spares the shared file system, which was not tried.
