"""A module as the JSON form of the engine's `Model`, or the reason why it cannot be."""

import itertools
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import AbstractContextManager, suppress
from dataclasses import replace
from typing import Any

import numpy as np
import torch
from torch.nn import Module

from stratum._command import PathLike, warn
from stratum.errors import BadInputError, UnsupportedOperationError
from stratum.models import TracedModel
from stratum.tracing import arguments, decoders, guard, kinds, pairs, speedups
from stratum.tracing.bounds import bounds
from stratum.tracing.edge_count import true_when_plain
from stratum.tracing.editions import Edition
from stratum.tracing.inputs import GraphShape
from stratum.tracing.layers import Line, needed
from stratum.tracing.loss import LOGITS_WANTED, in_evaluation, with_flat_labels
from stratum.tracing.loss import trace as trace_loss
from stratum.tracing.magnitudes import uneven
from stratum.tracing.module import (
    Call,
    as_left_by,
    materialize,
    may_take_a_matrix,
    record,
    state_of,
    tables_of,
)
from stratum.tracing.operations import DRAWN, Value
from stratum.tracing.optimizer import optimized
from stratum.tracing.prepared import OPTIONS, preparations
from stratum.tracing.recorder import Statistic
from stratum.tracing.refusal import Unsupported, caller, definition, explained
from stratum.tracing.state import EARLIER_CALLS, Bulk, check_listed

_PROBABILITIES = (
    f"it ends in a sigmoid or otherwise gives probabilities or their logarithms, {LOGITS_WANTED}"
)
_SECOND_SIGMOID = (
    "its scores are probabilities or their logarithms, and their last step is no `sigmoid`, so "
    "they would be taken for logits. Return the logits, or apply `sigmoid` last, or give `Job` a "
    "`loss` of such scores"
)
_TAKEN_FOR_LOGITS = (
    "the module seems to give probabilities or their logarithms, and the run takes them for logits "
    "in its loss of pairs, `roc_auc` or `average_precision`. To mend that, return the logits in a "
    "new run"
)
_SECOND_SOFTMAX = (
    "it gives probabilities, and `roc_auc` and `average_precision` take the model's output for "
    "logits. Return the logits, or their `log_softmax`"
)
_MOST_NAMED = 20
# Twice what the engine's guard allows, since a piece may read otherwise than its graph.
_MOST_ERROR_OF_ROUNDING = 0.1


def trace(
    module: Module,
    dataset: PathLike,
    meta: Mapping[str, Any],
    learning: guard.Learning,
) -> TracedModel:
    """The module's operations and weights, once they are seen to train as it does in torch."""
    bulk = Bulk([module, learning.loss])
    try:
        return _trace(module, dataset, meta, learning)
    finally:
        bulk.put_back()


