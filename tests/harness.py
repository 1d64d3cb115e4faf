"""Drives the `stratum` binary from outside, as a user would."""

import contextlib
import hashlib
import json
import os
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

import numpy as np
import psutil
import tomli_w
from safetensors.numpy import load_file

from graphs import Graph

T = TypeVar("T")

# Only ever reached by a hang, so it is long enough for a saturated laptop.
PATIENCE_SECONDS = 300

# For a Python of its own, which is to import the package under test.
PACKAGE_PATH = {"PYTHONPATH": str(Path(__file__).parents[1] / "python")}

# For a test of what the planner chooses. A busy host measures as many times slower.
RATES = {"core_gflops": 100, "disk_rate": "1GB/s"}

SMALL_JOB = {
    "model": {"kind": "gcnii", "num_layers": 4, "hidden_channels": 24, "dropout": 0.3},
    "optimizer": {"kind": "adam", "lr": 0.01},
    "training": {"epochs": 6, "eval_every": 2},
}


def rewrite(path: Path, text: str) -> None:
    """Forges one of a run's small files: it and its spare get `text`, under a good checksum."""
    content = text.rstrip().encode()
    bits = (byte >> bit & 1 for byte in hashlib.sha256(content).digest()[:8] for bit in range(8))
    for copy in (path.with_name(f".{path.name}.spare"), path):
        copy.write_bytes(content + b"\n" + bytes(b" \t"[bit] for bit in bits) + b"\n")


def wait_until(what: str, probe: Callable[[], T], seconds: float = PATIENCE_SECONDS) -> T:
    """Returns `probe`'s first true result."""
    deadline = time.monotonic() + seconds
    while not (result := probe()):
        assert time.monotonic() < deadline, f"waited {seconds} s in vain for {what}"
        time.sleep(0.05)
    return result


def kill_with_descendants(pid: int) -> None:
    parent = psutil.Process(pid)
    descendants = parent.children(recursive=True)
    parent.kill()
    for process in descendants:
        with contextlib.suppress(psutil.NoSuchProcess):  # It went with its parent.
            process.kill()


def freeze(processes: list[psutil.Process]) -> None:
    """Returns once they stand still. All threads run on until one of them has taken the signal."""

    def is_still(process: psutil.Process) -> bool:
        with contextlib.suppress(psutil.NoSuchProcess):  # It or one of its threads has just ended.
            states = {psutil.Process(thread.id).status() for thread in process.threads()}
            return states <= {psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE}
        return not process.is_running()

    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()
    wait_until("them to stand still", lambda: all(map(is_still, processes)))


@contextlib.contextmanager
def held_port() -> Iterator[str]:
    """An address that the kernel gives to no other test, and at which a server may still listen."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{holder.getsockname()[1]}"


def grid(partitions: int, stages: int, plan: dict | None = None, **cluster) -> dict:
    """The `cluster` and `plan` tables that pin a grid, on two machines unless told otherwise."""
    return {
        "cluster": {"nodes": partitions * stages, "machines": 2} | cluster,
        "plan": {"partitions": partitions, "stages": stages} | (plan or {}),
    }


class Run:
    """A run's folder."""

    def __init__(self, folder: Path):
        self.folder = folder
        # The log's text as last read, and its events. Tests poll a log that grows without end.
        self._parsed: tuple[str, list[dict]] = "", []

    def __fspath__(self) -> str:
        return str(self.folder)

    def events(self, kind: str | None = None) -> list[dict]:
        """The whole lines of `events.jsonl` so far."""
        log = self.folder / "events.jsonl"
        text = log.read_text() if log.exists() else ""
        known, events = self._parsed
        if not text.startswith(known):
            known, events = "", []
        *lines, unfinished = text[len(known) :].split("\n")
        events = events + [json.loads(line) for line in lines]
        self._parsed = text.removesuffix(unfinished), events
        return [dict(event) for event in events if kind in (None, event["event"])]

    def history(self) -> list[tuple]:
        """All that must be the same, to the bit, on any plan."""
        fields = ("epoch", "weights_sha256", "loss", "val_loss", "val_score", "test_score")
        fields += ("val_scores", "test_scores")
        return [tuple(map(event.get, fields)) for event in self.events("epoch_saved")]

    def latest_epoch(self) -> int:
        return max((event["epoch"] for event in self.events("epoch_saved")), default=0)

    def started(self) -> list[dict]:
        """The events that announce a process."""
        return self.events("node_started") + self.events("service_started")

    def address_of(self, role: str, machine: str) -> str:
        """Where the machine's latest agent, coordinator or member of etcd listens."""
        started = self.events("service_started")
        return [e["address"] for e in started if (e["role"], e["machine"]) == (role, machine)][-1]


class Job:
    """A job file, and the run that it names."""

    def __init__(self, path: Path, tables: dict):
        self.path, self.tables = path, tables
        self.run = Run(path.parent / tables["run"])
        self.update()

    def __fspath__(self) -> str:
        return str(self.path)

    def update(self, **changes) -> "Job":
        """Rewrites the file. A table's keys are merged, and None removes one."""
        for name, value in changes.items():
            if isinstance(value, dict):
                merged = self.tables.get(name, {}) | value
                value = {key: item for key, item in merged.items() if item is not None}
            self.tables[name] = value
        self.path.write_text(tomli_w.dumps(self.tables, indent=2))
        return self


