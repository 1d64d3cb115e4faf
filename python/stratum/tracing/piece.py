"""A small graph that is like the user's, and what the engine computes on it."""

import itertools
import json
import tempfile
import warnings
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy
import tomli_w
from numpy.typing import NDArray

from stratum._command import PathLike, execute, flags
from stratum.tracing import draws
from stratum.tracing.inputs import GraphShape
from stratum.tracing.kinds import LABELS, Kinds, widened

Arrays = dict[str, NDArray[Any]]

_EDGE_ARRAYS = ("edge_weight", "edge_type", "edge_attr")
# Small enough that no entry is ever dropped, where 0 would mean another layout.
_NO_CHANCE = 1e-30
# How many pairs are learned.
PAIRS = 4
# So many edges of each relation are kept even if their targets are not.
_FEWEST_EDGES = 64
_MOST_SHOWN = 200


class Undecided(BaseException):
    """Nothing can be compared on this piece."""


def made_up(meta: Mapping[str, Any], sizes: list[int]) -> Arrays:
    """Random numbers in the dataset's shapes. They are positive, as those that get a `log` are."""
    random, vertices, edges = np.random.default_rng(0), sum(sizes), 4 * sum(sizes)
    made: Arrays = {
        "x": random.uniform(0.1, 1, (vertices, meta["features"])).astype("f4"),
        "edge_index": np.sort(random.integers(vertices, size=(2, edges)), 0),
        "edge_weight": random.uniform(0.1, 1, edges).astype("f4"),
        "edge_type": random.integers(max(meta["edge_types"], 1), size=edges),
        "edge_attr": random.uniform(0.1, 1, (edges, meta.get("edge_features", 0))).astype("f4"),
    }
    if "kinds" in meta:
        made["node_type"] = np.arange(len(sizes)).repeat(sizes)
    return made | {"edge_index": _somewhere(made["edge_index"], made["edge_type"], meta, sizes)}


def _somewhere(ends: Any, types: Any, meta: Mapping[str, Any], sizes: list[int]) -> Any:
    """For each of the `ends`, a vertex of the piece that is of the right kind."""
    counts, kinds = np.array(sizes), Kinds.of(meta).ends()[:, types] if "kinds" in meta else 0
    return ends % counts[kinds] + (counts.cumsum() - counts)[kinds]


def coarse(piece: Arrays) -> Arrays:
    """With few ones among zeros for features, and equal weights, so that whatever can tie does."""
    random, made = np.random.default_rng(2), {}
    for name in sorted(piece.keys() & {"x", "edge_attr"}):
        chance = min(0.5, 2 / max(piece[name].shape[1], 1))
        made[name] = (random.random(piece[name].shape) < chance).astype("f4")
    return piece | made | {"edge_weight": np.ones_like(piece["edge_weight"])}


def _chosen(kinds: NDArray[Any], sizes: list[int]) -> NDArray[np.int64]:
    """Rows of a sample: for one size, as many of each kind as can be, or else kind by kind."""
    order = np.random.default_rng(4).permutation(len(kinds))
    if len(sizes) == 1:
        groups = [order[_ranks(kinds[order]).argsort(kind="stable")]]
    else:
        groups = [order[kinds[order] == it] for it in range(len(sizes))]
    if not all(map(len, groups)):
        raise Undecided("its tiles have too many edges to be sampled")
    each = zip(groups, sizes, strict=True)
    return np.concatenate([np.resize(np.sort(it[:size]), size) for it, size in each])


def _ranks(keys: NDArray[Any]) -> Any:
    """For each, how many equal ones come before it."""
    order = keys.argsort(kind="stable")
    return order.argsort() - np.searchsorted(keys[order], keys)


