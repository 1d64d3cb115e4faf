"""A `HeteroData` as the arrays of one graph whose vertices and edges have kinds."""

from collections.abc import Collection, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stratum._command import warn
from stratum._edges import HOLDERS, with_edge_index
from stratum.errors import BadInputError

Array = NDArray[Any]

SPLITS = ("train", "val", "test")
_OF_VERTICES = {"x", "ids", "num_nodes"}
_OF_LABELLED = {"y", *(f"{split}_mask" for split in SPLITS)}
_OF_EDGES = {"edge_index", "edge_weight", "edge_attr"}
_OF_EDGES |= {f"{split}_edge_{it}" for split in SPLITS for it in ("index", "label")}


def check_unmasked(array: Any, name: str) -> None:
    """Refuses NumPy's masked entries, whose hidden values any conversion would take."""
    if isinstance(array, np.ma.MaskedArray) and array.mask.any():
        raise BadInputError(
            f"{name} has masked entries, and a dataset cannot hold a mask: "
            "choose their values with `.filled(value)`, or leave them out"
        )


def array_of(array: Any) -> Array:
    """Dense, and in main memory. numpy has no bfloat16, and float32 holds each exactly."""
    check_unmasked(array, "an array")
    is_narrow = any(name in str(getattr(array, "dtype", "")) for name in ("bfloat16", "float8"))
    if hasattr(array, "detach"):
        array = array.detach().cpu().to_dense()
        return np.asarray((array.float() if is_narrow else array).numpy(), order="C")
    return np.asarray(array, np.float32 if is_narrow else None, order="C")


def of_each_pair(store: Mapping[str, Any], split: str, used: Collection[str]) -> dict[str, Array]:
    """What has a number for each pair of a split, and is not `used`. It may mark negatives."""
    count = np.shape(store.get(f"{split}_edge_index", ()))[1:]
    found = {}
    for name, it in store.items():
        is_numbers = type(it) is list and all(np.isscalar(each) for each in it)
        shape = (len(it),) if is_numbers else getattr(it, "shape", None)
        if count and shape in (count, (*count, 1)) and name.isidentifier() and name not in used:
            found[name] = array_of(it).ravel()
    return {name: it for name, it in found.items() if it.dtype.kind in "biuf"}


def _labels_of_pairs(stores: Mapping[Any, Any], split: str) -> dict[str, Array | None]:
    """Those of a split, one type after another, and whatever else may be labels."""
    index, label = f"{split}_edge_index", f"{split}_edge_label"
    parts = []
    for key, store in stores.items():
        own = of_each_pair(store, split, _OF_EDGES - {label})
        if label in store and label not in own:
            raise BadInputError(f"the {label} of {key} needs one number for each pair of {index}")
        parts.append((own, len(store[index][0]) if index in store else 0))
    names = {name for own, _ in parts for name in own}
    found = {name: _stacked([(own.get(name), n) for own, n in parts], 1) for name in names}
    return {name if name == label else f"{name}_of_{split}_pairs": it for name, it in found.items()}


