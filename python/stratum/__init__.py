"""Trains deep graph neural networks that fit no single machine, with the same bits as if they did.

    dataset = stratum.Dataset.from_pyg(data, "data/cora")
    model = torch_geometric.nn.GraphSAGE(data.num_features, 64, num_layers=3, out_channels=7)
    trained = stratum.Job(dataset, "runs/cora", model).train().to_pyg()

The model is any `torch.nn.Module`, or a built-in one such as `stratum.GCNII`. torch is needed only
here, to trace a module and to get one back. The cluster's machines need none.
"""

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
from stratum.links import Link
from stratum.models import GCN, GCNII, SAGE
from stratum.optim import SGD, SOAP, Adam, AdamW, CosineAnnealingLR, ExponentialLR, Muon, StepLR
from stratum.parts import Parts
from stratum.run import Predictions, Run

__all__ = [
    "GCN",
    "GCNII",
    "SAGE",
    "SGD",
    "SOAP",
    "Adam",
    "AdamW",
    "BadInputError",
    "CorruptError",
    "CosineAnnealingLR",
    "Dataset",
    "DivergedError",
    "Epoch",
    "ExponentialLR",
    "Job",
    "Link",
    "Muon",
    "Parts",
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
]