def sampled(
    dataset: PathLike, meta: Mapping[str, Any], sizes: list[int], options: Mapping[str, Any]
) -> Arrays:
    """Real vertices, and real edges into them. A source that is not among them becomes one that is.

    Vertices that have no label get those of others. `options` are those of `stratum sample`.
    """
    by_kind, vertices = "kinds" in meta, sum(sizes)
    options = {**options, "vertices": max(sizes)}
    options |= {"every_kind": True, "every_type": True} if by_kind else {}
    with tempfile.TemporaryDirectory(prefix=".stratum-") as folder:
        execute("sample", dataset, folder, *flags(options))
        types = {"ids": "u4", "ends": "u4", "splits": "u1", "kinds": "u4", "edge_type": "u2"}
        read = {it.name: np.fromfile(it, types.get(it.name, "f4")) for it in Path(folder).iterdir()}
    rows, ends = _chosen(read["kinds"], sizes), read["ends"].reshape(-1, 2).T.astype(np.int64)
    if meta["edges"] and not ends.size:
        raise Undecided("the piece has no edges")
    ids, firsts = np.unique(read["ids"][rows], return_index=True)
    places = np.searchsorted(ids, ends).clip(max=len(ids) - 1)
    is_there, edge_type = ids[places] == ends, read["edge_type"].astype(np.int64)
    edges = {
        "edge_index": np.where(
            is_there, firsts[places], _somewhere(ends, edge_type, meta, sizes)
        ).T,
        "edge_weight": np.resize(read["edge_weight"], ends.shape[1]),
        "edge_type": np.resize(edge_type, ends.shape[1]),
        "edge_attr": read["edge_attr"].reshape(ends.shape[1], meta.get("edge_features", 0)),
    }
    is_kept = is_there[1] | (_ranks(edges["edge_type"]) < _FEWEST_EDGES)
    piece = {name: it[is_kept] for name, it in edges.items()}
    piece["edge_index"] = piece["edge_index"].T
    piece["x"] = read["x"].reshape(len(read["ids"]), meta["features"])[rows]
    piece["node_type"] = read["kinds"][rows].astype(np.int64)
    if len(known := np.flatnonzero(read["splits"])) and "pairs" not in meta:
        labelled = np.where(read["splits"][rows], rows, np.resize(known, vertices))
        piece["y"] = np.nan_to_num(read["y"].reshape(len(read["ids"]), -1)[labelled])
    return piece


def with_reverses(piece: Arrays) -> Arrays:
    """So that, as in an undirected graph, every vertex that gets a message sends one."""
    doubled = {name: np.concatenate([piece[name]] * 2) for name in _EDGE_ARRAYS}
    return (
        piece
        | doubled
        | {"edge_index": np.hstack([piece["edge_index"], piece["edge_index"][::-1]])}
    )


def finished(piece: Arrays, meta: Mapping[str, Any], task: str, width: int, simple: bool) -> Arrays:
    """With the arrays that the dataset has, and labels for an output of that `width`.

    It lacks what torch leaves undefined: repeated weighted loops, and if it is to be `simple`, as
    for a sparse matrix, all loops and repeats.
    """
    random, vertices = np.random.default_rng(1), len(piece["x"])
    source, target = piece["edge_index"]
    chosen = np.zeros(len(source), bool)
    chosen[np.unique(source * vertices + target, return_index=True)[1]] = True
    simple = simple and "kinds" not in meta
    chosen = chosen & (source != target) if simple else chosen | (source != target)
    has = meta["weighted"], meta["edge_types"], meta.get("edge_features")
    made = {name: piece[name][chosen] for name, it in zip(_EDGE_ARRAYS, has, strict=True) if it}
    made |= {"edge_index": piece["edge_index"][:, chosen]}
    made |= {"x": piece["x"]} if meta["features"] else {"num_nodes": np.array(vertices)}
    if meta["edge_types"] and "kinds" not in meta:
        made["edge_type"][-1:] = meta["edge_types"] - 1
    if GraphShape.of(meta).has_node_type:
        usual = np.arange(vertices) % (2 if "pairs" in meta else 1)
        made["node_type"] = piece.get("node_type", usual)
    made |= _masks(made, meta, vertices)
    if "pairs" in meta:
        made |= _pairs(made, meta)
    if task == "classes":
        y = piece["y"][:, 0] if "y" in piece else random.integers(width, size=vertices)
        made["y"] = y.astype(np.int64)
        # Import counts the classes.
        made["y"][made["train_mask"].argmax()] = width - 1
    else:
        made["y"] = piece.get("y", random.integers(2, size=(vertices, width)).astype("f4"))
    return made


