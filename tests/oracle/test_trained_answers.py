"""What a run gives of its module is what that module is in torch."""

import itertools
import logging
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from safetensors.torch import load_file
from torch import nn
from torch.optim import lr_scheduler

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle.plain import WIDTH, around, call
from stratum.tracing import guard, model
from stratum.tracing.editions import Edition

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Headed(nn.Module):
    def __init__(self, make, apply):
        super().__init__()
        self.conv, self.head, self.use = pyg.SAGEConv(FEATURES, WIDTH), make(), apply

    def forward(self, data):
        return self.use(self.head, self.conv(data.x, data.edge_index).relu(), data)


HEADS = {
    "HeteroLinear": (
        partial(pyg.HeteroLinear, WIDTH, CLASSES, 2),
        lambda head, h, g: head(h, g.node_type),
    ),
    "a bias by kind": (
        lambda: nn.ModuleList([nn.Linear(WIDTH, CLASSES), nn.Embedding(2, CLASSES)]),
        lambda head, h, g: head[0](h) + head[1](g.node_type),
    ),
    "RGCNConv with no root": (
        partial(pyg.RGCNConv, WIDTH, CLASSES, 6, root_weight=False),
        lambda head, h, g: head(h, g.edge_index, g.edge_type),
    ),
}


@pytest.mark.parametrize("name", HEADS)
def test_embeddings_are_what_the_head_is_given(bench, name):
    graph = graphs.weighted()
    graph["node_type"] = np.arange(len(graph["x"])) % 2
    run = bench.job(partial(Headed, *HEADS[name]), graph, epochs=1).train(progress=False)
    wanted = call(run.to_pyg().conv, graph).relu().detach()
    np.testing.assert_allclose(run.predict(embeddings=True).values, wanted, atol=1e-5)


ENDS = {
    "a norm": lambda m, early, h, g: m.norm(m.head(h)),
    "a skip": lambda m, early, h, g: m.head(h) + m.skip(early),
    "both, with dropout": lambda m, early, h, g: m.norm(m.head(h) + m.skip(m.drop(early))),
    "no skip": lambda m, early, h, g: m.projecting(h, g.edge_index),
    "a gated skip": lambda m, early, h, g: m.gated(h, g.edge_index),
}


@pytest.mark.parametrize("name", ENDS)
def test_what_follows_the_head_does_not_choose_the_embeddings(bench, name):
    class Ending(nn.Module):
        def __init__(self):
            super().__init__()
            self.first, self.conv = nn.Linear(FEATURES, WIDTH), pyg.SAGEConv(WIDTH, WIDTH)
            self.head, self.skip = nn.Linear(WIDTH, CLASSES), nn.Linear(WIDTH, CLASSES)
            self.norm, self.drop = nn.LayerNorm(CLASSES), nn.Dropout()
            self.gated = pyg.TransformerConv(WIDTH, CLASSES, beta=True)
            self.projecting = pyg.SAGEConv(WIDTH, CLASSES, project=True)

        def forward(self, data):
            early = self.first(data.x).relu()
            self.last = self.conv(early, data.edge_index).relu()
            return ENDS[name](self, early, self.last, data)

    run = bench.job(Ending, epochs=1).train(progress=False)
    call(module := run.to_pyg(), graphs.messy())
    np.testing.assert_allclose(run.predict(embeddings=True).values, module.last.detach(), atol=1e-5)


def test_the_embeddings_of_a_single_matrix_are_the_features(bench):
    run = bench.job(partial(pyg.GCNConv, FEATURES, CLASSES), epochs=1).train(progress=False)
    np.testing.assert_array_equal(run.predict(embeddings=True).values, graphs.messy()["x"])


@pytest.mark.parametrize("edition", [Edition.TAMES_POLES, Edition.NEWEST])
def test_a_run_of_a_single_matrix_resumes(bench, monkeypatch, edition):
    """The earlier edition took its outputs for its embeddings."""
    job, describe = bench.job(partial(pyg.GCNConv, FEATURES, CLASSES), epochs=1), model.with_kinds
    with monkeypatch.context() as earlier:
        earlier.setattr(model, "with_kinds", lambda *it: describe(*it) | {"edition": edition})
        before = job.train(progress=False).predict(embeddings=True).values
    assert before.shape[1] == (FEATURES if edition == Edition.NEWEST else CLASSES)
    longer = replace(job, training=replace(job.training, epochs=3))
    whole = replace(longer, run=next(bench.places))
    runs = longer.train(progress=False), whole.reference(whole.run)
    assert len({it.history[2].weights_sha256 for it in runs}) == 1


def test_a_new_graph_may_take_the_runs_branch_though_a_piece_of_it_does_not(bench):
    make = around(lambda m, h, g: h * (1 if h.size(0) > 2000 else 0.5))
    run = bench.job(make, graphs.directed(3000, 6000), epochs=1).train(progress=False)
    found = run.predict(new_graph=bench.dataset(new := graphs.directed(4000, 8000))).values
    np.testing.assert_allclose(found, call(run.to_pyg(), new).detach(), atol=1e-5)


