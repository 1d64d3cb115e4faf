"""Calls the user's module on stand-ins, and leaves it as it was."""

import contextlib
import hashlib
import inspect
import itertools
import pickle
import random
import re
import sys
import types
from collections import OrderedDict, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from numbers import Number
from typing import Any

import numpy as np
import torch
from torch.nn import Module
from torch.nn.parameter import is_lazy
from torch.utils._pytree import tree_leaves

from stratum.errors import BadInputError
from stratum.tracing import adjacency, relational
from stratum.tracing.layers import needed
from stratum.tracing.messages import EdgeSet, Ends, Types
from stratum.tracing.operations import Operations, Value
from stratum.tracing.recorder import Recorder, Statistic
from stratum.tracing.refusal import Unsupported
from stratum.tracing.tensors import Tensors, Traced

# These may go by other names, but for some that say that something else is wanted.
_FIRST = ("x", "edge_index")
_MEANS_OTHER = re.compile("adj|weight|attr|type|mask|batch")

# Dictionaries and lists, each with a copy of what it held.
Snapshot = Sequence[tuple[Any, Any]]


@dataclass(frozen=True)
class GraphShape:
    """What a trace needs to know of a dataset."""

    vertices: int
    edges: int
    features: int
    outputs: int
    weighted: bool
    typed: bool
    task: str
    has_missing_labels: bool
    # The rows of a table of vertices' embeddings, which `larger` leaves alone.
    table_rows: int
    edge_features: int

    @classmethod
    def of(cls, meta: Mapping[str, Any]) -> "GraphShape":
        """From a dataset's `meta.json`."""
        if not meta["train"]:
            raise BadInputError(
                "`dataset` has no labels, so it can only be `predict`'s `new_graph`"
            )
        ((task, outputs),) = [("links", 0)] if "pairs" in meta else meta["labels"].items()
        sizes = meta["vertices"], meta["edges"], meta["features"], outputs
        return cls(
            *sizes,
            meta["weighted"],
            meta["edge_types"] > 0,
            task,
            "has_missing_labels" in meta,
            meta["vertices"],
            meta.get("edge_features", 0),
        )

    def larger(self) -> "GraphShape":
        return replace(self, vertices=self.vertices + 7, edges=self.edges + 11)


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

    def outline(self, without: str = "") -> list[Any]:
        """Equal for calls that compute the same, once operations of one kind are skipped."""
        digests: dict[Value, bytes] = {}
        for value in needed([self.output, *(it.mean for it in self.statistics)]):
            inputs = [digests[it] for it in value.inputs]
            digest = hashlib.sha256(
                repr((value.kind, value.argument, value.width, inputs)).encode()
            )
            digests[value] = inputs[0] if value.kind == without else digest.digest()
        tracked = [(it.buffer, digests[it.mean], it.momentum) for it in self.statistics]
        return [digests[self.output], *tracked]


def state_of(module: Module) -> dict[str, torch.Tensor]:
    """The parameters and the buffers of floats. One that has two names is listed once."""
    tensors = itertools.chain(module.named_parameters(), module.named_buffers())
    return {name: it for name, it in tensors if it.is_floating_point() and it.numel()}


def _tables(module: Module, graph: GraphShape) -> set[int]:
    """The `id`s of the embeddings and the user's own matrices that have a row for each vertex."""
    return {
        id(tensor)
        for part in module.modules()
        if isinstance(part, torch.nn.Embedding) or not type(part).__module__.startswith("torch")
        for tensor in part.parameters(recurse=False)
        if not is_lazy(tensor) and tensor.dim() == 2 and len(tensor) == graph.table_rows
    }


def caches(part: Module) -> dict[str, Any]:
    """What PyG's `cached=True` has kept of some graph."""
    return {name: kept for name, kept in vars(part).items() if name.startswith("_cached_")}


def _forget_caches(module: Module) -> None:
    for part in module.modules():
        vars(part).update(dict.fromkeys(caches(part)))


def materialize(module: Module, graph: GraphShape) -> None:
    """Gives lazy parameters, as of `GCNConv(-1, 16)`, their shapes and first values."""
    if not any(map(is_lazy, itertools.chain(module.parameters(), module.buffers()))):
        return
    inputs = {"x": torch.ones(2, graph.features), "edge_index": torch.tensor([[0, 1], [1, 0]])}
    if _tables(module, graph):
        inputs["x"] = torch.ones(graph.vertices, graph.features)
    if not graph.features:
        del inputs["x"]
    inputs |= {"edge_weight": torch.ones(2)} if graph.weighted else {}
    inputs |= {"edge_type": torch.zeros(2, dtype=torch.int64)} if graph.typed else {}
    inputs |= {"edge_attr": torch.ones(2, graph.edge_features)} if graph.edge_features else {}
    modes = {part: part.training for part in module.modules()}
    with torch.no_grad():
        call_with(module.eval(), inputs)
    for part, mode in modes.items():
        part.training = mode
    _forget_caches(module)


