"""The two things that a layer computes with: `Rows`, one for each vertex, and `Parameter`s."""

from __future__ import annotations

import math
import operator
from numbers import Real
from typing import Any, NoReturn

from stratum.errors import BadInputError, UnsupportedOperationError
from stratum.nn._trace import Op, Trace

# What numpy calls when one of its scalars stands on the left.
_ARITHMETIC = {
    "add": operator.add,
    "subtract": operator.sub,
    "multiply": operator.mul,
    "divide": operator.truediv,
}


def refuse(operation: str, why: str = "") -> NoReturn:
    """Refuses an operation by name."""
    why = why or "use the operations of `stratum.nn`, which docs/writing-a-layer.md lists"
    raise UnsupportedOperationError(f"`{operation}` is not supported in a layer: {why}")


class Parameter:
    """A learned tensor, which starts uniform in `±bound`, or else equal to `value`.

    `x @ p` treats it as a matrix, its leading dimensions flattened. Elsewhere it is one flat row,
    and goes on the right: `x * p`, `x + p`.
    """

    def __init__(self, *shape: int, bound: float | None = None, value: float = 0.0) -> None:
        self.shape = shape
        self._init = {"constant": value} if bound is None else {"uniform": bound}

    def number_in(self, trace: Trace) -> int:
        """Its place in the model's list of parameters."""
        return trace.use(self, self.shape, self._init)


