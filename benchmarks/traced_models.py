"""Trains traced PyG models on a cluster, and compares the run with its plan, or with PyG itself.

python benchmarks/traced_models.py DATASET [MODEL ...]
python benchmarks/traced_models.py pyg {small,large} [FAMILY ...] [--partitions 1 8]
"""

import os
import statistics
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import safetensors.torch
import torch
import torch_geometric.nn as pyg
from torch import nn

import against_pyg
import stratum
from stratum.pyg import Network

LAYERS, WIDTH = 4, 128


@dataclass(frozen=True)
class Recipe:
    """Makes a `Stack` for a dataset. `layer` and each of `after` are given the width."""

    layer: Callable[[int], nn.Module]
    after: tuple[Callable[[int], nn.Module], ...] = ()
    layers: int = LAYERS
    width: int = WIDTH
    initial_weights: Path | None = None

    def __call__(self, features: int, outputs: int) -> nn.Module:
        model = Stack(self, features, outputs)
        if self.initial_weights:
            model.load_state_dict(safetensors.torch.load_file(self.initial_weights))
        return model


class Stack(nn.Module):
    """An encoder, some of one layer, and a head."""

    def __init__(self, recipe: Recipe, features: int, outputs: int) -> None:
        super().__init__()
        width, layers = recipe.width, range(recipe.layers)
        self.encoder, self.head = nn.Linear(features, width), nn.Linear(width, outputs)
        self.convs = nn.ModuleList(recipe.layer(width) for _ in layers)
        self.afters = nn.ModuleList(
            nn.Sequential(*(it(width) for it in recipe.after)) for _ in layers
        )

    def forward(self, x, edge_index):
        x = self.encoder(x).relu()
        for conv, after in zip(self.convs, self.afters, strict=True):
            x = after(conv(x, edge_index))
        return self.head(x)


def deeper_gcn(aggr: str, width: int) -> nn.Module:
    conv = pyg.GENConv(width, width, aggr, learn_t=True, norm="layer")
    return pyg.DeepGCNLayer(conv, nn.LayerNorm(width), nn.ReLU(), "res+")


def gat(width: int, heads: int = 4) -> nn.Module:
    return pyg.GATConv(width, width // heads, heads)


def sage(width: int) -> nn.Module:
    return pyg.SAGEConv(width, width)


def gin(width: int) -> nn.Module:
    mlp = nn.Sequential(nn.Linear(width, width), nn.ReLU(), nn.Linear(width, width))
    return pyg.GINConv(mlp, train_eps=True)


class PlainSoftmax(pyg.SimpleConv):
    """Softmax over neighbours as two plain sums, which overflow where a score passes 88."""

    def forward(self, x, edge_index):
        weights = x.exp()
        total = super().forward(weights, edge_index)
        return super().forward(weights * x, edge_index) / (total + 1e-16)


def relu(_: int) -> nn.Module:
    return nn.ReLU()


MODELS = {
    "built_in_gcnii": lambda *_: stratum.GCNII(LAYERS, WIDTH),
    "gcnii": partial(Network, stratum.GCNII(LAYERS, WIDTH)),
    "built_in_sage": lambda *_: stratum.SAGE(LAYERS, WIDTH),
    "sage": Recipe(sage, (relu,)),
    "sage_gelu": Recipe(sage, (lambda _: nn.GELU(),)),
    "sage_layer_norm": Recipe(sage, (nn.LayerNorm, relu)),
    "sage_batch_norm": Recipe(sage, (nn.BatchNorm1d, relu)),
    "max": Recipe(lambda width: pyg.GraphConv(width, width, "max"), (relu,)),
    "tanh": Recipe(lambda width: pyg.GraphConv(width, width), (lambda _: nn.Tanh(),)),
    "gin": Recipe(gin, (relu,)),
    "gat": Recipe(gat, (relu,)),
    "gat1": Recipe(partial(gat, heads=1), (relu,)),
    "gat8": Recipe(partial(gat, heads=8), (relu,)),
    "softmax": Recipe(lambda _: pyg.SimpleConv("softmax"), (nn.LayerNorm,)),
    "plain_softmax": Recipe(lambda _: PlainSoftmax(), (nn.LayerNorm,)),
    "residual": Recipe(partial(deeper_gcn, "mean")),
    "deeper_gcn_max": Recipe(partial(deeper_gcn, "max")),
    "deeper_gcn_softmax": Recipe(partial(deeper_gcn, "softmax")),
}


def save_job(name: str, layers: int, width: int, dataset: Path, path: Path) -> None:
    """Traces one of the recipes, and writes a job file for it."""
    data, recipe = stratum.Dataset(dataset), replace(MODELS[name], layers=layers, width=width)
    stratum.Job(data, path.parent / "run", recipe(data.num_features, data.num_outputs)).save(path)


def row(dataset: stratum.Dataset, name: str, folder: Path) -> str:
    torch.manual_seed(0)
    job = stratum.Job(
        dataset,
        folder / name,
        MODELS[name](dataset.num_features, dataset.num_outputs),
        training=stratum.Training(epochs=5, eval_every=0),
        cluster={"nodes": 4, "machines": 2, "memory": "2GB"},
        pin={"partitions": 4, "stages": 1, "threads": 1},
    )
    plan, before = job.plan(), os.times()
    epochs = job.train(progress=False).history[1:]
    cpu_seconds = sum(os.times()[2:4]) - sum(before[2:4])
    seconds, last = statistics.median(epoch.seconds for epoch in epochs), epochs[-1]
    pairs = [
        (seconds, plan.epoch_seconds),
        (last.bytes_between_nodes / 1e6, plan.bytes_between_nodes / 1e6),
        (last.peak_node_bytes / 1e6, plan.peak_node_bytes / 1e6),
    ]
    cells = [f"{found:.4g} ({planned:.4g})" for found, planned in pairs]
    return " | ".join([name, *cells, f"{cpu_seconds:.1f}"])


def main() -> None:
    dataset, *names = sys.argv[1:]
    if dataset == "pyg":
        return against_pyg.main(names)
    print("| model | seconds an epoch (planned) | MB moved | peak MB | CPU seconds |")
    print("|---" * 5 + "|")
    with tempfile.TemporaryDirectory() as folder:
        for name in names or MODELS:
            print(f"| {row(stratum.Dataset(dataset), name, Path(folder))} |", flush=True)


if __name__ == "__main__":
    main()
