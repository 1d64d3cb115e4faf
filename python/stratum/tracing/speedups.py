"""Records a call again, with some operations in a form that the engine runs faster.

This comes after the recording that a module's signature is taken from. So a new rule changes no
signature, and earlier runs can still be gone on from. See journal/strips-of-edges.md.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from stratum.tracing import softmax_sums
from stratum.tracing.edge_formulas import Node, leading_to
from stratum.tracing.layers import needed
from stratum.tracing.module import Call
from stratum.tracing.operations import Operations, Value

# `BLOCK_SUMS` in the engine. A part of a parameter starts at a multiple of it.
_BLOCK_SUMS = 64
# Likewise `LEAST_SAVED`. With a smaller matrix, it does not pay to leave rows out.
_LEAST_SAVED = 8 << 10


def faster(call: Call, shapes: dict[str, tuple[int, ...]], learned: set[str]) -> Call:
    """The same vertices' rows and statistics."""
    ops, made = Operations(shapes, learned), dict[Value, Value]()
    means = [it.mean for it in call.statistics]
    values = needed([call.output, *means, *filter(None, [call.head_input])])
    # What the last matrix is applied to is the model's embedding, and stays as it is.
    last = [it for it in values if it.kind == "mat_mul"][-1:]
    softmaxes = softmax_sums.pairs(values)
    for old in softmax_sums.in_order(values, softmaxes):
        ops.module, ops.call, inputs = old.module, old.call, [made[it] for it in old.inputs]
        if old in softmaxes:
            made[old] = softmaxes[old].record(ops, made)
        elif old.kind == "mat_mul" and old not in last:
            made[old] = _product(ops, old, inputs[0], call.kinds.get(old))
        else:
            typed = old.kind == "messages" and _by_type(ops, old, inputs)
            made[old] = typed or ops.record(old.kind, old.argument, inputs, old.width)
    return replace(
        call,
        output=made[call.output],
        statistics=[replace(it, mean=made[it.mean]) for it in call.statistics],
        head_input=call.head_input and made[call.head_input],
    )


def _product(ops: Operations, product: Value, x: Value, kind: int | None) -> Value:
    """A row that is padded with zeros meets only its own rows of a stack of matrices.

    The rows of all but one `kind` become zeros, which the engine leaves out of a product.
    """
    argument, width = product.argument, product.width
    if x.kind == "pad" and not argument["transposed"]:
        (x,), start = x.inputs, x.argument
        first = next(it for it in range(start, -1, -1) if not it * width % _BLOCK_SUMS)
        argument = argument | {"part": {"start": first * width, "end": (start + x.width) * width}}
        if first < start:
            x = ops.record("pad", start - first, [x], start - first + x.width)
    if kind is not None and x.width * width > _LEAST_SAVED:
        mask = ops.binary("equal", ops.source("kind"), ops.constant(kind))
        x = ops.record("multiply", None, [x, ops.side_by_side(mask.ravel())])
    return ops.record("mat_mul", argument, [x], width)


def _by_type(ops: Operations, sums: Value, inputs: Sequence[Value]) -> Value | None:
    """A source's row, times a factor and then a matrix that is looked up, as a dense product."""
    nodes: list[Node] = sums.argument["nodes"]

    def unfolded(at: int, depth: int) -> tuple[Any, ...]:
        inner = (unfolded(it, depth - 1) for it in nodes[at]["inputs"] if depth)
        return nodes[at]["op"], at, *inner

    match unfolded(len(nodes) - 1, 3):
        case {"fold": columns}, _, ("multiply", _, ({"edge": {"table": weight}}, table), row):
            blocks, width = nodes[-1]["width"] // columns, nodes[row[1]]["width"]
        case _:
            return None
    match row:
        case {"edge": {"source": 0}}, _:
            kept = []
        case "multiply", _, ({"edge": {"source": 0}}, _), (_, at, *_) if nodes[at]["width"] == 1:
            kept = leading_to(nodes, at)
        case _:
            return None
    is_whole = width == inputs[0].width and nodes[table]["width"] == width * columns
    if not is_whole or any("'source'" in repr(it["op"]) for it in kept):
        return None
    product = {"transformed": {"weight": weight, "shape": [blocks, width // blocks, columns]}}
    more = [{"op": {"edge": product}, "inputs": [], "width": blocks * columns}]
    if kept:
        more += [more[0] | {"op": "multiply", "inputs": [len(kept), len(kept) - 1]}]
    formula = sums.argument | {"nodes": kept + more, "stands_alone": True}
    return ops.record("messages", formula, inputs, sums.width)
