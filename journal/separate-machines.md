# Why separate machines' links and cores idle together

## The question

On 11 machines of 4 cores the mean link carried [a half to two thirds](first-round-of-speed.md) of what bare TCP did, while cores idled. Capped links on one host
carry 72% and more, and have no tunnels, losses or hosts that pause a machine. Does the slowest machine set the pace, or the windows and sockets' buffers, or the steps
of an exchange that leave links idle? Fewer machines would have fewer links each, and less chance of a slow one, so it takes 11.

The first trial changed only the sender's settings from one exchange to the next. A second must do that for the receiver's buffer, the threads' priority and delta coding,
since whole runs differ by more than any of them gains.

That one showed that the machines with small partitions are waited for most, and yet sleep longest at the end. A third must say whether rounds that keep pace with each
partition's size mend that, repeat the trial of the buffer, whose clamp did not hold, and time the main job against 075f0b3.
