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
from stratum.tracing.kinds import LABELS, Kinds, widened

Arrays = dict[str, NDArray[Any]]

_EDGE_ARRAYS = ("edge_weight", "edge_type", "edge_attr")
# Small enough that no entry is ever dropped, where 0 would mean another layout.
_NO_CHANCE = 1e-30
# About how many vertices a piece has that is taken kind by kind, and how many pairs are learned.
KINDS_VERTICES, PAIRS = 500, 4
_MOST_SHOWN = 200


def made_up(meta: Mapping[str, Any], vertices: int) -> Arrays:
    """Random numbers in the dataset's shapes. They are positive, as those that get a `log` are."""
    random, edges = np.random.default_rng(0), 4 * vertices
    return {
        "x": random.uniform(0.1, 1, (vertices, meta["features"])).astype("f4"),
        "edge_index": np.sort(random.integers(vertices, size=(2, edges)), 0),
        "edge_weight": random.uniform(0.1, 1, edges).astype("f4"),
        "edge_type": random.integers(max(meta["edge_types"], 1), size=edges),
        "edge_attr": random.uniform(0.1, 1, (edges, meta.get("edge_features", 0))).astype("f4"),
    }


def coarse(piece: Arrays) -> Arrays:
    """With few ones among zeros for features, and equal weights, so that whatever can tie does."""
    random, made = np.random.default_rng(2), {}
    for name in sorted(piece.keys() & {"x", "edge_attr"}):
        chance = min(0.5, 2 / max(piece[name].shape[1], 1))
        made[name] = (random.random(piece[name].shape) < chance).astype("f4")
    return piece | made | {"edge_weight": np.ones_like(piece["edge_weight"])}


def sampled(dataset: PathLike, meta: Mapping[str, Any], vertices: int) -> Arrays:
    """Real vertices, and real edges into them. A source that is not among them becomes one that is.

    Vertices that have no label get those of others.
    """
    with tempfile.TemporaryDirectory(prefix=".stratum-") as folder:
        execute("sample", dataset, folder, f"--vertices={vertices}")
        types = {"ids": "u4", "ends": "u4", "splits": "u1", "kinds": "u1", "edge_type": "u2"}
        read = {it.name: np.fromfile(it, types.get(it.name, "f4")) for it in Path(folder).iterdir()}
    ids, ends = read["ids"], read["ends"].reshape(-1, 2).T.astype(np.int64)
    if not ends.size:
        return made_up(meta, vertices)
    places = np.searchsorted(ids, ends).clip(max=len(ids) - 1)
    piece = {
        "x": read["x"].reshape(len(ids), meta["features"])[np.arange(vertices) % len(ids)],
        "edge_index": np.where(ids[places] == ends, places, ends % vertices),
        "edge_weight": read["edge_weight"],
        "edge_type": read["edge_type"].astype(np.int64),
        "edge_attr": read["edge_attr"].reshape(ends.shape[1], meta.get("edge_features", 0)),
    }
    # Beside pairs, a vertex's label begins with its kind.
    kinds = read["y"].view("u4")[::2] if "pairs" in meta else read["kinds"]
    piece["node_type"] = np.resize(kinds, vertices).astype(np.int64)
    if len(known := np.flatnonzero(read["splits"])) and "pairs" not in meta:
        rows = np.resize(known, vertices)
        rows[known] = known
        piece["y"] = np.nan_to_num(read["y"].reshape(len(ids), -1)[rows])
    return piece


