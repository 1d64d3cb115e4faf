"""Trains on Cora the networks of PyTorch Geometric's node-classification examples.

    python examples/pyg_models.py cora.npz [NAME ...] [--seeds 5]

Each has the layers, options and optimizer of the example that it is named after, and is ordinary
PyG. Those whose example uses a large graph are narrower here. Each is trained by Stratum and by a
plain torch loop, which draw different dropout masks, and scored at its best validation accuracy.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
import torch_geometric.nn as pyg
from torch import nn
from torch.optim import SGD, Adam
from torch_geometric.data import Data

import stratum


class GCN(nn.Module):
    def __init__(self, features, classes):
        super().__init__()
        self.conv1, self.conv2 = pyg.GCNConv(features, 16), pyg.GCNConv(16, classes)

    def forward(self, x, edge_index, edge_weight=None):
        x = self.conv1(F.dropout(x, 0.5, self.training), edge_index, edge_weight).relu()
        return self.conv2(F.dropout(x, 0.5, self.training), edge_index, edge_weight)

    def optimizer(self):
        decayed = {"params": self.conv1.parameters(), "weight_decay": 5e-4}
        return Adam([decayed, {"params": self.conv2.parameters()}], lr=0.01)


class GAT(nn.Module):
    def __init__(self, features, classes):
        super().__init__()
        self.conv1 = pyg.GATConv(features, 8, heads=8, dropout=0.6)
        self.conv2 = pyg.GATConv(64, classes, heads=1, concat=False, dropout=0.6)

    def forward(self, x, edge_index):
        x = F.elu(self.conv1(F.dropout(x, 0.6, self.training), edge_index))
        return self.conv2(F.dropout(x, 0.6, self.training), edge_index)

    def optimizer(self):
        return Adam(self.parameters(), lr=0.005, weight_decay=5e-4)


class GCNII(nn.Module):
    """The example normalises an `adj_t` beforehand, which works too. Here the layers do it."""

    def __init__(self, features, classes, layers=16):
        super().__init__()
        self.lins = nn.ModuleList([nn.Linear(features, 64), nn.Linear(64, classes)])
        self.convs = nn.ModuleList(pyg.GCN2Conv(64, 0.1, 0.5, at + 1) for at in range(layers))

    def forward(self, x, edge_index):
        x = x_0 = self.lins[0](F.dropout(x, 0.6, self.training)).relu()
        for conv in self.convs:
            x = conv(F.dropout(x, 0.6, self.training), x_0, edge_index).relu()
        return self.lins[1](F.dropout(x, 0.6, self.training)).log_softmax(-1)

    def optimizer(self):
        decays = [(self.convs, 0.01), (self.lins, 5e-4)]
        return Adam([{"params": it.parameters(), "weight_decay": wd} for it, wd in decays], lr=0.01)


class APPNP(nn.Module):
    def __init__(self, features, classes):
        super().__init__()
        self.lin1, self.lin2 = nn.Linear(features, 64), nn.Linear(64, classes)
        self.hops = pyg.APPNP(K=10, alpha=0.1)

    def forward(self, data):
        x = self.lin1(F.dropout(data.x, 0.5, self.training)).relu()
        x = self.lin2(F.dropout(x, 0.5, self.training))
        return self.hops(x, data.edge_index).log_softmax(1)


class TwoLayers(nn.Module):
    def __init__(self, conv1, conv2):
        super().__init__()
        self.conv1, self.conv2 = conv1, conv2

    def forward(self, x, edge_index):
        x = F.dropout(self.conv1(x, edge_index).relu_(), training=self.training)
        return self.conv2(x, edge_index).log_softmax(1)


class SGC(pyg.SGConv):
    def optimizer(self):
        return Adam(self.parameters(), lr=0.2, weight_decay=0.005)


class MixHop(nn.Module):
    def __init__(self, features, classes):
        super().__init__()
        self.convs = nn.ModuleList(pyg.MixHopConv(it, 60, [0, 1, 2]) for it in (features, 180, 180))
        self.norms = nn.ModuleList(pyg.BatchNorm(180) for _ in range(3))
        self.lin = pyg.Linear(180, classes)

    def forward(self, x, edge_index):
        x = F.dropout(x, 0.7, self.training)
        for conv, norm in zip(self.convs, self.norms, strict=True):
            x = F.dropout(norm(conv(x, edge_index)), 0.9, self.training)
        return self.lin(x)

    def optimizer(self):
        return SGD(self.parameters(), lr=0.1, weight_decay=0.005)


class SkipGAT(nn.Module):
    def __init__(self, features, classes):
        super().__init__()
        self.conv1 = pyg.GATConv(features, 16, heads=4, residual=True)
        self.conv2 = pyg.GATConv(64, 16, heads=4, residual=True)
        self.conv3 = pyg.GATConv(64, classes, heads=6, concat=False, residual=True)

    def forward(self, x, edge_index):
        x = F.elu(self.conv2(F.elu(self.conv1(x, edge_index)), edge_index))
        return self.conv3(x, edge_index)


class DeeperGCN(nn.Module):
    """Without the example's features on edges."""

    def __init__(self, features, classes, width=32, layers=7):
        super().__init__()
        self.encoder, self.lin = nn.Linear(features, width), nn.Linear(width, classes)
        self.layers = nn.ModuleList(
            pyg.DeepGCNLayer(
                pyg.GENConv(width, width, aggr="softmax", learn_t=True, norm="layer"),
                nn.LayerNorm(width),
                nn.ReLU(inplace=True),
                block="res+",
                dropout=0.1,
                ckpt_grad=at % 3,
            )
            for at in range(layers)
        )

    def forward(self, x, edge_index):
        first, *others = self.layers
        x = first.conv(self.encoder(x), edge_index)
        for layer in others:
            x = layer(x, edge_index)
        return self.lin(F.dropout(first.act(first.norm(x)), 0.1, self.training))


