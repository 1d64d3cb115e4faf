# A6: Both copies were on one host, in silence

**How it showed.** Two agents on one host, or two hosts in one shared folder, counted as two machines
(`splits/both_copies_on_one_host.py`).

**Cause.** A machine was only its name.

**Fix.** A heartbeat tells the kernel's boot id and the network namespace. Hosts are kernels, or namespaces where there is one kernel.
An epoch is committed, announced and trimmed only with copies on as many hosts as the run can use, up to `copies`. If that is one,
`train` says so. An agent refuses a folder that another is seen to be writing, even where locks do not reach across hosts, and leaves
one that another has taken.

**Test.** `copies_go_on_different_hosts_and_stay_so` in `simulation/tests/storage.rs` fails with the fix taken out (seen).
`test_a_run_whose_machines_share_a_host_says_so` and `test_a_folder_that_two_hosts_share_serves_one_machine` in `test_lost_epochs.py`
fail on the unfixed build (seen).

**Cost.** A machine that is alone on its host, even a spare, stores every kept epoch. An agent that takes a folder over under a new
name starts 2.5 s later.

**What remains.** Containers on a single host pass for hosts, as test machines must. Different folders on one shared file system are
not recognised.

**Tried again.** The fix had brought a wait without end. A spare that was alone on its host had to take every epoch, so one that was heard
but could not fetch stopped all saving, and nothing replaces a spare. One whose fetch has failed for 2.5 s is now passed over for 20 s,
in which copies may share a host. `a_spare_that_cannot_fetch_holds_no_epoch_up_for_being_on_another_host` in `simulation/tests/waits.rs`
failed before (seen). There, 400 schedules with few hosts and one lasting fault found no other wait, and no disk that fills.

**Containers and several addresses.** Placement had always preferred another kernel, but `train` took two namespaces of one kernel for two hosts, and said nothing. It now warns of them.
A file server is now known by its name as well as by its address, so that mounts of one name that reach different addresses count as one, for placing and for the warning.
`containers_and_a_servers_several_addresses_hide_no_shared_disk` in `crates/protocol/src/location.rs` shows both. No real NFS was tried.
A server that is mounted under two names which also lead to two addresses still counts as two, as nothing in the list of mounts joins them. Nor can virtual machines on one computer be told.
