"""Operators written with other operators, down to those of `primitives.py`.

Each has torch's value, and torch's gradient at its kinks. An operator that torch itself composes
of others needs no entry. To teach Stratum a new function of a row, add its formula here.
"""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from stratum.tracing.bounds import Bounds, bounds
from stratum.tracing.draws import DRAWS, RANDOM
from stratum.tracing.primitives import registrar
from stratum.tracing.refusal import Unsupported

FORMULAS: dict[str, Callable[..., Any]] = {}
formula: Any = registrar(FORMULAS)

_MOST_OUTER_ENTRIES = 1 << 14

Dims = Sequence[int] | None


def _axis(x: Any) -> int | None:
    """The dimension of vertices or edges, if any."""
    return x.traced.axis if hasattr(x, "traced") else None


def _tensor(x: Any) -> Tensor:
    return x if isinstance(x, Tensor) else torch.tensor(x)


def _either(*operands: Any) -> Any:
    """One of the operands that is a stand-in."""
    return next(x for x in operands if hasattr(x, "traced"))


def _call(name: str, *operands: Any) -> Tensor:
    return _either(*operands).recorder.primitive(name, *operands)


def _useless(like: Any, why: str) -> Tensor:
    by_product = like.detach().clone()
    by_product.useless = why
    return by_product


def _clamp(x: Tensor, min: Any = None, max: Any = None) -> Tensor:
    x = x if min is None else torch.where(x < min, min, x)
    return x if max is None else torch.where(x > max, max, x)


def _maximum(a: Tensor, b: Tensor) -> Tensor:
    return torch.where(a == b, 0.5 * a + 0.5 * b, torch.where(a < b, b, a))


def _magnitude(x: Tensor) -> Tensor:
    return x * x.sign()


def _softplus(x: Tensor, beta: float = 1, threshold: float = 20) -> Tensor:
    is_large = beta * x > threshold
    return torch.where(is_large, x, torch.where(is_large, 0, beta * x).exp().log1p() / beta)


def _elu(x: Tensor, alpha: float = 1, scale: float = 1, input_scale: float = 1) -> Tensor:
    is_positive = x > 0
    negative = torch.where(is_positive, 0, input_scale * x).expm1()
    return scale * torch.where(is_positive, x, alpha * negative)


def _hardtanh(x: Tensor, least: float = -1, most: float = 1) -> Tensor:
    return torch.where(x <= least, least, torch.where(x >= most, most, x))


def _gelu(x: Tensor, approximate: str = "none") -> Tensor:
    if approximate == "none":
        return _call("exact_gelu", x)
    return 0.5 * x * (1 + (math.sqrt(2 / math.pi) * (x + 0.044715 * x * x * x)).tanh())


def _divide(a: Any, b: Any, rounding_mode: str | None = None) -> Tensor:
    if rounding_mode:
        raise Unsupported("it rounds a quotient. Use `/`")
    if hasattr(a, "traced") and not isinstance(b, Tensor) and abs(math.frexp(b)[0]) > 0.5:
        a.recorder.tensors.ops.divisors[torch.tensor(1 / b, dtype=torch.float32).item()] = float(b)
    return a * _tensor(b).reciprocal() if isinstance(b, Tensor) or b == 0 else a * (1 / b)


def _power(x: Tensor, exponent: Tensor) -> Tensor:
    """The logarithm in the exponent's gradient is kept away from zero."""
    if not hasattr(exponent, "traced") and exponent.numel() == 1:
        return x.pow(exponent.item()) + torch.zeros_like(exponent)
    is_zero = x == 0
    at_zero = torch.where(exponent == 1, x, torch.where(exponent < 0, math.inf, exponent == 0))
    return torch.where(
        is_zero, at_zero, _call("positive_power", torch.where(is_zero, 1, x), exponent)
    )


def _logic(combine: Callable[[Tensor, Tensor], Tensor]) -> Callable[[Tensor, Tensor], Tensor]:
    def on_masks(a: Any, b: Any) -> Tensor:
        if {_tensor(a).dtype, _tensor(b).dtype} != {torch.bool}:
            raise Unsupported("it does logic on tensors that are no masks. Compare them with 0")
        return combine(a, _tensor(b))

    return on_masks


