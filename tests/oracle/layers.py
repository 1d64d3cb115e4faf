"""Layers written in Python, each paired with the PyG module that it must equal."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import torch
import torch_geometric.nn as pyg
from torch.nn import functional
from torch_geometric.utils import remove_self_loops

import stratum
from graphs import CLASSES, EDGE_TYPES, FEATURES
from stratum import nn
from stratum.nn import conv

WIDTH = 21


class Everything(nn.Module):
    """Every row-wise operation, and the options of `aggregate` that no other layer uses."""

    def __init__(self, channels):
        self.mix = nn.Parameter(2 * channels, channels, bound=0.2)

    def forward(self, x, x_0):
        gates = x[:, :3].sigmoid().repeat_interleave(channels_per_gate := x.width // 3)
        back = nn.aggregate(nn.elu(x - x_0), "mean", reverse=True, self_loops="drop")
        size = ((x**2).mean(-1) + channels_per_gate).sqrt()
        mixed = nn.cat([nn.silu(back) / size, (1 - gates) * nn.leaky_relu(x - 0.1, 0.3).tanh()])
        return mixed @ self.mix + 0.1 * (x.clamp(min=0.2).log() - (-x.detach()).exp() + 3)


class TorchEverything(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.mix = torch.nn.Parameter(torch.empty(2 * WIDTH, WIDTH))
        self.mean = pyg.SimpleConv("mean", flow="target_to_source")

    def forward(self, x, x_0, edge_index):
        gates = x[:, :3].sigmoid().repeat_interleave(WIDTH // 3, 1)
        back = self.mean(functional.elu(x - x_0), remove_self_loops(edge_index)[0])
        size = ((x**2).mean(-1, keepdim=True) + WIDTH // 3).sqrt()
        gated = (1 - gates) * functional.leaky_relu(x - 0.1, 0.3).tanh()
        mixed = torch.cat([functional.silu(back) / size, gated], 1)
        return mixed @ self.mix + 0.1 * (x.clamp(min=0.2).log() - (-x.detach()).exp() + 3)


class SharpGAT(conv.GATConv):
    """Scores in the hundreds, whose exponentials overflow unless the greatest is taken away."""

    def __init__(self, channels):
        super().__init__(channels, heads=3)
        self.att_src = nn.Parameter(1, 3, channels // 3, bound=200.0)


class SignedMax(conv.GraphConv):
    """Negative entries, for which the lightest of repeated edges wins."""

    def __init__(self, channels):
        super().__init__(channels, "max", weighted=True)

    def forward(self, x):
        return super().forward(x - 0.3)


class TorchSignedMax(pyg.GraphConv):
    def forward(self, x, edge_index, edge_weight):
        return super().forward(x - 0.3, edge_index, edge_weight)


@dataclass
class Case:
    ours: Callable[..., nn.Module]
    theirs: Callable[[], torch.nn.Module]
    inputs: Callable[..., tuple] = lambda edge_index, **_: (edge_index,)
    graphs: tuple[str, ...] = ("messy", "huge_hub", "uneven_scales")
    bare: bool = False
    lr: float = 0.1

    def model(self, dropout=0.0) -> stratum.Custom:
        return stratum.Custom(3, WIDTH, layer=self.ours, bare=self.bare, dropout=dropout)


class Twin(torch.nn.Module):
    def __init__(self, case: Case):
        super().__init__()
        self.case = case
        self.encoder = torch.nn.Linear(FEATURES, WIDTH)
        self.convs = torch.nn.ModuleList(case.theirs() for _ in range(3))
        self.head = torch.nn.Linear(WIDTH, CLASSES)

    def forward(self, x, edge_index, edge_weight=None, edge_type=None):
        x = x_0 = self.encoder(x).relu()
        given = dict(x_0=x_0, edge_index=edge_index, edge_weight=edge_weight, edge_type=edge_type)
        for layer in self.convs:
            x = layer(x, *self.case.inputs(**given))
            x = x if self.case.bare else x.relu()
        return self.head(x)


def pyg_gin():
    linear = partial(torch.nn.Linear, WIDTH, WIDTH)
    return pyg.GINConv(torch.nn.Sequential(linear(), torch.nn.ReLU(), linear()), train_eps=True)


def pyg_deeper_gcn(aggr):
    inner = pyg.GENConv(WIDTH, WIDTH, aggr, norm="layer")
    return pyg.DeepGCNLayer(inner, torch.nn.LayerNorm(WIDTH), torch.nn.ReLU(), block="res+")


def weighted_graph_conv(aggr):
    return Case(
        partial(conv.GraphConv, aggr=aggr, weighted=True),
        partial(pyg.GraphConv, WIDTH, WIDTH, aggr),
        lambda edge_index, edge_weight, **_: (edge_index, edge_weight),
        graphs=("weighted",),
    )


CASES = {
    # Sums over a hub grow so fast from layer to layer that any usual rate diverges.
    "gin": Case(conv.GINConv, pyg_gin, graphs=("undirected", "uneven_scales"), lr=0.003),
    "deeper_gcn": Case(conv.DeepGCNLayer, partial(pyg_deeper_gcn, "max"), bare=True),
    "deeper_gcn_mean": Case(
        partial(conv.DeepGCNLayer, aggr="mean"), partial(pyg_deeper_gcn, "mean"), bare=True
    ),
    "rgcn": Case(
        partial(conv.RGCNConv, num_relations=EDGE_TYPES),
        partial(pyg.RGCNConv, WIDTH, WIDTH, EDGE_TYPES),
        lambda edge_index, edge_type, **_: (edge_index, edge_type),
        graphs=("weighted",),
    ),
    "gat": Case(partial(conv.GATConv, heads=3), partial(pyg.GATConv, WIDTH, WIDTH // 3, heads=3)),
    "max": Case(partial(conv.GraphConv, aggr="max"), partial(pyg.GraphConv, WIDTH, WIDTH, "max")),
    "weighted_sum": weighted_graph_conv("sum"),
    "weighted_mean": weighted_graph_conv("mean"),
    "weighted_max": weighted_graph_conv("max"),
    "signed_max": replace(
        weighted_graph_conv("max"),
        ours=SignedMax,
        theirs=partial(TorchSignedMax, WIDTH, WIDTH, "max"),
    ),
    "sharp_gat": Case(
        SharpGAT, partial(pyg.GATConv, WIDTH, WIDTH // 3, heads=3), graphs=("messy",), lr=0.01
    ),
    "weighted_gcn": Case(
        conv.WeightedGCNConv,
        partial(pyg.GCNConv, WIDTH, WIDTH),
        lambda edge_index, edge_weight, **_: remove_self_loops(edge_index, edge_weight),
        graphs=("weighted",),
    ),
    "everything": Case(Everything, TorchEverything, lambda x_0, edge_index, **_: (x_0, edge_index)),
}
