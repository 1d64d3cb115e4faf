# K67: Machines that were replaced long ago made commands refuse

**Found by** the sixteenth recorded check.

**How it showed.** While etcd was slow, `status` refused in a run that trained, and named only machines that had been destroyed long before.

**Cause.** With no fresh word of a coordinator, a command must hear all machines but one. Every machine that the run ever had counted, so after two replacements none could.

**Fix.** The coordinator says which machines the nodes have run without. Those do not count as silent if every other machine answers, and all workers have their nodes running.
An epoch's record is synced before the roll call that lets it be published, and a worker's word is no older than that call. So those that answer know of every epoch that can have been told.

**What stays.** The departed may be back beyond a cut. So they still count if they are enough to train by themselves, or once etcd has been away for long enough that they could have ended the generation.
A command also still refuses if etcd went away between an epoch's commit and its publication. `--gone` takes machines out of the count for good.

**Cost.** The coordinator's word has one more list of names.

**Test.** `machines_that_were_replaced_long_ago_raise_no_doubt_while_etcd_is_briefly_away` in `crates/protocol/tests/readers.rs`. The simulation's reader holds every answer to what was announced.
