# A3's lists: Ray's lists of hosts took bad input badly, and loaded the head

**How it showed.** By fuzzing them, with Ray stood in for.

- A host that Ray knows by a name such as `gpu-1` did not look like one. Its store was never fetched, so its epochs were taken for lost.
- Any file in `RUN/ray/` was waited for as a host. A name or a key that is no UTF-8 spoilt the answer to a search.
- A folder or a pipe in place of a list kept the store beside it from being read. One damaged byte could hide a host.

**Fix.** One function reads every list, and takes only what can name a host. A host is also known by its stays, so one damaged byte hides none. It may invent one, for which `--gone` is advised.

**The head's work,** in its processor time, on a busy host with a real head:

| | 128 hosts | 1,000 hosts |
|---|---|---|
| one listing | 0.58 ms | 0.84 ms |
| one key | 0.33 ms | 0.37 ms |

So a listing a second from every host took most of a core at 1,000. That could not stall a run or its report, as agents and `train` do not talk through the head.
Hosts now read one key, and list only when it has changed. A machine that restarted also looked up and called every other before it started its agent, which after a
blackout is a million calls. It now asks 32. No cluster of that size was run.

**Tests.** `tests/schedulers/test_ray_host_lists.py`. Seven of its cases were seen to fail without the fix. Those with a pipe or `/dev/zero` were not run without it.
