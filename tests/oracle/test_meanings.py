"""Operators, losses and optimizers in their less usual forms mean what they do in torch."""

from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.checkpoint import checkpoint
from torch_geometric.utils import degree, scatter

import graphs
import stratum
from graphs import CLASSES, EDGE_TYPES, FEATURES
from oracle import test_adjacency
from oracle.checks import assert_same_training
from oracle.plain import WIDTH, around, call, sgd

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

linear = partial(nn.Linear, WIDTH, WIDTH)
sage = partial(pyg.GraphSAGE, FEATURES, WIDTH, 2, CLASSES)


def changed_in_place(copy):
    def function(m, h, g):
        other = copy(h)
        other += 1
        return h * other

    return around(function)


def summed_scalar(m, h, g):
    size = h.square().mean()
    total = size.sum()
    total += 1
    return h * size / total


def marked(reduce):
    def function(m, h, g):
        source, target = g.edge_index
        return h * scatter((g.x[:, 0] > 0)[source], target, 0, len(h), reduce)[:, None]

    return around(function)


def compared(test):
    return around(lambda m, h, g: h * test(degree(g.edge_index[1], len(h))[:, None] + 37))


def on_copies(m, h, g):
    mean, variance = m.norm.running_mean.clone(), m.norm.running_var.clone()
    return F.batch_norm(h, mean, variance, training=m.training)


class Squashed(pyg.RGCNConv):
    def propagate(self, *arguments, **options):
        return super().propagate(*arguments, **options).tanh()


TOKENS, BYTES = torch.tensor([[0, 1], [2, 2]]), torch.tensor([1, 0] * 4, dtype=torch.uint8)

MODULES = {
    "padded by nothing": changed_in_place(lambda h: F.pad(h, (0, 0))),
    "flipped along nothing": changed_in_place(lambda h: h.flip([])),
    "sum of a scalar": around(summed_scalar),
    "sum of booleans": marked("sum"),
    "a quotient of equals": compared(lambda count: count / count >= 1),
    "a quotient less one": compared(lambda count: count / count - 1 == 0),
    "a quotient by a number": compared(lambda count: count / 41 >= 1),
    "embedding of a matrix": around(
        lambda m, h, g: h * m.table(TOKENS)[0].mean(0), table=partial(nn.Embedding, 3, WIDTH)
    ),
    "mask of bytes": around(lambda m, h, g: h * h[:, BYTES].mean(1, True)),
    "copies of statistics": around(on_copies, norm=partial(nn.BatchNorm1d, WIDTH)),
    "checkpoint": around(lambda m, h, g: checkpoint(m.inner, h, use_reentrant=True), inner=linear),
    "checkpoint of a graph layer": around(
        lambda m, h, g: checkpoint(m.conv, h, g.edge_index, use_reentrant=True),
        conv=partial(pyg.GCNConv, WIDTH, WIDTH),
    ),
    "checkpoint that no gradient enters": around(
        lambda m, h, g: h + checkpoint(m.inner, g.x[:, :WIDTH], use_reentrant=True), inner=linear
    ),
}


@pytest.mark.parametrize("name", MODULES)
def test_an_operator_means_what_it_does_in_torch(bench, name):
    bench.assert_trains_as_in_torch(MODULES[name])


def test_a_relational_layer_keeps_its_own_propagate(bench):
    conv = partial(Squashed, WIDTH, WIDTH, EDGE_TYPES, num_bases=2)
    make = around(lambda m, h, g: m.conv(h, g.edge_index, g.edge_type), conv=conv)
    bench.assert_trains_as_in_torch(make, graphs.weighted())


class Reversal(torch.autograd.Function):
    @staticmethod
    def forward(context, x):
        context.mark_dirty(x)
        return x

    backward = staticmethod(lambda context, gradient: -gradient)


def dropped_both_ways(m, h, g):
    kept = F.dropout(g.x[g.edge_index[0], :1], 0.5, m.training)
    return h + sum(scatter(kept, ends, 0, len(h)) for ends in g.edge_index)


def test_what_has_no_such_meaning_here_is_refused(bench):
    reverse = Reversal.apply
    bench.assert_refused("Reversal has a `backward`", around(lambda m, h, g: reverse(h)))
    bench.assert_refused("both ends of their edges", around(dropped_both_ways))


def test_a_module_from_to_hetero_is_refused_with_a_reason(bench):
    make = partial(pyg.to_hetero, sage(), (["gene"], [("gene", "binds", "gene")]))
    with pytest.raises(stratum.BadInputError, match="test_meanings.py"):
        bench.job(make).plan()


