"""The engine's operations as they are recorded, and arithmetic on their columns.

Every operation's result has a row for each vertex. Its columns are numbered, with no number used
twice in a recording. A traced tensor is then only an array of such numbers, with its dimension of
vertices shrunk to 1. Viewing, slicing, transposing, stacking and broadcasting rearrange that array
and record nothing. Columns are copied only when an operation needs them side by side.
"""

import bisect
import functools
import json
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from stratum.tracing.editions import Edition
from stratum.tracing.refusal import Unsupported

Columns = NDArray[np.int64]

# Beyond these, a model that is cheap in torch would be ruinous here.
MOST_COLUMNS = 1 << 20
MOST_PIECES = 1024

_BY_VERTEX: tuple[str, ...] = (
    "features",
    "type_counts",
    "embedding",
    "given",
    "degree",
    "name",
    "draw",
    "dropout",
)
_BY_VERTEX += ("uniform", "kind", "in_split", "known_label", "pair_ends", "pair_type", "pair_table")
# These have a row for each edge, and so has all that is made from them: see `edge_formulas.py`.
_BY_EDGE = ("edge", "table", "target", "target_by_type")
_ARITHMETIC = ("multiply", "combine", "slice", "concat", "spread", "detach")
EXCHANGES = ("aggregate", "maximum", "attend", "messages")
DRAWN = ("dropout", "draw", "uniform")
_WITHOUT_GRADIENT = ("detach", "positive", "less", "equal", "quotient", "group_max", "mask")


@dataclass(frozen=True, eq=False)
class Value:
    """One operation, as `Op` and `Node` in the engine's `ops.rs`, with weights still by name.

    The kind `parameter` is the tracer's own: a whole tensor, flattened into every vertex's row.
    """

    kind: str
    argument: Any
    inputs: tuple["Value", ...]
    width: int
    first_column: int
    # The message-passing module that made it, and in which call of the model.
    module: str
    call: int
    # Whether a gradient flows back from it to a learned parameter.
    learned: bool
    # Whether it can differ between batches, and between vertices.
    by_batch: bool
    by_vertex: bool
    by_edge: bool

    @property
    def columns(self) -> Columns:
        return np.arange(self.first_column, self.first_column + self.width)

    @property
    def parameters(self) -> list[str]:
        """The names of the tensors that it reads."""
        return _parameters(self.kind, self.argument)

    def op(self) -> Any:
        """The engine's `Op`, with any tensor by name."""
        return self.kind if self.argument is None else {self.kind: self.argument}


def _parameters(kind: str, argument: Any) -> list[str]:
    if kind in ("mat_mul", "messages"):
        return [argument["weight"]] if kind == "mat_mul" else list(argument["reads"])
    return (
        [argument]
        if kind in ("parameter", "embedding", "table", "pair_table", "bias", "gain")
        else []
    )


_broadcast_shapes = functools.lru_cache(4096)(np.broadcast_shapes)


def common_shape(tensors: Sequence[Any]) -> tuple[int, ...]:
    """What they broadcast to."""
    return _broadcast_shapes(*[it.shape for it in tensors])


def broadcast(columns: Columns, shape: tuple[int, ...]) -> Columns:
    """Most have the shape already, and numpy is slow to see that. A dimension of 1 gets no step."""
    if columns.shape != shape or not shape:
        return np.broadcast_to(columns, shape)
    return columns.squeeze()[(*[None if size == 1 else slice(None) for size in shape], ...)]


def _unbroadcast(columns: Columns) -> Columns:
    return columns[tuple(slice(None) if step else slice(1) for step in columns.strides) or ...]


def compact(columns: Columns) -> Columns:
    """Shrinks to 1 every dimension along which nothing changes."""
    columns = _unbroadcast(columns)
    for dim in range(columns.ndim):
        first = columns[(slice(None),) * dim + (slice(1),)]
        if columns.shape[dim] > 1 and (columns == first).all():
            columns = first
    return columns


def repeats(flat: Columns) -> int:
    """The longest groups that `flat` can be cut into, each of one column over and over."""
    if len(flat) == 1 or flat[0] != flat[1]:
        return 1
    return int(np.gcd.reduce(np.flatnonzero(np.diff(flat)) + 1, initial=len(flat)))


