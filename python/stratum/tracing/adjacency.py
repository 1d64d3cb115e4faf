"""A `forward` that takes PyG's sparse `adj_t`, as after `ToSparseTensor`.

The matrix is only another way to write `edge_index` and `edge_weight`, and PyG's layers accept
either. So each layer is handed those in its place.
"""

import contextlib
import functools
import inspect
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NoReturn

import torch
from torch import Tensor
from torch.nn import Module

from stratum.tracing.refusal import Unsupported, is_users_module

_PRODUCTS = (torch.sparse.mm, torch._C._sparse._sparse_mm, torch.spmm, torch.mm, torch.matmul)
_USES = "Give it to PyG's layers or multiply rows by it, or else take `edge_index`"


@dataclass(frozen=True, eq=False)
class Adjacency:
    """Stands for the matrix whose row `v` has the weights of the edges into `v`."""

    edge_index: Tensor
    edge_weight: Tensor | None

    def matmul(self, x: Tensor) -> Tensor:
        rows = x[self.edge_index[0]]
        if self.edge_weight is not None:
            rows = self.edge_weight.view(-1, *[1] * (x.dim() - 1)) * rows
        return torch.zeros_like(x).index_add(0, self.edge_index[1], rows)

    __matmul__ = mm = matmul

    def t(self) -> "Adjacency":
        return Adjacency(self.edge_index.flip(0), self.edge_weight)

    @classmethod
    def __torch_function__(cls, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function in _PRODUCTS and len(args) == 2 and isinstance(args[0], cls) and not kwargs:
            return args[0].matmul(args[1])
        raise Unsupported(f"it applies `{function.__name__}` to `adj_t`. {_USES}")

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("__"):
            raise AttributeError(name)
        raise Unsupported(f"it uses `{name}` of `adj_t`. {_USES}")


@contextlib.contextmanager
def unpacked(module: Module) -> Iterator[None]:
    """Meanwhile, a message-passing layer that is given an `Adjacency` gets its edges instead."""
    with contextlib.ExitStack() as hooks:
        for part in module.modules():
            if hasattr(part, "propagate"):
                hooks.enter_context(part.register_forward_pre_hook(_unpack, with_kwargs=True))
                hooks.enter_context(part.register_forward_hook(_unfuse, always_call=True))
        yield


def _unpack(layer: Any, args: Any, kwargs: Any) -> tuple[Any, Any] | None:
    matrix = next((it for it in (*args, *kwargs.values()) if isinstance(it, Adjacency)), None)
    signature, name = inspect.signature(layer.forward), type(layer).__name__
    if matrix is None:
        return None
    if not type(layer).message_and_aggregate.__module__.startswith("torch_geometric."):
        raise Unsupported(
            f"{name} has a `message_and_aggregate` of its own, which only `adj_t` reaches. "
            "Write its `message`, and take `edge_index`"
        )
    recorder = getattr(matrix.edge_index, "recorder", None)
    if recorder and layer.fuse:
        recorder.tensors.ops.given_a_matrix.add(recorder.tensors.ops.module)
    if recorder and getattr(layer, "add_self_loops", False) is True:
        recorder.doubts.add(
            "a vertex that has a self loop gets no second one, as with `edge_index`; given a "
            "`torch.sparse` `adj_t`, PyG's layers would add it"
        )
    if recorder and getattr(layer, "combine_root", None) == "self_loop":
        recorder.doubts.add(
            "a vertex that has a self loop gets a second one, as with `edge_index`; given a "
            "`torch.sparse` `adj_t`, PyG would make one loop of the two"
        )
    if skipped := _skipped_step(layer):
        if is_users_module(layer.propagate.__module__):
            raise Unsupported(
                f"{name} has its own `propagate` and `{skipped}`, and `adj_t` reaches only one. "
                "Take `edge_index`"
            )
        vars(layer)["propagate"] = functools.partial(_fused, layer)
        if recorder:
            recorder.doubts.add(
                f"given `adj_t`, PyG never calls {name}'s own `{skipped}`, and neither does "
                "Stratum; take `edge_index` if it is meant to count"
            )
    call = signature.bind(*args, **kwargs)
    given, weights = call.arguments, matrix.edge_weight
    given.update({key: matrix.edge_index for key, it in given.items() if it is matrix})
    # With `edge_index`, `GCNConv` heeds `improved` only if there are weights.
    if weights is None and getattr(layer, "improved", False):
        weights = torch.ones(matrix.edge_index.size(1))
    has_no_place = weights is not None and "edge_weight" not in signature.parameters
    if has_no_place or given.get("edge_weight") is not None:
        raise Unsupported(
            f"{name} is given an `adj_t`, and cannot take its values as `edge_weight`. "
            "Take `edge_index`, and `edge_weight` for the layers that use it"
        )
    if weights is not None:
        given["edge_weight"] = weights
    return call.args, call.kwargs


def _fusing_class(layer: Any) -> Any:
    return next(it for it in type(layer).__mro__ if "message_and_aggregate" in vars(it))


def _skipped_step(layer: Any) -> str | None:
    """A step that the user has changed, and that PyG leaves out when it multiplies by a matrix."""
    for step in ("message", "aggregate") if layer.fuse and not layer.explain else ():
        usual = getattr(_fusing_class(layer), step)
        hooks = (getattr(layer, f"_{step}_forward{when}_hooks") for when in ("", "_pre"))
        if getattr(getattr(layer, step), "__func__", None) is not usual or any(hooks):
            return step
    return None


def _fused(layer: Any, edge_index: Tensor, size: Any = None, **given: Any) -> Any:
    """`propagate`, with the steps that the layer's `message_and_aggregate` stands for."""
    base, (source, target) = _fusing_class(layer), edge_index
    x = given["x"][0] if isinstance(given["x"], tuple | list) else given["x"]
    given["x_j"] = x.index_select(layer.node_dim, source)

    def wanted(method: Any) -> list[Any]:
        return [given.get(name) for name in list(inspect.signature(method).parameters)[1:]]

    messages = base.message(layer, *wanted(base.message))
    out = base.aggregate(layer, messages, target, dim_size=x.size(layer.node_dim))
    return layer.update(out, *wanted(layer.update))


def _unfuse(layer: Any, *_: Any) -> None:
    if getattr(vars(layer).get("propagate"), "func", None) is _fused:
        del vars(layer)["propagate"]
