"""Torch modules that Stratum must train exactly as torch does: layers, and arrangements of them."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional
from torch_geometric.utils import add_self_loops, degree, remove_self_loops

from graphs import CLASSES, EDGE_FEATURES, EDGE_TYPES, FEATURES

WIDTH = 21


@dataclass
class Case:
    make: Callable[[], nn.Module]
    graphs: tuple[str, ...] = ("messy",)
    lr: float = 0.1

    def model(self) -> nn.Module:
        torch.manual_seed(0)
        return self.make()


class Stack(nn.Module):
    """An encoder, three of one layer, and a head. `call` says what the layer is given."""

    def __init__(self, make_layer, call="x edge_index", act=torch.relu):
        super().__init__()
        self.call, self.act = call.split(), act
        self.encoder = nn.Linear(FEATURES, WIDTH)
        self.convs = nn.ModuleList(make_layer() for _ in range(3))
        self.head = nn.Linear(WIDTH, CLASSES)

    def forward(self, x, edge_index, edge_weight=None, edge_type=None, edge_attr=None):
        x = x_0 = self.encoder(x).relu()
        given = dict(x_0=x_0, edge_index=edge_index, edge_weight=edge_weight, edge_type=edge_type)
        given["edge_attr"] = edge_attr
        for conv in self.convs:
            x = self.act(conv(*((given | {"x": x})[name] for name in self.call)))
        return self.head(x)


def stack(layer, *arguments, graphs=("messy",), lr=0.1, call="x edge_index", **options) -> Case:
    return Case(partial(Stack, partial(layer, *arguments, **options), call), graphs, lr)


def square(layer, **options) -> Case:
    return stack(layer, WIDTH, WIDTH, **options)


def bare(make_layer, **options) -> Case:
    """For blocks that bring their own activation."""
    return Case(partial(Stack, make_layer, act=nn.Identity()), **options)


def ready_made(model, graphs=("messy",), lr=0.1, **options) -> Case:
    return Case(partial(model, FEATURES, 12, 3, CLASSES, **options), graphs, lr)


class Everything(nn.Module):
    """Many row-wise operations, and edges followed backwards."""

    def __init__(self):
        super().__init__()
        self.mix = nn.Parameter(torch.empty(2 * WIDTH, WIDTH).uniform_(-0.2, 0.2))
        self.mean = pyg.SimpleConv("mean", flow="target_to_source")

    def forward(self, x, x_0, edge_index):
        gates = x[:, :3].sigmoid().repeat_interleave(WIDTH // 3, 1)
        back = self.mean(functional.elu(x - x_0), remove_self_loops(edge_index)[0])
        size = ((x**2).mean(-1, keepdim=True) + WIDTH // 3).sqrt()
        gated = (1 - gates) * functional.leaky_relu(x - 0.1, 0.3).tanh()
        mixed = torch.cat([functional.silu(back) / size, gated], 1)
        return mixed @ self.mix + 0.1 * (x.clamp(min=0.2).log() - (-x.detach()).exp() + 3)


class SharpGAT(pyg.GATConv):
    """Scores in the hundreds, whose exponentials overflow unless the greatest is taken away."""

    def __init__(self):
        super().__init__(WIDTH, WIDTH // 3, heads=3)
        nn.init.uniform_(self.att_src, -200, 200)
        nn.init.uniform_(self.lin.weight, -(WIDTH**-0.5), WIDTH**-0.5)


class SignedMax(pyg.GraphConv):
    """Negative entries, for which the lightest of repeated edges wins."""

    def forward(self, x, edge_index, edge_weight):
        return super().forward(x - 0.3, edge_index, edge_weight)


class LooplessGCN(pyg.GCNConv):
    def forward(self, x, edge_index, edge_weight):
        return super().forward(x, *remove_self_loops(edge_index, edge_weight))


class TutorialGCN(pyg.MessagePassing):
    """GCN by hand, as PyG teaches it."""

    def __init__(self):
        super().__init__(aggr="add")
        self.lin = nn.Linear(WIDTH, WIDTH)

    def forward(self, x, edge_index):
        edge_index, _ = add_self_loops(edge_index, num_nodes=x.size(0))
        row, col = edge_index
        scale = degree(col, x.size(0), dtype=x.dtype).pow(-0.5)
        scale[scale == float("inf")] = 0
        return self.propagate(edge_index, x=self.lin(x), norm=scale[row] * scale[col])

    def message(self, x_j, norm):
        return norm.view(-1, 1) * x_j


class OwnMessage(pyg.MessagePassing):
    """A network on each edge's source, times the edge's weight, and divided by a degree of zero."""

    def __init__(self, aggr):
        super().__init__(aggr=aggr)
        self.mlp = nn.Sequential(nn.Linear(WIDTH, 8), nn.GELU(), nn.Linear(8, WIDTH))

    def forward(self, x, edge_index, edge_weight):
        fan_out = degree(edge_index[0], len(x), dtype=x.dtype)[:, None]
        return x + self.propagate(edge_index, x=x, weight=edge_weight, fan_out=fan_out)

    def message(self, x_j, weight, fan_out_j):
        return self.mlp(x_j / fan_out_j.sqrt()) * weight.unsqueeze(-1)


class UnshiftedSoftmax(pyg.MessagePassing):
    """Weights from 1 to e^25 side by side in a row, whose small sums are then divided by."""

    def forward(self, x, edge_index):
        x = 5 * x.tanh().abs()
        weights = (5 * x).exp()
        sums, totals = (self.propagate(edge_index, x=it) for it in (weights * x, weights))
        return sums / (totals + 1e-16) / 5


class Differences(pyg.MessagePassing):
    """A message that is linear in both ends."""

    def __init__(self):
        super().__init__(aggr="mean")
        self.lin = nn.Linear(2 * WIDTH, WIDTH)

    def forward(self, x, edge_index):
        return self.propagate(edge_index, x=x)

    def message(self, x_i, x_j):
        return self.lin(torch.cat([x_i, x_j - x_i], 1)) * x_i.sigmoid()


class ByHand(nn.Module):
    """No `MessagePassing` at all, and both ways along each edge."""

    def forward(self, x, edge_index):
        source, target = torch.cat([edge_index, edge_index.flip(0)], 1)
        return x + 0.02 * torch.zeros_like(x).index_add_(0, target, x[source].tanh())


class Tied(nn.Module):
    """One layer and its norm, three times over, and a head that is the encoder's transpose."""

    def __init__(self):
        super().__init__()
        self.encoder, self.head = nn.Linear(FEATURES, WIDTH), nn.Linear(FEATURES, CLASSES)
        self.first, self.last = pyg.GCNConv(FEATURES, FEATURES), pyg.SAGEConv(FEATURES, FEATURES)
        self.conv, self.norm = pyg.SAGEConv(WIDTH, WIDTH), nn.BatchNorm1d(WIDTH)

    def forward(self, x, edge_index):
        x = self.encoder(self.first(x, edge_index))
        for _ in range(3):
            x = x + self.norm(self.conv(x, edge_index)).tanh()
        return self.head(self.last(x @ self.encoder.weight, edge_index))