def _trace(
    module: Module, dataset: PathLike, meta: Mapping[str, Any], learning: guard.Learning
) -> TracedModel:
    graph, loss, ignore_state = GraphShape.of(meta), learning.loss, learning.ignore_state
    with _explained(module):
        _check(module, meta)
        contents = arguments.Contents(dataset, meta, kinds.is_made_by_to_hetero(module))
        arguments.check_named(module, contents)
        materialize(module, graph)
        _check_memory(module)
        stepped = learning.optimizer and optimized(learning.optimizer)
        learned = {
            name
            for name, tensor in module.named_parameters()
            if tensor.requires_grad and (stepped is None or id(tensor) in stepped)
        }
        training, evaluation, marks = _steady(module, graph, learned, ignore_state)
        _check_calls(training, evaluation, graph)
        arguments.check_unnamed(module, graph, contents, training)
        arguments.check_offered(module, graph, contents)
        state = state_of(module)
        may_hide_a_decoder = graph.task == "links" and not training.score
        # A decoder may well have an optimizer of its own.
        trainable = (name for name, it in state.items() if it.requires_grad)
        idle = [it for it in trainable if it in learned or may_hide_a_decoder]
        _check_reached([it for it in idle if it not in training.reached], may_hide_a_decoder)
        if may_hide_a_decoder and not learning.names_its_decoder:
            decoders.check_has_none(module, graph, training, meta["pairs"]["types"] > 0)
        arguments.check_unlabelled(module, meta, contents)
        weights = {name: it.detach().float().cpu().numpy().copy() for name, it in state.items()}
        weights = guard.without_unset(weights, [training, evaluation])
        written = _written(state, learned, training, evaluation, graph.vertices)
    for name in (name for name, it in weights.items() if not np.isfinite(it).all()):
        raise BadInputError(f"`model`: {name} holds a number that is not finite")
    for doubt in sorted(training.doubts):
        warn(doubt)
    if learning.optimizer and learning.clip_grad_norm and (left_out := training.reached - learned):
        raise UnsupportedOperationError(
            f"`clip_grad_norm` would count the gradient of `{min(left_out)}`, which `optimizer` "
            "neither steps nor clears: give it to `optimizer`, or call `requires_grad_(False)` "
            f"on it{caller()}"
        )
    with as_left_by(training):
        loss = None if loss is None else with_flat_labels(loss, graph, training.is_flat)
        learning = replace(learning, loss=loss)
        traced_loss = (
            None if loss is None else trace_loss(loss, graph, training.is_flat, ignore_state)
        )
    with explained("`loss`", loss, {}):
        if loss is not None and traced_loss:
            rows = meta["train"] // learning.batches, meta["val"]
            with as_left_by(training):
                other, is_sampled = in_evaluation(loss, module, graph, training.is_flat, *rows)
            if is_sampled:
                warn(
                    f"`loss` cannot be traced with {rows[0]:,} rows, so the run trains with what "
                    "it computes for more. On samples that is the same"
                )
            if other:
                traced_loss["evaluation"] = other
            elif other is None:
                warn(
                    "what `loss` computes in evaluation is no mean of each vertex's own loss, or "
                    "cannot be traced, so the run's validation loss will be the function that it "
                    "trains with"
                )
    rest: dict[str, Any] = {"loss": traced_loss, "edition": int(graph.edition)}
    if graph.kinds:
        tables = tables_of(module, graph)
        owners = {
            name: kind for name, it in state.items() if (kind := tables.get(id(it))) is not None
        }
        rest["kinds"] = meta["kinds"] | {"tables": owners}

    def program_for(calls: Sequence[Call], vertices: int) -> dict[str, Any]:
        return _written(state, learned, calls[0], calls[1], vertices) | rest

    def trial(training: Call) -> guard.Trial:
        calls = training, evaluation
        return guard.Trial(module, dataset, meta, learning, learned, calls, program_for)

    def checked(training: Call, provokes_ties: bool = False) -> guard.Verdict:
        return guard.check_training(replace(trial(training), provokes_ties=provokes_ties))

    verdict = checked(training)
    if verdict.gives_probabilities and learning.has_begun and graph.task != "multi_label":
        warn(_TAKEN_FOR_LOGITS)
        learning = replace(learning, allows_probabilities=True)
        verdict = checked(training)
    if before_maxima := _learned_before_maxima(training) & learned:
        with _explained(module):
            (sharing,) = record(module, graph, learned, True, shares_ties=True)
        # Sharing costs exchanges. With weights that were drawn, neighbours only tie if they compute
        # the same, and then it does not matter which of them gets the gradient.
        agree = guard.Verdict()
        if sharing.outline() != training.outline() and (
            learning.share_ties
            or any(_repeats_itself(weights[name]) for name in before_maxima)
            or (graph.edition >= Edition.NEWEST and _may_tie_unequally(training, weights))
            or (verdict.is_of_gradients_alone and checked(sharing) == agree)
            or (checked(training, True).is_of_gradients_alone and checked(sharing, True) == agree)
        ):
            written = _written(state, learned, sharing, evaluation, graph.vertices)
            training, verdict = sharing, checked(sharing)
    _heed(verdict, module, graph.task, learning.allow_unchecked)
    if learning.precisions:
        _heed_rounding(trial(training).error_of_rounding(), module, learning)
    asks_for_size = _asks_for_size(module, graph, learned, evaluation) or (
        graph.kinds and guard.parts_when_tiny(module, meta)
    )
    if graph.edition >= Edition.NEWEST and (aliases := _aliases(module)):
        rest["aliases"] = aliases
    if graph.kinds:
        ends = [0, *itertools.accumulate(int(it) for it in graph.kinds.sizes)]
        ops = [node["op"] for node in (*written["nodes"], *written.get("evaluation", ()))]
        for at, parameter in enumerate(written["parameters"]):
            parameter["shape"] = list(weights[parameter["name"]].shape)
            if (kind := owners.get(parameter["name"])) is not None and {"embedding": at} in ops:
                parameter["shape"][0] = ends[-1]
                parameter["rows"] = {"start": ends[kind], "end": ends[kind + 1]}
    return TracedModel(
        written
        | rest
        | {"name": type(module).__name__}
        | {"draws": _draws(weights, written["parameters"])}
        | marks
        | ({"asks_for_size": True} if asks_for_size else {}),
        weights,
    )


