"""Calls the user's module on stand-ins, and leaves it as it was."""

import contextlib
import hashlib
import inspect
import itertools
import math
import pickle
import random
import re
import sys
import types
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import torch
from torch.nn import Module
from torch.nn.parameter import is_lazy
from torch.utils._pytree import tree_leaves

from stratum.tracing import adjacency, embeddings, loop, outside, pairs, rewrites
from stratum.tracing.inputs import GraphShape, made_up_inputs, traced_inputs
from stratum.tracing.kinds import (
    DICTS,
    LABEL_DICTS,
    LABELS,
    NODE_ID,
    PAIRS,
    Kinds,
    is_made_by_to_hetero,
)
from stratum.tracing.layers import needed
from stratum.tracing.lazy import asked, attributes, is_a
from stratum.tracing.loop import Offer
from stratum.tracing.operations import Operations, Value
from stratum.tracing.prepared import unprepare
from stratum.tracing.recorder import Recorder, Statistic
from stratum.tracing.refusal import Unsupported, is_users
from stratum.tracing.state import (
    Snapshot,
    again,
    borrowed,
    changes,
    kept,
    readings,
    restore,
    snapshot,
)
from stratum.tracing.tensors import Tensors, Traced

# These may go by other names, but for some that say that something else is wanted.
_FIRST = ("x", "edge_index")
_MEANS_OTHER = re.compile("adj|weight|attr|type|mask|batch")
_GIVEN = (
    *_FIRST,
    "edge_weight",
    "edge_attr",
    "edge_type",
    "node_type",
    *LABELS,
    *PAIRS,
    *DICTS,
    *LABEL_DICTS,
)

# Where PyG's `cached=True` keeps things.
_PYG_CACHES = ("_cached_edge_index", "_cached_adj_t", "_cached_x", "_cached_h")
_IMPORT_KINDS = "Import a `HeteroData`, anew if an earlier version did"
_SIZES = (int, tuple, torch.Size)
_DRAWS = "it draws random numbers with `random` or numpy, and a trace is made once. Use `F.dropout`"


@dataclass(frozen=True)
class Call:
    """What one call of the model computes."""

    output: Value
    statistics: list[Statistic]
    # Whether a single output has no dimension of its own.
    is_flat: bool = False
    # The parameters that torch would give a gradient. It steps no others, not even for their decay.
    reached: frozenset[str] = frozenset()
    # What the user should be warned of.
    doubts: frozenset[str] = frozenset()
    # The module's attributes afterwards, among which a loss might look for more terms.
    attributes: Snapshot = ()
    # See `embeddings.py` and `Operations.shares_ties`.
    head_input: Value | None = None
    shares_ties: bool = False
    # The names of all that is not as it was after the first such call.
    changed: tuple[str, ...] = ()
    # If it scores pairs itself. The `output` is then what that reads at their ends.
    score: Value | None = None
    # See `Operations.kinds`.
    kinds: dict[Value, int | None] = field(default_factory=dict)
    # How many times it draws at random.
    draws: int = 0
    # Whether it compares a made-up count, or makes a plain number of one.
    asks_for_counts: bool = False

    @property
    def result(self) -> Value:
        return self.score or self.output

    def outline(self, without: str = "") -> list[Any]:
        """Equal for calls that compute the same, once operations of one kind are skipped."""
        digests: dict[Value, bytes] = {}
        for value in needed([self.result, *(it.mean for it in self.statistics)]):
            inputs = [digests[it] for it in value.inputs]
            digest = hashlib.sha256(
                repr((value.kind, value.argument, value.width, inputs)).encode()
            )
            digests[value] = inputs[0] if value.kind == without else digest.digest()
        tracked = [(it.buffer, digests[it.mean], it.momentum) for it in self.statistics]
        return [digests[self.result], *tracked]


def state_of(module: Module) -> dict[str, torch.Tensor]:
    """The parameters and the buffers of floats. One that has two names is listed once."""
    tensors = itertools.chain(module.named_parameters(), module.named_buffers())
    return {name: it for name, it in tensors if it.is_floating_point() and it.numel()}


