"""Tries recipes of sampled steps and exact epochs in plain torch, on a GPU if there is one.

    .venv/bin/python benchmarks/sampled_trials.py GRAPH DATASET --model gcnii \\
        "exact steps=100 opt=adam lr=.01,.03,.1" \\
        "mixed steps=500 rows=2048 lr=.01,.03 decay=.7 + exact steps=20 lr=.01,.03 decay=.5"

It measures learning, not speed. GRAPH is an undirected graph as .npy files, and DATASET is its
import, which gives the order of the vertices. The models are those of time_to_score.py. A recipe is
phases joined by "+", each with fields of `Phase`, and all of its rates are trained side by side.
Each recipe prints a line of JSON: the cost so far in exact epochs, and each rate's validation
accuracy. A sampled step costs the greater of its shares of the vertices and of the edges.
"""

import argparse
import json
import math
import time
import warnings
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
TILE, HUB_DEGREE, FANOUTS, VERTEX_FIELDS = 256, 1000, (10, 5), 5


@dataclass
class Phase:
    kind: str  # exact, blocks, neighbours, or mixed: the last two in turn
    steps: int
    lr: Tensor
    opt: str = "soap"  # or adam
    warm: int = 3  # The rate rises over so many steps,
    decay: float = 0  # and falls to zero over this last share of them.
    rows: int = 2048
    hubs: int = 256  # Blocks come with up to so many hubs.
    norm: str = (
        "own"  # or rescale: a block's edges weigh as in the whole graph, and sums are scaled up
    )
    between: int = 0  # Edges between a step's tiles are kept.
    refresh: int = 10  # SOAP's bases follow every so many sampled steps.

    @classmethod
    def parse(cls, text: str) -> "Phase":
        kind, *fields = text.split()
        values = dict(field.split("=") for field in fields)
        lr = torch.tensor([float(it) for it in values.pop("lr").split(",")], device=DEVICE)
        return cls(kind, lr=lr, **{k: cls.__annotations__[k](v) for k, v in values.items()})

    def rates(self, step: int) -> Tensor:
        falling = (self.steps - step) / (self.decay * self.steps) if self.decay else 1
        return self.lr * min(1, (step + 1) / self.warm, falling)


class Aggregate(torch.autograd.Function):
    @staticmethod
    def forward(context, x: Tensor, piece: "Piece") -> Tensor:
        context.piece = piece
        return (piece.matrix @ x.flatten(1).contiguous()).view(x.shape)

    @staticmethod
    def backward(context, gradient: Tensor) -> tuple[Tensor, None]:
        rows = gradient.flatten(1).contiguous()
        return (context.piece.transpose @ rows).view(gradient.shape), None


class Piece:
    """What a step runs on. `counted` are the rows whose loss counts."""

    def __init__(
        self, ids: Tensor, counted: Tensor, target: Tensor, source: Tensor, weight: Tensor
    ):
        def matrix(row: Tensor, column: Tensor) -> Tensor:
            row, order = row.sort(stable=True)
            starts = torch.searchsorted(row, torch.arange(len(ids) + 1, device=DEVICE))
            lists = starts.int(), column[order].int(), weight[order]
            return torch.sparse_csr_tensor(*lists, (len(ids),) * 2, check_invariants=False)

        self.ids, self.counted, self.edges = ids, counted, len(target)
        self.matrix, self.transpose = matrix(target, source), matrix(source, target)


