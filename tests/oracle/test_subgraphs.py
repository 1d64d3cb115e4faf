"""Subgraphs are true parts of their graph, and sampled steps do on them what torch does."""

import copy

import numpy as np
import pytest
import torch
from torch.nn import functional
from torch_geometric.data import HeteroData
from torch_geometric.nn import GATConv, GCNConv, RGCNConv, SAGEConv
from torch_geometric.utils import k_hop_subgraph

import graphs
import stratum


def rich() -> graphs.Graph:
    graph, random = graphs.messy(), np.random.default_rng(1)
    count = graph["edge_index"].shape[1]
    return graph | {
        "edge_type": random.integers(graphs.EDGE_TYPES, size=count),
        "edge_attr": random.normal(size=(count, graphs.EDGE_FEATURES)).astype("f4"),
    }


def edges_of(ends, arrays, chosen=slice(None)) -> list[tuple]:
    columns = [
        *np.asarray(ends),
        np.asarray(arrays["edge_type"]),
        *np.asarray(arrays["edge_attr"]).T,
    ]
    return sorted(zip(*(it[chosen].tolist() for it in columns), strict=True))


def test_subgraphs_and_neighbourhoods_are_parts_of_the_graph(tmp_path):
    graph = rich()
    dataset = stratum.Dataset.from_arrays(tmp_path / "dataset", **graph)
    ends, seen = graph["edge_index"], []
    for step, data in enumerate(dataset.subgraphs(2 * (graph["train_mask"].sum() // 2), rows=128)):
        ids, own = data.n_id.numpy(), edges_of(data.n_id[data.edge_index], data)
        among = edges_of(ends, graph, np.isin(ends, ids).all(0))
        assert own == among if step % 2 else set(own) <= set(among)
        np.testing.assert_array_equal(data.x, graph["x"][ids])
        np.testing.assert_array_equal(data.y, np.where(graph["train_mask"], graph["y"], -1)[ids])
        seen += [*ids[data.train_mask]] if step % 2 else []
    assert len(set(seen)) == len(seen) == graph["train_mask"].sum() // 2 * 2

    data = dataset.neighbourhood([40, 3, 17], [-1, -1])
    reached = k_hop_subgraph([40, 3, 17], 2, torch.from_numpy(ends), num_nodes=400)[0]
    assert data.n_id[: data.batch_size].tolist() == [40, 3, 17]
    assert edges_of(data.n_id[data.edge_index], data) == edges_of(
        ends, graph, np.isin(ends, reached).all(0)
    )
    np.testing.assert_array_equal(data.y, graph["y"][data.n_id])
    for vertices in ([], [400], [-1], [1, 1], ["a"]):
        with pytest.raises(stratum.BadInputError, match="`vertices` must be"):
            dataset.neighbourhood(vertices)


def test_a_dense_subgraph_is_thinned_and_stays_undirected(tmp_path):
    graph = graphs.directed(vertices=200) | {"edge_index": np.indices((200, 200)).reshape(2, -1)}
    dataset = stratum.Dataset.from_arrays(tmp_path / "dataset", **graph)
    _, data = dataset.subgraphs(2, rows=512)
    assert 32 * 0.9 < data.num_edges / data.num_nodes <= 64 and data.is_undirected()
    assert dataset.neighbourhood([0], [-1]).num_edges == 200 * 200


def test_a_block_has_the_hubs_with_their_edges(tmp_path):
    graph = graphs.huge_hub()
    (data,) = stratum.Dataset.from_arrays(tmp_path / "dataset", **graph).subgraphs(1, rows=64)
    source, target = data.n_id[data.edge_index].numpy()
    among = np.isin(graph["edge_index"], data.n_id).all(0) & (graph["edge_index"][1] == 11)
    assert sorted(source[target == 11]) == sorted(graph["edge_index"][0, among])
    assert among.sum() >= data.batch_size > 0


class Mixed(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.gcn, self.norm = GCNConv(graphs.FEATURES, 8, bias=False), torch.nn.LayerNorm(8)
        self.gat = GATConv(8, 4, heads=2, edge_dim=graphs.EDGE_FEATURES, add_self_loops=False)
        self.rgcn = RGCNConv(8, graphs.CLASSES, graphs.EDGE_TYPES)

    def forward(self, x, edge_index, edge_type, edge_attr):
        x = self.norm(self.gcn(x, edge_index)).tanh()
        return self.rgcn(x + self.gat(x, edge_index, edge_attr), edge_index, edge_type)


def test_sampled_steps_are_torchs_on_the_same_subgraphs(tmp_path):
    torch.manual_seed(0)
    dataset, module, steps = (
        stratum.Dataset.from_arrays(tmp_path / "dataset", **rich()),
        Mixed(),
        10,
    )
    training = stratum.Training(epochs=1, seed=5, sampled_steps=steps, sampled_rows=256)
    job = stratum.Job(
        dataset, tmp_path / "run", module, stratum.SGD(lr=0.2, momentum=0.5), training
    )
    weights, expected = job.train(progress=False).weights(epoch=0), copy.deepcopy(module)
    optimizer = torch.optim.SGD(expected.parameters(), momentum=0.5)
    for step, data in enumerate(dataset.subgraphs(steps, rows=256, seed=5)):
        optimizer.param_groups[0]["lr"] = 0.2 * min(
            1, (step + 1) / 5, (steps - step) / (0.7 * steps)
        )
        optimizer.zero_grad()
        logits = expected(data.x, data.edge_index, data.edge_type, data.edge_attr)
        functional.cross_entropy(logits[data.train_mask], data.y[data.train_mask]).backward()
        optimizer.step()
    for name, tensor in expected.state_dict().items():
        np.testing.assert_allclose(weights[name], tensor, atol=1e-5, err_msg=name)


class NormedByKind(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.norm, self.conv = torch.nn.BatchNorm1d(2), SAGEConv(2, 2)

    def forward(self, x_dict, edge_index_dict):
        rows = self.norm(x_dict["rare"]), x_dict["usual"]
        return self.conv(rows, edge_index_dict["rare", "to", "usual"])


def test_a_kind_that_a_subgraph_lacks_keeps_its_running_statistics(tmp_path):
    torch.manual_seed(0)
    data, every = HeteroData(), torch.arange(1500)
    data["rare"].x, data["usual"].x = torch.randn(300, 2) + 3, torch.randn(1500, 2)
    data["usual"].y, data["usual"].train_mask = every % 2, every >= 0
    data["rare", "to", "usual"].edge_index = torch.stack([every[:300], every[:300] // 30 * 150])
    dataset, module = stratum.Dataset.from_pyg(data, tmp_path / "dataset"), NormedByKind()
    training = stratum.Training(epochs=1, sampled_steps=30, sampled_rows=256)
    job = stratum.Job(dataset, tmp_path / "run", module, training=training)
    weights, counts = job.reference(job.run).weights(epoch=0), set()
    mean, variance = torch.zeros(2), torch.ones(2)
    for piece in dataset.subgraphs(30, rows=256):
        counts.add(len(rows := piece.x[piece.node_type == 0, :2]))
        if count := len(rows) * 1800 / piece.num_nodes:
            mean.lerp_(rows.mean(0), 0.1)
            variance.lerp_(rows.var(0, correction=0) * count / (count - 1), 0.1)
    assert 0 in counts and 1 not in counts and len(counts) > 1
    np.testing.assert_allclose(weights["norm.running_mean"], mean, atol=1e-5)
    np.testing.assert_allclose(weights["norm.running_var"], variance, atol=1e-5)


def test_so_does_a_kind_of_which_it_has_one_vertex(tmp_path):
    """Rounding makes the variance of this one row nearly 0, and not exactly."""
    data, every = HeteroData(), torch.arange(1500)
    data["rare"].x = torch.tensor([[5.409828186035156, 3.5245001316070557], [0, 0]])
    data["usual"].x = torch.ones(1500, 2)
    data["usual"].y, data["usual"].train_mask = every % 2, every >= 0
    data["rare", "to", "usual"].edge_index = torch.stack([every * 0, every])
    dataset = stratum.Dataset.from_pyg(data, tmp_path / "dataset")
    assert 1 in {int((it.node_type == 0).sum()) for it in dataset.subgraphs(30, rows=256)}
    training = stratum.Training(epochs=1, sampled_steps=30, sampled_rows=256)
    job = stratum.Job(dataset, tmp_path / "run", NormedByKind(), training=training)
    # It begins at 1, and both vertices together have more.
    if (variance := job.reference(job.run).weights(epoch=0)["norm.running_var"]).min() < 1:
        pytest.fail(f"the running variance has fallen to {variance}")


class NormedAlike(NormedByKind):
    def forward(self, x_dict, edge_index_dict):
        rows = self.norm(x_dict["rare"]), self.norm(x_dict["usual"])
        return self.conv(rows, edge_index_dict["rare", "to", "usual"])


def test_a_shared_norm_follows_the_kinds_that_a_subgraph_has_enough_of(tmp_path):
    """The usual kind's rows are all 0, which is a measurement too."""
    data, every = HeteroData(), torch.arange(1500)
    data["rare"].x, data["usual"].x = torch.tensor([[5.0, 3], [1, 2], [0, 7]]), torch.zeros(1500, 2)
    data["usual"].y, data["usual"].train_mask = every % 2, every >= 0
    sources, targets = every[:30] % 3, every[:30] // 2 * 100
    data["rare", "to", "usual"].edge_index = torch.stack([sources, targets])
    dataset = stratum.Dataset.from_pyg(data, tmp_path / "dataset")
    training = stratum.Training(epochs=1, sampled_steps=12, sampled_rows=256)
    job = stratum.Job(dataset, tmp_path / "run", NormedAlike(), training=training)
    mean, variance, counts = torch.zeros(2), torch.ones(2), set()
    for piece in dataset.subgraphs(12, rows=256):
        counts.add(len(rows := piece.x[piece.node_type == 0, :2]))
        if len(rows) > 1:
            count = len(rows) * 1503 / piece.num_nodes
            mean.lerp_(rows.mean(0), 0.1)
            variance.lerp_(rows.var(0, correction=0) * count / (count - 1), 0.1)
        mean, variance = 0.9 * mean, 0.9 * variance
    assert {0, 1, 2} <= counts
    weights = job.reference(job.run).weights(epoch=0)
    np.testing.assert_allclose(weights["norm.running_mean"], mean, atol=1e-5)
    np.testing.assert_allclose(weights["norm.running_var"], variance, atol=1e-5)
