# N53: A new `train` that heard only an empty machine sometimes told no stall

**How it showed.** `test_status_tells_the_stall_of_a_new_train_that_has_only_an_empty_machine` waited 300 s in vain, once in CI and once in 20 repeats. The command
waited for its machines, and said so on the terminal, but logged no stall.

**Cause.** Before it has an assignment, the command puts that stall off while its own threads seem to work. An agent with no assignment asks it for the directory
just as it sends a heartbeat, and that heartbeat wakes the command to look at its threads. So look after look fell within a query. A build that printed its reasons ran
30 first starts with one machine of three, for 30 s or more. Four told the stall after 14 s or later, one of them never. In 1,800 looks, these passed for work:

| what the gauge saw | times | what it was |
|---|---|---|
| a thread that could not be read | 25 | the query's helper thread, which had ended since it was listed |
| one that was ready to run, and had not slept since the last look | 7 | it had slept all that time, and had just been woken |
| two ticks on a processor, by a thread that was asleep | 3 | likely a moment's work, as the program's time and the kernel's are each rounded down |

The first guess was that the two threads which watch the others take each other's reading of `/proc` for work. That was wrong: only one of them ever looked.

**Fix.** In `base/progress.rs`, so for the backstop and all other users too. A thread that has ended does no work, one that waits for a processor must have been awake at
the last look, and one tick of each kind is none. Then 60 such starts of 60 told the stall within 9.3 s of the agent's start, at a load of 120.

An earlier fix stays: a run whose machines were never given back stands still while none of them is back with an assignment, whatever else works. Ray's search for hosts
is real work and needs that, and to keep it to Ray would take more code.

**Tests.** `a_thread_that_has_ended_does_no_work`, `a_thread_that_has_only_just_been_woken_does_no_work` and `rounding_is_no_work`. Each fails without its part of the fix (seen).

**Cost.** A thread that gets no processor after it is woken counts as working one look later.

**Tried again,** for false stalls. Three machines that shared one core with two spinning processes took 22 s for an epoch, and told none. With twelve, etcd did not answer, as before the fix.
