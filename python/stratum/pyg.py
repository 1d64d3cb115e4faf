"""The built-in models as PyTorch Geometric modules. Only this file needs torch."""

import torch
from torch import Tensor
from torch.nn import functional
from torch_geometric.nn import GCN2Conv, GCNConv, SAGEConv

from stratum.models import GCN, GCNII, SAGE, Model


class Network(torch.nn.Module):
    """A built-in model, with the parameter names that Stratum exports."""

    def __init__(self, model: Model, in_channels: int, out_channels: int) -> None:
        super().__init__()
        self.dropout = torch.nn.Dropout(model.dropout)
        self.encoder = torch.nn.Linear(in_channels, model.hidden_channels)
        self.convs = torch.nn.ModuleList(_conv(model, index) for index in range(model.num_layers))
        self.head = torch.nn.Linear(model.hidden_channels, out_channels)

    def embed(self, x: Tensor, edge_index: Tensor) -> Tensor:
        """The last graph layer's output."""
        x = x_0 = functional.relu(self.encoder(self.dropout(x)))
        for conv in self.convs:
            x = self.dropout(x)
            x = conv(x, x_0, edge_index) if isinstance(conv, GCN2Conv) else conv(x, edge_index)
            x = functional.relu(x)
        return x

    def forward(self, x: Tensor, edge_index: Tensor) -> Tensor:
        """The logits."""
        logits: Tensor = self.head(self.dropout(self.embed(x, edge_index)))
        return logits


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