def test_an_export_has_every_name_of_a_shared_weight(bench, tmp_path):
    make = partial(pyg.GATv2Conv, FEATURES, CLASSES, share_weights=True)
    (run := bench.run(make)).export(tmp_path / "weights")
    (fresh := make()).load_state_dict(load_file(tmp_path / "weights"))
    assert torch.equal(fresh.lin_r.weight, run.to_pyg().lin_l.weight)


@pytest.mark.parametrize("layout", [torch.sparse_coo, torch.sparse_csr])
def test_a_copy_normalises_sparse_features(bench, layout):
    graph = graphs.messy()
    dataset, training = bench.dataset(graph, normalize_features=True), stratum.Training(epochs=1)
    job = stratum.Job(dataset, next(bench.places), stratum.GCN(1, WIDTH), training=training)
    module, x = job.reference(job.run).to_pyg(), torch.tensor(graph["x"]).relu()
    found, wanted = (call(module, graph | {"x": it}) for it in (x.to_sparse(layout=layout), x))
    torch.testing.assert_close(found, wanted)


def linked(**more):
    graph = graphs.messy()
    pairs = np.random.default_rng(0).integers(len(graph["x"]), size=(2, 60))
    return {"x": graph["x"], "edge_index": graph["edge_index"], "train_edge_index": pairs, **more}


