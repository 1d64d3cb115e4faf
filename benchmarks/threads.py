"""Times one node on few threads and on many, beside what the host itself allows.

    python benchmarks/threads.py DATASET [--few 8 --layers 4]

The node runs on `--few` cores, and then on all. Last, as many nodes on `--few` cores as fill the
host run side by side. They share only the hardware, so no node on all cores can scale better.
"""

import argparse
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean

from runs import saved_epochs, stratum, write_job


def epoch_seconds(options: argparse.Namespace, cores: list[int]) -> float:
    """Of the last epoch. Only the calling thread and its children are held to the `cores`."""
    os.sched_setaffinity(0, cores)
    job = {
        "dataset": str(options.dataset.resolve()),
        "model": {"kind": "gcnii", "num_layers": options.layers, "hidden_channels": 256},
        "training": {"epochs": options.epochs, "eval_every": 0},
        "cluster": {"nodes": 2, "machines": 2, "memory": options.memory},
        "plan": {"partitions": 1, "stages": 1, "threads": len(cores)},
    }
    with tempfile.TemporaryDirectory() as folder:
        stratum("train", path := write_job(Path(folder), "run", job))
        return saved_epochs(path.with_suffix(""))[-1]["seconds"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--few", type=int, default=8)
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument("--memory", default="24GB")
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    groups = [cores[at : at + options.few] for at in range(0, len(cores), options.few)]
    with ThreadPoolExecutor(len(groups)) as pool:
        time = partial(pool.map, partial(epoch_seconds, options))
        few, many, crowded = (mean(time(it)) for it in (groups[:1], [cores], groups))
    print(f"{options.few} threads: {few:.2f} s, and {crowded:.2f} s beside others on all cores")
    print(f"{len(cores)} threads: {many:.2f} s")
    print(f"efficiency {few / many / len(groups):.0%}, and the host's own {few / crowded:.0%}")


if __name__ == "__main__":
    main()