FORMULAS |= {
    # Making tensors. What `empty` holds is unspecified, so it may as well be zeros.
    "zeros": lambda size, dtype=None, **_: torch.full(size, 0.0, dtype=dtype),
    "empty": lambda size, dtype=None, **_: torch.full(size, 0.0, dtype=dtype),
    "ones": lambda size, dtype=None, **_: torch.full(size, 1.0, dtype=dtype),
    "new_zeros": lambda x, size, dtype=None, **_: x.new_full(size, 0, dtype=dtype),
    "new_empty": lambda x, size, dtype=None, **_: x.new_full(size, 0, dtype=dtype),
    "new_ones": lambda x, size, dtype=None, **_: x.new_full(size, 1, dtype=dtype),
    "zeros_like": lambda x, dtype=None, **_: torch.full_like(x, 0, dtype=dtype),
    "empty_like": lambda x, dtype=None, **_: torch.full_like(x, 0, dtype=dtype),
    "ones_like": lambda x, dtype=None, **_: torch.full_like(x, 1, dtype=dtype),
    "zero": torch.zeros_like,
    "fill": lambda x, value: torch.zeros_like(x) + value,
    "copy": lambda x, source, non_blocking=False: torch.zeros_like(x) + source,
    # Arithmetic.
    "neg": lambda x: x * -1,
    "sub": lambda a, b, alpha=1: torch.add(a, b, alpha=-alpha),
    "rsub": lambda a, b, alpha=1: a * -alpha + b,
    "div": _divide,
    "addcmul": lambda x, a, b, value=1: x + value * a * b,
    "addcdiv": lambda x, a, b, value=1: x + value * a / b,
    "lerp": lambda a, b, weight: a + weight * (b - a),
    "pow.Scalar": lambda base, x: _power(_tensor(float(base)), x),
    "pow.Tensor_Tensor": _power,
    "exp2": lambda x: 2**x,
    "log2": lambda x: x.log() / math.log(2),
    "log10": lambda x: x.log() / math.log(10),
    "sign": lambda x: (x > 0).float() - (x < 0).float(),
    "abs": _magnitude,
    "clamp": _clamp,
    "clamp_min": _clamp,
    "clamp_max": lambda x, max: _clamp(x, None, max),
    "maximum": _maximum,
    "minimum": lambda a, b: -_maximum(-a, -b),
    # Comparisons.
    "gt": lambda a, b: torch.lt(_tensor(b), a),
    "le": lambda a, b: (a < b) | (a == b),
    "ge": lambda a, b: (a > b) | (a == b),
    "isnan": lambda x: x != x,
    "isinf": lambda x: (x == math.inf) | (x == -math.inf),
    "logical_and": lambda a, b: a.bool() & b.bool(),
    "logical_or": lambda a, b: a.bool() | b.bool(),
    "bitwise_and": _logic(torch.mul),
    "bitwise_or": _logic(lambda a, b: ~(~a * ~b)),
    "masked_fill": lambda x, mask, value: torch.where(mask, _tensor(value).to(x.dtype), x),
    # Activations.
    "gelu": _gelu,
    "elu": _elu,
    "celu": lambda x, alpha=1: _elu(x, alpha, 1, 1 / alpha),
    "silu": lambda x: x * x.sigmoid(),
    "softplus": _softplus,
    "log_sigmoid": lambda x: -_softplus(-x),
    "mish": lambda x: x * _softplus(x).tanh(),
    "hardtanh": _hardtanh,
    "hardsigmoid": lambda x: _hardtanh(x + 3, 0, 6) / 6,
    "hardswish": lambda x: x * _hardtanh(x + 3, 0, 6) / 6,
    "threshold": lambda x, threshold, value: torch.where(x <= threshold, value, x),
    "_prelu_kernel": lambda x, weight: torch.where(x > 0, x, weight * x),
    "glu": lambda x, dim=-1: x.chunk(2, dim)[0] * x.chunk(2, dim)[1].sigmoid(),
    # Products.
    "linear": lambda x, weight, bias=None: x @ weight.t() + (0 if bias is None else bias),
    "addmm": lambda x, a, b, beta=1, alpha=1: beta * x + alpha * (a @ b),
    "baddbmm": lambda x, a, b, beta=1, alpha=1: beta * x + alpha * (a @ b),
}


# Rearranging.


@formula("t")
def _t(x: Tensor) -> Tensor:
    return x.transpose(0, -1)


@formula("transpose")
def _transpose(x: Tensor, a: int, b: int) -> Tensor:
    order = list(range(x.dim()))
    if order:
        order[a], order[b] = order[b], order[a]
    return x.permute(order)


@formula("unsqueeze")
def _unsqueeze(x: Tensor, dim: int) -> Tensor:
    dim %= x.dim() + 1
    return x.view(*x.shape[:dim], 1, *x.shape[dim:])


@formula("squeeze")
def _squeeze(x: Tensor, dims: Any = None) -> Tensor:
    dims = _dims(x, [dims] if isinstance(dims, int) else dims)
    return x.view([size for dim, size in enumerate(x.shape) if size > 1 or dim not in dims])


@formula("select")
def _select(x: Tensor, dim: int, index: int) -> Tensor:
    return x.narrow(dim, range(x.shape[dim])[index], 1).squeeze(dim)


@formula("unbind")
def _unbind(x: Tensor, dim: int = 0) -> list[Tensor]:
    return [x.select(dim, index) for index in range(x.shape[dim])]


