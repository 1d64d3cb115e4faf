"""Runs torch code on stand-ins for tensors, and records what it asks of torch's dispatcher.

This is the mechanism under `torch.export` and `make_fx`. Used directly, it keeps the user's stack
alive, so a refusal can name their line. Stand-ins have the real graph's shapes and no data.
"""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, NoReturn

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.checkpoint import CheckpointFunction

from stratum.tracing import outside
from stratum.tracing.draws import RANDOM
from stratum.tracing.edge_count import COUNTS_EDGES, EdgeCount, VertexCount
from stratum.tracing.formulas import FORMULAS
from stratum.tracing.messages import EdgeSet
from stratum.tracing.operations import Value
from stratum.tracing.primitives import PRIMITIVES
from stratum.tracing.refusal import Unsupported, is_asked_by_user
from stratum.tracing.tensors import Tensors, Traced

_READS_VALUES = (
    "it reads a tensor's values into Python, which a trace cannot follow. Use `torch.where` to "
    "choose by value, and pass `num_nodes=x.size(0)` where PyG would count the vertices"
)
_STALE_VIEW = (
    "it reads a tensor after writing to a view of it, as `x[:, :3] = y` does. Build the new tensor "
    "with `torch.cat` or `torch.where`"
)
# Operators in place whose overloads are not named as those of their plain forms.
_RENAMED = {"pow_.Scalar": "pow.Tensor_Scalar", "pow_.Tensor": "pow.Tensor_Tensor"}
# These only hand a size on, as `num_edges` does.
_HOLDERS = ("torch_geometric.data.",)
_RECURRENT = ("gru", "rnn_tanh", "rnn_relu")
_NESTED = (list, tuple, dict)
_COMPARISONS = ("lt", "le", "gt", "ge", "eq", "ne")
_FACTORIES = ("zeros", "ones", "empty", "full", "rand", "randn")
# Primitives whose result autograd does not connect to their operands.
_DISCONNECTED = [
    PRIMITIVES[it]
    for it in ("detach", "full_like", "new_full", "greatest_along", "vertex_count", "uniform_like")
]
# Formulas that leave their first operand out, where torch gives it a gradient of zero.
_ZERO_GRADIENT = ("sign", "zero", "fill", "copy")


@dataclass
class Memory:
    """What a tensor shares with its views."""

    # Whether it outlives the call: an input, a parameter or a buffer.
    lasting: bool = False
    has_no_gradient: bool = field(default_factory=lambda: not torch.is_grad_enabled())
    writes: int = 0


