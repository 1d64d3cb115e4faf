# A machine that woke during a call was believed to have heard etcd

**How it showed.** Read in the code. One machine is enough to know the latest epoch if its silence of etcd is shorter than the call. But an agent's clock skips its own pauses. So one that was
frozen, woke during the call and was cut off from the rest seemed to be in touch, and its old epoch was the latest.

**Fix.** After a reply that took a second or more, the time counts from that reply.

**Test.** `a_machine_that_wakes_during_the_call_has_not_yet_heard_etcd` in `roll_call.rs`. It was not run without the fix, and no run of processes has shown the bug.

**Cost.** A command that reaches only a few machines, and those very slowly, refuses.
