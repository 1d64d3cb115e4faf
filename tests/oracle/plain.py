"""A job beside the user's own loop in torch, each on a module that is made anew."""

import inspect
import itertools
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch_geometric.data import Data

import graphs
import stratum
from graphs import CLASSES, FEATURES
from stratum._command import execute

WIDTH = 8


class Around(nn.Module):
    """`function(self, hidden, data)` between two matrices."""

    def __init__(self, function, width=WIDTH, **parts):
        super().__init__()
        self.function = function
        self.first, self.last = nn.Linear(FEATURES, WIDTH), nn.Linear(width, CLASSES)
        for name, part in parts.items():
            setattr(self, name, part)

    def forward(self, x, edge_index, edge_type=None):
        data = Data(x=x, edge_index=edge_index, edge_type=edge_type)
        return self.last(self.function(self, self.first(x), data))


def around(function, width=WIDTH, **makers):
    return lambda: Around(function, width, **{name: make() for name, make in makers.items()})


def sgd(module):
    return torch.optim.SGD(module.parameters(), lr=0.1)


def call(module, graph):
    given = {name: torch.as_tensor(it) for name, it in graph.items()}
    names = inspect.signature(module.forward).parameters
    if "data" in names:
        return module(Data(**given))
    return module(**{name: given[name] for name in names if name in given})


class Bench:
    def __init__(self, folder: Path):
        self.places = (folder / str(number) for number in itertools.count())

    def dataset(self, graph=None, **options):
        return stratum.Dataset.from_arrays(next(self.places), **graph or graphs.messy(), **options)

    def job(self, make, graph=None, optimizer=sgd, importing=None, epochs=3, **options):
        torch.manual_seed(0)
        module, dataset = make(), self.dataset(graph, **importing or {})
        training = stratum.Training(epochs=epochs)
        return stratum.Job(
            dataset, next(self.places), module, optimizer(module), training, **options
        )

    def run(self, *arguments, **options):
        job = self.job(*arguments, **options)
        return job.reference(job.run)

    def assert_trains_as_in_torch(self, make, graph=None, optimizer=sgd, loss=None, **options):
        graph = graph or graphs.messy()
        run = self.run(make, graph, optimizer, loss=loss, **options)
        torch.manual_seed(0)
        module, mask, y = make(), graph["train_mask"], torch.tensor(graph["y"])
        stepper = optimizer(module)
        for epoch in run.history:
            stepper.zero_grad()
            value = (loss or functional.cross_entropy)(call(module, graph)[mask], y[mask]).mean()
            value.backward()
            stepper.step()
            assert epoch.loss == pytest.approx(value.item(), rel=1e-5)
        for name, weights in run.weights().items():
            np.testing.assert_allclose(weights, module.state_dict()[name], atol=1e-5, err_msg=name)

    def assert_refused(self, reason, *arguments, **options):
        job = self.job(*arguments, **options)
        with pytest.raises(stratum.UnsupportedOperationError, match=reason) as refusal:
            job.save(next(self.places))
        assert '\n  File "' in str(refusal.value)
        return str(refusal.value)


def assert_same_bits_on_a_cluster(job: stratum.Job) -> stratum.Run:
    """On two partitions with mirrors, and two stages. Returns that run."""
    cluster = {"nodes": 4, "machines": 2, "memory": "300MB", "cores": 2, "core_gflops": 50}
    pin = {"partitions": 2, "stages": 2, "threads": 1, "hub_degree": 12, "replan": False}
    write = replace(job, cluster=cluster | {"disk_rate": "500MB/s"}, pin=pin)._writer()
    file, alone = write(Path(job.run).with_suffix(".job")), Path(f"{job.run}-alone")
    execute("reference", file, "--run", alone)
    execute("train", file)
    ours, theirs = (replace(job, run=it).open().history for it in (job.run, alone))
    assert (ours[-1].weights_sha256, ours[-1].val_loss) == (
        theirs[-1].weights_sha256,
        theirs[-1].val_loss,
    )
    return job.open()
