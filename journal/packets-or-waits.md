# Packets or waits

## The question for separate machines

On 128 machines int8 sends a quarter of float32's bytes, and takes nearly as long. Is the rest a cost for each packet, or for each wait? One host has no tunnels and no robbed cores, and the effect is small on 48 machines.
So 128 machines run bare all-to-alls of several shapes in turns, and then the engine with and without relays, which trade packets for hops.

With umpires built, the same machines are asked again: what do umpires gain by themselves, how many should there be, and would fewer threads or a cheaper code suit robbed machines?
