"""Trains the main job, and prints the table of journal/where-the-time-goes.md.

    RUSTFLAGS=-Csymbol-mangling-version=v0 MATURIN_STRIP=false make
    .venv/bin/python benchmarks/where_time_goes.py DATASET [--set cluster.machines=128 --slow m3]

It needs a quiet host, root, `perf` and `cc`. Those two variables keep the kernels' names in the
program, so that `perf` can tell computing from sending. The options are those of `main_job.py`.
Ends of phases come from the run's timeline, processor time from `perf`, waits for a core from
/proc, and the host's limits from `host_limits.c`. The journal's page explains each column.
"""

import argparse
import json
import math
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
from dataclasses import dataclass
from itertools import pairwise, product
from pathlib import Path
from statistics import mean, median

import numpy as np

from main_job import add_job_options, job_for
from runs import BINARY, Training, events, recorded, saved_epochs, write_job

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


def quantile(values: Iterable[float], share: float) -> float:
    """The least value that so many of them do not exceed."""
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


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


@dataclass
class Span:
    name: str
    begin: float
    end: float


@dataclass
class Machine:
    """A partition's nodes, which take turns on the same threads' worth of cores."""

    name: str
    pids: list[int]
    threads: int
    edges: int
    rows: int
    # By stage and batch.
    spans: dict[tuple[int, int], list[Span]]

    def last(self, name: str, stage: int, batch: int) -> Span:
        return [span for span in self.spans[stage, batch] if span.name == name][-1]


@dataclass
class Phase:
    """One epoch's. It begins when the last machine has finished the phase before."""

    name: str
    stage: int
    batch: int
    begin: float
    ends: list[float]


class Run:
    """What was measured. Only the epochs that follow a saved one on the last plan count."""

    def __init__(self, watcher: Watcher, profile: Path) -> None:
        folder, self.curves, self.samples = watcher.run, watcher.curves, read_profile(profile)
        self.plan, self.saves = recorded(folder, "assignment")["plan"], saved_epochs(folder)
        self.stages, self.stalls = len(self.plan["layers"]), events(folder, "stalled")
        resumed = max((event["epoch"] for event in events(folder, "resumed")), default=0)
        self.batches = range(resumed + 1, len(self.saves))
        if not self.batches:
            sys.exit(f"the run resumed from epoch {resumed}, so it needs more --epochs")
        spans: dict[int, dict] = defaultdict(lambda: defaultdict(list))
        for it in recorded(folder, "trace")["traceEvents"]:
            if it["ph"] == "X":
                span = Span(it["name"], it["ts"] / 1e6, (it["ts"] + it["dur"]) / 1e6)
                spans[it["pid"]][it["tid"], it["args"]["batch"]].append(span)
        started = {event["node"]: event for event in events(folder, "node_started")}
        self.machines = []
        for partition, counts in enumerate(self.plan["counts"]):
            first, flow = partition * self.stages, counts["forward"]
            if len({started[first + stage]["machine"] for stage in range(self.stages)}) > 1:
                sys.exit("the table is for plans that keep each partition on one machine")
            machine = Machine(
                started[first]["machine"],
                [started[first + stage]["pid"] for stage in range(self.stages)],
                self.plan["cells"][first]["threads"],
                flow["local_edges"] + flow["remote_edges"],
                256 * counts["tiles"] + counts["mirrors"],
                spans[partition],
            )
            self.machines.append(machine)

    def ends(self, name: str, stage: int, batch: int) -> list[float]:
        return [machine.last(name, stage, batch).end for machine in self.machines]

    def ready(self) -> list[float]:
        """When each machine's nodes had all loaded their parts, and made their links."""
        return [
            max(min(it.begin for it in machine.spans[stage, 0]) for stage in range(self.stages))
            for machine in self.machines
        ]

    def phases(self, batch: int) -> Iterator[Phase]:
        order = [("forward", stage) for stage in range(self.stages)]
        order += [("backward", stage) for stage in reversed(range(self.stages))]
        begin = max(self.ends("step", 0, batch - 1))
        for name, stage in [*order, ("step", 0)]:
            ends = self.ends(name, stage, batch)
            yield Phase(name, stage, batch, begin, ends)
            begin = max(ends)

    def worked(self, pids: Iterable[int], begin: float, end: float) -> Counter:
        """Core-seconds by kind of work."""
        seconds: Counter = Counter()
        for pid in pids:
            for kind, times in self.samples.get(pid, {}).items():
                seconds[kind] += np.diff(np.searchsorted(times, [begin, end]))[0] / PERF_HZ
        return seconds

    def spent(self, machine: Machine, begin: float, end: float) -> dict[str, float]:
        """How the time of the machine's mean thread divides."""
        work = self.worked(machine.pids, begin, end)
        sending, disk = (sum(work[kind] for kind in kinds) for kinds in (SENDING, DISK))
        busy = {
            "computing": work.total() - sending - disk,
            "sending": sending,
            "disk": disk,
            "core": sum(self.curves.growth(pid, begin, end) for pid in machine.pids),
        }
        seconds = {name: value / machine.threads for name, value in busy.items()}
        return seconds | {"asleep": end - begin - sum(seconds.values())}

    def waits(self, machine: Machine, phase: Phase, end: float) -> dict[str, float]:
        """What the node's own timers say that it waited for."""
        causes = {"link": "peers", "disk": "spill", "save": "saving", "hand-off": "hand-off"}
        seconds: dict[str, float] = defaultdict(float)
        for span in machine.spans[phase.stage, phase.batch]:
            if cause := "stage" if span.name.startswith("wait") else causes.get(span.name):
                seconds[cause] += max(0, min(span.end, end) - max(span.begin, phase.begin))
        return seconds

    def why_last(self, phase: Phase) -> tuple[str, str]:
        """The last machine, and in what it spent most beyond the median one."""
        end = max(phase.ends)
        at = phase.ends.index(end)
        last = self.machines[at]
        if any(phase.begin < stall["time"] < end for stall in self.stalls):
            return last.name, "a fault"
        spent = [
            self.spent(it, phase.begin, own)
            for it, own in zip(self.machines, phase.ends, strict=True)
        ]
        busy = [it["computing"] + it["sending"] + it["disk"] for it in spent]
        due = median(busy) * self.work_of(last)
        beyond = {
            "more work": due - median(busy),
            "slower cores": busy[at] - due,
            "no free core": spent[at]["core"] - median(it["core"] for it in spent),
            "waiting": spent[at]["asleep"] - median(it["asleep"] for it in spent),
        }
        return last.name, max(beyond, key=beyond.__getitem__)

    def work_of(self, machine: Machine) -> float:
        """Its edges and rows over the median machine's, with equal weights."""
        edges, rows = median(it.edges for it in self.machines), [it.rows for it in self.machines]
        return (machine.edges / edges + machine.rows / median(rows)) / 2

    def exchanges(self, phase: Phase) -> list[list[Span]]:
        """For each exchange, every machine's wait, which ends with it. None if a wait was nil."""
        waits = []
        for machine in self.machines:
            whole = machine.last(phase.name, phase.stage, phase.batch)
            spans = [it for it in machine.spans[phase.stage, phase.batch] if it.name == "link"]
            waits.append([it for it in spans if whole.begin < it.end <= whole.end + 1e-4])
        is_matched = len(set(map(len, waits))) == 1
        return [list(each) for each in zip(*waits, strict=True)] if is_matched else []


