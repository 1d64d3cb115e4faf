"""The table of where the time goes for machines that are emulated on this host, from `perf`."""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise, product
from pathlib import Path
from statistics import mean

import numpy as np

from main_job import job_for
from runs import BINARY, Training, events, recorded, saved_epochs, write_job
from timeline import (
    Partition,
    Phase,
    Timeline,
    heading,
    marks,
    print_awaited,
    print_requests,
    print_troubles,
    quantile,
    row,
    tally,
    waits_for,
)

PERF_HZ, PROC_SECONDS, STATUS_SECONDS = 99, 0.2, 0.5
# A phase that is shorter has too few samples to be divided into shares.
SHORTEST_SECONDS = 0.5
# A sample is the first kind that matches its function, or in the kernel any function on its stack.
USER_KINDS = {
    "packing": "packing|crc32|stratum_wire|all_to_all|handoff",
    "gathers": "neighbours|bands|partial_sums|long_lists",
    "products": "dense|tile_sum|binned|zero_rows",
    "entry-wise": "fused|entries|streaming",
    "checksums": "checksum|seals|self_test",
    "other user": "",
}
KERNEL_KINDS = {
    "TCP": r"tcp_|sock_|net_rx|process_vm",
    "files": r"ext4|xfs_|btrfs_|filemap|blk_|fsync",
    "page faults": "page_fault",
    "other kernel": "",
}
SENDING, DISK = ("packing", "TCP"), ("files",)


def host_limits(folder: Path) -> dict[str, float]:
    source, program = Path(__file__).with_name("host_limits.c"), folder / "host_limits"
    subprocess.run(["cc", "-O2", "-march=native", "-pthread", source, "-o", program], check=True)
    return json.loads(subprocess.check_output([program, folder]))


class Curves:
    """Counters that were read now and then, and that grow evenly in between."""

    def __init__(self) -> None:
        self.readings: dict[object, list[tuple[float, float]]] = defaultdict(list)

    def note(self, key: object, value: float) -> None:
        self.readings[key].append((time.time(), value))

    def growth(self, key: object, begin: float, end: float) -> float:
        times, values = np.array(self.readings[key] or [(0, 0)]).T
        first, last = np.interp([begin, end], times, values)
        return last - first


class Watcher:
    """Reads /proc and asks for the status while a job trains."""

    def __init__(self, run: Path, slow: str | None) -> None:
        self.run, self.slow, self.cores = run, slow, sorted(os.sched_getaffinity(0))
        self.curves, self.status_seconds = Curves(), list[float]()
        self.failed_statuses = 0
        # By epoch, when each machine wrote the manifest of its copy.
        self.copied: dict[int, dict[str, float]] = {}
        # By process and thread, so that the waits of a thread that has ended stay counted.
        self.core_waits: dict[int, dict[str, int]] = defaultdict(dict)

    def read_counters(self) -> None:
        for node in events(self.run, "node_started"):
            pid, waits = node["pid"], self.core_waits[node["pid"]]
            with suppress(OSError):
                for thread in os.listdir(f"/proc/{pid}/task"):
                    with open(f"/proc/{pid}/task/{thread}/schedstat", "rb", 0) as file:
                        waits[thread] = int(file.read().split()[1])
                    if node["machine"] == self.slow:
                        os.sched_setaffinity(int(thread), self.cores[:1])
            self.curves.note(pid, sum(waits.values()) / 1e9)
        lines = dict(line.split(maxsplit=1) for line in Path("/proc/stat").read_text().splitlines())
        ticks = np.sum([np.array(lines[f"cpu{core}"].split(), int) for core in self.cores], axis=0)
        for name, count in {"idle": ticks[3] + ticks[4], "stolen": ticks[7]}.items():
            self.curves.note(name, count / os.sysconf("SC_CLK_TCK"))
        with suppress(OSError):
            stalled = Path("/proc/pressure/io").read_text().split()[4].removeprefix("total=")
            self.curves.note("on disk", int(stalled) / 1e6)

    def read_disk_bytes(self) -> None:
        for started in events(self.run, "node_started") + events(self.run, "service_started"):
            with suppress(OSError):
                text = Path(f"/proc/{started['pid']}/io").read_text()
                for way, count in re.findall(r"^(read|write)_bytes: (\d+)", text, re.MULTILINE):
                    self.curves.note((started.get("role", "node"), way, started["pid"]), int(count))

    def ask_status(self) -> None:
        if events(self.run, "node_started"):
            began = time.monotonic()
            answer = subprocess.run([BINARY, "status", self.run, "--json"], capture_output=True)
            self.status_seconds.append(time.monotonic() - began)
            self.failed_statuses += answer.returncode != 0

    def note_copies(self) -> None:
        for epoch in {save["epoch"] for save in saved_epochs(self.run)} - self.copied.keys():
            time.sleep(STATUS_SECONDS)
            self.copied[epoch] = {}
            for machine, place in product(self.run.glob("machines/*"), ("", "local")):
                with suppress(OSError):
                    manifest = machine / place / f"epochs/{epoch:06}/manifest"
                    self.copied[epoch][machine.name] = manifest.stat().st_mtime

    @contextmanager
    def watching(self, profile: Path) -> Iterator[None]:
        done = threading.Event()

        def repeat(action: Callable[[], None], seconds: float) -> None:
            while not done.wait(seconds):
                action()

        chores = [(self.read_counters, PROC_SECONDS), (self.ask_status, STATUS_SECONDS)]
        chores += [(self.note_copies, STATUS_SECONDS), (self.read_disk_bytes, STATUS_SECONDS)]
        threads = [threading.Thread(target=repeat, args=chore) for chore in chores]
        record = f"perf record -q -N -B -g -e cpu-clock -F {PERF_HZ} -k CLOCK_REALTIME -C".split()
        perf = subprocess.Popen([*record, ",".join(map(str, self.cores)), "-o", profile])
        time.sleep(2)
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            done.set()
            perf.send_signal(signal.SIGINT)
            perf.wait()
            for thread in threads:
                thread.join()
        self.note_copies()


