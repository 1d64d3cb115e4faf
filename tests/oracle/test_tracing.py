"""What can be traced means what it does in torch, and anything else is refused by its line."""

import copy
import inspect
import json
import random
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint
from torch_geometric.utils import add_self_loops, degree, scatter, softmax

import stratum
import stratum.pyg
from graphs import CLASSES, FEATURES
from harness import RATES
from oracle.checks import assert_same_training
from oracle.modules import CASES
from stratum.tracing.inputs import GraphShape
from stratum.tracing.model import signature

WIDTH = 12

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


class Around(nn.Module):
    """Puts `function` between two matrices. It is given whichever of its arguments it names."""

    def __init__(self, function):
        super().__init__()
        torch.manual_seed(0)
        self.function, self.first, self.last = (
            function,
            nn.Linear(FEATURES, WIDTH),
            nn.LazyLinear(CLASSES),
        )
        self.row, self.cube = nn.Parameter(torch.rand(WIDTH)), nn.Parameter(torch.rand(3, 4, 4))
        self.calls, self.progress = 0, {"calls": 0}

    def forward(self, x, edge_index):
        if isinstance(self.function, nn.Module):
            graph = [edge_index] * hasattr(self.function, "propagate")
            return self.last(self.function(2 * self.first(x), *graph).flatten(1))
        given = {"x": 2 * self.first(x), "features": x, "e": edge_index, "m": self}
        names = inspect.signature(self.function).parameters
        return self.last(self.function(*(given[name] for name in names)).flatten(1))


class FrozenNorm(nn.BatchNorm1d):
    def train(self, mode=True):
        return super().train(False)


def in_place(x):
    y = x.clone()
    z = y
    y.mul_(2).add_(x.tanh(), alpha=0.5).clamp_(max=2)
    z[z < -1] = 0.25
    total = x.new_ones(WIDTH)
    total += x.mean(0)
    y /= total + 2
    return F.relu(z, inplace=True) + y


def neighbours(x, e, reduce):
    return scatter(x[e[0]], e[1], 0, len(x), reduce)


def attention(x, e):
    e, _ = add_self_loops(e, num_nodes=len(x))
    weights = softmax(x[e[0], :1] + x[:, 1:2][e[1]], e[1], num_nodes=len(x))
    return scatter(weights * x[e[0]], e[1], 0, len(x))


def asks_for_gradients(x, features, m):
    with torch.no_grad():
        without = 2 * x
    asked = [x, m.row, x > 0, x.detach(), features, without, x.sign(), torch.zeros_like(x)]
    known = sum(2**at for at, it in enumerate(asked) if it.requires_grad)
    return x * (known / 100 if m.training else 1)


def by_loops(x, e):
    """A made-up number of edges may still go into a shape."""
    rows = x[e[:, e[0] != e[1]][0]]
    assert rows.shape[0] == rows.size(0) and rows.size(1) == WIDTH
    rows = rows.view(rows.size(0), 3, 4).tanh().view(*rows.shape)
    return scatter(rows, e[1, e[0] != e[1]], 0, len(x), "mean")


ACTIVATIONS = (
    "CELU ELU GELU GLU Hardsigmoid Hardswish Hardtanh LeakyReLU LogSigmoid Mish PReLU ReLU6 SELU "
    "SiLU Sigmoid Softplus Softsign Tanh Tanhshrink"
)

