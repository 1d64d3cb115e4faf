"""Link prediction, held to PyG in float64 with a loss and metrics written from their definitions.

Every vertex is a negative here, so that no random draw needs to be repeated.
"""

import contextlib
import copy

import numpy as np
import pytest
import torch
from torch.nn import functional
from torch_geometric.nn import GCNConv, SAGEConv

import graphs
import stratum
from oracle.checks import ERROR_FACTOR, GRADIENT_PROBE, LEAST_ERROR
from stratum.tracing.module import call_with

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

TYPES = 3


class Embedded(torch.nn.Module):
    """The usual model of a graph that has no features."""

    def __init__(self, vertices: int, by_index: bool):
        super().__init__()
        self.table, self.by_index = torch.nn.Embedding(vertices, 20), by_index
        self.convs = torch.nn.ModuleList([SAGEConv(20, 20), GCNConv(20, 12)])

    def forward(self, edge_index):
        every = torch.arange(self.table.num_embeddings)
        x = self.table(every) if self.by_index else self.table.weight
        return self.convs[1](self.convs[0](x, edge_index).relu(), edge_index)


class Twin:
    """A run's model in torch."""

    def __init__(self, run, graph, epoch, dtype=torch.float64):
        self.graph = {name: torch.tensor(array) for name, array in graph.items()}
        self.module = copy.deepcopy(run.to_pyg(epoch=epoch)).to(dtype)
        self.parameters = dict(self.module.named_parameters())
        if (relations := run.weights(epoch).get("decoder.weight")) is not None:
            self.parameters["decoder.weight"] = torch.tensor(
                relations, dtype=dtype
            ).requires_grad_()
        inputs = {k: it.to(dtype) if it.is_floating_point() else it for k, it in self.graph.items()}
        self.z = call_with(self.module, inputs)
        self.kinds = self.graph.get("node_type", torch.zeros(len(self.z)))

    def pairs(self, split):
        head, tail = self.graph[f"{split}_edge_index"]
        return head, tail, self.graph.get(f"{split}_edge_type", 0 * head)

    def scores(self, vertices, types):
        """Against every vertex."""
        relations = self.parameters.get("decoder.weight")
        return self.z[vertices] * (1 if relations is None else relations[types]) @ self.z.T

    def ends(self, split):
        """For each side, its scores, its answers, and the vertices of their kinds."""
        head, tail, types = self.pairs(split)
        reciprocal = len(self.parameters.get("decoder.weight", ())) // (2 * TYPES) * TYPES
        for own, answer, asked in ((head, tail, types), (tail, head, types + reciprocal)):
            yield self.scores(own, asked), answer[:, None], self.kinds == self.kinds[answer, None]

    def loss(self, split, kind):
        terms = []
        for scores, answer, rivals in self.ends(split):
            true = scores.gather(1, answer)[:, 0]
            if kind == "cross_entropy":
                terms += [functional.softplus(scores.where(rivals, -torch.inf).logsumexp(1) - true)]
            else:
                negatives = (functional.softplus(scores) * rivals).sum(1) / rivals.sum(1)
                terms += [functional.softplus(-true) + negatives]
        return torch.cat(terms).mean()

    def ranks(self, split):
        known = torch.cat([torch.stack(self.pairs(it)) for it in ("train", "val", "test")], 1)
        ends, types = self.graph["edge_index"], self.graph["edge_type"]
        known = torch.cat([known, torch.vstack([ends, types * ("val_edge_type" in self.graph)])], 1)
        asked, ranks = torch.stack(self.pairs(split)), []
        for side, (scores, answer, rivals) in enumerate(self.ends(split)):
            rows, found = torch.nonzero(
                (asked[[side, 2], :, None] == known[[side, 2], None]).all(0)
            ).T
            rivals[rows, known[1 - side, found]] = False
            true = scores.gather(1, answer)
            ranks += [1 + ((scores > true) * rivals + (scores == true) * rivals / 2).sum(1)]
        return torch.cat(ranks)


def reference(folder, graph, model, optimizer, decoder=None, **training):
    dataset = stratum.Dataset.from_arrays(folder / "data", **graph)
    training = stratum.Training(**{"epochs": 1, "eval_every": 0, "negatives": 1000} | training)
    job = stratum.Job(dataset, folder / "run", model, optimizer, training, decoder=decoder)
    return job.reference(job.run)


