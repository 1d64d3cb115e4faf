"""What the benchmarks share: running `stratum` on a job, and reading what the run recorded."""

import json
import os
import subprocess
import sys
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


def saved_epochs(run: Path) -> list[dict]:
    events = map(json.loads, (run / "events.jsonl").read_text().splitlines())
    return [event for event in events if event["event"] == "epoch_saved"]


def hashes(run: Path) -> list[str]:
    return [epoch["weights_sha256"] for epoch in saved_epochs(run)]


def setting(text: str) -> tuple[str, str, object]:
    """Parses `table.key=value` from the command line."""
    name, value = text.split("=", 1)
    table, key = name.split(".")
    try:
        return table, key, json.loads(value)
    except ValueError:
        return table, key, value
