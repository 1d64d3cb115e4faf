"""The built-in models as PyTorch Geometric modules. It needs torch."""

import copy
import inspect
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional
from torch_geometric.nn import GCN2Conv, GCNConv, SAGEConv

from stratum.errors import BadInputError
from stratum.models import GCN, GCNII, SAGE, Model


class Network(torch.nn.Module):
    """A built-in model, with the parameter names that Stratum exports.

    GCN and GCNII use an `edge_weight`, and insist on one if they were trained `weighted`. It has
    learned embeddings for `embedded` vertices. Without features, `x` is None.
    """

    def __init__(
        self,
        model: Model,
        in_channels: int,
        out_channels: int,
        embedded: int = 0,
        *,
        weighted: bool = False,
    ) -> None:
        super().__init__()
        self.dropout = torch.nn.Dropout(model.dropout)
        self.encoder = torch.nn.Linear(in_channels, model.hidden_channels) if in_channels else None
        self.embedding = torch.nn.Embedding(embedded, model.hidden_channels) if embedded else None
        self.convs = torch.nn.ModuleList(_conv(model, index) for index in range(model.num_layers))
        self.head = torch.nn.Linear(model.hidden_channels, out_channels)
        self.weighted = weighted and not isinstance(model, SAGE)

    def embed(self, x: Tensor, edge_index: Tensor, edge_weight: Tensor | None = None) -> Tensor:
        """The last graph layer's output."""
        embeddings: Tensor = self(x, edge_index, edge_weight, head=False)
        return embeddings

    def forward(
        self, x: Tensor, edge_index: Tensor, edge_weight: Tensor | None = None, *, head: bool = True
    ) -> Tensor:
        """The logits."""
        if self.weighted and edge_weight is None:
            raise BadInputError("this model was trained with edge weights: pass `edge_weight`")
        parts = [functional.relu(self.encoder(self.dropout(x)))] if self.encoder else []
        parts += [self.embedding.weight] if self.embedding else []
        x = x_0 = sum(parts[1:], parts[0])
        for conv in self.convs:
            rows = (self.dropout(x), x_0) if isinstance(conv, GCN2Conv) else (self.dropout(x),)
            edges = (edge_index,) if isinstance(conv, SAGEConv) else (edge_index, edge_weight)
            x = functional.relu(conv(*rows, *edges))
        return self.head(self.dropout(x)) if head else x


def as_imported(module: Any, normalize_features: bool = False, undirected: bool = False) -> Any:
    """Makes `module` prepare its arguments as import prepared the graph that it was trained on."""
    hooks = module._forward_pre_hooks
    for key in [key for key, hook in hooks.items() if isinstance(hook, _Preparation)]:
        del hooks[key]
    if normalize_features or undirected:
        hook = _Preparation(normalize_features, undirected)
        module.register_forward_pre_hook(hook, with_kwargs=True)
    return module


@dataclass(frozen=True)
class _Preparation:
    normalize_features: bool
    undirected: bool

    def __call__(self, module: Any, args: Any, kwargs: Any) -> tuple[Any, Any]:
        call = inspect.signature(module.forward).bind(*args, **kwargs)
        given: Any = call.arguments
        if "data" in given:
            given = call.arguments["data"] = copy.copy(given["data"])
        if not {*["edge_index"] * self.undirected, *["x"] * self.normalize_features} <= set(
            given.keys()
        ):
            raise BadInputError("name the arguments of the module's `forward` `x` and `edge_index`")
        if self.normalize_features:
            sums = given["x"].abs().sum(-1, keepdim=True)
            given["x"] = given["x"] / sums.masked_fill(sums == 0, 1)
        if self.undirected:
            edges = given["edge_index"]
            no_loop = edges[0] != edges[1]
            given["edge_index"] = torch.cat([edges, edges[:, no_loop].flip(0)], 1)
            for name in ("edge_weight", "edge_type", "edge_attr"):
                if given.get(name) is not None:
                    given[name] = torch.cat([given[name], given[name][no_loop]])
        return call.args, call.kwargs


def _conv(model: Model, index: int) -> torch.nn.Module:
    width = model.hidden_channels
    match model:
        case GCN():
            return GCNConv(width, width)
        case SAGE():
            return SAGEConv(width, width)
        case GCNII():
            return GCN2Conv(width, model.alpha, model.theta, layer=index + 1)
    raise TypeError(f"{type(model).__name__} is no built-in model")
