"""Kinds of vertex, as PyG's `x_dict` and `edge_index_dict` have them.

The engine has one graph. A kind's rows are those that `node_type == kind` chooses, and a
relation's edges those that `edge_type` does. This takes the graph apart for a trace, and `loop.py`
does so for torch.
"""

import functools
import inspect
import itertools
import json
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import Module

from stratum._command import PathLike, execute
from stratum.tracing.edge_count import EdgeCount
from stratum.tracing.refusal import Unsupported
from stratum.tracing.state import names_any

Relation = tuple[str, str, str]

DICTS = ("x_dict", "edge_index_dict", "edge_weight_dict", "edge_attr_dict")
LABELS = ("y", "train_mask", "val_mask", "test_mask")
LABEL_DICTS = tuple(f"{it}_dict" for it in LABELS)
PAIRS = ("edge_label_index", "edge_label_type")
NODE_ID = (
    "and import keeps only one that counts a kind's rows from 0. Put the rows of the table that "
    "it looks up in the vertices' order"
)
_IMPORT = "Import a `HeteroData`, or a table for each kind of vertex and each relation"


def is_made_by_to_hetero(module: Module) -> bool:
    """Such a module takes dictionaries, and calls them `x` and `edge_index`."""
    return isinstance(module, torch.fx.GraphModule) and "to_hetero" in module.code


def describe(module: Module, dataset: PathLike, meta: Mapping[str, Any]) -> dict[str, Any]:
    """What to add to `meta` if the module takes the graph kind by kind. A run records it."""
    names = list(inspect.signature(module.forward).parameters)
    reads_data = names[:1] == ["data"] and names_any(module, {*DICTS})
    if not (reads_data or {*names} & {*DICTS} or is_made_by_to_hetero(module)):
        return {}
    if not (meta.get("has_kinds") or "pairs" in meta):
        return {}
    found = json.loads(execute("describe", dataset, "--kinds"))
    return {"kinds": found} if found["names"] or len(found["spans"]) > 1 else {}


