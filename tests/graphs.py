"""Small graphs, each awkward in its own way, as the arrays that `Dataset.from_arrays` takes."""

import gzip
from collections.abc import Callable
from pathlib import Path

import numpy as np

Graph = dict[str, np.ndarray]

FEATURES = 13
CLASSES = 5
EDGE_TYPES = 3


EDGE_FEATURES = 4


def directed(vertices: int = 400, edges: int = 2400) -> Graph:
    """A directed power-law graph whose labels can be learnt from the features."""
    random = np.random.default_rng(0)
    popularity = 1 / np.arange(1, vertices + 1) ** 0.7
    ends = random.choice(vertices, (2, edges), p=popularity / popularity.sum())
    x = random.normal(size=(vertices, FEATURES)).astype(np.float32)
    split = random.random(vertices)
    return {
        "edge_index": np.stack([ends[0], random.permutation(vertices)[ends[1]]]),
        "x": x,
        "y": (x[:, :CLASSES] + random.normal(size=(vertices, CLASSES))).argmax(1),
        "train_mask": split < 0.5,
        "val_mask": (split >= 0.5) & (split < 0.75),
        "test_mask": split >= 0.75,
    }


def undirected() -> Graph:
    graph = directed()
    return graph | {"edge_index": np.hstack([graph["edge_index"], graph["edge_index"][::-1]])}


def messy() -> Graph:
    """Repeated edges, single and repeated self loops, and isolated vertices."""
    graph = directed()
    edges = graph["edge_index"]
    edges = edges[:, (edges % 10 != 7).all(0)]
    loops = np.tile(np.concatenate([np.arange(0, 400, 6), np.arange(0, 400, 18)]), (2, 1))
    return graph | {"edge_index": np.hstack([edges, edges[:, :300], edges[:, :40], loops])}


def huge_hub() -> Graph:
    """One vertex that hears from all the others, and speaks to half of them."""
    graph = directed(vertices=6000, edges=9000)
    spokes = np.stack([np.arange(6000), np.full(6000, 11)])
    return graph | {"edge_index": np.hstack([graph["edge_index"], spokes, spokes[::-1, ::2]])}


def few_labels() -> Graph:
    """Three training vertices, so that gradients fall by orders of magnitude with distance."""
    graph = directed(vertices=3000, edges=12000)
    return graph | {"train_mask": np.isin(np.arange(3000), [5, 1200, 2999])}


def uneven_scales() -> Graph:
    """Features that differ by 10^7 between columns, and by 10^6 between vertices."""
    graph = messy()
    rows = 10 ** np.random.default_rng(1).uniform(-6, 0, (400, 1))
    return graph | {"x": (graph["x"] * rows * np.logspace(-6, 1, FEATURES)).astype(np.float32)}


def multi_label() -> Graph:
    graph = messy()
    return graph | {"y": (graph["x"][:, :CLASSES] > np.linspace(0, 1, CLASSES)).astype(np.float32)}


def missing_labels() -> Graph:
    """A third of the labels are not known, and none of some vertices'."""
    graph = multi_label()
    is_missing = (
        np.random.default_rng(3).random(graph["y"].shape) < np.linspace(0, 0.7, 400)[:, None]
    )
    return graph | {"y": np.where(is_missing, np.float32("nan"), graph["y"])}


def regression() -> Graph:
    graph = messy()
    return graph | {"y": graph["x"][:, :2] * np.float32([0.5, 2]) + np.float32([1, -0.3])}


def weighted() -> Graph:
    """Edge weights over six orders of magnitude, and edge types of which one is rare."""
    graph = messy()
    random, edges = np.random.default_rng(2), graph["edge_index"].shape[1]
    weights = (10 ** random.uniform(-6, 0, edges)).astype(np.float32)
    types = random.choice(EDGE_TYPES, edges, p=[0.7, 0.28, 0.02])
    return graph | {"edge_weight": weights, "edge_type": types}


def attributed() -> Graph:
    """The same, with features on the edges."""
    graph = weighted()
    shape = len(graph["edge_type"]), EDGE_FEATURES
    return graph | {"edge_attr": np.random.default_rng(3).normal(size=shape).astype(np.float32)}


def weighted_loops() -> Graph:
    """The same, with repeated loops of one weight, and a vertex whose weights are all zero."""
    graph = weighted()
    source, target = graph["edge_index"]
    weights = np.where(source == target, (source % 7) / 3, graph["edge_weight"]) * (target != 12)
    del graph["edge_type"]
    return graph | {"edge_weight": weights.astype(np.float32)}


def linked(types: int = 3, kinds: int = 2) -> Graph:
    """Pairs in the place of labels. Half of the edges are learned, repeats and loops among them."""
    graph, random = weighted(), np.random.default_rng(1)
    vertices, edges = len(graph["x"]), graph["edge_index"]
    new = np.array(np.divmod(random.permutation(vertices**2), vertices))[:, :2000]
    new = new[:, ~np.isin(new[0] * vertices + new[1], edges[0] * vertices + edges[1])]
    # Most start at the same few vertices, whose other answers must then be filtered out.
    new[0, ::2] %= 3
    new = np.unique(new[:, :400], axis=1)
    new = random.permutation(
        new[:, ~np.isin(new[0] * vertices + new[1], edges[0] * vertices + edges[1])], axis=1
    )
    links = {name: graph[name] for name in ("x", "edge_index", "edge_type")}
    for split, pairs in (("train", edges[:, ::2]), ("val", new[:, ::2]), ("test", new[:, 1::2])):
        links[f"{split}_edge_index"] = pairs
        if types:
            links[f"{split}_edge_type"] = random.integers(types, size=pairs.shape[1])
    return links | ({"node_type": np.arange(vertices) % 7 % kinds} if kinds > 1 else {})


def without_features(graph: Graph) -> Graph:
    others = {name: array for name, array in graph.items() if name != "x"}
    return others | {"num_nodes": np.array(len(graph["x"]))}


def with_value(array: np.ndarray, index, value) -> np.ndarray:
    """A copy with one entry changed, in a type that can hold it."""
    array = array.astype(np.result_type(array, np.array(value)))
    array[index] = value
    return array


def write_ogb(graph: Graph, folder: Path, binary: bool = False) -> Path:
    """Writes a folder as the Open Graph Benchmark would, with the one split `time`."""
    masks = {"train": "train_mask", "valid": "val_mask", "test": "test_mask"}
    tables = {f"split/time/{name}": np.flatnonzero(graph[mask]) for name, mask in masks.items()}
    tables["raw/num-node-list"] = np.array([len(graph["x"])])
    if not binary:
        tables["raw/edge"] = graph["edge_index"].T
        tables |= {"raw/node-feat": graph["x"], "raw/node-label": graph["y"]}
    for name, rows in tables.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        with gzip.open(folder / f"{name}.csv.gz", "wt") as file:
            np.savetxt(file, rows, "%.9g", delimiter=",")
    if binary:
        np.savez(folder / "raw/data.npz", edge_index=graph["edge_index"], node_feat=graph["x"])
        np.savez(folder / "raw/node-label.npz", node_label=graph["y"][:, None].astype("f4"))
    return folder


AWKWARD = ("undirected", "messy", "huge_hub", "few_labels", "uneven_scales", "multi_label")
MAKERS: dict[str, Callable[[], Graph]] = {
    make.__name__: make
    for make in (
        undirected,
        messy,
        huge_hub,
        few_labels,
        uneven_scales,
        multi_label,
        missing_labels,
        regression,
        weighted,
        weighted_loops,
        attributed,
    )
}
