"""A downloaded `ogbl-*` folder as arrays. Its splits are torch's files, so they are read here."""

import gzip
from pathlib import Path
from typing import Any

import numpy as np

from stratum.errors import BadInputError

_SPLITS = {"train": "train", "val": "valid", "test": "test"}


def splits_of(folder: Path) -> list[str]:
    """The names of the ways to split its pairs. A folder for classifying vertices has none."""
    return sorted(file.parent.name for file in folder.glob("split/*/train.pt"))


def read(folder: Path, split: str | None) -> dict[str, Any]:
    """The training pairs are the edges too. Those that have types also go back, as new types."""
    names = splits_of(folder)
    if split not in names and (split or len(names) > 1):
        raise BadInputError(f"{folder} holds the splits {names}; choose one with `split`")
    raw, counts = folder / "raw", _counts(folder / "raw")
    firsts = dict(zip(counts, np.cumsum([0, *counts.values()]), strict=False))
    arrays: dict[str, Any] = {"num_nodes": sum(counts.values())}
    for ours, theirs in _SPLITS.items():
        pairs = _load(folder / "split" / (split or names[0]) / f"{theirs}.pt")
        if "edge" in pairs:
            ends = list(pairs["edge"].T)
        else:
            keys = ("head", "tail") if "head" in pairs else ("source_node", "target_node")
            ends = [pairs[key] for key in keys]
        for at, key in enumerate(("head_type", "tail_type")):
            ends[at] = ends[at] + ([firsts[kind] for kind in pairs[key]] if key in pairs else 0)
        arrays |= {f"{ours}_edge_index": np.stack(ends), f"{ours}_edge_type": pairs.get("relation")}
    edges, types = arrays["train_edge_index"], arrays["train_edge_type"]
    arrays["edge_index"] = edges if types is None else np.hstack([edges, edges[::-1]])
    arrays["edge_type"] = None if types is None else np.hstack([types, types + types.max() + 1])
    if len(counts) > 1:
        arrays["node_type"] = np.repeat(np.arange(len(counts)), list(counts.values()))
    if (features := raw / "node-feat.csv.gz").exists():
        arrays["x"] = np.loadtxt(features, np.float32, delimiter=",", ndmin=2)
    return arrays


def _counts(raw: Path) -> dict[str, int]:
    """How many vertices there are of each kind."""
    if not (by_kind := raw / "num-node-dict.csv.gz").exists():
        return {"": int(gzip.decompress((raw / "num-node-list.csv.gz").read_bytes()))}
    kinds, counts = (it.split(",") for it in gzip.decompress(by_kind.read_bytes()).decode().split())
    return dict(zip(kinds, map(int, counts), strict=True))


def _load(path: Path) -> dict[str, Any]:
    """Only arrays are unpickled, so that a file cannot run code."""
    import torch

    rebuild = np.zeros(0).__reduce__()[0]
    homes = (f"numpy.{core}.multiarray._reconstruct" for core in ("core", "_core"))
    dtypes = {type(np.dtype(it)) for it in ("i4", "i8", "f4", "f8", "U")}
    allowed: list[Any] = [*((rebuild, home) for home in homes), np.ndarray, np.dtype, *dtypes]
    with torch.serialization.safe_globals(allowed):
        return {name: np.asarray(it) for name, it in torch.load(path, weights_only=True).items()}
