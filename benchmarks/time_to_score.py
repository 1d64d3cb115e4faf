"""Times the way to a validation accuracy, for Stratum and for PyG on the same cores.

    .venv/bin/python benchmarks/time_to_score.py GRAPH --model residual \\
        float32:adam:0.001,0.003 float32:soap:0.003 sampled/250:soap:0.003 clusters/40:adam:0.001

A contestant is TRAINER:OPTIMIZER:RATES, and is run once for each rate. The trainers are:

    float32, int16, int8   Stratum's exact epochs
    sampled/N[/ROWS]       N sampled steps in Stratum, and then --finish exact epochs
    pyg                    full batch, with every advantage in pyg_rival.py
    clusters/N             PyG's Cluster-GCN with N steps an epoch; it needs `pip install pymetis`
    neighbours/N           N steps an epoch in PyG, each on the subgraph among two sampled hops

Without --target, the first contestant sets it: 99% of its best gain over guessing the commonest
class. All start from the same weights and are scored on the whole graph after every epoch, on the
clock. Stratum's clock also covers tracing, planning, starting its processes, sampling and saving.
Import and METIS are timed apart.

GRAPH is an undirected graph with classes, as a folder of .npy files or an .npz. Each run prints a
line of JSON, and a table follows.
"""

import pyg_rival  # isort: skip (It asks for huge pages, before torch is loaded.)

import argparse
import itertools
import json
import math
import tempfile
import time
import warnings
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import cached_property, partial
from pathlib import Path

import numpy as np
import scipy.sparse
import torch
from torch.nn import LayerNorm, Linear, ModuleList, functional
from torch_geometric.nn import GCN2Conv, SAGEConv

import stratum

WIDTH = 128
WARMUP_EPOCHS = 3
CLUSTERS = 1000
FANOUTS = (10, 5)

# A subgraph's vertices, and a mask over the whole graph of those whose loss counts.
Batch = tuple[np.ndarray, torch.Tensor]


class GCNII(torch.nn.Module):
    kind = "gcnii"

    def __init__(self, features: int, classes: int, width: int = WIDTH, layers: int = 32):
        super().__init__()
        self.encoder, self.head = Linear(features, width), Linear(width, classes)
        self.convs = ModuleList(GCN2Conv(width, 0.1, 0.5, depth + 1) for depth in range(layers))

    def forward(self, x, edge_index):
        x = x_0 = self.encoder(x).relu()
        for conv in self.convs:
            x = conv(x, x_0, edge_index).relu()
        return self.head(x)


class Residual(torch.nn.Module):
    """DeeperGCN's "res+" blocks, with SAGEConv."""

    kind = "sage"

    def __init__(self, features: int, classes: int, width: int = WIDTH, layers: int = 28):
        super().__init__()
        self.encoder, self.head = Linear(features, width), Linear(width, classes)
        self.convs = ModuleList(SAGEConv(width, width) for _ in range(layers))
        self.norms = ModuleList(LayerNorm(width) for _ in range(layers + 1))

    def forward(self, x, edge_index):
        x = self.encoder(x)
        for norm, conv in zip(self.norms, self.convs, strict=False):
            x = x + conv(norm(x).relu(), edge_index)
        return self.head(self.norms[-1](x).relu())


MODELS = {"gcnii": GCNII, "residual": Residual}


def torch_optimizers(module, name: str, lr: float) -> list[torch.optim.Optimizer]:
    """What Stratum's `kind = name` does, with no weight decay."""
    if name == "adam":
        return [torch.optim.Adam(module.parameters(), lr)]
    hidden = {weight: None for weight in module.convs.parameters() if weight.dim() == 2}
    others = [weight for weight in module.parameters() if weight not in hidden]
    return [
        torch.optim.Muon(list(hidden), lr, weight_decay=0),
        torch.optim.AdamW(others, lr, weight_decay=0),
    ]