def tables_of(module: Module, graph: GraphShape) -> dict[int, int | None]:
    """The matrices that have a row for each vertex, by `id`, or for each of the kind that is given.

    They are embeddings, the user's own, or those of a layer that takes no rows.
    """
    found: dict[int, int | None] = {}
    for path, part in module.named_modules():
        is_embedding = isinstance(part, torch.nn.Embedding)
        for tensor in part.parameters(recurse=False):
            if is_lazy(tensor) or tensor.dim() != 2:
                continue
            if graph.kinds and is_embedding and len(tensor) in graph.kinds.sizes:
                found[id(tensor)] = _kind_of(path, len(tensor), graph.kinds)
            elif len(tensor) == graph.table_rows and (is_embedding or _may_have_a_table(part)):
                found[id(tensor)] = None
    return found


def _may_have_a_table(part: Module) -> bool:
    takes_only_edges = list(inspect.signature(part.forward).parameters)[:1] == ["edge_index"]
    return takes_only_edges or not type(part).__module__.startswith("torch")


def _kind_of(path: str, rows: int, kinds: Kinds) -> int:
    if not kinds.is_in_order:
        raise Unsupported(
            f"`{path}` has a row for each vertex of a kind, and the kinds' vertices are mixed, as "
            'after `unknown_ends="add"`. List every vertex in its kind\'s table'
        )
    found = [at for at, size in enumerate(kinds.sizes) if size == rows]
    named = [at for at in found if kinds.names[at] in path]
    if len(named or found) > 1:
        raise Unsupported(f"several kinds have the {rows} rows of `{path}`. Name it after its own")
    return (named or found)[0]


def forget_caches(module: Module, graph: GraphShape) -> list[tuple[Module, str]]:
    """Empties what PyG's layers have kept of some graph. Returns the user's own that it emptied.

    Those are the ones that are named as PyG's are, and have a row for each vertex or edge.
    """
    own = []
    for part in module.modules():
        for name, held in vars(part).items():
            if name in _PYG_CACHES and hasattr(part, "propagate"):
                vars(part)[name] = None
            elif name.startswith("_cached_"):
                shapes = (asked(it, "shape") for it in tree_leaves(held))
                sizes = (size for it in shapes if is_a(it, tuple) for size in it)
                if max(sizes, default=0) >= max(min(graph.vertices, graph.edges), 1):
                    vars(part)[name] = None
                    own.append((part, name))
    return own


def materialize(module: Module, graph: GraphShape) -> None:
    """Gives lazy parameters, as of `GCNConv(-1, 16)`, their shapes and first values.

    That takes a call on a made-up graph, of which the module keeps nothing else. Its features are
    NaN, which shows in any weights that are made from them.
    """
    lazy = [
        part
        for part in module.modules()
        if any(map(is_lazy, itertools.chain(part.parameters(False), part.buffers(False))))
    ]
    if not lazy:
        return
    inputs = made_up_inputs(graph, bool(tables_of(module, graph)))

    def members(part: Module) -> list[str]:
        return [name for name, it in (part._modules | part._parameters).items() if it is not None]

    before, training = {part: members(part) for part in module.modules()}, module.training
    # A lazy part draws all of its tensors in that call, also those whose shapes it knew.
    drawn = [it for part in lazy for it in (*part.parameters(), *part.buffers())]
    with kept(module), borrowed(module, torch.clone, but=drawn), torch.no_grad():
        unprepare(module)
        call_with(module.eval(), loop.by_kind(inputs, graph.kinds) if graph.kinds else inputs)
        afterwards = [(dict(vars(part)), dict(part._forward_pre_hooks)) for part in lazy]
        grown = [it for it in before if members(it) != before[it]]
        made = again([(it, None) for p in grown for it in (vars(p), p._modules, p._parameters)])
        fresh = [*drawn, *(it for part in grown for it in part.parameters())]
        if any(it.isnan().any() for it in fresh if not is_lazy(it)):
            raise Unsupported(
                "it makes weights from the features of its first call. Make the module anew, and "
                "call it once on your graph before the job"
            )
    if idle := [name for name, it in module.named_parameters() if is_lazy(it)]:
        raise Unsupported(
            f"what `forward` does not call is never trained: `{idle[0]}`, which is lazy, does not "
            "even get a shape. Remove it"
        )
    # A part that makes its layers in its first call is lazy in its own way.
    restore(made)
    for part in grown:
        part.train(training)
    # A lazy part has noted its sizes, and dropped the hook that found them.
    for part, (noted, hooks) in zip(lazy, afterwards, strict=True):
        vars(part).update({name: it for name, it in noted.items() if type(it) in _SIZES})
        for name in [it for it in vars(part) if it.endswith("_hook") and it not in noted]:
            vars(part).pop(name).remove()
        for key in part._forward_pre_hooks.keys() - hooks.keys():
            del part._forward_pre_hooks[key]


