"""Tells a run's own weights, once they are put into its module, from any others."""

import contextlib
import enum
import hashlib
import os
import traceback
import weakref
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import safetensors.torch
import torch
from torch.nn import Module
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from stratum._command import PathLike
from stratum.run import Run, export_listeners
from stratum.tracing.module import state_of

# A module that is moved to one of these rounds its weights.
_PRECISIONS = (torch.float32, torch.float16, torch.bfloat16)
_COPIES = ("clone", "_to_copy")
_LINEAR = ("add", "sub", "mul", "div", "lerp", "sum", "mean", "stack", "cat", "zeros_like")


def _sha256(tensors: Iterable[torch.Tensor]) -> str:
    """As a saved epoch's `weights_sha256`."""
    digest = hashlib.sha256()
    for tensor in tensors:
        digest.update(tensor.detach().to_dense().float().cpu().contiguous().numpy().data)
    return digest.hexdigest()


def _marks(state: Mapping[str, torch.Tensor]) -> set[tuple[str, str]]:
    """What those tensors are known by, in any precision."""
    return {(name, _sha256([it.to(to)])) for name, it in state.items() for to in _PRECISIONS}


class Origins:
    """Of the module's tensors that have those `names`."""

    def __init__(self, module: Module, names: set[str], run: Run) -> None:
        self.module, self.names, self.run = module, names, run
        # What the module began with or the run handed out, and what `load_state_dict` brought.
        self.own, self.loaded = _marks(self.state()), set[tuple[str, str]]()
        self.has_exported = False

    def state(self) -> dict[str, torch.Tensor]:
        state = state_of(self.module).items()
        return {name: it for name, it in state if name in self.names and not it.is_meta}

    def strangers(self, computed: set[str]) -> dict[str, bool]:
        """The tensors that are not the run's, each with whether it is just as it was loaded.

        Those that were `computed` are among them, whatever their numbers.
        """
        state = self.state()
        found = {(name, _sha256([it])) for name, it in state.items()}
        if not found <= self.own and self._holds_a_saved_epoch():
            self.own |= _marks(state)
        others = (it for it in sorted(found) if it not in self.own or it[0] in computed)
        return {it[0]: it in self.loaded for it in others}

    def _holds_a_saved_epoch(self) -> bool:
        """As one that was exported earlier, or by another process."""
        whole = _sha256(it for _, it in sorted(state_of(self.module).items()) if not it.is_meta)
        return any(it.weights_sha256 == whole for it in self.run.history)

    def _exported(self, run: Run, file: PathLike) -> None:
        self.has_exported = True
        with contextlib.suppress(OSError, safetensors.SafetensorError):
            if os.path.isfile(file) and run.path.samefile(self.run.path):
                self.own |= _marks(safetensors.torch.load_file(file))

    @contextlib.contextmanager
    def following(self) -> Iterator[None]:
        export_listeners.append(self._exported)
        try:
            yield
        finally:
            export_listeners.remove(self._exported)


class Edit(enum.IntEnum):
    """What was done to a weight to get some numbers."""

    NONE = 0
    # As for an average, which may be brought in to be evaluated.
    LINEAR = 1
    # Any other function of it, or any operator in place on a parameter.
    CONSTRAINT = 2


def _memory(thing: Any) -> torch.UntypedStorage | None:
    is_plain = type(thing) in (torch.Tensor, torch.nn.Parameter) and thing.layout == torch.strided
    with contextlib.suppress(RuntimeError):
        return thing.untyped_storage() if is_plain else None
    return None


def _memories(tensors: Any) -> list[torch.UntypedStorage]:
    return [it for it in map(_memory, tree_leaves(tensors)) if it is not None]


class Writes(TorchDispatchMode):
    """Sees a weight written even if no number changes, as when it begins within its bounds.

    It follows memory, since a write through `.data` leaves a tensor's version as it is.
    """

    # Or torch raises at `cond` and the like.
    supports_higher_order_operators = True

    def __init__(self, origins: Origins, statistics: set[str]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.origins, self.names = origins, origins.names | statistics
        self.edits = weakref.WeakKeyDictionary(dict.fromkeys(self._weights(), Edit.NONE))

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        """Or torch compiles nothing meanwhile, and remembers that afterwards."""
        return True

    def edited(self, edit: Edit) -> set[str]:
        """The weights that now hold the result of such an edit."""
        return {name for it, name in self._weights().items() if self.edits.get(it) == edit}

    def _weights(self) -> dict[torch.UntypedStorage, str]:
        state = state_of(self.origins.module).items()
        memories = ((_memory(it), name) for name, it in state if name in self.names)
        return {it: name for it, name in memories if it is not None}

    def _edit_of(self, operands: Any) -> Edit | None:
        return max((self.edits[it] for it in _memories(operands) if it in self.edits), default=None)

    def __torch_dispatch__(self, operator: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = operator(*args, **kwargs or {})
        schema = getattr(operator, "_schema", None)
        if schema is None or operator.is_view or torch.Tag.inplace_view in operator.tags:
            return result
        name = operator.__name__.partition(".")[0].removeprefix("_foreach_").removesuffix("_")
        given = dict(zip((it.name for it in schema.arguments), args, strict=False)) | (kwargs or {})
        mutable = (it.name for it in schema.arguments if it.alias_info and it.alias_info.is_write)
        written = tree_leaves([given.get(it) for it in mutable])
        if name == "copy" and written:
            for target, source in zip(written, tree_leaves(args[1]), strict=False):
                self._copied(target, source)
            return result
        if (edit := self._edit_of(given)) is not None:
            least = Edit.NONE if name in _COPIES else Edit.LINEAR
            edit = max(edit, least) if name in (*_COPIES, *_LINEAR) else Edit.CONSTRAINT
            self.edits.update(dict.fromkeys(_memories(written or result), edit))
        if written:
            learned = {*_memories([*self.origins.module.parameters()])}
            self.edits.update(dict.fromkeys(learned & {*_memories(written)}, Edit.CONSTRAINT))
        return result

    def _copied(self, target: torch.Tensor, source: Any) -> None:
        """All of a tensor may be put back, or loaded, whatever it held."""
        if (memory := _memory(target)) is None:
            return
        edit, name = self._edit_of(source), self._weights().get(memory)
        callers = [frame.f_code for frame, _ in traceback.walk_stack(None)]
        if name and name not in self.origins.names and Module._call_impl.__code__ in callers:
            # A norm that is called updates its own statistics.
            return
        if name and target.numel() < state_of(self.origins.module)[name].numel():
            edit = max(self._edit_of([source, target]) or Edit.NONE, Edit.LINEAR)
        if name or edit is not None:
            self.edits[memory] = edit or Edit.NONE
        else:
            self.edits.pop(memory, None)
        if name and Module.load_state_dict.__code__ in callers:
            self.origins.loaded |= _marks({name: target})