@formula("split_with_sizes")
def _split_with_sizes(x: Tensor, sizes: Sequence[int], dim: int = 0) -> list[Tensor]:
    return [x.narrow(dim, sum(sizes[:at]), size) for at, size in enumerate(sizes)]


@formula("split.Tensor")
def _split(x: Tensor, size: int, dim: int = 0) -> list[Tensor]:
    whole = x.shape[dim]
    return [x.narrow(dim, start, min(size, whole - start)) for start in range(0, whole, size)]


@formula("stack")
def _stack(tensors: Sequence[Tensor], dim: int = 0) -> Tensor:
    return torch.cat([x.unsqueeze(dim) for x in tensors], dim)


@formula("flip")
def _flip(x: Tensor, dims: Sequence[int]) -> Tensor:
    for dim in dims:
        x = torch.stack(x.unbind(dim)[::-1], dim)
    return x


@formula("constant_pad_nd")
def _pad(x: Tensor, widths: Sequence[int], value: float = 0) -> Tensor:
    for at, width in enumerate(widths):
        dim, shape = -1 - at // 2, list(x.shape)
        shape[dim] = width
        if width:
            x = torch.cat([x, x.new_full(shape, value)][:: 1 if at % 2 else -1], dim)
    return x


def _is_every_vertex(index: Any) -> bool:
    """Whether it is `arange(vertices)`, or lists some vertices in order."""
    return hasattr(index, "traced") and index.traced.are_numbers


def _number(x: Any) -> float | None:
    """What a stand-in holds everywhere, if that is known."""
    is_known = hasattr(x, "traced") and not x.traced.on_edges
    return x.recorder.tensors.ops.number(x.traced.columns) if is_known else None


@formula("sort")
def _sort(x: Tensor, *_: Any, **__: Any) -> tuple[Tensor, Tensor]:
    """Only a `batch` of one graph can be."""
    if x.dim() != 1 or _number(x) is None:
        raise Unsupported("Stratum has no `sort`. docs/models.md lists the operations that it has")
    return x.clone(), torch.arange(len(x))


def _is_class(index: Any) -> bool:
    """Whether it is a whole number for each vertex, such as its label."""
    return _axis(index) is not None and not index.traced.on_edges and index.dtype != torch.bool


def _bounds(x: Any) -> Bounds:
    if not hasattr(x, "traced"):
        return x.min().item(), x.max().item()
    ops = x.recorder.tensors.ops
    return bounds(ops.owners(x.traced.columns), ops.label_bounds)


def _from_the_start(index: Tensor, count: int) -> Tensor:
    """A negative index counts from the end."""
    may_be_negative = _is_class(index) and _bounds(index)[0] < 0
    return torch.where(index < 0, index + count, index) if may_be_negative else index


def _with_masks(indices: Sequence[Any]) -> list[Any]:
    """torch takes an index of bytes for a mask."""
    return [it.bool() if it is not None and it.dtype == torch.uint8 else it for it in indices]


@formula("index.Tensor")
def _index(x: Tensor, indices: Sequence[Any]) -> Tensor:
    indices = _with_masks(indices)
    given = [(dim, index) for dim, index in enumerate(indices) if index is not None]
    first = indices[0]
    if len(indices) == 1 and first.dim() > 1 and first.dtype == torch.bool and _number(first) == 1:
        return x.flatten(0, first.dim() - 1)
    if len(indices) == 1 and first.dim() == 2 and _is_class(first) and _axis(first) == 1:
        return torch.stack([x[it] for it in first])
    if x.dim() == len(given) == 2 and _axis(x) == 0 and _is_every_vertex(first):
        x = x[first]
        return x.gather(1, _from_the_start(indices[1], x.shape[1]).unsqueeze(1)).squeeze(1)
    if len(given) == 1 and x.dim() == 1 and _axis(x) is None and _is_class(indices[0]):
        return _entries(x, _from_the_start(indices[0], len(x)))
    if len(given) > 1 or given[0][1].dim() > 1:
        raise Unsupported("it indexes by several tensors at once. Index one dimension at a time")
    ((dim, index),) = given
    if index.dtype == torch.bool and not hasattr(index, "traced"):
        index = index.nonzero().squeeze(1)
    chosen = _call("index_select", x, dim, _from_the_start(index, x.shape[dim]))
    return chosen if index.dim() else chosen.squeeze(dim)


