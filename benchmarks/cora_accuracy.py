"""Trains examples/cora/job.toml on a cluster for several seeds, and prints the test accuracy.

    .venv/bin/python benchmarks/cora_accuracy.py cora.npz [--seeds 5] [--check-bits]

Each seed's score is that of its epoch of least validation loss. `--check-bits` also holds every
epoch of every seed to `stratum reference`.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import tomli_w

JOB = Path(__file__).parents[1] / "examples/cora/job.toml"
BINARY = os.environ.get("STRATUM_BIN", Path(sys.executable).with_name("stratum"))


def stratum(*arguments) -> None:
    done = subprocess.run([BINARY, *arguments], capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(done.stderr)


def saved_epochs(run: Path) -> list[dict]:
    events = map(json.loads, (run / "events.jsonl").read_text().splitlines())
    return [event for event in events if event["event"] == "epoch_saved"]


def accuracy(folder: Path, seed: int, check_bits: bool) -> float:
    job = tomllib.loads(JOB.read_text()) | {"dataset": "cora", "run": f"run-{seed}"}
    job["training"]["seed"] = seed
    (folder / "job.toml").write_text(tomli_w.dumps(job))
    stratum("train", folder / "job.toml")
    epochs = saved_epochs(folder / job["run"])
    best = min(epochs, key=lambda epoch: epoch["val_loss"])
    line = f"seed {seed}: {best['test_score']:.1%} at epoch {best['epoch']} of {len(epochs)}"
    if check_bits:
        stratum("reference", folder / "job.toml", "--run", folder / f"reference-{seed}")
        expected = saved_epochs(folder / f"reference-{seed}")
        if [e["weights_sha256"] for e in epochs] != [e["weights_sha256"] for e in expected]:
            sys.exit(f"{line}, and NOT the reference's bits")
        line += ", each with the reference's bits"
    print(line, flush=True)
    return best["test_score"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("source", type=Path, help="Cora with its public split and raw features")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--check-bits", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        stratum("import", "--normalize-features", options.source, folder / "cora")
        scores = [accuracy(folder, seed, options.check_bits) for seed in range(options.seeds)]
    print(f"mean {statistics.mean(scores):.2%} (published: 85.4%)")


if __name__ == "__main__":
    main()
