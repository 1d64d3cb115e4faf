# N43: Machines that came back one by one were called a cut

**How it showed.** In the audit (triplets 860003, Ray), after a blackout: for 3 s the cause was `network`, as "etcd cannot be reached from m1".

**Cause.** If only a few machines miss etcd, the fault is taken to be theirs. But the others had only just started, and two had not been heard at all.

**Fix.** While a machine with a slot has yet to be heard, the user is told `etcd`. Once all are heard but most are new, the false cause may still show for a moment.

**Test.** `an_etcd_whose_machines_are_still_coming_is_no_cut_in_the_network`, which failed without the fix. The audit was not repeated.
`nor_is_one_whose_machines_have_only_just_come` is expected to fail.

**Cost.** None.

**Seen again** with the fix, in triplets 870006 under Ray: "etcd cannot be reached from m1", for 1.4 s, just as the last machines were heard.