class Background(subprocess.Popen):
    """A command that runs beside the test, in its own process group, with its output in a file."""

    def __init__(self, command: list, log: Path, **options):
        self.log = log
        with log.open("w") as output:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
            super().__init__(command, start_new_session=True, **streams, **options)

    def wait_for(self, what: str, probe: Callable[[], T]) -> T:
        """Like `wait_until`, but fails at once if the command ends first."""

        def probe_while_alive():
            ended, result = self.poll() is not None, probe()
            assert result or not ended, f"it ended before {what}:\n{self.log.read_text()}"
            return result

        return wait_until(what, probe_while_alive)

    def join_address(self) -> str:
        """Where a `stratum train` waits for agents, once it has said so."""
        return self.wait_for(
            "its address", lambda: re.search(r"--join (\S+)", self.log.read_text())
        )[1]

    def finish(self, code: int | None = 0) -> str:
        """Waits for the exit code `code`, or for any if None, and returns the output."""
        self.wait(PATIENCE_SECONDS)
        assert code in (None, self.returncode), f"exit {self.returncode}:\n{self.log.read_text()}"
        return self.log.read_text()


class Lab:
    """One test's folder, and every process that is started from it."""

    def __init__(self, binary: Path, folder: Path):
        self.binary, self.folder = binary, folder
        # Descendants inherit the mark, so they are found even after their parents have died.
        self.environment = os.environ | {"STRATUM_TEST_FOLDER": str(folder)}
        # Goes before every command, such as to enter a network namespace.
        self.prefix: list[str] = []
        self._made = 0

    def fresh(self, stem: str, suffix: str = "") -> Path:
        """A path that nothing uses yet."""
        self._made += 1
        return self.folder / f"{stem}-{self._made}{suffix}"

    def planted(self, name: str) -> Path:
        """A folder that another user made first, in a place like /var/tmp. It takes root."""
        nobody = 65534
        (public := self.fresh("public")).mkdir()
        public.chmod(0o1777)
        (folder := public / name).mkdir()
        folder.chmod(0o777)
        os.chown(folder, nobody, nobody)
        return folder

    def stratum(self, *arguments, code: int = 0, env: dict | None = None):
        """Runs a `stratum` command to its end, which must be the exit code `code`."""
        return self.run(self.binary, *arguments, code=code, env=env)

    def run(self, *command, code: int = 0, env: dict | None = None):
        """Runs any program to its end."""
        done = subprocess.run(
            [*self.prefix, *map(_text, command)],
            cwd=self.folder,
            env=self.environment | (env or {}),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=PATIENCE_SECONDS,
        )
        assert done.returncode == code, f"exit {done.returncode}:\n{done.stderr}"
        return done

    def start(self, *arguments, env: dict | None = None) -> Background:
        """Starts a `stratum` command in the background."""
        return self.spawn(self.binary, *arguments, env=env)

    def spawn(self, *command, env: dict | None = None) -> Background:
        """Starts any program in the background."""
        log, environment = self.fresh("output", ".log"), self.environment | (env or {})
        return Background(
            [*self.prefix, *map(_text, command)], log, env=environment, cwd=self.folder
        )

    def source(self, graph: Graph) -> Path:
        """Writes a graph as a folder of .npy files."""
        folder = self.fresh("source")
        folder.mkdir()
        for name, array in graph.items():
            np.save(folder / f"{name}.npy", array)
        return folder

    def dataset(self, graph: Graph) -> Path:
        folder = self.fresh("dataset")
        self.stratum("import", self.source(graph), folder)
        return folder

    def job(self, dataset: Path | str, **tables) -> Job:
        """Writes `SMALL_JOB`, changed by `tables`, with a run of its own."""
        places = {"dataset": str(dataset), "run": self.fresh("run").name}
        return Job(self.fresh("job", ".toml"), places | SMALL_JOB).update(**tables)

    def train(self, job: Job, env: dict | None = None) -> Run:
        self.stratum("train", job, env=env)
        return job.run

    def reference(self, job: Job) -> Run:
        run = Run(self.fresh("reference"))
        self.start("reference", job, "--run", run).finish()
        return run

    def export(self, run: Run, *options) -> dict[str, np.ndarray]:
        path = self.fresh("weights", ".safetensors")
        self.stratum("export", run, path, *options)
        return load_file(path)

    def processes(self) -> list[psutil.Process]:
        """All that this lab has started, directly or not, and that still lives."""
        return [
            process
            for process in psutil.process_iter(["environ"])
            if (process.info["environ"] or {}).get("STRATUM_TEST_FOLDER") == str(self.folder)
        ]

    def close(self) -> None:
        while processes := self.processes():
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            time.sleep(0.05)


def _text(argument) -> str:
    return os.fspath(argument) if isinstance(argument, os.PathLike) else str(argument)


def peaks_until_done(lab: Lab, command) -> dict[str, int]:
    """The largest resident size of each kind of Stratum's processes while `command` runs."""
    peaks = {}
    while command.poll() is None:
        for process in lab.processes():
            with contextlib.suppress(Exception):  # It has just ended.
                status = Path(f"/proc/{process.pid}/status").read_text()
                kind, peak = process.cmdline()[1], 1024 * int(status.split("VmHWM:")[1].split()[0])
                peaks[kind] = max(peaks.get(kind, 0), peak)
        time.sleep(0.05)
    command.finish()
    return peaks
