"""What `predict(embeddings=True)` gives: the rows that the model's last matrix is applied to."""

import functools

import numpy as np

from stratum.tracing.editions import Edition
from stratum.tracing.layers import from_data_alone, needed
from stratum.tracing.operations import Columns, Operations, Value
from stratum.tracing.tensors import Tensors

_COPIES = ("concat", "slice", "spread", "pad")


def before_the_head(t: Tensors, output: Value, is_for_links: bool) -> Value | None:
    """Those rows, with zeros for vertices that have none. For links they are not used."""
    ops = t.ops
    values = needed([output])
    data = from_data_alone(values)
    if is_for_links or ops.edition < Edition.NEWEST:
        rows = _head_input(ops, output, {}, set())
        return output if rows in data else rows
    products = [it for it in values if it.kind == "mat_mul" and it.by_vertex]
    # A skip from the features, or a table that a kind or a label looks up, is no head.
    of_data = {it for it in products if it.inputs[0] in data}
    heads = [it for it in products if it not in of_data] or products[:1]
    heads = _without_skips(heads, output)
    rows = _head_input(ops, output, ops.applied_to, {*products} - {*heads})
    rows = rows or (heads[-1].inputs[0] if heads else None)
    if rows is None or ops.number(mask := _meant_for(t, rows)) == 1:
        return rows
    return ops.side_by_side(ops.where(mask, rows.columns, ops.constant(0)))


def _without_skips(products: list[Value], output: Value) -> list[Value]:
    """Without those at the end that only gate the output, or that skip a matrix on another way."""

    def undropped(rows: Value) -> Value:
        return undropped(rows.inputs[0]) if rows.kind == "dropout" else rows

    def is_skip(last: Value, others: list[Value]) -> bool:
        before, rows = {*needed([last])}, undropped(last.inputs[0])
        if last.width == 1 < output.width:
            return any(it.width == output.width and it in before for it in others)
        others = [it for it in others if not last.module or it.module != last.module]
        # For each value that those rows lead to, whether a matrix lies between.
        is_deeper = {rows: False}
        for it in needed(beside := [it.inputs[0] for it in others if it not in before]):
            if ways := [is_deeper[each] for each in it.inputs if each in is_deeper]:
                is_deeper[it] = any(ways) or it.kind == "mat_mul"
        return any(map(is_deeper.get, beside))

    while products and is_skip(products[-1], products[:-1]):
        products = products[:-1]
    return products


def _meant_for(t: Tensors, rows: Value) -> Columns:
    """Positive for the vertices that torch has those rows of. The engine computes them for all."""
    ops = t.ops

    @functools.cache
    def mask(value: Value) -> Columns:
        counts = set() if value.kind in _COPIES else t.counts.get(value, set())
        if t.vertices in counts or not value.by_vertex:
            return ops.constant(1)
        if counts:
            return functools.reduce(ops.add, map(t.mask_of, sorted(counts)))
        each = sorted({int(mask(it)) for it in value.inputs})
        return functools.reduce(ops.multiply, map(np.array, each), ops.constant(1))

    return mask(rows)


def _head_input(
    ops: Operations, output: Value, applied_to: dict[Value, Columns], passed_over: set[Value]
) -> Value | None:
    """The rows that the last matrix is applied to, if that is done in blocks or entry by entry.

    The latter is for a matrix that is computed, as in a normalised head. Each entry of a row then
    meets several weights, which tells it from a gain.
    """

    def reads_a_matrix(value: Value) -> bool:
        names = (name for it in needed([value]) for name in it.parameters)
        return any(len(ops.shapes[name]) > 1 for name in names)

    def sources(value: Value) -> Columns:
        if value.kind not in ("concat", "spread"):
            return value.columns
        joined = np.concatenate([sources(it) for it in value.inputs])
        return joined.repeat(value.width // len(joined))

    for value in reversed(values := needed([output])):
        if value in applied_to:
            return ops.side_by_side(applied_to[value].ravel())
        if value.kind == "mat_mul" and value.by_vertex and value not in passed_over:
            alike = (it.inputs[0] for it in values if it.op() == value.op())
            blocks = {it.argument: it.inputs[0].columns for it in alike if it.kind == "pad"}
            if value.inputs[0].kind != "pad":
                break
            return ops.side_by_side(np.concatenate([blocks[at] for at in sorted(blocks)]))
        rows = [it for it in value.inputs if it.by_vertex]
        if len(rows) != 1 or value.kind not in ("multiply", "combine", "gain", "bias"):
            continue
        is_matrix = any(len(ops.shapes[name]) > 1 for name in value.parameters)
        if is_matrix or any(reads_a_matrix(it) for it in value.inputs if not it.by_vertex):
            columns = np.array(list(dict.fromkeys(sources(rows[0]))))
            if len(columns) > 1 and (len(columns) < value.width or output.width == 1):
                return ops.side_by_side(columns)
    return None
