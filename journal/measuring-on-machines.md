# Measuring on separate machines, and imitating them on one host

**One script, `benchmarks/on_machines.py`, runs on every host, and everything else is built on it.** `where_time_goes.py` makes the tables from its records,
and `capped_links.py` runs it in network namespaces. So a trial on one host rehearses the very code that runs on borrowed machines.

| before | what it lacked | now |
|---|---|---|
| `across_machines.py` | no phases or cores; after a failed job the agents waited for good | deleted; last at b704d41e |
| `real_machines.py` | one build, and agents started by hand | deleted; last at b704d41e |
| `bare_link.py`, with two threads a peer | one burst, and no word on what sets the rate | a module, with two threads in all |
| `capped_links.py`, with its own way to train | even cores and no pauses, which are what makes 128 machines wait | lays the network and deals pauses |

## How the tables are counted

- **An epoch** lasts from one save to the next, so the first has none. Every turn is a new run from new weights. Runs of the same job must agree in every epoch's hash, or the script fails.
- **The limit** is the mean machine's bytes, at the rate of a bare all-to-all in step among the machines that had a share. Each of its rounds has one exchange's bytes, and a machine begins the next when it has all of the last.
  The rate is measured before and after each run, and both are shown. The limit holds for that run's bytes and for equal shares, so it falls when a build sends less.
- **Phases** come from the run's timeline, and are for the epochs of its last plan. They line up only as well as the machines' clocks do. An exchange's length is by one machine's own clock.
- **Shares of the cores** come from the kernel's counters, read twice a second, so a shorter phase has none. *Others* are interrupts, tunnels and the script. *Stolen* is what a virtual machine's host took.
- **Why last** names that in which the last machine most exceeded the median one: processor time that its edges and rows explain, processor time that they do not, the disk, stolen time, or waiting.

All records go to the first host after each run. They are then in one place, and survive the loss of another machine.
That host reads the others' links in the order in which they speak. Reading them in turn, it hung when a host ended, behind one that had nothing to say.

## What sets the bare rate

`--survey` runs six tests of 3 s, and gives each machine's and each link's rate, with the processors' load. In the first, no link waits for another, which ranks the machines. The rest are in step, and three comparisons tell the causes apart.
The last columns are those ratios on one host with 8 machines, where the cause was planted. Above 1.25 counts as clear.

| if this is clearly faster | than this | the rate is set by | one machine paused for 90% | two racks with thin uplinks | only short queues |
|---|---|---|---|---|---|
| without the slowest quarter | without the fastest quarter | the slowest machines | **1.53** | 0.77 | 0.97 |
| those in pairs | all of those | the cost of many peers | 1.27 | 0.86 | **1.27** |
| an eighth of those | the better of the last two | the network that they share | 1.00 | **2.40** | 1.00 |

If none is, each machine's own link or cores set it. Leaving out the slowest quarter is not compared with all machines, since fewer machines also load the network less.
Each test is one sample, and the 1.27 in the first case is a false lead from three overloaded cores.

At first the last two comparisons were free-running too, and missed the thin uplinks. Links inside the racks took up the slack, so machines moved 27 MB/s where they manage 5 in step.
With racks the bare rate is no limit, since a plan keeps most of its bytes off the uplinks.

## Pauses and slow cores on one host

`pauses.py` stops and continues a machine's processes. It replays a trace of machines that all did the same work, or draws one. The drawn one was fitted to a trace of the main job on 128 shared virtual machines of 4 cores.

| shares of a machine's time | the trace | drawn |
|---|---|---|
| stolen, by 2 s: 10%, median, 90%, 97% | 0.01, 0.11, 0.44, 0.62 | 0.02, 0.11, 0.41, 0.61 |
| lost to slow cores, likewise | 0, 0.08, 0.27, 0.36 | 0.00, 0.09, 0.25, 0.32 |
| both, by machine over the run | 0.08, 0.23, 0.50, 0.61 | 0.10, 0.22, 0.42, 0.59 |
| what the worst machine of the moment loses | 0.74 | 0.83 |
| correlation with 20 s later | 0.67 | 0.69 |

Sleeps last too long on a busy host. With 30 machines on 3 cores, one that was to lose 25% of its time was stopped for 38%. Leaving out pauses to make up for that then gave too few (17% for 23%),
since the sleeps between pauses are late too. With both counted, every machine is within 3 points. The script prints what was due and what was dealt.

What it does not imitate:

- A trace has no lengths of pauses. The mean of 20 ms is a guess, and `--pause-ms` changes it.
- A host takes single cores away, while a signal stops the whole machine. The kernel also goes on sending what a stopped process has queued.
- Tunnels took 14% to 23% of the real machines' cores. Here the network costs much less.

With four nodes offered on each machine, a plan that was pinned to as many partitions as machines put four of them on one machine. So the pinned plan also offers only one node each.
