"""Tells a run's own weights, once they are put into its module, from any others."""

import contextlib
import hashlib
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import safetensors.torch
import torch
from torch.nn import Module
from torch.utils._python_dispatch import TorchDispatchMode

from stratum._command import PathLike
from stratum.run import Run, export_listeners
from stratum.tracing.module import state_of
from stratum.tracing.state import names_in, own_functions

# A module that is moved to one of these rounds its weights.
_PRECISIONS = (torch.float32, torch.float16, torch.bfloat16)
BOUNDS = ("clamp", "clip", "renorm")
_LOAD = Module._load_from_state_dict
_following: list["Origins"] = []


def _sha256(tensors: Iterable[torch.Tensor]) -> str:
    """As a saved epoch's `weights_sha256`."""
    digest = hashlib.sha256()
    for tensor in tensors:
        digest.update(tensor.detach().to_dense().float().cpu().contiguous().numpy().data)
    return digest.hexdigest()


def _marks(state: Mapping[str, torch.Tensor]) -> set[tuple[str, str]]:
    return {(name, _sha256([it.to(to)])) for name, it in state.items() for to in _PRECISIONS}


class Origins:
    """Of the module's tensors that have those `names`."""

    def __init__(self, module: Module, names: set[str], run: Run) -> None:
        self.module, self.names, self.run = module, names, run
        # What the module began with or the run handed out, and what `load_state_dict` brought.
        self.own, self.loaded = _marks(self.state()), set[str]()
        self.parts, self.has_exported = {id(it) for it in module.modules()}, False

    def state(self) -> dict[str, torch.Tensor]:
        state = state_of(self.module).items()
        return {name: it for name, it in state if name in self.names and not it.is_meta}

    def strangers(self) -> dict[str, bool]:
        """The tensors that are not the run's, each with whether it is just as it was loaded."""
        state = self.state()
        others = {(name, _sha256([it])) for name, it in state.items()} - self.own
        if others and self._holds_a_saved_epoch():
            self.own |= _marks(state)
            return {}
        return {name: digest in self.loaded for name, digest in sorted(others)}

    def _holds_a_saved_epoch(self) -> bool:
        """As one that was exported earlier, or by another process."""
        whole = _sha256(it for _, it in sorted(state_of(self.module).items()) if not it.is_meta)
        return any(it.weights_sha256 == whole for it in self.run.history)

    def _exported(self, run: Run, file: PathLike) -> None:
        self.has_exported = True
        with contextlib.suppress(OSError, safetensors.SafetensorError):
            if os.path.isfile(file) and run.path.samefile(self.run.path):
                self.own |= _marks(safetensors.torch.load_file(file))

    def _has_loaded(self, part: Module) -> None:
        own = part.named_parameters(recurse=False) if id(part) in self.parts else ()
        self.loaded |= {it for _, it in _marks({k: it for k, it in own if not it.is_meta})}

    @contextlib.contextmanager
    def following(self) -> Iterator[None]:
        """A hook on the module itself would go into its copies and pickles."""
        _following.append(self)
        export_listeners.append(self._exported)
        Module._load_from_state_dict = _load  # type: ignore[method-assign, assignment]
        try:
            yield
        finally:
            export_listeners.remove(self._exported)
            _following.remove(self)
            if not _following:
                Module._load_from_state_dict = _LOAD  # type: ignore[method-assign]


def _load(part: Module, *args: Any, **kwargs: Any) -> None:
    _LOAD(part, *args, **kwargs)
    for origins in list(_following):
        origins._has_loaded(part)


def names_any(function: Any, beginnings: tuple[str, ...]) -> bool:
    names = (name for it in own_functions(function) for name in names_in(it.__code__)[1])
    return any(it.startswith(beginnings) for it in names)


def _memory(thing: Any) -> int | None:
    is_plain = type(thing) in (torch.Tensor, torch.nn.Parameter) and thing.layout == torch.strided
    with contextlib.suppress(RuntimeError):
        return thing.untyped_storage().data_ptr() if is_plain else None
    return None


class Bounds(TorchDispatchMode):
    """Sees a weight clamped, which changes no number if it began within the bounds."""

    # Or torch raises at `cond` and the like.
    supports_higher_order_operators = True

    def __init__(self, state: Mapping[str, torch.Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.state, self.results = state, dict[str, torch.Tensor]()

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        """Or torch compiles nothing meanwhile, and remembers that afterwards."""
        return True

    def __torch_dispatch__(self, operator: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = operator(*args, **kwargs or {})
        is_bound, is_copy = (operator.__name__.startswith(it) for it in (BOUNDS, "copy_."))
        if (is_bound or is_copy) and (memory := _memory(args[0])):
            for name in (name for name, it in self.state.items() if _memory(it) == memory):
                earlier = self.results.get(name)
                if is_copy and (earlier is None or _memory(earlier) != _memory(args[1])):
                    self.results.pop(name, None)
                elif is_copy or _memory(earlier) != memory:
                    self.results[name] = result.detach()
        return result

    def kept(self) -> list[str]:
        """The tensors that now hold what came of it."""
        return [
            name for name, it in self.results.items() if _memory(it) == _memory(self.state[name])
        ]
