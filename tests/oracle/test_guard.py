"""A mistake of the tracer's that nobody knows of is refused, and a right trace never is."""

import copy
import os
import random
import shutil
import warnings
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle import test_adjacency
from oracle import test_meanings as meanings
from oracle.plain import WIDTH, Around, around
from oracle.test_random_modules import Program
from stratum.tracing import adjacency, copying, formulas, guard, optimizer, relational
from stratum.tracing.operations import Operations
from stratum.tracing.recorder import Recorder
from test_supply import bucket, stored_bytes  # noqa: F401

SEEDS = int(os.environ.get("STRATUM_RANDOM_MODULES", 12))

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

real_formula = Recorder._by_formula


def squashed():
    conv = meanings.Squashed(WIDTH, WIDTH, graphs.EDGE_TYPES, num_bases=2)
    return Around(lambda m, h, g: m.conv(h, g.edge_index, g.edge_type), conv=conv)


# What is broken, and a job that it would then train wrongly.
MISTAKES = {
    "ignored labels count": (
        (formulas, "_bounds", lambda x: (0, 4)),
        {"make": meanings.sage, "loss": meanings.LOSSES["-100"]},
        "the loss",
    ),
    "a copy is the original": (
        (Recorder, "_by_formula", lambda *it, must_be_new: real_formula(*it, False)),
        {"make": meanings.MODULES["padded by nothing"]},
        "the outputs in training",
    ),
    "bytes are places": (
        (formulas, "_with_masks", list),
        {"make": meanings.MODULES["mask of bytes"]},
        "the outputs in training",
    ),
    "a quotient is rounded twice": (
        (Operations, "unrounded", lambda _, x: x),
        {"make": meanings.MODULES["a quotient of equals"]},
        "the outputs in training",
    ),
    "no gradient is stopped": (
        (Operations, "detach", lambda _, x: x),
        {"make": around(lambda m, h, g: h * h.detach())},
        "the gradient of `first.bias`",
    ),
    "no statistic is followed": (
        (Recorder, "track", lambda *_: None),
        {"make": around(lambda m, h, g: m.norm(h), norm=partial(nn.BatchNorm1d, WIDTH))},
        "`norm.running_mean`",
    ),
    "a layer's own method is passed over": (
        (relational, "_is_altered", lambda _: False),
        {"make": squashed, "graph": graphs.weighted()},
        "the outputs in training",
    ),
    "a matrix reaches a layer's own message": (
        (adjacency, "_skipped_step", lambda _: None),
        {"make": partial(test_adjacency.Around, partial(meanings.Squared, 8, 8))},
        "the outputs in training",
    ),
    "decay is always decoupled": (
        (optimizer, "_kind", lambda *_: "adamw"),
        {"make": meanings.sage, "optimizer": meanings.coupled},
        "the optimizer's step",
    ),
}


@pytest.mark.parametrize("name", MISTAKES)
def test_a_mistake_in_the_tracer_is_refused(bench, monkeypatch, name):
    broken, job, first_place = MISTAKES[name]
    monkeypatch.setattr(*broken)
    bench.assert_refused(f"differ in {first_place}", **job)


def test_a_mistake_in_the_copy_is_refused(bench, monkeypatch):
    def make():
        module = Around(lambda m, h, g: module.norm(h), norm=nn.LayerNorm(WIDTH))
        return module

    monkeypatch.setattr(copying, "_with_its_functions", copy.deepcopy)
    with pytest.raises(stratum.UnsupportedOperationError, match="differs from the run's model"):
        bench.run(make).to_pyg()


def asks_for_a_type(m, h, g):
    if m.training:
        return h
    h = h.relu() if type(h) is torch.Tensor else h
    return 2 * h


def test_the_line_is_named_at_which_a_module_goes_another_way(bench):
    refusal = bench.assert_refused("the outputs in evaluation", around(asks_for_a_type))
    assert refusal.endswith("h = h.relu() if type(h) is torch.Tensor else h")


class Embedded(nn.Module):
    def __init__(self, vertices, asks):
        super().__init__()
        self.vertices, self.asks, self.table = vertices, asks, nn.Embedding(vertices, WIDTH)
        self.norm, self.conv = nn.BatchNorm1d(WIDTH), pyg.GCNConv(WIDTH, CLASSES, cached=True)

    def forward(self, edge_index):
        rows = F.dropout(self.norm(self.table(torch.arange(self.vertices))), 0.5, self.training)
        return self.conv(-rows if self.asks and type(rows) is torch.Tensor else rows, edge_index)


