"""A mirror steps its own copy of a learned embedding, so no pass sends one."""

import json
import tomllib

import torch
from torch_geometric.nn import GCNConv

import graphs
import stratum
from harness import grid

WIDTH = 512


class Narrowing(torch.nn.Module):
    """Its sums over neighbours are far narrower than its embeddings."""

    def __init__(self, vertices: int):
        super().__init__()
        self.embedding = torch.nn.Embedding(vertices, WIDTH)
        self.conv = GCNConv(WIDTH, graphs.CLASSES)

    def forward(self, x, edge_index):
        rows = self.embedding.weight
        return self.conv(rows.tanh(), edge_index) + rows[:, : graphs.CLASSES]


def test_an_epoch_sends_fewer_bytes_than_its_mirrors_embeddings_hold(lab):
    graph = graphs.directed()
    dataset = lab.dataset(graph)
    torch.manual_seed(0)
    stratum.Job(dataset, lab.folder / "unused", Narrowing(len(graph["x"]))).save(
        lab.folder / "traced.toml"
    )
    job = lab.job(dataset, optimizer={"clip_grad_norm": 0.1}, **grid(3, 1, {"hub_degree": 0}))
    job.tables["model"] = {}
    job.update(model=tomllib.loads((lab.folder / "traced.toml").read_text())["model"])
    run = lab.train(job)

    mirrors = json.loads((run.folder / "plan.json").read_text())["mirrors"]
    assert mirrors > 200
    assert max(it["bytes_between_nodes"] for it in run.events("epoch_saved")) < 4 * WIDTH * mirrors
    assert run.history() == lab.reference(job).history()
