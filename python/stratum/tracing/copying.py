"""A run's weights as a module again, which takes a graph as import got it."""

import contextlib
import copy
import functools
import inspect
import json
import types
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.nn import Module

from stratum._command import execute, warn
from stratum.errors import BadInputError, UnsupportedOperationError
from stratum.tracing import decoders, guard, outside, relational
from stratum.tracing.adjacency import Adjacency
from stratum.tracing.editions import Edition
from stratum.tracing.inputs import GraphShape
from stratum.tracing.lazy import is_a, may_load_itself
from stratum.tracing.messages import EdgeSet, Ends
from stratum.tracing.model import misreads_counts, signature, with_calls, with_kinds
from stratum.tracing.module import forget_caches, materialize, record, state_of
from stratum.tracing.prepared import (
    USUAL_ROLES,
    OwnGraph,
    Preparation,
    Prepared,
    Role,
    Roles,
    preparations,
    unprepare,
)
from stratum.tracing.recorder import StandIn
from stratum.tracing.refusal import Unsupported, definition
from stratum.tracing.state import kept, names_in, reachable

ANOTHER_MODULE = "trained another module than the job's: pass it to `to_pyg`"

State = dict[str, torch.Tensor]


def as_begun(
    module: Module, meta: dict[str, Any], program: dict[str, Any], is_new_run: bool = False
) -> dict[str, Any]:
    """`meta`, with the edition that gives a run's `program`.

    A new run that goes on from it needs only the same signature, and to learn the same parameters.
    """

    def reached(edition: int) -> frozenset[str]:
        materialize(module, graph := GraphShape.of(meta | {"edition": edition}))
        return record(module, graph, set(), False)[0].reached

    latest = program.get("edition", Edition.TAMES_POLES)
    with contextlib.suppress(Exception, Unsupported):
        if is_new_run and latest < Edition.NEWEST and reached(latest) == reached(Edition.NEWEST):
            latest = Edition.NEWEST
    each = [meta | {"edition": it} for it in reversed(Edition) if it <= latest]
    return next(
        (it for it in each if _traces_to(module, it, program.get("signature", ""))), each[0]
    )


def signature_on(
    module: Module, meta: dict[str, Any], program: dict[str, Any], location: str
) -> str | None:
    """What the module is known by on the new graph there, if it is seen to be the run's module."""
    meta = as_begun(module, meta, program)
    if not _traces_to(module, meta, program.get("signature", "")):
        return None
    other = json.loads(execute("describe", location))
    # A small graph's number of vertices may happen to be a width, and be traced otherwise.
    sizes = {} if program.get("asks_for_size") else {it: meta[it] for it in ("vertices", "edges")}
    with contextlib.suppress(BadInputError):
        other = with_kinds(module, location, other)
        if ("kinds" in other) == ("kinds" in meta):
            graph = GraphShape.of(meta).on(other | sizes)
            found = signature(module, graph)
            if not misreads_counts(module, graph, False):
                retraced = functools.partial(with_calls, module, program)
                verdict = guard.check_new_graph(module, meta, program, location, other, retraced)
                return "none" if verdict.difference else found
    return "none"


def of_own(
    module: Module,
    meta: dict[str, Any],
    state: State,
    steps: int,
    program: dict[str, Any],
    run: Path,
) -> Module:
    """The job's module, which `Job.open` takes on trust, once it is seen to be the run's."""
    meta = as_begun(module, meta, program)
    ours = signature(module, GraphShape.of(meta))
    is_same = ours == program.get("signature", ours)
    try:
        copied, verdict = _checked_copy(module, meta, state, steps, program)
    except BadInputError:
        if is_same:
            raise
        raise BadInputError(f"{run} {ANOTHER_MODULE}") from None
    # Another version of Stratum may have traced the same module into other operations.
    if not is_same and verdict != guard.Verdict():
        raise BadInputError(f"{run} {ANOTHER_MODULE}")
    if verdict.difference or (verdict != guard.Verdict() and not _traces_to(copied, meta, ours)):
        raise UnsupportedOperationError(
            f"a copy of {type(module).__name__} differs from the run's model in "
            f"{verdict.difference or 'its operations'}. It may reach its layers through a global "
            f"variable: go through `self`, or load `weights()` into the module itself"
            f"{definition(module.forward)}"
        )
    return copied


def _traces_to(module: Module, meta: dict[str, Any], wanted: str) -> bool:
    with contextlib.suppress(BadInputError):
        return signature(module, GraphShape.of(meta)) == wanted
    return False