def _masks(made: Arrays, meta: Mapping[str, Any], vertices: int) -> Arrays:
    """Some vertices for each split that the dataset has, and some in none if it has such."""
    may_have_labels, count = np.ones(vertices, bool), meta["vertices"]
    if "kinds" in meta and (kinds := Kinds.of(meta)).labelled:
        may_have_labels = np.isin(made["node_type"], kinds.labelled)
        count = sum(kinds.sizes[it] for it in kinds.labelled)
    turn, place = np.divmod(may_have_labels.cumsum() - 1, 4)
    others = [f"{it}_mask" for it in ("val", "test") if meta[it]]
    turns = len(others) + (meta["train"] + meta["val"] + meta["test"] != count)
    masks = {name: (place == 1) & (turn % turns == at) for at, name in enumerate(others)}
    masks["train_mask"] = (place != 1) | (meta["train"] == count)
    return {name: it & may_have_labels for name, it in masks.items()}


def _pairs(made: Arrays, meta: Mapping[str, Any]) -> Arrays:
    """A few pairs, and then for each end of each, the pair with every vertex of that kind there."""
    random = np.random.default_rng(3)
    kinds = made.get("node_type", np.zeros(len(made["train_mask"])))
    wanted = meta["kinds"]["paired"][0] if "kinds" in meta else kinds[[0, -1]]
    heads, tails = (np.flatnonzero(kinds == it) for it in wanted)
    types = np.arange(max(meta["pairs"]["types"], 1))
    true = np.stack([random.choice(it, PAIRS) for it in (heads, tails, types)])
    true[2, 0], each = types[-1], [true]
    for pair, (end, others) in itertools.product(true.T, enumerate((heads, tails))):
        each.append(pair[:, None].repeat(len(others), 1))
        each[-1][end] = others
    shares = [np.full(it.shape[1], 1 / it.shape[1] / (2 * PAIRS)) for it in each[1:]]
    found = {"edge_label_index": np.hstack(each)[:2], "negative_shares": np.hstack(shares)}
    return found | ({"edge_label_type": np.hstack(each)[2]} if meta["pairs"]["types"] else {})


def with_dot_product(program: Mapping[str, Any]) -> dict[str, Any]:
    """As a decoder of its own, whose scores `rehearse` tells."""
    width, layer = program["nodes"][-1]["width"], program["nodes"][-1]["layer"]
    steps: list[Any] = [({"edge": {"source": at}}, [], width) for at in (0, width)]
    steps += [("multiply", [0, 1], width), ("group_sum", [2], 1)]
    nodes = [{"op": op, "inputs": of, "width": it, "layer": layer} for op, of, it in steps]
    return {**program, "scorer": nodes}


def places(piece: Arrays, by_kind: bool) -> NDArray[Any]:
    """For `draws.fixed`. Kinds may be equally large, so each has the same."""
    numbers = np.arange(len(piece["train_mask"]))
    return numbers - np.searchsorted(piece["node_type"], piece["node_type"]) if by_kind else numbers


