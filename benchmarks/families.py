"""One model of each family that researchers use, in ordinary PyG, and graphs to time them on."""

import inspect
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import torch
import torch_geometric.nn as pyg
from torch import Tensor, nn
from torch.nn import functional
from torch_geometric.data import Data, HeteroData

LAYERS, WIDTH, HEADS, FEATURES, CLASSES, EDGE_FEATURES = 2, 128, 4, 64, 16, 8
# Vertices and edges.
SIZES = {"small": (10_000, 150_000), "large": (80_000, 1_200_000)}
COMMUNITIES = 40
# Each kind's share of the vertices.
KINDS = {"gene": 0.5, "drug": 0.3, "disease": 0.2}
RELATIONS = [
    ("gene", "binds", "gene"),
    ("drug", "targets", "gene"),
    ("gene", "rev_targets", "drug"),
    ("drug", "treats", "disease"),
    ("disease", "rev_treats", "drug"),
    ("disease", "involves", "gene"),
]
METADATA = (list(KINDS), RELATIONS)


def edges(sources: int, targets: int, count: int) -> Tensor:
    """Four fifths stay within a community, whose first vertices are hubs."""
    home = torch.randint(COMMUNITIES, (count,))
    away = torch.where(torch.rand(count) < 0.8, home, torch.randint(COMMUNITIES, (count,)))
    ends = (
        community * (size := vertices // COMMUNITIES) + (torch.rand(count) ** 2 * size).long()
        for community, vertices in ((home, sources), (away, targets))
    )
    return torch.stack(list(ends))


def labelled(store, vertices: int):
    store.x, lot = torch.randn(vertices, FEATURES), torch.rand(vertices)
    store.y = store.x[:, :CLASSES].argmax(1)
    store.train_mask, store.test_mask = lot < 0.6, lot >= 0.8
    store.val_mask = ~(store.train_mask | store.test_mask)
    return store


def plain(vertices: int, count: int) -> Data:
    return labelled(Data(edge_index=edges(vertices, vertices, count)), vertices)


def with_features(vertices: int, count: int) -> Data:
    return plain(vertices, count).update({"edge_attr": torch.rand(count, EDGE_FEATURES)})


def typed(types: int, vertices: int, count: int) -> Data:
    """A few types have most of the edges."""
    return plain(vertices, count).update({"edge_type": (torch.rand(count) ** 3 * types).long()})


def with_kinds(vertices: int, count: int) -> HeteroData:
    data, sizes = HeteroData(), {kind: int(share * vertices) for kind, share in KINDS.items()}
    for kind, size in sizes.items():
        data[kind].x = torch.randn(size, FEATURES)
    for it in RELATIONS:
        data[it].edge_index = edges(sizes[it[0]], sizes[it[2]], count // len(RELATIONS))
    labelled(data["gene"], sizes["gene"])
    return data


def with_pairs(vertices: int, count: int) -> Data:
    shares = {"edge": 1, "train_edge": 5, "val_edge": 500, "test_edge": 500}
    lists = {f"{it}_index": edges(vertices, vertices, count // n) for it, n in shares.items()}
    return Data(x=torch.randn(vertices, FEATURES), **lists)


class Net(nn.Module):
    """An encoder, some of one layer, and a head."""

    def __init__(self, layer: Callable[[], nn.Module], outputs: int = CLASSES) -> None:
        super().__init__()
        self.encoder, self.head = nn.Linear(FEATURES, WIDTH), nn.Linear(WIDTH, outputs)
        self.convs = nn.ModuleList(layer() for _ in range(LAYERS))

    def through(self, x, *graph):
        x = self.encoder(x).relu()
        for conv in self.convs:
            x = conv(x, *graph).relu()
        return self.head(x)

    def forward(self, x, edge_index):
        return self.through(x, edge_index)


class FeatureNet(Net):
    def forward(self, x, edge_index, edge_attr):
        return self.through(x, edge_index, edge_attr)


class TypeNet(Net):
    def forward(self, x, edge_index, edge_type):
        return self.through(x, edge_index, edge_type)


class PairNet(Net):
    """Scores pairs by an MLP, as OGB's baselines do."""

    def __init__(self, layer: Callable[[], nn.Module]) -> None:
        super().__init__(layer, WIDTH)
        self.predictor = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.ReLU(), nn.Linear(WIDTH, 1))

    def forward(self, x, edge_index, edge_label_index):
        z = self.through(x, edge_index)
        return self.predictor(z[edge_label_index[0]] * z[edge_label_index[1]]).view(-1)


class KindNet(nn.Module):
    def __init__(self, layer: Callable[[], nn.Module]) -> None:
        super().__init__()
        self.encoder = pyg.HeteroDictLinear(dict.fromkeys(KINDS, FEATURES), WIDTH)
        self.convs = nn.ModuleList(layer() for _ in range(LAYERS))
        self.head = nn.Linear(WIDTH, CLASSES)

    def forward(self, x_dict, edge_index_dict):
        x_dict = self.encoder(x_dict)
        for conv in self.convs:
            x_dict = {kind: x.relu() for kind, x in conv(x_dict, edge_index_dict).items()}
        return self.head(x_dict["gene"])


def made_hetero(layer: Callable[[], nn.Module]) -> nn.Module:
    return pyg.to_hetero(Net(layer), METADATA)


@dataclass(frozen=True)
class Family:
    layer: Callable[[], nn.Module]
    net: Callable[..., nn.Module] = Net
    graph: Callable[[int, int], Data | HeteroData] = plain


def relational(types: int, **options) -> Family:
    layer = partial(pyg.RGCNConv, WIDTH, WIDTH, types, **options)
    return Family(layer, TypeNet, partial(typed, types))


def attention(layer: type, **options) -> Callable[[], nn.Module]:
    return partial(layer, WIDTH, WIDTH // HEADS, HEADS, **options)


def mlp() -> nn.Module:
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.ReLU(), nn.Linear(WIDTH, WIDTH))


def pna() -> nn.Module:
    aggregators = ["mean", "min", "max", "std"]
    scalers = ["identity", "amplification", "attenuation"]
    return pyg.PNAConv(WIDTH, WIDTH, aggregators, scalers, torch.ones(30))


sage = partial(pyg.SAGEConv, WIDTH, WIDTH)

FAMILIES = {
    "gcn": Family(partial(pyg.GCNConv, WIDTH, WIDTH)),
    "sage": Family(sage),
    "sage_max": Family(partial(sage, "max")),
    "gin": Family(lambda: pyg.GINConv(mlp())),
    "gat": Family(attention(pyg.GATConv)),
    "gatv2": Family(attention(pyg.GATv2Conv)),
    "transformer": Family(attention(pyg.TransformerConv)),
    "pna": Family(pna),
    "gine": Family(lambda: pyg.GINEConv(mlp(), edge_dim=EDGE_FEATURES), FeatureNet, with_features),
    "gat_edges": Family(attention(pyg.GATConv, edge_dim=EDGE_FEATURES), FeatureNet, with_features),
    "gen": Family(
        partial(pyg.GENConv, WIDTH, WIDTH, edge_dim=EDGE_FEATURES, norm="layer"),
        FeatureNet,
        with_features,
    ),
    "rgcn_4": relational(4),
    "rgcn_16": relational(16),
    "rgcn_17": relational(17),
    "rgcn_100": relational(100),
    "rgcn_100_bases": relational(100, num_bases=8),
    "rgcn_100_blocks": relational(100, num_blocks=8),
    "to_hetero": Family(sage, made_hetero, with_kinds),
    "hgt": Family(partial(pyg.HGTConv, WIDTH, WIDTH, METADATA, HEADS), KindNet, with_kinds),
    "links": Family(sage, partial(Net, outputs=WIDTH), with_pairs),
    "links_mlp": Family(sage, PairNet, with_pairs),
}


def outputs(model: nn.Module, data: Data | HeteroData, pairs: Tensor | None = None) -> Tensor:
    """Calls the model as a script of PyG's would. With `pairs`, it returns their scores."""
    if isinstance(data, HeteroData):
        out = model(data.x_dict, data.edge_index_dict)
        return out["gene"] if isinstance(out, dict) else out
    given = dict(data.items()) | {"edge_label_index": pairs}
    out = model(*(given[it] for it in inspect.signature(model.forward).parameters))
    return out if pairs is None or out.dim() == 1 else (out[pairs[0]] * out[pairs[1]]).sum(1)


def loss(model: nn.Module, data: Data | HeteroData) -> Tensor:
    """A pair has one negative for each of its ends."""
    if isinstance(data, HeteroData) or "y" in data:
        store = data["gene"] if isinstance(data, HeteroData) else data
        mask = store.train_mask
        return functional.cross_entropy(outputs(model, data)[mask], store.y[mask])
    (heads, tails), drawn = (
        data.train_edge_index,
        torch.randint_like(data.train_edge_index, len(data.x)),
    )
    pairs = torch.stack([torch.cat([heads, heads, drawn[0]]), torch.cat([tails, drawn[1], tails])])
    is_true = (torch.arange(pairs.size(1)) < len(heads)).float()
    return functional.binary_cross_entropy_with_logits(outputs(model, data, pairs), is_true)
