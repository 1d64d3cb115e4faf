"""Predicts proteins' functions from a graph of their interactions, with a model of our own.

    python examples/proteins.py ppi_biogrid.npz

The graph is BioNEV's BioGRID network: 3,890 proteins with 50 labels each, and no features but
each protein's identity. Most labels are rare, so their positives are weighted up.
"""

import sys

import numpy as np
import torch
from torch import nn
from torch_geometric.nn import SimpleConv

import stratum


class Interaction(nn.Module):
    """A residual block over the mean and the maximum of a protein's partners."""

    def __init__(self, channels: int) -> None:
        super().__init__()
        self.prepare = nn.Sequential(nn.LayerNorm(channels), nn.ReLU(), nn.Dropout(0.5))
        self.partners = SimpleConv(["mean", "max"])
        self.lin = nn.Linear(2 * channels, channels)

    def forward(self, x, edge_index):
        return x + self.lin(self.partners(self.prepare(x), edge_index))


class Network(nn.Module):
    def __init__(self, features: int, channels: int, labels: int) -> None:
        super().__init__()
        self.encoder = nn.Sequential(nn.Dropout(0.5), nn.Linear(features, channels), nn.ReLU())
        self.blocks = nn.ModuleList(Interaction(channels) for _ in range(3))
        self.head = nn.Sequential(nn.Dropout(0.5), nn.Linear(channels, labels))

    def forward(self, x, edge_index):
        x = self.encoder(x)
        for block in self.blocks:
            x = block(x, edge_index)
        return self.head(x)


source = np.load(sys.argv[1])
positive = source["y"][source["train_mask"]].mean(0)
dataset = stratum.Dataset.from_files(sys.argv[1], "data/proteins")
torch.manual_seed(0)
model = Network(dataset.num_features, 128, dataset.num_outputs)
job = stratum.Job(
    dataset,
    "runs/proteins",
    model,
    torch.optim.AdamW(model.parameters(), lr=0.003, weight_decay=0.1),
    stratum.Training(
        epochs=500,
        eval_every=5,
        patience=50,
        metric="roc_auc",
        class_weights=np.sqrt((1 - positive) / positive),
    ),
)
run = job.train()
print(f"test ROC-AUC {run.best.test_score:.3f} at epoch {run.best.epoch}")
print("likeliest functions of protein 0:", np.argsort(-run.predict(epoch="best")[0])[:3])
