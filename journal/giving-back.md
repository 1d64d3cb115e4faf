# Giving machines back

One function lets machines go: `Session::give_back_machines`. It collects every kept epoch into `RUN/kept/` and
`RUN/kept/second/`, reads both back, and only then removes anything. These are all the places that remove a roster or a
reservation, in the order in which they run.

| place | removes | only if | a crash just before | a crash just after |
|---|---|---|---|---|
| `give_back_machines`, through `forget_roster` | `roster.json`, then its spare, then `RUN/ray/` | under Ray, the collection is whole | tried: the next command finds the run as it was | tried: the launcher tells the next command where the agents are |
| the same, by setting `done` | agents with `--exit-when-done` | the collection is whole | tried: the agents stay, and the next `train` lets them go | tried as far as `dismissed.json`: the same |
| `Reservation.settle`, `ray.kill` | the actors | the command said `done` | tried: each actor starts an agent for the next command | tried: the missing actors are started again |
| `Reservation.settle`, `remove_placement_group` | the reservation | the same | tried: the next command uses it, and releases it | tried: the next command reserves anew |
| `Reservation.settle`, on another word | both | this command found no machines, and gave them no training | it holds nothing; the next command uses it | nothing is left |
| Ray itself | a reservation that is not detached | it was made for a pass, and its command has ended | | tried, with SIGKILL |
| `leave_earlier_machines` | `roster.json` | the earlier machines are collected, or the folder has the latest epoch, or the user gave them up | tried: the next command does it again | tried: the folder has all that is needed |
| the same, through `give_back_machines` | the roster and the reservation | as in the first row | tried: the next command collects again | tried: the next command finds `dismissed.json`, and releases the reservation |
| Slurm itself | the allocation | whenever it likes | | tried, by preemption and `scancel`: the mirrors have every saved epoch |

`test_a_crash_at_any_step_of_giving_back_loses_no_epoch_and_no_machine` kills the command at the six moments of the first,
third and fourth rows. After each, the epoch must export and have two copies, and the next `train` must go on. At the end no machine may
be reserved.

`test_a_crash_while_machines_are_collected_loses_no_epoch` does the like with agents that are started by hand, at the end of a run and when it turns to
another launcher. It kills the command just before or after it renames or unlinks a file of `kept/`, `dismissed.json` or the roster. With
`STRATUM_CRASH_STRIDE=1` it tries every such step. That was run once, and found nothing; the suite tries every thirteenth. These are kills, and no losses of power.

The collection writes checkpoints first, then records, and prunes a store only after the latest epoch has been read back from both.

Nothing here is on the path of saving an epoch, so that takes as long as before.