def assert_gradients_as_good_as_float32(folder, graph, model, loss, decoder):
    run = reference(folder, graph, model, GRADIENT_PROBE, decoder, loss=loss)
    exact, single = (Twin(run, graph, 0, dtype) for dtype in (torch.float64, torch.float32))
    assert run.history[0].loss == pytest.approx(exact.loss("train", loss).item(), rel=1e-5)
    for twin in (exact, single):
        twin.loss("train", loss).backward()
    first, stepped = run.weights(0), run.weights()
    for name, parameter in exact.parameters.items():
        wanted, found = parameter.grad.numpy(), (first[name] - stepped[name]) / GRADIENT_PROBE.lr
        ours, theirs = (
            np.linalg.norm(it - wanted) / np.linalg.norm(wanted)
            for it in (found, single.parameters[name].grad.numpy())
        )
        assert ours <= ERROR_FACTOR * max(theirs, LEAST_ERROR), (name, ours, theirs)


@pytest.mark.parametrize("loss", ["cross_entropy", "binary_cross_entropy"])
@pytest.mark.parametrize("case", ["dot", "distmult", "reciprocal", "embedded", "table", "lookup"])
def test_gradients(tmp_path, case, loss):
    torch.manual_seed(0)
    graph = graphs.linked(types=0, kinds=1) if case == "dot" else graphs.linked()
    model = stratum.GCNII(2, 24, embeddings="learned" if case == "distmult" else None)
    if case in ("table", "lookup"):
        model = Embedded(len(graph["x"]), by_index=case == "lookup")
    if case not in ("dot", "distmult"):
        graph = graphs.without_features(graph)
    decoder = "distmult_reciprocal" if case == "reciprocal" else None
    assert_gradients_as_good_as_float32(tmp_path, graph, model, loss, decoder)


def test_drawn_negatives_and_batches_estimate_the_whole_loss(tmp_path):
    graph, loss = graphs.linked(), "binary_cross_entropy"
    options = {"epochs": 40, "batches_per_epoch": 3, "negatives": 20, "loss": loss}
    run = reference(tmp_path, graph, stratum.SAGE(1, 16), stratum.SGD(lr=0), **options)
    losses, whole = [it.loss for it in run.history], Twin(run, graph, 0).loss("train", loss).item()
    assert len(set(losses)) == 40
    assert abs(np.mean(losses) - whole) < 4 * np.std(losses) / 40**0.5


@pytest.mark.parametrize("metric", ["mrr", "hits@10", "roc_auc", "average_precision"])
def test_metrics(tmp_path, metric):
    graph, model = graphs.linked(), stratum.SAGE(1, 16, embeddings="learned")
    if not (of_ranks := metric in ("mrr", "hits@10")):
        # Pairs that were learned, so that they stand out from random ones.
        graph |= {f"val_edge_{it}": graph[f"train_edge_{it}"] for it in ("index", "type")}
    decoder = "distmult_reciprocal" if metric == "hits@10" else None
    options = {"epochs": 15, "eval_every": 15, "metric": metric}
    with contextlib.nullcontext() if of_ranks else pytest.warns(match="leak"):
        run = reference(tmp_path, graph, model, stratum.Adam(lr=0.02), decoder, **options)
    twin, last = Twin(run, graph, 15), run.history[-1]
    loss = twin.loss("val", "cross_entropy" if of_ranks else "binary_cross_entropy")
    assert last.val_loss == pytest.approx(loss.item(), rel=1e-5)
    if of_ranks:
        for split, found in (("val", last.val_score), ("test", last.test_score)):
            ranks = twin.ranks(split).double()
            wanted = 1 / ranks if metric == "mrr" else (ranks <= 10).double()
            assert found == pytest.approx(wanted.mean().item(), rel=1e-3)
        return
    # Against all pairs of each one's kinds, which the random ones are drawn from.
    head, tail, types = twin.pairs("val")
    by_type, vertices = [], torch.arange(len(twin.z))
    for kind in types.unique():
        every = twin.scores(vertices, kind).detach()
        true, wins = every[head, tail][types == kind], 0
        for a, b in zip(
            twin.kinds[head[types == kind]], twin.kinds[tail[types == kind]], strict=True
        ):
            rivals = every[twin.kinds == a][:, twin.kinds == b].flatten()[::97]
            wins += (true[:, None] > rivals).double().mean(1)
        found = (true[:, None] <= true).sum(1)
        precision = found / (found + len(true) - wins)
        by_type.append((wins / len(true) if metric == "roc_auc" else precision).mean().item())
    assert last.val_score > 0.7
    assert last.val_score == pytest.approx(np.mean(by_type), abs=0.03)