class Modes(nn.Module):
    """Follows more edges when it is evaluated, and has frozen and unused parameters."""

    def __init__(self):
        super().__init__()
        self.lins = nn.ModuleList(
            [nn.Linear(FEATURES, 9), nn.Linear(9, 30), nn.Linear(30, CLASSES)]
        )
        self.smooth, self.unused = pyg.LGConv(), nn.Linear(3, 3)
        self.lins[1].weight.requires_grad_(False)
        self.register_buffer("scales", torch.linspace(0.5, 2, FEATURES))

    def forward(self, x, edge_index):
        x = x * self.scales
        for lin in self.lins:
            x = functional.dropout(lin(x), 0.2, self.training)
            with torch.no_grad():
                size = x.norm(dim=1, keepdim=True) + 1
            x = x / size if self.training else self.smooth(x, edge_index)
        return self.smooth(x, edge_index)


class PageRank(nn.Module):
    """Propagation after the head, with a learned weight for each hop."""

    def __init__(self):
        super().__init__()
        self.mlp = pyg.MLP([FEATURES, 16, CLASSES], dropout=0.2, norm="layer_norm")
        self.hop, self.shares = pyg.LGConv(), nn.Parameter(torch.linspace(1, 0, 4))

    def forward(self, x, edge_index):
        x, shares = self.mlp(x), self.shares.softmax(0)
        out = shares[0] * x
        for share in shares[1:]:
            x = self.hop(x, edge_index)
            out += share * x
        return out


def gin():
    mlp = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.ReLU(), nn.Linear(WIDTH, WIDTH))
    return pyg.GINConv(mlp, train_eps=True)


def deeper_gcn(aggr, block="res+", **options):
    conv = pyg.GENConv(WIDTH, WIDTH, aggr, **{"norm": "layer"} | options)
    return pyg.DeepGCNLayer(conv, nn.LayerNorm(WIDTH), nn.ReLU(inplace=True), block, dropout=0.1)


def after_head(make_layer):
    steps = [(nn.Linear(FEATURES, CLASSES), "x -> x"), (make_layer(), "x, edge_index -> x")]
    return pyg.Sequential("x, edge_index", steps)


AWKWARD = ("messy", "huge_hub", "uneven_scales")
WEIGHTED = {"graphs": ("weighted",), "call": "x edge_index edge_weight"}
RESIDUAL = {"call": "x x_0 edge_index"}