class Flattening:
    """Lays some tensors out alike as rows, in the order that copies least, and back again."""

    def __init__(self, *tensors: Columns) -> None:
        self.shape = common_shape(tensors)
        small = [compact(broadcast(tensor, self.shape)) for tensor in tensors]
        self.small = common_shape(small)
        if math.prod(self.small) > MOST_COLUMNS:
            raise Unsupported(f"a vertex's row would have the shape {list(self.small)}")
        self.order = _outermost_first(max(small, key=np.size), self.small)
        self.flat = [broadcast(it, self.small).transpose(self.order).ravel() for it in small]

    def restore(self, flat: Columns) -> Columns:
        ordered = flat.reshape([self.small[dim] for dim in self.order])
        back = [self.order.index(dim) for dim in range(len(self.order))]
        return broadcast(ordered.transpose(back), self.shape)


def _outermost_first(columns: Columns, shape: Sequence[int]) -> list[int]:
    """The dimensions by their steps. Those that `columns` is broadcast along stay in place."""
    moving = [dim for dim in range(columns.ndim) if columns.shape[dim] > 1]
    if len(moving) < 2:
        return list(range(len(shape)))
    step = {dim: abs(np.diff(columns, axis=dim).flat[0]) for dim in moving}
    by_step = iter(sorted(moving, key=lambda dim: -step[dim]))
    return [next(by_step) if dim in step else dim for dim in range(len(shape))]


