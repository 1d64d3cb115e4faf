"""A user's loss function, as the JSON form of the engine's `Loss`.

The function is written for the rows of all training vertices, and the engine needs one vertex's
share. So the means over vertices that it ends in are taken off again.
"""

import contextlib
import inspect
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import torch

from stratum.tracing import outside
from stratum.tracing.inputs import GraphShape
from stratum.tracing.layers import needed
from stratum.tracing.module import Call, same_draws, without_randomness
from stratum.tracing.operations import Columns, Operations, Value
from stratum.tracing.recorder import Recorder
from stratum.tracing.refusal import Unsupported, explained
from stratum.tracing.state import EARLIER_CALLS, changes, check_listed, kept, readings
from stratum.tracing.tensors import Tensors, Traced

Loss = Callable[[torch.Tensor, torch.Tensor], torch.Tensor]

LOGITS_WANTED = (
    "and the metrics take the model's output for logits. Return the logits, and use "
    "`binary_cross_entropy_with_logits` in a `loss` of your own"
)
# Under this name the outputs are not learned, so `no_grad` leaves no mark on a trace.
_UNLEARNED = "unlearned"
_MOST_SAMPLED = 2**24
_COUNTS = "it computes with the number of vertices. Use `mean()`"
_OF_PAIRS = (
    "Write the mean of a function of each pair's score and its label of 1 or 0, or to rank pairs "
    'use `Training(loss="cross_entropy")`'
)
_NO_MEAN = (
    "it is no mean of each vertex's own loss. Return a loss for each vertex or label, as with "
    "`reduction='none'`, or their `mean()`, or their `sum()` over a sum of the labels' weights"
)


@dataclass(frozen=True)
class _Average:
    """The mean of `terms` over that of `mass`, times the number of vertices to some power."""

    terms: Columns
    mass: Columns
    power: int = 0


def trace(
    loss: Loss, graph: GraphShape, is_flat: bool, ignore_state: Sequence[str]
) -> dict[str, Any]:
    """`is_flat` says that the model's one output has no dimension of its own."""
    graph, is_flat = _as_seen(graph, is_flat)
    with explained("`loss`", loss, {}), without_randomness(), kept(loss):
        if graph.task == "links" and _takes_negatives(loss):
            raise Unsupported(f"it seems to take the scores of negatives. {_OF_PAIRS}")
        first, before = _record(loss, graph, is_flat), readings(loss, "loss")
        second = _record(loss, graph.larger(), is_flat)
        check_listed(changed := changes(before, readings(loss, "loss")), ignore_state)
        if _outline(first) != _outline(second):
            raise Unsupported(EARLIER_CALLS if changed else _COUNTS)
        if graph.task == "links" and first[2].kind != "constant":
            raise Unsupported(f"it divides by a sum over the labels. {_OF_PAIRS}")
    return _written(*first)


def _as_seen(graph: GraphShape, is_flat: bool) -> tuple[GraphShape, bool]:
    """A loss of pairs gets one score for each."""
    return (replace(graph, outputs=1), True) if graph.task == "links" else (graph, is_flat)


def _takes_negatives(loss: Loss) -> bool:
    with contextlib.suppress(ValueError, TypeError):
        names = list(inspect.signature(getattr(loss, "forward", loss)).parameters)
        return any("neg" in it.lower() for it in names[:2])
    return False


def _written(output: Value, terms: Value, mass: Value) -> dict[str, Any]:
    has_mass = mass.kind != "constant"
    values = list(dict.fromkeys([output, *needed([mass] * has_mass), *needed([terms])]))
    numbers = {value: at for at, value in enumerate(values)}
    nodes = [
        {"op": it.op(), "inputs": [numbers[x] for x in it.inputs], "width": it.width, "layer": 0}
        for it in values
    ]
    nodes[0]["op"] = {"given": "output"}
    return {"nodes": nodes, "mass": numbers[mass] if has_mass else None}