def test_a_large_graph_is_judged_by_a_piece_and_nothing_is_left_changed(bench, tmp_path):
    graph = graphs.without_features(graphs.directed(30_000, 90_000))
    bench.assert_refused("differ in", partial(Embedded, 30_000, True), graph)

    job = bench.job(
        partial(Embedded, 30_000, False), graph, lambda it: torch.optim.Adam(it.parameters())
    )
    job = replace(job, scheduler=torch.optim.lr_scheduler.StepLR(job.optimizer, 1))
    job.model.conv.bias.grad = gradient = torch.ones(CLASSES)

    def everything():
        draws = torch.get_rng_state().tolist(), random.getstate(), np.random.get_state()[1].tolist()
        weights = {
            name: (it.data_ptr(), it.tolist()) for name, it in job.model.state_dict().items()
        }
        steps = copy.deepcopy((job.optimizer.state_dict(), job.scheduler.state_dict()))
        return draws, weights, steps, [dict(vars(it)) for it in job.model.modules()]

    before = everything()
    with warnings.catch_warnings(action="error"):
        job.save(tmp_path / "job.toml")
    assert everything() == before
    assert job.model.conv.bias.grad is gradient and job.model.table.weight.grad is None


def test_a_piece_is_all_that_is_fetched_from_a_bucket(bench, lab, bucket, monkeypatch):  # noqa: F811
    job = bench.job(around(asks_for_a_type), graphs.directed(30_000, 90_000))
    shutil.copytree(job.dataset, bucket / "large")
    for name, value in lab.environment.items():
        monkeypatch.setenv(name, value)
    with pytest.raises(stratum.UnsupportedOperationError, match="differ in"):
        replace(job, dataset="s3://graphs/large").plan()
    (fetched,) = Path(lab.environment["XDG_CACHE_HOME"]).glob("**/features.bin")
    assert stored_bytes(fetched) < stored_bytes(bucket / "large/features.bin") / 2


def test_a_module_that_does_not_run_on_a_piece_is_trained_only_if_that_is_waived(bench):
    def insists(m, h, g):
        assert len(h) >= 30_000
        return h

    graph = graphs.directed(30_000, 90_000)
    bench.assert_refused("(?s)could not be checked.*allow_unchecked", around(insists), graph)
    with pytest.warns(stratum.StratumWarning, match="could not be checked"):
        bench.run(around(insists), graph, allow_unchecked=True)


def test_a_module_that_computes_otherwise_on_a_small_graph_is_not_refused(bench):
    bench.run(around(lambda m, h, g: h if len(h) > 2000 else -h), graphs.few_labels())


def ready_made(seed):
    """PyG's models, also so deep and wide that some rounding crosses a kink."""
    dice = random.Random(seed)
    kind, options = dice.choice(
        [(pyg.GCN, {}), (pyg.GIN, {}), (pyg.GAT, {"heads": 4})]
        + [(pyg.GraphSAGE, {"aggr": it}) for it in ("mean", "max", "std")]
    )
    options = options | {
        "dropout": dice.choice([0, 0.5]),
        "act": dice.choice(["relu", "relu", "elu", "prelu"]),
        "norm": dice.choice([None, "batch_norm", "layer_norm", "graph_norm"]),
        "jk": dice.choice([None, "cat", "max"]),
    }
    return kind(FEATURES, dice.choice([8, 32, 128]), dice.choice([2, 4, 12]), CLASSES, **options)


OPTIMIZERS = [
    partial(torch.optim.SGD, lr=0.3, momentum=0.9, weight_decay=0.01),
    partial(torch.optim.Adam, lr=0.01, weight_decay=5e-4),
    partial(torch.optim.AdamW, lr=1e-4, amsgrad=True),
]


@pytest.mark.parametrize("make", [Program, ready_made])
@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_random_module_is_found_to_agree(bench, tmp_path, monkeypatch, make, seed):
    verdicts, check, dice = [], guard.check_training, random.Random(-seed)
    monkeypatch.setattr(
        guard, "check_training", lambda *it: verdicts.append(check(*it)) or verdicts[-1]
    )
    others = ["messy", "huge_hub", "few_labels", "multi_label", "uneven_scales"]
    graph = graphs.MAKERS["weighted" if make is Program else dice.choice(others)]()
    step, clip = dice.choice(OPTIMIZERS), dice.choice([None, 0.1])
    job = bench.job(
        partial(make, seed), graph, lambda it: step(it.parameters()), clip_grad_norm=clip
    )
    job.save(tmp_path / "job.toml")
    assert verdicts[-1] == guard.Verdict()
