# Sums are added as they arrive

## The question for separate machines

One host cannot show tunnels that take the cores, or hosts that pause a machine. On 11 machines of 4 cores: how much faster is the new exchange than the
release's, in turns, with the same hashes? What does each of its parts gain, and what is left between it and the bare all-to-all?

Frames shrank with the partitions, so only many machines can show what large ones gain. On 128, as 128 x 1: how much faster is it, and where does an exchange's time go now?
