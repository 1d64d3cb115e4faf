"""The operators of torch's dispatcher that are traced directly. All others are made of these.

Each function has the arguments of its operator, after the `Tensors` that it works with. A tensor
among them is `Traced`, or real if it is a constant.
"""

import functools
import math
import operator
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any, TypeVar

import numpy as np
import torch

from stratum.tracing.draws import KEYS, RANDOM
from stratum.tracing.edge_formulas import NEEDS_THE_TARGET, NeedsBothEnds
from stratum.tracing.messages import DROPS_TWO_LOOPS, Content, EdgeSet, Ends, Mask, Types
from stratum.tracing.operations import MOST_COLUMNS, Columns, Value
from stratum.tracing.refusal import Unsupported
from stratum.tracing.tensors import MIXES_ROWS, Tensors, Traced, row_shape

PRIMITIVES: dict[str, Callable[..., Any]] = {}

_Function = TypeVar("_Function", bound=Callable[..., Any])
_FLOAT = torch.float32


def registrar(
    table: dict[str, Callable[..., Any]],
) -> Callable[..., Callable[[_Function], _Function]]:
    """A decorator that enters a function under operators' names, with or without an overload."""

    def register(*names: str) -> Callable[[_Function], _Function]:
        def enter(function: _Function) -> _Function:
            table.update(dict.fromkeys(names, function))
            return function

        return enter

    return register


primitive: Any = registrar(PRIMITIVES)


def _promoted(t: Tensors, *operands: Any) -> torch.dtype:
    return functools.reduce(torch.promote_types, (t.lift(x).dtype for x in operands))


# Making tensors.


@primitive("full.default")
def _full(t: Tensors, shape: Sequence[int], number: float, dtype: Any = None, **_: Any) -> Traced:
    return t.filled(shape, number, dtype or torch.tensor(number).dtype)


@primitive("full_like")
def _full_like(t: Tensors, x: Traced, number: float, dtype: Any = None, **_: Any) -> Traced:
    return t.filled(x.shape, number, dtype or x.dtype)


@primitive("new_full")
def _new_full(t: Tensors, x: Traced, shape: Any, number: float, dtype: Any = None, **_: Any) -> Any:
    make = t.filled if any(map(t.is_long, shape)) else lambda *it: torch.full(*it[:2], dtype=it[2])
    return make(shape, number, dtype or x.dtype)


@primitive("arange")
def _arange(t: Tensors, *bounds: int, dtype: Any = None, **_: Any) -> Traced:
    count = bounds[:2][-1]
    if bounds not in [(count,), (0, count), (0, count, 1)]:
        raise Unsupported(MIXES_ROWS)
    return t.numbers_of(count, dtype or torch.int64)


@primitive("nonzero")
def _nonzero(t: Tensors, mask: Traced) -> Traced:
    if mask.on_edges or len(mask.shape) != 1:
        raise Unsupported(MIXES_ROWS)
    return _view(t, t.numbers_of(t.some(_convert(t, mask, torch.bool))), (-1, 1))


@primitive("uniform_like")
def _uniform_like(t: Tensors, like: Traced) -> Traced:
    like = t.with_rows(like)
    if like.on_edges:
        _check_loops_are_apart(like)
        keyed, shape = _keyed(t, like), row_shape(like.shape, like.axis)
        parts = tuple((at, t.both_ends.uniform(shape, at, key)) for at, _, key in keyed)
        return replace(like, dtype=_FLOAT, content=parts)
    if like.axis is None or not t.is_of_vertices(like.shape[like.axis]):
        raise Unsupported(RANDOM)
    row = t.ops.record("uniform", t.ops.next_key(), [], like.columns.size)
    return replace(like, dtype=_FLOAT, content=row.columns.reshape(like.columns.shape))


@primitive("clone", "alias", "lift_fresh", "positive")
def _same(t: Tensors, x: Traced, memory_format: Any = None) -> Traced:
    return x


@primitive("detach")
def _detach(t: Tensors, x: Traced) -> Traced:
    return t.detach(x)


