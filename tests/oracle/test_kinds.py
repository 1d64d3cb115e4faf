"""Modules that take a graph kind by kind, as PyG writes them, beside a plain loop in torch."""

import hashlib
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from safetensors.numpy import load_file
from torch import nn
from torch.nn import functional as F
from torch_geometric.data import HeteroData

import graphs
import stratum
from oracle.plain import WIDTH, assert_same_bits_on_a_cluster, sgd
from stratum._command import execute

pytestmark = pytest.mark.filterwarnings("ignore:what no gradient", "error:.*not be checked")

SIZES, WIDTHS = {"drug": 60, "gene": 90, "disease": 60}, {"drug": 3, "gene": 5}
RELATIONS = [
    ("gene", "binds", "gene"),
    ("drug", "targets", "gene"),
    ("disease", "needs", "drug"),
    ("gene", "causes", "disease"),
]
METADATA = list(SIZES), RELATIONS


def hetero():
    torch.manual_seed(0)
    data = HeteroData()
    for kind, size in SIZES.items():
        data[kind].num_nodes = size
    for kind, width in WIDTHS.items():
        data[kind].x = torch.randn(SIZES[kind], width)
    for it in RELATIONS:
        data[it].edge_index = torch.stack([torch.randint(SIZES[k] - 5, (300,)) for k in it[::2]])
    return data


def labelled():
    genes = (data := hetero())["gene"]
    genes.y, genes.train_mask = genes.x[:, :3].argmax(1), torch.arange(90) < 60
    genes.val_mask = ~genes.train_mask
    return data


class Net(nn.Module):
    """Diseases have no features, and get an embedding."""

    def __init__(self, make):
        super().__init__()
        self.encoder, self.disease = pyg.HeteroDictLinear(WIDTHS, WIDTH), nn.Embedding(60, WIDTH)
        self.layers, self.head = nn.ModuleList([make(), make()]), nn.Linear(WIDTH, 3)

    def embed(self, x_dict, edge_index_dict):
        h = self.encoder(x_dict) | {"disease": self.disease.weight}
        for layer in self.layers:
            h = {kind: it.tanh() for kind, it in layer(h, edge_index_dict).items()}
        return h

    def forward(self, data):
        return self.head(self.embed(data.x_dict, data.edge_index_dict)["gene"])


class Normed(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv, self.norm = pyg.SAGEConv(WIDTH, WIDTH, "max"), nn.BatchNorm1d(WIDTH)

    def forward(self, x, edge_index):
        return self.norm(self.conv(x, edge_index))


class Plain(Normed):
    def __init__(self):
        super().__init__()
        self.conv = pyg.SAGEConv(WIDTH, WIDTH)


def by_relation():
    convs = {it: pyg.SAGEConv(WIDTH, WIDTH, normalize=True) for it in RELATIONS[1:]}
    return pyg.HeteroConv({RELATIONS[0]: pyg.GCNConv(WIDTH, WIDTH), **convs})


LAYERS = {
    "HeteroConv": by_relation,
    "to_hetero": lambda: pyg.to_hetero(Normed(), METADATA),
    "with bases": lambda: pyg.to_hetero_with_bases(Plain(), METADATA, 2),
    "HGTConv": partial(pyg.HGTConv, WIDTH, WIDTH, METADATA, 2),
    "HANConv": partial(pyg.HANConv, WIDTH, WIDTH, METADATA, 2),
}


def job_of(module, data, folder, **options):
    dataset = stratum.Dataset.from_pyg(data, folder / "data", **options)
    return stratum.Job(dataset, folder / "run", module, sgd(module), stratum.Training(epochs=3))


@pytest.mark.parametrize("name", LAYERS)
def test_it_trains_as_in_torch(tmp_path, name):
    data = labelled()
    job, genes = job_of(module := Net(LAYERS[name]), data, tmp_path), data["gene"]
    run = job.reference(job.run)
    for epoch in run.history:
        job.optimizer.zero_grad()
        loss = F.cross_entropy(module(data)[genes.train_mask], genes.y[genes.train_mask])
        loss.backward()
        job.optimizer.step()
        assert epoch.loss == pytest.approx(loss.item(), rel=1e-5)
    for name, weights in run.weights().items():
        np.testing.assert_allclose(weights, module.state_dict()[name], atol=1e-5, err_msg=name)


@pytest.mark.parametrize("layers", [1, 2])
def test_an_export_has_a_kinds_own_rows_even_if_they_reach_no_output(tmp_path, layers):
    module = Net(LAYERS["HGTConv"])
    del module.layers[layers:]
    job = job_of(module, labelled(), tmp_path)
    run = job.reference(job.run)
    execute("export", run.path, tmp_path / "weights")
    weights = load_file(tmp_path / "weights")
    assert weights["disease.weight"].shape == (60, WIDTH)
    exported = hashlib.sha256(b"".join(weights[name].tobytes() for name in sorted(weights)))
    assert exported.hexdigest() == run.history[-1].weights_sha256


def test_what_to_hetero_makes_is_a_model_by_itself(tmp_path):
    (data := labelled())["disease"].x = torch.randn(60, 2)
    module = pyg.to_hetero(pyg.GraphSAGE(-1, WIDTH, 2, 3), METADATA)
    run = assert_same_bits_on_a_cluster(job_of(module, data, tmp_path))
    genes = run.to_pyg()(data.x_dict, data.edge_index_dict)["gene"].detach()
    np.testing.assert_allclose(run.predict().values, F.pad(genes, (0, 0, 60, 60)), atol=1e-5)


def test_rows_of_the_wrong_kind_are_refused(tmp_path):
    class Crossed(Net):
        def forward(self, data):
            edges = data.edge_index_dict
            edges[RELATIONS[2]] = edges[RELATIONS[2]].flip(0)
            return self.head(self.embed(data.x_dict, edges)["gene"])

    with pytest.raises(stratum.UnsupportedOperationError, match="mixes vertices"):
        job_of(Crossed(by_relation), labelled(), tmp_path).plan()


def test_a_graph_that_import_has_prepared_as_one_is_refused(tmp_path):
    with pytest.raises(stratum.UnsupportedOperationError, match="without `undirected`"):
        job_of(Net(by_relation), labelled(), tmp_path, undirected=True).plan()


class ByKind(nn.Module):
    def __init__(self):
        super().__init__()
        self.first = pyg.HeteroLinear(graphs.FEATURES, WIDTH, 3)
        self.kinds, self.conv = nn.Embedding(3, WIDTH), pyg.SAGEConv(WIDTH, graphs.CLASSES)

    def forward(self, x, edge_index, node_type=None):
        h = self.first(x, node_type) + self.kinds(node_type)
        return self.conv(h - h[node_type == 1].mean(0), edge_index)


def test_node_type_is_kept_beside_labels(bench):
    bench.assert_trains_as_in_torch(ByKind, graphs.messy() | {"node_type": np.arange(400) % 7 % 3})


def test_a_graph_without_kinds_is_refused_in_the_users_terms(bench):
    bench.assert_refused("reads `x_dict` of `data`.*`HeteroData`", partial(Net, by_relation))