@formula("index_put")
def _index_put(
    x: Tensor, indices: Sequence[Any], values: Tensor, accumulate: bool = False
) -> Tensor:
    index, *others = _with_masks(indices)
    if not others and index.dtype == torch.bool and values.numel() == 1 and not accumulate:
        return x.masked_fill(index.view(*index.shape, *[1] * (x.dim() - index.dim())), values)
    if not others and _is_every_vertex(index) and not accumulate:
        return x.index_copy(0, index, values.expand(len(index), *x.shape[1:]))
    is_mask = not others and index.dtype == torch.bool and index.dim() == 1 and _axis(index) == 0
    if is_mask:
        values = x[index] + values if accumulate else values
        if index.traced.on_edges:
            return _call("overwritten", x, index, values)
        return x.index_put((index.nonzero()[:, 0],), values)
    if others or _axis(index) is None or not index.traced.on_edges:
        raise Unsupported("it writes to part of a tensor. Use `torch.where` or `torch.cat`")
    if not len(index):
        return x
    values = values.expand(len(index), *x.shape[1:])
    if accumulate:
        return x.index_add(0, index, values)
    # `add_remaining_self_loops` keeps a loop's weight. Of repeated loops torch keeps the last.
    if [edges.loops for edges, _ in index.traced.parts] != ["only"]:
        raise Unsupported("it lets one of a vertex's edges overwrite the others. Sum them")
    values = _call("on_last_loop", values) if _axis(values) is not None else values
    return x.scatter_reduce(0, _like(index, values, 0), values, "mean", include_self=False)


@formula("index_copy")
def _index_copy(x: Tensor, dim: int, index: Tensor, rows: Tensor) -> Tensor:
    if not _is_every_vertex(index):
        raise Unsupported("it writes to part of a tensor. Use `torch.where` or `torch.cat`")
    dim, count = dim % x.dim(), x.shape[dim]
    if len(index) == count:
        return rows
    chosen = _like(_call("chosen", index, count), x, dim)
    return torch.where(chosen, _either(index).recorder.primitive("resized", rows, dim, count), x)


# Random numbers.


def _uniform(like: Tensor) -> Tensor:
    if not hasattr(like, "traced"):
        raise Unsupported(RANDOM)
    return _call("uniform_like", like)


FORMULAS |= {name: functools.partial(draw, _uniform) for name, draw in DRAWS.items()}


# Reductions.


def _dims(x: Tensor, dims: Dims) -> list[int]:
    return sorted(range(x.dim())[dim] for dim in dims) if dims and x.dim() else list(range(x.dim()))


def _dropped(x: Tensor, dims: list[int], keepdim: bool) -> Tensor:
    return x if keepdim or not dims else x.squeeze(dims)


def _sum_within_rows(x: Tensor, dims: list[int]) -> tuple[Tensor, int]:
    """The sum over all of `dims` but that of vertices, and its number of terms."""
    within = [dim for dim in reversed(dims) if dim != _axis(x)]
    total = functools.reduce(lambda x, dim: _call("sum_along", x, dim), within, x)
    return total, math.prod(x.shape[dim] for dim in within)


@formula("sum")
def _sum(x: Tensor, dims: Dims = None, keepdim: bool = False, dtype: Any = None) -> Tensor:
    if dtype is not None:
        return _sum(x.to(dtype), dims, keepdim).to(dtype)
    dims = _dims(x, dims)
    total, _ = _sum_within_rows(x, dims)
    if _axis(x) in dims:
        total = _call("mean_of_vertices", total) * _call("vertex_count", x)
    result: Any = _dropped(total, dims, keepdim)
    if x.dtype == torch.bool and x.dim() == 1 and _axis(x) == 0:
        result.counts = _either(x).traced
    return result


@formula("mean")
def _mean(x: Tensor, dims: Dims = None, keepdim: bool = False, dtype: Any = None) -> Tensor:
    x, dims = x.to(dtype or x.dtype), _dims(x, dims)
    total, terms = _sum_within_rows(x, dims)
    mean = _call("mean_of_vertices", total / terms) if _axis(x) in dims else total / terms
    return _dropped(mean, dims, keepdim)


@formula("var.correction")
def _variance(
    x: Tensor, dims: Dims = None, correction: Any = None, keepdim: bool = False
) -> Tensor:
    dims, correction = _dims(x, dims), 1 if correction is None else correction
    biased = (x - x.mean(dims, True)).square().mean(dims, keepdim)
    terms: Any = math.prod(x.shape[dim] for dim in dims if dim != _axis(x))
    terms = terms * _call("vertex_count", x) if _axis(x) in dims else terms
    return biased * (terms / (terms - correction)) if correction else biased


def _root(x: Tensor, power: float = 2) -> Tensor:
    """A root whose gradient at zero is zero, as those of torch's norms are."""
    return torch.where(x == 0, 0, torch.where(x == 0, 1, x).pow(1 / power))


@formula("std.correction")
def _deviation(
    x: Tensor, dims: Dims = None, correction: Any = None, keepdim: bool = False
) -> Tensor:
    return _root(_variance(x, dims, correction, keepdim))


@formula("linalg_vector_norm")
def _norm(
    x: Tensor, ord: float = 2, dims: Dims = None, keepdim: bool = False, dtype: Any = None
) -> Tensor:
    x = x.to(dtype or x.dtype)
    if ord == math.inf:
        return x.abs().amax(_dims(x, dims), keepdim)
    if ord < 1:
        raise Unsupported(f"it takes a norm of order {ord}. Use 1 or more")
    return _root((x if ord == 2 else x.abs()).pow(ord).sum(_dims(x, dims), keepdim), ord)


