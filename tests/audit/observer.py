"""Watches a run as its user and the kernel see it, and notes everything without judging it."""

import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from statistics import mean

import psutil
import tomli_w

from . import ledgers
from .machines import ETCD_FILES, Machine, role_of, send
from .testbed import Testbed

#: How far the reference may run ahead of the cluster.
REFERENCE_LEAD_EPOCHS = 50
SAMPLE_SECONDS = 3


class Tail:
    """Follows a file that may vanish, or lose its end with the power."""

    def __init__(self, path: Path):
        self.path, self.offset = path, 0

    def new_lines(self) -> list[str]:
        try:
            with self.path.open("rb") as file:
                file.seek(self.offset)
                text = file.read()
        except OSError:
            return []
        whole = text[: text.rfind(b"\n") + 1]
        self.offset += len(whole)
        return whole.decode(errors="replace").split("\n")[:-1]


class Reference:
    """`stratum reference` on the same job, kept just ahead of the run.

    It cannot keep up on a large graph. There, one node that no fault strikes takes its place.
    """

    def __init__(self, binary: Path, job: Path, run: Path, is_large: bool = False):
        self.log = run / "events.jsonl"
        self.epoch = 0
        self._tail = Tail(self.log)
        verb = ["train", _on_one_node(job, run)] if is_large else ["reference", job, "--run", run]
        command = ["env", "RAYON_NUM_THREADS=3", binary, *verb]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)

    def keep_ahead_of(self, epoch: int) -> None:
        for event in map(json.loads, self._tail.new_lines()):
            self.epoch = event["epoch"] if event["event"] == "epoch_saved" else self.epoch
        far_ahead = self.epoch > epoch + REFERENCE_LEAD_EPOCHS
        if self.process.poll() is None:
            leader = psutil.Process(self.process.pid)
            send([leader, *leader.children(True)], signal.SIGSTOP if far_ahead else signal.SIGCONT)


def _on_one_node(job: Path, run: Path) -> Path:
    """Writes the job beside itself, for one emulated machine."""
    cluster = {"nodes": 1, "machines": 1, "copies": 1, "memory": "8GB"}
    tables = tomllib.loads(job.read_text()) | {"run": str(run), "cluster": cluster}
    tables["plan"] = {"threads": 2}
    (path := job.with_name("one-node.toml")).write_text(tomli_w.dumps(tables))
    return path


class Observer:
    def __init__(self, bed: Testbed):
        self.bed, self.note = bed, bed.notebook.write
        self._log, self._terminal = Tail(bed.run / "events.jsonl"), Tail(bed.desk.log)
        self._events_seen = set(map(json.dumps, bed.told))
        self._train: subprocess.Popen | None = None

    def watch_run(self) -> None:
        self.every(0.05, self._read_logs)
        self.every(0.5, self._ask_status)

    def watch_machines(self, machines: list[Machine]) -> None:
        reader = ledgers.Reader(self.bed.notebook)
        self.every(0.5, lambda: reader.look(machines))
        self.every(SAMPLE_SECONDS, self._ask_kernel)

    def every(self, seconds: float, look: Callable[[], None]) -> None:
        def loop():
            while True:
                try:
                    look()
                except Exception as error:
                    # A thread that ended here would leave a record in which nothing goes wrong.
                    self.note("breach", promise="the audit sees all", what=repr(error))
                time.sleep(seconds)

        threading.Thread(target=loop, daemon=True).start()

    def _read_logs(self) -> None:
        if self._train is not self.bed.desk.main:
            self._train, self._log.offset = self.bed.desk.main, 0
        for line in self._log.new_lines():
            # A torn line is for the checker to find, in the final log.
            with contextlib.suppress(json.JSONDecodeError):
                event = json.loads(line)
                if json.dumps(event) not in self._events_seen:
                    self._events_seen.add(json.dumps(event))
                    self.note("seen", event=event)
                    self.bed.hear(event)
        for line in self._terminal.new_lines():
            if "stall" in line.lower():
                self.note("terminal", line=line)

    def _ask_status(self) -> None:
        asked, done = time.time(), self.bed.stratum("status", self.bed.run, "--json")
        reply = json.loads(done.stdout or "{}")
        if done.returncode:
            reply["error"] = done.stderr[-300:] or f"exit {done.returncode}"
        kept = {key: reply.get(key) for key in ("state", "epoch", "unreachable", "doubt", "error")}
        self.note("status", asked=asked, code=done.returncode, reply=kept)

    def _ask_kernel(self) -> None:
        machines = [self.bed.desk, *self.bed.machines]
        rows = [row for machine in machines for row in _describe(machine)]
        rows = [row for row in rows if row["role"] not in ("scheduler", None)]
        free_bytes = psutil.virtual_memory().available
        self.note("processes", all=rows, host_load=os.getloadavg()[0], host_free_bytes=free_bytes)
        own, busy = os.sched_getaffinity(0), psutil.cpu_percent(percpu=True)
        # A container may show its cores under other numbers.
        busy = [percent for core, percent in enumerate(busy) if core in own] or busy
        self.note("cores", idle_percent=100 - mean(busy))
        with contextlib.suppress(OSError):
            mounted = [machine for machine in machines if machine.disk.is_present()]
            etcd = {m.host: _stored_bytes(m.etcd_files()) for m in mounted}
            # Where etcd's files are in memory, they count as if they were on the disk.
            own = {
                m: m.disk.used_bytes() - _stored_bytes(m.disk.files(ETCD_FILES)) for m in mounted
            }
            used = {m.host: own[m] + etcd[m.host] for m in mounted}
            self.note("disks", used_bytes=used, etcd_bytes=etcd)


def _stored_bytes(paths: list[Path]) -> int:
    return sum(512 * path.stat().st_blocks for path in paths)


def _describe(machine: Machine) -> list[dict]:
    rows = []
    for process in machine.processes():
        # A process that is ending has no memory to speak of.
        with contextlib.suppress(psutil.Error, OSError, KeyError):
            status = Path(f"/proc/{process.pid}/status").read_text()
            kib = dict(re.findall(r"(\w+):\s+(\d+) kB", status))
            rows.append(
                {
                    "pid": process.pid,
                    "role": role_of(process),
                    "machine": machine.name,
                    "started": process.create_time(),
                    "resident_bytes": int(kib["VmRSS"]) * 1024,
                    "peak_bytes": int(kib["VmHWM"]) * 1024,
                    "limit_bytes": process.rlimit(psutil.RLIMIT_AS)[0],
                    "descriptors": process.num_fds(),
                    "threads": process.num_threads(),
                    "spill_bytes": sum(path.stat().st_size for path in spill_files(process.pid)),
                }
            )
    return rows


def spill_files(pid: int) -> list[Path]:
    """The files that a process has open for both writing and reading, named or not."""
    links = Path(f"/proc/{pid}/fd").iterdir()
    return [link for link in links if link.lstat().st_mode & 0o600 == 0o600 and link.is_file()]
