"""Fixtures that pair a Stratum run with its twin in PyTorch."""

import functools
import itertools

import pytest
import torch

import graphs
import stratum
from oracle.loop import TorchLoop
from oracle.plain import Bench

# The graphs are tiny, and tests run side by side.
torch.set_num_threads(1)


@pytest.fixture(scope="session")
def imported(tmp_path_factory):
    """Gives a graph of `graphs.py` by name, as arrays and as a dataset."""

    @functools.cache
    def by_name(name: str) -> tuple[graphs.Graph, stratum.Dataset]:
        graph = graphs.MAKERS[name]()
        return graph, stratum.Dataset.from_arrays(tmp_path_factory.mktemp(name) / "data", **graph)

    return by_name


@pytest.fixture
def twins(imported, tmp_path):
    """Trains a job with `stratum reference`, and starts a torch loop from its initial weights."""
    numbers = itertools.count()

    def start(graph_name, model, optimizer, loss=None, **training):
        graph, dataset = imported(graph_name)
        training = stratum.Training(**{"epochs": 5, "eval_every": 0} | training)
        folder = tmp_path / f"run-{next(numbers)}"
        job = stratum.Job(dataset, folder, model, optimizer, training, loss=loss)
        run = job.reference(job.run)
        return run, TorchLoop(run.to_pyg(epoch=0), graph, job)

    return start


@pytest.fixture
def bench(tmp_path):
    return Bench(tmp_path)
