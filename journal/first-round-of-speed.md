# The first round of speed, timed as a whole

## The question for separate machines

Capped links on one host could not tell whether the flow and the new codes gain anything: the host's noise was greater than the gain expected, and it has no tunnels that take cores.
Delta coding sends fewer bytes, but costs processor time and the memory of about 130,000 mirrors. On 11 machines of 4 cores, is the main job faster than at 075f0b3, and is the planner right to turn the coding on?
