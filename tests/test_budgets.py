"""Jobs of unusual shapes, each at exactly the memory that its plan asks for."""

import numpy as np
import pytest
import torch
from torch import nn
from torch_geometric.nn import GCNConv, SAGEConv, SimpleConv

from harness import Job, Lab
from test_plans import plan_of, traced_job, train_watched

PINS = {"stages": 1, "stash": "keep", "hub_degree": 10**9, "replan": False}


class Fourier(nn.Module):
    """Every layer reads many values that follow from the features alone."""

    def __init__(self, frequencies: int, layers: int):
        super().__init__()
        self.frequencies, self.head = frequencies, nn.Linear(8, 3)
        self.skips = nn.ModuleList(nn.Linear(4 * frequencies, 8) for _ in range(layers))
        self.convs = nn.ModuleList(GCNConv(8, 8) for _ in range(layers))

    def forward(self, x, edge_index):
        angles = [x * (k + 1) for k in range(self.frequencies)]
        waves, h = torch.cat([wave(it) for it in angles for wave in (torch.sin, torch.cos)], 1), 0
        for skip, conv in zip(self.skips, self.convs, strict=True):
            h = conv(skip(waves) + h, edge_index).relu()
        return self.head(h)


class Wide(nn.Module):
    def __init__(self, width: int):
        super().__init__()
        self.conv, self.up, self.head = GCNConv(2, 8), nn.Linear(8, width), nn.Linear(width, 3)

    def forward(self, x, edge_index):
        return self.head(self.up(self.conv(x, edge_index)).relu())


class Cleaned(nn.Module):
    """A row of zeros becomes NaNs, which reach its neighbours and are then replaced."""

    def __init__(self):
        super().__init__()
        self.smooth, self.lin, self.conv = SimpleConv("mean"), nn.Linear(2, 16), SAGEConv(16, 3)

    def forward(self, x, edge_index):
        x = self.smooth(x / x.norm(dim=1, keepdim=True), edge_index)
        return self.conv(self.lin(x.masked_fill(x.isnan(), 0)).relu(), edge_index)


def bare(vertices: int) -> dict:
    draw = np.random.default_rng(0)
    return {
        "edge_index": draw.integers(vertices, size=(2, 3 * vertices)),
        "x": draw.normal(size=(vertices, 2)).astype("f4"),
    }


def labelled(vertices: int) -> dict:
    return bare(vertices) | {"y": np.arange(vertices) % 3, "train_mask": np.ones(vertices, bool)}


def train_at_its_plan(lab: Lab, job: Job, partitions: int, threads: int):
    cluster = {"nodes": partitions, "memory": "2GB", "core_gflops": 100, "disk_rate": "1GB/s"}
    pins = PINS | {"partitions": partitions, "threads": threads}
    job.update(training={"epochs": 1}, cluster=cluster, plan=pins)
    job.update(cluster={"memory": plan_of(lab, job)["peak_node_bytes"]})
    train_watched(lab, job, kill_a_node=False)


def test_ranking_a_vertex_whose_pairs_repeat(lab):
    tails = {"train": 1 + np.arange(2_200_000) % 4900, "val": 4999 - np.arange(50)}
    pairs = {f"{split}_edge_index": np.stack([0 * it, it]) for split, it in tails.items()}
    job = lab.job(lab.dataset(bare(5000) | pairs), model={"num_layers": 1, "hidden_channels": 8})
    train_at_its_plan(lab, job, partitions=1, threads=1)


def test_a_program_that_is_far_longer_than_its_model(lab):
    job = traced_job(lab, lab.dataset(labelled(1000)), Fourier(frequencies=128, layers=48))
    train_at_its_plan(lab, job, partitions=2, threads=1)


def test_predicting_wide_embeddings_on_many_threads(lab):
    job = traced_job(lab, lab.dataset(labelled(30_000)), Wide(4096))
    train_at_its_plan(lab, job, partitions=1, threads=32)
    said = lab.stratum("predict", job.run, out := lab.fresh("rows", ".npy"), "--embeddings")
    assert "memory allocation" not in said.stderr
    assert np.load(out, mmap_mode="r").shape == (30_000, 4096)
    out.unlink()


def test_a_predicted_row_may_be_longer_than_a_write(lab):
    arrays, module = labelled(300), Wide(20_000)
    job = traced_job(lab, lab.dataset(arrays), module).update(training={"epochs": 0})
    lab.stratum("predict", lab.train(job), out := lab.fresh("rows", ".npy"), "--embeddings")
    inputs = torch.from_numpy(arrays["x"]), torch.from_numpy(arrays["edge_index"])
    expected = module.up(module.conv(*inputs)).relu().detach().numpy()
    np.testing.assert_allclose(np.load(out), expected, atol=1e-5)


def test_a_fetched_row_may_be_longer_than_a_frame(lab):
    """Under cross-entropy, a vertex has a normalizer for each kind and relation."""
    pairs = {
        "node_type": np.arange(600) % 30,
        "train_edge_index": np.random.default_rng(1).integers(600, size=(2, 3000)),
        "train_edge_type": np.arange(3000) % 1300,
    }
    model = {"num_layers": 1, "hidden_channels": 16, "decoder": "distmult_reciprocal"}
    job = lab.job(lab.dataset(bare(600) | pairs), model=model)
    train_at_its_plan(lab, job, partitions=2, threads=2)
    assert job.run.history() == lab.reference(job).history()


@pytest.mark.parametrize("precision", ["float32", "int16", "int8"])
def test_nans_that_a_model_cleans_do_not_end_its_run(lab, precision):
    arrays = labelled(500)
    arrays["x"][7] = 0
    job = traced_job(lab, lab.dataset(arrays), Cleaned()).update(training={"precision": precision})
    train_at_its_plan(lab, job, partitions=2, threads=1)
    assert job.run.history() == lab.reference(job).history()


def test_listed_rates(lab):
    rates = np.random.default_rng(0).uniform(1e-4, 1e-3, 200_000).tolist()
    optimizer = {
        "schedule": {"kind": "listed", "rates": rates},
        "groups": [{"params": [f"convs.{at}"]} for at in range(12)],
    }
    job = lab.job(lab.dataset(labelled(500)), model={"num_layers": 12}, optimizer=optimizer)
    train_at_its_plan(lab, job, partitions=1, threads=1)