@formula("norm.ScalarOpt_dim", "norm.Scalar")
def _old_norm(x: Tensor, p: float | None = 2, dims: Dims = None, keepdim: bool = False) -> Tensor:
    return _norm(x, 2 if p is None else p, dims, keepdim)


@formula("cosine_similarity")
def _cosine(a: Tensor, b: Tensor, dim: int = 1, eps: float = 1e-8) -> Tensor:
    """torch raises the norms to `eps` without telling the gradient."""

    def unit(x: Tensor) -> Tensor:
        norm = _norm(x, 2, [dim], True)
        return x / (norm + (norm.clamp(min=eps) - norm).detach())

    a, b = torch.broadcast_tensors(a, b)
    return (unit(a) * unit(b)).sum(dim)


def _greatest(x: Tensor, dims: list[int]) -> Tensor:
    if _axis(x) in dims:
        raise Unsupported(
            "it takes the greatest of all vertices or edges. Where PyG does so to count the "
            "vertices, pass it `num_nodes=x.size(0)`; otherwise use `mean`"
        )
    return functools.reduce(lambda x, dim: _call("greatest_along", x, dim), dims, x)


@formula("amax", "max.default")
def _amax(x: Tensor, dims: Dims = None, keepdim: bool = False) -> Tensor:
    """Ties share the gradient."""
    dims = _dims(x, dims)
    wins = x == _greatest(x, dims)
    return torch.where(wins, x, 0).sum(dims, keepdim) / wins.sum(dims, keepdim)


@formula("amin", "min.default")
def _amin(x: Tensor, dims: Dims = None, keepdim: bool = False) -> Tensor:
    return -_amax(-x, dims, keepdim)


@formula("max.dim")
def _max(x: Tensor, dim: int, keepdim: bool = False) -> tuple[Tensor, Tensor]:
    """The first of a tie gets the gradient."""
    _greatest(x, _dims(x, [dim]))
    best = functools.reduce(lambda a, b: torch.where(a < b, b, a), x.split(1, dim))
    best = best.clone() if keepdim else best.squeeze(dim).clone()
    return best, _useless(best, "it uses where a maximum is. Compare with the maximum instead")


@formula("min.dim")
def _min(x: Tensor, dim: int, keepdim: bool = False) -> tuple[Tensor, Tensor]:
    best, where = _max(-x, dim, keepdim)
    return -best, where


@formula("logsumexp")
def _logsumexp(x: Tensor, dims: Dims, keepdim: bool = False) -> Tensor:
    dims = _dims(x, dims)
    top = _greatest(x, dims)
    return _dropped((x - top).exp().sum(dims, True).log() + top, dims, keepdim)


@formula("_softmax")
def _softmax(x: Tensor, dim: int, half_to_float: bool) -> Tensor:
    weights = (x - _greatest(x, _dims(x, [dim]))).exp()
    return weights / weights.sum(dim, True)


@formula("_log_softmax")
def _log_softmax(x: Tensor, dim: int, half_to_float: bool) -> Tensor:
    shifted = x - _greatest(x, _dims(x, [dim]))
    return shifted - shifted.exp().sum(dim, True).log()


@formula("matmul", "mm", "bmm", "mv", "dot")
def _matmul(a: Tensor, b: Tensor) -> Tensor:
    if b.dim() == 1:
        return (a @ b.unsqueeze(1)).squeeze(-1)
    if a.dim() == 1:
        return (a.unsqueeze(0) @ b).squeeze(-2)
    if _axis(b) == b.dim() - 1 and _axis(a) is None:
        return (b.mT @ a.mT).mT
    if _axis(b) == b.dim() - 2 and _axis(a) == a.dim() - 1:
        return _outer_sum([a.unsqueeze(-1), b.unsqueeze(-3)], [-2])
    if _axis(b) is not None:
        if _axis(b) >= b.dim() - 2:  # type: ignore[operator]
            raise Unsupported(
                "it multiplies by a matrix that spans all vertices. Follow `edge_index` with a "
                "`MessagePassing` layer instead"
            )
        return (a.unsqueeze(-2) * b.mT.unsqueeze(-3)).sum(-1)
    outer = torch.broadcast_shapes(a.shape[:-2], b.shape[:-2])
    b = b.view(*[1] * (len(outer) + 2 - b.dim()), *b.shape)
    return _call("shared_matmul", a.expand(*outer, -1, -1), b)