def in_evaluation(
    loss: Loss, module: torch.nn.Module, graph: GraphShape, is_flat: bool, batch: int, held_out: int
) -> tuple[dict[str, Any] | None, bool]:
    """What `trace` gives for evaluation: nothing if that is the same, and None if it is no mean.

    It was traced with a row for each vertex. In torch it gets a `batch`, or those `held_out`.
    The flag says that for a batch it could only be compared on samples.
    """
    graph, is_flat = _as_seen(graph, is_flat)

    def outline(rows: int, training: bool = True) -> Any:
        with contextlib.suppress(Unsupported, Exception), kept([module, loss]):
            module.train(training)
            some = replace(graph, vertices=rows)
            return _outline([_mean(loss, some, is_flat, _UNLEARNED, training)[1]])

    def differs(rows: int, training: bool) -> bool:
        """A number of rows that happens to be a width may be traced otherwise."""
        return all(outline(max(rows, 2) + it, training) != usual for it in (0, 1))

    def agrees_on_samples(rows: int) -> bool:
        """A mean stays the same if its rows are repeated, until they are traced as usual."""
        tried = (2**it for it in range(1, 25) if 2**it * rows * graph.outputs <= _MOST_SAMPLED)
        times = next((it for it in tried if outline(it * rows) == usual), 0)
        with contextlib.suppress(Unsupported, Exception), kept([module, loss]), torch.enable_grad():
            module.train()
            return bool(times) and _is_same_repeated(loss, graph, is_flat, rows, times)
        return False

    usual = outline(graph.vertices)
    is_sampled = bool(usual) and differs(batch, True)
    if is_sampled and (outline(max(batch, 2)) or not agrees_on_samples(max(batch, 1))):
        raise Unsupported(_COUNTS)
    if usual and held_out and differs(held_out, False):
        with contextlib.suppress(Unsupported, Exception), kept([module, loss]):
            module.eval()
            some = replace(graph, vertices=max(held_out, 2))
            return _written(*_record(loss, some, is_flat, False)), is_sampled
        return None, is_sampled
    return {}, is_sampled


def _is_same_repeated(loss: Loss, graph: GraphShape, is_flat: bool, rows: int, times: int) -> bool:
    """In its value and its gradient, for outputs that are small, usual and large."""
    draws, shape = torch.Generator().manual_seed(0), (rows,) if is_flat else (rows, graph.outputs)
    for scale in (0.1, 1, 10):
        output = (torch.randn(shape, generator=draws) * scale).requires_grad_()
        label = torch.rand(shape, generator=draws)
        if graph.task == "classes":
            label = torch.randint(graph.outputs, (rows,), generator=draws)
        elif graph.task != "regression":
            label = label.round()
        orders = torch.arange(rows), torch.arange(rows).repeat(times)
        values = [loss(output[it], label[it]).mean() for it in orders]
        few, many = ((it, *torch.autograd.grad(it, output)) for it in values)
        if not all((a - b).norm() <= 1e-4 * b.norm() for a, b in zip(few, many, strict=True)):
            return False
    return True


def _outline(values: Sequence[Value]) -> list[Any]:
    return [Call(it, []).outline() for it in values]


def _mean(
    loss: Loss, graph: GraphShape, is_flat: bool, name: str, training: bool
) -> tuple[Operations, Value]:
    """Of what it returns, for outputs of that `name`."""
    ops, is_class = Operations({}, set()), graph.task == "classes"
    # A loss has no edges. With so many, no width is taken for rows, however few these are.
    recorder = Recorder(Tensors(ops, graph.vertices, graph.table_rows), training)
    if graph.task != "regression":
        ops.label_bounds = 0, graph.outputs - 1 if is_class else 1

    def given(name: str, width: int, flat: bool, dtype: torch.dtype) -> torch.Tensor:
        columns = ops.record("given", name, [], width).columns.reshape((1,) if flat else (1, width))
        return recorder.given(
            Traced((graph.vertices, *columns.shape[1:]), dtype, 0, columns),
            False,
            int(name != "label" and training),
        )

    output = given(name, graph.outputs, is_flat, torch.float32)
    label = given(
        "label", *((1, True, torch.int64) if is_class else (graph.outputs, is_flat, torch.float32))
    )
    with recorder.recording():
        with outside.watched():
            result = loss(output, label)
        if not isinstance(result, torch.Tensor):
            raise Unsupported(f"it returns a {type(result).__name__}. Return a tensor")
        mean = recorder.tensors.lift(recorder.read(result.mean()))
    return ops, ops.side_by_side(mean.columns.ravel())


def _record(
    loss: Loss, graph: GraphShape, is_flat: bool, training: bool = True
) -> tuple[Value, Value, Value]:
    """The output, the terms and the mass. A constant mass stands for the number of terms."""
    ops, mean = _mean(loss, graph, is_flat, "output" if training else _UNLEARNED, training)
    if ops.takes_probabilities and graph.task == "multi_label":
        raise Unsupported(f"it takes the outputs for probabilities, {LOGITS_WANTED}")
    average = _average(ops, mean)
    terms, mass = (ops.side_by_side(it.ravel()) for it in (average.terms, average.mass))
    if average.power or mass.learned or (training and not terms.learned):
        raise Unsupported(_NO_MEAN)
    if any(it.kind in ("mean", "count", "dropout") for it in needed([terms, mass])):
        raise Unsupported(_NO_MEAN)
    if ops.values[0] in needed([mass]):
        raise Unsupported(_NO_MEAN)
    if mass.kind == "constant":
        terms = _by_label(ops, terms, 1 / mass.argument)
    is_by_label = terms.width == graph.outputs and mass.kind == "constant"
    if graph.has_missing_labels and not (is_by_label and _are_in_order(terms)):
        raise Unsupported(
            "some of the dataset's labels are missing, and it does not say which part of the loss "
            "is whose. Return a loss for each label in their order, as with `reduction='none'`, or "
            "their `mean()`"
        )
    # The terms come last, whatever else they are used for.
    return ops.values[0], ops.record("combine", [1.0], [terms]), mass


