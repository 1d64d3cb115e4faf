"""A module as the JSON form of the engine's `Model`, and a run's weights as a module again."""

import copy
import itertools
import math
from collections import defaultdict
from contextlib import AbstractContextManager
from typing import Any

import torch
from torch.nn import Module

from stratum._command import warn
from stratum.errors import BadInputError, UnsupportedOperationError
from stratum.models import TracedModel
from stratum.tracing.layers import Line, needed
from stratum.tracing.loss import Loss
from stratum.tracing.loss import trace as trace_loss
from stratum.tracing.module import (
    Call,
    GraphShape,
    as_left_by,
    caches,
    materialize,
    record,
    state_of,
)
from stratum.tracing.operations import Value
from stratum.tracing.recorder import Statistic
from stratum.tracing.refusal import Unsupported, caller, explained


def trace(
    module: Module,
    graph: GraphShape,
    optimized: set[int] | None,
    loss: Loss | None,
    clips: bool = False,
) -> TracedModel:
    """`optimized` has the `id`s of the parameters that may be learned, if not all may."""
    with _explained(module):
        _check(module)
        materialize(module, graph)
        _check_memory(module)
        learned = {
            name
            for name, tensor in module.named_parameters()
            if tensor.requires_grad and (optimized is None or id(tensor) in optimized)
        }
        training, evaluation = _steady(module, graph, learned)
        if not training.output.learned:
            raise Unsupported("its output depends on no parameter that is being learned")
        left_out = sorted(training.reached - learned)
        if any(it.kind in ("dropout", "draw") for it in needed([evaluation.output])):
            raise Unsupported(
                "it drops out while it is evaluated too. "
                "Pass `training=self.training` to `F.dropout`"
            )
        if evaluation.statistics:
            raise Unsupported("it updates running statistics while it is evaluated. Call `eval()`")
        if graph.task == "multi_label" and _is_sigmoid(evaluation.output):
            raise Unsupported(
                "it ends in a sigmoid, and the metrics take its output for logits. Return the "
                "logits, and use `binary_cross_entropy_with_logits` in a `loss` of your own"
            )
        state = state_of(module)
        weights = {name: it.detach().float().cpu().numpy().copy() for name, it in state.items()}
        written = _written(state, learned, training, evaluation, graph.vertices)
    for doubt in sorted(training.doubts):
        warn(doubt)
    if clips and left_out:
        raise UnsupportedOperationError(
            f"`clip_grad_norm` would count the gradient of `{left_out[0]}`, which `optimizer` "
            "neither steps nor clears: give it to `optimizer`, or call `requires_grad_(False)` "
            f"on it{caller()}"
        )
    if loss is not None and graph.task == "links":
        raise BadInputError(
            "a `loss` of your own takes labels: for pairs, choose `Training(loss=)`"
        )
    with as_left_by(training):
        written["loss"] = None if loss is None else trace_loss(loss, graph, training.is_flat)
    written["name"] = type(module).__name__
    return TracedModel(written | {"signature": signature(module, graph)}, weights)


def signature(module: Module, graph: GraphShape) -> str:
    """Equal for modules that evaluate alike, given the same weights."""
    with _explained(module):
        materialize(module, graph)
        (call,) = record(module, graph, set(), False)
    return str(call.outline()[0].hex())


def _explained(module: Module) -> AbstractContextManager[None]:
    names = {id(it): name for name, it in module.named_modules()}
    return explained(type(module).__name__, module.forward, names)


def trained_copy(module: Module, state: dict[str, torch.Tensor], steps: int) -> Module:
    """A copy of `module` that holds a run's weights."""
    copied = copy.deepcopy(
        module, {id(it): None for part in module.modules() for it in caches(part).values()}
    )
    tensors = state_of(copied)
    shapes = [{name: it.shape for name, it in each.items()} for each in (tensors, state)]
    if different := sorted({name for name, _ in shapes[0].items() ^ shapes[1].items()}):
        raise BadInputError(f"the run trained another model: they differ in {', '.join(different)}")
    with torch.no_grad():
        for name, tensor in tensors.items():
            tensor.copy_(state[name])
        for part in copied.modules():
            if getattr(part, "num_batches_tracked", None) is not None:
                part.num_batches_tracked += steps
    return copied


def _check(module: Module) -> None:
    """Refuses what changes a gradient or a step without being seen by a trace."""
    resting = [
        name for name, part in module.named_modules() if module.training and not part.training
    ]
    if resting and type(module).train is Module.train:
        warn(
            f"the module `{resting[0]}` is set to evaluate, and will train like the rest, as after "
            "`model.train()`; to keep it evaluating, override the model's `train`"
        )
    for name, part in module.named_modules():
        if part._backward_hooks or part._backward_pre_hooks:
            raise Unsupported(f"the module `{name}` has a backward hook. Remove it")
        if isinstance(part, torch.jit.ScriptModule):
            raise Unsupported("it is a TorchScript module. Pass the one that it was made from")
        if getattr(part, "track_running_stats", False) and getattr(part, "momentum", 0) is None:
            raise Unsupported(f"the module `{name}` has `momentum=None`. Give it one, such as 0.1")
    for name, tensor in module.named_parameters():
        if tensor._backward_hooks or getattr(tensor, "_post_accumulate_grad_hooks", None):
            raise Unsupported(f"the parameter `{name}` has a hook on its gradient. Remove it")


