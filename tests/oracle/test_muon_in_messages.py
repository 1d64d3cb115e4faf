"""Muon steps a hidden matrix wherever a module multiplies by it, or by the one before it."""

import numpy as np
import pytest
from torch import nn
from torch_geometric.nn import MessagePassing, RGCNConv

import graphs
import stratum

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

RATE, WIDTH, TYPES = 0.01, 8, 17


class Composed(MessagePassing):
    def __init__(self):
        super().__init__("mean")
        self.relations, self.lin = nn.Embedding(TYPES, WIDTH), nn.Linear(WIDTH, WIDTH, bias=False)

    def forward(self, x, edge_index, edge_type):
        return self.propagate(edge_index, x=x, edge_type=edge_type)

    def message(self, x_j, edge_type):
        return self.lin(x_j * self.relations(edge_type))


class Net(nn.Module):
    def __init__(self, first, conv):
        super().__init__()
        self.first, self.conv = first, conv
        self.after, self.last = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, 5)

    def forward(self, x, edge_index, edge_type):
        x = self.conv(self.first(x), edge_index, edge_type)
        return self.last(self.after(x.tanh()).tanh())


@pytest.mark.parametrize("case", ["composed", "full", "blocks"])
def test_muon_sees_the_products_in_a_message(tmp_path, case):
    graph = graphs.directed() | {"edge_type": np.arange(2400) % TYPES}
    graph["x"] = graph["x"][:, :12]
    dataset, features = stratum.Dataset.from_arrays(tmp_path / "d", **graph), graph["x"].shape[1]
    if is_composed := case == "composed":
        model = Net(nn.Linear(features, WIDTH), Composed())
    else:
        blocks = 2 if case == "blocks" else None
        model = Net(
            nn.Identity(), RGCNConv(features, WIDTH, TYPES, num_blocks=blocks, root_weight=False)
        )
    optimizer, training = stratum.Muon(lr=RATE, weight_decay=0), stratum.Training(epochs=1)
    run = stratum.Job(dataset, tmp_path / "run", model, optimizer, training).reference(
        tmp_path / "run"
    )
    # AdamW's first step moves every entry by the rate.
    before, after = run.weights(0), run.weights(1)
    by_rate = {it: np.isclose(abs(after[it] - before[it]), RATE, rtol=0.01).mean() for it in before}
    by_muon = {name for name, share in by_rate.items() if share < 0.5}
    assert by_muon == {"after.weight", *["conv.lin.weight"] * is_composed}
