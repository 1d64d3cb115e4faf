"""The trial of arithmetic reaches the operators of a model that is too large to be tried whole."""

import json

import pytest
import torch
from torch_geometric.nn import BatchNorm, GATConv, RGCNConv, SAGEConv

import stratum
from harness import rewrite

COUNT, TYPES = 200, 100


class Wide(torch.nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function, self.head = function, torch.nn.Linear(512, 3)
        self.convs = torch.nn.ModuleList(
            [GATConv(8, 256, 2), *(SAGEConv(512, 512, "max") for _ in range(6))]
        )
        self.norms = torch.nn.ModuleList(BatchNorm(512) for _ in self.convs)

    def forward(self, x, edge_index):
        for at, (conv, norm) in enumerate(zip(self.convs, self.norms, strict=True)):
            x = (self.function if at == 3 else torch.relu)(norm(conv(x, edge_index)))
        return self.head(x)


class Relational(torch.nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function, self.conv = function, RGCNConv(16, 16, TYPES)
        self.vertices, self.types = torch.nn.Embedding(COUNT, 16), torch.nn.Embedding(TYPES, 16)

    def forward(self, edge_index, edge_type, edge_label_index, edge_label_type):
        z = self.conv(self.vertices.weight, edge_index, edge_type)
        head, tail = z[edge_label_index[0]], z[edge_label_index[1]]
        return (self.function(head * self.types(edge_label_type)) * tail).sum(1)


@pytest.mark.filterwarnings("ignore::stratum.StratumWarning")
@pytest.mark.parametrize("module", [Wide, Relational])
def test_another_operator_in_one_place_is_refused(lab, monkeypatch, module):
    """A cosine stands for the sine of a build that computes it otherwise."""
    monkeypatch.chdir(lab.folder)
    monkeypatch.setenv("STRATUM_BIN", str(lab.binary))
    torch.manual_seed(0)
    x, (edges, pairs) = torch.randn(COUNT, 8), torch.randint(COUNT, (2, 2, 800))
    graph = {"x": x, "y": x[:, :3].argmax(1), "train_mask": x[:, 7] > 0}
    if module is Relational:
        types = dict.fromkeys(["edge_type", "train_edge_type"], torch.arange(800) % TYPES)
        graph = {"num_nodes": COUNT, "train_edge_index": pairs} | types
    dataset = stratum.Dataset.from_arrays("data", edge_index=edges, **graph)

    def trained(run: str, function) -> dict:
        stratum.Job(dataset, run, module(function), training=stratum.Training(epochs=1)).train()
        return json.loads((lab.folder / run / "assignment.json").read_text())

    def recomputed_after(arithmetic: dict, code: int) -> str:
        assignment["subject"]["arithmetic"] = arithmetic | {"executable": 1}
        rewrite(lab.folder / "run/assignment.json", json.dumps(assignment))
        return lab.stratum("verify", "run", "--recompute", 1, code=code).stderr

    assignment = trained("run", torch.sin)
    ours, other = (it["subject"]["arithmetic"] for it in (assignment, trained("other", torch.cos)))
    assert "computes this job otherwise" in recomputed_after(other, 2)
    if module is Wide:  # Its epoch is slow to train again.
        return
    assert "cannot be checked" not in recomputed_after(ours, 0)
    del ours["abridged_sha256"]
    assert "cannot be checked" in recomputed_after(ours, 0)