class Rescaled(torch.nn.Module):
    """Its scores are `factor ** 2` times those of the features, plus `offset ** 2`."""

    def __init__(self, factor: float, offset: float):
        super().__init__()
        self.factor, self.offset = torch.nn.Parameter(torch.tensor(factor)), offset

    def forward(self, x, edge_index):
        return functional.pad(self.factor * x, (0, 1), value=self.offset)


@pytest.mark.parametrize("kinds", [1, 3])
@pytest.mark.parametrize("loss", ["binary_cross_entropy", "cross_entropy"])
def test_a_curve_is_the_same_at_any_level_and_scale_of_scores(tmp_path, loss, kinds):
    graph = graphs.linked(types=0, kinds=kinds)
    # Small whole numbers, so that no level or scale here rounds a score.
    graph["x"] = np.round(2 * graph["x"])
    for head, tail in graph["val_edge_index"].T:
        graph["x"][tail] = graph["x"][head]
    options, scores = {"eval_every": 1, "loss": loss}, []
    for at, scale in enumerate([(1.0, 0.0), (2.0**20, 0.0), (2.0**-30, 0.0), (1.0, 2000.0)]):
        run = reference(tmp_path / str(at), graph, Rescaled(*scale), stratum.SGD(lr=0), **options)
        scores.append([run.history[-1].val_scores[it] for it in ("roc_auc", "average_precision")])
    assert min(scores[0]) > 0.7 and scores == [scores[0]] * 4


def test_one_run_reports_every_metric(tmp_path):
    def last(name, **options):
        model, options = stratum.SAGE(1, 16), options | {"loss": "cross_entropy", "eval_every": 1}
        run = reference(tmp_path / name, graphs.linked(), model, stratum.Adam(), **options)
        return run.history[-1]

    every = last("all")
    assert set(every.val_scores) == {
        *("mrr", "hits@1", "hits@3", "hits@10", "roc_auc", "average_precision")
    }
    assert every.val_score == every.val_scores["mrr"]
    for metric, score in every.val_scores.items():
        alone = last(metric, metric=metric, metrics=[])
        assert (alone.val_score, alone.test_score) == (score, every.test_scores[metric])
        assert not alone.val_scores


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("SGD", {"momentum": 0.9, "weight_decay": 0.1}),
        ("AdamW", {"weight_decay": 0.0, "betas": (0.5, 0.6), "amsgrad": True}),
    ],
)
def test_distmults_rows_are_stepped_with_the_settings_of_torchs_optimizer(tmp_path, kind, options):
    model, options = SAGEConv(graphs.FEATURES, 8), options | {"lr": 0.1}
    theirs = getattr(torch.optim, kind)(model.parameters(), **options)
    first, second = (
        reference(tmp_path / name, graphs.linked(), model, optimizer, epochs=4).weights()
        for name, optimizer in [("torch", theirs), ("ours", getattr(stratum, kind)(**options))]
    )
    np.testing.assert_equal(first, second)


def test_features_on_an_undirected_graphs_edges_change_no_rank(tmp_path):
    graph = graphs.linked(types=0, kinds=1) | {"undirected": True}
    reverses = graph["val_edge_index"][::-1]
    graph["train_edge_index"] = np.hstack([graph["train_edge_index"], reverses])
    features = {"edge_attr": np.ones((graph["edge_index"].shape[1], 1), np.float32)}
    plain, featured = (
        reference(tmp_path / name, arrays, stratum.SAGE(1, 8), stratum.SGD(lr=0), eval_every=1)
        for name, arrays in [("plain", graph), ("featured", graph | features)]
    )
    assert featured.history[0].val_score == pytest.approx(plain.history[0].val_score, rel=1e-6)