class Race:
    """One graph and one model."""

    def __init__(self, graph: Path, model: str, folder: Path):
        self.graph, self.model, self.folder = graph, MODELS[model], folder
        names = ("edge_index", "x", "y", "train_mask", "val_mask")
        self.edges, self.x, self.y, self.train, self.val = pyg_rival.read_graph(graph, names)
        self.whole = pyg_rival.adjacencies(self.model.kind, self.edges, len(self.x))

    def module(self, seed: int, width: int) -> torch.nn.Module:
        torch.manual_seed(seed)
        return self.model(self.x.shape[1], int(self.y.max()) + 1, width)

    @cached_property
    def dataset(self) -> stratum.Dataset:
        return timed("import", stratum.Dataset.from_files, self.graph, self.folder / "dataset")

    @cached_property
    def matrix(self) -> scipy.sparse.csr_array:
        ones = np.ones(self.edges.shape[1], bool)
        return scipy.sparse.csr_array((ones, self.edges.numpy()), [len(self.x)] * 2)

    @cached_property
    def cluster_of(self) -> np.ndarray:
        import pymetis

        lists = pymetis.CSRAdjacency(self.matrix.indptr, self.matrix.indices)
        return np.array(timed("metis", pymetis.part_graph, CLUSTERS, lists)[1])

    def job(self, module, trainer: str, optimizer: str, lr: float, options) -> stratum.Job:
        rules = {"adam": stratum.Adam, "muon": stratum.Muon, "soap": stratum.SOAP}
        rule = rules[optimizer](lr=lr, weight_decay=0.0, warmup_epochs=WARMUP_EPOCHS)
        name, *counts = trainer.split("/")
        if name == "sampled":
            steps = dict(zip(("sampled_steps", "sampled_rows"), map(int, counts), strict=False))
            training = stratum.Training(epochs=options.finish, **steps)
            falling = stratum.CosineAnnealingLR(t_max=max(options.finish - WARMUP_EPOCHS, 1))
            rule = replace(rule, schedule=falling)
        else:
            training = stratum.Training(epochs=options.epochs, precision=name)
        training = replace(training, eval_every=1, seed=options.seed)
        return stratum.Job(self.dataset, tempfile.mkdtemp(dir=self.folder), module, rule, training)

    def logits(self, module, x, matrices) -> torch.Tensor:
        pyg_rival.use_adjacencies(module.convs, matrices)
        return module(x, None)

    def score(self, logits) -> float:
        return (logits.argmax(1) == self.y)[self.val].float().mean().item()

    def step(self, optimizers, logits, counted, vertices=slice(None)) -> None:
        mask = counted[vertices]
        functional.cross_entropy(logits[mask], self.y[vertices][mask]).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()

    def full_batch(self, module, optimizers) -> Iterator[float]:
        """With no dropout, the next epoch's forward pass gives the score for nothing."""
        logits = self.logits(module, self.x, self.whole)
        while True:
            self.step(optimizers, logits, self.train)
            logits = self.logits(module, self.x, self.whole)
            yield self.score(logits)

    def clusters(self, steps: int) -> Iterator[Batch]:
        step_of = (torch.randperm(CLUSTERS).numpy() % steps)[self.cluster_of]
        return ((np.flatnonzero(step_of == step), self.train) for step in range(steps))

    def neighbours(self, steps: int) -> Iterator[Batch]:
        """What `NeighborLoader` gives with `replace=True` and `subgraph_type="induced"`.

        A hop for each layer of a deep model would reach the whole graph in every step.
        """
        starts, sources = self.matrix.indptr, self.matrix.indices
        labelled = self.train.nonzero()[:, 0]
        for seeds in labelled[torch.randperm(len(labelled))].tensor_split(steps):
            reached = frontier = seeds.numpy()
            for fanout in FANOUTS:
                frontier = frontier[starts[frontier + 1] > starts[frontier]][:, None]
                draws = torch.rand(len(frontier), fanout, dtype=torch.float64).numpy()
                picks = (draws * (starts[frontier + 1] - starts[frontier])).astype(int)
                frontier = np.setdiff1d(sources[starts[frontier] + picks], reached)
                reached = np.union1d(reached, frontier)
            yield reached, torch.zeros_like(self.train).index_fill(0, seeds, True)

    def sampled(
        self, module, optimizers, batches: Callable[[], Iterator[Batch]]
    ) -> Iterator[float]:
        while True:
            for vertices, counted in batches():
                ends = np.stack(self.matrix[vertices][:, vertices].nonzero())
                edges = torch.from_numpy(ends).long()
                matrices = pyg_rival.adjacencies(self.model.kind, edges, len(vertices))
                logits = self.logits(module, self.x[vertices], matrices)
                self.step(optimizers, logits, counted, vertices)
            with torch.no_grad():
                score = self.score(self.logits(module, self.x, self.whole))
            yield score

    def run(self, trainer: str, optimizer: str, lr: float, options: argparse.Namespace):
        """Each epoch's score, and the seconds that it took to get there.

        A run ends at the target, except one with sampled steps, whose last score matters too.
        """
        module, curve, epochs = self.module(options.seed, options.width), [], options.epochs
        goal = math.inf if trainer.startswith("sampled") else options.target or math.inf

        def is_over(score: float) -> bool:
            curve.append((score, time.perf_counter() - began))
            return score >= goal or curve[-1][1] > options.seconds

        def on_epoch(epoch: stratum.Epoch) -> None:
            if is_over(epoch.val_score):
                raise stratum.StopTraining

        if trainer in ("float32", "int16", "int8") or trainer.startswith("sampled"):
            job, began = self.job(module, trainer, optimizer, lr, options), time.perf_counter()
            job.train(progress=False, on_epoch=on_epoch)
            return curve
        optimizers = torch_optimizers(module, optimizer, lr)
        if trainer == "pyg":
            scores = self.full_batch(module, optimizers)
        else:
            sampler, steps = trainer.split("/")
            _ = self.cluster_of if sampler == "clusters" else self.matrix
            scores = self.sampled(module, optimizers, partial(getattr(self, sampler), int(steps)))
        began = time.perf_counter()
        any(map(is_over, itertools.islice(scores, epochs)))
        return curve