@primitive("_to_copy")
def _convert(t: Tensors, x: Traced, dtype: Any = None, **_: Any) -> Traced:
    if dtype == torch.bool != x.dtype:
        return _not_equal(t, x, 0)
    exact = [torch.float32, torch.float64] + [torch.int32, torch.int64] * (
        not x.dtype.is_floating_point
    )
    if dtype not in (None, x.dtype, *exact):
        raise Unsupported(f"it rounds to {dtype}. Leave that out: models are traced in float32")
    return replace(x, dtype=dtype or x.dtype)


# Rearranging.


@primitive("view.default", "_unsafe_view", "reshape")
def _view(t: Tensors, x: Traced, shape: Sequence[int]) -> Traced:
    shape = np.broadcast_to(0, x.shape).reshape(shape).shape
    if x.axis is None:
        moves = [it for it in shape if it > 1] != [it for it in x.shape if it > 1]
        if (
            moves
            and any(x.columns.strides)
            and 0 in x.columns.strides
            and x.columns.size > MOST_COLUMNS
        ):
            raise Unsupported(MIXES_ROWS)
        return x.arranged(lambda it: it.reshape(shape), None)
    before, length = math.prod(x.shape[: x.axis]), x.shape[x.axis]
    for axis, size in enumerate(shape):
        if size == length and math.prod(shape[:axis]) == before:
            return x.arranged(operator.methodcaller("reshape", row_shape(shape, axis)), axis)
    raise Unsupported(
        "it folds the vertices or edges into another dimension. Keep a dimension for them, as in "
        "`x.view(-1, heads, channels)`"
    )


@primitive("permute")
def _permute(t: Tensors, x: Traced, dims: Sequence[int]) -> Traced:
    order = [dim % len(x.shape) for dim in dims]
    return x.arranged(
        lambda it: it.transpose(order), None if x.axis is None else order.index(x.axis)
    )


@primitive("expand")
def _expand(t: Tensors, x: Traced, sizes: Sequence[int], implicit: bool = False) -> Traced:
    more = len(sizes) - len(x.shape)
    shape = [x.shape[dim - more] if size == -1 else size for dim, size in enumerate(sizes)]
    np.broadcast_to(np.broadcast_to(0, x.shape), shape)
    axis = None if x.axis is None else x.axis + more
    return x.arranged(lambda it: np.broadcast_to(it, row_shape(shape, axis)), axis)


@primitive("repeat")
def _repeat(t: Tensors, x: Traced, times: Sequence[int]) -> Traced:
    x = _view(t, x, (1,) * (len(times) - len(x.shape)) + x.shape)
    for dim, count in enumerate(times):
        if count > 1 and x.shape[dim] == 1:
            x = _expand(t, x, (*x.shape[:dim], count, *x.shape[dim + 1 :]))
        elif count > 1:
            x = t.concatenate([x] * count, dim, x.dtype)
    return x


@primitive("slice")
def _slice(
    t: Tensors, x: Traced, dim: int = 0, start: Any = None, end: Any = None, step: int = 1
) -> Traced:
    chosen = slice(start, end, step)
    if chosen.indices(x.shape[dim]) == (0, x.shape[dim], 1):
        return x
    if not range(x.shape[dim])[chosen]:
        raise Unsupported("it takes an empty slice. Leave that step out")
    return x.arranged(lambda it: it[(slice(None),) * x.along(dim) + (chosen,)], x.axis)


@primitive("cat")
def _cat(t: Tensors, tensors: Sequence[Any], dim: int = 0) -> Traced:
    tensors = [t.lift(x) for x in tensors if 0 not in x.shape]
    return tensors[0] if len(tensors) == 1 else t.concatenate(tensors, dim, _promoted(t, *tensors))


@primitive("resized")
def _resized(t: Tensors, x: Traced, dim: int, count: int) -> Traced:
    return t.resized(t.lift(x), dim, count)


@primitive("chosen")
def _chosen(t: Tensors, numbers: Traced, among: int) -> Traced:
    """The mask that some vertices' `numbers` came from."""
    return Traced((among,), torch.bool, 0, t.mask_of(numbers.shape[0])[None])