def call_with(module: Module, inputs: dict[str, Any]) -> Any:
    """Gives `forward` what it names. One that takes `data` gets a PyG `Data`."""
    matrix = adjacency.Adjacency(inputs["edge_index"], inputs.get("edge_weight"))
    with adjacency.unpacked(module):
        return _call_with(module, inputs, matrix)


def _call_with(module: Module, inputs: dict[str, Any], matrix: adjacency.Adjacency) -> Any:
    arguments: list[Any] = []
    kinds, named = inspect.Parameter, {}
    names = inspect.signature(module.forward).parameters
    parameters = list(names.values())
    if not parameters:
        raise Unsupported("its `forward` takes no graph. Write `forward(self, x, edge_index)`")
    if parameters[0].kind == kinds.VAR_POSITIONAL:
        return module(inputs.get("x"), inputs["edge_index"])
    if parameters[0].name == "data":
        from torch_geometric.data import Data

        return module(Data(**inputs, adj_t=matrix))
    inputs = inputs | {"adj_t": matrix} if "adj_t" in names else inputs
    for at, parameter in enumerate(parameters):
        name, variadic = parameter.name, parameter.kind in (kinds.VAR_POSITIONAL, kinds.VAR_KEYWORD)
        is_required = parameter.default is kinds.empty and not variadic
        if name in inputs and at == len(arguments) and parameter.kind != kinds.KEYWORD_ONLY:
            arguments.append(inputs[name])
        elif name in inputs:
            named[name] = inputs[name]
        elif at < 2 and is_required and _FIRST[at] not in names and not _MEANS_OTHER.search(name):
            arguments.append(inputs.get(_FIRST[at]))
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
                    else "Use those, or give it a default"
                )
            )
    return module(*arguments, **named)


def record(
    module: Module, graph: GraphShape, learned: set[str], *modes: bool, with_gradients: bool = True
) -> list[Call]:
    """Calls the module once for each of `modes`, which say whether it is training."""
    state = state_of(module)
    ops = Operations({name: tuple(it.shape) for name, it in state.items()}, learned)
    recorder = Recorder(Tensors(ops, graph.vertices, graph.edges), with_gradients)
    tables = _tables(module, graph)
    bits = {name: it.requires_grad << at for at, (name, it) in enumerate(state.items())}
    for name, tensor in state.items():
        if id(tensor) in tables:
            rows = ops.record("embedding", name, [], tensor.shape[1]).columns[None]
            traced = Traced((graph.vertices, tensor.shape[1]), torch.float32, 0, rows)
        else:
            traced = Traced(tuple(tensor.shape), torch.float32, None, ops.parameter(name))
        recorder.twins[id(tensor)] = recorder.given(traced, reaches=bits[name])
    recorder.watch(it for it in state.values() if it.requires_grad)
    results = []
    settings: dict[bool, dict[str, Any]] = {}
    with _lent(module, recorder), without_randomness(), _plain_pyg():
        state = state_of(module)
        for ops.call, training in enumerate(modes):
            module.train(training)
            ops.draws, recorder.statistics = 0, []
            inputs = _inputs(recorder.tensors, graph)
            with recorder.recording():
                output = call_with(
                    module, {name: recorder.given(it) for name, it in inputs.items()}
                )
            value = _output(recorder, output, graph)
            reached = frozenset(name for name, bit in bits.items() if bit & output.reaches)
            afterwards = frozenset(recorder.doubts), _snapshot(_attributes(module))
            results.append(
                Call(value, recorder.statistics, output.dim() == 1, reached, *afterwards)
            )
            now = _settings(module)
            changed = [
                name
                for name, it in settings.setdefault(training, now).items()
                if now.get(name) != it
            ]
            changed += [name for name, it in state_of(module).items() if state.get(name) is not it]
            if changed:
                raise Unsupported(
                    f"`{changed[0]}` changes from call to call, and a trace is made once. Keep it "
                    "fixed; only BatchNorm's statistics are followed"
                )
    return results


def _inputs(t: Tensors, graph: GraphShape) -> dict[str, Traced]:
    inputs = {}
    if graph.features:
        features = t.ops.record("features", None, [], graph.features).columns[None]
        inputs["x"] = Traced((graph.vertices, graph.features), torch.float32, 0, features)
    ends, ones = Ends(np.array([[0], [1]])), t.ops.constant([1])
    inputs["edge_index"] = t.of_edges(((EdgeSet(), ends),), (2, 1), 1, torch.int64)
    if graph.weighted:
        weights = t.messages.gathered(ones, weighted=True)
        inputs["edge_weight"] = t.of_edges(((EdgeSet(), weights),), (1,), 0, torch.float32)
    if graph.edge_features:
        attr = t.messages.gathered(t.messages.of_edge("attr", graph.edge_features)[None])
        inputs["edge_attr"] = t.of_edges(
            ((EdgeSet(), attr),), (1, graph.edge_features), 0, torch.float32
        )
    if graph.typed:
        inputs["edge_type"] = t.of_edges(((EdgeSet(), Types()),), (1,), 0, torch.int64)
    return inputs