class CompGCN(pyg.MessagePassing):
    """Vashishth et al. (2020), with types from `forward_types` on as the inverse relations."""

    def __init__(self, compose, forward_types=1):
        super().__init__("sum")
        self.compose, self.forward_types = compose, forward_types
        self.relations = nn.Embedding(EDGE_TYPES, WIDTH)
        self.lin, self.root = nn.Linear(2 * WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)

    def forward(self, x, edge_index, edge_type):
        scale = degree(edge_index[1], len(x), x.dtype).clamp(min=1).rsqrt()[:, None]
        return self.lin(self.propagate(edge_index, x=x, s=scale, kind=edge_type)) + self.root(x)

    def message(self, x_j, s_i, s_j, kind):
        composed = self.compose(x_j, self.relations(kind)) * s_j
        is_forward = (kind < self.forward_types)[:, None]
        return torch.cat([composed * is_forward, composed * ~is_forward], 1) * s_i


class EdgeMLP(pyg.MessagePassing):
    """A network on each edge, weighed, and without the self loops."""

    def __init__(self):
        super().__init__("mean")
        self.mlp = nn.Sequential(
            nn.Linear(WIDTH + EDGE_FEATURES, 9), nn.Tanh(), nn.Linear(9, WIDTH)
        )

    def forward(self, x, edge_index, edge_weight, edge_attr):
        kept = edge_index[0] != edge_index[1]
        return self.propagate(edge_index[:, kept], x=x, w=edge_weight[kept], e=edge_attr[kept]) + x

    def message(self, x_j, w, e):
        return self.mlp(torch.cat([x_j, e], 1)) * w[:, None]


class SquashedRGCN(pyg.RGCNConv):
    def update(self, inputs):
        return inputs.tanh()


def hooked_rgcn():
    conv = pyg.RGCNConv(WIDTH, WIDTH, EDGE_TYPES, num_blocks=3)
    conv.register_message_forward_hook(lambda conv, inputs, messages: messages.tanh())
    return conv


def gine():
    return pyg.GINEConv(nn.Linear(WIDTH, WIDTH), train_eps=True, edge_dim=EDGE_FEATURES)


BY_ATTR = {"call": "x edge_index edge_attr", "graphs": ("attributed",)}
BY_TYPE = {"call": "x edge_index edge_type", "graphs": ("weighted",)}

# Messages that read their edge.
FORMULAS = {
    "gine": stack(gine, lr=0.003, **BY_ATTR),
    "gen_edges": square(pyg.GENConv, learn_t=True, norm="layer", edge_dim=EDGE_FEATURES, **BY_ATTR),
    "gen_edges_sharp": square(pyg.GENConv, t=60.0, norm=None, edge_dim=EDGE_FEATURES, **BY_ATTR),
    "gen_edges_mean": square(
        pyg.GENConv, aggr="mean", norm=None, edge_dim=EDGE_FEATURES, **BY_ATTR
    ),
    "gen_edges_semi_grad": square(
        pyg.GENConv, aggr="softmax_sg", norm=None, edge_dim=EDGE_FEATURES, **BY_ATTR
    ),
    "edge_mlp": stack(EdgeMLP, **BY_ATTR | {"call": "x edge_index edge_weight edge_attr"}),
    "rgcn_bases": square(pyg.RGCNConv, num_relations=EDGE_TYPES, num_bases=2, **BY_TYPE),
    "rgcn_blocks": square(pyg.RGCNConv, num_relations=EDGE_TYPES, num_blocks=7, **BY_TYPE),
    "rgcn_many": square(pyg.RGCNConv, num_relations=40, aggr="sum", lr=0.01, **BY_TYPE),
    "rgcn_fast": square(pyg.FastRGCNConv, num_relations=EDGE_TYPES, num_blocks=3, **BY_TYPE),
    "rgcn_own_update": square(SquashedRGCN, num_relations=EDGE_TYPES, num_bases=2, **BY_TYPE),
    "rgcn_hooked": stack(hooked_rgcn, **BY_TYPE),
    "compgcn_mult": stack(CompGCN, torch.mul, **BY_TYPE),
    "compgcn_sub": stack(CompGCN, torch.sub, **BY_TYPE),
}

