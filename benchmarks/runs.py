"""What the benchmarks share: running `stratum` on a job, and reading what the run recorded."""

import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import tomli_w

BINARY = os.environ.get("STRATUM_BIN", Path(sys.executable).with_name("stratum"))


def stratum(*arguments) -> str:
    """Runs a command and returns its output. A failure ends the benchmark."""
    done = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(done.stderr)
    return done.stdout


def imported(graph: Path, folder: Path, *options) -> Path:
    """`graph` if it is a dataset already, or else its import into `folder`."""
    if (graph / "meta.json").exists():
        return graph.resolve()
    stratum("import", *options, graph, folder / "dataset")
    return folder / "dataset"


def write_job(folder: Path, name: str, job: dict) -> Path:
    """Writes a job whose run is `folder/name`."""
    path = folder / f"{name}.toml"
    path.write_text(tomli_w.dumps(job | {"run": name}))
    return path


def planned(job: Path) -> dict:
    return json.loads(stratum("plan", job, "--json"))


def recorded(run: Path, name: str):
    """One of a run's JSON files, such as `plan` or `nodes`."""
    return json.loads((run / f"{name}.json").read_text())


def events(run: Path, kind: str | None = None) -> list[dict]:
    """The events so far, or those of one kind."""
    log = run / "events.jsonl"
    lines = log.read_text().split("\n")[:-1] if log.exists() else []
    return [event for event in map(json.loads, lines) if kind in (None, event["event"])]


def saved_epochs(run: Path) -> list[dict]:
    return events(run, "epoch_saved")


def seconds_by_work(run: Path) -> Counter:
    """What the mean partition's nodes spent on each kind of work in the last epoch.

    A partition's stages take turns at staleness 0, so their work adds up to the epoch.
    """
    nodes, work = recorded(run, "nodes"), Counter()
    partitions = len({node["partition"] for node in nodes})
    for node in nodes:
        work.update({kind: seconds / partitions for kind, seconds in node["seconds"].items()})
    return work


def link_bytes(nodes: list[dict]) -> dict[str, int]:
    """What each machine sent to others in the last epoch."""
    sent = Counter()
    for node in nodes:
        here = node["machine"]
        sent[here] += sum(count for to, count in node["bytes_sent"].items() if to != here)
    return sent


class Training:
    """`stratum train` beside the body of a `with`, whose end waits for it."""

    def __init__(self, job: Path):
        self.run, self.log = job.with_suffix(""), job.with_suffix(".log")
        self.interrupted = False
        with self.log.open("w") as log:
            self.process = subprocess.Popen([BINARY, "train", job], stdout=log, stderr=log)

    def __enter__(self) -> "Training":
        return self

    def __exit__(self, error, *_) -> None:
        if error:
            self.interrupt()
        if self.process.wait() != 0 and not self.interrupted:
            sys.exit(self.log.read_text())

    def interrupt(self) -> None:
        self.interrupted = True
        self.process.terminate()

    def wait_for(self, kind: str, count: int) -> list[dict]:
        """Returns the events of one kind, once there are `count` of them."""
        while len(found := events(self.run, kind)) < count:
            if self.process.poll() is not None and len(events(self.run, kind)) < count:
                sys.exit(self.log.read_text())
            time.sleep(0.1)
        return found

    def node_pids(self, nodes: int) -> dict[int, int]:
        return {event["node"]: event["pid"] for event in self.wait_for("node_started", nodes)}


def hashes(run: Path) -> list[str]:
    return [epoch["weights_sha256"] for epoch in saved_epochs(run)]


def require_same_bits(run: Path, job: Path) -> None:
    """Ends the benchmark unless `run` has all the bits that the reference gives `job`."""
    reference = run.with_name(f"{run.name}-reference")
    stratum("reference", job, "--run", reference)
    if hashes(run) != hashes(reference):
        sys.exit(f"{run.name} does NOT have the reference's bits")


def setting(text: str) -> tuple[str, str, object]:
    """Parses `table.key=value` from the command line."""
    name, value = text.split("=", 1)
    table, key = name.split(".")
    try:
        return table, key, json.loads(value)
    except ValueError:
        return table, key, value