def _by_rows(t: Tensors, x: Traced, dim: int, index: Traced) -> Traced:
    """For an index that has an entry for each vertex or pair."""
    if index.dtype == torch.bool:
        if index.shape != (x.shape[dim],):
            raise IndexError(f"a mask of {list(index.shape)} does not suit {list(x.shape)}")
        return t.resized(x, dim, t.some(index))
    source, *others = t.ops.owners(index.columns)
    if source.kind == "pair_ends" and index.columns.size == 1:
        return t.at_pairs(x, dim, int(index.columns.flat[0]) - source.first_column)
    if x.axis is not None or index.axis is None or dim or t.is_long(x.shape[0]):
        raise Unsupported(MIXES_ROWS)
    if source.kind == "pair_type" and not others and (rows := t.by_pair_type(x)):
        return rows
    chosen = _equal(t, _view(t, index, (*index.shape, 1)), torch.arange(x.shape[0]))
    table = _view(t, x, (*[1] * (len(index.shape) - 1), x.shape[0], -1))
    rows = t.matmul(replace(chosen, dtype=x.dtype), table)
    return _view(t, rows, (*index.shape, *x.shape[1:]))


@primitive("index_select")
def _index_select(t: Tensors, x: Any, dim: int, index: Any) -> Traced:
    x = t.lift(x)
    if not isinstance(index, Traced):
        return x.arranged(lambda it: it.take(index.reshape(-1).numpy(), x.along(dim)), x.axis)
    if t.is_one_graph(index) and x.shape[dim] == 1:
        sizes = [index.shape[0] if at == dim % len(x.shape) else -1 for at in range(len(x.shape))]
        return _expand(t, x, sizes)
    if x.on_edges and index.axis is None and index.shape == (x.shape[dim],):
        is_mask = index.dtype == torch.bool
        if is_mask and t.ops.number(index.columns) == 1:
            return x
    if not index.on_edges:
        return _by_rows(t, x, dim % len(x.shape), index)
    if index.are_numbers and not x.on_edges:
        return t.resized(x, dim % len(x.shape), index.shape[0])
    pick = t.choose if index.dtype == torch.bool else t.gather
    return pick(x, dim % len(x.shape), index)


@primitive("embedding")
def _embedding(
    t: Tensors, table: Any, index: Any, padding_idx: int = -1, by_frequency: bool = False, *_: Any
) -> Traced:
    table = t.lift(table)
    if padding_idx != -1 or by_frequency:
        raise Unsupported("an embedding has a `padding_idx` or `scale_grad_by_freq`. Leave it out")
    if table.axis is None:
        return _view(t, _index_select(t, table, 0, index), (*index.shape, table.shape[1]))
    rows = (
        t.ops.shapes[t.ops.owner(table.columns.flat[0]).argument][0]
        if torch.is_tensor(index)
        else 0
    )
    if rows and torch.equal(index, torch.arange(rows)):
        return table
    return _index_select(t, table, 0, index)


# Entry-wise arithmetic.


@primitive("add")
def _add(t: Tensors, a: Any, b: Any, alpha: float = 1) -> Traced:
    if (dtype := _promoted(t, a, b)) == torch.bool:
        raise Unsupported("it adds masks. Use `|`, or convert them with `.float()`")
    return t.each(
        t.ops.add, [a, b if alpha == 1 else _multiply(t, b, alpha)], dtype, t.messages.add
    )


@primitive("mul")
def _multiply(t: Tensors, a: Any, b: Any) -> Traced:
    return t.each(t.ops.multiply, [a, b], _promoted(t, a, b), t.messages.multiply)


def _map(function: Any, t: Tensors, x: Traced) -> Traced:
    bounded = function in ("tanh", "sigmoid", "erf", "sin", "cos", "gelu")
    on_both_ends = t.messages.exp if function == "exp" else None
    each = functools.partial(t.ops.map, function)
    return t.each(each, [x if bounded else t.only_where_kept(t.tamed(x))], _FLOAT, on_both_ends)


for _name in [
    "exp",
    "expm1",
    "log",
    "log1p",
    "sqrt",
    "rsqrt",
    "reciprocal",
    "tanh",
    "sigmoid",
    "erf",
    "lgamma",
    "sin",
    "cos",
]:
    PRIMITIVES[_name] = functools.partial(_map, _name)
