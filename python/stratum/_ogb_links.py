"""A downloaded `ogbl-*` folder as arrays. Its splits are torch's files, so they are read here."""

import gzip
import os
import zipfile
import zlib
from pathlib import Path
from typing import Any, cast

import numpy as np

from stratum import _torch_arrays
from stratum._command import warn
from stratum._hetero import Array, side_by_side
from stratum.errors import BadInputError

_SPLITS = {"train": "train", "val": "valid", "test": "test"}
_ALL_SPLITS = "split_dict.pt"
_ENDS = (("head", "tail"), ("source_node", "target_node"))
_OF_EDGES = {"edge_weight": ("edge_weight",), "edge_attr": ("edge-feat", "edge_feat")}
# These say again what the training pairs do.
_REPEATED = {"edge", "edge_index", "edge_reltype", "num-edge-list", "num_edges_list"}
_REPEATED |= {"triplet-type-list"}
# OGB's `add_inverse_edge`, which is in its package and not in the download. Each dataset is known
# by its folder's name, or else by a file that tells it from the others.
_ADD_INVERSE_EDGE = (
    ("ogbl_ppa", "split/throughput", True),
    ("ogbl_ddi", "split/target", True),
    ("ogbl_collab", "raw/edge_year.csv.gz", True),
    ("ogbl_citation2", "raw/node_year.csv.gz", False),
    ("ogbl_vessel", "raw/data.npz", False),
)
_DAMAGE = (OSError, EOFError, LookupError, TypeError, ValueError, zipfile.BadZipFile, zlib.error)


def splits_of(folder: Path) -> list[str]:
    """The names of the ways to split its pairs. A folder for classifying vertices has none."""
    files = [*folder.glob("split/*/train.pt")]
    if not any(folder.glob("raw/node-label*")):
        files += folder.glob(f"split/*/{_ALL_SPLITS}")
    return sorted({file.parent.name for file in files})


def read(
    folder: Path, split: str | None, undirected: bool | None
) -> tuple[dict[str, Any], dict[str, Any]]:
    """The arrays, and the names of their numbers.

    Edges get the reverses that OGB's loader adds, unless `undirected` is given. Those that have
    types go back as new types, unless it is false.
    """
    names = splits_of(folder)
    if split not in names and (split or len(names) > 1):
        raise BadInputError(f"{folder} holds the splits {names}; choose one with `split`")
    try:
        chosen = folder / "split" / (split or names[0])
        arrays, named = _read(_Raw(folder / "raw"), chosen, types_go_back=undirected is not False)
    except BadInputError:
        raise
    except _DAMAGE as error:
        raise BadInputError(
            f"{folder} is incomplete or damaged ({error!r}): download it again"
        ) from error
    if undirected is None and arrays["edge_type"] is None and _loader_adds_reverses(folder):
        edges = arrays["edge_index"]
        arrays["edge_index"] = np.stack([edges, edges[::-1]], axis=2).reshape(2, -1)
        for name in ("edge_weight", "edge_attr"):
            arrays[name] = None if arrays[name] is None else np.repeat(arrays[name], 2, axis=0)
    return arrays, named


def _loader_adds_reverses(folder: Path) -> bool:
    own_name = folder.resolve().name.lower().replace("-", "_")
    known = [adds for name, _, adds in _ADD_INVERSE_EDGE if name == own_name]
    known += [adds for _, file, adds in _ADD_INVERSE_EDGE if (folder / file).exists()]
    if not known:
        warn(
            f"{folder} is none of OGB's own datasets, so its edges are taken as listed; say "
            "`undirected=True` if it lists each undirected edge once, and else `undirected=False`"
        )
    return any(known[:1])