def with_calls(
    module: Module, program: Mapping[str, Any], calls: Sequence[Call], vertices: int
) -> dict[str, Any]:
    """A run's `program`, with the operations of other `calls` that train and evaluate."""
    learned = {it["name"] for it in program["parameters"] if it["role"] == "learned"}
    return {**program, **_written(state_of(module), learned, calls[0], calls[1], vertices)}


def _aliases(module: Module) -> dict[str, str]:
    """The further names of shared tensors, each with its first."""
    first = {id(it): name for name, it in state_of(module).items()}
    each = (it(remove_duplicate=False) for it in (module.named_parameters, module.named_buffers))
    names = {name: first.get(id(it), name) for name, it in itertools.chain(*each)}
    return {name: it for name, it in names.items() if name != it}


def _heed(verdict: guard.Verdict, module: Module, task: str, allow_unchecked: bool) -> None:
    name = type(module).__name__
    if verdict.gives_probabilities:
        with _explained(module):
            reasons = {"links": _SECOND_SIGMOID, "classes": _SECOND_SOFTMAX}
            raise Unsupported(reasons.get(task, _PROBABILITIES))
    if verdict.difference:
        why = verdict.why or (
            "Its code goes another way when it is traced, from this line on. Do not ask what kind "
            "of object a tensor is, or how many rows were chosen"
            if verdict.place
            else "Write the step that gives this with the operations in docs/models.md"
        )
        raise UnsupportedOperationError(
            f"{name} would not train as it does in torch: on a piece of the graph, the two differ "
            f"in {verdict.difference}. {why}{verdict.place or definition(module.forward)}"
        )
    if verdict.doubt:
        doubt = f"{name} could not be checked against torch on a piece of the graph"
        if not allow_unchecked:
            raise UnsupportedOperationError(
                f"{doubt} ({verdict.doubt}). Mend that, or if only the piece is to blame, pass "
                f"`allow_unchecked=True` to `Job`{definition(module.forward)}"
            )
        warn(f"{doubt} ({verdict.doubt})")


def _heed_rounding(error: float, module: Module, learning: guard.Learning) -> None:
    if error <= _MOST_ERROR_OF_ROUNDING:
        return
    harm = (
        f"{type(module).__name__} magnifies rounding: on a piece of the graph, its first outputs "
        f"are {error:.0%} from float32's. Train it in a wider `precision`"
    )
    if not (learning.has_begun or learning.allow_unchecked):
        raise UnsupportedOperationError(
            f"{harm}, or if that much will do, pass `allow_unchecked=True` to `Job`"
            f"{definition(module.forward)}"
        )
    warn(harm)


def _learned_maxima(call: Call) -> list[Value]:
    return [it for it in needed([call.output]) if it.kind == "maximum" and it.learned]


def _learned_before_maxima(call: Call) -> set[str]:
    return {name for it in needed(_learned_maxima(call)) for name in it.parameters}


def _may_tie_unequally(call: Call, weights: Mapping[str, Any]) -> bool:
    """Whether a maximum follows a gradient that is no derivative, or follows no drawn matrix."""
    maxima, mixed = _learned_maxima(call), set[Value]()
    for it in (values := needed(maxima)):
        if mixed.intersection(it.inputs) or any(_is_drawn(weights[name]) for name in it.parameters):
            mixed.add(it)
    return not mixed.issuperset(maxima) or any(it.kind == "detach" for it in values)


