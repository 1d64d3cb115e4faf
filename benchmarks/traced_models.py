"""Trains traced PyG models on a cluster, and compares the run with its plan.

python benchmarks/traced_models.py DATASET [MODEL ...]
"""

import statistics
import sys
import tempfile
from functools import partial
from pathlib import Path

import torch
import torch_geometric.nn as pyg
from torch import nn

import stratum
from stratum.pyg import Network

LAYERS, WIDTH = 4, 128


class Stack(nn.Module):
    """An encoder, `LAYERS` of one layer, each followed by `after`, and a head."""

    def __init__(self, make_layer, after, features: int, outputs: int) -> None:
        super().__init__()
        self.encoder, self.head = nn.Linear(features, WIDTH), nn.Linear(WIDTH, outputs)
        self.convs = nn.ModuleList(make_layer() for _ in range(LAYERS))
        self.afters = nn.ModuleList(after() for _ in range(LAYERS))

    def forward(self, x, edge_index):
        x = self.encoder(x).relu()
        for conv, after in zip(self.convs, self.afters, strict=True):
            x = after(conv(x, edge_index))
        return self.head(x)


def deeper_gcn(aggr: str):
    conv = pyg.GENConv(WIDTH, WIDTH, aggr, learn_t=True, norm="layer")
    return pyg.DeepGCNLayer(conv, nn.LayerNorm(WIDTH), nn.ReLU(), "res+")


def sage(*after):
    """SAGE, each layer followed by modules of these classes."""
    make = [partial(it, WIDTH) if "Norm" in it.__name__ else it for it in after]
    return partial(
        Stack, partial(pyg.SAGEConv, WIDTH, WIDTH), lambda: nn.Sequential(*(it() for it in make))
    )


MODELS = {
    "built_in_gcnii": lambda *_: stratum.GCNII(LAYERS, WIDTH),
    "gcnii": partial(Network, stratum.GCNII(LAYERS, WIDTH)),
    "built_in_sage": lambda *_: stratum.SAGE(LAYERS, WIDTH),
    "sage": sage(nn.ReLU),
    "sage_gelu": sage(nn.GELU),
    "sage_layer_norm": sage(nn.LayerNorm, nn.ReLU, nn.Dropout),
    "sage_batch_norm": sage(nn.BatchNorm1d, nn.ReLU, nn.Dropout),
    "max": partial(Stack, partial(pyg.GraphConv, WIDTH, WIDTH, "max"), nn.ReLU),
    "gat": partial(Stack, partial(pyg.GATConv, WIDTH, WIDTH // 4, heads=4), nn.ReLU),
    "deeper_gcn_max": partial(Stack, partial(deeper_gcn, "max"), nn.Identity),
    "deeper_gcn_softmax": partial(Stack, partial(deeper_gcn, "softmax"), nn.Identity),
}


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
    print("| model | seconds an epoch (planned) | MB moved | peak MB |\n|---|---|---|---|")
    with tempfile.TemporaryDirectory() as folder:
        for name in names or MODELS:
            print(f"| {row(stratum.Dataset(dataset), name, Path(folder))} |", flush=True)


if __name__ == "__main__":
    main()