def of_given(
    module: Module, meta: dict[str, Any], state: State, steps: int, program: dict[str, Any]
) -> Module:
    """A module that the user has chosen, which may be meant to compute something else."""
    copied, verdict = _checked_copy(module, meta, state, steps, program)
    if verdict.difference:
        warn(f"{type(module).__name__} differs from the run's model in {verdict.difference}")
    elif verdict.doubt and not _traces_to(
        copied, as_begun(copied, meta, program), program.get("signature", "")
    ):
        warn(f"{type(module).__name__} could not be held against the run's model ({verdict.doubt})")
    return copied


def _checked_copy(
    module: Module, meta: dict[str, Any], state: State, steps: int, program: dict[str, Any]
) -> tuple[Module, guard.Verdict]:
    graph = GraphShape.of(meta)
    hidden = torch.tensor(meta["hidden_pairs"]) if "hidden_pairs" in meta else None
    preparation = Preparation(
        graph.features, **meta.get("preparation", {}), hidden=hidden, hide_pairs=False
    )
    with torch.inference_mode(False):
        width = program["nodes"][-1]["width"] if program else graph.outputs
        repeated = program.get("aliases", {}).keys() - state_of(module).keys()
        state = {name: it for name, it in state.items() if name not in repeated}
        trained = _trained_copy(module, graph, state, steps)
        copied = _as_imported(trained, graph, preparation, width).eval()
    verdict = guard.check_copy(copied, meta, program) if program else guard.Verdict()
    columns = (meta["edge_types"] > 1) + meta["weighted"] + meta.get("edge_features", 0)
    own = OwnGraph(
        meta["edges"],
        columns,
        (meta["location"], meta["fingerprint"]),
        meta.get("edge_digest"),
        meta.get("why_unknown", ""),
    )
    for method in preparations(copied):
        method.preparation = replace(preparation, own=own, **meta["choices"])
    return copied, verdict


def _trained_copy(
    module: Module, graph: GraphShape, state: dict[str, torch.Tensor], steps: int
) -> Module:
    """A copy of `module` that holds a run's weights."""
    with kept(module):
        forget_caches(module, graph)
        unprepare(module)
        copied = _with_its_functions(module)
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


def _cannot_be_asked(thing: Any) -> bool:
    """Whether `deepcopy` would fail on a lazy object or a Python module, which is then shared."""
    if issubclass(type(thing), types.ModuleType):
        return True
    try:
        isinstance(thing, type)
        copier = getattr(thing, "__deepcopy__", None)
    except Exception:
        return True
    return copier is not None and not callable(copier)


def _with_its_functions(module: Module) -> Module:
    """`deepcopy` shares functions, so a lambda or a hook would go on using the original."""
    own = {id(it) for it in (*module.modules(), *module.parameters(), *module.buffers())}

    def leads_back(thing: Any) -> bool:
        return any(id(it) in own for _, it in reachable(thing, into_classes=False))

    memo: dict[int, Any] = {}
    functions: list[Any] = []
    cells: dict[int, tuple[Any, Any]] = {}
    for _, thing in reachable(module, into_classes=False):
        if _cannot_be_asked(thing) or (may_load_itself(thing) and not leads_back(thing)):
            memo[id(thing)] = thing
        elif isinstance(thing, torch.Tensor) and not thing.is_leaf:
            memo[id(thing)] = thing.detach().clone()
        elif isinstance(thing, types.FunctionType) and leads_back(thing):
            functions.append(thing)
            for cell in thing.__closure__ or ():
                with contextlib.suppress(ValueError):
                    if leads_back(cell.cell_contents):
                        cells.setdefault(id(cell), (cell, types.CellType()))
            closure = tuple(cells.get(id(it), (it, it))[1] for it in thing.__closure__ or ())
            named = (thing.__globals__.get(it) for it in names_in(thing.__code__)[0])
            space = dict(thing.__globals__) if any(map(leads_back, named)) else thing.__globals__
            memo[id(thing)] = types.FunctionType(thing.__code__, space, None, None, closure)
    copied = copy.deepcopy(module, memo)

    def twin(thing: Any) -> Any:
        return copy.deepcopy(thing, memo) if leads_back(thing) else thing

    for old, new in cells.values():
        new.cell_contents = twin(old.cell_contents)
    for old in functions:
        new = memo[id(old)]
        for label in functools.WRAPPER_ASSIGNMENTS:
            setattr(new, label, getattr(old, label))
        for name in ("__defaults__", "__kwdefaults__", "__dict__"):
            setattr(new, name, twin(getattr(old, name)))
        if new.__globals__ is not old.__globals__:
            for name in new.__globals__.keys() & names_in(old.__code__)[0]:
                new.__globals__[name] = twin(old.__globals__[name])
    return copied


