"""What an audited job trains on, and the model that is traced from torch."""

import dataclasses
import sys
import tempfile
import tomllib
from pathlib import Path

import numpy as np

from .machines import sh
from .scenarios import Scenario

FEATURES, CLASSES, EDGES_PER_VERTEX = 32, 8, 12
STANDIN = Path(__file__).parents[2] / "benchmarks" / "standin.py"


def prepare(binary: Path, dataset: Path, scenario: Scenario, seed: int) -> Scenario:
    """Writes the dataset unless it is there, and returns the scenario with its model ready."""
    traced = dataset.with_name("traced.toml")
    if not dataset.exists():
        if scenario.standin_scale:
            _import_standin(binary, dataset, scenario.standin_scale, seed)
        else:
            make = _generate_links if scenario.predicts_links else generate
            make(binary, dataset, scenario.vertices, seed)
        if scenario.is_traced:
            _trace(dataset, traced, seed)
    if scenario.is_traced:
        return dataclasses.replace(scenario, model=tomllib.loads(traced.read_text())["model"])
    return scenario


def generate(binary: Path, dataset: Path, vertices: int, seed: int) -> None:
    sizes = ("--vertices", vertices, "--edges", EDGES_PER_VERTEX * vertices)
    sizes += ("--features", FEATURES, "--classes", CLASSES)
    sh(binary, "generate", dataset, *sizes, "--seed", seed)


def _import_standin(binary: Path, dataset: Path, scale: float, seed: int) -> None:
    with tempfile.TemporaryDirectory(dir=dataset.parent) as source:
        sh(sys.executable, STANDIN, source, "--scale", scale, "--seed", seed)
        sh(binary, "import", source, dataset)


def _generate_links(binary: Path, dataset: Path, vertices: int, seed: int) -> None:
    """A graph with hubs and no features, and typed pairs to predict."""
    chance, source = np.random.default_rng(seed), dataset.with_suffix(".npz")

    def pairs(count: int) -> np.ndarray:
        return (vertices * chance.random((2, count)) ** 2).astype(np.int64)

    arrays = {"num_nodes": vertices, "edge_index": pairs(EDGES_PER_VERTEX * vertices)}
    for split, count in (("train", vertices), ("val", 300), ("test", 300)):
        arrays[f"{split}_edge_index"] = pairs(count)
        arrays[f"{split}_edge_type"] = chance.integers(3, size=count)
    np.savez(source, **arrays)
    sh(binary, "import", source, dataset)


def _trace(dataset: Path, job: Path, seed: int) -> None:
    """Writes the job of a torch module with attention, maxima and running statistics."""
    import torch
    import torch_geometric.nn as pyg
    from torch import nn

    import stratum

    class Mixed(nn.Module):
        def __init__(self, width: int = 32):
            super().__init__()
            self.encoder, self.head = nn.Linear(FEATURES, width), nn.Linear(width, CLASSES)
            sages = [pyg.SAGEConv(width, width, aggr) for aggr in ("mean", "max", "mean")]
            self.convs = nn.ModuleList([pyg.GATConv(width, width // 2, 2), *sages])
            self.norms = nn.ModuleList(it(width) for it in (nn.LayerNorm, nn.BatchNorm1d) * 2)
            self.dropout = nn.Dropout(0.2)

        def forward(self, x, edge_index):
            x = self.encoder(x).relu()
            for conv, norm in zip(self.convs, self.norms, strict=True):
                x = x + norm(conv(self.dropout(x), edge_index)).relu()
            return self.head(x)

    torch.manual_seed(seed)
    stratum.Job(dataset, dataset.with_name("unused"), Mixed()).save(job)