def timed(what: str, function, *arguments):
    began, result = time.perf_counter(), function(*arguments)
    print(json.dumps({"preparing": what, "seconds": round(time.perf_counter() - began, 1)}))
    return result


def main(options: argparse.Namespace) -> None:
    curves = {}
    with tempfile.TemporaryDirectory() as folder:
        race = Race(options.graph, options.model, Path(folder))
        guess = race.y[race.val].bincount().max().item() / race.val.sum().item()
        for contestant in options.contestants:
            trainer, optimizer, rates = contestant.split(":")
            for lr in map(float, rates.split(",")):
                name = f"{trainer}:{optimizer}:{lr}"
                curves[name] = race.run(trainer, optimizer, lr, options)
                curve = [[round(score, 4), round(seconds, 1)] for score, seconds in curves[name]]
                print(json.dumps({"contestant": name, "curve": curve}), flush=True)
            best = max(score for curve in curves.values() for score, _ in curve)
            options.target = options.target or guess + 0.99 * (best - guess)

    print(f"| to {options.target:.2%} | seconds (epochs) | best | last | at |\n{'|---' * 5}|")
    for name, curve in curves.items():
        there = ((at, it) for at, it in enumerate(curve, 1) if it[0] >= options.target)
        took = next((f"{seconds:.1f} ({at})" for at, (_, seconds) in there), "not reached")
        (best, _), (last, seconds) = max(curve), curve[-1]
        print(f"| {name} | {took} | {best:.1%} | {last:.1%} | {seconds:.0f} ({len(curve)}) |")


if __name__ == "__main__":
    warnings.filterwarnings("ignore")
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    parser.add_argument("contestants", nargs="+")
    parser.add_argument("--model", choices=MODELS, default="residual")
    parser.add_argument("--target", type=float, help="the validation accuracy")
    parser.add_argument("--epochs", type=int, default=100, help="give up after this many")
    parser.add_argument("--finish", type=int, default=20, help="exact epochs after sampled steps")
    parser.add_argument("--width", type=int, default=WIDTH)
    parser.add_argument("--seconds", type=float, default=math.inf, help="or after this long")
    parser.add_argument("--seed", type=int, default=0)
    main(parser.parse_intermixed_args())