class Operations:
    """A recording. An operation that is asked for twice is recorded once."""

    def __init__(self, shapes: dict[str, tuple[int, ...]], learned: set[str]) -> None:
        self.shapes, self.learned = shapes, learned
        self.values: list[Value] = []
        self.module, self.call, self.draws = "", 0, 0
        # What a loss's labels lie between, and whether it takes the outputs for probabilities.
        self.label_bounds, self.takes_probabilities = (-math.inf, math.inf), False
        # Whether neighbours that tie for a maximum share its gradient, which costs exchanges.
        self.shares_ties = False
        # The message-passing modules that multiply by `adj_t`, and the dataset's flag of that name.
        self.given_a_matrix: set[str] = set()
        self.has_unequal_loops = False
        self.edition = Edition.NEWEST
        # For the result of a layer that was rewritten, the rows that its matrices are applied to.
        self.applied_to: dict[Value, Columns] = {}
        # What has been asked for since this was last emptied, whether it was new or not.
        self.touched: list[Value] = []
        # The numbers that were divided by, each under its reciprocal in float32.
        self.divisors: dict[float, float] = {}
        # For each product, the one kind of vertex whose rows of it mean something, if there is one.
        self.kinds: dict[Value, int | None] = {}
        self._known: dict[tuple[Any, ...], Value] = {}
        self._starts = [0]
        self.widest_mean = 0

    def record(self, kind: str, argument: Any, inputs: Sequence[Value], width: int = 0) -> Value:
        """An operation's result, as wide as its first input unless a `width` is given."""
        made = (it for it in inputs if it.kind not in ("parameter", "embedding"))
        if any(it.by_batch and it.call != self.call for it in made):
            raise Unsupported(
                "it uses a result that it kept from an earlier call, and that weights or dropout "
                "went into. Compute it in every call (in PyG, `cached=False`)"
            )
        weights, width = _parameters(kind, argument), width or inputs[0].width
        key = (kind, json.dumps(argument), *inputs, width, self.call)
        if key not in self._known:
            reads_learned = not self.learned.isdisjoint(weights)
            is_learned = reads_learned or (kind, argument) == ("given", "output")
            inherits = kind not in _WITHOUT_GRADIENT and any(it.learned for it in inputs)
            if kind == "messages":
                is_learned = inherits = argument["passes_gradient"]
            random = kind in DRAWN
            crosses = kind in (*_BY_VERTEX, *_BY_EDGE, *EXCHANGES)
            self._known[key] = Value(
                *(kind, argument, tuple(inputs), width, self._starts[-1], self.module, self.call),
                learned=inherits or is_learned,
                by_batch=random or reads_learned or any(it.by_batch for it in inputs),
                by_vertex=crosses or (kind != "mean" and any(it.by_vertex for it in inputs)),
                by_edge=kind in _BY_EDGE or any(it.by_edge for it in inputs),
            )
            self.values.append(self._known[key])
            self._starts.append(self._starts[-1] + width)
        self.touched.append(self._known[key])
        return self._known[key]

    def next_key(self) -> int:
        """Tells a dropout from the call's others. They count from 0 in the order of calling."""
        self.draws += 1
        return self.draws - 1

    # From columns to values.

    def owner(self, column: int) -> Value:
        return self.values[bisect.bisect(self._starts, int(column)) - 1]

    def owners(self, columns: Columns) -> list[Value]:
        if not any(columns.strides):
            return [self.owner(int(columns.flat[0]))]
        flat = _unbroadcast(columns).ravel("K")
        if self.owner(flat.min()) is self.owner(flat.max()):
            return [self.owner(flat[0])]
        return [
            self.values[at - 1] for at in np.unique(np.searchsorted(self._starts, flat, "right"))
        ]

    def by_vertex(self, columns: Columns) -> bool:
        return any(value.by_vertex for value in self.owners(columns))

    def by_edge(self, *tensors: Columns) -> bool:
        return any(value.by_edge for columns in tensors for value in self.owners(columns))

    def is_learned(self, columns: Columns) -> bool:
        return any(value.learned for value in self.owners(columns))

    def number(self, columns: Columns) -> float | None:
        """The constant that all of the columns hold, if there is one."""
        value, *others = self.owners(columns)
        return value.argument if value.kind == "constant" and not others else None

    def side_by_side(self, flat: Columns) -> Value:
        """A value with exactly these columns."""
        value = self.owner(flat[0])
        if value.kind != "constant" and np.array_equal(flat, value.columns):
            return value
        if (number := self.number(flat)) is not None:
            return self.record("constant", number, [], len(flat))
        if (times := repeats(flat)) > 1:
            return self.record("spread", None, [self.side_by_side(flat[::times])], len(flat))
        pieces: list[Value] = []
        while len(flat):
            value, count = self.owner(flat[0]), _common_start(flat, np.full_like(flat, flat[0]))
            if count > 1:
                pieces.append(self.side_by_side(flat[:count]))
            else:
                start = int(flat[0]) - value.first_column
                count = _common_start(flat, value.columns[start:])
                whole = count == value.width
                pieces.append(value if whole else self.record("slice", start, [value], count))
            if len(pieces) > MOST_PIECES:
                raise Unsupported("it shuffles a row's columns. Shuffle the weights instead")
            flat = flat[count:]
        width = sum(piece.width for piece in pieces)
        return pieces[0] if len(pieces) == 1 else self.record("concat", None, pieces, width)

    def each(self, operation: Callable[..., Value], *tensors: Columns) -> Columns:
        """Applies an entry-wise `operation` on values to tensors that broadcast."""
        layout = Flattening(*tensors)
        return layout.restore(operation(*map(self.side_by_side, layout.flat)).columns)

    # Sources.

    def source(self, kind: str, argument: Any = None) -> Columns:
        """A source of one column."""
        return self.record(kind, argument, [], 1).columns.reshape(())

    def parameter(self, name: str) -> Columns:
        shape = self.shapes[name]
        return self.record("parameter", name, [], math.prod(shape)).columns.reshape(shape)

    def constant(self, numbers: ArrayLike) -> Columns:
        with np.errstate(over="ignore"):
            array = np.asarray(numbers, np.float32)
        first = float(array.flat[0])
        if (array == first).all() and math.isinf(first):
            # JSON has no infinity.
            infinite = self.scale(self.map("reciprocal", self.constant(0)), math.copysign(1, first))
            return np.broadcast_to(infinite, array.shape)
        if (array == first).all():
            return np.broadcast_to(self.source("constant", first), array.shape)
        if not np.isfinite(array).all():
            raise Unsupported("a constant holds NaN or infinity. Use a large number instead")
        row = self.record("constants", array.ravel().tolist(), [], array.size)
        return row.columns.reshape(array.shape)

    # Entry-wise arithmetic.

    def map(self, function: Any, x: Columns) -> Columns:
        return self.each(lambda x: self.record("map", function, [x]), x)

    def scale(self, x: Columns, factor: float) -> Columns:
        if (number := self.number(x)) is not None:
            return np.broadcast_to(self.constant(number * factor), x.shape)
        return x if factor == 1 else self.each(lambda x: self.record("combine", [factor], [x]), x)

    def add(self, a: Columns, b: Columns) -> Columns:
        shape = common_shape((a, b))
        for x, other in ((a, b), (b, a)):
            if (number := self.number(other)) is not None:
                return np.broadcast_to(self.map({"shift": number}, x) if number else x, shape)
        return self.each(self._add, a, b)

    def _add(self, a: Value, b: Value) -> Value:
        for x, row in ((a, b), (b, a)):
            if row.kind == "parameter":
                return self.record("bias", row.argument, [x])
        scaled = [it.kind == "combine" and len(it.inputs) == 1 for it in (a, b)]
        factors = [it.argument[0] if was else 1.0 for it, was in zip((a, b), scaled, strict=True)]
        terms = [it.inputs[0] if was else it for it, was in zip((a, b), scaled, strict=True)]
        return self.record("combine", factors, terms)

    def multiply(self, a: Columns, b: Columns) -> Columns:
        shape = common_shape((a, b))
        for x, other in ((a, b), (b, a)):
            if (number := self.number(other)) is not None:
                return np.broadcast_to(self.scale(x, number), shape)
        layout = Flattening(a, b)
        wide, narrow = sorted(layout.flat, key=repeats)
        factors = self.side_by_side(wide), self.side_by_side(narrow[:: repeats(narrow)])
        return layout.restore(self._multiply(*factors).columns)

    def _multiply(self, wide: Value, narrow: Value) -> Value:
        for x, row in ((wide, narrow), (narrow, wide)):
            if row.kind == "parameter" and row.width == x.width:
                return self.record("gain", row.argument, [x])
        return self.record("multiply", None, [wide, narrow])

    def binary(self, kind: str, a: Columns, b: Columns) -> Columns:
        """`a` to the `power` `b`, or 1 where `a` is `less` than `b`, or `equal`, and else 0."""
        return self.each(lambda a, b: self.record(kind, None, [a, b]), a, b)

    def unrounded(self, x: Columns) -> Columns:
        """`x` for a comparison: its last few steps divide, where they multiplied by a reciprocal.

        `41 * (1 / 41)` is less than 1. No gradient flows back from what is changed.
        """
        small = result = compact(x)
        for old in self.owners(x):
            if (new := self._divided(old, 4)) is not old:
                is_its = (small >= old.first_column) & (small < old.first_column + old.width)
                result = np.where(is_its, small + new.first_column - old.first_column, result)
        return x if result is small else np.broadcast_to(result, x.shape)

    def _divided(self, value: Value, steps: int) -> Value:
        def quotient(*operands: Value) -> Value:
            wide = (
                self.side_by_side(it.columns.repeat(value.width // it.width)) for it in operands
            )
            return self.record("quotient", None, list(wide))

        is_shift = value.kind == "map" and "shift" in value.argument
        if not steps or not (is_shift or value.kind in _ARITHMETIC):
            return value
        inputs, argument = [self._divided(it, steps - 1) for it in value.inputs], value.argument
        for at in (1, 0) if value.kind == "multiply" else ():
            if divisor := self._reciprocal_of(value.inputs[at]):
                return quotient(inputs[1 - at], divisor)
        for at, factor in enumerate(value.argument if value.kind == "combine" else ()):
            if (by := self.divisors.get(factor)) is not None:
                inputs[at] = quotient(inputs[at], self.record("constant", by, [], 1))
                argument = [*argument[:at], 1.0, *argument[at + 1 :]]
        is_same = tuple(inputs) == value.inputs
        return value if is_same else self.record(value.kind, argument, inputs, value.width)

    def _reciprocal_of(self, value: Value) -> Value | None:
        if (value.kind, value.argument) == ("map", "reciprocal"):
            return value.inputs[0]
        if value.kind not in ("slice", "concat", "spread"):
            return None
        inputs = [it for it in map(self._reciprocal_of, value.inputs) if it]
        is_all = len(inputs) == len(value.inputs)
        return self.record(value.kind, value.argument, inputs, value.width) if is_all else None

    def _bits(self, x: Value) -> Value:
        return self.record("positive", None, [x], -(-x.width // 32))

    def where(self, positive: Columns, a: Columns, b: Columns) -> Columns:
        def select(positive: Value, a: Value, b: Value) -> Value:
            return self.record("select", None, [a, b, self._bits(positive)])

        return self.each(select, positive, a, b)

    def leaky_relu(self, x: Columns, slope: float) -> Columns:
        return self.each(lambda x: self.record("gate", slope, [x, self._bits(x)]), x)

    def detach(self, x: Columns) -> Columns:
        return self.each(lambda x: self.record("detach", None, [x]), x) if self.is_learned(x) else x

    def with_gradient(self, result: Columns, x: Columns, derivative: Columns) -> Columns:
        """The numbers of `result`, whose gradient also goes to `x`, times `derivative`."""
        if not self.is_learned(x):
            return result
        zeros = self.add(x, self.scale(self.detach(x), -1))
        return self.add(result, self.multiply(zeros, self.detach(derivative)))

    def reciprocal_or_one(self, count: Columns) -> Columns:
        return self.map("reciprocal", self.where(count, count, self.constant(1)))

    def dropout(self, x: Columns, chance: float) -> Columns:
        """Unlike the others, it gives each copy of a broadcast column a result of its own."""
        argument = {"chance": chance, "key": self.next_key()}
        return self.record("dropout", argument, [self.side_by_side(x.ravel())]).columns.reshape(
            x.shape
        )

    # Along a row, and across all vertices.

    def mean_of_vertices(self, x: Columns) -> Columns:
        if self.number(x) is not None:
            return x
        self.widest_mean = max(self.widest_mean, x.size)
        return self.each(lambda x: self.record("mean", None, [x]), x)

    def reduce(self, kind: str, x: Columns, dim: int) -> Columns:
        """The `sum` along a dimension, which is kept, or the `max` with no gradient."""
        count, small = x.shape[dim], compact(x)
        shape = (*x.shape[:dim], 1, *x.shape[dim + 1 :])
        if small.shape[dim] == 1:
            return np.broadcast_to(self.scale(small, count) if kind == "sum" else small, shape)
        order = [it for it in _outermost_first(small, small.shape) if small.shape[it] > 1]
        if order[-1] == dim:
            layout = Flattening(small.take([0], dim))
            rest = [it for it in layout.order if it != dim]
            rows = self.side_by_side(small.transpose([*rest, dim]).ravel())
            groups = self.record(f"group_{kind}", None, [rows], rows.width // count)
            return np.broadcast_to(layout.restore(groups.columns), shape)

        def fold(*slices: Value) -> Value:
            if kind == "sum":
                return self.record("combine", [1.0] * count, slices)
            best = slices[0]
            for other in slices[1:]:
                bits = self._bits(self.record("less", None, [best, other]))
                best = self.record("select", None, [other, best, bits])
            return best

        return np.broadcast_to(self.each(fold, *np.split(small, count, dim)), shape)

    def product(self, x: Columns, matrix: Columns) -> Columns:
        """`x @ matrix`, for one row of `x`."""
        value, *others = self.owners(matrix)
        if value.kind == "parameter" and not others:
            columns = self.shapes[value.argument][-1] if self.shapes[value.argument] else 1
            stored = value.width // columns, columns
            corner = divmod(int(matrix[0, 0]) - value.first_column, columns)
            lines = np.arange(matrix.shape[0])[:, None], np.arange(matrix.shape[1])
            for transposed, way in ((False, 1), (True, -1)):
                (row, column), whole, (slow, fast) = corner[::way], stored[::way], lines[::way]
                fits = row + len(matrix) <= whole[0] and column + matrix.shape[1] <= whole[1]
                if fits and np.array_equal(slow * columns + matrix[0, 0] + fast, matrix):
                    rows = self.side_by_side(x)
                    if whole[0] > len(matrix):
                        rows = self.record("pad", row, [rows], whole[0])
                    argument = {"weight": value.argument, "transposed": transposed}
                    product = self.record("mat_mul", argument, [rows], whole[1])
                    return product.columns[column : column + matrix.shape[1]]
        # A sum over all vertices, as in `q @ (k.T @ v)`, has already cost a row as large as itself.
        if matrix.size > max(MOST_PIECES, self.widest_mean) and min(matrix.shape) > 1:
            raise Unsupported(
                "it multiplies by a matrix that is computed, or is no parameter or buffer. Apply "
                "each parameter to the rows in turn, as in `x @ a + x @ b` for `x @ (a + b)`, and "
                "keep a fixed matrix with `register_buffer`"
            )
        return self.reduce("sum", self.multiply(matrix.T, x), 1)[:, 0]


def _common_start(a: Columns, b: Columns) -> int:
    count = min(len(a), len(b))
    return int(np.append(a[:count] != b[:count], True).argmax())
