"""Trains the stand-in job, and prints saved epochs an hour. The last line is JSON.

    .venv/bin/python benchmarks/main_job.py GRAPH [--layers 8 --pyg --check-bits]

GRAPH is a source graph, or without `--pyg` an imported dataset. The job is GCNII 32 x 256 on
44 nodes of 2 GB on 11 emulated machines, so the host needs about 90 GB. `--set plan.stages=1`
changes any key of the job.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

from runs import (
    hashes,
    imported,
    recorded,
    saved_epochs,
    seconds_by_work,
    setting,
    stratum,
    write_job,
)

EMULATED = {"nodes": 44, "machines": 11}
WORK = ("forward", "backward", "link", "hand-off", "reduce", "step")


def add_job_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--kind", default="gcnii")
    parser.add_argument("--layers", type=int, default=32)
    parser.add_argument("--width", type=int, default=256)
    parser.add_argument("--epochs", type=int, default=5)
    parser.add_argument("--set", type=setting, action="append", default=[], metavar="TABLE.KEY=V")


def job_for(dataset: Path, options: argparse.Namespace, cluster: dict = EMULATED) -> dict:
    model = {"kind": options.kind, "num_layers": options.layers, "hidden_channels": options.width}
    job = {
        "dataset": str(dataset),
        "model": model,
        "optimizer": {"kind": "adam", "lr": 0.01},
        "training": {"epochs": options.epochs, "eval_every": 0},
        "cluster": cluster | {"memory": "2GB"},
        "plan": {},
    }
    for table, key, value in options.set:
        job[table][key] = value
    return job


def train(job: Path) -> dict:
    """An epoch's time is that from one save to the next, so everything is counted."""
    began = time.time()
    stratum("train", job)
    run = job.with_suffix("")
    epochs, plan, work = saved_epochs(run), recorded(run, "plan"), seconds_by_work(run)
    seconds = [later["time"] - earlier["time"] for earlier, later in pairwise(epochs)]
    return {
        "grid": f"{plan['partitions']}x{plan['stages']}",
        "epoch_seconds": statistics.median(seconds),
        "slowest_over_median": max(seconds) / statistics.median(seconds),
        "seconds_to_first_save": epochs[0]["time"] - began,
        "seconds_by_work": {kind: round(work[kind], 3) for kind in WORK},
        "bytes_between_nodes": epochs[-1]["bytes_between_nodes"],
        "peak_node_bytes": epochs[-1]["peak_node_bytes"],
        "losses": [epochs[0]["loss"], epochs[-1]["loss"]],
        "weights_sha256": epochs[-1]["weights_sha256"],
    }


def check_bits(folder: Path, job: dict, epochs: int) -> None:
    """The reference is plain and slow, so it trains only the first epochs."""
    shorter = job | {"training": job["training"] | {"epochs": epochs}}
    stratum("reference", write_job(folder, "reference", shorter), "--run", folder / "reference")
    if hashes(folder / "run")[:epochs] != hashes(folder / "reference"):
        sys.exit("these are NOT the reference's bits")
    print(f"the first {epochs} epochs have the reference's bits")


def pyg_seconds(options: argparse.Namespace) -> float:
    command = [sys.executable, options.pyg, options.graph]
    command += ["--layers", str(options.layers), "--width", str(options.width)]
    command += ["--kind", options.kind] if options.kind != "gcnii" else []
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return json.loads(output.splitlines()[-1])["epoch_seconds"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    add_job_options(parser)
    parser.add_argument("--check-bits", nargs="?", type=int, const=2, metavar="EPOCHS")
    rival = Path(__file__).with_name("pyg_rival.py")
    parser.add_argument("--pyg", nargs="?", const=rival, metavar="SCRIPT", help="time PyG too")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        tables = job_for(imported(options.graph, folder), options)
        result = train(write_job(folder, "run", tables))
        print(f"{3600 / result['epoch_seconds']:.1f} saved epochs an hour", flush=True)
        if options.check_bits:
            check_bits(folder, tables, options.check_bits)
    if options.pyg:
        result["pyg_epoch_seconds"] = pyg_seconds(options)
        print(f"{result['pyg_epoch_seconds'] / result['epoch_seconds']:.2f} times PyG's speed")
    print(json.dumps(result))


if __name__ == "__main__":
    main()
