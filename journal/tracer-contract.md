# The tracer's contract: refuse state by name

**Decision.** A module or a loss must do the same in every call. What changes between calls, and any call that reaches outside the module, is refused by name unless
`Job(ignore_state=...)` lists it. The sandbox that tried such code through a made-up training is deleted. It is in 075f0b3, as `counts.py` and `hush.py`.

| | sandbox | contract |
|---|---|---|
| a user's Parquet file of 5,000 rows, which `forward` rewrites every 100th call | overwritten by `plan()` | intact |
| errors that another thread logs meanwhile | dropped | all logged |
| a result that depends on a queue, a progress bar, a file that is only read, or a few late steps | accepted, some with a warning | refused |
| a count that is only logged | accepted | refused until it is listed |
| a listed count that ends a warm-up | (refused) | accepted, on the user's word |
| tracing a GraphSAGE of 2 layers that counts, for 500 epochs | 3.2 to 3.5 s | 0.4 s |
| the same without a count | 0.4 s | 0.4 to 0.5 s |
| the same with 32 layers | 4.8 to 5.0 s | 5.9 to 7.3 s |

Times are the processor time of `Job.save` on 500 vertices, from two runs of each on a busy host.

## The problem

To accept a counter, the tracer ran the user's code in torch through each of the job's steps, and with counts and clocks moved ahead. So that this left no mark, it replaced `open`, threads,
queues, clocks and 13 logging libraries. Native code, such as Arrow's, wrote past all that, and `logging.disable` silenced the whole process.
[Each attempt](bugs/state-that-is-no-count.md) to close a hole had opened another.

## Why a few calls are enough

If a call leaves all state as it found it and asks nothing of the outside, the next call does the same, and so does every later one. A branch that is taken only late needs state or an outside source to
get there, and one of those shows in the first calls. So two checks replace the trial:

- `state.py` compares all that the code can reach after one call with the same after the next. It is one reading now, where numbers, words and bulk had one each.
- `outside.py` watches those calls with `sys.setprofile`, which is the thread's own and replaces nothing. It hears of a native call before that is made, so a file is not even opened.
  That also replaces the patches of `random` by which unseeded generators were found.

With listed state, the check against torch puts the state back after each pass. It so runs only at counts that a trace has seen, where reading a tensor's values is refused, and saves no made-up rows.

## Options that lost

| option | why not |
|---|---|
| keep the trial, in a child process | the child writes to the same files |
| move a listed count ahead, to catch a warm-up | that is the call which overwrites a checkpoint or logs a made-up step |
| refuse a clock that the code merely names | refuses a class whose `fit` or `__init__` reads the time |
| an audit hook for files | cannot be removed, and hears of no clock and no `os.path.exists` |
| profile all of the trace | built first: 23.5 s for 32 layers, beside 8.2 s for the sandbox in the same run. Now it is on only in the user's calls, and off inside each operator |

An earlier page dismissed `sys.setprofile` because it cannot see a call that is reached only rarely. That held only while counts were accepted unlisted.

One guess was wrong: that raising from the profiler is enough. Python drops a profiler that raises, so after a bare `except:` the next call wrote its file. The profiler is now set again when the exception is discarded.

## Writes in `on_epoch`

Hashes miss a write that changes no number, such as `abs_()` of positive weights, and a tensor's version misses one through `.data`. Only operators named like `clamp` were looked for.
Now a dispatch mode follows the weights' memory through every operator of the call. A parameter that is written in place, or ends up holding a function of the weights that is not linear, is an error.
A linear one may be an average, and is judged as other weights are. Copying a whole tensor back undoes either. The mode also sees `load_state_dict`, which is no longer patched.
It is always on during `on_epoch`, so each of torch's operators there passes through Python.

## What a profiler does not hear

It hears Python call a native function. It does not hear a native class being made, as `io.FileIO` or `np.datetime64`, native code calling native code, as `partial(time.time)`, or memory being read.
So as each of the user's functions is entered, all that it can get by its names is looked at, and it is stopped if one of those things leads outside. Shared memory is told by its address, in `/proc/self/maps`:
`torch.from_numpy` of a mapped array keeps no sign of the file. Refusing all such things that the module merely reaches was not built, since `__init__` may well name the mapped features.

The same names are followed into libraries' modules, classes and objects, whose other attributes are their own caches. At first they were followed into the trace's own recording too, which refused any code that named an attribute `call`. Running statistics are followed in `on_epoch` as weights are, but for a norm's own update.

## The wait

`Job.save` of a residual GraphSAGE of 48 x 256 took 25.7 s, and takes 20.8 s. Each is one run on a very busy host, so the changes were not timed apart, and the goal of 10 s is missed.
Of the 25.7 s, 14.8 were 13 traced calls, 6.3 the engine's three steps and 3.9 torch's. The signature now reuses a call, the recorder walks arguments without `pytree`, the engine takes each step once and not twice,
and a model of over two million weights is checked on 131 vertices and not 509. A traced call makes 1.3 million Python calls, where it made 2.3. No one function stands out among those, so the next step is fewer traces.

## What is left

- What other native code keeps or reads by itself is not seen. Nor is an attribute of a library's object that only a call returns: no name leads to it, and finding it would take running that call.
- `print(file=...)` to an open file is refused by the file's position, so only after two calls have printed.
- A write through numpy that changes no number is not seen, and neither is a whole copy of equal numbers, which is how weights are put back.
