"""Trains each ready-made custom layer on a cluster, and compares the run with its plan.

python benchmarks/custom_layers.py DATASET [LAYER ...]
"""

import statistics
import sys
import tempfile
from functools import partial
from pathlib import Path

import stratum
from stratum.nn import conv

LAYERS, WIDTH = 4, 128
custom = partial(stratum.Custom, LAYERS, WIDTH)
MODELS = {
    "sage": stratum.SAGE(LAYERS, WIDTH),
    "mean": custom(layer=partial(conv.GraphConv, aggr="mean")),
    "max": custom(layer=partial(conv.GraphConv, aggr="max")),
    "deeper_gcn": custom(layer=conv.DeepGCNLayer, bare=True),
    "gat": custom(layer=partial(conv.GATConv, heads=4)),
}


def row(dataset: str, name: str, folder: Path) -> str:
    job = stratum.Job(
        dataset,
        folder / name,
        MODELS[name],
        training=stratum.Training(epochs=5, eval_every=0),
        cluster={"nodes": 4, "machines": 2, "memory": "2GB"},
        pin={"partitions": 4, "stages": 1, "threads": 1},
    )
    plan, epochs = job.plan(), job.train(progress=False).history[1:]
    seconds, last = statistics.median(epoch.seconds for epoch in epochs), epochs[-1]
    pairs = [
        (seconds, plan.epoch_seconds),
        (last.bytes_between_nodes / 1e6, plan.bytes_between_nodes / 1e6),
        (last.peak_node_bytes / 1e6, plan.peak_node_bytes / 1e6),
    ]
    return " | ".join([name, *(f"{found:.4g} ({planned:.4g})" for found, planned in pairs)])


def main() -> None:
    dataset, *names = sys.argv[1:]
    print("| layer | seconds an epoch (planned) | MB moved | peak MB |\n|---|---|---|---|")
    with tempfile.TemporaryDirectory() as folder:
        for name in names or MODELS:
            print(f"| {row(dataset, name, Path(folder))} |", flush=True)


if __name__ == "__main__":
    main()
