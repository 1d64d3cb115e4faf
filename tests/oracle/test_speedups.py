"""The faster forms of a module's operations. `Job.save` holds each to torch before it writes it."""

import json
from functools import partial

import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle import test_kinds
from oracle.plain import assert_same_bits_on_a_cluster, sgd
from stratum.tracing import inputs, model

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning", "error:.*not be checked")


def nodes_of(job, folder):
    job.save(folder / "job.toml")
    return json.loads((folder / "job.model.json").read_text())["nodes"]


@pytest.mark.parametrize(("types", "blocks"), [(4, None), (5, None), (17, None), (300, 1)])
def test_no_row_of_an_rgcn_holds_a_matrix_or_a_row_for_each_type(bench, tmp_path, types, blocks):
    make = partial(pyg.RGCNConv, FEATURES, CLASSES, types, num_blocks=blocks)
    graph = graphs.weighted()
    graph["edge_type"] = (graph["edge_index"].sum(0) * 7) % types
    bench.assert_trains_as_in_torch(make, graph)
    nodes = nodes_of(bench.job(make, graph), tmp_path)
    inner = [
        it for node in nodes if "messages" in node["op"] for it in node["op"]["messages"]["nodes"]
    ]
    assert any("part" in it for it in nodes) or max(it["width"] for it in inner) == CLASSES


@pytest.mark.parametrize("layer", [pyg.TransformerConv, pyg.GATConv])
def test_a_softmaxs_two_sums_take_one_exchange(bench, tmp_path, layer):
    graph = graphs.attributed()
    make = partial(layer, FEATURES, CLASSES, 2, False, edge_dim=graph["edge_attr"].shape[1])
    bench.assert_trains_as_in_torch(make, graph)
    ops = [it["op"] for it in nodes_of(bench.job(make, graph), tmp_path)]
    assert sum("messages" in it and "'exp'" in repr(it) for it in ops) == 1


class Wide(nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder, self.disease = (
            pyg.HeteroDictLinear(test_kinds.WIDTHS, 96),
            nn.Embedding(60, 96),
        )
        self.layer, self.head = pyg.HGTConv(96, 96, test_kinds.METADATA, 2), nn.Linear(96, 3)

    def forward(self, x_dict, edge_index_dict):
        x_dict = self.encoder(x_dict) | {"disease": self.disease.weight}
        rows = self.layer(x_dict, edge_index_dict)
        return self.head(rows["gene"] + rows["drug"].mean(0))


def test_a_kinds_matrices_get_only_its_own_rows(tmp_path):
    data, module = test_kinds.labelled(), Wide()
    dataset, training = (
        stratum.Dataset.from_pyg(data, tmp_path / "data"),
        stratum.Training(epochs=2),
    )
    job = stratum.Job(dataset, tmp_path / "run", module, sgd(module), training)
    nodes = nodes_of(job, tmp_path)
    products = [it for it in nodes if "mat_mul" in it["op"] and it["width"] == 3 * 96]
    assert {nodes[it["inputs"][0]]["op"] for it in products} == {"multiply"}
    assert not any("pad" in it["op"] for it in nodes)
    for epoch in assert_same_bits_on_a_cluster(job).history:
        job.optimizer.zero_grad()
        out, genes = module(data.x_dict, data.edge_index_dict), data["gene"]
        loss = torch.nn.functional.cross_entropy(out[genes.train_mask], genes.y[genes.train_mask])
        loss.backward()
        job.optimizer.step()
        assert epoch.loss == pytest.approx(loss.item(), rel=1e-5)


@pytest.mark.parametrize(("types", "recorded"), [(8, "69c4884a61fe48bf"), (20, "0a43edfc6aa991e8")])
def test_a_signature_is_the_one_that_earlier_runs_recorded(types, recorded):
    graph = inputs.GraphShape(1100, 7000, 12, 4, False, True, "classes", False, 1100, 0, False)
    assert model.signature(pyg.RGCNConv(12, 4, types), graph).startswith(recorded)