@dataclass(frozen=True)
class Kinds:
    """A graph's kinds, and its relations by `edge_type`."""

    names: list[str]
    sizes: list[int]
    relations: list[Relation]
    # The features of vertices and of edges that each owns.
    columns: dict[str, dict[str, slice]]
    # The kinds that have labels, and those of a pair's head and tail.
    labelled: list[int]
    paired: list[list[int]]
    # The relations that are given weights, and those that hold the pairs in `data`.
    weighted: list[Relation]
    with_pairs: list[Relation]
    # Whether some of those weights may be ones that import filled in.
    may_invent_weights: bool
    # The kinds whose own `node_id` the dataset lacks.
    renumbered: list[str]
    # Whether each kind's vertices follow one another.
    is_in_order: bool
    # Whether each relation has any edges, as far as that is known.
    has_edges: list[bool | None]
    # The sizes on the graph in hand. On a new graph, `sizes` stay those of the module's tables.
    counts: list[int]

    @classmethod
    def of(cls, meta: Mapping[str, Any]) -> "Kinds":
        """Refuses a graph that is not as a `HeteroData` gives it."""
        found, takes = meta["kinds"], "it takes the graph kind by kind"
        names, spans = found["names"], found["spans"]
        sizes = [size for size, _, _ in spans]
        firsts = itertools.accumulate(sizes, initial=0)
        is_in_order = spans == [[n, at, at + n - 1] for n, at in zip(sizes, firsts, strict=False)]
        relations = [_relation(it, names) for it in found["edge_types"]]
        features = {name: found["columns"][name] for name in ("x", "edge_attr")}
        is_owned = all(it["owner"] for each in features.values() for it in each)
        if not (len(names) == len(sizes) and all(sizes) and is_owned and all(relations or [0])):
            raise Unsupported(f"{takes}, and the dataset does not have it so. {_IMPORT}")
        if any(meta.get("preparation", {}).values()) or meta.get("pairs", {}).get("disjoint"):
            raise Unsupported(
                f"{takes}, and import has prepared it as one. Import it without `undirected`, "
                "`normalize_features` and `disjoint_train_ratio`, after PyG's own transforms"
            )
        columns = {name: _owned(each) for name, each in features.items()}
        known, paired = [*filter(None, relations)], found["paired"]
        said = found["columns"].get("weighted")
        weighted = [it for it in known if said is None or "__".join(it) in said]
        return cls(
            *(names, sizes, known, columns, found["labelled"], paired),
            weighted=weighted if meta["weighted"] else [],
            with_pairs=[it for it in known if [[*map(names.index, it[::2])]] == paired],
            may_invent_weights=meta["weighted"] and said is None,
            renumbered=found["columns"].get("renumbered", []),
            is_in_order=is_in_order,
            counts=sizes,
            has_edges=found.get("has_edges", [True] * len(known)),
        )

    @property
    def learned(self) -> list[int]:
        """The kinds whose rows the loss reads."""
        return self.labelled or sorted({kind for pair in self.paired for kind in pair})

    def on(self, meta: Mapping[str, Any]) -> "Kinds":
        """Those of the new graph that `meta` describes, for the same module and task."""
        task = {"labelled": self.labelled, "paired": self.paired}
        return replace(Kinds.of({**meta, "kinds": meta["kinds"] | task}), sizes=self.sizes)

    def ends(self) -> NDArray[np.int64]:
        """The kinds of each relation's sources, and then those of its targets."""
        return np.array([[self.names.index(it[end]) for it in self.relations] for end in (0, 2)])

    def fewer(self, vertices: int) -> list[int]:
        """Sizes for a graph of about so many vertices. Only equal sizes stay equal."""
        share, distinct = max(vertices // len(self.sizes), 2), sorted({*self.sizes})
        return [min(it, share + distinct.index(it)) for it in self.sizes]

    def apart(self, inputs: Mapping[str, Any], absent: tuple[str, ...]) -> dict[str, Any]:
        """The dictionaries, and a `HeteroData` of the same."""
        from torch_geometric.data import HeteroData

        data, node_type = HeteroData(), inputs["node_type"]
        found: dict[str, Any] = {}
        for number, kind in enumerate(self.names):
            is_its = node_type == number
            data[kind].num_nodes = count = EdgeCount(len(node_type[is_its]))
            count.has_any = lambda: True
            count.true = functools.partial(node_type.recorder.tensors.true_count, int(count))
            if kind not in self.renumbered:
                data[kind].node_id = data[kind].n_id = torch.arange(count)
            if kind in self.columns["x"]:
                data[kind].x = _lasting(inputs["x"][is_its][:, self.columns["x"][kind]])
            for name in LABELS if number in self.labelled and "y" in inputs else ():
                found.setdefault(f"{name}_dict", {})[kind] = rows = _lasting(inputs[name][is_its])
                found |= {name: rows} if len(self.labelled) == 1 else {}
                data[kind].update({} if name in absent else {name: rows})
        for number, relation in enumerate(self.relations):
            is_its = inputs["edge_type"] == number
            data[relation].edge_index = _lasting(inputs["edge_index"][:, is_its])
            if relation in self.weighted:
                data[relation].edge_weight = _lasting(inputs["edge_weight"][is_its])
            if columns := self.columns["edge_attr"].get("__".join(relation)):
                data[relation].edge_attr = _lasting(inputs["edge_attr"][is_its][:, columns])
        each = {it: data.collect(it.removesuffix("_dict"), allow_empty=True) for it in DICTS}
        found |= {name: it for name, it in each.items() if it or name == "x_dict"}
        if len(self.paired) == 1:
            found |= (pairs := {it: inputs[it] for it in inputs.keys() & PAIRS})
            for relation in self.with_pairs:
                data[relation].update(pairs)
        return found | {"data": data}

    def together(self, output: Any, node_type: Tensor) -> Any:
        """A row for each vertex, from those of the kinds that are learned. The others get zeros."""
        wanted = self.learned
        if isinstance(output, Mapping):
            rows = {it: output.get(self.names[it]) for it in wanted}
        elif isinstance(output, Tensor) and len(wanted) == 1:
            if output.shape[:1] != node_type[node_type == wanted[0]].shape:
                return output
            rows = {wanted[0]: output}
        else:
            return output
        whole = None
        for kind, its in rows.items():
            if its is None:
                raise Unsupported(f"it returns no rows for {self.names[kind]!r}. Return them too")
            whole = its.new_zeros(len(node_type), *its.shape[1:]) if whole is None else whole
            whole = whole.index_put((node_type == kind,), its)
        return whole


def widened(weights: Mapping[str, Any], owners: Mapping[str, int], sizes: Any) -> dict[str, Any]:
    """The embeddings that kinds own, with a row for every vertex, as the engine's tables have."""
    return {
        name: np.pad(weights[name], ((sum(sizes[:kind]), sum(sizes[kind + 1 :])), (0, 0)))
        for name, kind in owners.items()
    }


def _relation(name: str, kinds: list[str]) -> Relation | None:
    for source, target in itertools.product(kinds, kinds):
        if name.startswith(f"{source}__") and name.endswith(f"__{target}"):
            return source, name[len(source) + 2 : -len(target) - 2], target
    return None


def _owned(spans: list[dict[str, Any]]) -> dict[str, slice]:
    owned: dict[str, slice] = {}
    for span, end in zip(spans, itertools.accumulate(it["width"] for it in spans), strict=True):
        if span["width"]:
            first = owned.get(span["owner"], slice(end - span["width"], end))
            owned[span["owner"]] = slice(first.start, end)
    return owned


def _lasting(x: Any) -> Any:
    """In the user's own loop it outlives a call, as any input does."""
    return x.recorder.given(x.traced)
