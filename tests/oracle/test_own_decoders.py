"""Modules that score `edge_label_index` themselves, beside the same loss in torch."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F

import graphs
import stratum
from oracle import test_kinds
from oracle.plain import WIDTH, assert_same_bits_on_a_cluster, call

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

GRAPH = graphs.linked()
GRAPH |= {it: GRAPH[it][..., :40] for it in ("train_edge_index", "train_edge_type")}


class Net(nn.Module):
    def __init__(self, score, dropout=0.0):
        super().__init__()
        self.score, self.gnn = score, pyg.GraphSAGE(graphs.FEATURES, WIDTH, 2)
        self.relations = nn.Embedding(3, WIDTH)
        self.decoder = pyg.MLP([2 * WIDTH, WIDTH, 1], norm=None, dropout=dropout)

    def forward(self, x, edge_index, edge_label_index, edge_label_type):
        z = self.gnn(x, edge_index) + self.relations.weight[0]
        return self.score(self, *z[edge_label_index], self.relations(edge_label_type))


def by_mlp(m, head, tail, relation):
    return m.decoder(torch.cat([head * relation, tail], 1))


class Facts(nn.Module):
    def __init__(self, kind):
        super().__init__()
        self.inner = kind(400, 3, WIDTH)

    def forward(self, edge_label_index, edge_label_type):
        return self.inner(edge_label_index[0], edge_label_type, edge_label_index[1])


def loss_in_torch(module, loss, logit):
    """With every vertex of an end's kind as a negative."""
    kinds, total = torch.tensor(GRAPH["node_type"]), 0
    pairs = torch.tensor(np.vstack([GRAPH["train_edge_index"], GRAPH["train_edge_type"]]))
    for end in (0, 1):
        every = pairs[:, :, None].repeat(1, 1, len(kinds))
        every[end] = torch.arange(len(kinds))
        asked = {"edge_label_index": every[:2].flatten(1), "edge_label_type": every[2].flatten()}
        scores = logit(call(module, GRAPH | asked).view(-1, len(kinds)))
        true, counts = (
            scores[torch.arange(len(scores)), pairs[end]],
            kinds == kinds[pairs[end], None],
        )
        if loss == "cross_entropy":
            total += F.softplus(scores.where(counts, -torch.inf).logsumexp(1) - true)
        elif callable(loss):
            false = (loss(scores, torch.zeros_like(scores)) * counts).sum(1) / counts.sum(1)
            total += (loss(true, torch.ones_like(true)) + false) / 2
        else:
            total += F.softplus(-true) + (F.softplus(scores) * counts).sum(1) / counts.sum(1)
    return total.mean() / 2


def focal(scores, labels):
    plain = F.binary_cross_entropy_with_logits(scores, labels, reduction="none")
    return (1 + 2 * labels) * (scores.sigmoid() - labels) ** 2 * plain


@pytest.mark.parametrize(
    ("make", "loss", "logit"),
    [
        (partial(Net, by_mlp), "cross_entropy", torch.clone),
        (partial(Net, lambda *it: by_mlp(*it).sigmoid()), None, torch.logit),
        (partial(Facts, pyg.RotatE), "cross_entropy", torch.clone),
        (partial(Facts, pyg.ComplEx), None, torch.clone),
        (partial(Net, by_mlp), focal, torch.clone),
        (
            partial(Net, lambda *it: by_mlp(*it).sigmoid()),
            nn.BCELoss(reduction="none"),
            torch.clone,
        ),
    ],
)
def test_it_trains_as_in_torch(bench, make, loss, logit):
    own, named = (loss, None) if callable(loss) else (None, loss)
    training = stratum.Training(epochs=3, loss=named, negatives=400)
    job = replace(bench.job(make, GRAPH, loss=own), training=training)
    run = job.reference(job.run)
    for epoch in run.history:
        job.optimizer.zero_grad()
        (value := loss_in_torch(job.model, loss, logit)).backward()
        job.optimizer.step()
        assert epoch.loss == pytest.approx(value.item(), rel=1e-5)
    for name, weights in run.weights().items():
        np.testing.assert_allclose(weights, job.model.state_dict()[name], atol=2e-6, err_msg=name)


