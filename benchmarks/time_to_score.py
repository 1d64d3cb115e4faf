"""Times the way to a fixed validation accuracy, for Stratum and for PyG on the same cores.

    .venv/bin/python benchmarks/time_to_score.py GRAPH --model residual --target 0.8 \\
        float32:adam:0.001,0.003 int8:muon:0.003 pyg:adam:0.003 clusters/40:muon:0.001

A contestant is TRAINER:OPTIMIZER:RATES, and is run once for each rate. The trainers are Stratum in
`float32` or `int8`, `pyg` full-batch with every advantage in pyg_rival.py, and PyG on `clusters/N`:
Cluster-GCN with N steps an epoch, which needs `pip install pymetis`. All start from the same
weights and are scored on the whole graph after every epoch, on the clock. Stratum's clock also
covers tracing, planning, starting its processes and saving. Import and METIS are timed apart.

GRAPH is an undirected graph with classes, as a folder of .npy files or an .npz. Each run prints a
line of JSON.
"""

import pyg_rival  # isort: skip (It asks for huge pages, before torch is loaded.)

import argparse
import itertools
import json
import tempfile
import time
import warnings
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path

import numpy as np
import scipy.sparse
import torch
from torch.nn import LayerNorm, Linear, ModuleList, functional
from torch_geometric.nn import GCN2Conv, SAGEConv

import stratum

WIDTH = 128
CLUSTERS = 1000


class GCNII(torch.nn.Module):
    kind = "gcnii"

    def __init__(self, features: int, classes: int, layers: int = 32):
        super().__init__()
        self.encoder, self.head = Linear(features, WIDTH), Linear(WIDTH, classes)
        self.convs = ModuleList(GCN2Conv(WIDTH, 0.1, 0.5, depth + 1) for depth in range(layers))

    def forward(self, x, edge_index):
        x = x_0 = self.encoder(x).relu()
        for conv in self.convs:
            x = conv(x, x_0, edge_index).relu()
        return self.head(x)


class Residual(torch.nn.Module):
    """DeeperGCN's "res+" blocks, with SAGEConv."""

    kind = "sage"

    def __init__(self, features: int, classes: int, layers: int = 28):
        super().__init__()
        self.encoder, self.head = Linear(features, WIDTH), Linear(WIDTH, classes)
        self.convs = ModuleList(SAGEConv(WIDTH, WIDTH) for _ in range(layers))
        self.norms = ModuleList(LayerNorm(WIDTH) for _ in range(layers + 1))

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

    def module(self, seed: int) -> torch.nn.Module:
        torch.manual_seed(seed)
        return self.model(self.x.shape[1], int(self.y.max()) + 1)

    @cached_property
    def dataset(self) -> stratum.Dataset:
        return timed("import", stratum.Dataset.from_files, self.graph, self.folder / "dataset")

    @cached_property
    def clusters(self) -> tuple[scipy.sparse.csr_array, np.ndarray]:
        import pymetis

        ones = np.ones(self.edges.shape[1], bool)
        matrix = scipy.sparse.csr_array((ones, self.edges.numpy()), [len(self.x)] * 2)
        lists = pymetis.CSRAdjacency(matrix.indptr, matrix.indices)
        return matrix, np.array(timed("metis", pymetis.part_graph, CLUSTERS, lists)[1])

    def job(self, module, precision: str, optimizer: str, lr: float, epochs: int) -> stratum.Job:
        rule = {"adam": stratum.Adam, "muon": stratum.Muon}[optimizer](lr=lr, weight_decay=0.0)
        training = stratum.Training(epochs=epochs, eval_every=1, precision=precision)
        return stratum.Job(self.dataset, tempfile.mkdtemp(dir=self.folder), module, rule, training)

    def logits(self, module, x, matrices) -> torch.Tensor:
        pyg_rival.use_adjacencies(module.convs, matrices)
        return module(x, None)

    def score(self, logits) -> float:
        return (logits.argmax(1) == self.y)[self.val].float().mean().item()

    def step(self, optimizers, logits, vertices=slice(None)) -> None:
        mask = self.train[vertices]
        functional.cross_entropy(logits[mask], self.y[vertices][mask]).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()

    def full_batch(self, module, optimizers) -> Iterator[float]:
        """With no dropout, the next epoch's forward pass gives the score for nothing."""
        logits = self.logits(module, self.x, self.whole)
        while True:
            self.step(optimizers, logits)
            logits = self.logits(module, self.x, self.whole)
            yield self.score(logits)

    def by_clusters(self, module, optimizers, steps: int) -> Iterator[float]:
        matrix, cluster_of = self.clusters
        while True:
            step_of = (torch.randperm(CLUSTERS).numpy() % steps)[cluster_of]
            for step in range(steps):
                vertices = np.flatnonzero(step_of == step)
                edges = torch.from_numpy(np.stack(matrix[vertices][:, vertices].nonzero())).long()
                matrices = pyg_rival.adjacencies(self.model.kind, edges, len(vertices))
                self.step(optimizers, self.logits(module, self.x[vertices], matrices), vertices)
            with torch.no_grad():
                score = self.score(self.logits(module, self.x, self.whole))
            yield score

    def run(self, trainer: str, optimizer: str, lr: float, seed: int, target: float, epochs: int):
        """Each epoch's score, and the seconds that it took to get there."""
        module, curve = self.module(seed), []

        def is_over(score: float) -> bool:
            curve.append((score, time.perf_counter() - began))
            return score >= target

        def on_epoch(epoch: stratum.Epoch) -> None:
            if is_over(epoch.val_score):
                raise stratum.StopTraining

        if trainer in ("float32", "int8"):
            job, began = self.job(module, trainer, optimizer, lr, epochs), time.perf_counter()
            job.train(progress=False, on_epoch=on_epoch)
            return curve
        optimizers = torch_optimizers(module, optimizer, lr)
        if trainer == "pyg":
            scores = self.full_batch(module, optimizers)
        else:
            _ = self.clusters
            scores = self.by_clusters(module, optimizers, int(trainer.removeprefix("clusters/")))
        began = time.perf_counter()
        any(map(is_over, itertools.islice(scores, epochs)))
        return curve


def timed(what: str, function, *arguments):
    began, result = time.perf_counter(), function(*arguments)
    print(json.dumps({"preparing": what, "seconds": round(time.perf_counter() - began, 1)}))
    return result


def main(graph: Path, contestants: list[str], model: str, target: float, epochs: int, seed: int):
    with tempfile.TemporaryDirectory() as folder:
        race = Race(graph, model, Path(folder))
        for trainer, optimizer, rates in (contestant.split(":") for contestant in contestants):
            for lr in map(float, rates.split(",")):
                curve = race.run(trainer, optimizer, lr, seed, target, epochs)
                result = {
                    "contestant": f"{trainer}:{optimizer}:{lr}",
                    "reached": curve[-1][0] >= target,
                    "epochs": len(curve),
                    "seconds": round(curve[-1][1], 1),
                    "scores": [round(score, 3) for score, _ in curve],
                }
                print(json.dumps(result), flush=True)


if __name__ == "__main__":
    warnings.filterwarnings("ignore")
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    parser.add_argument("contestants", nargs="+")
    parser.add_argument("--model", choices=MODELS, default="residual")
    parser.add_argument("--target", type=float, default=0.8, help="the validation accuracy")
    parser.add_argument("--epochs", type=int, default=100, help="give up after this many")
    parser.add_argument("--seed", type=int, default=0)
    main(**vars(parser.parse_intermixed_args()))