def may_take_a_matrix(module: Module) -> bool:
    """Whether `forward` is given an `adj_t`, by that name or in `data`."""
    names = list(inspect.signature(module.forward).parameters)
    return names[:1] == ["data"] or "adj_t" in names


def call_with(
    module: Module,
    inputs: dict[str, Any],
    extras: dict[str, Any] | None = None,
    offer: Offer | None = None,
    absent: tuple[str, ...] = (),
) -> Any:
    """Gives `forward` what it names. One that takes `data` gets a PyG `Data`, with `extras` too.

    Their `adj_t` is also given by name. What is `absent` goes only where there is no default.
    """
    if "x_dict" in inputs:
        extras = {}
        if is_made_by_to_hetero(module):
            inputs = inputs | {it[:-5]: inputs[it] for it in inputs if it.endswith("_dict")}
    elif extras is None:
        extras = {"adj_t": _matrix(inputs)}
    parameters = inspect.signature(module.forward).parameters.values()
    required = {it.name.removesuffix("_dict") for it in parameters if it.default is it.empty}
    left_out = {*absent} - required
    given = {name: it for name, it in inputs.items() if name.removesuffix("_dict") not in left_out}
    with adjacency.unpacked(module), outside.watched():
        return _call_with(module, given, extras, offer)


def _matrix(inputs: dict[str, Any]) -> adjacency.Adjacency:
    return adjacency.Adjacency(inputs["edge_index"], inputs.get("edge_weight"))


def _by_place(module: Module) -> dict[str, str]:
    """Which of the first arguments get `x` or `edge_index`, though they have other names."""
    names = inspect.signature(module.forward).parameters
    if list(names)[:1] == ["data"]:
        return {}
    return {
        name: usual
        for (name, it), usual in zip(names.items(), _FIRST, strict=False)
        if it.default is it.empty and it.kind <= it.POSITIONAL_OR_KEYWORD
        if not {usual, f"{usual}_dict"} & names.keys()
        if name not in _GIVEN and not _MEANS_OTHER.search(name)
    }


def taken_by(module: Module) -> set[str]:
    """The names of what `forward` is given, if the dataset has it."""
    names = inspect.signature(module.forward).parameters
    first = list(names.values())[:1]
    taken = {*names.keys() & {*_GIVEN, "adj_t"}, *_by_place(module).values()}
    if any(it.name == "data" for it in first):
        return {"data", "adj_t", *_GIVEN}
    if any(it.kind == it.VAR_POSITIONAL for it in first):
        return {*taken, *_FIRST}
    return taken | ({"edge_index", "edge_weight"} if "adj_t" in names else set())


