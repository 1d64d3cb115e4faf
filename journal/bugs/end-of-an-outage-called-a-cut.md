# N51: The end of an outage of etcd was given the cause `network`

**How it showed.** In the recorded run of 90 minutes, etcd's quorum was frozen for 3.8 s. The stall fell due just as the machines were finding it again, and had the cause `network`,
whose advice is to mend the network. Nothing was cut.

**Cause.** When something is late and every such silence is the echo of a fault that has just passed, no cause is left, and the monitor's last resort named the network.

**Fix.** That last resort has the cause `process`, like the other stalls that nothing explains. A cut that shows is named before it, as it was.

**Test.** `the_last_machine_to_find_etcd_again_is_no_fault_of_the_network`, which fails without the fix (seen). The 90 minutes were not run again.

**Cost.** None.