def shown(scores: Any) -> Any:
    """Those of all pairs that `rehearse` is asked to score."""
    return scores[..., :: -(-scores.shape[-1] // _MOST_SHOWN)]


def _with_fixed_draws(program: dict[str, Any], piece: Arrays) -> Arrays:
    """Turns each draw into a table, and returns those."""
    tables = {}
    for key, node in draws.keys_of(program).items():
        name, node["op"] = f"draw {key}", {"embedding": len(program["parameters"])}
        tables[name] = draws.fixed(key, node["width"], places(piece, "kinds" in program))
        table = {"name": name, "shape": tables[name].shape, "init": {"constant": 0.0}}
        program["parameters"].append(table | {"layer": node["layer"], "role": "frozen"})
    return tables


def rehearsed(
    program: Mapping[str, Any],
    weights: Arrays,
    piece: Arrays,
    options: Mapping[str, Any],
    optimizer: Mapping[str, Any],
    steps: int,
    precisions: Mapping[str, Any] | None = None,
) -> list[dict[str, Any]]:
    """For each step and for the end, all that `stratum rehearse` tells. Nothing is dropped out.

    `options` are import's, `precisions` are keys of `[training]`, and `weights` decide how many
    rows a table has.
    """
    if owners := program.get("kinds", {}).get("tables", {}):
        weights = weights | widened(weights, owners, np.bincount(piece["node_type"]))
    parameters = [
        it | {"shape": weights[it["name"]].shape, "rows": None} for it in program["parameters"]
    ]
    program = _without_dropout({**program, "parameters": parameters})
    weights = weights | _with_fixed_draws(program, piece)
    shapes = {it["name"]: it["shape"] for it in program["parameters"]}
    pairs = [piece[it] for it in ("edge_label_index", "edge_label_type") if it in piece]
    piece = {name: it for name, it in piece.items() if not name.startswith(("edge_label", "neg"))}
    training, asked = dict(precisions or {}), []
    if "scorer" in program:
        # With every vertex as a negative, nothing is left to chance.
        training |= {"loss": "binary_cross_entropy", "negatives": len(piece["y"])}
        piece = {name: it for name, it in piece.items() if name not in LABELS}
        for name, it in zip(("train_edge_index", "train_edge_type"), pairs, strict=False):
            piece[name] = it[..., :PAIRS]
        triples = shown(np.vstack([*pairs, np.zeros_like(pairs[0])])[:3])
        asked, options = (
            [f"--pairs={','.join(map(str, triples.T.flat))}"],
            {**options, "task": None},
        )
    with tempfile.TemporaryDirectory(prefix=".stratum-") as name, warnings.catch_warnings():
        warnings.simplefilter("ignore")
        folder = Path(name)
        (folder / "source").mkdir()
        for key, array in piece.items():
            np.save(folder / f"source/{key}.npy", np.asarray(array, order="C"))
        options = {**options, "keep_order": True, "threads": 1}
        execute("import", folder / "source", folder / "data", *flags(options))
        (folder / "model.json").write_text(json.dumps(program, default=lambda it: it.item()))
        safetensors.numpy.save_file(weights, folder / "weights")
        model = {"kind": "custom", "graph": "model.json", "initial_weights": "weights"}
        job = {"dataset": "data", "run": "run", "model": model, "optimizer": optimizer}
        (folder / "job.toml").write_text(tomli_w.dumps(job | {"training": training}))
        execute("rehearse", folder / "job.toml", folder, f"--steps={steps}", *asked)
        told: list[dict[str, Any]] = [
            {it.stem: np.fromfile(it, "f4") for it in folder.glob(f"*.{step}")}
            for step in range(steps + 1)
        ]
    ends = np.cumsum([weights[name].size for name in shapes])
    for step in told:
        for kind in step.keys() & {"weights", "gradient"}:
            parts = zip(shapes.items(), np.split(step[kind], ends[:-1]), strict=True)
            step[kind] = {name: it.reshape(shape) for (name, shape), it in parts}
            step[kind] |= {k: step[kind][k][piece["node_type"] == it] for k, it in owners.items()}
    return [it for it in told if it]


def _without_dropout(tree: Any) -> Any:
    if isinstance(tree, list) and tree and isinstance(tree[0], dict):
        return [_without_dropout(it) for it in tree]
    if not isinstance(tree, dict):
        return tree
    chances = {
        key for key in ("chance", "dropout") if isinstance(tree.get(key), float | np.floating)
    }
    return {
        key: (it and _NO_CHANCE) if key in chances else _without_dropout(it)
        for key, it in tree.items()
    }
