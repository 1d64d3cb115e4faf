"""What a machine's cores do while a benchmark runs on it, by the kernel's counters."""

import os
import time
from contextlib import suppress

import psutil

#: "Others" are the kernel's threads and interrupts, tunnels, and the benchmark itself.
KINDS = ("nodes' code", "their system calls", "agents, etcd", "others", "disk", "stolen", "idle")


class CoreUse:
    """Counts the cores that this process may use, and the processes that it has started."""

    def __init__(self) -> None:
        self.cores = os.sched_getaffinity(0)
        # By process, so that the time of one that has ended stays counted.
        self.seconds: dict[psutil.Process, tuple[float, float, float]] = {}

    def read(self) -> list[float]:
        """The time, and then the core-seconds so far of each of `KINDS`."""
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                user, kernel = process.cpu_times()[:2]
                if words := process.cmdline():
                    is_node = words[1:2] == ["node"]
                    self.seconds[process] = (user, kernel, 0) if is_node else (0, 0, user + kernel)
        own = [sum(each) for each in zip((0, 0, 0), *self.seconds.values(), strict=True)]
        cores = [it for at, it in enumerate(psutil.cpu_times(percpu=True)) if at in self.cores]
        busy = sum(it.user + it.nice + it.system + it.irq + it.softirq for it in cores)
        rest = [sum(getattr(it, name) for it in cores) for name in ("iowait", "steal", "idle")]
        return [round(it, 3) for it in (time.time(), *own, busy - sum(own), *rest)]
