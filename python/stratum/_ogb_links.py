"""A downloaded `ogbl-*` folder as arrays. Its splits are torch's files, so they are read here."""

import gzip
import zipfile
import zlib
from pathlib import Path
from typing import Any

import numpy as np

from stratum import _torch_arrays
from stratum._command import warn
from stratum._hetero import Array, side_by_side
from stratum.errors import BadInputError

_SPLITS = {"train": "train", "val": "valid", "test": "test"}
_ENDS = (("head", "tail"), ("source_node", "target_node"))
# These say again what the training pairs do.
_REPEATED = {"edge", "edge_index", "edge_reltype", "num-edge-list", "num_edges_list"}
_REPEATED |= {"triplet-type-list"}
_DAMAGE = (OSError, EOFError, LookupError, TypeError, ValueError, zipfile.BadZipFile, zlib.error)


def splits_of(folder: Path) -> list[str]:
    """The names of the ways to split its pairs. A folder for classifying vertices has none."""
    return sorted(file.parent.name for file in folder.glob("split/*/train.pt"))


def read(folder: Path, split: str | None) -> tuple[dict[str, Any], dict[str, Any]]:
    """The arrays, and the names of their numbers.

    The training pairs are the edges too. Those that have types also go back, as new types.
    """
    names = splits_of(folder)
    if split not in names and (split or len(names) > 1):
        raise BadInputError(f"{folder} holds the splits {names}; choose one with `split`")
    try:
        return _read(_Raw(folder / "raw"), folder / "split" / (split or names[0]))
    except BadInputError:
        raise
    except _DAMAGE as error:
        raise BadInputError(
            f"{folder} is incomplete or damaged ({error!r}): download it again"
        ) from error


class _Raw:
    """The files in `raw/` and the arrays in its archive, less those that have been taken."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        files = (it.relative_to(folder).as_posix() for it in folder.rglob("*") if it.is_file())
        self.left = {it.removesuffix(".csv.gz") for it in files} - {"data.npz"}
        self.archive = np.load(path) if (path := folder / "data.npz").exists() else {}
        self.left |= set(self.archive)

    def take(self, *names: str, dtype: Any = np.float32) -> Any:
        """The first of these that is there, or None."""
        if (name := next((it for it in names if it in self.left), None)) is None:
            return None
        self.left.remove(name)
        if name in self.archive:
            return self.archive[name]
        with gzip.open(self.folder / f"{name}.csv.gz", "rt") as file:
            return np.loadtxt(file, dtype, delimiter=",", ndmin=2)

    def counts(self) -> dict[str, int]:
        """How many vertices there are of each kind."""
        if (by_kind := self.take("num-node-dict", dtype=object)) is not None:
            return dict(zip(by_kind[0], map(int, by_kind[1]), strict=True))
        if (count := self.take("num-node-list", "num_nodes_list", dtype=np.int64)) is None:
            raise FileNotFoundError("raw/num-node-list.csv.gz")
        return {"": int(count.item())}

    def of_edges(self, edges: Array) -> dict[str, Any]:
        """The weights and features of its own list of edges, if that is the same as `edges`."""
        names = {"edge_weight": ("edge_weight",), "edge_attr": ("edge-feat", "edge_feat")}
        if not self.left & {name for some in names.values() for name in some}:
            return {}
        own = self.take("edge_index") if self.archive else self.take("edge", dtype=np.int64)
        if own is None or not np.array_equal(own if self.archive else own.T, edges):
            return {}
        return {ours: self.take(*theirs) for ours, theirs in names.items()}


def _read(raw: _Raw, split: Path) -> tuple[dict[str, Any], dict[str, Any]]:
    counts = raw.counts()
    firsts = dict(zip(counts, np.cumsum([0, *counts.values()]), strict=False))
    arrays: dict[str, Any] = {"num_nodes": sum(counts.values())}
    unused, weights = set(), None
    for ours, theirs in _SPLITS.items():
        pairs = _torch_arrays.load(split / f"{theirs}.pt")
        keys = _ENDS["head" not in pairs]
        ends = list(pairs.pop("edge").T) if "edge" in pairs else [pairs.pop(it) for it in keys]
        for at, key in enumerate(("head_type", "tail_type")):
            ends[at] = ends[at] + ([firsts[kind] for kind in pairs.pop(key)] if key in pairs else 0)
        arrays[f"{ours}_edge_index"] = np.stack(ends)
        arrays[f"{ours}_edge_type"] = pairs.pop("relation", None)
        if ours == "train":
            weights = pairs.pop("weight", None)
        # The documents say that OGB's lists of negatives are not used.
        unused |= {f"{theirs}.pt's {it}" for it in pairs if not it.endswith("_neg")}
    edges, types = arrays["train_edge_index"], arrays["train_edge_type"]
    of_edges = raw.of_edges(edges)
    if of_edges.get("edge_weight") is None:
        of_edges["edge_weight"] = weights
    for name, values in of_edges.items():
        arrays[name] = values if types is None or values is None else np.concatenate([values] * 2)
    arrays["edge_index"] = edges if types is None else np.hstack([edges, edges[::-1]])
    arrays["edge_type"] = None if types is None else np.hstack([types, types + types.max() + 1])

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
