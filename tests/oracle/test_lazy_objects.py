"""An object that raises whatever it is asked, as lazy ones do, stops no job and hides no state."""

import importlib.abc
import importlib.util
import sys
from collections import OrderedDict

import numpy as np
import pytest
import torch
from torch_geometric.nn import GCNConv

import graphs
import stratum
from graphs import CLASSES, FEATURES

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


def refuse(*_):
    raise RuntimeError("not built yet")


class Slotted:
    """As pydantic's `MockValSer`."""

    __slots__ = ("built",)
    __getattr__ = refuse


class Proxy:
    """As Django's `SimpleLazyObject`."""

    __class__ = property(refuse)
    __getattr__ = __bool__ = __len__ = __repr__ = __eq__ = refuse
    __hash__ = None


class Sealed:
    __getattribute__ = refuse


class Endless:
    """As a run of wandb's that is disabled."""

    __slots__ = ()

    def __getattr__(self, name):
        return Endless()


class Settings(dict):
    __getattr__ = dict.__getitem__


class RemoteList(list):
    __iter__ = __len__ = __getitem__ = __bool__ = refuse


class RemoteTable(OrderedDict):
    __iter__ = __len__ = __getitem__ = items = keys = values = refuse

    def __init__(self):
        super().__setitem__("loaded", [])


def lazy_module():
    spec = importlib.util.spec_from_loader("never_imported", importlib.abc.Loader())
    spec.loader.exec_module, spec.loader.create_module = refuse, lambda _: None
    importlib.util.LazyLoader(spec.loader).exec_module(
        module := importlib.util.module_from_spec(spec)
    )
    return module


LAZY = None


@pytest.mark.parametrize("graph", [graphs.messy, lambda: graphs.linked(0, 1)])
@pytest.mark.parametrize(
    "make", [Slotted, Proxy, Sealed, Endless, Settings, RemoteList, RemoteTable, lazy_module]
)
def test_a_job_trains_and_gives_its_module_back(tmp_path, monkeypatch, make, graph):
    monkeypatch.setattr(sys.modules[__name__], "LAZY", lazy := make())

    class Config:
        validator = make()

    class Net(torch.nn.Module):
        shared = make()

        def __init__(self):
            super().__init__()
            self.conv, self.config, self.listed = GCNConv(FEATURES, CLASSES), Config(), [make()]
            vars(self).update(own=make(), _cached_run=make())

        def forward(self, x, edge_index):
            return self.conv(x, edge_index) if x is not None else (LAZY, lazy.log, self.own)

    arrays, seen = graph(), []
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **arrays, undirected=True)
    job = stratum.Job(dataset, tmp_path / "run", Net(), training=stratum.Training(epochs=2))
    run = job.train(progress=False, on_epoch=lambda it: seen.append((lazy, LAZY)))
    found = run.to_pyg()(torch.tensor(arrays["x"]), torch.tensor(arrays["edge_index"]))
    np.testing.assert_allclose(found.detach(), run.predict().values, atol=1e-4)
    assert len(seen) == 2


@pytest.mark.parametrize("make", [Slotted, Proxy, Sealed])
def test_a_count_within_one_is_still_found(imported, tmp_path, make):
    name = "built" if make is Slotted else "calls"
    object.__setattr__(lazy := make(), name, calls := [])

    class Net(GCNConv):
        def forward(self, x, edge_index):
            object.__getattribute__(lazy, name).append(1)
            return super().forward(x, edge_index)

    job = stratum.Job(imported("messy")[1], tmp_path / "run", Net(FEATURES, CLASSES))
    with pytest.raises(stratum.UnsupportedOperationError, match=f"{name}` changes between calls"):
        job.plan()
    assert not calls


def test_a_list_that_loads_itself_is_not_asked_to(imported, tmp_path):
    class Remote(list):
        def __iter__(self):
            raise ConnectionError

    dataset, rows, training = imported("messy")[1], Remote(), stratum.Training(epochs=1)
    job = stratum.Job(dataset, tmp_path / "run", GCNConv(FEATURES, CLASSES), training=training)
    assert len(job.train(progress=False, on_epoch=lambda it: rows).history) == 1


def test_a_count_within_such_a_list_is_still_found(imported, tmp_path):
    calls = RemoteList()

    class Net(GCNConv):
        def forward(self, x, edge_index):
            calls.append(1)
            return super().forward(x, edge_index)

    job = stratum.Job(imported("messy")[1], tmp_path / "run", Net(FEATURES, CLASSES))
    with pytest.raises(stratum.UnsupportedOperationError, match="calls` changes between calls"):
        job.plan()
    assert list.__len__(calls) == 0