class StandIn(torch.Tensor):
    """A tensor that has a shape and no data."""

    __torch_function__ = torch._C._disabled_torch_function_impl

    recorder: "Recorder"
    traced: Traced
    memory: Memory
    writes_seen: int
    # Why it may not be used, if it is a by-product that was not traced.
    useless: str
    # A bit for each parameter that autograd would give a gradient from here, be it one of zeros.
    reaches: int
    # The mask of vertices that it is the sum of.
    counts: Traced | None = None

    @staticmethod
    def __new__(cls, recorder: "Recorder", traced: Traced, memory: Memory) -> "StandIn":
        self: StandIn = torch.Tensor._make_wrapper_subclass(cls, traced.shape, dtype=traced.dtype)
        self.recorder, self.traced, self.useless, self.reaches = recorder, traced, "", 0
        self.memory, self.writes_seen = memory, memory.writes
        return self

    @classmethod
    def __torch_dispatch__(
        cls, operator: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        first = next(it for it in _tensors_in((args, kwargs)) if isinstance(it, StandIn))
        return first.recorder.dispatch(operator, args, kwargs or {})

    def _refuse_reading(self, *args: Any, **kwargs: Any) -> NoReturn:
        raise Unsupported(_READS_VALUES)

    tolist = numpy = item = __array__ = __bool__ = __float__ = _refuse_reading

    def __int__(self) -> int:
        """PyG counts the vertices of a mask, to give a tensor as many rows."""
        if self.counts is None or is_asked_by_user():
            self._refuse_reading()
        self.recorder.counted.add(count := self.recorder.tensors.some(self.counts))
        return count

    def _operand(self, other: Any) -> Any:
        """A number of vertices becomes the engine's own count of them."""
        is_counted = type(other) is int and other in self.recorder.counted
        if not (is_counted or isinstance(other, VertexCount | EdgeCount)):
            return other
        if not self.recorder.tensors.is_of_vertices(other):
            raise Unsupported(COUNTS_EDGES)
        return self.recorder.primitive("vertex_count", other)

    def __mul__(self, other: Any) -> Any:
        return super().__mul__(self._operand(other))

    def __truediv__(self, other: Any) -> Any:
        return super().__truediv__(self._operand(other))

    __rmul__ = __mul__

    def contiguous(self, *_: Any, **__: Any) -> Any:
        """torch may or may not copy here. A view refuses whatever could tell the difference."""
        if self.reaches and self.recorder.with_gradients and not torch.is_grad_enabled():
            raise Unsupported(
                "it calls `contiguous` under `no_grad`, where the tensor's layout decides whether "
                "the result has a gradient. Call `detach` first"
            )
        return self.view(self.shape)

    @property
    def requires_grad(self) -> bool:  # type: ignore[override]
        """torch and PyG ask only to choose between equal ways, and the plain one is traced."""
        return is_asked_by_user() and self.reaches != 0

    def _refuse_autograd(self) -> Any:
        if is_asked_by_user():
            raise Unsupported("it looks into autograd's graph or gradients. Ask `requires_grad`")

    grad = grad_fn = is_leaf = property(_refuse_autograd)  # type: ignore[assignment]

    def _refuse_copying(self, *_: Any) -> NoReturn:
        raise Unsupported("it copies a tensor with `copy` or `pickle`. Use `detach().clone()`")

    __deepcopy__ = __copy__ = __reduce_ex__ = _refuse_copying

    def _chosen_axis(self) -> int | None:
        """The dimension of pairs, or of vertices or edges if only some were chosen."""
        traced, vertices = self.traced, self.recorder.tensors.vertices
        if traced.on_edges:
            is_whole = all(edges in (EdgeSet(), EdgeSet("added")) for edges, _ in traced.parts)
        else:
            is_whole = traced.axis is None or traced.shape[traced.axis] == vertices
        return None if is_whole else traced.axis

    def _shape(self, is_for_user: bool) -> torch.Size:
        sizes, axis = [int(it) for it in self.traced.shape], self.traced.axis
        if axis is not None and is_for_user and axis == self._chosen_axis():
            sizes[axis] = count = EdgeCount(sizes[axis])
            count.has_any = functools.partial(self.recorder.tensors.has_any, int(count))
            count.true = functools.partial(self.recorder.tensors.true_count, int(count))
        elif axis is not None and sizes[axis] == self.recorder.tensors.vertices:
            is_followed = self.recorder.follows_size and not self.traced.on_edges
            sizes[axis] = (VertexCount if is_followed else int)(sizes[axis])
        return torch.Size(sizes)

    @property
    def shape(self) -> torch.Size:  # type: ignore[override]
        return self._shape(is_asked_by_user(_HOLDERS))

    def size(self, dim: int | None = None) -> Any:  # type: ignore[override]
        shape = self._shape(is_asked_by_user(_HOLDERS))
        return shape if dim is None else shape[dim]

    def numel(self) -> int:
        is_made_up = is_asked_by_user() and self._chosen_axis() is not None
        return (EdgeCount if is_made_up else int)(super().numel())

    nelement = numel

    def __len__(self) -> int:
        if is_asked_by_user() and self._chosen_axis() == 0:
            raise Unsupported(COUNTS_EDGES)
        return int(super().__len__())

    def requires_grad_(self, requires_grad: bool = True) -> NoReturn:
        raise Unsupported("it changes `requires_grad` as it runs. Set that once, beforehand")

    def register_hook(self, hook: Any) -> NoReturn:
        raise Unsupported("it hooks into a gradient. Use `detach` to stop or scale one")

    def __setattr__(self, name: str, value: Any) -> None:
        if name in ("data", "requires_grad"):
            raise Unsupported(f"it assigns to a tensor's `{name}`. Make a new tensor instead")
        super().__setattr__(name, value)

    def __repr__(self, **_: Any) -> str:
        return f"StandIn({list(self.shape)})"


@dataclass(frozen=True)
class Statistic:
    """One update of a running buffer. A variance is unbiased for `samples` a vertex."""

    buffer: str
    mean: Value
    momentum: float
    samples: int | None


@dataclass(eq=False)
class Recorder(TorchDispatchMode):
    """While it is entered, it sees every operator, those that make tensors from nothing too."""

    tensors: Tensors
    # Whether the call as a whole is made outside `no_grad`.
    with_gradients: bool = True
    # Stand-ins for the model's own tensors by `id`, should it hold one outside its modules.
    twins: dict[int, StandIn] = field(default_factory=dict)
    # The whole graph of the call in hand.
    inputs: dict[str, StandIn] = field(default_factory=dict)
    statistics: list[Statistic] = field(default_factory=list)
    doubts: set[str] = field(default_factory=set)
    # The storage of real tensors that do not outlive the trace, and so may be written to.
    scratch: dict[int, torch.Tensor] = field(default_factory=dict)
    replaced: set[int] = field(default_factory=set)
    # The storage of parameters, which a constant must not share.
    changing: set[int] = field(default_factory=set)
    # How many formulas are under way, one within the other.
    depth: int = 0
    # Whether rows that are multiplied or divided by `x.size(0)` get the engine's own count.
    follows_size: bool = False
    # The made-up numbers that were given for the sums of masks.
    counted: set[int] = field(default_factory=set)

    def __post_init__(self) -> None:
        super().__init__()

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        """torch compiles nothing under such a mode, and would wrap every operator to be sure."""
        return False

    @contextlib.contextmanager
    def recording(self) -> Iterator[None]:
        """Autograd is left out, or it would take `dropout` and `linear` apart first."""
        with (
            torch.inference_mode(False),
            torch.set_grad_enabled(self.with_gradients),
            torch._C._AutoDispatchBelowADInplaceOrView(),
            self._hearing_functions(),
            self,
        ):
            yield

    @contextlib.contextmanager
    def _hearing_functions(self) -> Iterator[None]:
        """An `autograd.Function` goes past the dispatcher, and always through this class."""
        base: Any = torch.autograd.function._SingleLevelFunction

        def apply(function: Any, *args: Any, **kwargs: Any) -> Any:
            twins = (self.twins.get(id(it), it) for it in args)
            traced = [it for it in twins if isinstance(it, StandIn)]
            is_torchs = function.__module__ == CheckpointFunction.__module__
            if not traced or (is_torchs and function is not CheckpointFunction):
                return super(base, function).apply(*args, **kwargs)
            if function is not CheckpointFunction:
                raise Unsupported(
                    f"{function.__name__} has a `backward` of its own. Write it with torch's "
                    "operators, and `detach` where the gradient differs. Stratum recomputes layers "
                    "by itself"
                )
            # No gradient enters a reentrant checkpoint unless one can leave by its arguments.
            with torch.set_grad_enabled(bool(_reaches(traced, torch.float32))):
                return args[0](*args[2:])

        base.apply = classmethod(apply)
        try:
            yield
        finally:
            with contextlib.suppress(AttributeError):
                del base.apply

    def given(self, traced: Traced, lasting: bool = True, reaches: int = 0) -> StandIn:
        """A stand-in for an input, a parameter or a buffer."""
        tensor = StandIn(self, traced, Memory(lasting, has_no_gradient=False))
        tensor.reaches = reaches
        return tensor

    def watch(self, parameters: Iterable[torch.Tensor]) -> None:
        self.changing |= _by_storage(list(parameters)).keys()

    def disposable(self, tensor: torch.Tensor) -> torch.Tensor:
        self.scratch |= _by_storage(tensor)
        return tensor

    def __torch_dispatch__(
        self, operator: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        return outside.unwatched(self.dispatch, operator, args, kwargs or {})

    def dispatch(self, operator: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        args, kwargs = _mapped(self._twin, (args, kwargs))
        name, _, overload = operator.__name__.partition(".")
        is_traced = any(isinstance(it, StandIn) for it in _tensors_in((args, kwargs)))
        if not is_traced and not self._makes_rows(name, args):
            return self._compute(operator, args, kwargs)
        if operator.namespace != "aten" or "out" in kwargs:
            raise Unsupported(f"Stratum has no `{operator}`. Use torch's own, and without `out`")
        in_place = name.endswith("_") and not name.endswith("__")
        name = name.removesuffix("_") if in_place else name
        keys = (_RENAMED.get(operator.__name__, f"{name}.{overload}"), name)
        key = next((it for it in keys if it in PRIMITIVES or it in FORMULAS), None)
        if key is None:
            return self._decompose(operator, args, kwargs)
        # torch gives back the very tensor, which matters if that is then changed in place.
        if key == "dropout" and not (args[1] and args[2]):
            return args[0]
        if name in _COMPARISONS and not (self.depth or in_place):
            is_float = [isinstance(it, StandIn) and it.dtype.is_floating_point for it in args]
            args = [
                self.primitive("unrounded", it) if is_float[at] else it
                for at, it in enumerate(args)
            ]
        is_view = not in_place and operator._schema.returns[0].alias_info is not None
        if key in PRIMITIVES:
            result = self.apply(
                PRIMITIVES[key], args, kwargs, args[0].memory if is_view else Memory()
            )
        else:
            result = self._by_formula(key, args, kwargs, must_be_new=not (is_view or in_place))
            if key in _ZERO_GRADIENT and isinstance(result, StandIn):
                result.reaches = _reaches(args, result.dtype)
        return self._overwrite(args[0], result) if in_place else result

    def _by_formula(self, key: str, args: Any, kwargs: Any, must_be_new: bool) -> Any:
        """A formula with nothing to do may give back its operand, where torch makes a copy."""
        given = [it.memory for it in _tensors_in((args, kwargs)) if isinstance(it, StandIn)]
        self.depth += 1
        try:
            with self:
                result = FORMULAS[key](*args, **kwargs)
                is_old = isinstance(result, StandIn) and any(result.memory is it for it in given)
                return result.clone() if must_be_new and is_old else result
        finally:
            self.depth -= 1

    def primitive(self, name: str, *args: Any) -> Any:
        """Applies one of `primitives.py`'s functions that torch has no operator for."""
        return outside.unwatched(self.apply, PRIMITIVES[name], args, {}, Memory())

    def track(self, buffer: Any, mean: StandIn, momentum: float, samples: int | None) -> None:
        """Notes that a running statistic follows a mean over all vertices."""
        if isinstance(buffer, StandIn) and not buffer.memory.lasting:
            # Only a copy would be updated. Reading that afterwards is refused.
            buffer.memory.writes += 1
            return
        ops = self.tensors.ops
        target = ops.side_by_side(self.tensors.lift(self.read(buffer)).columns.ravel())
        columns = self.read(mean).columns.ravel()
        taken, *others = ops.owners(columns)
        if target.kind != "parameter" or taken.kind != "mean" or others:
            raise Unsupported(
                "it keeps running statistics of something other than vertices' rows. Use "
                "`track_running_stats=False`, or LayerNorm"
            )
        # The buffer follows a mean that has its own columns, in their order.
        rows = ops.side_by_side(taken.inputs[0].columns[columns - taken.first_column])
        self.statistics.append(
            Statistic(target.argument, ops.record("mean", None, [rows]), momentum, samples)
        )

    def _twin(self, argument: Any) -> Any:
        if isinstance(argument, StandIn) and argument.recorder is not self:
            raise Unsupported(
                "it uses a tensor that the model stored in a call, such as an auxiliary loss. A "
                "loss can only be a function of the outputs and the labels"
            )
        if isinstance(argument, StandIn) or not isinstance(argument, torch.Tensor):
            return argument
        if id(argument) not in self.twins and argument.requires_grad and argument.numel():
            raise Unsupported(
                "it uses a learned tensor that is not among the model's `parameters()`. Keep it "
                "in an attribute, a `ModuleList` or a `ParameterList`, made in `__init__`"
            )
        if id(argument) not in self.twins and self.changing & _by_storage(argument).keys():
            raise Unsupported(
                "it uses a tensor that shares a parameter's memory, and so changes as that is "
                "learned. `detach` the parameter in `forward`, or keep a `clone` of it"
            )
        if id(argument) not in self.twins and self.replaced & _by_storage(argument).keys():
            raise Unsupported(_STALE_VIEW)
        return self.twins.get(id(argument), argument)

    def _makes_rows(self, name: str, args: Any) -> bool:
        if name == "arange":
            return self.tensors.is_of_vertices(args[:2][-1])
        sizes = (
            args[0]
            if name in _FACTORIES
            else args[1]
            if name.removeprefix("new_") in _FACTORIES
            else []
        )
        return any(map(self.tensors.is_long, sizes))

    def _compute(self, operator: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        """Runs an operator on constants."""
        if torch.Tag.nondeterministic_seeded in operator.tags:
            raise Unsupported(RANDOM)
        if operator._schema.is_mutable and args[0].untyped_storage().data_ptr() not in self.scratch:
            raise Unsupported("it changes a tensor that outlives the call. Change a `clone` of it")
        result = operator(*args, **kwargs)
        # `torch.tensor` makes its result out of sight, and then shows it with this operator.
        old = {} if operator is torch.ops.aten.lift_fresh.default else _by_storage(args)
        self.scratch |= {key: it for key, it in _by_storage(result).items() if key not in old}
        return result

    def _decompose(self, operator: Any, args: Any, kwargs: dict[str, Any]) -> Any:
        """Runs an operator that torch itself defines, gradient and all, by others."""
        if operator is torch.ops.aten._local_scalar_dense.default:
            raise Unsupported(_READS_VALUES)
        if operator.__name__.removesuffix(".input") in _RECURRENT:
            # torch's decomposition of these throws its dropout away.
            layers, chance, is_training = args[4:7]
            if layers > 1 and chance and is_training:
                raise Unsupported(
                    "its recurrent layer has dropout. Stack plain ones, with `F.dropout` between"
                )
        with self:
            result = operator.decompose(*args, **kwargs)
        if result is NotImplemented and torch.Tag.nondeterministic_seeded in operator.tags:
            raise Unsupported(RANDOM)
        if result is NotImplemented:
            raise Unsupported(
                f"Stratum has no `{operator.__name__.partition('.')[0]}`. "
                "docs/models.md lists the operations that it has"
            )
        return result

    def read(self, argument: Any) -> Any:
        """What a stand-in holds now."""
        if not isinstance(argument, StandIn):
            return argument
        if argument.useless:
            raise Unsupported(argument.useless)
        if argument.writes_seen != argument.memory.writes:
            raise Unsupported(_STALE_VIEW)
        return argument.traced

    def apply(self, primitive: Callable[..., Any], args: Any, kwargs: Any, memory: Memory) -> Any:
        operands = () if primitive in _DISCONNECTED else (args, kwargs)
        args, kwargs = _mapped(self.read, (args, kwargs))
        self.tensors.ops.touched.clear()
        with torch.utils._python_dispatch._disable_current_modes():
            result = primitive(self.tensors, *args, **kwargs)
        if not isinstance(result, Traced):
            return self.disposable(result)
        if not torch.is_grad_enabled():
            result = self.tensors.detach(result)
        self.tensors.note_rows(result)
        tensor = StandIn(self, result, memory)
        tensor.reaches = _reaches(operands, result.dtype)
        return tensor

    def _replace(self, constant: Any) -> StandIn:
        """From now on a stand-in takes the place of a constant, as after `total += x`."""
        (storage,) = _by_storage(constant)
        if not constant.is_floating_point() or id(self.scratch.get(storage)) != id(constant):
            raise Unsupported("it changes a constant in place. Write `a = a + b` for `a += b`")
        twin = self.twins[id(constant)] = StandIn(self, self.tensors.lift(constant), Memory())
        self.replaced.add(storage)
        # Should the real tensor be read by a way that is not traced, the job diverges.
        constant.fill_(torch.nan)
        return twin

    def _overwrite(self, tensor: Any, result: Any) -> StandIn:
        if not isinstance(tensor, StandIn):
            tensor = self._replace(tensor)
        if tensor.memory.lasting:
            raise Unsupported(
                "it changes an input, a parameter or a buffer in place, which would carry over to "
                "the next epoch. Leave out `inplace=True`, or change a `clone`"
            )
        if not torch.is_grad_enabled() and not tensor.memory.has_no_gradient:
            raise Unsupported("it changes a tensor in place under `no_grad`. Make a new one")
        traced = self.tensors.lift(self.read(result))
        if traced.shape != tensor.traced.shape:
            raise RuntimeError(f"the shape {list(traced.shape)} does not fit {list(tensor.shape)}")
        tensor.traced = PRIMITIVES["_to_copy"](self.tensors, traced, tensor.dtype)
        tensor.reaches = _reaches(result, tensor.dtype)
        tensor.memory.writes += 1
        tensor.writes_seen = tensor.memory.writes
        return tensor


def _tensors_in(tree: Any) -> list[Any]:
    """Among an operator's arguments. torch's own `pytree` took a third of a trace's time."""
    found, waiting = [], [tree]
    for it in waiting:
        if isinstance(it, _NESTED):
            waiting += it.values() if isinstance(it, dict) else it
        elif isinstance(it, torch.Tensor):
            found.append(it)
    return found


def _mapped(function: Callable[[Any], Any], tree: Any) -> Any:
    if not isinstance(tree, _NESTED):
        return function(tree)
    if isinstance(tree, dict):
        return {key: _mapped(function, it) for key, it in tree.items()}
    return type(tree)([_mapped(function, it) for it in tree])


def _reaches(operands: Any, dtype: torch.dtype) -> int:
    """What a result of `operands` is connected to."""
    if not (dtype.is_floating_point and torch.is_grad_enabled()):
        return 0
    each = (it.reaches for it in _tensors_in(operands) if isinstance(it, StandIn))
    return functools.reduce(int.__or__, each, 0)


def _by_storage(tree: Any) -> dict[int, torch.Tensor]:
    tensors = _tensors_in(tree)
    return {it.untyped_storage().data_ptr(): it for it in tensors if it.layout == torch.strided}
