# Why separate machines' links and cores idle together

**Decision.** The slowest machine sets the pace, and what it lacks is cores. Two things follow. Up to 4 MiB may wait on a link from another computer, in place of 1.
And a small partition's rounds are spread among the others'. The main job is about 1.2 times as fast as at 075f0b3, in two turns, where the aim was 1.6.

A trial build changed its settings from one exchange to the next, on 11 virtual machines of 4 cores, with GCNII of 4 or 8 layers on the stand-in as 11 x 1. Bare TCP carried 170 to 300 MB/s.
Each row is one change by itself, with its standard error where there were enough exchanges to tell.

| change | an exchange's time | |
|---|---|---|
| **4 MiB may wait to be read** | -7%, give or take 4 | It takes 38 MB of a node's 2 GB. 16 MiB gained no more. |
| a window of 8 MiB, 1 or 4 MiB unsent, or a lead of 24 rounds | -5% to +4%, with no order among them | eight exchanges or fewer for each, in three runs |
| delta coding forward, in two trials | 0% and +1%, give or take 3 | 8% fewer bytes |
| delta coding backward | +8% and +6%, likewise | 4% fewer bytes. Deeper models save more. |
| the nodes' threads at the lowest priority, to let the tunnels run | +6%, give or take 2 | |
| **rounds in proportion to each partition's size** | 0%, give or take 3 | **No gain is shown:** in that trial a machine with a full partition set the pace. |

## The question

The mean link had carried [a half to two thirds](first-round-of-speed.md) of what bare TCP did, while cores idled. Capped links on one host carry 72% and more, and have no tunnels,
losses or hosts that take a machine's cores away. Does the slowest machine set the pace, or the windows and buffers, or the steps that leave links idle?
Fewer machines would have fewer links each, and less chance of a slow one, so it took 11.

## What was found

One run of 4 layers, with 792 ms from one exchange to the next. Bare TCP would have carried its bytes in 460.

| | the usual machine | one with slow cores | one whose host took its cores |
|---|---|---|---|
| cores in user space; in the kernel | 1.3; 0.9 | 1.7; 1.1 | 1.0; 0.8 |
| cores idle; taken by the host | 1.6; 0.2 | 1.0; 0.1 | 0.6; 1.6 |
| ms that a thread sleeps for sums; for mirrors' totals | 140; 110 | 43; 71 | 98; 91 |
| ms that the mean thread of all machines sleeps for this one | 8 | 55 | 70 |
| MB/s received: the mean; the 90th percentile of each 50 ms | 156; 275 | 154; 251 | 118; 200 |
| share of the time below 50 MB/s | 19% | 16% | 19% |

- **Three of the 11 machines caused two thirds of all sleep,** and which three changed within minutes. Bare TCP waits for them too: its mean connection ran at 400 to 500 MB/s a machine, and the whole at 205 to 323.
- **The kernel takes two fifths of the busy cores,** as these links are tunnels. So a slow machine is slow at both.
- **Links are idle a fifth of the time.** Scales and wanted columns take 32 ms forward and 55 backward, and the two ends of an epoch about 300 ms more.
- Round trips under load had a median of 2 ms and a 90th percentile of 13, tunnels' own connections included. A machine sent 10 segments a second again, and 25 with Reno.
- **Wrong guess: the sender is short of room.** Threads do sleep with a frame in hand, but because its receiver's buffer is full. That held about 20 ms of a link's traffic.

A small partition has rounds as large as any other's, and fewer. With 8 layers, a machine that had been given 0.7 of a partition was waited for most, and yet slept for 130 ms at the end of each exchange,
where the others slept for 30. Frames are now ordered by the share of their receiver's rounds that is done. That is kept on this reasoning alone.

## The main job

Two turns of `benchmarks/across_machines.py` on the same 11 machines, in float32, with one timed epoch each. All gave the same hashes. These builds lack the second round's work on gathers and passes.

| | plan | promised, s | epochs 2 and 4, s | GB between machines | the mean link, MB/s | bare TCP before and after each |
|---|---|---|---|---|---|---|
| 075f0b3 | 10 x 4, one small partition | 61.7 | 67.6, 68.1 | 138, 128 | 205, 188 | 198, 154; 163, 227 |
| 7d8aea76, resumed by 2c4837e6 | 11 x 4, one small partition, delta-coded | 47.0 | 55.5, 57.3 | 116, 109 | 191, 174 | 187, 199; 155, 190 |
| 2c4837e6 with `delta_coding = false` | 11 x 4, even | 52.3 | 83.6, 48.5 | 146, 135 | 159, 253 | 317, 201; 199, 277 |

In five of the six the mean link carried what bare TCP did, so on such a day only fewer bytes gain anything. The planner was 15% and 18% short for its own choice, but no probe of a second can foresee the last row.
Hand-offs fell from 0.7 or 0.8 s to 0.13.

**Wrong guess: delta coding does not pay on these machines.** After the trials with 8 layers, 401de0d3 tried it only where links take 2.5 times as long as cores. But the main job's coded plan sent a fifth fewer
bytes than the uncoded one, and was faster on average, so that was taken back. The two plans also differ in sizes and mirrors, so the question is still open.

## Trials that misled

- `TCP_WINDOW_CLAMP` showed no difference between buffers of 1 and 16 MiB. Senders were held up no longer under it, so it cannot have held.
- Changing the buffer itself showed 22%. But a buffer that shrinks drops what it has promised to take: the first exchange after that sent 510 segments again, the second 142, and the third 50, against the usual 40.
  The 7% above is from the third alone.

## Not built

Weights' gradients in the waits would help only machines that wait, and the slowest hardly does. Coding only the forward sums would gain nothing here, by the table.