WEIGHTS, COARSE = torch.tensor([1.0, 2, 3, 4, 5]), torch.tensor([0, 0, 1, 1, 2])

LOSSES = {
    "-100": lambda z, y: F.cross_entropy(z, y.masked_fill(y == 3, -100)),
    "-1, weighted": lambda z, y: F.cross_entropy(z[:, 1:], y - 1, WEIGHTS[1:], ignore_index=-1),
    "255, smoothed": lambda z, y: F.cross_entropy(
        z, torch.where(y == 0, 255, y), ignore_index=255, label_smoothing=0.1
    ),
    "a class without a logit": lambda z, y: F.cross_entropy(z[:, :4], y, ignore_index=4),
    "negative index": lambda z, y: F.cross_entropy(z, y, reduction="none") * WEIGHTS[y - 1],
    "negative column": lambda z, y: -z.log_softmax(1)[torch.arange(len(y)), y - 2],
    "negative denominator": lambda z, y: (z[:, 0].square() * y).sum() / -y.sum() * -1 * 0.1,
    "two means": lambda z, y: F.cross_entropy(z, y) + F.cross_entropy(z[:, :3], COARSE[y]),
}


@pytest.mark.parametrize("name", LOSSES)
def test_a_loss_heeds_ignored_and_negative_labels(bench, name):
    bench.assert_trains_as_in_torch(sage, loss=LOSSES[name])


def coupled(module):
    group = {"params": module.parameters(), "decoupled_weight_decay": False}
    return torch.optim.AdamW([group], lr=0.01, eps=1e-4, weight_decay=0.3)


def test_a_group_of_adamw_may_couple_its_decay(bench):
    bench.assert_trains_as_in_torch(sage, optimizer=coupled)


def test_code_that_would_run_in_a_step_is_refused(bench):
    def replaced(module):
        optimizer = sgd(module)
        optimizer.step = lambda plain=optimizer.step: (plain(), module.reset_parameters())
        return optimizer

    bench.assert_refused("`step` of your own", sage, optimizer=replaced)
    with register_optimizer_step_post_hook(lambda *_: None):
        bench.assert_refused("hook on its step", sage)
    with nn.modules.module.register_module_full_backward_hook(lambda *_: None):
        bench.assert_refused("for all modules", sage)


class Squared(pyg.SAGEConv):
    def message(self, x_i, x_j):
        return x_i * x_j.square()


class Bounded(pyg.GCNConv):
    def aggregate(self, inputs, index, ptr=None, dim_size=None):
        return super().aggregate(inputs, index, ptr, dim_size).tanh()


def hooked(*sizes):
    conv = pyg.GraphConv(*sizes)
    conv.register_message_forward_hook(lambda _, given, out: 2 * out)
    return conv


@pytest.mark.parametrize("layer", [Squared, Bounded, hooked])
def test_given_a_matrix_a_layer_skips_the_steps_that_pyg_skips(tmp_path, layer):
    model = test_adjacency.Around(partial(layer, 8, 8))
    job, loop = test_adjacency.sparse(tmp_path, model, weighted=layer is not Squared)
    with pytest.warns(stratum.StratumWarning, match="never calls"):
        assert_same_training(job.reference(job.run), loop)


HEADS = {
    "normalised": lambda h, weight: F.linear(h, F.normalize(weight)),
    "distances": lambda h, weight: -(h[:, None] - weight).square().sum(2),
}


@pytest.mark.parametrize("head", HEADS)
def test_embeddings_are_what_a_computed_matrix_is_applied_to(bench, head):
    class Net(nn.Module):
        def __init__(self):
            super().__init__()
            self.body, self.head = sage(), nn.Linear(2 * CLASSES, CLASSES, bias=False)

        def embed(self, x, edge_index):
            return torch.cat([self.body(x, edge_index).relu(), x[:, :CLASSES]], 1)

        def forward(self, x, edge_index):
            return HEADS[head](self.embed(x, edge_index), self.head.weight)

    run, graph = bench.job(Net).train(progress=False), graphs.messy()
    wanted = run.to_pyg().embed(torch.tensor(graph["x"]), torch.tensor(graph["edge_index"]))
    np.testing.assert_allclose(run.predict(embeddings=True).values, wanted.detach(), atol=1e-5)


ENDINGS = {
    "clamped": (lambda z: z.sigmoid().clamp(1e-6, 1 - 1e-6), F.mse_loss),
    "squeezed": (lambda z: 1e-4 + 0.999 * z.sigmoid(), F.mse_loss),
    "by hand": (lambda z: 1 / (1 + (-z).exp()), nn.BCELoss()),
}