FUNCTIONS = {
    "activations": lambda x: torch.cat([ready(2 * x) for ready in READY], 1) / 4,
    "prelu": nn.PReLU(WIDTH),
    "tanh_gelu": nn.GELU("tanh"),
    "softmax": lambda x: x.softmax(-1) + x.view(-1, 3, 4).log_softmax(1).flatten(1) / 4,
    "logsumexp": lambda x: x.view(-1, 3, 4).logsumexp(2),
    "layer_norm": nn.LayerNorm(WIDTH),
    "rms_norm": nn.RMSNorm(WIDTH, 1e-3),
    "group_norm": nn.GroupNorm(3, WIDTH),
    "batch_norm": nn.BatchNorm1d(WIDTH, momentum=0.3),
    "batch_norm_3d": nn.Sequential(nn.Unflatten(1, (3, 4)), nn.BatchNorm1d(3)),
    "batch_norm_untracked": nn.BatchNorm1d(WIDTH, affine=False, track_running_stats=False),
    "frozen_batch_norm": FrozenNorm(WIDTH),
    "pyg_layer_norm": pyg.LayerNorm(WIDTH),
    "graph_norm": pyg.GraphNorm(WIDTH),
    "gated": pyg.GatedGraphConv(WIDTH, 2, aggr="mean"),
    "mean_subtraction": pyg.MeanSubtractionNorm(),
    "standardise": lambda x: (
        (x - x.mean(0)) / x.std(0) + x.sum(0) / 900 + x.var(1, keepdim=True) / 9
    ),
    "norms": lambda x: F.normalize(x, 1) + F.normalize(x.relu()[:, :2], 3).sum(1, True),
    "cosine": lambda x, m: F.cosine_similarity(x, m.row.expand_as(x))[:, None],
    "extremes": lambda x: torch.stack(
        [x.amax(1), x.relu().amin(1), x.max(1).values, x.min(1)[0]], 1
    ),
    "pairs": lambda x: torch.maximum(x, x.flip(1)) + torch.min(x, 0.3 * x) + x.abs().lerp(x, 0.2),
    "powers": lambda x, m: (x.abs() + 1) ** m.row / 2 + 2**x / 9 + x**3 / 40 + (x * x + 1) ** -1.5,
    "curves": lambda x: x.sin() + x.cos() * x.erf() + x.tanh().expm1() + x.square().log1p(),
    "masks": lambda x: torch.where((x > 0.2) & ~(x >= 1) | (x <= -1), x, 1 - x) * (x != 3).float(),
    "columns": lambda x: torch.cat(
        [x[:, [3, 1, 1]], x[:, ::5], x.chunk(3, 1)[1], x[:, -1:].repeat(1, 2)], 1
    ),
    "padding": lambda x: F.pad(x, (1, 2), value=0.5),
    "transposes": lambda x: (x.view(-1, 3, 4).mT.tanh() * x[:, None, :3]).mean(1) + x.t()[:3].t(),
    "heads": lambda x, m: (x.view(-1, 3, 4).transpose(0, 1) @ m.cube).permute(1, 0, 2) / 2,
    "blocks": lambda x, m: x[:, :4] @ m.cube[1] / 2 + F.linear(x[:, :2], m.cube[2, :, 1:3]),
    "small_matrices": lambda x, m: x[:, :4] @ (m.cube[0] - m.cube[1]) + (x @ m.row)[:, None] / 4,
    "within_a_row": lambda x: x.view(-1, 3, 4) @ x.view(-1, 4, 3).softmax(1),
    "constants": lambda x: x * torch.arange(WIDTH) / 9 + x.new_ones(len(x), 1) * torch.tensor(0.5),
    "whole_constants": lambda x: x * torch.full_like(x, 1.7, dtype=torch.int64),
    "in_place": in_place,
    "contiguous": lambda x, m: x.t().contiguous().t() * m.row.contiguous(),
    "first_state": nn.GRUCell(WIDTH, 5),
    "requires_grad": asks_for_gradients,
    "sum_as_bool": lambda x: x * (x.detach() - 1).relu().sum(1, True, dtype=torch.bool),
    "chosen_edges": by_loops,
    "checkpoint": lambda x: checkpoint(torch.tanh, x, use_reentrant=False) * x.data,
    "min_and_std": lambda x, e: (
        neighbours(x, e, "min") + pyg.aggr.StdAggregation()(x[e[0]], e[1], dim_size=len(x))
    ),
    "max_with_loops": lambda x, e: neighbours(x, add_self_loops(e, num_nodes=len(x))[0], "max"),
    "attention": attention,
    "tag": pyg.TAGConv(WIDTH, 4, K=2),
    "ssg": pyg.SSGConv(WIDTH, 4, 0.2, K=2),
    "arma": pyg.ARMAConv(WIDTH, 4, num_stacks=2, num_layers=2),
    "mix_hop": pyg.MixHopConv(WIDTH, 4),
    "le": pyg.LEConv(WIDTH, 4),
}
READY = [getattr(nn, name)() for name in ACTIVATIONS.split() if name != "PReLU"]