PRIMITIVES["exact_gelu"] = functools.partial(_map, "gelu")


@primitive("pow.Tensor_Scalar")
def _power(t: Tensors, x: Traced, exponent: float) -> Traced:
    if exponent == 0:
        return t.filled(x.shape, 1, x.dtype)
    if exponent in (1, 2):
        return x if exponent == 1 else _multiply(t, x, x)
    named = {0.5: "sqrt", -0.5: "rsqrt", -1: "reciprocal"}
    return _map(named.get(exponent, {"power": exponent}), t, x)


@primitive("positive_power")
def _positive_power(t: Tensors, x: Any, exponent: Any) -> Traced:
    base = t.only_where_kept(t.lift(x))
    return t.each(functools.partial(t.ops.binary, "power"), [base, exponent], _FLOAT)


def _bend(default: float, t: Tensors, x: Traced, slope: float | None = None) -> Traced:
    slope = float(default if slope is None else slope)
    at_both_ends = functools.partial(t.messages.leaky_relu, slope=slope)
    return t.each(functools.partial(t.ops.leaky_relu, slope=slope), [x], x.dtype, at_both_ends)


PRIMITIVES["relu"] = functools.partial(_bend, 0.0)
PRIMITIVES["leaky_relu"] = functools.partial(_bend, 0.01)


@primitive("where.self")
def _where(t: Tensors, condition: Any, a: Any, b: Any) -> Traced:
    return t.each(t.ops.where, [condition, a, b], _promoted(t, a, b))


@primitive("unrounded")
def _unrounded(t: Tensors, x: Traced) -> Traced:
    if not x.on_edges:
        return replace(x, content=t.ops.unrounded(x.columns))
    return t.each(t.ops.unrounded, [x], x.dtype, lambda content: content)


@primitive("lt")
def _less(t: Tensors, a: Any, b: Any) -> Traced:
    return t.each(
        functools.partial(t.ops.binary, "less"), [t.numbered(a), t.numbered(b)], torch.bool
    )


@primitive("eq")
def _equal(t: Tensors, a: Any, b: Any) -> Traced:
    def on_edges(a: Content, other: Content) -> Content:
        if isinstance(a, Ends) and isinstance(other, Ends):
            return Mask(EdgeSet("keep" if a.end() == other.end() else "only"))
        number = None if isinstance(b, Traced) and b.on_edges else t.ops.number(t.lift(b).columns)
        if isinstance(a, Types) and number is not None and number in range(2**16 - 1):
            return Mask(EdgeSet(edge_type=int(number)))
        return t.messages.refuse(a, other)

    return t.each(functools.partial(t.ops.binary, "equal"), [a, b], torch.bool, on_edges)


@primitive("ne")
def _not_equal(t: Tensors, a: Any, b: Any) -> Traced:
    return _not(t, _equal(t, a, b))


@primitive("logical_not", "bitwise_not")
def _not(t: Tensors, x: Traced) -> Traced:
    def on_edges(mask: Content) -> Content:
        pair = [Mask(EdgeSet("only")), Mask(EdgeSet("drop"))]
        return pair[mask == pair[0]] if mask in pair else t.messages.refuse(mask)

    def opposite(x: Columns) -> Columns:
        return t.ops.binary("equal", x, t.ops.constant(0))

    if x.dtype != torch.bool:
        raise Unsupported("it negates a tensor that is no mask. Compare it with 0")
    return t.each(opposite, [x], torch.bool, on_edges)


@primitive("dropout")
def _dropout(t: Tensors, x: Traced, chance: float, train: bool) -> Traced:
    if not 0 < chance < 1:
        raise Unsupported(f"it drops out with a chance of {chance}. Use one below 1")
    if (x := t.with_rows(x)).axis is None:
        raise Unsupported("it drops out a tensor that all vertices share. Drop out their rows")
    if not x.on_edges:
        return replace(x, content=t.ops.dropout(x.columns, chance))
    keyed = _keyed(t, x)
    try:
        parts = tuple((at, t.messages.dropout(it, chance, key)) for at, it, key in keyed)
    except NeedsBothEnds:
        _check_loops_are_apart(x)
        parts = tuple((at, t.both_ends.dropout(it, at, chance, key)) for at, it, key in keyed)
    return replace(x, content=parts)