def _call_with(
    module: Module, inputs: dict[str, Any], extras: dict[str, Any], offer: Offer | None
) -> Any:
    arguments: list[Any] = []
    kinds, named, by_place = inspect.Parameter, {}, _by_place(module)
    names = inspect.signature(module.forward).parameters
    parameters = list(names.values())
    if not parameters:
        raise Unsupported("its `forward` takes no graph. Write `forward(self, x, edge_index)`")
    if parameters[0].kind == kinds.VAR_POSITIONAL:
        arguments = [inputs.get("x"), inputs["edge_index"]]
    if parameters[0].name == "data" and "data" not in inputs:
        from torch_geometric.data import Data

        inputs = inputs | {"data": Data(**inputs | extras)}
    inputs = inputs | {name: extras[name] for name in {"adj_t"} & names.keys() & extras.keys()}
    for at, parameter in enumerate(parameters):
        name, variadic = parameter.name, parameter.kind in (kinds.VAR_POSITIONAL, kinds.VAR_KEYWORD)
        is_required = parameter.default is kinds.empty and not variadic
        # A flag or a number is no array, whatever its name.
        if name in (*LABELS, *PAIRS, "node_type") and isinstance(
            parameter.default, int | float | str
        ):
            continue
        if name in inputs and at == len(arguments) and parameter.kind != kinds.KEYWORD_ONLY:
            arguments.append(inputs[name])
        elif name in inputs:
            named[name] = inputs[name]
        elif name in by_place:
            arguments.append(inputs.get(by_place[name], inputs.get(f"{by_place[name]}_dict")))
        elif name == "x" and at == 0:
            arguments.append(None)
        elif name == "edge_weight" and is_required:
            named[name] = None
        elif "adj" in name and is_required:
            raise Unsupported(
                f"its `forward` takes `{name}`. Call it `adj_t` if its rows are the edges' "
                "targets, as PyG's are, or take `edge_index` and `edge_weight` in its place"
            )
        elif is_required:
            raise Unsupported(
                f"its `forward` needs `{name}`, and the dataset gives {', '.join(inputs)}. "
                + (
                    "Import it with one"
                    if name in ("edge_type", "edge_attr")
                    else _IMPORT_KINDS
                    if name in (*DICTS, "node_type")
                    else "Use those, or give it a default"
                )
            )
    if offer and offer.keyword:
        named[offer.keyword] = (inputs | extras)[offer.array]
    elif offer:
        arguments.append(inputs[offer.array])
    try:
        return module(*arguments, **named)
    except AttributeError as error:
        if lacking := re.search(
            r"(Storage' object|HeteroData') has no attribute '(\w+)'", str(error)
        ):
            way = _IMPORT_KINDS if lacking[2] in DICTS else "docs/models.md lists what it has"
            is_own = "x_dict" in inputs and lacking[2] in ("node_id", "n_id")
            way = NODE_ID if is_own else f"which has none. {way}"
            reason = Unsupported(f"it reads `{lacking[2]}` of `data`, {way}")
            raise reason.with_traceback(error.__traceback__) from None
        raise