def read_profile(profile: Path) -> dict[int, dict[str, np.ndarray]]:
    """When each process was found at each kind of work."""
    command = ["perf", "script", "-i", str(profile), "--no-inline", "-F", "pid,time,ip,sym"]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    times: dict[int, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    known: dict[str, str] = {}
    for pid, when, stack in re.findall(r"^ *(\d+) +([\d.]+): *\n((?:\t.*\n)+)", text, re.MULTILINE):
        in_kernel = stack.lstrip().startswith("ffff")
        kinds, names = (KERNEL_KINDS, stack) if in_kernel else (USER_KINDS, stack.split("\n")[0])
        if names not in known:
            known[names] = next(kind for kind, words in kinds.items() if re.search(words, names))
        times[int(pid)][known[names]].append(float(when))
    return {pid: {kind: np.sort(at) for kind, at in of.items()} for pid, of in times.items()}


class Run(Timeline):
    """The timeline, and what was measured beside it."""

    def __init__(self, watcher: Watcher, profile: Path) -> None:
        folder, self.curves, self.samples = watcher.run, watcher.curves, read_profile(profile)
        plan = recorded(folder, "assignment")["plan"]
        super().__init__(events(folder), plan, recorded(folder, "trace"))
        if any(len(set(it.machines)) > 1 for it in self.partitions):
            sys.exit("the table is for plans that keep each partition on one machine")

    def worked(self, pids: Iterable[int], begin: float, end: float) -> Counter:
        """Core-seconds by kind of work."""
        seconds: Counter = Counter()
        for pid in pids:
            for kind, times in self.samples.get(pid, {}).items():
                seconds[kind] += np.diff(np.searchsorted(times, [begin, end]))[0] / PERF_HZ
        return seconds

    def spent(self, partition: Partition, begin: float, end: float) -> dict[str, float]:
        """How the time of the partition's mean thread divides."""
        work = self.worked(partition.pids, begin, end)
        sending, disk = (sum(work[kind] for kind in kinds) for kinds in (SENDING, DISK))
        busy = {
            "computing": work.total() - sending - disk,
            "sending": sending,
            "disk": disk,
            "core": sum(self.curves.growth(pid, begin, end) for pid in partition.pids),
        }
        threads = self.plan["cells"][partition.first_node]["threads"]
        seconds = {name: value / threads for name, value in busy.items()}
        return seconds | {"asleep": end - begin - sum(seconds.values())}

    def reason(self, phase: Phase) -> tuple[str, str]:
        spent = []
        for partition, end in zip(self.partitions, phase.ends, strict=True):
            *busy, core, asleep = self.spent(partition, phase.begin, end).values()
            spent.append({"busy": sum(busy), "no free core": core, "waiting": asleep})
        return self.why_last(phase, spent)


def shares(run: Run, phases: list[Phase]) -> list[str]:
    """Percentages of the machines' time up to the 90%."""
    spent: Counter = Counter()
    for phase, partition in product(phases, run.partitions):
        spent.update(run.spent(partition, phase.begin, quantile(phase.ends, 0.9)))
    if spent.total() < SHORTEST_SECONDS * len(phases) * len(run.partitions):
        return [""] * 5
    return [f"{100 * seconds / spent.total():.0f}" for seconds in spent.values()]


def print_phases(run: Run, watcher: Watcher, began: float) -> None:
    kinds = ("computing", "sending", "disk", "no core", "asleep")
    heading("phase", "half", "90%", "last", "tail", *kinds, "for", "why last")
    if run.first == 0:
        row("start", *marks([run.start(began)]), *[""] * 7)
    for name, same in run.rows():
        row(
            name,
            *marks(same),
            *shares(run, same),
            waits_for(run, same),
            tally(map(run.reason, same)),
        )
    copies = [
        Phase("save", 0, batch, run.end(batch), list(times.values()))
        for batch in run.batches
        # After a short epoch, the next one's copies may have replaced these before they were seen.
        if len(times := watcher.copied[batch + 1]) >= len(run.partitions)
    ]
    if copies:
        row("save", *marks(copies), *[""] * 7)


def print_extremes(run: Run, begin: float, end: float) -> None:
    """The machines that slept least and most, and the median one."""
    count, spent = len(run.batches), [run.spent(it, begin, end) for it in run.partitions]
    for at in np.argsort([it["asleep"] for it in spent])[[0, len(spent) // 2, -1]]:
        own, seconds = run.partitions[at], (f"{it / count:.1f}" for it in spent[at].values())
        size = f"{own.edges / 1e6:.2f}M edges, {own.rows / 1e3:.0f}k rows"
        print(f"{own.machines[0]}: {size}, s {' '.join(seconds)}")


def print_cores(run: Run, title: str, begin: float, end: float, count: int = 1) -> None:
    nodes = {pid for partition in run.partitions for pid in partition.pids}
    seconds = run.worked(nodes, begin, end)
    seconds["other processes"] = run.worked(run.samples.keys() - nodes - {0}, begin, end).total()
    seconds.update({name: run.curves.growth(name, begin, end) for name in ("idle", "stolen")})
    each = (f"{kind} {value / count:.0f}" for kind, value in seconds.most_common())
    print(f"core-s {title}:", ", ".join(each))


def disk_bytes(run: Run, begin: float, end: float) -> dict[str, float]:
    """What each kind of process read from the disk and wrote to it in an epoch."""
    moved: dict[str, float] = defaultdict(float)
    for key in run.curves.readings:
        if isinstance(key, tuple):
            moved[f"{key[0]} {key[1]}"] += run.curves.growth(key, begin, end) / len(run.batches)
    return moved


def print_limits(run: Run, job: dict, rates: dict[str, float], stored: float) -> None:
    """The least seconds for an epoch of GCNII in float32, by each part of the host alone."""
    meta = json.loads(Path(job["dataset"], "meta.json").read_text())
    layers, width = job["model"]["num_layers"], job["model"]["hidden_channels"]
    rows, features, terms = meta["vertices"], meta["features"], meta["edges"] + meta["vertices"]
    # A layer has three products and two sums over neighbours. The encoder has two products.
    flops = 2 * width * (rows * (3 * layers * width + 2 * features) + 2 * layers * terms)
    # Forward it reads X and X0, and writes X' and the stash. Backward it reads the stash, and reads
    # and writes the gradients of X and X0. Each way it reads the edges.
    memory = 4 * layers * (9 * rows * width + 2 * terms)
    amounts = {"flops": flops, "memory": memory, "disk": stored}
    amounts["loopback"] = mean(run.saves[batch]["bytes_between_nodes"] for batch in run.batches)
    for name, amount in amounts.items():
        rate = rates[name]
        print(f"limit by {name}: {amount / 1e9:.5g}G at {rate / 1e9:.4g}G/s, {amount / rate:.2f} s")


def train_and_print(options: argparse.Namespace) -> None:
    job = job_for(options.folder.resolve(), options)
    job["training"]["trace"] = True

    with tempfile.TemporaryDirectory() as name:
        folder = options.keep or Path(name)
        folder.mkdir(exist_ok=not options.keep)
        rates, watcher = host_limits(folder), Watcher(folder / "run", options.slow)
        with watcher.watching(folder / "profile"):
            began = time.time()
            with Training(write_job(folder, "run", job)):
                pass
            took = time.time() - began
        saves = saved_epochs(watcher.run)
        between = [f"{later['time'] - it['time']:.1f}" for it, later in pairwise(saves)]
        print(f"{took:.0f} s in all, first save {saves[0]['time'] - began:.1f}, then", *between[:9])
        print("weights", *(save["weights_sha256"][:8] for save in saves[:6]))
        print_troubles(events(watcher.run), began)

        run = Run(watcher, folder / "profile")
        threads, stash = run.plan["cells"][0]["threads"], dict(Counter(run.plan["stash"]))
        print(f"{len(run.partitions)} x {run.stages}, {threads} threads, {stash}", end=", ")
        print(f"peak {saves[-1]['peak_node_bytes'] / 1e9:.3f} GB")
        begin, end = run.begin(run.batches[0]), run.end(run.batches[-1])
        moved = disk_bytes(run, begin, end)
        print_limits(
            run, job, rates, moved["node read"] + moved["node write"] + moved["agent write"]
        )
        print(
            "MB an epoch:",
            *(f"{way} {n / 1e6:.0f}," for way, n in moved.items() if n > 1e6),
            end=" ",
        )
        stalled = run.curves.growth("on disk", begin, end) / len(run.batches)
        print(f"some thread waited for the disk {stalled:.2f} s")
        print_phases(run, watcher, began)
        statuses = {f"status ({watcher.failed_statuses} failed)": watcher.status_seconds}
        print_requests(statuses | run.request_seconds())
        print_awaited(run)
        print_extremes(run, begin, end)
        print_cores(run, "an epoch", begin, end, len(run.batches))
        if run.first == 0:
            first = events(watcher.run, "node_started")[0]["time"] - began
            title = f"of the start (first node at {first:.1f} s)"
            print_cores(run, title, began, quantile(run.start(began).ends, 0.9))
