# The last figures on separate machines

**The question.** [The last table](packets-or-waits.md#where-the-time-goes) has one turn on 128 machines and two on 11, and none in int8. Do more turns bear its ratios out, and does the planner's price of packets hold for int8?
Only separate machines can say, since their tunnels and their stolen cores set the pace.
