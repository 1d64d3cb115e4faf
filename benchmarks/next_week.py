"""What going on from last week's run keeps, on FB15k-237 as tables.

    python benchmarks/next_week.py fb15k237.npz FOLDER [--model gcn] [--seed 1]

Week 1 lacks a random 2% of the vertices, and week 2 has all, in other rows. A run trains on week 1,
and others go on from it on week 2. Each prints the filtered MRR of its first epochs: on all of week
2's validation pairs, and on week 1's alone, which compare with the old run's.
To judge them by, one run goes on with week 1, and one starts cold.
"""

import argparse
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import torch
from torch import nn

import stratum

NEW_SHARE, CHANNELS, OLD_EPOCHS, NEW_EPOCHS = 0.02, 128, 30, 4


class DistMult(nn.Module):
    def __init__(self, entities: int) -> None:
        super().__init__()
        self.entities, self.dropout = nn.Embedding(entities, CHANNELS), nn.Dropout(0.5)
        nn.init.uniform_(self.entities.weight, -0.1, 0.1)

    def forward(self, edge_index: torch.Tensor) -> torch.Tensor:
        return self.dropout(self.entities.weight)


def imported(source: Path, path: Path, lacks: dict[str, np.ndarray], **options) -> stratum.Dataset:
    """Each split has no triple with a vertex that it `lacks`. The rows are shuffled."""
    arrays, draw, parts = np.load(source), np.random.default_rng(len(path.name)), {}
    for split, absent in lacks.items():
        ends, types = arrays[f"{split}_edge_index"], arrays[f"{split}_edge_type"]
        rows = draw.permutation(np.flatnonzero(~np.isin(ends, absent).any(0)))
        columns = {
            "source": ends[0],
            "target": ends[1],
            "type": np.char.add("r", types.astype(str)),
        }
        columns = {name: it[rows] for name, it in columns.items()}
        parts[split] = pa.table(columns | {"split": [split] * len(rows)})
    every = np.setdiff1d(np.arange(int(arrays["num_nodes"])), lacks["train"])
    vertices, edges = (
        pa.table({"id": draw.permutation(every)}),
        parts["train"].drop_columns("split"),
    )
    pairs = pa.concat_tables(parts.values())
    return stratum.Dataset.from_tables(
        vertices, edges, path, pairs=pairs, type_column="type", undirected=True, **options
    )


def job(dataset: stratum.Dataset, run: Path, epochs: int, every: int) -> stratum.Job:
    torch.manual_seed(arguments.seed)
    model = DistMult(dataset.num_nodes)
    if arguments.model == "gcn":
        model = stratum.GCN(num_layers=1, hidden_channels=CHANNELS, embeddings="learned")
    training = stratum.Training(
        epochs=epochs, batches_per_epoch=8, negatives=256, eval_every=every, seed=arguments.seed
    )
    optimizer = stratum.AdamW(lr=0.03 if arguments.model == "distmult" else 0.01, weight_decay=0.3)
    return stratum.Job(dataset, run, model, optimizer, training, cluster={"nodes": 2, "cores": 1})


def show(title: str, job: stratum.Job, **options) -> stratum.Run:
    began = time.monotonic()
    run = job.train(progress=False, **options)
    scores = [f"{it.epoch}: {it.val_score:.4f}" for it in run.history if it.val_score is not None]
    print(
        f"{title:32} {', '.join(scores[-NEW_EPOCHS:])} ({time.monotonic() - began:.0f} s)",
        flush=True,
    )
    return run


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("source", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--model", choices=["distmult", "gcn"], default="distmult")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    source, folder = arguments.source, arguments.folder
    count = int(np.load(source)["num_nodes"])
    new = np.random.default_rng(arguments.seed).choice(
        count, round(count * NEW_SHARE), replace=False
    )
    none = new[:0]

    first = imported(source, folder / "week1", {"train": new, "val": new, "test": new})
    old = show("week 1", job(first, folder / "old", OLD_EPOCHS, 5))
    same = job(first, folder / "same", OLD_EPOCHS + NEW_EPOCHS, 1)
    show("week 1 again", same, from_run=old.path)
    for title, held_out in [("week 1's pairs", new), ("all pairs", none)]:
        lacks = {"train": none, "val": held_out, "test": held_out}
        second = imported(source, folder / f"week2, {title}", lacks, like=first)
        warm = job(second, folder / f"warm, {title}", OLD_EPOCHS + NEW_EPOCHS, 1)
        show(f"week 2, on {title}", warm, from_run=old.path)
    show("week 2, cold", job(second, folder / "cold", NEW_EPOCHS, 1))