@formula("einsum")
def _einsum(equation: str, operands: Sequence[Tensor], path: Any = None) -> Tensor:
    """torch's own would fold the vertices into a product, if they are summed over."""
    given, arrow, wanted = equation.replace(" ", "").partition("->")
    named = list(zip(given.split(","), operands, strict=True))
    is_plain = arrow and "." not in equation and all(len({*it}) == len(it) for it, _ in named)
    if not is_plain or all(_axis(x) is None or it[_axis(x) or 0] in wanted for it, x in named):
        return torch.ops.aten.einsum.default.decompose(equation, operands, path=path)
    letters = list(dict.fromkeys(wanted + given.replace(",", "")))
    factors = (
        x.permute([its.index(it) for it in letters if it in its]).reshape(
            [x.shape[its.index(it)] if it in its else 1 for it in letters]
        )
        for its, x in named
    )
    return _outer_sum(list(factors), list(range(len(wanted), len(letters))))


def _outer_sum(factors: list[Tensor], dims: list[int]) -> Tensor:
    """Such as `k.T @ v`, for which each vertex makes its whole outer product."""
    products = functools.reduce(torch.mul, factors)
    if (entries := _either(products).traced.columns.size) > _MOST_OUTER_ENTRIES:
        raise Unsupported(
            f"it sums products of {entries:,} entries over all vertices, as in `k.T @ v`. Give "
            f"all heads together at most {_MOST_OUTER_ENTRIES:,}"
        )
    return products.sum(dims)


# Normalisation.


@formula("_weight_norm")
def _weight_norm(weight: Tensor, lengths: Tensor, dim: int = 0) -> Tensor:
    others = [at for at in range(weight.dim()) if at != dim]
    return weight * (lengths / _norm(weight, 2, others, True))


def _affine(x: Tensor, weight: Any, bias: Any, shape: Sequence[int]) -> Tensor:
    x = x if weight is None else x * weight.view(shape)
    return x if bias is None else x + bias.view(shape)


def _last_dims(x: Tensor, shape: Sequence[int]) -> list[int]:
    if list(x.shape[-len(shape) :]) != list(shape):
        raise RuntimeError(f"a norm for {list(shape)} is applied to the shape {list(x.shape)}")
    return list(range(-len(shape), 0))


@formula("layer_norm")
def _layer_norm(
    x: Tensor, shape: Any, weight: Any = None, bias: Any = None, eps: float = 1e-5, _: Any = None
) -> Tensor:
    return _affine(
        _rms_norm(x - x.mean(_last_dims(x, shape), True), shape, None, eps), weight, bias, shape
    )


@formula("rms_norm")
def _rms_norm(x: Tensor, shape: Any, weight: Any = None, eps: float | None = None) -> Tensor:
    eps = torch.finfo(x.dtype).eps if eps is None else eps
    return _affine(
        x * (x.square().mean(_last_dims(x, shape), True) + eps).rsqrt(), weight, None, shape
    )


@formula("group_norm")
def _group_norm(
    x: Tensor, groups: int, weight: Any = None, bias: Any = None, eps: float = 1e-5, _: Any = None
) -> Tensor:
    grouped = x.view(len(x), groups, -1)
    normal = _layer_norm(grouped, grouped.shape[2:], eps=eps).view(x.shape)
    return _affine(normal, weight, bias, [-1] + [1] * (x.dim() - 2))


@formula("batch_norm")
def _batch_norm(
    x: Any,
    weight: Any,
    bias: Any,
    running_mean: Any,
    running_variance: Any,
    training: bool,
    momentum: float,
    eps: float,
    _: Any,
) -> Tensor:
    shape, dims = [x.shape[1]] + [1] * (x.dim() - 2), [0, *range(2, x.dim())]
    if not training:
        centred, variance = x - running_mean.view(shape), running_variance.view(shape)
        return _affine(centred * (variance + eps).rsqrt(), weight, bias, shape)
    mean = x.mean(dims, True)
    centred = x - mean
    variance = centred.square().mean(dims, True)
    if running_mean is not None:
        samples = math.prod(x.shape[dim] for dim in dims if dim != _axis(x))
        x.recorder.track(running_mean, mean, momentum, None)
        if x.shape[_axis(x) or 0] == x.recorder.tensors.vertices:
            x.recorder.track(running_variance, variance, momentum, samples)
        else:
            count = samples * _call("vertex_count", x)
            unbiased = (centred.square() * (count / (count - 1))).mean(dims, True)
            x.recorder.track(running_variance, unbiased, momentum, None)
    return _affine(centred * (variance + eps).rsqrt(), weight, bias, shape)


# Recurrent cells.


