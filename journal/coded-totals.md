# Totals and wanted columns are delta-coded too

## The question for separate machines

One host can count bytes, but has no tunnels, no disks of its own for each partition, and no slow machines. On 11 machines of 4 cores, what do float32, int16 and int8 now take
against 075f0b3? Does it pay to spill more layers for more mirrors, and does delta coding pay at all? Does the planner foresee these within 20%? The main job needs the memory of all 11.