class Rows:
    """A float32 matrix with a row for each vertex of the whole graph, and `width` columns.

    It holds no numbers: what is done to it is recorded, and later runs on the cluster. A single
    column, a number or a `Parameter` broadcasts as in torch.
    """

    def __init__(self, trace: Trace, number: int) -> None:
        self.trace, self.number = trace, number
        self.width: int = trace.nodes[number]["width"]

    def apply(self, op: Op, *others: Rows, width: int | None = None) -> Rows:
        """Records one of the engine's operations, on these rows and `others`."""
        inputs = [rows.number for rows in (self, *others)]
        return Rows(self.trace, self.trace.add(op, inputs, width or self.width))

    def source(self, op: Op, width: int) -> Rows:
        """Records an operation that has no input."""
        return Rows(self.trace, self.trace.add(op, [], width))

    def __add__(self, other: Operand) -> Rows:
        if isinstance(other, Real):
            return self.apply({"map": {"shift": float(other)}})
        if isinstance(other, Parameter) and math.prod(other.shape) == self.width:
            return self.apply({"bias": other.number_in(self.trace)})
        return self._plus(1.0, other)

    def __sub__(self, other: Operand) -> Rows:
        return self + -float(other) if isinstance(other, Real) else self._plus(-1.0, other)

    def __mul__(self, other: Operand) -> Rows:
        if isinstance(other, Real):
            return self.apply({"combine": [float(other)]})
        if isinstance(other, Parameter) and math.prod(other.shape) == self.width:
            return self.apply({"gain": other.number_in(self.trace)})
        wide, narrow = sorted((self, self._matching(other)), key=lambda rows: -rows.width)
        return wide.apply("multiply", narrow)

    def __truediv__(self, other: Operand) -> Rows:
        if isinstance(other, Real):
            return self * (1 / float(other))
        return self * self._matching(other).reciprocal()

    __radd__, __rmul__ = __add__, __mul__

    def __rsub__(self, other: Operand) -> Rows:
        return -self + other

    def __rtruediv__(self, other: Operand) -> Rows:
        return self.reciprocal() * other

    def __neg__(self) -> Rows:
        return self * -1.0

    def __pow__(self, exponent: float) -> Rows:
        powers = {2: lambda x: x * x, 0.5: Rows.sqrt, -0.5: Rows.rsqrt, -1: Rows.reciprocal}
        if exponent not in powers:
            refuse(f"** {exponent}", "the exponent must be 2, 0.5, -0.5 or -1")
        return powers[exponent](self)

    def __matmul__(self, weight: Parameter) -> Rows:
        if not isinstance(weight, Parameter):
            refuse(f"@ {type(weight).__name__}", "the right side of `@` must be a `Parameter`")
        return self.project(weight, transposed=False)

    def project(self, weight: Parameter, *, transposed: bool) -> Rows:
        """`x W`, or `x Wᵀ`."""
        rows, columns = math.prod(weight.shape[:-1]), weight.shape[-1]
        inputs, outputs = (columns, rows) if transposed else (rows, columns)
        if inputs != self.width:
            raise BadInputError(f"a matrix for {inputs} columns is applied to {self.width}")
        op = {"weight": weight.number_in(self.trace), "transposed": transposed}
        return self.apply({"mat_mul": op}, width=outputs)

    def __getitem__(self, index: Any) -> Rows:
        """`x[:, start:stop]`."""
        match index:
            case (slice(start=None, stop=None, step=None), slice(step=None) as columns):
                start, stop, _ = columns.indices(self.width)
                if start < stop:
                    return self.apply({"slice": start}, width=stop - start)
        refuse(f"[{index}]", "take columns as `x[:, a:b]`, and other vertices by `aggregate`")

    def sum(self, dim: int, *, groups: int = 1) -> Rows:
        """Sums each row, or each of its equal `groups` of columns. The dimension is kept."""
        if dim not in (1, -1):
            refuse(f"sum or mean over dim={dim}", "only `aggregate` may combine vertices")
        if self.width % groups:
            raise BadInputError(f"{self.width} columns do not make {groups} equal groups")
        return self.apply("group_sum", width=groups)

    def mean(self, dim: int, *, groups: int = 1) -> Rows:
        """Like `sum`, for the mean."""
        return self.sum(dim, groups=groups) / (self.width // groups)

    def repeat_interleave(self, repeats: int) -> Rows:
        """Repeats each column, as to give each attention head's scalar to all of its channels."""
        return self if repeats == 1 else self.apply("spread", width=self.width * repeats)

    def exp(self) -> Rows:
        """`e ** x`"""
        return self.apply({"map": "exp"})

    def log(self) -> Rows:
        """The natural logarithm."""
        return self.apply({"map": "log"})

    def tanh(self) -> Rows:
        """The hyperbolic tangent."""
        return self.apply({"map": "tanh"})

    def sigmoid(self) -> Rows:
        """`1 / (1 + e ** -x)`"""
        return self.apply({"map": "sigmoid"})

    def rsqrt(self) -> Rows:
        """`x ** -0.5`"""
        return self.apply({"map": "rsqrt"})

    def sqrt(self) -> Rows:
        """`x ** 0.5`"""
        return self.rsqrt().reciprocal()

    def reciprocal(self) -> Rows:
        """`1 / x`"""
        return self.apply({"map": "reciprocal"})

    def clamp(self, min: float) -> Rows:
        """Raises every entry to at least `min`."""
        return self.apply({"map": {"at_least": min}})

    def detach(self) -> Rows:
        """The same numbers, with no gradient flowing back."""
        return self.apply("detach")

    def _plus(self, factor: float, operand: Operand) -> Rows:
        other = self._matching(operand)
        width = max(self.width, other.width)
        left, right = (rows.repeat_interleave(width // rows.width) for rows in (self, other))
        return left.apply({"combine": [1.0, factor]}, right)

    def _matching(self, other: object) -> Rows:
        """`other` as rows that broadcast with these."""
        if isinstance(other, Parameter):
            other = self.source({"constant": 0.0}, math.prod(other.shape)) + other
        if not isinstance(other, Rows):
            refuse(f"arithmetic with a {type(other).__name__}", "use a number or a `Parameter`")
        if self.width != other.width and 1 not in (self.width, other.width):
            raise BadInputError(f"rows of {self.width} and {other.width} columns do not broadcast")
        return other

    # Whatever else is tried is refused by its name.

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("_"):
            raise AttributeError(name)
        refuse(f".{name}")

    def __bool__(self) -> NoReturn:
        refuse("if", "a layer is recorded once, so it cannot branch on values")

    def __lt__(self, other: object) -> NoReturn:
        refuse("comparison", "use `relu` or `clamp`")

    # Left to Python, `x * (x != 0)` would be `x * True`.
    __gt__ = __le__ = __ge__ = __eq__ = __ne__ = __lt__
    __hash__ = object.__hash__

    def __array_ufunc__(self, function: Any, *arguments: Any, **options: Any) -> Rows:
        match function.__name__, arguments:
            case name, (_, Real() as number, _) if name in _ARITHMETIC:
                return _ARITHMETIC[name](float(number), self)
        refuse(f"numpy.{function.__name__}")

    @classmethod
    def __torch_function__(cls, function: Any, *arguments: Any, **options: Any) -> NoReturn:
        refuse(f"torch's {function.__name__}")


Operand = Rows | Parameter | float
