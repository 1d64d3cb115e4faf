"""Predicts proteins' functions from a graph of their interactions, with a layer written in Python.

    python examples/proteins.py ppi_biogrid.npz

The graph is BioNEV's BioGRID network: 3,890 proteins with 50 labels each, and no features but
each protein's identity. Most labels are rare, so their positives are weighted up.
"""

import sys

import numpy as np

import stratum
from stratum import nn


class Interaction(nn.Module):
    """A residual block over the mean and the maximum of a protein's partners."""

    def __init__(self, channels: int) -> None:
        self.norm = nn.LayerNorm(channels)
        self.lin = nn.Linear(2 * channels, channels)

    def forward(self, x: nn.Rows) -> nn.Rows:
        h = nn.dropout(nn.relu(self.norm(x)), 0.5)
        return x + self.lin(nn.cat([nn.aggregate(h, "mean"), nn.aggregate(h, "max")]))


source = np.load(sys.argv[1])
positive = source["y"][source["train_mask"]].mean(0)
job = stratum.Job(
    stratum.Dataset.from_files(sys.argv[1], "data/proteins"),
    "runs/proteins",
    stratum.Custom(num_layers=3, hidden_channels=128, dropout=0.5, layer=Interaction, bare=True),
    stratum.AdamW(lr=0.003, weight_decay=0.1),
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