class Encoder(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.conv = nn.Linear(FEATURES, WIDTH), pyg.SAGEConv(WIDTH, WIDTH)

    def forward(self, x, edge_index):
        return self.conv(self.first(x), edge_index)


def test_a_copy_does_not_prepare_the_pairs_that_it_decodes(bench):
    class Decoding(Encoder):
        def decode(self, x, edge_index):
            return (x[edge_index[0]] * x[edge_index[1]]).sum(1)

    module = bench.run(Decoding, graph := linked(), importing={"undirected": True}).to_pyg()
    assert len(module.decode(call(module, graph), torch.tensor(graph["train_edge_index"]))) == 60


SIGMOIDS = {
    "hard": nn.functional.hardsigmoid,
    "only clamped": lambda it: it.clamp(0, 1),
    "clamped": lambda it: it.sigmoid().clamp(1e-7, 1 - 1e-7),
    "spelled out": lambda it: 1 / (1 + (-it).exp()),
    "logsigmoid": nn.functional.logsigmoid,
    "its logarithm": lambda it: it.sigmoid().log(),
    "log_softmax": lambda it: torch.stack([it / 2, it], 1).log_softmax(1)[:, 1],
}


def ending_in(last_step):
    class Scoring(Encoder):
        def forward(self, x, edge_index, edge_label_index):
            z = super().forward(x, edge_index)
            return last_step((z[edge_label_index[0]] * z[edge_label_index[1]]).sum(1))

    return Scoring


@pytest.mark.parametrize("name", SIGMOIDS)
def test_a_decoder_gets_no_second_sigmoid(bench, name):
    bench.assert_refused("its scores are probabilities", ending_in(SIGMOIDS[name]), linked())


def test_but_a_run_that_began_with_one_resumes_and_goes_on(bench, monkeypatch):
    job = bench.job(ending_in(nn.functional.logsigmoid), linked(), epochs=1)
    longer, describe = replace(job, training=replace(job.training, epochs=2)), model.with_kinds
    with monkeypatch.context() as earlier:
        old = {"edition": Edition.TAMES_POLES}
        earlier.setattr(model, "with_kinds", lambda *it: describe(*it) | old)
        earlier.setattr(guard, "_may_hide_a_sigmoid", lambda _: False)
        job.train(progress=False)
        whole = longer.reference(next(bench.places))
    with pytest.warns(stratum.StratumWarning, match="takes them for logits"):
        successor = replace(longer, run=(folder := next(bench.places)))
        runs = successor.reference(folder, from_run=job.run), longer.train(progress=False)
    assert {it.history[1].weights_sha256 for it in runs} == {whole.history[1].weights_sha256}


@pytest.mark.parametrize("second", [{}, {"lr": 1e-3}])
def test_distmult_takes_the_default_rate_under_a_listed_schedule(bench, second):
    def adam(module):
        first = {"params": module.first.parameters(), "lr": 1e-5}
        return torch.optim.Adam([first, {"params": module.conv.parameters(), **second}], lr=0.05)

    job = bench.job(Encoder, linked(train_edge_type=np.arange(60) % 3), adam, epochs=1)
    run = replace(job, scheduler=lr_scheduler.MultiStepLR(job.optimizer, [100])).reference(job.run)
    before, after = run.weights(0), run.weights(1)
    for name, rate in (("decoder.weight", 0.05), ("first.weight", 1e-5)):
        assert np.abs(after[name] - before[name]).max() == pytest.approx(rate, rel=0.02)


def delegating():
    yield from [0.0] * 50


def looping():
    for share in itertools.chain([0.0] * 50):  # noqa: UP028
        yield share


def through_data(held):
    held.data = held.data + 1
    return held > 50


def in_an_attribute(held):
    held.calls = getattr(held, "calls", 0) + 1
    return held.calls > 50


def in_an_array(held):
    held[-1] += 1
    return held[-1] > 50


WARM_UPS = {
    "yield from": (delegating, next),
    "a generator's loop": (looping, next),
    "an integer parameter": (lambda: nn.Parameter(torch.tensor(0), False), through_data),
    "a parameter's attribute": (lambda: nn.Parameter(torch.ones(1)), in_an_attribute),
    "a large array": (lambda: np.zeros(2**24 + 1, "u1"), in_an_array),
}


@pytest.mark.parametrize("name", WARM_UPS)
def test_a_warm_up_is_refused_wherever_it_counts(bench, name):
    make, step = WARM_UPS[name]
    warming = around(lambda m, h, g: h + float(step(m.held)), held=make)
    bench.assert_refused(r"`self\.held\S*` changes between calls", warming)


def test_a_count_in_an_object_that_a_library_returns_is_refused(bench, monkeypatch):
    monkeypatch.setattr(logging.getLogger("counting"), "calls", -1000, raising=False)
    warming = around(lambda m, h, g: h + in_an_attribute(logging.getLogger("counting")))
    bench.assert_refused("changes between calls", warming)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the job is never shown the function")
def test_a_decoder_outside_the_module_is_the_runs(bench):
    run = bench.job(Encoder, graph := linked(), epochs=1).train(progress=False)
    z = call(run.to_pyg(), graph).detach()
    assert run.score_pairs([(0, 1)])[0] == pytest.approx(-float(torch.dist(z[0], z[1])), abs=1e-4)


@pytest.mark.parametrize("share_ties", [True, False])
def test_rare_ties_share_their_gradient(bench, share_ties):
    def clipped(m, h, g):
        """Different neighbours tie where a feature is large, which no probe's is."""
        rows = torch.where(g.x[:, :1] > 50, h - h.detach() + 100, h)
        return m.conv(rows, g.edge_index) / 100

    graph = graphs.directed(30_000, 30_000)
    graph["x"][[5, 6], 0], graph["train_mask"] = 60, np.arange(30_000) == 7
    graph["edge_index"][:, :2] = [[5, 6], [7, 7]]
    make = around(clipped, conv=partial(pyg.SimpleConv, "max"))
    bench.assert_trains_as_in_torch(make, graph, share_ties=share_ties)


def test_so_do_those_that_round_first_weights_give_rare_features(bench):
    class Mixing(nn.Module):
        def __init__(self):
            super().__init__()
            self.shares, self.last = nn.Parameter(torch.tensor([1, 0.25])), nn.Linear(1, CLASSES)
            self.conv = pyg.SimpleConv("max")

        def forward(self, x, edge_index):
            return self.last(self.conv((x[:, :2] * self.shares).sum(1, True), edge_index) / 32)

    graph = graphs.directed(30_000, 30_000)
    graph["x"][[5, 6], :2], graph["train_mask"] = [[8, 0], [0, 32]], np.arange(30_000) == 7
    graph["edge_index"][:, :2] = [[5, 6], [7, 7]]
    bench.assert_trains_as_in_torch(Mixing, graph)


def assert_a_rare_tie_is_shared(bench, matrix, features):
    """Of two vertices with those features, after a first matrix that is given or else drawn."""

    class Mixing(nn.Module):
        def __init__(self):
            super().__init__()
            self.first, self.last = nn.Linear(2, 1, bias=False), nn.Linear(1, CLASSES)
            self.conv = pyg.SimpleConv("max")
            if matrix:
                self.first.weight.data = torch.tensor([matrix])

        def forward(self, x, edge_index):
            return self.last(self.conv(self.first(x[:, :2]), edge_index) / 32)

    torch.manual_seed(0)
    graph, weights = graphs.directed(30_000, 30_000), Mixing().first.weight.tolist()[0]
    graph["x"][[5, 6], :2], graph["train_mask"] = features(*weights), np.arange(30_000) == 7
    graph["edge_index"][:, :2] = [[5, 6], [7, 7]]
    bench.assert_trains_as_in_torch(Mixing, graph, epochs=1)


def test_and_those_after_a_matrix_that_was_set_by_hand(bench):
    assert_a_rare_tie_is_shared(bench, [1, 0.25], lambda *_: [[8, 0], [0, 32]])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one neighbour gets the gradient")
def test_and_those_by_a_chance_of_rounding(bench):
    assert_a_rare_tie_is_shared(bench, None, lambda a, b: [[32 / a, 0], [0, 32 / b]])