def _is_drawn(weight: np.ndarray[Any, Any]) -> bool:
    """Whether it is a matrix whose numbers mostly differ, and have all their digits."""
    some = weight.ravel()[:4096]
    is_round = (some.view("u4") % 256 == 0) | (some == some.astype("f8").round(4).astype("f4"))
    return weight.ndim > 1 and 2 * len(np.unique(np.abs(some[~is_round]))) > len(some)


def _repeats_itself(weight: np.ndarray[Any, Any]) -> bool:
    """Whether two rows or two columns of a matrix begin alike, as drawn ones never do."""
    if weight.ndim < 2:
        return False
    matrix = weight.reshape(-1, weight.shape[-1]).view("u4")
    for starts in (it[:, :4] for it in (matrix, matrix.T)):
        keys = np.zeros(len(starts), "u8")
        for column in starts.T:
            keys = keys * np.uint64(0x9E3779B97F4A7C15) + column
        keys.sort()
        if (keys[1:] == keys[:-1]).any():
            return True
    return False


def _draws(weights: Mapping[str, Any], parameters: list[dict[str, Any]]) -> dict[str, Any]:
    """For a job that is not given some weights: new ones, as large as the module's own.

    A tensor that is not learned is part of the model, and cannot be drawn.
    """
    draws: dict[str, Any] = {}
    for name, role in ((it["name"], it["role"]) for it in parameters):
        some = weights[name].ravel()[: 1 << 20].astype(np.float64)
        if not np.isfinite(some).all():
            continue
        is_level = role != "learned" or abs(some.mean()) > 2 * some.std()
        if (some == some[0]).all() or (role != "frozen" and is_level):
            draws[name] = {"constant": float(some.mean())}
        elif role == "learned":
            draws[name] = {"uniform": math.sqrt(3 * np.square(some).mean())}
    return draws


def with_kinds(module: Module, dataset: PathLike, meta: dict[str, Any]) -> dict[str, Any]:
    """`meta`, with what a module that takes the graph kind by kind needs to know."""
    with _explained(module):
        meta = meta | kinds.describe(module, dataset, meta)
        if "kinds" in meta:
            kinds.Kinds.of(meta)
    return meta


def prepare(module: Module, graph: GraphShape) -> None:
    """Gives lazy parameters their shapes, so that an optimizer's can be read."""
    with _explained(module):
        materialize(module, graph)


def signature(module: Module, graph: GraphShape) -> str:
    """Equal for modules that evaluate alike, given the same weights."""
    with _explained(module):
        materialize(module, graph)
        (call,) = record(module, graph, set(), False, for_signature=True)
    return str(call.outline()[0].hex())


def _explained(module: Module) -> AbstractContextManager[None]:
    names = {id(it): name for name, it in module.named_modules()}
    return explained(type(module).__name__, module.forward, names)


def _check(module: Module, meta: Mapping[str, Any]) -> None:
    """Refuses what changes a gradient or a step without being seen by a trace."""
    for_all = torch.nn.modules.module
    if for_all._global_backward_hooks or for_all._global_backward_pre_hooks:
        raise Unsupported("a backward hook is registered for all modules. Remove it")
    done = meta.get("preparation", {})
    for option in OPTIONS:
        is_done = done.get(option) or (option == "undirected" and meta["symmetric"])
        if not is_done and any(getattr(it.preparation, option) for it in preparations(module)):
            warn(
                f"the module comes from a run whose dataset was imported with `{option}`, and "
                "this one was not; it will get the graph as this dataset has it"
            )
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


def _check_calls(training: Call, evaluation: Call, graph: GraphShape) -> None:
    if not training.output.learned:
        raise Unsupported("its output depends on no parameter that is being learned")
    if any(it.kind in DRAWN for it in needed([evaluation.result])):
        raise Unsupported(
            "it drops out while it is evaluated too, or draws other random numbers. Pass "
            "`training=self.training` to `F.dropout`, and draw only `if self.training`"
        )
    if _scoring(training) != _scoring(evaluation):
        raise Unsupported(
            "it scores pairs one way in training and another in evaluation. Let them differ only "
            "by dropout"
        )
    if evaluation.statistics:
        raise Unsupported("it updates running statistics while it is evaluated. Call `eval()`")
    least, most = bounds([evaluation.output])
    if graph.task == "multi_label" and least > -0.01 and most < 1.01:
        raise Unsupported(_PROBABILITIES)


