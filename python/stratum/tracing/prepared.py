"""A method of a trained module that first does to its arguments what import did to the graph."""

import contextvars
import copy
import weakref
from dataclasses import dataclass, field
from typing import Any, Literal

import torch
from torch import Tensor
from torch.nn import Module
from torch.utils._pytree import tree_map

from stratum.errors import BadInputError

# The features; `edge_index` or `adj_t`; anything with a row for each edge; a PyG `Data`.
Role = Literal["x", "graph", "edges", "data"]
# By an argument's name, or by its place among `*args`.
Roles = dict[str | int, Role]

# Those of import's options that are repeated on any graph.
OPTIONS = ("normalize_features", "undirected")

USUAL_ROLES: Roles = {
    "x": "x",
    "edge_index": "graph",
    "adj_t": "graph",
    "edge_weight": "edges",
    "edge_type": "edges",
    "edge_attr": "edges",
    "data": "data",
}

# Only the outermost such call prepares. `checkpoint` repeats an inner one by itself, later.
_is_inside = contextvars.ContextVar("is_inside", default=False)
_doubled: weakref.WeakValueDictionary[int, Tensor] = weakref.WeakValueDictionary()


@dataclass(frozen=True)
class Preparation:
    """What import did to a graph that has so many `features`."""

    features: int
    normalize_features: bool = False
    undirected: bool = False
    hidden: Tensor | None = field(default=None, repr=False)
    """The pairs whose edges it left out, as `[2, pairs]`."""
    edges: int = 0
    """How many edges that left. It tells the run's own graph from any other."""

    def apply(self, given: dict[Any, Any], roles: Roles) -> dict[Any, Any]:
        """Those of the arguments that change."""
        made: dict[Any, Any] = {}
        for key, value in given.items():
            role = None if value is None else roles.get(key)
            if role == "data" and hasattr(value, "to_dict"):
                made[key] = copy.copy(value)
                for name, it in self.apply(value.to_dict(), USUAL_ROLES).items():
                    made[key][name] = it
            elif role == "x" and self.normalize_features:
                made[key] = tree_map(self._normalized, value)
            elif role == "graph":
                rows = {name: it for name, it in given.items() if roles.get(name) == "edges"}
                made |= self._without_hidden(key, value, rows)
                if self.undirected:
                    rows = {name: made.get(name, it) for name, it in rows.items()}
                    made |= _both_ways(key, made.get(key, value), rows)
        return made

    def _without_hidden(self, key: Any, graph: Any, rows: dict[Any, Any]) -> dict[Any, Any]:
        if self.hidden is None or not isinstance(graph, Tensor):
            return {}
        if graph.layout != torch.strided:
            entries = graph.to_sparse_coo().coalesce()
            left = self._without_hidden("ends", entries.indices(), {"values": entries.values()})
            return left and {key: sparse_matrix(left["ends"], left["values"], len(graph))}
        ends = (it.to(graph.device).long() for it in (graph, self.hidden))
        kept = ~torch.isin(*(it.amin(0) << 32 | it.amax(0) for it in ends))
        reverses = kept & (graph[0] != graph[1]) & self.undirected
        if kept.all() or kept.sum() + reverses.sum() != self.edges:
            return {}
        each = {name: it for name, it in rows.items() if isinstance(it, Tensor) and it.dim()}
        each = {name: it[kept] for name, it in each.items() if len(it) == len(kept)}
        return {key: graph[:, kept]} | each

    def _normalized(self, x: Any) -> Any:
        if not isinstance(x, Tensor) or x.shape[-1:] != (self.features,):
            return x
        sums = x.abs().sum(-1, keepdim=True)
        return x / sums.masked_fill(sums == 0, 1)


def _both_ways(key: Any, graph: Any, rows: dict[Any, Any]) -> dict[Any, Any]:
    if not isinstance(graph, Tensor):
        raise BadInputError("the run's graph is `undirected`: give `edge_index` or `torch.sparse`")
    if graph.layout != torch.strided:
        entries = graph.to_sparse_coo().coalesce()
        both = _both_ways("ends", entries.indices(), {"values": entries.values()})
        return {key: sparse_matrix(both["ends"], both["values"], len(graph))}
    if graph.numel() and graph.data_ptr() in _doubled:
        return {}
    no_loop = graph[0] != graph[1]
    made = {key: torch.cat([graph, graph[:, no_loop].flip(0)], 1)}
    _doubled[made[key].data_ptr()] = made[key]
    each = {name: it for name, it in rows.items() if isinstance(it, Tensor) and it.dim()}
    return made | {
        name: torch.cat([it, it[no_loop]]) for name, it in each.items() if len(it) == len(no_loop)
    }


def sparse_matrix(places: Tensor, values: Tensor, size: int) -> Tensor:
    """A square matrix in which entries that share a place stay apart, as repeated edges do."""
    order = (places[0] * size + places[1]).argsort(stable=True)
    rows, columns = places[:, order]
    starts = torch.searchsorted(rows, torch.arange(size + 1, device=rows.device))
    return torch.sparse_csr_tensor(starts, columns, values[order], (size, size))


@dataclass(eq=False)
class Prepared:
    """Stands in an attribute of `part`, before the method of that `name`."""

    part: Module = field(repr=False)
    name: str
    preparation: Preparation
    roles: Roles
    positional_names: list[str]
    # What the attribute held before, if the method is not the class's.
    own: Any

    @property
    def __wrapped__(self) -> Any:
        return self.own or getattr(type(self.part), self.name).__get__(self.part)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        if _is_inside.get():
            return self.__wrapped__(*args, **kwargs)
        keys: list[Any] = [*self.positional_names, *range(len(args))][: len(args)]
        given = dict(zip(keys, args, strict=True)) | kwargs
        given |= self.preparation.apply(given, self.roles)
        token = _is_inside.set(True)
        try:
            return self.__wrapped__(*map(given.get, keys), **{it: given[it] for it in kwargs})
        finally:
            _is_inside.reset(token)


def preparations(module: Module) -> list[Prepared]:
    """Those anywhere in the module."""
    each = (it for part in module.modules() for it in vars(part).values())
    return [it for it in each if isinstance(it, Prepared)]


def unprepare(module: Module) -> None:
    """Makes the module take its arguments as they come, as a dataset's have been prepared."""
    for method in preparations(module):
        del vars(method.part)[method.name]
        vars(method.part).update({method.name: method.own} if method.own else {})
