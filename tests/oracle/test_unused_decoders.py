"""A module's own decoder, with weights or without, is never replaced by the run's in silence."""

import warnings
from functools import partial

import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch_geometric.utils import negative_sampling

import graphs
import stratum
from graphs import FEATURES
from oracle.plain import WIDTH, call
from oracle.test_meanings import Linker

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

square = partial(nn.Linear, WIDTH, WIDTH)
UNTYPED = graphs.linked(types=0)


def trains_unwarned(bench, make, graph=UNTYPED, **options):
    job = bench.job(make, graph, **options)
    with warnings.catch_warnings():
        warnings.filterwarnings("error", ".*(never trained|decoder)")
        return job.reference(job.run)


@pytest.mark.parametrize("decoder", [None, "distmult"])
def test_a_square_one_is_refused_whoever_would_apply_it(bench, decoder):
    make, graph = partial(Linker, other=square), graphs.linked()
    bench.assert_refused(
        "never trained: `other.weight`, `other.bias`", make, graph, decoder=decoder
    )
    trains_unwarned(bench, partial(Linker, other=lambda: square().requires_grad_(False)), graph)


def test_so_is_a_lazy_one(bench):
    make = partial(Linker, other=partial(nn.LazyLinear, 1))
    bench.assert_refused("never trained: `other.weight`", make, UNTYPED)


class WithAHead(Linker):
    def forward(self, x, edge_index):
        z = self.conv(x, edge_index)
        _, z = self.classes(z), z if self.training else self.final(z)
        return z


def test_a_part_that_forward_calls_must_get_a_gradient_too(bench):
    def frozen():
        return square().requires_grad_(False)

    bench.assert_refused(
        "`classes.weight`", partial(WithAHead, classes=square, final=frozen), UNTYPED
    )
    bench.assert_refused(
        "`final.weight`", partial(WithAHead, classes=frozen, final=square), UNTYPED
    )
    trained = trains_unwarned(bench, partial(WithAHead, classes=frozen, final=frozen)).to_pyg()
    assert call(trained, UNTYPED).shape == (len(UNTYPED["x"]), WIDTH)


def test_a_frozen_one_is_warned_of(bench):
    with pytest.warns(stratum.StratumWarning, match="`predictor.weight`, which may be a decoder"):
        bench.run(partial(Linker, predictor=lambda: square().requires_grad_(False)), UNTYPED)


def with_methods(**methods):
    return type("Net", (Linker,), methods)


def distance(a, b):
    return -(a - b).norm(dim=1)


def decode(self, z, edge_label_index):
    return (z[edge_label_index[0]] * z[edge_label_index[1]]).sum(-1)


class Distance(nn.Module):
    def forward(self, z, edge_index):
        return distance(*z[edge_index])


def optional(self, x, edge_index, query=None):
    z = self.conv(x, edge_index)
    return z if query is None else distance(*z[query])


WITHOUT_WEIGHTS = {
    "decode": with_methods(decode=lambda self, z, index: distance(*z[index])),
    "score": with_methods(score=staticmethod(lambda a, b: distance(a, b))),
    "predict_links": with_methods(predict_links=lambda self, z, u, v: distance(z[u], z[v])),
    "likeness": partial(Linker, likeness=nn.CosineSimilarity),
    "decoder": lambda: pyg.GAE(pyg.GraphSAGE(FEATURES, WIDTH, 2), Distance()),
    "query": with_methods(forward=optional),
}


@pytest.mark.parametrize("name", WITHOUT_WEIGHTS)
def test_one_without_weights_is_refused_unless_the_job_names_its_own(bench, name):
    bench.assert_refused(f'`{name}`.*decoder="dot"', WITHOUT_WEIGHTS[name], UNTYPED)
    trains_unwarned(bench, WITHOUT_WEIGHTS[name], decoder="dot")


@pytest.mark.parametrize(
    "make", [with_methods(decode=decode), lambda: pyg.GAE(pyg.GraphSAGE(FEATURES, WIDTH, 2))]
)
def test_the_dot_product_is_accepted_where_the_run_takes_it_too(bench, make):
    trains_unwarned(bench, make)
    bench.assert_refused("scores pairs by DistMult", make, graphs.linked())


def test_a_method_that_forward_calls_is_no_decoder(bench):
    def forward(self, x, edge_index):
        z = self.conv(x, edge_index)
        return z * self.score(z, z.tanh())[:, None]

    trains_unwarned(bench, with_methods(forward=forward, score=lambda self, a, b: distance(a, b)))


def test_a_method_that_may_do_more_than_score_is_warned_of_and_not_called(bench, tmp_path):
    def report(self, z, pairs):
        torch.save(z, tmp_path / "report")

    with pytest.warns(stratum.StratumWarning, match="`report`, which may be a decoder"):
        bench.run(with_methods(report=report), UNTYPED)
    assert not (tmp_path / "report").exists()


HELD_OTHERWISE = {
    "a function": partial(Linker, score=lambda: distance),
    "a native one": partial(Linker, decoder=lambda: partial(torch.cosine_similarity, dim=1)),
    "a class method": with_methods(score=classmethod(lambda _, a, b: distance(a, b))),
    "optional pairs": with_methods(decode=lambda self, z, pairs=None: distance(*z[pairs])),
    "named as a layer's": with_methods(decode=lambda self, x, edge_index: distance(*x[edge_index])),
}


@pytest.mark.parametrize("name", HELD_OTHERWISE)
def test_it_is_found_however_the_module_holds_it(bench, name):
    bench.assert_refused("scores pairs in a way", HELD_OTHERWISE[name], UNTYPED)


def test_a_method_that_is_named_for_scoring_is_warned_of(bench):
    with pytest.warns(stratum.StratumWarning, match="`compute_score`, which may be a decoder"):
        bench.run(with_methods(compute_score=lambda self, a, b: distance(a, b)), UNTYPED)


def test_one_that_has_an_optimizer_of_its_own_is_refused(bench):
    def of_the_encoder(module):
        return torch.optim.SGD(module.conv.parameters(), lr=0.1)

    bench.assert_refused("`mlp.weight`", partial(Linker, mlp=square), UNTYPED, of_the_encoder)


def loss_by(score):
    def loss(self, z, pos_edge_index, neg_edge_index=None):
        others = negative_sampling(pos_edge_index, len(z))
        return score(*z[others]).exp().mean() - score(*z[pos_edge_index]).mean()

    return loss


@pytest.mark.parametrize("name", ["recon_loss", "objective"])
def test_one_that_only_a_loss_applies_is_refused(bench, name):
    make = with_methods(**{name: loss_by(distance)})
    bench.assert_refused(f"`{name}` scores pairs", make, UNTYPED)
    trains_unwarned(bench, with_methods(**{name: loss_by(lambda a, b: (a * b).sum(1))}))


def test_a_loss_of_scores_is_no_decoder(bench):
    make = with_methods(loss=lambda self, pos, neg: neg.sigmoid().mean() - pos.sigmoid().mean())
    trains_unwarned(bench, make)