def _scoring(call: Call) -> Any:
    """Equal for decoders that are the same but for dropout."""
    digests: dict[Value, int] = {}
    for it in pairs.steps_of(call.score) if call.score else ():
        inputs = [digests.get(each) for each in it.inputs]
        own = hash((it.kind, repr(it.argument), it.width, *inputs))
        digests[it] = digests[it.inputs[0]] if it.kind == "dropout" else own
    return call.score and (digests[call.score], call.output.width)


def _check_reached(idle: list[str], may_be_a_decoder: bool) -> None:
    """`idle` are to be learned, and get no gradient."""
    if not idle:
        return
    listed = ", ".join(f"`{it}`" for it in idle[:_MOST_NAMED])
    listed += f" and {len(idle) - _MOST_NAMED} more" * (len(idle) > _MOST_NAMED)
    what = f"what no gradient reaches from `forward` is never trained: {listed}"
    if may_be_a_decoder:
        raise Unsupported(
            f"{what}. If it is a decoder, have `forward` take `edge_label_index` and return the "
            "scores, or use `Job(decoder=...)`. If it is none, call `requires_grad_(False)` on it"
        )
    warn(f"{what}. If that is meant, call `requires_grad_(False)` on it")


def _steady(
    module: Module, graph: GraphShape, learned: set[str], ignore_state: Sequence[str]
) -> tuple[Call, Call, dict[str, Any]]:
    """A call that trains and one that evaluates, once others have shown that they stand for all.

    And the `signature`, and whether later calls use something of the first one's graph.
    """
    training, again, afterwards = record(module, graph, learned, True, True, False)
    check_listed(again.changed, ignore_state)
    (evaluation,) = record(module, graph, learned, False)
    if (again.outline(), afterwards.outline()) != (training.outline(), evaluation.outline()):
        raise Unsupported(EARLIER_CALLS)
    with_and_without = (
        record(module, graph, set(), False, with_gradients=it, for_signature=True)
        for it in (True, False)
    )
    digest, *others = {call.outline()[0] for (call,) in with_and_without}
    if others:
        raise Unsupported(
            "it evaluates one way under `no_grad` and another without. Ask `self.training`, and "
            "not `requires_grad` or `is_grad_enabled`"
        )
    outlines = [training.outline(), evaluation.outline()]
    larger = record(module, graph.larger(), learned, True, False, True, False, with_caches=False)
    check_listed(larger[2].changed + larger[3].changed, ignore_state)
    if [it.outline() for it in larger[:2]] != [it.outline() for it in larger[2:]]:
        raise Unsupported(EARLIER_CALLS)
    if [it.outline() for it in larger[:2]] != outlines:
        raise Unsupported(
            "it computes with the number of vertices or edges, as in `x.sum(0) / x.size(0)`, so "
            "it would be wrong on any other graph. Use `mean(0)`, or write the number out"
        )
    if misreads_counts(module, graph, True, False):
        raise Unsupported(
            "it depends on a kind's size that `int` or the like has made a plain number, which a "
            "trace cannot follow. Compare the size itself"
        )
    without_matrix = []
    with suppress(Unsupported, Exception):
        if may_take_a_matrix(module):
            without_matrix = record(module, graph, learned, True, False, with_matrix=False)
    if without_matrix and [it.outline() for it in without_matrix] != outlines:
        raise Unsupported(
            "it computes one thing if it has an `adj_t` and another if not, and a dataset gives "
            "its edges in either form. Use only the form that you mean"
        )
    kept = (it for it in needed([larger[-1].output]) if it.call < len(larger) - 1)
    keeps_its_graph = any(it.by_vertex and it.kind != "embedding" for it in kept)
    return training, evaluation, {"signature": digest.hex(), "keeps_its_graph": keeps_its_graph}