class Concatenating(nn.Module):
    def __init__(self, features, classes):
        super().__init__()
        self.convs = nn.ModuleList(pyg.GraphConv(it, 32, "mean") for it in (features, 32, 32))
        self.lin = nn.Linear(96, classes)

    def forward(self, x, edge_index, edge_weight=None):
        xs = [x]
        for conv in self.convs:
            xs.append(F.dropout(conv(xs[-1], edge_index, edge_weight).relu(), 0.2, self.training))
        return self.lin(torch.cat(xs[1:], -1)).log_softmax(-1)


def directed(features, classes):
    return pyg.DirGNNConv(pyg.SAGEConv(features, classes, root_weight=False), alpha=0.5)


def arma(features, classes, **options):
    return pyg.ARMAConv(features, classes, 3, 2, shared_weights=True, dropout=0.25, **options)


# By the name of PyG's example. Each takes the numbers of features and classes.
MODELS = {
    "gcn": GCN,
    "gat": GAT,
    "gcn2_cora": GCNII,
    "citation/appnp": APPNP,
    "sgc": lambda f, c: SGC(f, c, K=2, cached=True),
    "tagcn": lambda f, c: TwoLayers(pyg.TAGConv(f, 16), pyg.TAGConv(16, c)),
    "arma": lambda f, c: TwoLayers(arma(f, 16), arma(16, c, act=lambda x: x)),
    "reddit": lambda f, c: TwoLayers(pyg.SAGEConv(f, 64), pyg.SAGEConv(64, c)),
    "dir_gnn": lambda f, c: TwoLayers(directed(f, 64), directed(64, c)),
    "mixhop": MixHop,
    "ppi": SkipGAT,
    "pmlp": lambda f, c: pyg.PMLP(f, 16, c, num_layers=2, dropout=0.5, norm=False),
    "graph_saint": Concatenating,
    "cluster_gcn_ppi": lambda f, c: pyg.GraphSAGE(f, 32, 4, c, dropout=0.2, norm="batch_norm"),
    "ogbn_proteins_deepgcn": DeeperGCN,
    "correct_and_smooth": lambda f, c: pyg.MLP([f, 64, 64, c], dropout=0.5, act_first=True),
}
EPOCHS = 200


def optimizer_of(model):
    if hasattr(model, "optimizer"):
        return model.optimizer()
    return Adam(model.parameters(), lr=0.01, weight_decay=5e-4)


def by_stratum(model, dataset, run, seed) -> float:
    training = stratum.Training(epochs=EPOCHS, eval_every=1, best_by="val_score", seed=seed)
    job = stratum.Job(dataset, run, model, optimizer_of(model), training)
    return job.train(progress=False).best.test_score


def by_torch(model, data) -> float:
    given = {APPNP: [data], pyg.MLP: [data.x]}.get(type(model), [data.x, data.edge_index])
    optimizer, scores = optimizer_of(model), []
    for _ in range(EPOCHS):
        optimizer.zero_grad()
        F.cross_entropy(model.train()(*given)[data.train_mask], data.y[data.train_mask]).backward()
        optimizer.step()
        with torch.no_grad():
            right = (model.eval()(*given).argmax(1) == data.y).float()
        scores.append((right[data.val_mask].mean().item(), right[data.test_mask].mean().item()))
    return max(scores, key=lambda pair: pair[0])[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cora")
    parser.add_argument("names", nargs="*", default=list(MODELS))
    parser.add_argument("--seeds", type=int, default=1)
    options = parser.parse_args()
    data = Data(**{name: torch.from_numpy(array) for name, array in np.load(options.cora).items()})
    data.x, data.edge_index, data.y = (
        F.normalize(data.x.float(), 1),
        data.edge_index.long(),
        data.y.long(),
    )
    with tempfile.TemporaryDirectory() as folder:
        dataset = stratum.Dataset.from_pyg(data, Path(folder, "cora"))
        print("| example | Stratum | PyG |\n|---|---|---|")
        for at, name in enumerate(options.names):
            scores = []
            for seed in range(options.seeds):
                torch.manual_seed(seed)
                model = MODELS[name](dataset.num_features, dataset.num_outputs)
                ours = by_stratum(model, dataset, Path(folder, f"{at}-{seed}"), seed)
                scores.append([100 * ours, 100 * by_torch(model, data)])
            pairs = zip(np.mean(scores, 0), np.std(scores, 0), strict=True)
            print(
                f"| `{name}` |", " | ".join(f"{a:.1f} ± {b:.1f}" for a, b in pairs), "|", flush=True
            )


if __name__ == "__main__":
    main()