class Graph:
    def __init__(self, folder: Path, dataset: Path, symmetric_norm: bool):
        def array(name: str) -> Tensor:
            return torch.from_numpy(np.load(folder / f"{name}.npy")).to(DEVICE)

        self.size, self.symmetric_norm = len(array("y")), symmetric_norm
        stored = np.fromfile(dataset / "vertices.bin", np.uint32, self.size * VERTEX_FIELDS)
        order = torch.from_numpy(stored[::VERTEX_FIELDS].astype(np.int64)).to(DEVICE)
        self.x, self.y, self.train, self.val = (
            array(name)[order] for name in ("x", "y", "train_mask", "val_mask")
        )
        everyone = torch.arange(self.size, device=DEVICE)
        edges = order.argsort()[array("edge_index").long()]
        if symmetric_norm:
            edges = torch.cat([edges, everyone.expand(2, -1)], 1)
        keys = (edges[1] * self.size + edges[0]).sort().values
        target, self.source = keys // self.size, keys % self.size
        self.degree = torch.bincount(target, minlength=self.size)
        self.starts = self.degree.cumsum(0) - self.degree
        self.whole = self.among(everyone, self.train)

    def among(self, ids: Tensor, counted: Tensor, rescale: bool = False, keeps=None) -> Piece:
        place = torch.full((self.size,), -1, device=DEVICE)
        place[ids] = torch.arange(len(ids), device=DEVICE)
        degree = self.degree[ids]
        target = torch.repeat_interleave(degree)
        skipped = self.starts[ids] - (degree.cumsum(0) - degree)
        origin = self.source[torch.arange(len(target), device=DEVICE) + skipped[target]]
        keep = (place[origin] >= 0) & (keeps(ids[target], origin) if keeps else True)
        target, source = target[keep], place[origin[keep]]
        kept = torch.bincount(target, minlength=len(ids)).clamp(min=1)
        weight = 1 / kept[target]
        if self.symmetric_norm:
            root = (degree if rescale else kept).sqrt()
            weight = weight * root[target] / root[source]
        return Piece(ids, counted[ids].nonzero()[:, 0], target, source, weight)

    def blocks(self, phase: Phase) -> Iterator[Piece]:
        largest = self.degree.topk(phase.hubs)
        is_hub = torch.zeros_like(self.train)
        is_hub[largest.indices[largest.values >= HUB_DEGREE]] = True
        tile_of, tiles = torch.arange(self.size, device=DEVICE) // TILE, -(-self.size // TILE)
        each = min(phase.rows // TILE, tiles)

        def keeps(target: Tensor, source: Tensor) -> Tensor:
            return (target // TILE == source // TILE) | is_hub[target] | is_hub[source]

        while True:
            for chosen in torch.randperm(tiles, device=DEVICE)[: tiles // each * each].split(each):
                inside = torch.isin(tile_of, chosen)
                ids, rescale = (inside | is_hub).nonzero()[:, 0], phase.norm == "rescale"
                yield self.among(
                    ids, self.train & inside, rescale, None if phase.between else keeps
                )

    def neighbours(self, phase: Phase) -> Iterator[Piece]:
        train = self.train.nonzero()[:, 0]
        each = min(phase.rows // (1 + FANOUTS[0] + math.prod(FANOUTS)), len(train))
        while True:
            order = torch.randperm(len(train), device=DEVICE)[: len(train) // each * each]
            for seeds in train[order].split(each):
                reached = [seeds]
                for fanout in FANOUTS:
                    frontier = reached[-1].unique()
                    frontier = frontier[self.degree[frontier] > 0][:, None]
                    picks = torch.randint(2**40, (len(frontier), fanout), device=DEVICE)
                    picks = self.starts[frontier] + picks % self.degree[frontier]
                    reached.append(self.source[picks.flatten()])
                counted = torch.zeros_like(self.train).index_fill(0, seeds, True)
                yield self.among(torch.cat(reached).unique(), counted)

    def mixed(self, phase: Phase) -> Iterator[Piece]:
        for pair in zip(self.blocks(phase), self.neighbours(phase), strict=True):
            yield from pair

    def exact(self, _: Phase) -> Iterator[Piece]:
        while True:
            yield self.whole


class Model:
    """A copy for each rate. Rows are [vertex, copy, column], and weights [layer, copy, ...]."""

    def __init__(self, graph: Graph, options: argparse.Namespace, copies: int):
        def uniform(fan_in: float, count: int, *shape: int) -> Tensor:
            drawn = (torch.rand(count, 1, *shape, device=DEVICE) * 2 - 1) / math.sqrt(fan_in)
            return drawn.expand(count, copies, *shape).clone()

        self.graph, self.is_gcnii = graph, options.model == "gcnii"
        features, classes, width = graph.x.shape[1], int(graph.y.max()) + 1, options.width
        layers = options.layers or (32 if self.is_gcnii else 28)
        self.weights = {
            "encoder": uniform(features, 1, features, width),
            "encoder_bias": uniform(features, 1, width),
            "head": uniform(width, 1, width, classes),
            "head_bias": uniform(width, 1, classes),
            "hidden": uniform(width / 3 if self.is_gcnii else width, layers, width, width),
        }
        if not self.is_gcnii:
            shift = torch.zeros(layers + 1, copies, width, device=DEVICE)
            self.weights |= {
                "gain": shift + 1,
                "shift": shift,
                "bias": uniform(width, layers, width),
            }
            self.weights["root"] = uniform(width, layers, width, width)
        for weight in self.weights.values():
            weight.requires_grad_()

    def logits(self, piece: Piece) -> Tensor:
        def times(x: Tensor, matrices: Tensor) -> Tensor:
            return (x.transpose(0, 1) @ matrices).transpose(0, 1)

        def normed(x: Tensor, layer: int) -> Tensor:
            rows = functional.layer_norm(x, x.shape[-1:])
            return torch.addcmul(it["shift"][layer], rows, it["gain"][layer]).relu_()

        it = {name: weight.unbind() for name, weight in self.weights.items()}
        x = (self.graph.x[piece.ids] @ it["encoder"][0]).transpose(0, 1) + it["encoder_bias"][0]
        if self.is_gcnii:
            x, hidden = x.relu().contiguous(), self.weights["hidden"]
            beta = (0.5 / torch.arange(1, len(hidden) + 1, device=DEVICE)).log1p()
            identity, initial = torch.eye(x.shape[-1], device=DEVICE), 0.1 * x
            for matrix in torch.lerp(identity, hidden, beta[:, None, None, None]).unbind():
                x = times(initial.add(Aggregate.apply(x, piece), alpha=0.9), matrix).relu()
        else:
            x = x.contiguous()
            for layer, matrix in enumerate(it["hidden"]):
                rows = normed(x, layer)
                x = x + times(Aggregate.apply(rows, piece), matrix) + it["bias"][layer]
                x = x + times(rows, it["root"][layer])
            x = normed(x, -1)
        return times(x, it["head"][0]) + it["head_bias"][0]

    def scores(self, logits: Tensor) -> list[float]:
        right = logits[self.graph.val].argmax(2) == self.graph.y[self.graph.val, None]
        return [round(100 * it, 2) for it in right.float().mean(0).tolist()]


class Rule:
    """Adam for one weight, or SOAP (arXiv:2409.11321): Adam in the gradients' eigenbases."""

    def __init__(self, weight: Tensor, is_soap: bool):
        self.first, self.second = torch.zeros(2, *weight.shape, device=DEVICE)
        self.beta, self.count = 0.99 if is_soap else 0.999, 0
        sizes = weight.shape[2:] if is_soap and weight.dim() == 4 else ()
        self.bases = [
            torch.eye(it, device=DEVICE).expand(*weight.shape[:2], it, it) for it in sizes
        ]
        self.covariances = [torch.zeros_like(it) for it in self.bases]

    def follow(self, gradient: Tensor, iterations: int) -> None:
        for side, product in enumerate([gradient @ gradient.mT, gradient.mT @ gradient]):
            self.covariances[side].lerp_(product, 0.05)
            for _ in range(iterations):
                covariance, old = self.covariances[side].double(), self.bases[side].double()
                trace = covariance.diagonal(dim1=2, dim2=3).sum(2)[..., None, None]
                columns = covariance @ old / (trace + 1e-60) + 1e-6 * old
                columns = columns / columns.norm(dim=2, keepdim=True)
                factor = torch.linalg.cholesky_ex(columns.mT @ columns).L
                new = torch.linalg.solve_triangular(factor.mT, columns, upper=True, left=False)
                turn, self.bases[side] = (old.mT @ new).square().float(), new.float()
                self.second = self.second @ turn if side else turn.mT @ self.second

    def direction(self, gradient: Tensor, refreshes: bool) -> Tensor:
        self.count += 1
        first = self.first.lerp_(gradient, 0.1) / (1 - 0.9**self.count)
        if self.bases:
            self.follow(gradient, 4 if self.count == 1 else int(refreshes or self.count <= 10))
            first, gradient = (self.bases[0].mT @ it @ self.bases[1] for it in (first, gradient))
        second = self.second.lerp_(gradient.square(), 1 - self.beta) / (1 - self.beta**self.count)
        result = first / (second.sqrt() + 1e-8)
        return self.bases[0] @ result @ self.bases[1].mT if self.bases else result


def train(graph: Graph, recipe: str, options: argparse.Namespace) -> list:
    torch.manual_seed(options.seed)
    phases = [Phase.parse(it) for it in recipe.split("+")]
    model, cost, curve = Model(graph, options, len(phases[0].lr)), 0.0, []
    weights = list(model.weights.values())
    for phase in phases:
        rules = [Rule(it, phase.opt == "soap") for it in weights]
        for step, piece in zip(range(phase.steps), getattr(graph, phase.kind)(phase), strict=False):
            logits, is_exact = model.logits(piece), piece is graph.whole
            if is_exact:
                curve.append([round(cost, 2), model.scores(logits)])
            cost += max(len(piece.ids) / graph.size, piece.edges / graph.whole.edges)
            y = graph.y[piece.ids[piece.counted], None].expand(-1, len(phase.lr))
            total = functional.cross_entropy(logits[piece.counted].mT, y, reduction="sum")
            gradients = torch.autograd.grad(total / max(len(y), 1), weights)
            for weight, rule, gradient in zip(weights, rules, gradients, strict=True):
                direction = rule.direction(gradient, is_exact or step % phase.refresh == 0)
                weight.data -= phase.rates(step).view(-1, *[1] * (weight.dim() - 2)) * direction
    with torch.no_grad():
        return [*curve, [round(cost, 2), model.scores(model.logits(graph.whole))]]


if __name__ == "__main__":
    warnings.filterwarnings("ignore")
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("recipes", nargs="+")
    parser.add_argument("--model", choices=["gcnii", "residual"], default="gcnii")
    parser.add_argument("--layers", type=int, default=0, help="32 or 28 by default")
    parser.add_argument("--width", type=int, default=128)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_intermixed_args()
    torch.set_flush_denormal(True)
    graph = Graph(options.graph, options.dataset, symmetric_norm=options.model == "gcnii")
    for recipe in options.recipes:
        began, curve = time.perf_counter(), train(graph, recipe, options)
        facts = {"graph": options.graph.name, "model": options.model, "recipe": recipe}
        seconds = round(time.perf_counter() - began)
        print(json.dumps(facts | {"seconds": seconds, "curve": curve}), flush=True)