@formula("lstm.input")
def _lstm(
    x: Tensor,
    first: Sequence[Tensor],
    weights: Sequence[Tensor],
    has_biases: bool,
    layers: int,
    dropout: float,
    train: bool,
    bidirectional: bool,
    batch_first: bool,
) -> tuple[Tensor, Tensor, Tensor]:
    """Over a sequence within each row, as in `JumpingKnowledge("lstm")`."""
    ways, each = 1 + bidirectional, 2 + 2 * has_biases
    if len(weights) != layers * ways * each or (train and dropout and layers > 1):
        raise Unsupported("its LSTM has projections or dropout. Stack plain LSTMs instead")
    steps, lasts = x.unbind(int(batch_first)), []
    for layer in range(layers):
        outputs = []
        for at, direction in zip(range(layer * ways, (layer + 1) * ways), (1, -1), strict=False):
            states = [(first[0][at], first[1][at])]
            for step in steps[::direction]:
                states.append(torch.lstm_cell(step, states[-1], *weights[at * each :][:each]))
            outputs.append([hidden for hidden, _ in states[1:]][::direction])
            lasts.append(states[-1])
        steps = tuple(torch.cat(parts, 1) for parts in zip(*outputs, strict=True))
    hidden, cells = (torch.stack(it) for it in zip(*lasts, strict=True))
    return torch.stack(steps, int(batch_first)), hidden, cells


@formula("lstm_cell")
def _lstm_cell(
    x: Tensor, state: Any, w: Tensor, u: Tensor, b: Any = None, c: Any = None
) -> tuple[Tensor, Tensor]:
    gates = functional.linear(x, w, b) + functional.linear(state[0], u, c)
    enter, forget, new, leave = gates.chunk(4, 1)
    cell = forget.sigmoid() * state[1] + enter.sigmoid() * new.tanh()
    return leave.sigmoid() * cell.tanh(), cell


@formula("gru_cell")
def _gru_cell(
    x: Tensor, hidden: Tensor, w: Tensor, u: Tensor, b: Any = None, c: Any = None
) -> Tensor:
    new, old = functional.linear(x, w, b).chunk(3, 1), functional.linear(hidden, u, c).chunk(3, 1)
    reset, keep = ((new[at] + old[at]).sigmoid() for at in (0, 1))
    return (new[2] + reset * old[2]).tanh().lerp(hidden, keep)


# Over neighbours.


def _like(index: Tensor, rows: Tensor, dim: int) -> Tensor:
    return index.view([-1 if at == dim % rows.dim() else 1 for at in range(rows.dim())]).expand_as(
        rows
    )


@formula("index_add")
def _index_add(into: Tensor, dim: int, index: Tensor, rows: Tensor, alpha: float = 1) -> Tensor:
    return into.scatter_add(dim, _like(index, rows, dim), alpha * rows)


def _scatter_whole(into: Tensor, dim: int, index: Tensor, rows: Tensor, reduce: str) -> Tensor:
    if reduce == "mean":
        raise Unsupported("it rounds a mean of whole numbers. Convert them with `.float()`")
    return _scatter_reduce(into.float(), dim, index, rows.float(), reduce, False) != 0


def _scatter_product(zeros: Tensor, dim: int, index: Tensor, rows: Tensor) -> Tensor:
    """As a sum of logarithms. A lone zero gets the product of the others as its gradient."""
    is_zero = rows == 0
    each = torch.where(is_zero, 1, rows).abs().log(), rows < 0, is_zero, rows * is_zero
    logs, negatives, count, lone = (zeros.scatter_add(dim, index, it.float()) for it in each)
    others = logs.exp() * (math.pi * negatives).cos().sign()
    return others * torch.where(count == 1, lone, count == 0)


@formula("scatter_reduce")
def _scatter_reduce(
    into: Tensor, dim: int, index: Tensor, rows: Tensor, reduce: str, include_self: bool = True
) -> Tensor:
    if reduce == "sum" and include_self:
        return into.scatter_add(dim, index, rows)
    if reduce == "prod" and include_self:
        return into * _scatter_product(torch.zeros_like(into), dim, index, rows)
    if reduce == "prod" or include_self:
        raise Unsupported(
            f"it takes the {reduce} of neighbours with `include_self={include_self}`. Use the "
            "sum, mean, amax or amin, with `include_self=False`"
        )
    if not rows.is_floating_point() and (reduce == "mean" or rows.dtype == torch.bool):
        return _scatter_whole(into, dim, index, rows, reduce)
    if reduce == "amax":
        return _call("scatter_max", into, dim, index, rows)
    if reduce == "amin":
        return -_call("scatter_max", -into, dim, index, -rows)
    total, count = (
        torch.zeros_like(into).scatter_add(dim, index, it) for it in (rows, torch.ones_like(rows))
    )
    return torch.where(count > 0, total / count.clamp(min=1) if reduce == "mean" else total, into)


# Labels and losses.


def _one_hot(classes: Tensor, count: int) -> Tensor:
    """A mask with one more dimension."""
    return classes.unsqueeze(-1) == torch.tensor(range(count))


def _entries(x: Tensor, classes: Tensor) -> Tensor:
    """The entry of `x` for each class, and 0 for one that it lacks."""
    return torch.where(_one_hot(classes, len(x)), x, 0).sum(-1)


@formula("one_hot")
def _counted_one_hot(classes: Tensor, num_classes: int = -1) -> Tensor:
    if num_classes < 0:
        raise Unsupported("it leaves `one_hot` to count the classes. Pass `num_classes`")
    return _one_hot(classes, num_classes).long()


