"""A method of a trained module that first does to its arguments what import did to the graph."""

import contextvars
import copy
import weakref
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module
from torch.utils._pytree import tree_map

from stratum.dataset import may_have_unlike_repeats
from stratum.errors import BadInputError

# The features; `edge_index` or `adj_t`; anything with a row for each edge; a PyG `Data`.
Role = Literal["x", "graph", "edges", "data"]
# By an argument's name, or by its place among `*args`.
Roles = dict[str | int, Role]
Reverses = Literal["all", "lacking"]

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
class OwnGraph:
    """The run's graph as import left it. It may have a call refused, and never changes a result."""

    edges: int
    columns: int = 0
    """How many numbers import compared an edge with its reverse by: type, weight and features."""
    source: tuple[str, str] = ("", "")
    """The dataset's location and fingerprint."""
    digest: int | None = None
    why_unknown: str = ""
    """If the pairs whose edges import left out could not be read."""

    def require(self, ends: Tensor) -> None:
        """Refuses any other graph, in which the numbers of the run's pairs may mean nothing."""
        if self.why_unknown:
            raise BadInputError(
                "only the run's dataset tells which edges `disjoint_train_ratio` left out: "
                f"{self.why_unknown}. Give the job that dataset, or import it again, and call "
                "`to_pyg()` anew. To leave out none, call `to_pyg(hide_pairs=False)`"
            )
        if ends.shape[1] != self.edges or _digest(ends) != self.digest:
            raise BadInputError(
                "this is not the run's graph, and it has edges between vertices with the numbers "
                "of pairs that `disjoint_train_ratio` hid from the run. Call "
                "`to_pyg(hide_pairs=True)` to leave those out, as for a knock-out in the run's "
                "graph, or `to_pyg(hide_pairs=False)` to keep them, as for another graph"
            )

    def check_reverses(self, columns: int, with_lacking: int, with_all: int) -> None:
        """For a graph that would have so many edges with only the lacking reverses, or with all.

        Import may have compared more `columns` than a call has, and at first it added all.
        """
        if with_lacking != self.edges and (
            with_all == self.edges
            or (columns < self.columns and may_have_unlike_repeats(*self.source))
        ):
            raise BadInputError(
                "most of these edges have a reverse, and the module cannot tell which `undirected` "
                "would add, as that depends on all their types, weights and features. Call "
                '`to_pyg(reverses="all")`, or add the reverses yourself and call '
                '`to_pyg(reverses="lacking")`'
            )


@dataclass(frozen=True)
class Preparation:
    """What import did to a graph that has so many `features`."""

    features: int
    normalize_features: bool = False
    undirected: bool = False
    hidden: Tensor | None = field(default=None, repr=False)
    """The pairs whose edges it left out, as `[2, pairs]`."""
    hide_pairs: bool | None = True
    """Whether those edges are left out. With None, a graph that has some must be the run's."""
    reverses: Reverses | None = None
    """Which edges `undirected` gives a reverse. With None, import's rule decides."""
    own: OwnGraph | None = None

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
        shown, no_loop = torch.ones_like(graph[0], dtype=torch.bool), graph[0] != graph[1]
        if self.hidden is not None and self.hide_pairs is not False:
            shown = ~torch.isin(_unordered(graph), _unordered(self.hidden.to(graph.device)))
        turned = no_loop & self.undirected
        if self.undirected and self.reverses != "all":
            lacking = _lacking_reverses(graph, rows)
            # By import's rule, that is so only if most edges have theirs.
            if self.reverses == "lacking" or 2 * lacking.sum() < no_loop.sum():
                turned = lacking
                if self.own and not self.reverses:
                    counts = (int(shown.sum() + (shown & it).sum()) for it in (lacking, no_loop))
                    self.own.check_reverses(sum(it.shape[1:].numel() for it in rows), *counts)
        turned = turned & shown
        if self.own and self.hide_pairs is None and (self.own.why_unknown or not shown.all()):
            self.own.require(torch.cat([graph[:, shown], graph[:, turned].flip(0)], 1))
        return shown, turned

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


def _digest(ends: Tensor) -> int:
    """Of edges in any order, as `stratum describe --learned-pairs` gives it."""
    keys = (ends[0].long() << 32 | ends[1].long()).cpu().numpy().view(np.uint64)
    for _ in range(2):
        keys = keys * np.uint64(0x9E3779B97F4A7C15)
        keys ^= keys >> np.uint64(32)
    return int(keys.sum())


def _lacking_reverses(graph: Tensor, rows: list[Tensor]) -> Tensor:
    """The edges that have no reverse with the same `rows`."""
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
    return lacking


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
    return [it for it in each if type(it) is Prepared]


def unprepare(module: Module) -> None:
    """Makes the module take its arguments as they come, as a dataset's have been prepared."""
    for method in preparations(module):
        del vars(method.part)[method.name]
        vars(method.part).update({method.name: method.own} if method.own else {})