@pytest.mark.parametrize("name", FUNCTIONS)
def test_an_operation_trains_as_in_torch(twins, name):
    lr = 0.002 if name == "le" else 0.05
    run, loop = twins("messy", Around(FUNCTIONS[name]), stratum.SGD(lr=lr), epochs=3, eval_every=3)
    assert_same_training(run, loop)
    val_loss = loop.loss(loop.logits(loop.module.eval()), loop.data["val_mask"])
    assert run.history[-1].val_loss == pytest.approx(val_loss.item(), rel=1e-5)


@pytest.mark.parametrize("name", [*FUNCTIONS, *CASES])
def test_what_is_traced_on_a_small_graph_is_on_a_huge_one(imported, name):
    model = CASES[name].model() if name in CASES else Around(FUNCTIONS[name])
    small = GraphShape.of(imported(CASES[name].graphs[0] if name in CASES else "messy")[1].meta)
    huge = replace(small, vertices=400_000_000, edges=12_000_000_000)
    assert signature(model, small) == signature(model, huge)


# torch gives `row` a gradient of zeros, and so decays it. It gives none in the last two.
WITHOUT_A_SLOPE = {
    "sign": lambda x, m: x * m.row.sign(),
    "pow": lambda x, m: x * m.row.pow(0),
    "sliced away": lambda x, m: torch.cat([x, x * m.row], 1)[:, :WIDTH],
    "zeroed": lambda x, m: x + (x * m.row).zero_(),
    "copied over": lambda x, m: (x * m.row).copy_(x),
    "compared": lambda x, m: x * (m.row > 0.5),
    "only its shape": lambda x, m: x.type_as(m.row) + torch.ones_like(m.row).expand_as(x * m.row),
}


@pytest.mark.parametrize("name", WITHOUT_A_SLOPE)
def test_the_parameters_that_torch_decays_are_decayed(twins, name):
    model, optimizer = Around(WITHOUT_A_SLOPE[name]), stratum.SGD(lr=0.05, weight_decay=0.1)
    assert_same_training(*twins("messy", model, optimizer, epochs=3))


def made_contiguous(x):
    with torch.no_grad():
        return x.contiguous()


def if_any_loops(measure, x, e):
    return -x if measure(e[0, e[0] == e[1]]) else x


class Reversal(torch.autograd.Function):
    forward = staticmethod(lambda context, x: x.view_as(x))
    backward = staticmethod(lambda context, gradient: -gradient)


def swallows(x):
    try:
        return x.sort(1).values
    except Exception:
        return x


def overwrites(x):
    x[:, :3] = 0
    return x


def counts(x, m):
    m.calls += 1
    return x if m.calls < 100 else -x


def counts_in_a_dict(x, m):
    m.progress["calls"] += 1
    return x if m.progress["calls"] < 100 else -x


def remembers(x, m):
    if getattr(m, "kept", None) is None:
        m.kept = x.detach()
    return x + m.kept


def centres(x, features, m):
    if m.training:
        m.centre = features.mean()
    return x - getattr(m, "centre", 0)