def _keyed(t: Tensors, x: Traced) -> list[tuple[EdgeSet, Content, int]]:
    """Each part with a key to draw by. Edges that come again, as reverses do, get another."""

    def overlap(a: EdgeSet, b: EdgeSet) -> bool:
        are_apart = "drop" in (a.loops, b.loops) and (a.are_loops or b.are_loops)
        return not are_apart and len({a.edge_type, b.edge_type} - {None}) < 2

    key, sets = t.ops.next_key(), [edges for edges, _ in x.parts]
    return [
        (edges, it, key + at * KEYS * any(overlap(edges, earlier) for earlier in sets[:at]))
        for at, (edges, it) in enumerate(x.parts)
    ]


def _check_loops_are_apart(x: Traced) -> None:
    """An edge's draws follow from its ends, so two loops of one vertex would get the same."""
    if {"keep", "added"} <= {edges.loops for edges, _ in x.parts}:
        raise Unsupported(DROPS_TWO_LOOPS)


@primitive("overwritten")
def _overwritten(t: Tensors, x: Traced, mask: Traced, rows: Any) -> Traced:
    return t.overwritten(x, mask, t.lift(rows))


# Reductions. These keep their dimensions, and `formulas.py` drops them.


@primitive("sum_along")
def _sum_along(t: Tensors, x: Traced, dim: int) -> Traced:
    dim, dtype = x.along(dim), x.dtype if x.dtype.is_floating_point else torch.int64
    return replace(t.linear(x, lambda it: t.ops.reduce("sum", it, dim), dim, 1), dtype=dtype)


@primitive("greatest_along")
def _greatest_along(t: Tensors, x: Traced, dim: int) -> Traced:
    """With no gradient."""
    dim, x = x.along(dim), t.detach(x)
    spread = t.each(
        lambda it: np.broadcast_to(t.ops.reduce("max", it, dim), it.shape), [x], x.dtype
    )
    return _slice(t, spread, dim, 0, 1)


@primitive("mean_of_vertices")
def _mean_of_vertices(t: Tensors, x: Traced) -> Traced:
    if x.on_edges:
        raise Unsupported(
            "it reduces over all edges at once, or asks for the greatest vertex number. Pass "
            "`num_nodes=x.size(0)` where PyG takes it, and normalise vertices' rows, not edges'"
        )
    rows, ops = x.columns, t.ops
    if x.axis is not None and (count := x.shape[x.axis]) != t.vertices:
        scaled = ops.multiply(rows, ops.reciprocal_or_one(_share(t, count)))
        rows = ops.where(t.mask_of(count), scaled, ops.constant(0))
    return Traced(row_shape(x.shape, x.axis), _FLOAT, None, ops.mean_of_vertices(rows))


def _share(t: Tensors, count: int) -> Columns:
    """Of the vertices that are so many, among all."""
    if not t.is_of_vertices(count):
        raise Unsupported("it reduces over all pairs at once. Score each pair by itself")
    return t.ops.mean_of_vertices(t.mask_of(count))


@primitive("vertex_count")
def _vertex_count(t: Tensors, x: Traced | int | None) -> Traced:
    """How many rows `x` has, or how many vertices it stands for, or else how many there are."""
    if isinstance(x, Traced):
        x = None if x.axis is None or x.on_edges else x.shape[x.axis]
    count = int(x or t.vertices)
    return Traced((), _FLOAT, None, t.ops.multiply(t.ops.source("count"), _share(t, count)))


@primitive("applied_to")
def _applied_to(t: Tensors, result: Traced, rows: Any) -> Traced:
    """Notes that a rewritten layer made `result` by applying its matrices to `rows`."""
    if not result.on_edges and (rows := t.lift(rows)).axis is not None:
        t.ops.applied_to[t.ops.owners(result.columns)[-1]] = rows.columns
    return result