def finished(piece: Arrays, meta: Mapping[str, Any], task: str, width: int, simple: bool) -> Arrays:
    """With the arrays that the dataset has, and labels for an output of that `width`.

    It lacks what torch leaves undefined: repeated weighted loops, and if it is to be `simple`, as
    for a sparse matrix, all loops and repeats.
    """
    random, vertices = np.random.default_rng(1), len(piece["x"])
    source, target = piece["edge_index"]
    chosen = np.zeros(len(source), bool)
    chosen[np.unique(source * vertices + target, return_index=True)[1]] = True
    chosen = chosen & (source != target) if simple else chosen | (source != target)
    has = meta["weighted"], meta["edge_types"], meta.get("edge_features")
    made = {name: piece[name][chosen] for name, it in zip(_EDGE_ARRAYS, has, strict=True) if it}
    made |= {"edge_index": piece["edge_index"][:, chosen]}
    made |= {"x": piece["x"]} if meta["features"] else {"num_nodes": np.array(vertices)}
    if meta["edge_types"]:
        made["edge_type"][-1:] = meta["edge_types"] - 1
    made["train_mask"] = np.arange(vertices) % 4 != 1
    made["val_mask"] = made["test_mask"] = ~made["train_mask"]
    if "kinds" in meta:
        _give_kinds(made, Kinds.of(meta))
    elif "has_kinds" in meta or len(meta.get("pairs", {}).get("kinds", ())) > 1:
        made["node_type"] = piece.get(
            "node_type", np.arange(vertices) % (2 if "pairs" in meta else 1)
        )
    if "pairs" in meta:
        made |= _pairs(made, meta)
    if task == "classes":
        y = piece["y"][:, 0] if "y" in piece else random.integers(width, size=vertices)
        made["y"] = y.astype(np.int64)
        # Import counts the classes.
        made["y"][1:2] = width - 1
    else:
        made["y"] = piece.get("y", random.integers(2, size=(vertices, width)).astype("f4"))
    return made


def _give_kinds(made: Arrays, kinds: Kinds) -> None:
    """Moves each edge's ends to the kinds that its relation joins."""
    sizes = np.array(kinds.fewer(KINDS_VERTICES))
    made["node_type"] = np.arange(len(sizes)).repeat(sizes)
    made["edge_type"] = np.arange(len(made["edge_type"])) % len(kinds.relations)
    ends = kinds.ends()[:, made["edge_type"]]
    made["edge_index"] = made["edge_index"] % sizes[ends] + (sizes.cumsum() - sizes)[ends]
    for name in LABELS[1:] if kinds.labelled else ():
        made[name] = made[name] & np.isin(made["node_type"], kinds.labelled)


def _pairs(made: Arrays, meta: Mapping[str, Any]) -> Arrays:
    """A few pairs, and then for each end of each, the pair with every vertex of that kind there."""
    random = np.random.default_rng(3)
    kinds = made.get("node_type", np.zeros(len(made["train_mask"])))
    wanted = meta["kinds"]["paired"][0] if "kinds" in meta else kinds[[0, -1]]
    heads, tails = (np.flatnonzero(kinds == it) for it in wanted)
    types = np.arange(max(meta["pairs"]["types"], 1))
    true = np.stack([random.choice(it, PAIRS) for it in (heads, tails, types)])
    each = [true]
    for pair, (end, others) in itertools.product(true.T, enumerate((heads, tails))):
        each.append(pair[:, None].repeat(len(others), 1))
        each[-1][end] = others
    shares = [np.full(it.shape[1], 1 / it.shape[1] / (2 * PAIRS)) for it in each[1:]]
    found = {"edge_label_index": np.hstack(each)[:2], "negative_shares": np.hstack(shares)}
    return found | ({"edge_label_type": np.hstack(each)[2]} if meta["pairs"]["types"] else {})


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
) -> list[dict[str, Any]]:
    """For each step and for the end, all that `stratum rehearse` tells. Nothing is dropped out.

    `options` are import's, and `weights` decide how many rows a table has.
    """
    if owners := program.get("kinds", {}).get("tables", {}):
        weights = weights | widened(weights, owners, np.bincount(piece["node_type"]))
    parameters = [it | {"shape": weights[it["name"]].shape} for it in program["parameters"]]
    program = _without_dropout({**program, "parameters": parameters})
    weights = weights | _with_fixed_draws(program, piece)
    shapes = {it["name"]: it["shape"] for it in program["parameters"]}
    pairs = [piece[it] for it in ("edge_label_index", "edge_label_type") if it in piece]
    piece = {name: it for name, it in piece.items() if not name.startswith(("edge_label", "neg"))}
    training, asked = {}, []
    if "scorer" in program:
        # With every vertex as a negative, nothing is left to chance.
        training = {"loss": "binary_cross_entropy", "negatives": len(piece["y"])}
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