class OwnAverage(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("average", torch.zeros(WIDTH))

    def forward(self, x):
        self.average = 0.9 * self.average + 0.1 * x.mean(0).detach()
        return x


TABLE, STRAY = torch.randn(400, WIDTH), nn.Linear(WIDTH, WIDTH)

# Each is refused at its own line.
AT_A_LINE = {
    "has no `topk`": lambda x: x.topk(3).values,
    "has no `sort`": swallows,
    "reads a tensor's values": lambda x: x if x.sum() > 0 else -x,
    "reads a tensor's values into": lambda x: torch.from_numpy(x.detach().numpy()),
    "values into Python": lambda x, m: x * m.row.tolist()[0],
    "picks, reorders or mixes": lambda x: x - x[0],
    "reorders or mixes": lambda x: x.flip(0),
    "folds the vertices": lambda x: x.view(-1, 4).view(-1, WIDTH),
    "spans all vertices": lambda x: x @ x.t() @ x,
    "greatest of all": lambda x: x - x.amax(0),
    "num_nodes=x.size": lambda x, e: x * degree(e[1])[:, None],
    "draws random numbers": lambda x: x + torch.randn(1),
    "computes with vertex numbers": lambda x, e: neighbours(x, e[:, e[0] < 100], "sum"),
    "row for each vertex": lambda x: x + TABLE,
    "not among the model's": lambda x: STRAY(x),
    "rounds to": lambda x: x.half().float(),
    "where a maximum is": lambda x: x * x.max(1, keepdim=True).indices,
    "changes an input": lambda x, features: x * features.relu_()[:, :WIDTH],
    "a parameter or a buffer in place": lambda x, m: x * m.row.data.mul_(2),
    "Reversal has a `backward`": lambda x: Reversal.apply(x),
    "earlier call": remembers,
    "`contiguous` under `no_grad`": made_contiguous,
    "copies a tensor": lambda x, m: x * copy.deepcopy(m.row),
    "with `copy` or `pickle`": lambda x, m: copy.deepcopy(m.last)(x),
    "autograd's graph": lambda x: x if x.grad_fn else -x,
    "rounds to torch.int64": lambda x: x * x.sum(1, True, dtype=torch.int64),
    "how many edges": partial(if_any_loops, len),
    "how many edges were": partial(if_any_loops, lambda it: it.numel()),
    "many edges were chosen": partial(if_any_loops, lambda it: it.size(0) // 2 > 0),
    "edges were chosen": partial(if_any_loops, lambda it: it.shape[-1] != 0),
    "scale_grad_by_freq": lambda x, e: F.embedding(e[0], x, scale_grad_by_freq=True),
    "matrix that is computed": lambda x, m: x.repeat(1, 8) @ (2 * m.first.weight.repeat(8, 1)),
}  # fmt: skip

# These show only in the whole call, or inside PyG.
AS_A_WHOLE = {
    "rows for only some vertices": lambda x: x[x[:, 0] > 0],
    "while it is evaluated too, or draws": lambda x: x + torch.randn_like(x),
    "writing to a view": overwrites,
    "`calls` changes": counts,
    "`progress` changes": counts_in_a_dict,
    "depends on earlier calls": centres,
    "`function.average` changes": OwnAverage(),
    "`random` or numpy": lambda x: x if random.random() < 1 else -x,
    "one way under `no_grad`": lambda x: x if x.requires_grad else -x,
    "number of vertices": lambda x: x + x.sum(0) / len(x),
    "vertices or edges": lambda x, e: x / e[:, e[0] != e[1]].size(1),
    "training=self.training": lambda x: F.dropout(x, 0.5),
    "momentum=None": nn.BatchNorm1d(WIDTH, momentum=None),
    r"greatest of all(?s:.*)cheb_conv.py(?s:.*)module function \(ChebConv\)": pyg.ChebConv(
        WIDTH, 4, 2
    ),
}


def plan(imported, tmp_path, model, **options):
    return stratum.Job(imported("messy")[1], tmp_path / "run", model, **options).plan()


def sized(function) -> Around:
    """With nothing lazy, so that the function is only ever traced."""
    model = Around(function)
    model.last = nn.Linear(WIDTH, CLASSES)
    return model


@pytest.mark.parametrize("reason", AT_A_LINE | AS_A_WHOLE)
def test_what_cannot_be_traced_is_refused(imported, tmp_path, reason):
    function = (AT_A_LINE | AS_A_WHOLE)[reason]
    model = sized(function)
    with pytest.raises(stratum.UnsupportedOperationError, match=reason) as refusal:
        plan(imported, tmp_path, model)
    assert f'File "{__file__}", line ' in str(refusal.value)
    if reason in AT_A_LINE:
        assert "in forward" not in str(refusal.value).partition("torch_geometric")[0]
    assert type(model.row) is nn.Parameter and model.calls == 0 and not (tmp_path / "run").exists()


def test_a_weight_that_torch_would_step_twice_is_refused(imported, tmp_path):
    model = pyg.GCN(FEATURES, 8, 4, CLASSES)
    # These share a buffer, and none of its entries.
    nn.utils.vector_to_parameters(
        nn.utils.parameters_to_vector(model.parameters()), model.parameters()
    )
    job = stratum.Job(imported("messy")[1], tmp_path / "run", model)
    job.plan()
    first, second = (conv.lin for conv in model.convs[1:3])
    second.weight.data = first.weight.data.t()
    with pytest.raises(stratum.UnsupportedOperationError, match="share their memory"):
        job.plan()
    second.weight = first.weight
    alias = first.weight.detach()
    hook = first.register_forward_hook(lambda _, given, out: out @ alias)
    with pytest.raises(stratum.UnsupportedOperationError, match="shares a parameter's memory"):
        job.plan()
    hook.remove()
    with pytest.warns(UserWarning, match="duplicate"):
        twice = torch.optim.SGD([first.weight, second.weight])
    with pytest.raises(stratum.BadInputError, match="`convs.1.lin.weight` twice"):
        stratum.Job(job.dataset, job.run, model, twice).plan()


def test_mistakes_are_told_in_pythons_terms(imported, tmp_path):
    hooked = sized(lambda x: x)
    hooked.row.register_hook(lambda gradient: -gradient)
    mistakes = {
        r"\[400, 13\] and \[7, 5\](?s:.*)module lin": pyg.GCNConv(7, CLASSES),
        r"\[400, 3\].*labels need \[400, 5\]": pyg.GCNConv(FEATURES, 3),
        "`model` is <class": pyg.GCN,
        "needs `x_0`": pyg.GCN2Conv(FEATURES, 0.1),
        "`row` has a hook": hooked,
    }
    for message, model in mistakes.items():
        with pytest.raises(stratum.BadInputError, match=message):
            plan(imported, tmp_path, model)


def test_probabilities_are_not_taken_for_logits(imported, tmp_path):
    model = sized(lambda x: x)
    model.last = nn.Sequential(model.last, nn.Sigmoid())
    job = stratum.Job(imported("multi_label")[1], tmp_path / "run", model, loss=nn.BCELoss())
    with pytest.raises(stratum.UnsupportedOperationError, match="ends in a sigmoid"):
        job.plan()


def test_a_part_that_was_set_to_evaluate_trains_with_a_warning(imported, tmp_path):
    with pytest.warns(stratum.StratumWarning, match="`function` is set to evaluate"):
        plan(imported, tmp_path, sized(nn.BatchNorm1d(WIDTH).eval()))


def test_numpys_scalars_are_numbers_like_any_other(imported, tmp_path):
    def recorded(number):
        model = sized(
            lambda x: (number - x).clamp(min=number) + x * number / F.leaky_relu(x, number)
        )
        job = stratum.Job(imported("messy")[1], tmp_path / "run", model)
        job = job.save(tmp_path / f"{type(number).__name__}.toml")
        return job.with_suffix(".model.json").read_text()

    assert recorded(np.float32(0.5)) == recorded(0.5)


@pytest.mark.parametrize("built_in", [stratum.GCN, stratum.SAGE, stratum.GCNII])
def test_a_built_in_model_traced_costs_and_learns_the_same(twins, built_in):
    run = partial(twins, "messy", optimizer=stratum.SGD(lr=0.1))
    ours, ours_loop = run(built_in(3, 16, dropout=0.3))
    traced, traced_loop = run(ours.to_pyg(epoch=0))
    for name, weights in ours.weights().items():
        np.testing.assert_allclose(traced.weights()[name], weights, atol=1e-6)
    pin = {"cluster": {"nodes": 4, "machines": 2} | RATES, "pin": {"partitions": 2, "stages": 2}}
    jobs = [
        stratum.Job(it.job.dataset, it.job.run, it.job.model, **pin)
        for it in (ours_loop, traced_loop)
    ]
    plans = [job.plan() for job in jobs]
    assert plans[1].bytes_between_nodes <= 1.01 * plans[0].bytes_between_nodes
    layers = json.loads((traced.path / "job/job.model.json").read_text())["layer_names"]
    assert layers == ["encoder", "convs.0", "convs.1", "convs.2", "head"]