def row(*cells: object) -> None:
    print("|" + "|".join(map(str, cells)) + "|")


def marks(phases: list[Phase]) -> list[str]:
    """When half, 90% and all had finished, and the tail, as means over the epochs."""
    half, most, last = (
        mean(quantile(phase.ends, share) - phase.begin for phase in phases)
        for share in (0.5, 0.9, 1)
    )
    return [f"{seconds:.2f}" for seconds in (half, most, last, last - most)]


def shares(run: Run, phases: list[Phase]) -> list[str]:
    """Percentages of the machines' time up to the 90%, and what the timers put waits down to."""
    spent: Counter = Counter()
    waits: Counter = Counter()
    for phase in phases:
        end = quantile(phase.ends, 0.9)
        for machine in run.machines:
            spent.update(run.spent(machine, phase.begin, end))
            waits.update(run.waits(machine, phase, end))
    whole = spent.total()
    causes = [f"{cause} {100 * s / whole:.0f}" for cause, s in waits.items() if s > whole / 200]
    if whole < SHORTEST_SECONDS * len(phases) * len(run.machines):
        return [""] * 5 + [", ".join(causes)]
    return [f"{100 * seconds / whole:.0f}" for seconds in spent.values()] + [", ".join(causes)]


def reasons(run: Run, phases: list[Phase]) -> str:
    names, causes = zip(*map(run.why_last, phases), strict=True)
    tally = ", ".join(f"{cause} {count}" for cause, count in Counter(causes).most_common())
    name, count = Counter(names).most_common(1)[0]
    return tally + (f"; {name} {count} times" if count > 1 else "")


