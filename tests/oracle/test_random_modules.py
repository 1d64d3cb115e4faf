"""Random programs of torch's operators train as they do in torch.

The tracer keeps views, broadcasts and edges' rows lazily, so its mistakes would hide in their
combinations. `STRATUM_RANDOM_MODULES=1000` tries more than usual.
"""

import json
import os
import random
from dataclasses import replace

import pytest
import torch
from torch import nn
from torch.nn import functional as F
from torch_geometric import utils

import stratum
from graphs import CLASSES, EDGE_TYPES, FEATURES
from oracle.checks import assert_same_training

SEEDS = int(os.environ.get("STRATUM_RANDOM_MODULES", 30))

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


class Program(nn.Module):
    """Each step maps tensors of shape `[vertices, 4, 4]` to another, as the seed's dice decide."""

    def __init__(self, seed: int):
        super().__init__()
        torch.manual_seed(seed)
        self.seed, self.first, self.last = seed, nn.Linear(FEATURES, 16), nn.Linear(32, CLASSES)
        self.cubes = nn.ParameterList(torch.rand(4, 4, 4) - 0.3 for _ in range(3))
        self.norm = nn.BatchNorm1d(4, eps=0.1)

    def forward(self, x, edge_index, edge_weight, edge_type):
        dice, graph = random.Random(self.seed), (edge_index, edge_weight, edge_type)
        values = [self.first(x).view(-1, 4, 4)]
        for _ in range(dice.randint(3, 9)):
            a, b = self.view(dice, values[-1]), self.view(dice, dice.choice(values))
            is_row_wise = dice.random() < 0.65
            values.append(
                self.row_wise(dice, a, b) if is_row_wise else self.messages(dice, a, b, *graph)
            )
            values[-1] = values[-1].expand(len(x), 4, 4)
        return self.last(torch.cat([values[-1].tanh(), dice.choice(values)], 2).flatten(1))

    def view(self, dice, x):
        dim, at = dice.choice([1, 2]), dice.randrange(4)
        views = [
            lambda: x,
            lambda: x.mT,
            lambda: x.flip(dim),
            lambda: x.narrow(dim, at, 1).expand(-1, 4, 4),
            lambda: x[:, at, at, None, None].repeat(1, 4, 4),
            lambda: x.reshape(-1, 2, 8).mT.reshape(-1, 4, 4),
            lambda: x[:, :, :2].repeat_interleave(2, 2),
            lambda: x.index_select(dim, torch.tensor([at, 0, 3, at])),
            lambda: torch.stack(x.unbind(dim)[::-1], 3 - dim),
            lambda: x.permute(2, 0, 1).tanh().permute(1, 2, 0),
        ]
        return dice.choice(views)()

    def small(self, dice):
        cube, at = dice.choice(self.cubes), dice.randrange(4)
        return dice.choice([cube[at], cube[at].t(), cube[:, at], cube.mean(0), cube[at].softmax(0)])

    def row_wise(self, dice, a, b):
        dim, small, number = dice.choice([1, 2]), self.small(dice), dice.uniform(-1, 1)
        steps = [
            lambda: a + number * b,
            lambda: a * b.tanh(),
            lambda: a * small[0] - small[:, :1],
            lambda: a @ small,
            lambda: small @ a,
            lambda: a / (1 + b.square().sum(dim, True)),
            lambda: a - b.mean(dice.choice([(0,), (0, dim), (1, 2), (0, 1, 2)]), True),
            lambda: a.softmax(dim) + b.amax(dim, True),
            lambda: torch.stack([a, b + number, a * a], dim).mean(dim),
            lambda: torch.cat([a[:, :1], F.gelu(b[:, 1:3]), a.new_full((len(a), 1, 4), number)], 1),
            lambda: a.detach() * b.sigmoid() + (a if self.training else -b),
            lambda: F.layer_norm(a, [4], small[0], small[1], 0.1),
            lambda: self.norm(a),
            lambda: F.dropout(a.contiguous(), 0.2, self.training),
        ]
        return dice.choice(steps)()

    def messages(self, dice, a, b, edges, weights, types):
        count = len(a)
        if dice.random() < 0.3:
            chosen = types == dice.randrange(EDGE_TYPES)
            edges, weights = edges[:, chosen], weights[chosen]
        if dice.random() < 0.5:
            edges, weights = utils.remove_self_loops(edges, weights)
        if dice.random() < 0.5:
            edges, weights = utils.add_self_loops(
                edges, weights, dice.choice([1.0, 2.0, "mean"]), count
            )
        far, near = edges.flip(0) if dice.random() < 0.3 else edges
        weights, small = weights[:, None, None], self.small(dice)

        def attention(scores):
            return utils.softmax(scores, near, num_nodes=count)

        choices = [
            lambda: (self.view(dice, a[far]) * weights, "sum"),
            lambda: ((a[far] @ small).tanh() + 0.5, "mean"),
            lambda: ((a[far] - b[near]) @ small * (weights + 0.1), "mean"),
            lambda: (a[far] * b[near].sigmoid() + weights * small, "mean"),
            lambda: (a[far].tanh() + b[near], dice.choice(["min", "max"])),
            lambda: (
                a[far] * attention(F.leaky_relu(b[far][:, :, :1] + a[near][:, :, 1:2], 0.3)),
                "sum",
            ),
            lambda: (a[far] * attention(b[far]) * b[near].tanh(), "sum"),
        ]
        rows, reduce = dice.choice(choices)()
        return utils.scatter(rows, near, 0, count, reduce)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_random_module_trains_as_in_torch(twins, seed):
    run, loop = twins("weighted", Program(seed), stratum.SGD(lr=0.1), epochs=2, eval_every=2)
    assert_same_training(run, loop)
    val_loss = loop.loss(loop.logits(loop.module.eval()), loop.data["val_mask"])
    assert run.history[-1].val_loss == pytest.approx(val_loss.item(), rel=1e-5)


@pytest.mark.parametrize("seed", range(SEEDS // 5))
def test_a_random_module_has_the_references_bits_on_any_stages(imported, tmp_path, seed):
    dice, job = (
        random.Random(seed),
        stratum.Job(imported("weighted")[1], tmp_path / "run", Program(seed)),
    )
    traced = job.save(tmp_path / "job.toml").with_suffix(".model.json")
    stages = min(len(json.loads(traced.read_text())["layer_names"]), 4)
    job = replace(
        job,
        training=stratum.Training(
            epochs=3,
            eval_every=1,
            staleness=dice.randrange(3),
            precision=dice.choice(["float32", "int8"]),
        ),
        cluster={"nodes": 2 * stages, "machines": 2},
        pin={
            "partitions": 2,
            "stages": stages,
            "stash": dice.choice(["keep", "recompute", "spill"]),
        },
    )
    run, alone = job.train(progress=False), job.reference(tmp_path / "alone")
    ours, theirs = ([(e.weights_sha256, e.val_loss) for e in it.history] for it in (run, alone))
    assert ours == theirs
    assert run.predict(embeddings=True).values.shape == (400, 32)
