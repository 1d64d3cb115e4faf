"""Subgraphs of a dataset as PyG's `Data`. The command draws them, as it does for sampled steps."""

import operator
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from stratum._command import execute, flags
from stratum.errors import BadInputError

if TYPE_CHECKING:
    from torch_geometric.data import Data

    from stratum.dataset import Dataset

_SPLITS = {"train_mask": 1, "val_mask": 2, "test_mask": 4}
# The flag of the vertices that a subgraph was not drawn for.
_CONTEXT = 8
_ALL_NEIGHBOURS = 2**32 - 1


def of_steps(dataset: "Dataset", steps: int, rows: int, seed: int) -> Iterator["Data"]:
    """Bad arguments are refused at once, and not at the first subgraph."""
    options = {"end": _within("steps", steps, 0, 2**63), "rows": _within("rows", rows, 64, 2**24)}
    options["seed"] = _within("seed", seed, 0, 2**64 - 1)
    _check_task(dataset)

    def drawn() -> Iterator["Data"]:
        done = 0
        while done < steps:
            with tempfile.TemporaryDirectory(prefix=".stratum-") as folder:
                execute("subgraphs", dataset, folder, *flags(options | {"first": done}))
                count = len(list(Path(folder).iterdir()))
                group = [_read(dataset, Path(folder, str(at)), None) for at in range(count)]
            done += count
            yield from group

    return drawn()


def around(
    dataset: "Dataset", vertices: ArrayLike, num_neighbors: Sequence[int], seed: int
) -> "Data":
    _check_task(dataset)
    ids, count = np.atleast_1d(vertices), dataset.num_nodes
    if ids.dtype == bool and ids.shape == (count,):
        ids = np.flatnonzero(ids)
    is_list = ids.ndim == 1 and ids.size and ids.dtype.kind in "iu"
    if not is_list or ids.min() < 0 or ids.max() >= count or len(np.unique(ids)) < len(ids):
        raise BadInputError(
            f"`vertices` must be one or more different numbers from 0 to {count - 1}, or a mask "
            "over all vertices; `Dataset.ids()` has the name of each number"
        )
    hops = [_within("num_neighbors", it, -1, _ALL_NEIGHBOURS) for it in num_neighbors]
    options = {
        "fanout": [_ALL_NEIGHBOURS if it < 0 else it for it in hops],
        "seed": _within("seed", seed, 0, 2**64 - 1),
    }
    with tempfile.TemporaryDirectory(prefix=".stratum-") as folder:
        ids.astype("u4").tofile(path := Path(folder, "around"))
        execute("subgraphs", dataset, folder, *flags(options | {"around": path}))
        return _read(dataset, Path(folder, "0"), ids)


def _within(name: str, number: int, least: int, most: int) -> int:
    if not least <= operator.index(number) <= most:
        raise BadInputError(f"`{name}` must be from {least} to {most}, and is {number}")
    return int(number)


def _check_task(dataset: "Dataset") -> None:
    if dataset.task == "links":
        raise BadInputError("a dataset with pairs to predict cannot be sampled")


def _read(dataset: "Dataset", folder: Path, given: NDArray[Any] | None) -> "Data":
    """The vertices that it was drawn for come first, in their `given` order if they have one."""
    import torch
    from torch_geometric.data import Data

    def numbers(name: str, kind: str) -> NDArray[Any]:
        stored = np.fromfile(folder / name, kind)
        return stored if kind == "f4" else stored.astype("i8")

    meta = dataset.meta
    n_id, degrees, split, kinds = numbers("vertices", "u4").reshape(-1, 4).T
    count, is_context = len(n_id), split & _CONTEXT > 0
    order = is_context.argsort(kind="stable")
    if given is not None:
        by_id = n_id.argsort()
        order[: len(given)] = by_id[np.searchsorted(n_id, given, sorter=by_id)]
    masks = {name: split & flag > 0 for name, flag in _SPLITS.items()}
    is_labelled = masks["train_mask"] if given is None else np.any(list(masks.values()), 0)
    y = numbers("y", "f4").reshape(count, -1)
    if dataset.task == "classes":
        y = np.where(is_labelled, y[:, 0].astype("i8"), -1)
    else:
        y[~is_labelled] = np.nan
    of_vertices = {"n_id": n_id, "y": y} | {name: it & ~is_context for name, it in masks.items()}
    if given is None:
        del of_vertices["val_mask"], of_vertices["test_mask"]
    if meta["features"]:
        of_vertices["x"] = numbers("x", "f4").reshape(count, -1)
    if meta.get("has_kinds"):
        of_vertices["node_type"] = kinds
    arrays = {name: it[order] for name, it in of_vertices.items()}

    ends = np.stack([numbers("sources", "u4"), np.repeat(np.arange(count), degrees)])
    arrays["edge_index"] = order.argsort()[ends]
    if meta["weighted"]:
        arrays["edge_weight"] = numbers("edge_weight", "f4")
    if meta["edge_types"]:
        arrays["edge_type"] = numbers("edge_type", "u2")
    if meta.get("edge_features"):
        arrays["edge_attr"] = numbers("edge_attr", "f4").reshape(-1, meta["edge_features"])
    tensors = {name: torch.from_numpy(it) for name, it in arrays.items()}
    return Data(**tensors, num_nodes=count, batch_size=int((~is_context).sum()))