def _check_memory(module: Module) -> None:
    """Refuses two tensors that torch would step as one, as after `a.data = b.data`."""

    def span(tensor: torch.Tensor) -> tuple[int, int]:
        steps = zip(tensor.shape, tensor.stride(), strict=True)
        entries = 1 + sum((size - 1) * stride for size, stride in steps)
        return tensor.data_ptr(), tensor.data_ptr() + entries * tensor.element_size()

    state = {name: it for name, it in state_of(module).items() if it.layout == torch.strided}
    spans = sorted((*span(it), name) for name, it in state.items())
    for (_, end, first), (start, _, second) in itertools.pairwise(spans):
        if start < end and (state[first].requires_grad or state[second].requires_grad):
            raise Unsupported(
                f"`{first}` and `{second}` share their memory. To tie them, use one parameter "
                "twice, as in `b.weight = a.weight`; to keep them apart, `clone` one"
            )


def _is_sigmoid(value: Value) -> bool:
    if value.kind in ("slice", "concat"):
        return all(map(_is_sigmoid, value.inputs))
    return (value.kind, value.argument) == ("map", "sigmoid")


def _steady(module: Module, graph: GraphShape, learned: set[str]) -> tuple[Call, Call]:
    """A call that trains and one that evaluates, once others have shown that they stand for all."""
    training, again, afterwards = record(module, graph, learned, True, True, False)
    (evaluation,) = record(module, graph, learned, False)
    if (again.outline(), afterwards.outline()) != (training.outline(), evaluation.outline()):
        raise Unsupported("what it computes depends on earlier calls. Keep no state but parameters")
    with_and_without = (
        record(module, graph, set(), False, with_gradients=it) for it in (True, False)
    )
    if len({call.outline()[0] for (call,) in with_and_without}) > 1:
        raise Unsupported(
            "it evaluates one way under `no_grad` and another without. Ask `self.training`, and "
            "not `requires_grad` or `is_grad_enabled`"
        )
    larger = record(module, graph.larger(), learned, True, False)
    if [it.outline() for it in larger] != [training.outline(), evaluation.outline()]:
        raise Unsupported(
            "it computes with the number of vertices or edges, as in `x.sum(0) / x.size(0)`, so "
            "it would be wrong on any other graph. Use `mean(0)`, or write the number out"
        )
    return training, evaluation


def _written(
    state: dict[str, torch.Tensor],
    learned: set[str],
    training: Call,
    evaluation: Call,
    vertices: int,
) -> dict[str, Any]:
    followers: dict[Value, list[str]] = defaultdict(list)
    for statistic in training.statistics:
        followers[statistic.mean].append(statistic.buffer)
    line, params = Line(training.output, followers), {name: at for at, name in enumerate(state)}
    is_same = training.outline(without="dropout")[0] == evaluation.outline()[0]
    second = line if is_same else Line(evaluation.output, {})
    cuts, second_cuts = [], [0]
    for cut in line.cuts():
        if (
            match := cut if is_same else second.matching_cut(line, cut, second_cuts[-1])
        ) is not None:
            cuts.append(cut)
            second_cuts.append(match)
    nodes, numbers = line.nodes(cuts, params)
    second_nodes, second_numbers = second.nodes(second_cuts[1:], params)

    layers = {
        name: listed[at]["layer"]
        for listed, places in ((second_nodes, second_numbers), (nodes, numbers))
        for value, at in places.items()
        for name in value.parameters
    }
    roles: dict[str, Any] = dict.fromkeys(training.reached & learned, "learned")
    for name in {statistic.buffer for statistic in training.statistics}:
        if any(name in value.parameters for value in line.values):
            raise Unsupported(f"it reads `{name}` while it trains. Use the batch's own statistics")
        updates = [it for it in training.statistics if it.buffer == name]
        layers[name] = nodes[numbers[updates[0].mean]]["layer"]
        roles[name] = {"running": _running(updates, numbers, vertices)}
    parameters = [
        {"name": name, "shape": list(tensor.shape), "init": {"constant": 0.0}}
        | {"layer": layers.get(name, 0), "role": roles.get(name, "frozen")}
        for name, tensor in state.items()
    ]
    return {
        "parameters": parameters,
        "nodes": nodes,
        "evaluation": [] if is_same else second_nodes,
        "embedding": second_numbers[second.embedding()],
        "layer_names": line.names(cuts),
    }


def _running(updates: list[Statistic], numbers: dict[Value, int], vertices: int) -> dict[str, Any]:
    """One step that equals all of a call's updates of a buffer, in turn."""
    means = []
    for at, update in enumerate(updates):
        share = update.momentum * math.prod(1 - it.momentum for it in updates[at + 1 :])
        if update.samples:
            share *= vertices * update.samples / (vertices * update.samples - 1)
        means.append([numbers[update.mean], share])
    return {"keep": math.prod(1 - it.momentum for it in updates), "means": means}
