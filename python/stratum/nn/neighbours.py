"""The operations that follow edges. Only their results ever cross between machines."""

from typing import Any, Literal

from stratum.errors import BadInputError
from stratum.nn._rows import Rows, refuse
from stratum.nn.functional import cat, leaky_relu

SelfLoops = Literal["keep", "drop", "one"]


def aggregate(
    x: Rows,
    reduce: Literal["sum", "mean", "max"] = "sum",
    *,
    weighted: bool = False,
    edge_type: int | None = None,
    self_loops: SelfLoops = "keep",
    reverse: bool = False,
) -> Rows:
    """For each vertex v, reduces `x[u]` over the edges u → v. With no such edge it gives zeros.

    `weighted` multiplies each row by its edge's `edge_weight`; a mean still divides by the number
    of edges, as in PyG. `edge_type` follows only edges of that type. `self_loops` keeps the graph's
    loops, drops them, or puts exactly one of weight 1 on every vertex. `reverse` follows v → u.
    """
    edges = _edges(weighted, edge_type, self_loops, reverse)
    match reduce:
        case "sum":
            return x.apply({"aggregate": edges})
        case "mean":
            count = degree(x, edge_type=edge_type, self_loops=self_loops, reverse=reverse)
            return x.apply({"aggregate": edges}) / count.clamp(min=1.0)
        case "max":
            and_winners = x.apply({"maximum": edges}, x.source("name", 1), width=2 * x.width)
            return and_winners[:, : x.width]
    refuse(f"aggregate(reduce={reduce!r})", "use 'sum', 'mean' or 'max'")


def degree(
    x: Rows,
    *,
    weighted: bool = False,
    edge_type: int | None = None,
    self_loops: SelfLoops = "keep",
    reverse: bool = False,
) -> Rows:
    """One column: what `aggregate` would sum if every entry of `x` were 1."""
    edges = _edges(weighted, edge_type, self_loops, reverse)
    if weighted or edge_type is not None:
        # The dataset stores no such count, so one layer exchanges for it and the rest reuse it.
        known = x.trace.constants
        if repr(edges) not in known:
            known[repr(edges)] = x.source({"constant": 1.0}, 1).apply({"aggregate": edges}).number
        return Rows(x.trace, known[repr(edges)])
    count = x.source({"degree": "out" if reverse else "in"}, 1)
    if self_loops != "keep":
        count -= x.source({"degree": "loops"}, 1)
    return count + 1 if self_loops == "one" else count


def attend(
    x: Rows,
    source: Rows,
    target: Rows,
    *,
    negative_slope: float = 0.2,
    edge_type: int | None = None,
    self_loops: SelfLoops = "keep",
) -> Rows:
    """GAT's attention: the mean of `x[u]` over the edges u → v, weighted by a softmax.

    `source` and `target` have a column for each head, and `x` an equal group of columns. An edge
    scores `leaky_relu(source[u] + target[v])`. Besides sums, only these scalars cross machines.
    """
    heads = source.width
    if target.width != heads or x.width % heads or negative_slope < 0:
        raise BadInputError(
            f"`attend` got {x.width} columns, {heads} and {target.width} scores and a slope of "
            f"{negative_slope}: give each head a score at both ends and an equal share of the "
            "columns, and use a slope of 0 or more"
        )
    best = aggregate(source.detach(), "max", edge_type=edge_type, self_loops=self_loops)
    # Taking away the greatest score changes no softmax, and keeps every weight at most 1.
    scalars = cat([target, leaky_relu(best + target.detach(), negative_slope)])
    edges = _edges(False, edge_type, self_loops, False)
    op = {"attend": {"edges": edges, "slope": negative_slope}}
    total = x.source({"constant": 1.0}, heads).apply(op, source, scalars)
    # The best edge weighs exactly 1, so this floor only touches vertices that have no edge.
    return x.apply(op, source, scalars).apply("multiply", total.clamp(min=0.5).reciprocal())


def _edges(weighted: bool, edge_type: int | None, loops: str, reverse: bool) -> dict[str, Any]:
    if loops not in ("keep", "drop", "one"):
        refuse(f"self_loops={loops!r}", "use 'keep', 'drop' or 'one'")
    return {"reversed": reverse, "loops": loops, "weighted": weighted, "edge_type": edge_type}