@primitive("shared_matmul")
def _matmul(t: Tensors, x: Any, matrices: Any) -> Traced:
    return t.matmul(t.lift(x), t.lift(matrices))


# The parts of R-GCN's messages, for `relational.py`.


@primitive("type_count")
def _type_count(t: Tensors, types: Traced, target: Traced, count: int) -> Traced:
    """How many edges of each edge's type its target has."""
    if target.parts[0][1].end() != 1 or [it for it, _ in types.parts] != [EdgeSet()]:  # type: ignore[union-attr]
        raise Unsupported("R-GCN's mean is over all of a vertex's edges. Pass them, or use sums")
    counts = t.ops.record("type_counts", None, [], count)
    content = t.messages.gathered(t.ops.record("target_by_type", None, [counts], 1).columns)
    return replace(types, dtype=_FLOAT, content=((EdgeSet(), content),))


@primitive("block_product")
def _block_product(t: Tensors, x: Traced, blocks: Traced) -> Traced:
    """Each edge's row of `x`, times its own block-diagonal matrix of `[blocks, rows, columns]`."""
    _, count, rows, columns = blocks.shape

    def product(row: Value, matrix: Value) -> Value:
        products = t.ops.record("multiply", None, [matrix, row])
        return t.ops.record("fold", columns, [products], count * columns)

    if x.shape[1] != count * rows:
        raise RuntimeError(f"rows of {x.shape[1]} columns do not suit blocks of {count * rows}")
    return _of_whole_rows(t, product, x, blocks)


@primitive("outer")
def _outer(t: Tensors, factors: Traced, x: Traced) -> Traced:
    """Each edge's row of `x` times each of its `factors`, side by side."""

    def product(factors: Value, row: Value) -> Value:
        copies = t.ops.record("unfold", row.width, [row], factors.width * row.width)
        return t.ops.record("multiply", None, [copies, factors])

    return _of_whole_rows(t, product, factors, x)


def _of_whole_rows(t: Tensors, function: Callable[..., Value], *tensors: Traced) -> Traced:
    parts = []
    for same_edges in zip(*(x.parts for x in tensors), strict=True):
        rows: list[Any] = [t.messages.at_end(content, 0) for _, content in same_edges]
        if any(row is None for row in rows):
            raise Unsupported(NEEDS_THE_TARGET)
        result = function(*(t.ops.side_by_side(row.ravel()) for row in rows))
        parts.append((same_edges[0][0], t.messages.gathered(result.columns[None])))
    return t.of_edges(tuple(parts), (1, result.width), 0, _FLOAT)


# Sums and maxima over neighbours.


@primitive("scatter_add")
def _scatter_add(t: Tensors, into: Any, dim: int, index: Any, rows: Any) -> Traced:
    into, index, rows = map(t.lift, (into, index, rows))
    if into.dtype == torch.bool:
        return _not_equal(t, _scatter_add(t, replace(into, dtype=_FLOAT), dim, index, rows), 0)
    if t.is_one_graph(index) and into.shape[dim] == 1 and index.shape == rows.shape:
        rows = (
            replace(rows, axis=0, content=t.row(rows, rows.shape, 0)) if rows.axis is None else rows
        )
        if rows.axis == dim % len(rows.shape) and t.is_of_vertices(rows.shape[dim]):
            return _add(t, into, _multiply(t, _mean_of_vertices(t, rows), _vertex_count(t, rows)))
    return t.scatter(into, dim, index, rows, "sum")


@primitive("on_last_loop")
def _on_last_loop(t: Tensors, x: Traced) -> Traced:
    rows = (t.messages.at_end(it, 0) for _, it in x.parts)
    if not (t.ops.has_unequal_loops or any(it is not None and t.ops.by_edge(it) for it in rows)):
        return x
    return replace(x, content=tuple((at, t.messages.on_last_loop(it, at)) for at, it in x.parts))


@primitive("scatter_max")
def _scatter_max(t: Tensors, into: Any, dim: int, index: Any, rows: Any) -> Traced:
    return t.scatter(t.lift(into), dim, t.lift(index), t.lift(rows), "max")