def test_a_cluster_gives_the_same_bits_and_answers_by_it(bench):
    run = assert_same_bits_on_a_cluster(bench.job(partial(Net, by_mlp, 0.3), GRAPH))
    found = run.partners([(5, 1)], top=3)
    asked = {"edge_label_index": [[5] * 3, [int(it.target) for it in found]]}
    scores = call(run.to_pyg(), GRAPH | asked | {"edge_label_type": [1] * 3}).detach().flatten()
    np.testing.assert_allclose([it.score for it in found], scores, atol=1e-5)


def test_the_dot_product_written_out_gets_the_metrics_of_stratums_own(bench):
    class Dot(pyg.GraphSAGE):
        def forward(self, x, edge_index, edge_label_index):
            heads, tails = super().forward(x, edge_index)[edge_label_index]
            return (heads * tails).sum(1)

    def last_epoch(kind, decoder):
        job = bench.job(partial(kind, graphs.FEATURES, WIDTH, 1), GRAPH, decoder=decoder)
        training = stratum.Training(epochs=2, loss="cross_entropy", negatives=9, eval_negatives=50)
        return replace(job, training=training).reference(job.run).history[-1]

    ours, usual = last_epoch(Dot, None), last_epoch(pyg.GraphSAGE, "dot")
    assert ours.val_scores == pytest.approx(usual.val_scores, abs=1e-4)
    assert (ours.loss, ours.val_loss) == pytest.approx((usual.loss, usual.val_loss), rel=1e-5)


def test_pairs_of_two_kinds_are_numbered_within_them(tmp_path):
    class Treats(test_kinds.Net):
        def forward(self, x_dict, edge_index_dict, edge_label_index):
            h, (diseases, drugs) = self.embed(x_dict, edge_index_dict), edge_label_index
            return self.head(h["disease"][diseases] * h["drug"][drugs]).sum(1)

    data, pairs = test_kinds.hetero(), torch.randint(60, (2, 50))
    data["needs"].update({"train_edge_index": pairs[:, :40], "val_edge_index": pairs[:, 40:]})
    job = test_kinds.job_of(Treats(test_kinds.by_relation), data, tmp_path)
    run = assert_same_bits_on_a_cluster(job)
    ours = run.score_pairs([(f"disease:{a}", f"drug:{b}") for a, b in pairs.T.tolist()])
    theirs = run.to_pyg()(data.x_dict, data.edge_index_dict, pairs).detach()
    np.testing.assert_allclose(ours, theirs, atol=1e-5)


@pytest.mark.parametrize(
    ("reason", "score"),
    [
        ("over all pairs", lambda m, a, b, r: ((a - a.mean(0)) * b).sum(1)),
        ("another in evaluation", lambda m, a, b, r: (a * b if m.training else a - b).sum(1)),
    ],
)
def test_what_is_no_function_of_one_pair_is_refused(bench, reason, score):
    bench.assert_refused(reason, partial(Net, score), GRAPH)


def test_a_loss_of_ones_own_serves_stratums_decoders_on_a_cluster(bench):
    def job(loss, named, lr):
        make = partial(pyg.GraphSAGE, graphs.FEATURES, WIDTH, 2)
        job = bench.job(make, GRAPH, lambda it: torch.optim.SGD(it.parameters(), lr), loss=loss)
        return replace(job, training=stratum.Training(epochs=3, eval_every=1, loss=named))

    # A mean over both labels is half of what Stratum's own adds up.
    own = assert_same_bits_on_a_cluster(job(F.binary_cross_entropy_with_logits, None, 0.2))
    usual = job(None, "binary_cross_entropy", 0.1)
    for ours, theirs in zip(own.history, usual.reference(usual.run).history, strict=True):
        assert [2 * ours.loss, 2 * ours.val_loss] == pytest.approx(
            [theirs.loss, theirs.val_loss], 1e-5
        )


@pytest.mark.parametrize(
    ("reason", "loss"),
    [
        ("scores of negatives", lambda pos, neg: (1 - pos + neg).relu().mean()),
        ("sum over the labels", lambda s, y: ((s - y) ** 2).sum() / y.sum()),
    ],
)
def test_a_loss_that_is_no_mean_over_labelled_pairs_is_refused(bench, reason, loss):
    bench.assert_refused(reason, partial(Net, by_mlp), GRAPH, loss=loss)