def flatten(data: Any) -> tuple[dict[str, Any], dict[str, Any]]:
    """The arrays, and the names of their numbers. The kinds' vertices follow one another."""
    vertices = dict(data.node_items())
    counts = {
        kind: len(store.ids) if "ids" in store else store.num_nodes
        for kind, store in vertices.items()
    }
    for kind, count in counts.items():
        if count is None or any(len(vertices[kind].get(it, range(count))) != count for it in "xy"):
            raise BadInputError(f"the HeteroData's {kind!r} needs one `num_nodes` for its arrays")
    for name in data.stores[0]:
        if name.removesuffix("_dict") in HOLDERS:
            raise BadInputError(
                f"the HeteroData's {name} belongs to no type of edge: set each type's, as in "
                '`data["drug", "targets", "gene"].edge_index`'
            )
    edges = {
        key: with_edge_index(
            store, f"the HeteroData's {key}", (counts.get(key[0], 0), counts.get(key[2], 0))
        )
        for key, store in data.edge_items()
    }
    paired = [key for key in edges if any(f"{it}_edge_index" in edges[key] for it in SPLITS)]
    others = {name for it in edges.values() for name in it} - _OF_EDGES
    others |= {name for name, it in data.stores[0].items() if hasattr(it, "shape")}
    for key, store in edges.items():
        if "edge_index" not in store:
            others |= {f"{'__'.join(key)}.{it}" for it in {*store} & {"edge_weight", "edge_attr"}}
    for kind, store in vertices.items():
        others |= set(store) - _OF_VERTICES - _OF_LABELLED
        if paired or "y" not in store:
            others |= {f"{kind}.{name}" for name in set(store) & _OF_LABELLED}
    if others:
        warn(f"import ignores {', '.join(sorted(others))} in the HeteroData")
    firsts = dict(zip(counts, np.cumsum([0, *counts.values()]), strict=False))

    def index(name: str, keys: list[Any]) -> dict[str, Array]:
        """The `name` of each type in `keys` that has one, under the new numbers, with its type."""
        parts, types = [np.zeros((2, 0), np.int64)], [np.zeros(0, np.int64)]
        for number, key in enumerate(keys):
            if name in edges[key]:
                ends, kinds = array_of(edges[key][name]), (key[0], key[2])
                if ends.ndim != 2 or len(ends) != 2:
                    raise BadInputError(
                        f"the {name} of {key} has shape {list(ends.shape)} instead of [2, edges]"
                    )
                for row, kind in zip(ends, kinds, strict=True):
                    if ((row < 0) | (row >= counts.get(kind, 0))).any():
                        raise BadInputError(
                            f"the {name} of {key} is out of range: {kind!r} has "
                            f"{counts.get(kind, 0)} vertices, numbered from 0"
                        )
                # numpy adds a signed number to a uint64 as floats.
                ends = ends.astype(np.int64) if ends.dtype == np.uint64 else ends
                parts.append(ends + np.array([[firsts[kind]] for kind in kinds]))
                types.append(np.full(ends.shape[1], number))
        return {name: np.hstack(parts), name.replace("index", "type"): np.hstack(types)}

    followed = [key for key in edges if "edge_index" in edges[key]]
    arrays: dict[str, Any] = index("edge_index", followed) | {"num_nodes": sum(counts.values())}
    arrays["x"], x = side_by_side([(k, it.get("x"), counts[k]) for k, it in vertices.items()])
    stores = [(edges[key], len(edges[key]["edge_index"][0])) for key in followed]
    for key, (store, count) in zip(followed, stores, strict=True):
        if any(len(store.get(it, range(count))) != count for it in ("edge_weight", "edge_attr")):
            raise BadInputError(f"the HeteroData's {key} needs a weight or features for each edge")
    types = ["__".join(key) for key in followed]
    arrays["edge_attr"], edge_attr = side_by_side(
        [(name, it.get("edge_attr"), n) for name, (it, n) in zip(types, stores, strict=True)]
    )
    if any("edge_weight" in it for it, _ in stores):
        arrays["edge_weight"] = _stacked([(it.get("edge_weight"), n) for it, n in stores], 1)
    names: dict[str, Any] = {"node_types": list(counts), "edge_types": types}
    names["columns"] = {"x": x, "edge_attr": edge_attr}
    if "edge_weight" in arrays and any(
        (array_of(it.get("edge_weight", 1)) == 1).all() for it, _ in stores
    ):
        names["columns"]["weighted"] = [
            "__".join(it) for it in followed if "edge_weight" in edges[it]
        ]
    if renumbered := [kind for kind, it in vertices.items() if _is_renumbered(it, counts[kind])]:
        names["columns"]["renumbered"] = renumbered
    names["ids"] = [
        str(name)
        for kind, store in vertices.items()
        for name in (
            np.asarray(store.ids)
            if "ids" in store
            else (f"{kind}:{n}" for n in range(counts[kind]))
        )
    ]
    if len(set(names["ids"])) < len(names["ids"]) or any({*"\n\r"} & {*it} for it in names["ids"]):
        raise BadInputError(
            "the HeteroData's `ids` must be unique among all kinds, and one line each"
        )
    arrays["node_type"] = np.repeat(np.arange(len(counts)), list(counts.values()))
    if paired:
        for split in SPLITS:
            arrays |= index(f"{split}_edge_index", paired)
            arrays |= _labels_of_pairs({key: edges[key] for key in paired}, split)
        names["pair_types"] = ["__".join(key) for key in paired]
        if len(paired) == 1:
            arrays |= {f"{split}_edge_type": None for split in SPLITS}
            del names["pair_types"]
        return arrays, names
    if not any(_OF_LABELLED & set(store) for store in vertices.values()):
        return arrays, names
    if sum("y" in store for store in vertices.values()) != 1:
        raise BadInputError(
            "give one kind of the HeteroData's vertices `y` and `train_mask`, or some types of "
            "its edges `train_edge_index`"
        )
    for name in ("y", *(f"{split}_mask" for split in SPLITS)):
        parts = [(it.get(name) if "y" in it else None, counts[k]) for k, it in vertices.items()]
        arrays[name] = _stacked(parts, 0)
    return arrays, names


def _is_renumbered(store: Any, count: int) -> bool:
    own = (array_of(store[it]) for it in ("node_id", "n_id") if it in store)
    return not all(np.array_equal(it, np.arange(count)) for it in own)


def _stacked(parts: list[tuple[Any, int]], missing: int) -> Array | None:
    """One kind's rows after another's. A kind that has none gets `missing`."""
    like = next((array_of(tensor) for tensor, _ in parts if tensor is not None), None)
    if like is None:
        return None
    rows = [
        np.full((count, *like.shape[1:]), missing, like.dtype) if it is None else array_of(it)
        for it, count in parts
    ]
    return np.concatenate(rows)


def side_by_side(parts: list[tuple[str, Any, int]]) -> tuple[Array | None, list[dict[str, Any]]]:
    """Each kind's features in columns of its own, so that a matrix has other weights for each.

    A part is a kind's name, features and number of rows. Also returns who owns how many columns.
    """
    blocks = [
        np.zeros((count, 0)) if it is None else np.atleast_2d(array_of(it).T).T
        for _, it, count in parts
    ]
    rows, columns = (np.cumsum([0, *(block.shape[axis] for block in blocks)]) for axis in (0, 1))
    features = np.zeros((rows[-1], columns[-1]), np.float32)
    for at, block in enumerate(blocks):
        features[rows[at] : rows[at + 1], columns[at] : columns[at + 1]] = block
    spans = [
        {"owner": part[0], "width": it.shape[1]} for part, it in zip(parts, blocks, strict=True)
    ]
    return (features if columns[-1] else None), spans