def print_phases(run: Run, watcher: Watcher, began: float) -> None:
    columns = "half|90%|last|tail|computing|sending|disk|no core|asleep|for|why last"
    row("phase", columns)
    row(*["---"] * 12)
    if run.batches[0] == 1:
        row("start", *marks([Phase("start", 0, 0, began, run.ready())]), *[""] * 7)
    epochs = [list(run.phases(batch)) for batch in run.batches]
    for same in map(list, zip(*epochs, strict=True)):
        layers = run.plan["layers"][same[0].stage]
        name = f"{same[0].name} {layers['start']}-{layers['end'] - 1}"
        name = "step" if same[0].name == "step" else name
        row(name, *marks(same), *shares(run, same), reasons(run, same))
    every = [phase for epoch in epochs for phase in epoch]
    sums = [f"{float(seconds):.2f}" for seconds in np.array(marks(every), float) * len(epochs[0])]
    row("epoch", *sums, *shares(run, every), reasons(run, every))
    copies = [
        Phase("save", 0, batch, max(run.ends("step", 0, batch)), list(times.values()))
        for batch in run.batches
        # After a short epoch, the next one's copies may have replaced these before they were seen.
        if len(times := watcher.copied[batch + 1]) >= len(run.machines)
    ]
    if copies:
        row("save", *marks(copies), *[""] * 7)


def print_requests(run: Run, watcher: Watcher) -> None:
    phases = [phase for batch in run.batches for phase in run.phases(batch)]
    steps = [list(pairwise(run.exchanges(phase))) for phase in phases]
    spans = [span for it in run.machines for spans in it.spans.values() for span in spans]
    requests = {
        f"status ({watcher.failed_statuses} failed)": watcher.status_seconds,
        "save": [run.saves[it]["time"] - max(run.ends("step", 0, it)) for it in run.batches],
        "exchange": [
            later.end - earlier.end
            for pairs in steps
            for pair in pairs
            for earlier, later in zip(*pair, strict=True)
        ],
        "hand-off": [span.end - span.begin for span in spans if span.name == "hand-off"],
    }
    for name, seconds in requests.items():
        if seconds:
            typical, slow, worst = (1000 * quantile(seconds, share) for share in (0.5, 0.99, 1))
            print(f"{name}: {len(seconds)}, ms {typical:.0f}, 99% {slow:.0f}, most {worst:.0f}")


def print_stragglers(run: Run, begin: float, end: float) -> None:
    """Machines meet in every exchange, so a slow one shows there, as the one that waits least."""
    count, phases = len(run.batches), [it for batch in run.batches for it in run.phases(batch)]
    exchanges = [exchange for phase in phases for exchange in run.exchanges(phase)]
    waits = np.array([[it.end - it.begin for it in each] for each in exchanges])
    if exchanges:
        ends = [[it.end for it in each] for each in exchanges]
        tail = sum(max(each) - quantile(each, 0.9) for each in ends) / count
        awaited = Counter(run.machines[at].name for at in waits.argmin(axis=1)).most_common(3)
        print(
            f"{len(exchanges)} exchanges, s an epoch: tails {tail:.2f}, mean wait "
            f"{waits.mean(axis=1).sum() / count:.1f}, least {waits.min(axis=1).sum() / count:.1f}; "
            f"least in {', '.join(f'{name} {times}' for name, times in awaited)}"
        )
    spent = [run.spent(machine, begin, end) for machine in run.machines]
    for at in np.argsort([it["asleep"] for it in spent])[[0, len(spent) // 2, -1]]:
        machine, seconds = run.machines[at], (f"{it / count:.1f}" for it in spent[at].values())
        size = f"{machine.edges / 1e6:.2f}M edges, {machine.rows / 1e3:.0f}k rows"
        print(f"{machine.name}: {size}, s {' '.join(seconds)}")


def print_cores(run: Run, title: str, begin: float, end: float, count: int = 1) -> None:
    nodes = {pid for machine in run.machines for pid in machine.pids}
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--slow", metavar="MACHINE", help="holds its nodes to one core")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="for the run and its profile")
    add_job_options(parser)
    options = parser.parse_args()
    job = job_for(options.dataset.resolve(), options)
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
        for kind in ("stalled", "slow", "replanned"):
            for event in events(watcher.run, kind)[:2]:
                words = event.get("reason") or f"{event['machines']} {event['cause']}"
                print(f"{kind} at {event['time'] - began:.0f} s: {words[:150]}")

        run = Run(watcher, folder / "profile")
        threads, stash = run.machines[0].threads, dict(Counter(run.plan["stash"]))
        print(f"{len(run.machines)} x {run.stages}, {threads} threads, {stash}", end=", ")
        print(f"peak {saves[-1]['peak_node_bytes'] / 1e9:.3f} GB")
        begin, end = (max(run.ends("step", 0, it)) for it in (run.batches[0] - 1, run.batches[-1]))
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
        print_requests(run, watcher)
        print_stragglers(run, begin, end)
        print_cores(run, "an epoch", begin, end, len(run.batches))
        if run.batches[0] == 1:
            first = events(watcher.run, "node_started")[0]["time"] - began
            title = f"of the start (first node at {first:.1f} s)"
            print_cores(run, title, began, quantile(run.ready(), 0.9))


if __name__ == "__main__":
    main()