LAYERS = {
    "gcn": square(pyg.GCNConv, graphs=AWKWARD),
    "gcn_cached": square(pyg.GCNConv, cached=True, bias=False),
    "gcn_without_loops": square(pyg.GCNConv, add_self_loops=False),
    "gcn_unnormalised": square(pyg.GCNConv, normalize=False, lr=0.01, **WEIGHTED),
    "gcn_weighted": square(LooplessGCN, **WEIGHTED),
    "gcn_improved": square(
        pyg.GCNConv, improved=True, **WEIGHTED | {"graphs": ("weighted_loops",)}
    ),
    "gcnii": stack(pyg.GCN2Conv, WIDTH, 0.1, 0.5, 2, **RESIDUAL),
    "gcnii_unshared": stack(pyg.GCN2Conv, WIDTH, 0.2, shared_weights=False, **RESIDUAL),
    "sage": square(pyg.SAGEConv, graphs=AWKWARD),
    "sage_normalised": square(pyg.SAGEConv, aggr="max", normalize=True, project=True),
    "sage_many": square(pyg.SAGEConv, aggr=["mean", "min", "var"], root_weight=False),
    # Sums over a hub grow so fast from layer to layer that any usual rate diverges.
    "gin": stack(gin, graphs=("undirected", "uneven_scales"), lr=0.003),
    "gat": stack(pyg.GATConv, WIDTH, WIDTH // 3, heads=3, graphs=AWKWARD),
    "gat_dropout": stack(pyg.GATConv, WIDTH, WIDTH // 3, heads=3, dropout=0.4),
    "gat_mean": square(pyg.GATConv, heads=2, concat=False, residual=True, add_self_loops=False),
    "gat_one_head": square(pyg.GATConv, negative_slope=0.5, add_self_loops=False),
    "sharp_gat": stack(SharpGAT, lr=0.01),
    "max": square(pyg.GraphConv, aggr="max", graphs=AWKWARD),
    **{
        f"weighted_{it}": square(pyg.GraphConv, aggr=it, **WEIGHTED)
        for it in ("sum", "mean", "max")
    },
    "signed_max": square(SignedMax, aggr="max", **WEIGHTED),
    "sgc": square(pyg.SGConv, K=2),
    "appnp": stack(pyg.APPNP, 3, 0.1),
    "edge_dropout": stack(pyg.APPNP, 1, 0.1, dropout=0.3),
    "deeper_gcn": bare(partial(deeper_gcn, "softmax", learn_t=True), graphs=AWKWARD),
    "deeper_gcn_sharp": bare(partial(deeper_gcn, "softmax", t=60.0), lr=0.01),
    "deeper_gcn_max": bare(partial(deeper_gcn, "max"), graphs=AWKWARD),
    "deeper_gcn_mean": bare(partial(deeper_gcn, "mean", "res"), graphs=AWKWARD),
    "deeper_gcn_power": bare(partial(deeper_gcn, "powermean", "plain", p=2.0, learn_p=True)),
    "gen": square(pyg.GENConv, aggr="softmax_sg", msg_norm=True, learn_msg_scale=True),
    "rgcn": square(
        pyg.RGCNConv, num_relations=EDGE_TYPES, **WEIGHTED | {"call": "x edge_index edge_type"}
    ),
    "tutorial": stack(TutorialGCN),
    "own_sum": stack(OwnMessage, "sum", **WEIGHTED),
    "own_max": stack(OwnMessage, "max", **WEIGHTED),
    "unshifted_softmax": stack(UnshiftedSoftmax, graphs=AWKWARD, lr=0.02),
    "differences": stack(Differences),
    "by_hand": stack(ByHand),
    "everything": stack(Everything, graphs=AWKWARD, **RESIDUAL),
}

ARRANGEMENTS = {
    "GCN": ready_made(pyg.GCN, dropout=0.3, norm="batch_norm", graphs=AWKWARD),
    "GCN_layer_norm": ready_made(pyg.GCN, norm="layer_norm", act="gelu", jk="max"),
    "GraphSAGE": ready_made(pyg.GraphSAGE, jk="cat", act="elu", act_first=True, norm="batch_norm"),
    "GraphSAGE_pair_norm": ready_made(pyg.GraphSAGE, norm=pyg.PairNorm(), act="prelu"),
    "GIN": ready_made(pyg.GIN, norm="batch_norm", jk="last", lr=0.01),
    "GCN_lstm": ready_made(pyg.GCN, jk="lstm"),
    "GAT": ready_made(pyg.GAT, heads=3, dropout=0.3),
    "appnp_after_head": Case(partial(after_head, partial(pyg.APPNP, 4, 0.2))),
    "one_layer": Case(partial(pyg.SGConv, FEATURES, CLASSES, K=2, cached=True)),
    "no_edges": Case(partial(pyg.MLP, [FEATURES, 16, 8, CLASSES]), ("messy", "uneven_scales")),
    "lazy": Case(partial(pyg.GraphSAGE, -1, 8, 2, CLASSES)),
    "tied": Case(Tied),
    "modes": Case(Modes),
    "page_rank": Case(PageRank),
}

CASES = LAYERS | FORMULAS | ARRANGEMENTS
