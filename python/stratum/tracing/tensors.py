"""What is known of a tensor during a trace, and the few things that can be done to one."""

import contextlib
import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import torch

from stratum.tracing.both_ends import BothEnds
from stratum.tracing.edge_formulas import NeedsBothEnds
from stratum.tracing.editions import Edition
from stratum.tracing.messages import Arrangement, Content, EdgeSet, Ends, Mask, Messages, Types
from stratum.tracing.operations import (
    EXCHANGES,
    MOST_COLUMNS,
    MOST_PIECES,
    Columns,
    Operations,
    Value,
    broadcast,
    common_shape,
    compact,
)
from stratum.tracing.refusal import Unsupported
from stratum.tracing.type_tables import looked_up

Shape = tuple[int, ...]
Parts = tuple[tuple[EdgeSet, Content], ...]

MIXES_ROWS = (
    "it picks, reorders or mixes vertices or edges. Other vertices are reached along `edge_index`, "
    "by a mask, or all at once by `mean(0)`; "
    "the dataset's masks choose which vertices are trained on"
)
_OWN_ROWS = (
    "it uses a tensor of its own with a row for each vertex or edge, such as features or a graph "
    "that it keeps. Put such data into the dataset, or learn it as a `torch.nn.Embedding`"
)


@dataclass(frozen=True, eq=False)
class Traced:
    """A tensor. `axis` is its dimension of vertices or edges, if it has one.

    Rows of edges have `parts`, one for each set of edges that was concatenated. Any other tensor
    has `columns`. Both have the tensor's shape with 1 at `axis`.
    """

    shape: Shape
    dtype: torch.dtype
    axis: int | None
    content: Columns | Parts

    @property
    def on_edges(self) -> bool:
        return isinstance(self.content, tuple)

    @property
    def are_numbers(self) -> bool:
        """Whether it lists all vertices in order, or some, as `arange` and `nonzero` do."""
        parts = self.parts if self.on_edges and len(self.shape) == 1 else ()
        return [(edges.loops, type(it)) for edges, it in parts] == [("added", Ends)]

    @property
    def columns(self) -> Columns:
        if isinstance(self.content, tuple):
            raise Unsupported(MIXES_ROWS)
        return self.content

    @property
    def parts(self) -> Parts:
        if not isinstance(self.content, tuple):
            raise Unsupported(MIXES_ROWS)
        return self.content

    def arranged(self, arrange: Arrangement, axis: int | None) -> "Traced":
        """Rearranges every row alike. The vertices or edges end up along `axis`."""
        shape = list(arrange(np.broadcast_to(np.int64(0), row_shape(self.shape, self.axis))).shape)
        if axis is not None and self.axis is not None:
            shape[axis] = self.shape[self.axis]
        if isinstance(self.content, tuple):
            parts = tuple((edges, content.arranged(arrange)) for edges, content in self.content)
            return Traced(tuple(shape), self.dtype, axis, parts)
        return Traced(tuple(shape), self.dtype, axis, np.asarray(arrange(self.content)))

    def along(self, dim: int) -> int:
        """A dimension within a row, counted from 0."""
        if not -max(len(self.shape), 1) <= dim < max(len(self.shape), 1):
            raise IndexError(f"dimension {dim} is out of range for the shape {list(self.shape)}")
        if dim % max(len(self.shape), 1) == self.axis:
            raise Unsupported(MIXES_ROWS)
        return dim % max(len(self.shape), 1)


def row_shape(shape: Sequence[int], axis: int | None) -> Shape:
    return tuple(1 if dim == axis else size for dim, size in enumerate(shape))


def _only_scales(value: Value) -> bool:
    return value.kind in ("combine", "slice", "spread", "detach") and len(value.inputs) == 1


