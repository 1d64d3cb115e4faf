# Shares follow each machine's speed

## The questions for separate machines

One host has no machines whose hosts take their cores for minutes. On 11 and on 128 machines of 4 cores: do the nodes' own measures find the machines that hold the others up?
What does moving their tiles gain, against the same build with `replan = false` and against the release, and how long is the pause?

The slowest machine of each exchange is one whose host takes most of its cores. On 48 machines: is that the wait to be woken, which threads that never sleep would avoid?

With all of that built: what is the main job's table on 11 and on 128 machines, in turns with the release? And do 20 epochs on 128 machines keep their bits while machines are destroyed and leave?
