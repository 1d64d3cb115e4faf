"""A method of a trained module that first does to its arguments what import did to the graph."""

import contextvars
import copy
import weakref
from dataclasses import dataclass, field, replace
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
_prepared: weakref.WeakValueDictionary[int, Tensor] = weakref.WeakValueDictionary()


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
    why_unknown: str = ""
    """If those pairs could not be read. What may be the run's graph of `vertices` is refused."""
    vertices: int = 0
    typed: bool = False
    """Whether an edge's reverse had to be of its type."""

    def apply(self, given: dict[Any, Any], roles: Roles) -> dict[Any, Any]:
        """Those of the arguments that change."""
        made: dict[Any, Any] = {}
        xs = [it for key, it in given.items() if roles.get(key) == "x" and isinstance(it, Tensor)]
        if self.vertices and xs and not any(self.vertices in it.shape for it in xs):
            return replace(self, vertices=0).apply(given, roles)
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
                made |= self._edges(key, value, rows)
        return made

    def _edges(self, key: Any, graph: Any, rows: dict[Any, Any]) -> dict[Any, Any]:
        if self.undirected and not isinstance(graph, Tensor):
            raise BadInputError(
                "the run's graph is `undirected`: give `edge_index` or `torch.sparse`"
            )
        if not isinstance(graph, Tensor) or (self.hidden is None and not self.undirected):
            return {}
        if graph.layout != torch.strided:
            entries = graph.to_sparse_coo().coalesce()
            made = self._edges("ends", entries.indices(), {"values": entries.values()})
            return made and {key: sparse_matrix(made["ends"], made["values"], len(graph))}
        if graph.numel() and graph.data_ptr() in _prepared:
            return {}
        each = {name: it for name, it in rows.items() if isinstance(it, Tensor) and it.dim()}
        each = {name: it for name, it in each.items() if len(it) == graph.shape[1]}
        kept, turned = self._chosen(graph, list(each.values()))
        if kept.all() and not turned.any():
            return {}
        ends = torch.cat([graph[:, kept], graph[:, turned].flip(0)], 1)
        _prepared[ends.data_ptr()] = ends
        return {key: ends} | {name: torch.cat([it[kept], it[turned]]) for name, it in each.items()}

    def _chosen(self, graph: Tensor, rows: list[Tensor]) -> tuple[Tensor, Tensor]:
        """Which edges are kept, and which get a reverse."""
        every = shown = torch.ones_like(graph[0], dtype=torch.bool)
        if self.hidden is not None:
            shown = ~torch.isin(_unordered(graph), _unordered(self.hidden.to(graph.device)))

        def is_the_runs(turned: Tensor) -> bool:
            return bool(shown.sum() + (shown & turned).sum() == self.edges)

        turned = (graph[0] != graph[1]) & self.undirected
        has_more = bool(len(every) + turned.sum() > self.edges)
        # Import may have known more of the edges than this call does, and once doubled any graph.
        if self.undirected and not is_the_runs(turned):
            turned = _to_reverse(graph, rows)
        if is_the_runs(turned):
            return shown, shown & turned
        if self.why_unknown and has_more and graph.max() < self.vertices:
            raise BadInputError(
                "this may be the run's own graph, and only the run's dataset tells which of its "
                f"edges `disjoint_train_ratio` left out: {self.why_unknown}. Give the job that "
                "dataset, or import it again, and call `to_pyg()` anew"
            )
        # Where import adds only some reverses, those are for under half of the edges.
        lacks_some = len(every) + turned.sum() < self.edges < 1.5 * len(every)
        lacks_types = self.typed and all(it.is_floating_point() for it in rows)
        if self.undirected and lacks_types and lacks_some and graph.max() < self.vertices:
            raise BadInputError(
                "this may be the run's own graph, to which `undirected` added reverses for edges "
                "whose own reverse has another type. The module is not given the types: add the "
                "reverses yourself, or use `predict`"
            )
        return every, turned

    def _normalized(self, x: Any) -> Any:
        if not isinstance(x, Tensor) or x.shape[-1:] != (self.features,):
            return x
        if x.layout != torch.strided:
            entries = x.to_sparse_coo().coalesce()
            places, values = entries.indices(), entries.values()
            if values.dim() > 1:
                return torch.sparse_coo_tensor(places, self._normalized(values), x.shape)
            sums = values.new_zeros(len(x)).index_add(0, places[0], values.abs())[places[0]]
            made = torch.sparse_coo_tensor(places, values / sums.masked_fill(sums == 0, 1), x.shape)
            is_blocked = x.layout in (torch.sparse_bsr, torch.sparse_bsc)
            blocks = x.values().shape[1:] if is_blocked else None
            return made.coalesce().to_sparse(layout=x.layout, blocksize=blocks)
        sums = x.abs().sum(-1, keepdim=True)
        return x / sums.masked_fill(sums == 0, 1)


def _unordered(ends: Tensor) -> Tensor:
    return ends.amin(0).long() << 32 | ends.amax(0).long()


def _to_reverse(graph: Tensor, rows: list[Tensor]) -> Tensor:
    """By import's rule: all edges but loops, or only those that lack a reverse if most have one."""
    no_loop, is_down = graph[0] != graph[1], (graph[0] > graph[1]).long()
    alike = _unordered(graph).unique(return_inverse=True)[1]
    columns = (column for it in rows if it.numel() for column in it.detach().reshape(len(it), -1).T)
    for column in columns:
        bits = column.float().view(torch.int32).long() & 0xFFFFFFFF
        alike = (alike << 32 | bits).unique(return_inverse=True)[1]
    ways = 2 * alike + is_down
    counts, order = ways.bincount(minlength=2 * len(ways)), ways.argsort(stable=True)
    earlier_repeats = order.argsort() - (counts.cumsum(0) - counts)[ways]
    lacking: Tensor = no_loop & (earlier_repeats >= counts[ways ^ 1])
    return lacking if 2 * lacking.sum() < no_loop.sum() else no_loop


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