def record(
    module: Module,
    graph: GraphShape,
    learned: set[str],
    *modes: bool,
    with_gradients: bool = True,
    with_matrix: bool = True,
    with_caches: bool = True,
    shares_ties: bool = False,
    offer: Offer | None = None,
    for_signature: bool = False,
) -> list[Call]:
    """Calls the module once for each of `modes`, which say whether it is training.

    Without `with_caches`, PyG's layers forget between the calls what `cached=True` keeps.
    """
    state = state_of(module)
    ops = Operations({name: tuple(it.shape) for name, it in state.items()}, learned)
    ops.shares_ties, ops.has_unequal_loops = shares_ties, graph.has_unequal_loops
    ops.edition = graph.edition
    recorder = Recorder(Tensors(ops, graph.vertices, graph.edges, graph.spacing), with_gradients)
    t, tables = recorder.tensors, tables_of(module, graph)
    recorder.follows_size = True
    if graph.kinds:
        t.relations, t.paired = graph.kinds.ends().T.tolist(), graph.kinds.paired[:1]
        t.has_edges, t.kind_counts = graph.kinds.has_edges, graph.kinds.counts
    bits = {name: it.requires_grad << at for at, (name, it) in enumerate(state.items())}
    for name, tensor in state.items():
        if id(tensor) in tables:
            rows = ops.record("embedding", name, [], tensor.shape[1]).columns[None]
            count = graph.vertices if (kind := tables[id(tensor)]) is None else t.kind(kind)
            traced = Traced((count, tensor.shape[1]), torch.float32, 0, rows)
        else:
            traced = Traced(tuple(tensor.shape), torch.float32, None, ops.parameter(name))
        twin = recorder.twins[id(tensor)] = recorder.given(traced, reaches=bits[name])
        # `isinstance` asks a subclass of `Tensor` for this flag.
        own = {"_is_param": isinstance(tensor, torch.nn.Parameter)} | vars(tensor)
        twin.__dict__ = own | twin.__dict__
    recorder.watch(it for it in state.values() if it.requires_grad)
    results = []
    watches: dict[bool, dict[str, Any]] = {}
    returned: dict[bool, list[tuple[str, Any]]] = {True: [], False: []}
    with _lent(module, recorder, for_signature), without_randomness(), _plain_pyg():
        state, emptied = state_of(module), forget_caches(module, graph)
        for ops.call, training in enumerate(modes):
            module.train(training)
            ops.draws, recorder.statistics = 0, []
            inputs = {k: recorder.given(it) for k, it in traced_inputs(t, graph).items()}
            recorder.inputs = inputs
            extras = {"adj_t": _matrix(inputs)} if with_matrix else {}
            for kind in range(len(graph.kinds.names) if graph.kinds else 0):
                t.kind(kind)
            is_repeated = training not in watches and modes.count(training) > 1
            noted = _noting_results(returned[training]) if is_repeated else contextlib.nullcontext()
            with recorder.recording(), noted:
                given = graph.kinds.apart(inputs, graph.absent) if graph.kinds else inputs
                output = call_with(module, given, extras, offer, graph.absent)
                if graph.kinds:
                    output = graph.kinds.together(output, inputs["node_type"])
            value, score = _output(recorder, output, graph)
            reached = frozenset(name for name, bit in bits.items() if bit & output.reaches)
            results.append(
                Call(
                    *(value, recorder.statistics, output.dim() == 1, reached),
                    doubts=frozenset(recorder.doubts),
                    attributes=snapshot(module, with_tensors=False)
                    if len(modes) > 1 and not ops.call
                    else (),
                    head_input=embeddings.before_the_head(t, value, graph.task == "links"),
                    shares_ties=shares_ties,
                    score=score,
                    kinds=ops.kinds,
                    draws=ops.draws,
                    asks_for_counts=t.asks_for_counts,
                )
            )
            for name, it in state_of(module).items():
                if state.get(name) is not it:
                    raise Unsupported(
                        f"`{name}` changes between calls, and a trace is made once. Keep it fixed: "
                        "only BatchNorm's statistics are followed"
                    )
            if training in watches:
                changed = changes(watches[training], readings(module, "self", returned[training]))
                results[-1] = replace(results[-1], changed=tuple(changed))
            elif modes.count(training) > 1:
                watches[training] = readings(module, "self", returned[training])
            if training and (unfilled := [it for part, it in emptied if vars(part)[it] is None]):
                raise Unsupported(
                    f"`{unfilled[0]}` has a row for each vertex or edge. Put such data into the "
                    "dataset, or compute it in `forward`"
                )
            if not with_caches:
                forget_caches(module, graph)
    return results


def _noting_results(found: list[tuple[str, Any]]) -> contextlib.AbstractContextManager[None]:
    """Meanwhile notes the objects that libraries return to the user's code, such as a logger."""

    def listen(frame: types.FrameType, event: str, result: Any) -> None:
        if event == "return" and frame.f_back and is_users(frame.f_back) and not is_users(frame):
            is_object = attributes(result) is not None and not is_a(result, torch.Tensor)
            found.extend([(f"{frame.f_code.co_name}()", result)] * is_object)

    return outside.profiled(listen)


def functions_entered(
    module: Module, graph: GraphShape, only_users: bool = True
) -> dict[types.CodeType, list[str]]:
    """The functions that training and evaluating call, each with its arguments that are `None`."""
    entered: dict[types.CodeType, list[str]] = {}

    def listen(frame: types.FrameType, event: str, _: Any) -> None:
        if event == "call" and frame.f_code not in entered and (is_users(frame) or not only_users):
            names, _, _, values = inspect.getargvalues(frame)
            entered[frame.f_code] = [it for it in names if values.get(it, it) is None]

    with outside.profiled(listen):
        record(module, graph, set(), True, False)
    return entered


