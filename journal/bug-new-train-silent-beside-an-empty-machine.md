# N53: A new `train` that heard only an empty machine sometimes told no stall

**How it showed.** `test_status_tells_the_stall_of_a_new_train_that_has_only_an_empty_machine` waited 300 s in vain, once in CI and once in 20 repeats. The command
waited for its machines, and said so on the terminal, but logged no stall.

**Cause.** Before it has an assignment, the command puts that stall off while its own threads, its children or a machine seem to work. One of those went on seeming so. In a command that was caught so, only two threads did anything, and both only read. They are likely
the two that watch the others through `/proc`, each taking the other's reading for work. That was not proved.

**Fix.** A run whose machines were never given back stands still while none of them is back with an assignment, whatever else works. That rule held under Ray, and now holds under every launcher.
A run's first start still goes by that work.

**Test.** The same, unchanged. It passed 90 times of 90 with the fix, and fails only now and then without it.

**Cost.** None.
