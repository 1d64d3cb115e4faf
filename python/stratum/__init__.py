"""Trains deep graph neural networks that fit no single machine, with the same bits as if they did.

    dataset = stratum.Dataset.from_pyg(data, "data/cora")
    job = stratum.Job(dataset, "runs/cora", stratum.GCNII(num_layers=32, hidden_channels=64))
    module = job.train().to_pyg()

torch is needed only to pass tensors in and to get a module back.
"""

from stratum import nn
from stratum.dataset import Dataset
from stratum.errors import (
    BadInputError,
    CorruptError,
    DivergedError,
    PlanRefusedError,
    StopTraining,
    StratumError,
    StratumWarning,
    UnsupportedOperationError,
)
from stratum.events import Epoch, Stall
from stratum.job import Job, Plan, Training
from stratum.models import GCN, GCNII, SAGE, Custom
from stratum.optim import SGD, Adam, AdamW, CosineAnnealingLR, ExponentialLR, Muon, StepLR
from stratum.run import Predictions, Run

__all__ = [
    "GCN",
    "GCNII",
    "SAGE",
    "SGD",
    "Adam",
    "AdamW",
    "BadInputError",
    "CorruptError",
    "CosineAnnealingLR",
    "Custom",
    "Dataset",
    "DivergedError",
    "Epoch",
    "ExponentialLR",
    "Job",
    "Muon",
    "Plan",
    "PlanRefusedError",
    "Predictions",
    "Run",
    "Stall",
    "StepLR",
    "StopTraining",
    "StratumError",
    "StratumWarning",
    "Training",
    "UnsupportedOperationError",
    "nn",
]