@pytest.mark.parametrize("name", ENDINGS)
def test_probabilities_are_refused_however_they_are_spelled(bench, name):
    def make():
        module = sage()
        module.register_forward_hook(lambda _, given, out: ENDINGS[name][0](out))
        return module

    bench.assert_refused("for logits", make, graphs.multi_label(), loss=ENDINGS[name][1])


class Linker(nn.Module):
    def __init__(self, **parts):
        super().__init__()
        self.conv = pyg.SAGEConv(FEATURES, WIDTH)
        for name, make in parts.items():
            setattr(self, name, make())

    def forward(self, x, edge_index):
        return self.conv(x, edge_index)


class Decoding(Linker):
    def decode(self, z, pairs):
        return self.mlp(z[pairs[0]] * z[pairs[1]])


def test_a_decoder_that_would_never_be_trained_is_refused(bench, recwarn):
    links = graphs.linked()
    table, mlp = lambda: nn.Parameter(torch.ones(3, WIDTH)), lambda: nn.Sequential(linear())
    for make in (
        partial(Linker, decoder=mlp),
        partial(Linker, rel_emb=table),
        partial(Decoding, mlp=mlp),
        partial(Linker, judge=lambda: nn.Sequential(linear(), nn.ReLU(), nn.Linear(WIDTH, 1))),
        partial(Linker, judge=partial(nn.Linear, 2 * WIDTH, 3)),
        partial(Linker, judge=partial(nn.Bilinear, WIDTH, WIDTH, 1)),
        partial(Linker, kinds=partial(nn.Embedding, 3, WIDTH)),
    ):
        bench.assert_refused("never trained", make, links)
    for spare in (partial(nn.LayerNorm, WIDTH), linear):
        bench.assert_refused("never trained: `spare.weight`", partial(Linker, spare=spare), links)
    bench.run(partial(Linker, spare=lambda: linear().requires_grad_(False)), links)
    assert not [it for it in recwarn if "decoder" in str(it.message)]


def tying(aggregate):
    """Rows that are equal at first, though each is its own function of the weights."""

    def zeros():
        layer = nn.Linear(FEATURES, WIDTH)
        nn.init.zeros_(layer.weight)
        return layer

    return around(lambda m, h, g: h + aggregate(m.level(g.x), g), level=zeros)


def whole_numbers(graph):
    return graph | {"x": graph["x"].round()}


def test_neighbours_that_tie_for_a_maximum_share_its_gradient(bench):
    def greatest(h, g):
        return scatter(h[g.edge_index[0]], g.edge_index[1], 0, len(h), "max")

    bench.assert_trains_as_in_torch(tying(greatest), whole_numbers(graphs.messy()))


def test_neighbours_that_tie_for_a_weighted_maximum_share_its_gradient(bench):
    class Net(nn.Module):
        def __init__(self):
            super().__init__()
            self.level, self.conv = nn.Linear(FEATURES, WIDTH), pyg.GraphConv(WIDTH, CLASSES, "max")
            nn.init.zeros_(self.level.weight)

        def forward(self, x, edge_index, edge_weight):
            return self.conv(self.level(x), edge_index, edge_weight)

    graph = graphs.messy()
    graph["edge_weight"] = 1 + np.arange(graph["edge_index"].shape[1], dtype="f4") % 2
    bench.assert_trains_as_in_torch(Net, graph)


def test_gcn_keeps_the_last_of_a_vertexs_weighted_loops(bench):
    bench.assert_trains_as_in_torch(partial(pyg.GCNConv, FEATURES, CLASSES), graphs.weighted())


def test_a_module_that_keeps_its_first_graphs_mean_predicts_on_no_other(bench):
    def centred(m, h, g):
        if m.mean is None:
            m.mean = g.x.mean(0)
        return h + m.lazy(g.x - m.mean)

    make, graph = (
        around(centred, mean=lambda: None, lazy=partial(pyg.Linear, -1, WIDTH)),
        graphs.messy(),
    )
    job = bench.job(make, graph)
    run = job.train(progress=False)
    assert job.model.mean is None
    wanted = call(run.to_pyg(), graph).detach()
    np.testing.assert_allclose(run.predict().values, wanted, atol=1e-5)
    with pytest.raises(stratum.BadInputError, match="first graph"):
        run.predict(new_graph=bench.dataset(graph | {"x": graph["x"] + 3}))