def _output(recorder: Recorder, output: Any, graph: GraphShape) -> Value:
    if not isinstance(output, torch.Tensor):
        raise Unsupported(f"it returns a {type(output).__name__}. Return only the logits")
    traced, wanted = recorder.tensors.lift(recorder.read(output)), (graph.vertices, graph.outputs)
    if not graph.outputs:
        # Embeddings for a decoder may have any width.
        wanted = (graph.vertices, traced.shape[-1] if len(traced.shape) > 1 else 1)
    fits = traced.shape == wanted or (*traced.shape, 1) == wanted
    if not fits or traced.axis != 0 or traced.on_edges:
        raise Unsupported(
            f"it returns the shape {list(traced.shape)}, and the dataset's labels need "
            f"{list(wanted)}, a row for each vertex"
        )
    return recorder.tensors.ops.side_by_side(traced.columns.ravel())


def _settings(module: Module) -> dict[str, Any]:
    """Every number, and every generator of them, that the module keeps outside its weights."""
    settings = {}
    for prefix, part in module.named_modules():
        for name, value in (vars(part) | part._buffers).items():
            if type(value) is torch.Tensor and value.numel() == 1 and name != "num_batches_tracked":
                value = value.item()
            if isinstance(value, random.Random | np.random.Generator | np.random.RandomState):
                value = hash(pickle.dumps(value))
            if isinstance(value, Number | list | dict):
                numbers = [it for it in tree_leaves(value) if isinstance(it, Number)]
                settings[f"{prefix}.{name}".lstrip(".")] = repr(numbers)
    return settings


def _attributes(module: Module) -> Iterator[Any]:
    """The dictionaries and lists in which a module may keep things, other than its weights."""
    for part in module.modules():
        yield vars(part)
        for name, value in vars(part).items():
            is_plain = type(value) in (list, dict, OrderedDict, defaultdict)
            if is_plain and name not in ("_parameters", "_buffers"):
                yield value


def _snapshot(containers: Iterable[Any]) -> Snapshot:
    return [(it, it.copy()) for it in containers]


def _restore(snapshot: Snapshot) -> None:
    for container, contents in snapshot:
        container.clear()
        (container.extend if isinstance(container, list) else container.update)(contents)


@contextlib.contextmanager
def as_left_by(call: Call) -> Iterator[None]:
    """Meanwhile the module holds what that call stored in it, as it would when a loss is taken."""
    before = _snapshot(container for container, _ in call.attributes)
    try:
        _restore(call.attributes)
        yield
    finally:
        _restore(before)


@contextlib.contextmanager
def _lent(module: Module, recorder: Recorder) -> Iterator[None]:
    """Swaps the module's tensors for stand-ins. A copy would not do: closures hold the original."""
    ops, parts = recorder.tensors.ops, dict(module.named_modules())
    tables = [it for part in parts.values() for it in (part._parameters, part._buffers)]
    saved, hooks, entered = _snapshot([*tables, *_attributes(module)]), [], [""]

    def enter(name: str) -> None:
        entered.append(name)
        ops.module = name

    def leave(*_: Any) -> None:
        entered.pop()
        ops.module = entered[-1]

    try:
        _forget_caches(module)
        for name, part in parts.items():
            for table in (part._parameters, part._buffers):
                for key, tensor in table.items():
                    if id(tensor) in recorder.twins:
                        table[key] = recorder.twins[id(tensor)]
                    elif key == "num_batches_tracked" and tensor is not None:
                        table[key] = recorder.disposable(tensor.clone())
            # What `to_pyg` adds repeats import's work, which the dataset has had already.
            part._forward_pre_hooks = OrderedDict(
                (key, hook)
                for key, hook in part._forward_pre_hooks.items()
                if type(hook).__module__ != "stratum.pyg"
            )
            if hasattr(part, "propagate"):
                relational.rewrite(part)
                label = name or type(part).__name__
                hooks.append(part.register_forward_pre_hook(lambda *_, it=label: enter(it)))
                hooks.append(part.register_forward_hook(leave))
        yield
    finally:
        for hook in hooks:
            hook.remove()
        _restore(saved)


@contextlib.contextmanager
def without_randomness() -> Iterator[None]:
    def generators() -> bytes:
        return pickle.dumps((random.getstate(), np.random.get_state()))

    before = generators()
    yield
    if generators() != before:
        raise Unsupported(
            "it draws random numbers with `random` or numpy, and a trace is made once. "
            "Use `F.dropout`"
        )


@contextlib.contextmanager
def _plain_pyg() -> Iterator[None]:
    """`RGCNConv` would count the edges of each type, to choose between two equal ways."""
    backend: Any = sys.modules.get("torch_geometric.backend", types.SimpleNamespace())
    before, backend.use_segment_matmul = getattr(backend, "use_segment_matmul", None), False
    try:
        yield
    finally:
        backend.use_segment_matmul = before