def _are_in_order(terms: Value) -> bool:
    """Whether each term is made of the label and the output in its own place."""
    places = np.arange(terms.width)
    for given in (it for it in needed([terms]) if it.kind == "given"):
        # For each column, the last place that it reads, and the negative of the first.
        spans: dict[Value, Any] = {}
        for it in needed([terms]):
            parts = [
                spans[each.inputs[0] if each.kind == "positive" else each] for each in it.inputs
            ]
            if it is given or not parts:
                spans[it] = (
                    np.stack([places, -places]) if it is given else np.full((2, it.width), -np.inf)
                )
            elif it.kind in ("concat", "slice", "positive"):
                start = it.argument or 0
                spans[it] = np.hstack(parts)[
                    :, start : start + it.width if it.kind == "slice" else None
                ]
            else:
                grouped = (
                    each.reshape(2, min(it.width, each.shape[1]), -1).max(2) for each in parts
                )
                spans[it] = np.max(
                    [each.repeat(it.width // each.shape[1], 1) for each in grouped], 0
                )
        last, first = spans[terms] * [[1], [-1]]
        if (np.isfinite(last) & ((places < first) | (last < places))).any():
            return False
    return True


def with_flat_labels(loss: Loss, graph: GraphShape, is_flat: bool) -> Loss:
    """A dataset does not say whether one target had a dimension of its own, but a loss may."""

    def flattening(outputs: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
        return loss(outputs, labels.flatten())

    def works(tried: Loss) -> bool:
        with contextlib.suppress(Unsupported, Exception), same_draws(), kept(loss):
            return bool(_mean(tried, graph, is_flat, "output", True))
        return False

    may_be_flat = graph.outputs == 1 and graph.task != "classes" and not is_flat
    return flattening if may_be_flat and not works(loss) and works(flattening) else loss


def _average(ops: Operations, value: Value) -> _Average:
    """Works back from one number to the means that it was made of."""
    one = ops.constant([1])
    if value.kind == "mean":
        return _Average(value.inputs[0].columns, one)
    if value.kind in ("count", "constant", "constants"):
        return _Average(one, one, 1) if value.kind == "count" else _Average(value.columns, one)
    if not value.inputs:
        raise Unsupported(_NO_MEAN)
    first, *others = parts = [_average(ops, it) for it in value.inputs]
    plain = [it for it in parts if not ops.by_vertex(it.terms)]
    if value.kind == "combine" and all(
        it.power == first.power and it.mass == first.mass for it in others
    ):
        total = ops.record("combine", value.argument, [ops.side_by_side(it.terms) for it in parts])
        return replace(first, terms=total.columns)
    if value.kind == "group_sum" and not ops.by_vertex(first.mass):
        return replace(
            first,
            terms=ops.record(
                value.kind, None, [ops.side_by_side(first.terms)], value.width
            ).columns,
        )
    if value.kind == "map" and value.argument == "reciprocal" and value.width == 1:
        return _Average(first.mass, first.terms, -first.power)
    if value.kind == "map" and "shift" in value.argument and not first.power:
        return replace(
            first, terms=ops.add(first.terms, ops.scale(first.mass, value.argument["shift"]))
        )
    # A mean times a mean is no mean of products, above the line or below it.
    if value.kind == "multiply" and plain and not all(ops.by_vertex(it.mass) for it in parts):
        (second,) = others
        terms, mass = ops.multiply(first.terms, second.terms), ops.multiply(first.mass, second.mass)
        return _Average(terms, mass, first.power + second.power)
    raise Unsupported(_NO_MEAN)


def _by_label(ops: Operations, total: Value, factor: float) -> Value:
    """The terms that `factor` times `total` is the mean of."""
    if total.kind == "combine" and len(total.inputs) == 1:
        return _by_label(ops, total.inputs[0], factor * total.argument[0])
    if total.kind == "group_sum":
        return _by_label(ops, total.inputs[0], factor * total.inputs[0].width / total.width)
    return ops.record("combine", [factor], [total])