@formula("gather")
def _gather(x: Tensor, dim: int, index: Tensor, sparse_grad: bool = False) -> Tensor:
    if x.dim() == 1 and _axis(x) is None:
        return _entries(x, index) if _is_class(index) else x[index]
    if _axis(index) is None or index.traced.on_edges or _dims(x, [dim]) == [_axis(x)]:
        raise Unsupported("it gathers rows by a tensor. Write `x[index]`, or `x[:, columns]`")
    x, index = x.movedim(dim, -1), index.movedim(dim, -1)
    if x.shape[:-1] != index.shape[:-1]:
        raise Unsupported("it gathers from part of a tensor. Slice the tensor first")
    return torch.where(_one_hot(index, x.shape[-1]), x.unsqueeze(-2), 0).sum(-1).movedim(-1, dim)


@formula("scatter.value")
def _scatter_value(x: Tensor, dim: int, index: Tensor, value: float) -> Tensor:
    if _axis(index) != 0 or index.traced.on_edges or index.shape != (len(x), 1) or dim == 0:
        raise Unsupported("it writes to part of a tensor. Use `torch.where` or `F.one_hot`")
    return torch.where(_one_hot(index[:, 0], x.shape[1]), value, x)


def _reduced(losses: Tensor, reduction: int) -> Tensor:
    return [torch.clone, torch.mean, torch.sum][reduction](losses)


@formula("nll_loss_nd", "nll_loss")
def _nll_loss(
    logs: Tensor,
    classes: Tensor,
    weight: Any = None,
    reduction: int = 1,
    ignore_index: int = -100,
    smoothing: float = 0,
) -> Tensor:
    if logs.dim() != 2 or classes.shape != logs.shape[:1]:
        raise RuntimeError(f"the classes {list(classes.shape)} do not suit {list(logs.shape)}")
    weighted = logs if weight is None else logs * weight
    losses = -weighted.gather(1, classes.unsqueeze(1)).squeeze(1)
    losses = losses.lerp(-weighted.mean(1), smoothing) if smoothing else losses
    masses = None if weight is None else weight.gather(0, classes)
    least, most = _bounds(classes)
    if least <= ignore_index <= most:
        counts = classes != ignore_index
        losses, masses = losses * counts, counts * (1.0 if masses is None else masses)
    if reduction == 1 and masses is not None:
        return losses.sum() / masses.sum()
    return _reduced(losses, reduction)


@formula("cross_entropy_loss")
def _cross_entropy(
    x: Tensor,
    target: Tensor,
    weight: Any = None,
    reduction: int = 1,
    ignore_index: int = -100,
    smoothing: float = 0,
) -> Tensor:
    logs = x.log_softmax(1)
    if not target.is_floating_point():
        return _nll_loss(logs, target, weight, reduction, ignore_index, smoothing)
    shares = (target * (1 - smoothing) + smoothing / x.shape[1]) * (1 if weight is None else weight)
    return _reduced(-(logs * shares).sum(1), reduction)


@formula("binary_cross_entropy_with_logits")
def _binary_cross_entropy_with_logits(
    x: Tensor, y: Tensor, weight: Any = None, pos_weight: Any = None, reduction: int = 1
) -> Tensor:
    positive = y if pos_weight is None else y * pos_weight
    losses = positive * _softplus(-x) + (1 - y) * _softplus(x)
    return _reduced(losses if weight is None else losses * weight, reduction)


@formula("binary_cross_entropy")
def _binary_cross_entropy(p: Tensor, y: Tensor, weight: Any = None, reduction: int = 1) -> Tensor:
    def log(x: Tensor) -> Tensor:
        return torch.where(x == 0, -100, torch.where(x == 0, 1, x).log())

    if hasattr(p, "traced"):
        ops = _either(p).recorder.tensors.ops
        ops.takes_probabilities |= all(
            it.kind == "given" for it in ops.owners(_either(p).traced.columns)
        )
    losses = -(y * log(p) + (1 - y) * log(1 - p))
    return _reduced(losses if weight is None else losses * weight, reduction)


@formula("huber_loss")
def _huber_loss(x: Tensor, y: Tensor, reduction: int = 1, delta: float = 1) -> Tensor:
    error = (x - y).abs()
    return _reduced(
        torch.where(error < delta, error * error / 2, delta * (error - delta / 2)), reduction
    )


@formula("smooth_l1_loss")
def _smooth_l1_loss(x: Tensor, y: Tensor, reduction: int = 1, beta: float = 1) -> Tensor:
    return _huber_loss(x, y, reduction, beta) / beta if beta else _reduced((x - y).abs(), reduction)


@formula("mse_loss")
def _mse_loss(x: Tensor, y: Tensor, reduction: int = 1) -> Tensor:
    return _reduced((x - y).square(), reduction)
