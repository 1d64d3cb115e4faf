"""Kinds of vertex, as PyG's `x_dict` and `edge_index_dict` have them.

The engine has one graph. A kind's rows are those that `node_type == kind` chooses, and a
relation's edges those that `edge_type` does. The same code takes the graph apart for a trace and
for torch.
"""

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
from stratum.tracing.refusal import Unsupported
from stratum.tracing.state import names_any

Relation = tuple[str, str, str]

DICTS = ("x_dict", "edge_index_dict", "edge_weight_dict", "edge_attr_dict")
LABELS = ("y", "train_mask", "val_mask", "test_mask")
PAIRS = ("edge_label_index", "edge_label_type")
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
    """A graph's kinds, whose vertices follow one another, and its relations by `edge_type`."""

    names: list[str]
    sizes: list[int]
    relations: list[Relation]
    # The features of vertices and of edges that each owns.
    columns: dict[str, dict[str, slice]]
    # The kinds that have labels, and those of a pair's head and tail.
    labelled: list[int]
    paired: list[list[int]]

    @classmethod
    def of(cls, meta: Mapping[str, Any]) -> "Kinds":
        """Refuses a graph that is not as a `HeteroData` gives it."""
        found, takes = meta["kinds"], "it takes the graph kind by kind"
        names, spans = found["names"], found["spans"]
        sizes = [size for size, _, _ in spans]
        firsts = itertools.accumulate(sizes, initial=0)
        is_in_order = spans == [[n, at, at + n - 1] for n, at in zip(sizes, firsts, strict=False)]
        relations = [_relation(it, names) for it in found["edge_types"]]
        is_owned = all(it["owner"] for each in found["columns"].values() for it in each)
        if not (len(names) == len(sizes) and is_in_order and is_owned and all(relations or [0])):
            raise Unsupported(f"{takes}, and the dataset does not have it so. {_IMPORT}")
        if any(meta.get("preparation", {}).values()) or meta.get("pairs", {}).get("disjoint"):
            raise Unsupported(
                f"{takes}, and import has prepared it as one. Import it without `undirected`, "
                "`normalize_features` and `disjoint_train_ratio`, after PyG's own transforms"
            )
        columns = {name: _owned(each) for name, each in found["columns"].items()}
        return cls(
            names, sizes, [*filter(None, relations)], columns, found["labelled"], found["paired"]
        )

    def on(self, meta: Mapping[str, Any]) -> "Kinds":
        """Those of the new graph that `meta` describes, for the same module and task."""
        return replace(Kinds.of(meta), sizes=self.sizes, labelled=self.labelled, paired=self.paired)

    def ends(self) -> NDArray[np.int64]:
        """The kinds of each relation's sources, and then those of its targets."""
        return np.array([[self.names.index(it[end]) for it in self.relations] for end in (0, 2)])

    def fewer(self, vertices: int) -> list[int]:
        """Sizes for a graph of about so many vertices. Only equal sizes stay equal."""
        share, distinct = max(vertices // len(self.sizes), 2), sorted({*self.sizes})
        return [share + distinct.index(it) for it in self.sizes]

    def apart(self, inputs: Mapping[str, Any], absent: tuple[str, ...]) -> dict[str, Any]:
        """The dictionaries, and a `HeteroData` of the same."""
        from torch_geometric.data import HeteroData

        data, node_type = HeteroData(), inputs["node_type"]

        def within(ends: Tensor, kinds: Any) -> Tensor:
            """Each kind numbers its own vertices. A trace knows only which end a number is of."""
            if hasattr(ends, "traced"):
                return ends
            return ends - (node_type < torch.tensor(kinds)[:, None]).sum(1, keepdim=True)

        for number, kind in enumerate(self.names):
            is_its = node_type == number
            data[kind].num_nodes = count = len(node_type[is_its])
            data[kind].node_id = data[kind].n_id = torch.arange(count)
            if kind in self.columns["x"]:
                data[kind].x = _lasting(inputs["x"][is_its][:, self.columns["x"][kind]])
            for name in (inputs.keys() & LABELS) - {*absent} if number in self.labelled else ():
                data[kind][name] = _lasting(inputs[name][is_its])
        for number, (relation, kinds) in enumerate(zip(self.relations, self.ends().T, strict=True)):
            is_its = inputs["edge_type"] == number
            data[relation].edge_index = _lasting(within(inputs["edge_index"][:, is_its], kinds))
            if "edge_weight" in inputs:
                data[relation].edge_weight = _lasting(inputs["edge_weight"][is_its])
            if columns := self.columns["edge_attr"].get("__".join(relation)):
                data[relation].edge_attr = _lasting(inputs["edge_attr"][is_its][:, columns])
        found = {it: data.collect(it.removesuffix("_dict"), allow_empty=True) for it in DICTS}
        found = {name: it for name, it in found.items() if it or name == "x_dict"}
        if "edge_label_index" in inputs and len(self.paired) == 1:
            pairs = {it: inputs[it] for it in inputs.keys() & PAIRS}
            pairs["edge_label_index"] = within(pairs["edge_label_index"], self.paired[0])
            for relation, kinds in zip(self.relations, self.ends().T, strict=True):
                data[relation].update(pairs if [*kinds] == self.paired[0] else {})
            found |= pairs
        return found | {"data": data}

    def together(self, output: Any, node_type: Tensor) -> Any:
        """A row for each vertex, from those of the kinds that are learned. The others get zeros."""
        wanted = self.labelled or sorted({kind for pair in self.paired for kind in pair})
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
    return x.recorder.given(x.traced) if hasattr(x, "traced") else x