def misreads_counts(module: Module, graph: GraphShape, *modes: bool) -> bool:
    """Whether it computes something else if the kinds' sizes that it makes plain are true."""

    def outlines() -> list[Any]:
        calls = record(module, graph, set(), *modes)
        return [it.outline() for it in calls if it.asks_for_counts]

    with suppress(Unsupported, Exception):
        if graph.kinds and (usual := outlines()):
            with true_when_plain():
                return outlines() != usual
    return False


def _asks_for_size(module: Module, graph: GraphShape, learned: set[str], usual: Call) -> bool:
    """Whether it evaluates otherwise on a very different graph, as by a rounded mean degree."""

    def differs(other: GraphShape) -> bool:
        with suppress(Unsupported, Exception):
            return record(module, other, learned, False)[0].outline() != usual.outline()
        return False

    many = max(2 * graph.vertices, 2 * graph.edges, 1 << 24) + 3
    others = replace(graph, vertices=101, edges=many), replace(graph, vertices=many, edges=211)
    # A number of vertices that happens to be a width may be traced otherwise.
    return usual.asks_for_counts or any(differs(it) and differs(it.larger()) for it in others)


def _written(
    state: dict[str, torch.Tensor],
    learned: set[str],
    training: Call,
    evaluation: Call,
    vertices: int,
) -> dict[str, Any]:
    is_same = training.outline(without="dropout")[0] == evaluation.outline()[0]
    shapes = {name: tuple(it.shape) for name, it in state.items()}
    training = speedups.faster(training, shapes, learned)
    evaluation = evaluation if is_same else speedups.faster(evaluation, shapes, learned)
    followers: dict[Value, list[str]] = defaultdict(list)
    for statistic in training.statistics:
        followers[statistic.mean].append(statistic.buffer)
    steps = pairs.steps_of(training.score) if training.score else []
    decoding = {name for it in steps for name in it.parameters}
    # A parameter that the decoder shares is in use to the end.
    encoding = needed([training.output, evaluation.output] if decoding else [])
    shared = sorted(decoding & {name for it in encoding for name in it.parameters})
    followers |= {training.output: shared} if shared else {}
    params = {name: at for at, name in enumerate(state)}
    line = Line(training.output, followers, training.head_input if is_same else None)
    second = (
        line
        if is_same
        else Line(evaluation.output, {evaluation.output: shared}, evaluation.head_input)
    )
    cuts, second_cuts = [], [0]
    for cut in line.cuts():
        match = cut if is_same else second.matching_cut(line, cut, second_cuts[-1])
        if match is not None and not (shared and cut == len(line.values)):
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
    layers |= dict.fromkeys(decoding, len(cuts))
    roles: dict[str, Any] = dict.fromkeys(training.reached & learned, "learned")
    for name in {statistic.buffer for statistic in training.statistics}:
        if any(name in value.parameters for value in line.values):
            raise Unsupported(f"it reads `{name}` while it trains. Use the batch's own statistics")
        updates = [it for it in training.statistics if it.buffer == name]
        layers[name] = nodes[numbers[updates[0].mean]]["layer"]
        roles[name] = {"running": _running(updates, numbers, vertices)}
    unequal = uneven(line.values, state, learned)
    parameters = [
        {"name": name, "shape": list(tensor.shape), "init": {"constant": 0.0}}
        | {"layer": layers.get(name, 0), "role": roles.get(name, "frozen")}
        | ({"uneven": True} if name in unequal else {})
        for name, tensor in state.items()
    ]
    return {
        "parameters": parameters,
        "nodes": nodes,
        "evaluation": [] if is_same else second_nodes,
        "embedding": second_numbers[second.embedding()],
        "layer_names": line.names(cuts),
    } | ({"scorer": pairs.nodes(training.score, len(cuts), params)} if training.score else {})


def _running(updates: list[Statistic], numbers: dict[Value, int], vertices: int) -> dict[str, Any]:
    """One step that equals all of a call's updates of a buffer, in turn."""
    means = []
    for at, update in enumerate(updates):
        share = update.momentum * math.prod(1 - it.momentum for it in updates[at + 1 :])
        if update.samples:
            share *= vertices * update.samples / (vertices * update.samples - 1)
        means.append([numbers[update.mean], share])
    return {"keep": math.prod(1 - it.momentum for it in updates), "means": means}
