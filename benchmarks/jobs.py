"""What the benchmarks share: writing a job, running the binary, and reading a run's log."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import tomli_w

BINARY = os.environ.get("STRATUM_BIN", Path(sys.executable).with_name("stratum"))


def attempt(*arguments) -> subprocess.CompletedProcess:
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True)


def stratum(*arguments) -> str:
    """Runs a command that must succeed, and returns what it printed."""
    done = attempt(*arguments)
    if done.returncode != 0:
        sys.exit(done.stderr)
    return done.stdout


def write_job(folder: Path, dataset: Path, **tables) -> Path:
    """Writes a job in a new folder inside `folder`. Its run is `run`, beside it."""
    job = Path(tempfile.mkdtemp(dir=folder), "job.toml")
    job.write_text(tomli_w.dumps({"dataset": str(dataset.absolute()), "run": "run"} | tables))
    return job


def saved_epochs(run: Path) -> list[dict]:
    events = map(json.loads, (run / "events.jsonl").read_text().splitlines())
    return [event for event in events if event["event"] == "epoch_saved"]