def _output(recorder: Recorder, output: Any, graph: GraphShape) -> tuple[Value, Value | None]:
    """The vertices' rows, and the pairs' score if that is what it returns."""
    if not isinstance(output, torch.Tensor):
        raise Unsupported(f"it returns a {type(output).__name__}. Return only the logits")
    traced, wanted = recorder.tensors.lift(recorder.read(output)), (graph.vertices, graph.outputs)
    ops = recorder.tensors.ops
    if (
        traced.axis is not None
        and traced.shape[traced.axis] == math.prod(traced.shape) == recorder.tensors.pairs
    ):
        score = ops.side_by_side(traced.columns.ravel())
        return pairs.embeddings(ops, score), score
    if traced.axis == 0 and not traced.on_edges and traced.shape[0] != graph.vertices:
        raise Unsupported(
            "it returns rows for only some vertices, or several for each pair. Return a row for "
            "each vertex, since the dataset's masks choose among them, or one score for each pair"
        )
    if not graph.outputs:
        # Embeddings for a decoder may have any width.
        wanted = (graph.vertices, traced.shape[-1] if len(traced.shape) > 1 else 1)
    fits = traced.shape == wanted or (*traced.shape, 1) == wanted
    if not fits or traced.axis != 0 or traced.on_edges:
        raise Unsupported(
            f"it returns the shape {list(traced.shape)}, and the dataset's labels need "
            f"{list(wanted)}, a row for each vertex"
            + ", or a score for each pair"
            * (not graph.outputs)
        )
    return ops.side_by_side(traced.columns.ravel()), None


@contextlib.contextmanager
def as_left_by(call: Call) -> Iterator[None]:
    """Meanwhile the module holds what that call stored in it, as it would when a loss is taken."""
    before = again(call.attributes)
    try:
        restore(call.attributes)
        yield
    finally:
        restore(before)


@contextlib.contextmanager
def _lent(module: Module, recorder: Recorder, for_signature: bool) -> Iterator[None]:
    """Swaps the module's tensors for stand-ins. A copy would not do: closures hold the original."""
    ops, parts = recorder.tensors.ops, dict(module.named_modules())
    saved, hooks, entered = snapshot(module), [], [""]

    def enter(name: str) -> None:
        entered.append(name)
        ops.module = name

    def leave(*_: Any) -> None:
        entered.pop()
        ops.module = entered[-1]

    try:
        unprepare(module)
        for name, part in parts.items():
            for table in (part._parameters, part._buffers):
                for key, tensor in table.items():
                    if id(tensor) in recorder.twins:
                        table[key] = recorder.twins[id(tensor)]
                    elif key == "num_batches_tracked" and tensor is not None:
                        table[key] = recorder.disposable(tensor.clone())
            rewrites.rewrite(part, for_signature)
            if hasattr(part, "propagate"):
                label = name or type(part).__name__
                hooks.append(part.register_forward_pre_hook(lambda *_, it=label: enter(it)))
                hooks.append(part.register_forward_hook(leave))
        yield
    finally:
        for hook in hooks:
            hook.remove()
        restore(saved)


@contextlib.contextmanager
def same_draws() -> Iterator[None]:
    """Afterwards the generators of torch, numpy and `random` are as they were."""
    draws = random.getstate(), np.random.get_state()
    try:
        with torch.random.fork_rng([]):
            yield
    finally:
        random.setstate(draws[0])
        np.random.set_state(draws[1])


@contextlib.contextmanager
def without_randomness() -> Iterator[None]:
    def generators() -> bytes:
        return pickle.dumps((random.getstate(), np.random.get_state()))

    before = generators()
    try:
        yield
    finally:
        is_drawn = generators() != before
        if is_drawn:
            for generator, state in zip(
                (random.setstate, np.random.set_state), pickle.loads(before), strict=True
            ):
                generator(state)
    if is_drawn:
        raise Unsupported(_DRAWS)


@contextlib.contextmanager
def _plain_pyg() -> Iterator[None]:
    """`RGCNConv` would count the edges of each type, to choose between two equal ways."""
    backend: Any = sys.modules.get("torch_geometric.backend", types.SimpleNamespace())
    before, backend.use_segment_matmul = getattr(backend, "use_segment_matmul", None), False
    try:
        yield
    finally:
        backend.use_segment_matmul = before