class _Raw:
    """The files in `raw/` and the arrays in its archive, less those that have been taken."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        files = (it.relative_to(folder).as_posix() for it in folder.rglob("*") if not it.is_dir())
        self.left = {it.removesuffix(".csv.gz") for it in files} - {"data.npz"}
        self.archive = np.load(path) if os.path.lexists(path := folder / "data.npz") else {}
        self.left |= set(self.archive)

    def take(self, *names: str, dtype: Any = np.float32) -> Any:
        """The first of these that is there, or None."""
        if (name := next((it for it in names if it in self.left), None)) is None:
            return None
        self.left.remove(name)
        if name in self.archive:
            return self.archive[name]
        if not (path := self.folder / f"{name}.csv.gz").stat().st_size:
            raise EOFError(f"{path} is empty")
        with gzip.open(path, "rt") as file:
            return np.loadtxt(file, dtype, delimiter=",", ndmin=2)

    def counts(self) -> dict[str, int]:
        """How many vertices there are of each kind."""
        if (by_kind := self.take("num-node-dict", dtype=object)) is not None:
            return dict(zip(by_kind[0], map(int, by_kind[1]), strict=True))
        if (count := self.take("num-node-list", "num_nodes_list", dtype=np.int64)) is None:
            raise FileNotFoundError("raw/num-node-list.csv.gz")
        return {"": int(count.item())}

    def edges(self) -> Array | None:
        """Its own list of edges, if it has one for the whole graph."""
        own = self.take("edge_index") if self.archive else self.take("edge", dtype=np.int64)
        return cast(Array | None, own if own is None or self.archive else own.T)


def _read(raw: _Raw, split: Path, types_go_back: bool) -> tuple[dict[str, Any], dict[str, Any]]:
    counts = raw.counts()
    firsts = dict(zip(counts, np.cumsum([0, *counts.values()]), strict=False))
    arrays: dict[str, Any] = {"num_nodes": sum(counts.values())}
    unused, weights = set(), None
    for ours, theirs in _SPLITS.items():
        if (split / _ALL_SPLITS).exists():
            pairs = _torch_arrays.load(split / _ALL_SPLITS, theirs)
        else:
            pairs = _torch_arrays.load(split / f"{theirs}.pt")
        keys = _ENDS["head" not in pairs]
        ends = list(pairs.pop("edge").T) if "edge" in pairs else [pairs.pop(it) for it in keys]
        for at, key in enumerate(("head_type", "tail_type")):
            ends[at] = ends[at] + ([firsts[kind] for kind in pairs.pop(key)] if key in pairs else 0)
        arrays[f"{ours}_edge_index"] = np.stack(ends)
        arrays[f"{ours}_edge_type"] = pairs.pop("relation", None)
        arrays[f"{ours}_edge_label"] = pairs.pop("label", None)
        if ours == "train":
            weights = pairs.pop("weight", None)
        # The documents say that OGB's lists of negatives are not used.
        unused |= {f"{theirs}.pt's {it}" for it in pairs if not it.endswith("_neg")}
    learned, types, own = arrays["train_edge_index"], arrays["train_edge_type"], raw.edges()
    if (labels := arrays["train_edge_label"]) is not None:
        true = labels.ravel() == 1
        learned, types, weights = (
            it if it is None else it.compress(true, axis)
            for it, axis in ((learned, 1), (types, 0), (weights, 0))
        )
    # OGB's loader gives the folder's own list. Edges that have types are the training pairs.
    edges = own if own is not None and types is None else learned
    of_edges = dict.fromkeys(_OF_EDGES)
    if own is not None and np.array_equal(own, edges):
        of_edges = {ours: raw.take(*theirs) for ours, theirs in _OF_EDGES.items()}
    if of_edges["edge_weight"] is None and weights is not None:
        if np.array_equal(edges, learned):
            of_edges["edge_weight"] = weights
        else:
            unused.add("train.pt's weight")
    arrays |= of_edges | {"edge_index": edges, "edge_type": types}
    if types is not None and types_go_back:
        arrays |= {
            name: np.concatenate([it] * 2) for name, it in of_edges.items() if it is not None
        }
        arrays["edge_index"] = np.hstack([edges, edges[::-1]])
        arrays["edge_type"] = np.hstack([types, types + types.max() + 1])

    names: dict[str, Any] = {}
    arrays["x"] = raw.take("node-feat", "node_feat")
    if len(counts) > 1:
        arrays["node_type"] = np.repeat(np.arange(len(counts)), list(counts.values()))
    if "" not in counts and arrays["x"] is None:
        parts = [(it, raw.take(f"node-feat/{it}/node-feat"), n) for it, n in counts.items()]
        arrays["x"], spans = side_by_side(parts)
        names = {"node_types": list(counts), "columns": {"x": spans, "edge_attr": []}}
    unused |= {f"raw/{it}" for it in raw.left if Path(it).name not in _REPEATED}
    if unused:
        warn(f"import ignores {', '.join(sorted(unused)[:20])} in {raw.folder.parent}")
    return arrays, names
