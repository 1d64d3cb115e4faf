"""The built-in models as PyTorch Geometric modules. It needs torch."""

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
        links: bool = False,
    ) -> None:
        super().__init__()
        self.dropout = torch.nn.Dropout(model.dropout)
        self.encoder = torch.nn.Linear(in_channels, model.hidden_channels) if in_channels else None
        self.embedding = torch.nn.Embedding(embedded, model.hidden_channels) if embedded else None
        self.convs = torch.nn.ModuleList(_conv(model, index) for index in range(model.num_layers))
        self.head = torch.nn.Linear(model.hidden_channels, out_channels)
        self.weighted = weighted and not isinstance(model, SAGE)
        self.links = links

    def embed(self, x: Tensor, edge_index: Tensor, edge_weight: Tensor | None = None) -> Tensor:
        """The last graph layer's output, or for `links` the head's, which is what is scored."""
        embeddings: Tensor = self(x, edge_index, edge_weight, head=self.links)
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
