"""Layers written with `stratum.nn`, to use with `stratum.Custom` or to copy from.

Each has the parameter names of the PyG module that it is named after, and is tested against it.
"""

from typing import Literal

from stratum.nn import (
    Dropout,
    LayerNorm,
    Linear,
    Module,
    Parameter,
    ReLU,
    Rows,
    Sequential,
    aggregate,
    attend,
    cat,
    degree,
    relu,
)

Reduce = Literal["sum", "mean", "max"]


def _glorot(*shape: int) -> Parameter:
    return Parameter(*shape, bound=(6 / sum(shape[-2:])) ** 0.5)


class GINConv(Module):
    """Xu et al., "How Powerful are Graph Neural Networks?" (2019), with `train_eps=True`:

    x'ᵥ = MLP((1 + ε) xᵥ + Σᵤ xᵤ)
    """

    def __init__(self, channels: int) -> None:
        self.eps = Parameter(1)
        self.nn = Sequential(Linear(channels, channels), ReLU(), Linear(channels, channels))

    def forward(self, x: Rows) -> Rows:
        return self.nn(x + x * self.eps + aggregate(x))


class GraphConv(Module):
    """Morris et al., "Weisfeiler and Leman Go Neural" (2019):

    x'ᵥ = W₁ xᵥ + W₂ reduceᵤ(eᵤᵥ xᵤ) + b
    """

    def __init__(self, channels: int, aggr: Reduce = "sum", weighted: bool = False) -> None:
        self.lin_rel = Linear(channels, channels)
        self.lin_root = Linear(channels, channels, bias=False)
        self.aggr, self.weighted = aggr, weighted

    def forward(self, x: Rows) -> Rows:
        return self.lin_rel(aggregate(x, self.aggr, weighted=self.weighted)) + self.lin_root(x)


class WeightedGCNConv(Module):
    """`GCNConv` with `edge_weight`, on a graph whose own self loops are ignored:

    X' = D^-1/2 (A + I) D^-1/2 X Wᵀ + b
    """

    def __init__(self, channels: int) -> None:
        self.lin = Linear(channels, channels, bias=False)
        self.bias = Parameter(channels)

    def forward(self, x: Rows) -> Rows:
        scale = degree(x, weighted=True, self_loops="one").rsqrt()
        return self.lin(aggregate(x * scale, weighted=True, self_loops="one") * scale) + self.bias


class RGCNConv(Module):
    """Schlichtkrull et al., "Modeling Relational Data with Graph Convolutional Networks" (2018):

    x'ᵥ = xᵥ R + Σᵣ mean(xᵤ : u → v of type r) Wᵣ + b
    """

    def __init__(self, channels: int, num_relations: int) -> None:
        self.weight = _glorot(num_relations, channels, channels)
        self.root = _glorot(channels, channels)
        self.bias = Parameter(channels)

    def forward(self, x: Rows) -> Rows:
        means = [aggregate(x, "mean", edge_type=r) for r in range(self.weight.shape[0])]
        return cat(means) @ self.weight + x @ self.root + self.bias


class GATConv(Module):
    """Veličković et al., "Graph Attention Networks" (2018), with the heads side by side:

    x'ᵥ = Σᵤ softmaxᵤ(LeakyReLU(aₛ · W xᵤ + aₜ · W xᵥ)) W xᵤ + b
    """

    def __init__(self, channels: int, heads: int = 1) -> None:
        self.lin = Linear(channels, channels, bias=False)
        self.att_src = _glorot(1, heads, channels // heads)
        self.att_dst = _glorot(1, heads, channels // heads)
        self.bias = Parameter(channels)
        self.heads = heads

    def forward(self, x: Rows) -> Rows:
        x = self.lin(x)
        source = (x * self.att_src).sum(-1, groups=self.heads)
        target = (x * self.att_dst).sum(-1, groups=self.heads)
        return attend(x, source, target, self_loops="one") + self.bias


class GENConv(Module):
    """Li et al., "DeeperGCN: All You Need to Train Deeper GCNs" (2020), with `norm="layer"`:

    x'ᵥ = MLP(xᵥ + reduceᵤ(ReLU(xᵤ) + ε))
    """

    def __init__(self, channels: int, aggr: Reduce = "max") -> None:
        self.mlp = Sequential(
            Linear(channels, 2 * channels, bias=False),
            LayerNorm(2 * channels),
            ReLU(),
            Dropout(0.0),
            Linear(2 * channels, channels, bias=False),
        )
        self.aggr = aggr

    def forward(self, x: Rows) -> Rows:
        return self.mlp(x + aggregate(relu(x) + 1e-7, self.aggr))


class DeepGCNLayer(Module):
    """DeeperGCN's "res+" block, for `Custom(..., bare=True)`:

    x' = x + GENConv(Dropout(ReLU(LayerNorm(x))))
    """

    def __init__(self, channels: int, aggr: Reduce = "max", dropout: float = 0.0) -> None:
        self.norm = LayerNorm(channels)
        self.dropout = Dropout(dropout)
        self.conv = GENConv(channels, aggr)

    def forward(self, x: Rows) -> Rows:
        return x + self.conv(self.dropout(relu(self.norm(x))))
