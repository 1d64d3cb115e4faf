"""Messages that read an edge's own features or type, as the engine's `Formula`.

Such a row is traced as if it were a function of the source alone, with values that are `by_edge`.
When it is scattered, those values are cut out of the recording and become the formula. All else
that it reads is computed once a vertex, and given to the formula as its inputs.
"""

import functools
from collections.abc import Sequence
from typing import Any

import numpy as np

from stratum.tracing.layers import needed, written
from stratum.tracing.operations import Columns, Operations, Value
from stratum.tracing.refusal import Unsupported

Node = dict[str, Any]

_SHARED = ("constant", "constants", "parameter")
_AT_TARGET = ("target", "target_by_type")

NEEDS_THE_TARGET = (
    "a message reads its edge's own features on self loops alone, or goes against edges that were "
    "counted by type. Call `remove_self_loops` first, or import the graph that you want"
)


class NeedsBothEnds(Unsupported):
    """A step does not suit the form that a row of edges has. See `both_ends.py`."""


def at_target(ops: Operations, x: Columns) -> Columns:
    """A maximum, such as the shift of a softmax, as each edge's target has it."""
    if not ops.by_vertex(x):
        return x
    is_maximum = (it.kind == "messages" and it.argument["greatest"] for it in needed(ops.owners(x)))
    if ops.is_learned(x) or ops.by_edge(x) or not any(is_maximum):
        raise NeedsBothEnds(NEEDS_THE_TARGET)
    return read_at_target(ops, x)


def read_at_target(ops: Operations, x: Columns) -> Columns:
    """`x` of the end that an edge's row goes to, with no gradient."""
    if not ops.by_vertex(x):
        return x
    return ops.each(lambda x: ops.record("target", None, [x]), ops.detach(x))


def on_loop(ops: Operations, x: Columns, weight: Value | None = None) -> Columns:
    """What `x` is on a vertex's own loop, if it reads only the edge's ends and this `weight`."""

    @functools.cache
    def own(value: Value) -> Value:
        if value.kind == "target":
            return value.inputs[0]
        if not value.by_edge:
            return value
        if weight and (value.kind, value.argument) == ("edge", "weight"):
            return weight
        if not value.inputs or value.kind in _AT_TARGET:
            raise NeedsBothEnds(NEEDS_THE_TARGET)
        return ops.record(value.kind, value.argument, list(map(own, value.inputs)), value.width)

    return ops.each(own, x) if ops.by_edge(x) else x


def shared_maximum(ops: Operations, x: Columns, edges: dict[str, Any]) -> tuple[Columns, Columns]:
    """Its gradient is shared by the edges on which `x` equals it. Their number comes second."""
    level = ops.detach(x)
    top = ops.each(lambda it: send(ops, it, edges, greatest=True), level)
    # This is 1 on each of those edges, and has the gradient of `x`.
    one = ops.with_gradient(ops.constant(1), x, ops.constant(1))
    won = ops.multiply(one, ops.binary("equal", level, read_at_target(ops, top)))
    winners = ops.each(lambda it: send(ops, it, edges), won)
    count = ops.detach(winners)
    return ops.with_gradient(top, winners, ops.reciprocal_or_one(count)), count


def send(ops: Operations, message: Value, edges: dict[str, Any], greatest: bool = False) -> Value:
    """Each vertex's sum of `message` over its edges, or with no gradient their maximum."""
    if edges["loops"] not in ("keep", "drop"):
        raise NeedsBothEnds(NEEDS_THE_TARGET)
    if greatest and message.learned:
        raise NeedsBothEnds(NEEDS_THE_TARGET)
    inputs: dict[str, list[Value]] = {"source": [], "target": []}
    nodes: list[dict[str, Any]] = []
    numbers: dict[Value, int] = {}

    def push(op: Any, inputs: list[int], width: int) -> int:
        nodes.append({"op": op, "inputs": inputs, "width": width})
        return len(nodes) - 1

    def read(kind: str, value: Value, width: int) -> int:
        values = inputs[kind.removesuffix("_by_type")]
        values += [value] * (value not in values)
        start = sum(it.width for it in values[: values.index(value)])
        return push({"edge": {kind: start}}, [], width)

    def number(value: Value) -> int:
        if value not in numbers:
            if value.kind in _AT_TARGET:
                numbers[value] = read(value.kind, value.inputs[0], value.width)
            elif value.by_edge or value.kind in _SHARED:
                numbers[value] = written(value, list(map(number, value.inputs)), push)
            else:
                numbers[value] = read("source", value, value.width)
        return numbers[value]

    number(message)
    inputs["source"] = inputs["source"] or [ops.record("constant", 0.0, [], 1)]
    joined = [
        ops.side_by_side(np.concatenate([it.columns for it in values]))
        for values in inputs.values()
        if values
    ]
    inner = [it for it in numbers if it.by_edge or it.kind in _SHARED]
    formula = {
        "edges": edges | {"weighted": False},
        "greatest": greatest,
        "nodes": nodes,
        "passes_gradient": message.learned,
        "reads": sorted({name for it in inner for name in it.parameters}),
    }
    result = ops.record("messages", formula, joined, message.width * (1 + greatest))
    return ops.record("slice", 0, [result], message.width) if greatest else result


def leading_to(nodes: Sequence[Node], last: int) -> list[Node]:
    """The formula that ends in one of its nodes."""
    used = {last}
    for at in range(last, -1, -1):
        used.update(nodes[at]["inputs"] if at in used else ())
    order = sorted(used)
    return [nodes[at] | {"inputs": [*map(order.index, nodes[at]["inputs"])]} for at in order]