def _has_a_pole(value: Value) -> bool:
    """Whether it is infinite where a sum over edges is empty, as that sum's reciprocal is."""
    while _only_scales(value):
        (value,) = value.inputs
    power = value.argument.get("power", 0) if isinstance(value.argument, dict) else 0
    is_pole = value.kind == "map" and (
        power < 0 or value.argument in ("reciprocal", "rsqrt", "log")
    )
    if not is_pole:
        return False
    (value,) = value.inputs
    while _only_scales(value) or value.kind == "multiply" or value.argument == "sqrt":
        value = value.inputs[0]
    return value.kind in EXCHANGES


class Tensors:
    """Does to traced tensors what torch does to real ones, on a graph of a given size."""

    def __init__(self, operations: Operations, vertices: int, edges: int, spacing: int = 0) -> None:
        self.ops, self.messages, self.vertices = operations, Messages(operations), vertices
        self.both_ends = BothEnds(self.messages)
        # The sets of edges that were joined, by their number.
        self._joined: dict[int, list[EdgeSet]] = {}
        self._lengths = {EdgeSet("added"): vertices, EdgeSet(): edges}
        # Some vertices are known by their made-up number. Their rows are computed for all vertices,
        # and mean something only where their mask is true.
        self._masks: dict[int, Columns] = {}
        self._kinds: dict[int, int] = {}
        # If the graph is taken kind by kind, the kinds at the ends of each relation and of a pair.
        self.relations: list[list[int]] = []
        self.paired: list[list[int]] = []
        # Which relations have edges, how large the kinds are, and whether the user's code asks.
        self.has_edges: list[bool | None] = []
        self.kind_counts: list[int] = []
        self.asks_for_counts = False
        self._spacing = 2 * vertices + 1 + spacing
        # For each value, how many rows the tensors have that it was computed for.
        self.counts: dict[Value, set[int]] = {}

    @functools.cached_property
    def pairs(self) -> int:
        """The made-up number of pairs that are scored."""
        return 2 * self.vertices + self._lengths[EdgeSet()]

    def some(self, mask: Traced) -> int:
        """The made-up number of the vertices that a `mask` of one dimension chooses."""
        if not self.is_of_vertices(mask.shape[0]):
            raise Unsupported(MIXES_ROWS)
        chosen = self.ops.multiply(self.row(mask, mask.shape, 0), self.mask_of(mask.shape[0]))
        known = (count for count, it in self._masks.items() if it == chosen[0])
        count = next(known, 0) or self.length(EdgeSet("added", ~len(self._masks)))
        self._masks[count] = chosen.reshape(())
        return count

    def kind(self, kind: int) -> int:
        """The same for a kind, which has one number in all calls."""
        mask = self.ops.binary("equal", self.ops.source("kind"), self.ops.constant(kind))
        if kind not in self._kinds:
            self._kinds[kind] = self.some(Traced((self.vertices,), torch.bool, 0, mask[None]))
        self._masks[self._kinds[kind]] = mask
        return self._kinds[kind]

    def has_any(self, count: int) -> bool | None:
        """Whether the kind or the relation that has this made-up number is not empty."""
        for number, has_edges in enumerate(self.has_edges):
            if self._lengths.get(EdgeSet(edge_type=number)) == count:
                self.asks_for_counts = True
                return has_edges
        return count in self._kinds.values() or None

    def true_count(self, count: int) -> int | None:
        """How many vertices the kind has that has this made-up number."""
        found = [it for kind, it in enumerate(self.kind_counts) if self._kinds.get(kind) == count]
        self.asks_for_counts = True
        return found[0] if found else None

    def note_rows(self, result: Traced) -> None:
        """Says that all which was recorded lately was computed for the vertices of `result`."""
        if result.axis is not None and not result.on_edges:
            for value in self.ops.touched:
                self.counts.setdefault(value, set()).add(result.shape[result.axis])

    def is_of_vertices(self, size: int) -> bool:
        """Whether so many are all vertices, or some."""
        return size == self.vertices or size in self._masks

    def mask_of(self, count: int) -> Columns:
        """1 for the vertices that are so many."""
        return self._masks[count] if count in self._masks else self.ops.constant(1)

    def numbers_of(self, count: int, dtype: torch.dtype = torch.int64) -> Traced:
        """Each of those vertices' numbers, which is an end of a new loop."""
        loops = next(it for it, length in self._lengths.items() if length == count)
        return self.of_edges(((loops, Ends(np.zeros(1, np.int64))),), (1,), 0, dtype)

    def with_rows(self, x: Traced) -> Traced:
        """`x` with an `axis`, if it has none and is as long as some vertices or edges are many."""
        for axis, size in enumerate(x.shape if x.axis is None else ()):
            if self.is_of_vertices(size):
                return replace(x, axis=axis, content=self.row(x, x.shape, axis))
            if sets := self._joined.get(size):
                parts = zip(sets, self._contents(x, sets, x.shape, axis), strict=True)
                return replace(x, axis=axis, content=tuple(parts))
        return x

    def resized(self, x: Traced, dim: int, count: int) -> Traced:
        """The same rows, as those of the vertices that are so many."""
        if x.axis not in (dim, None) or not self.is_of_vertices(x.shape[dim]):
            raise Unsupported(MIXES_ROWS)
        shape = (*x.shape[:dim], count, *x.shape[dim + 1 :])
        return Traced(shape, x.dtype, dim, self.row(x, x.shape, dim))

    def is_one_graph(self, index: Traced) -> bool:
        """Whether it is a `batch` that puts all vertices in graph 0, as PyG's norms make up."""
        is_fixed = index.axis is None and index.dtype != torch.bool
        is_long = any(map(self.is_of_vertices, index.shape))
        return is_fixed and is_long and self.ops.number(index.columns) == 0

    def _are_at(self, count: int, ends: Sequence[tuple[EdgeSet, int]]) -> bool:
        """Whether those ends of edges are among the vertices that are so many."""

        def among(edges: EdgeSet, end: int) -> int:
            if edges.loops == "added":
                return self.length(edges)
            if self.relations and edges.edge_type is not None:
                return self._kinds[self.relations[edges.edge_type][end]]
            return self.vertices

        return all(count == among(*it) for it in ends)

    def at_pairs(self, x: Traced, dim: int, end: int) -> Traced:
        """The rows of `x` at one end of each pair."""
        if x.shape[dim] != (self._kinds[self.paired[0][end]] if self.paired else self.vertices):
            raise Unsupported(MIXES_ROWS)
        x = self.resized(x, dim, self.pairs)
        row = self.ops.each(lambda it: self.ops.record("pair_end", end, [it]), x.columns)
        return replace(x, content=row)

    def length(self, edges: EdgeSet) -> int:
        """How many edges a set has. For some of the graph's edges, the number is made up."""
        return self._lengths.setdefault(edges, max(self._lengths.values()) + self._spacing)

    def is_long(self, size: int) -> bool:
        """Whether a dimension of this size may be one of vertices or edges."""
        is_known = size in self._lengths.values() or size in self._joined
        return size > 0 and (is_known or size > max(self._lengths.values()))

    def of_edges(self, parts: Parts, shape: Sequence[int], axis: int, dtype: torch.dtype) -> Traced:
        length = sum(self.length(edges) for edges, _ in parts)
        self._joined[length] = [edges for edges, _ in parts]
        return Traced((*shape[:axis], length, *shape[axis + 1 :]), dtype, axis, parts)

    def filled(self, shape: Sequence[int], number: float, dtype: torch.dtype) -> Traced:
        if not dtype.is_floating_point:
            number = bool(number) if dtype == torch.bool else int(number)
        return Traced(tuple(shape), dtype, None, np.broadcast_to(self.ops.constant(number), shape))

    def lift(self, x: Any) -> Traced:
        """A number or a real tensor, as a constant."""
        if isinstance(x, Traced):
            return x
        if not isinstance(x, torch.Tensor):
            return self.filled((), x, torch.tensor(x).dtype)
        if x.layout != torch.strided or not 0 < x.numel() <= MOST_COLUMNS:
            raise Unsupported(_OWN_ROWS)
        return Traced(tuple(x.shape), x.dtype, None, self.ops.constant(x.double().cpu().numpy()))

    def row(self, x: Traced, shape: Shape, axis: int | None) -> Columns:
        """One row of `x`, once that is broadcast to `shape`."""
        if x.axis is not None or axis is None:
            return broadcast(x.columns, row_shape(shape, axis))
        small = compact(np.broadcast_to(x.columns, shape))
        if small.shape[axis] > 1:
            raise Unsupported(_OWN_ROWS)
        return np.broadcast_to(small, row_shape(shape, axis))

    def _contents(
        self, x: Traced, sets: Sequence[EdgeSet], shape: Shape, axis: int
    ) -> list[Content]:
        """What `x` holds on each of the sets, once it is broadcast to `shape`."""
        if x.axis is None or (not x.on_edges and [it.loops for it in sets] == ["added"]):
            return [self.messages.gathered(self.row(x, shape, axis))] * len(sets)
        if [edges for edges, _ in x.parts] != list(sets):
            raise Unsupported("it combines rows of different sets of edges")
        spread = functools.partial(np.broadcast_to, shape=row_shape(shape, axis))
        return [content.arranged(spread) for _, content in x.parts]

    def each(
        self,
        function: Callable[..., Columns],
        operands: Sequence[Any],
        dtype: torch.dtype,
        on_both_ends: Callable[..., Content] | None = None,
    ) -> Traced:
        """An entry-wise `function`. On edges it is computed at the one end that it depends on."""
        tensors = [self.lift(operand) for operand in operands]
        shape = common_shape(tensors)
        axes = {x.axis + len(shape) - len(x.shape) for x in tensors if x.axis is not None}
        if len(axes) > 1:
            raise Unsupported(MIXES_ROWS)
        axis = axes.pop() if axes else None
        edges = next((x for x in tensors if x.on_edges), None)
        if edges is None or axis is None:
            return Traced(
                shape, dtype, axis, function(*(self.row(x, shape, axis) for x in tensors))
            )

        def apply(*contents: Content) -> Content:
            for end in (0, 1):
                rows = [self.messages.at_end(content, end) for content in contents]
                if all(row is not None for row in rows):
                    return self.messages.gathered(function(*rows), end)
            return (on_both_ends or self.messages.refuse)(*contents)

        sets = [each for each, _ in edges.parts]
        contents = map(
            functools.partial(self._tried, apply),
            sets,
            *(self._contents(x, sets, shape, axis) for x in tensors),
        )
        return Traced(shape, dtype, axis, tuple(zip(sets, contents, strict=True)))

    def _tried(self, step: Callable[..., Content], edges: EdgeSet, *contents: Content) -> Content:
        """In the form that the contents have, or else edge by edge."""
        with contextlib.suppress(NeedsBothEnds):
            return step(*contents)
        return step(*(self.both_ends.flattened(it, edges) for it in contents))

    def tamed(self, x: Traced) -> Traced:
        """`x`, with 1 in the place of what no edge reads.

        A function of an edge's end is computed for every vertex. Where a vertex has no such edge,
        an infinite result, as of dividing by its degree, would turn its empty sum into NaN. So is
        a function of some vertices' rows, and the others' would spoil the weights' gradients.
        """
        if not x.on_edges and x.axis is not None and x.shape[x.axis] in self._masks:
            mask = self._masks[x.shape[x.axis]]
            return replace(x, content=self.ops.where(mask, x.columns, self.ops.constant(1)))
        if not x.on_edges or any(edges.loops == "added" for edges, _ in x.parts):
            return x

        def tame(edges: EdgeSet, content: Content) -> Content:
            for end in (0, 1):
                row = self.messages.at_end(content, end)
                if row is not None and self.ops.by_vertex(row) and not self.ops.by_edge(row):
                    row = self.ops.where(
                        self.both_ends.count(edges, end), row, self.ops.constant(1)
                    )
                    self.messages.tamed.update(self.ops.owners(row))
                    return self.messages.gathered(row, end)
            return content

        return replace(x, content=tuple((edges, tame(edges, it)) for edges, it in x.parts))

    def only_where_kept(self, x: Traced) -> Traced:
        """The same for what is computed edge by edge, which is also done on edges left out."""
        if not x.on_edges:
            return x
        return replace(x, content=tuple((at, self.both_ends.tamed(it, at)) for at, it in x.parts))

    def detach(self, x: Traced) -> Traced:
        if x.on_edges:
            return replace(x, content=tuple((at, self.messages.detach(it)) for at, it in x.parts))
        return replace(x, content=self.ops.detach(x.columns))

    def linear(self, x: Traced, function: Arrangement, dim: int, size: int) -> Traced:
        """A linear `function` of each row, which mixes the entries along `dim` into `size`."""
        shape = (*x.shape[:dim], size, *x.shape[dim + 1 :])
        if x.on_edges:
            step = functools.partial(self.messages.linear, function=function, dim=dim)
            parts = tuple((at, self._tried(step, at, it)) for at, it in x.parts)
            return Traced(shape, x.dtype, x.axis, parts)
        return Traced(shape, x.dtype, x.axis, function(x.columns))

    def matmul(self, x: Traced, matrices: Traced) -> Traced:
        """`x @ matrices`, which have as many dimensions as each other, and at least two."""
        if x.shape[-1] != matrices.shape[-2]:
            shapes = f"{list(x.shape)} and {list(matrices.shape)}"
            raise RuntimeError(f"the shapes {shapes} cannot be multiplied")
        dim, size = x.along(-1), matrices.shape[-1]
        if x.axis is None and x.shape[-2] > 1 and self._is_axis([x], dim - 1):
            # Rows that are all alike, as of a recurrent cell's first state, are multiplied once.
            one = self.matmul(x.arranged(lambda it: it[..., :1, :], None), matrices)
            return one.arranged(lambda it: np.broadcast_to(it, (*x.shape[:dim], size)), None)
        if x.axis is not None and x.axis < dim - 1 and matrices.shape[x.axis] > 1:
            raise Unsupported(_OWN_ROWS)
        count = None if x.axis is None or x.on_edges else x.shape[x.axis]
        kind = next((kind for kind, it in self._kinds.items() if it == count), None)

        def product(rows: Columns) -> Columns:
            outer = rows.shape[:-1]
            if math.prod(outer) > MOST_PIECES:
                raise Unsupported(_OWN_ROWS)
            weights = np.broadcast_to(matrices.columns, (*outer[:-1], *matrices.shape[-2:]))
            products = [self.ops.product(rows[at], weights[at[:-1]]) for at in np.ndindex(outer)]
            for value in (value for it in products for value in self.ops.owners(it) if self._kinds):
                self.ops.kinds[value] = kind if self.ops.kinds.get(value, kind) == kind else None
            return np.reshape(products, (*outer, size))

        return self.linear(x, product, dim, size)

    def concatenate(self, tensors: Sequence[Traced], dim: int, dtype: torch.dtype) -> Traced:
        first, axes = tensors[0].shape, {x.axis for x in tensors} - {None}
        dim %= len(first)
        if len(axes) > 1 or len({row_shape(x.shape, dim) for x in tensors}) > 1:
            raise RuntimeError(f"the shapes {[list(x.shape) for x in tensors]} cannot be joined")
        shape = (*first[:dim], sum(x.shape[dim] for x in tensors), *first[dim + 1 :])
        axis = (
            axes.pop()
            if axes
            else next((at for at in range(len(first)) if self._is_axis(tensors, at)), None)
        )
        if axis == dim:
            return self._join_edges(tensors, dim, dtype)
        edges = next((x for x in tensors if x.on_edges), None)
        if edges is None or axis is None:
            rows = np.concatenate([self.row(x, x.shape, axis) for x in tensors], dim)
            has_axis = any(x.axis is not None for x in tensors)
            if has_axis:
                return Traced(shape, dtype, axis, rows)
            return Traced(shape, dtype, None, np.broadcast_to(rows, shape))
        sets = [each for each, _ in edges.parts]
        join = functools.partial(self._tried, lambda *it: self.messages.concatenate(it, dim))
        joined = map(join, sets, *(self._contents(x, sets, x.shape, axis) for x in tensors))
        return Traced(shape, dtype, axis, tuple(zip(sets, joined, strict=True)))

    def _is_axis(self, constants: Sequence[Traced], dim: int) -> bool:
        """Whether tensors that have no `axis` are the same all along a long dimension."""
        return all(self.is_long(x.shape[dim]) and not x.columns.strides[dim] for x in constants)

    def _join_edges(self, tensors: Sequence[Traced], axis: int, dtype: torch.dtype) -> Traced:
        parts: list[tuple[EdgeSet, Content]] = []
        for x in tensors:
            sets = [edges for edges, length in self._lengths.items() if length == x.shape[axis]]
            if not x.on_edges and not sets:
                raise Unsupported(MIXES_ROWS)
            row = None if x.on_edges else self.row(x, x.shape, axis)
            parts += x.parts if row is None else [(sets[0], self.messages.gathered(row))]
        # A loop's ends are one vertex, so they can be named as the edges before them have theirs.
        for at, (edges, content) in enumerate(parts):
            if (
                edges.loops == "added"
                and isinstance(content, Ends)
                and isinstance(parts[0][1], Ends)
            ):
                parts[at] = edges, parts[0][1]
        return self.of_edges(tuple(parts), tensors[0].shape, axis, dtype)

    def _ends(self, index: Traced) -> list[tuple[EdgeSet, int]]:
        ends = [(at, it.end()) for at, it in index.parts if isinstance(it, Ends)]
        if len(ends) < len(index.parts):
            raise Unsupported(
                "it indexes by something other than an end of `edge_index`, or `edge_type` itself"
            )
        return ends

    def gather(self, x: Traced, dim: int, index: Traced) -> Traced:
        """`x.index_select(dim, index)`, for one end of some edges, or for their types."""
        if index.parts and all(isinstance(it, Types) for _, it in index.parts):
            return self._look_up(x, dim, index)
        ends = self._ends(index)
        if (
            x.axis not in (dim, None)
            or not self._are_at(x.shape[dim], ends)
            or len(index.shape) > 1
        ):
            raise Unsupported(MIXES_ROWS)
        row = self.row(x, x.shape, dim)
        parts = tuple((edges, self.messages.gathered(row, end)) for edges, end in ends)
        gathered = self.of_edges(parts, x.shape, dim, x.dtype)
        owners = self.ops.owners(row) if self.ops.edition >= Edition.TAMES_POLES else []
        may_be_infinite = compact(row).size == 1 or any(map(_has_a_pole, owners))
        return self.tamed(gathered) if may_be_infinite else gathered

    def _look_up(self, x: Traced, dim: int, index: Traced) -> Traced:
        if x.axis is not None:
            raise Unsupported(MIXES_ROWS)
        table, *others = self.ops.owners(x.columns)
        rows, first = x.shape[dim], x.columns.take([0], dim)
        width = table.width // rows
        steps = width * np.arange(rows).reshape([-1] + [1] * (len(x.shape) - dim - 1))
        is_table = table.kind == "parameter" and not others and not table.width % rows
        if is_table and np.array_equal(x.columns, first + steps):
            row = self.ops.record("table", table.argument, [], width).columns[
                first - table.first_column
            ]
        elif (made := looked_up(self.ops, np.moveaxis(x.columns, dim, 0), "table")) is not None:
            row = np.moveaxis(made, 0, dim)
        else:
            raise Unsupported(
                "it looks `edge_type` up in a table whose rows are not computed alike from a "
                "parameter's or a buffer's. Look it up first and compute afterwards, as in "
                "`self.relations[edge_type] @ weight`"
            )
        content = self.messages.gathered(row)
        return self.of_edges(tuple((at, content) for at, _ in index.parts), x.shape, dim, x.dtype)

    def by_pair_type(self, x: Traced) -> Traced | None:
        """The row of `x` that each pair's type chooses, if its rows are computed alike."""
        row = looked_up(self.ops, x.columns, "pair_table")
        return None if row is None else Traced((self.pairs, *x.shape[1:]), x.dtype, 0, row)

    def numbered(self, x: Any) -> Any:
        """`edge_type` as a number to compute with. Anything else is left as it is."""
        if not (isinstance(x, Traced) and x.on_edges):
            return x
        shape = row_shape(x.shape, x.axis)
        number = self.messages.gathered(np.broadcast_to(self.messages.of_edge("type"), shape))
        parts = tuple((at, number if isinstance(it, Types) else it) for at, it in x.parts)
        return replace(x, content=parts)

    def choose(self, x: Traced, dim: int, mask: Traced) -> Traced:
        """The edges of `x` on which `mask` is true."""
        sets = [edges for edges, _ in mask.parts]
        if x.axis not in (dim, None) or mask.shape != (x.shape[dim],):
            raise Unsupported(MIXES_ROWS)
        parts = []
        for (edges, chosen), content in zip(
            mask.parts, self._contents(x, sets, x.shape, dim), strict=True
        ):
            if not isinstance(chosen, Mask):
                some = self.both_ends.chosen(edges, chosen)
                parts.append((some, self.both_ends.tamed(content, some, if_mapped=True)))
            elif within := chosen.within(edges):
                parts.append((within, content))
        return self.of_edges(tuple(parts), x.shape, dim, x.dtype)

    def overwritten(self, x: Traced, mask: Traced, rows: Traced) -> Traced:
        """`x` with `rows` on the edges where `mask` is true, which must be whole sets."""
        sets = [edges for edges, _ in mask.parts]
        chosen = [edges for edges, _ in self.choose(x, 0, mask).parts]
        if not {*chosen} <= {*sets}:
            raise Unsupported("it writes to some edges' rows. Use `torch.where`")
        shape = (sum(map(self.length, chosen)), *x.shape[1:])
        new = iter(self._contents(rows, chosen, shape, 0))
        old = zip(sets, self._contents(x, sets, x.shape, 0), strict=True)
        parts = tuple((edges, next(new) if edges in chosen else it) for edges, it in old)
        return Traced(x.shape, x.dtype, 0, parts)

    def scatter(self, into: Traced, dim: int, index: Traced, rows: Traced, how: str) -> Traced:
        """Adds the `sum` of edges' rows to `into`, or writes their `max` over it."""
        ends, dim = self._ends(index), dim % len(into.shape)
        fits = (
            row_shape(into.shape, dim) == row_shape(rows.shape, dim) and index.shape == rows.shape
        )
        if (
            not fits
            or {into.axis, index.axis, rows.axis} - {None} != {dim}
            or not self._are_at(into.shape[dim], ends)
        ):
            raise Unsupported(MIXES_ROWS)
        contents = self._contents(rows, [edges for edges, _ in ends], rows.shape, dim)
        parts = [(edges, it, end) for (edges, end), it in zip(ends, contents, strict=True)]
        before = self.row(into, into.shape, dim)
        if not parts:
            after = before
        elif how == "sum":
            after = self.ops.add(before, self.both_ends.scatter_sum(parts))
        else:
            after = self.both_ends.scatter_max(parts, before)
        return Traced(into.shape, into.dtype, dim, np.broadcast_to(after, before.shape))
