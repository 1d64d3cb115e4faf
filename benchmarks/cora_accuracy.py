"""Trains examples/cora/job.toml on a cluster for several seeds, and prints the test accuracy.

    .venv/bin/python benchmarks/cora_accuracy.py cora.npz [--seeds 5] [--check-bits]

Each seed's score is that of its epoch of least validation loss. `--check-bits` also holds every
epoch of every seed to `stratum reference`.
"""

import argparse
import statistics
import tempfile
import tomllib
from pathlib import Path

from runs import imported, require_same_bits, saved_epochs, stratum, write_job

JOB = Path(__file__).parents[1] / "examples/cora/job.toml"


def accuracy(folder: Path, dataset: Path, seed: int, check_bits: bool) -> float:
    tables = tomllib.loads(JOB.read_text()) | {"dataset": str(dataset)}
    tables["training"]["seed"] = seed
    run = folder / f"run-{seed}"
    job = write_job(folder, run.name, tables)
    stratum("train", job)
    epochs = saved_epochs(run)
    best = min(epochs, key=lambda epoch: epoch["val_loss"])
    line = f"seed {seed}: {best['test_score']:.1%} at epoch {best['epoch']} of {len(epochs)}"
    if check_bits:
        require_same_bits(run, job)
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
        dataset = imported(options.source, folder, "--normalize-features")
        scores = [
            accuracy(folder, dataset, seed, options.check_bits) for seed in range(options.seeds)
        ]
    print(f"mean {statistics.mean(scores):.2%} (published: 85.4%)")


if __name__ == "__main__":
    main()
