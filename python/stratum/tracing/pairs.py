"""A `forward` that scores `edge_label_index`, as the embeddings and the engine's `Scorer`.

A pair's row is traced as a vertex's is. What it reads at either end becomes the model's output,
and all that is computed from there on becomes the decoder.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np

from stratum.tracing.layers import placed, written
from stratum.tracing.operations import Operations, Value
from stratum.tracing.refusal import Unsupported

_OF_PAIRS = ("pair_ends", "pair_end", "pair_type", "pair_table")


def steps_of(score: Value) -> list[Value]:
    """The decoder's operations, from what it reads at a pair's ends."""
    found, waiting = set(), [score]
    while waiting:
        if (value := waiting.pop()) not in found:
            found.add(value)
            waiting += () if value.kind == "pair_end" else value.inputs
    return sorted(found, key=lambda value: value.first_column)


def _read_at_ends(score: Value) -> list[Value]:
    return list(dict.fromkeys(it.inputs[0] for it in steps_of(score) if it.kind == "pair_end"))


def embeddings(ops: Operations, score: Value) -> Value:
    """All that the decoder reads of a vertex, side by side."""
    rows = _read_at_ends(score)
    if not rows or any(it.kind in ("pair_ends", "mean", "count") for it in steps_of(score)):
        raise Unsupported(
            "a pair's score must be a function of its type and of the rows at its two ends, as in "
            "`z[edge_label_index[0]]`. Compute all else for the vertices beforehand"
        )
    return ops.side_by_side(np.concatenate([it.columns for it in rows]))


def nodes(score: Value, layer: int, params: Mapping[str, int]) -> list[dict[str, Any]]:
    """The engine's operations."""
    made: list[dict[str, Any]] = []
    numbers: dict[Value, int] = {}
    rows = _read_at_ends(score)
    *starts, width = np.cumsum([0, *(it.width for it in rows)]).tolist()

    def push(op: Any, inputs: list[int], width: int) -> int:
        made.append(placed({"op": op, "inputs": inputs, "width": width}, layer, params))
        return len(made) - 1

    for it in steps_of(score):
        if it.kind == "pair_end":
            start = it.argument * width + starts[rows.index(it.inputs[0])]
            numbers[it] = push({"edge": {"source": start}}, [], it.width)
        elif it.kind in _OF_PAIRS:
            read = "type" if it.kind == "pair_type" else {"table": it.argument}
            numbers[it] = push({"edge": read}, [], it.width)
        else:
            numbers[it] = written(it, [numbers[each] for each in it.inputs], push)
    return made