def _as_imported(module: Module, graph: GraphShape, preparation: Preparation, width: int) -> Module:
    """Makes every way into `module` prepare its arguments as import prepared the graph.

    A trace shows which methods of which parts get the features or the edges themselves. A method
    that the trace does not meet, such as `inference`, is judged by its arguments' names, unless it
    scores pairs from embeddings of that `width`.
    """
    if not (
        preparation.normalize_features or preparation.undirected or preparation.hidden is not None
    ):
        return module
    seen = _roles_in_a_call(module, graph)
    for part in module.modules():
        if part is not module and (id(part), "forward") not in seen:
            continue
        usual = USUAL_ROLES | seen.get((id(part), "forward"), {})
        for name in _methods(part):
            names = _positional_names(getattr(part, name))
            roles = seen.get((id(part), name))
            if roles is None and _takes_a_graph(names, usual, graph):
                roles = {} if decoders.takes_embeddings(part, name, width, graph) else usual
            if roles:
                roles = {key: it for key, it in USUAL_ROLES.items() if it == "edges"} | roles
                has_hooks = name == "forward" and (part._forward_pre_hooks or part._forward_hooks)
                for way in [name, "_call_impl"] if has_hooks else [name]:
                    own = vars(part).get(way)
                    vars(part)[way] = Prepared(part, way, preparation, roles, names, own)
    if "forward" not in vars(module) or not isinstance(module.forward, Prepared):
        raise BadInputError("name the arguments of the module's `forward` `x` and `edge_index`")
    return module


def _takes_a_graph(names: list[str], roles: Roles, graph: GraphShape) -> bool:
    """`decode(z, edge_index)` takes none: those are embeddings and pairs."""
    taken = [roles.get(it) for it in names]
    has_both = "graph" in taken and ("x" in taken or not graph.features)
    return bool(taken and taken[0] and (has_both or "data" in taken))


def _methods(part: Module) -> Iterator[str]:
    """Its public ones, but for those that every module or every message-passing layer has."""
    bases = (it for it in type(part).__mro__ if it.__name__ not in ("Module", "MessagePassing"))
    for name in {"forward", *(name for base in bases for name in vars(base))}:
        is_function = is_a(inspect.getattr_static(type(part), name, None), types.FunctionType)
        is_step = name in _STEPS_OF_PASSING and hasattr(part, "propagate")
        if is_function and not (name.startswith("_") or is_step):
            yield name


_STEPS_OF_PASSING = (
    *("propagate", "message", "aggregate", "message_and_aggregate", "update"),
    *("edge_updater", "edge_update"),
)


def _positional_names(method: Any) -> list[str]:
    parameters = inspect.signature(method).parameters.values()
    return [it.name for it in parameters if it.kind <= it.POSITIONAL_OR_KEYWORD]


def _roles_in_a_call(module: Module, graph: GraphShape) -> dict[tuple[int, str], Roles]:
    """By a part's `id` and a method's name, what each of the method's calls was given."""
    methods: dict[tuple[int, Any], str] = {}
    for part in module.modules():
        methods[id(part), relational.forward.__code__] = "forward"
        for name in _methods(part):
            methods[id(part), getattr(inspect.unwrap(getattr(part, name)), "__code__", None)] = name
    codes, calls = {code for _, code in methods}, defaultdict(list)

    def listen(frame: Any, event: str, _: Any) -> None:
        if event != "call" or frame.f_code not in codes:
            return
        names, more, named, values = inspect.getargvalues(frame)
        part = id(values[names[0]]) if names else 0
        if name := methods.get((part, frame.f_code)):
            given = {it: values[it] for it in names[1:]} | values.get(named, {})  # type: ignore[arg-type]
            given |= dict(enumerate(values.get(more, ())))  # type: ignore[arg-type]
            calls[part, name].append({key: _role(it, graph) for key, it in given.items()})

    try:
        with outside.profiled(listen):
            record(module, graph, set(), False)
    except (Unsupported, Exception):
        # A module that the user hands to `to_pyg` need not be one that can be traced.
        return {}
    return {
        method: {
            key: role
            for key, role in each[0].items()
            if role and all(it.get(key) == role for it in each)
        }
        for method, each in calls.items()
    }


def _role(argument: Any, graph: GraphShape) -> Role | None:
    if isinstance(argument, Adjacency):
        return "graph"
    if type(argument).__module__.startswith("torch_geometric.data"):
        return "data"
    if isinstance(argument, tuple):
        return "x" if {_role(it, graph) for it in argument} == {"x"} else None
    if not isinstance(argument, StandIn) or argument.traced.axis is None:
        return None
    traced = argument.traced
    if not traced.on_edges:
        first = argument.recorder.tensors.ops.owner(int(traced.columns.flat[0]))
        is_whole = np.array_equal(traced.columns, first.columns[None])
        return "x" if first.kind == "features" and is_whole else None
    if [edges for edges, _ in traced.parts] != [EdgeSet()]:
        return None
    if isinstance(traced.parts[0][1], Ends):
        return "graph" if traced.shape == (2, graph.edges) else None
    return "edges" if traced.axis == 0 else None
