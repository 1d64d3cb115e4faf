"""All that the user's code can keep between calls: to see it change, to put it back, to copy it.

It is found by following attributes, containers, closures, classes and the globals that are named.
"""

import argparse
import array
import contextlib
import datetime
import dis
import enum
import functools
import gc
import io
import itertools
import operator
import pickle
import random
import re
import socket
import sys
import threading
import types
import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextvars import ContextVar
from dataclasses import dataclass
from numbers import Number
from typing import Any

import numpy as np
import torch
from torch.nn import Module
from torch.nn.parameter import is_lazy
from torch.utils._pytree import tree_leaves

from stratum.tracing.lazy import asked, attributes, is_a, is_routine, keys, size, values
from stratum.tracing.refusal import Unsupported, is_users_module

# Anything larger is data, and no counter.
_MOST_ENTRIES = 10_000
# Up to this it is still copied once, to see whether it changes.
_MOST_IN_BULK = 1 << 24
_WORDS = (str, bytes, enum.Enum, frozenset, datetime.date, datetime.timedelta)
_BUFFERS = (bytearray, array.array)
# What holds one of these is in use outside the call, and cannot be put back.
_LIVE = (
    io.IOBase,
    socket.socket,
    threading.Thread,
    type(threading.Lock()),
    type(threading.RLock()),
)
_MOST_IN_AN_OBJECT = 1000
_CONTAINERS = (dict, list, set, deque)
_GENERATORS = (random.Random, np.random.Generator, np.random.RandomState, np.random.BitGenerator)
_LIBRARY_HOLDERS = (
    *(Module, types.SimpleNamespace, argparse.Namespace),
    *(torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler),
)
_TENSOR_TABLES = ("_parameters", "_buffers")
_ITERATOR_MODULES = ("builtins", "itertools")
_EMPTY = object()
_MOST_NAMED = 8

EARLIER_CALLS = "what it computes depends on earlier calls. Keep no state but parameters"

# Things that can change, each with a copy of what it held.
Snapshot = Sequence[tuple[Any, Any]]


@dataclass(frozen=True, eq=False)
class Slot:
    """A place for one value: a global, a closure's cell, a class's attribute or a slot."""

    owner: Any
    name: str

    def get(self) -> Any:
        if is_a(self.owner, dict):
            return self.owner.get(self.name, _EMPTY)
        if is_a(self.owner, type):
            return vars(self.owner).get(self.name, _EMPTY)
        # An empty slot would be asked of the owner's `__getattr__`.
        with contextlib.suppress(AttributeError, ValueError):
            return object.__getattribute__(self.owner, self.name)
        return _EMPTY

    def set(self, value: Any) -> None:
        is_dict = is_a(self.owner, dict)
        if value is _EMPTY:
            (operator.delitem if is_dict else delattr)(self.owner, self.name)
        else:
            (operator.setitem if is_dict else setattr)(self.owner, self.name, value)


@functools.lru_cache(4096)
def names_in(code: types.CodeType) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """The globals that some code names, and all the names of globals and attributes in it."""
    own = [it.argval for it in dis.get_instructions(code) if it.opname.endswith("_GLOBAL")]
    every = list(code.co_names)
    for inner in (names_in(it) for it in code.co_consts if is_a(it, types.CodeType)):
        own, every = [*own, *inner[0]], [*every, *inner[1]]
    return tuple(dict.fromkeys(own)), tuple(dict.fromkeys(every))


def own_modules(root: Any) -> Callable[[Any], bool]:
    """Tells by its name whether a Python module is the user's, or of the package of `root`."""
    roots = root[:_MOST_ENTRIES] if type(root) in (list, tuple) else [root]
    packages = {str(asked(it, "__module__", "")).partition(".")[0] for it in roots}

    @functools.cache
    def is_own(module: Any) -> bool:
        file = str((attributes(sys.modules.get(module)) or {}).get("__file__"))
        is_foreign = "-packages" in file and module.partition(".")[0] not in packages
        return is_users_module(str(module)) and not is_foreign

    return is_own


def _name_of(module: types.ModuleType) -> Any:
    """Asking a lazy module would import it."""
    return (attributes(module) or {}).get("__name__", "builtins")


class _Walk:
    def __init__(self, root: Any, into_classes: bool) -> None:
        self.into_classes, self.is_own = into_classes, own_modules(root)

    def is_holder(self, thing: Any) -> bool:
        is_open = is_a(thing, _LIBRARY_HOLDERS) or self.is_own(type(thing).__module__)
        return is_open and not is_a(thing, type | torch.Tensor)

    def within(self, path: str, thing: Any) -> Iterator[tuple[str, Any]]:
        if is_a(thing, Slot):
            yield path, thing.get()
        elif is_a(thing, (*_CONTAINERS, tuple)):
            if size(thing) <= _MOST_ENTRIES:
                for key, it in list(zip(keys(thing), values(thing), strict=False)):
                    if not is_a(it, Number | str):
                        yield f"{path}[{key if is_a(key, int | str) else id(key)!r}]", it
        elif is_a(thing, ContextVar):
            with contextlib.suppress(LookupError):
                yield path, thing.get()
        elif is_a(thing, types.FunctionType):
            yield from self._within_function(path, thing)
        elif is_a(thing, functools.partial):
            yield from ((f"{path}.{it}", getattr(thing, it)) for it in ("func", "args", "keywords"))
        elif is_a(thing, staticmethod | classmethod | property):
            yield path, thing.fget if is_a(thing, property) else thing.__func__
        elif is_a(thing, type):
            for base in thing.__mro__ if self.into_classes else ():
                for name in list(vars(base)) if self.is_own(base.__module__) else ():
                    yield f"{base.__name__}.{name}", Slot(base, name)
        elif is_routine(thing):
            yield path, asked(thing, "__func__")
            yield path, asked(thing, "__self__")
        elif str(type(thing).__module__).startswith("scipy.stats"):
            yield f"{path}.random_state", getattr(thing, "random_state", None)
        if self.is_holder(thing):
            yield from self._within_holder(f"{path}." if path else "", thing)

    def _within_holder(self, prefix: str, thing: Any) -> Iterator[tuple[str, Any]]:
        for name, value in list((attributes(thing) or {}).items()):
            if is_a(thing, Module) and name in (*_TENSOR_TABLES, "_modules"):
                yield from ((prefix + key, it) for key, it in value.items())
            else:
                yield f"{prefix}{name}", value
        if self.is_own(type(thing).__module__):
            yield "", type(thing)
            for base in (it for it in type(thing).__mro__ if "__slots__" in vars(it)):
                slots = (
                    k for k, it in vars(base).items() if type(it) is types.MemberDescriptorType
                )
                yield from ((prefix + name, Slot(thing, name)) for name in slots)

    def _within_function(self, path: str, function: Any) -> Iterator[tuple[str, Any]]:
        code, prefix = function.__code__, f"{path or function.__name__}."
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            yield prefix + name, Slot(cell, "cell_contents")
        arguments = reversed(code.co_varnames[: code.co_argcount])
        for name, default in zip(arguments, reversed(function.__defaults__ or ()), strict=False):
            yield prefix + name, default
        for name in ("__defaults__", "__kwdefaults__", "__dict__"):
            yield prefix + name, getattr(function, name)
        if not self.is_own(function.__globals__.get("__name__")):
            return
        named, every = names_in(code)
        for name in named:
            yield name, Slot(function.__globals__, name)
            found = function.__globals__.get(name)
            if self.into_classes and is_a(found, types.ModuleType) and self.is_own(_name_of(found)):
                held = attributes(found)
                yield from ((f"{name}.{it}", Slot(held, it)) for it in every if it in held)

    def __call__(self, root: Any, name: str = "") -> Iterator[tuple[str, Any]]:
        seen, waiting = {}, deque([(name, root)])
        while waiting:
            path, thing = waiting.popleft()
            if is_a(thing, Number | torch.Tensor) or type(thing) in (str, bytes):
                yield path, thing
            elif thing is not None and id(thing) not in seen:
                seen[id(thing)] = thing
                yield path, thing
                if type(thing).__module__ not in ("builtins", "collections") or thing:
                    waiting += self.within(path, thing)


def reachable(root: Any, into_classes: bool = True, name: str = "") -> Iterator[tuple[str, Any]]:
    """What `root` leads to, each with a name for it. The nearest come first."""
    return _Walk(root, into_classes)(root, name)


def names_any(root: Any, names: set[str]) -> bool:
    """Whether the user's own code that `root` leads to has one of those names."""
    codes = (it.__code__ for _, it in reachable(root) if is_a(it, types.FunctionType))
    return any(names & {*names_in(it)[1]} for it in codes if "-packages" not in it.co_filename)


def by_attributes(
    roots: Iterable[tuple[str, Any]], names: Collection[str], enters: Callable[[Any], bool]
) -> Iterator[tuple[str, Any]]:
    """The `roots`, and what code with those `names` can get from them, whoever's they are."""
    seen, waiting = {}, deque(roots)
    while waiting:
        path, thing = waiting.popleft()
        yield path, thing
        if id(thing) not in seen and enters(thing):
            seen[id(thing)] = thing
            kinds = (thing if is_a(thing, type) else type(thing)).__mro__
            for held in (attributes(it) or {} for it in (thing, *kinds)):
                waiting += ((f"{path}.{it}", held[it]) for it in sorted(held.keys() & names))


# Seeing it change.


def readings(
    root: Any, name: str, returned: Collection[tuple[str, Any]] = ()
) -> dict[str, list[Any]]:
    """All that `root`, which is called `name`, keeps outside its weights, in a form to compare.

    That includes what it keeps in the objects that libraries have `returned` to it.
    """
    walk, found = _Walk(root, True), defaultdict[str, list[Any]](list)
    things = list(walk(root, name))
    for path, thing in [*things, *_in_libraries(things, returned, walk)]:
        if not (is_a(thing, Slot) or path.endswith("num_batches_tracked")):
            parts = []
            if walk.is_holder(thing):
                # The walk passes over an attribute that is None, or that it has met already.
                for attribute in [*(attributes(thing) or ())]:
                    found.setdefault(f"{path}.{attribute}".removeprefix("."), [])
            elif is_a(thing, torch.Tensor):
                own = getattr(type(thing), "__annotations__", ())
                for attribute in vars(thing).keys() - own:
                    found[f"{path}.{attribute}"].append(_reading(vars(thing)[attribute]))
            elif _has_data(thing):
                parts = _data_in(thing) or _outermost_in(thing)
            found[path] += map(_reading, [thing, *parts])
    return found


def _in_libraries(
    things: list[tuple[str, Any]], returned: Collection[tuple[str, Any]], walk: _Walk
) -> Iterator[tuple[str, Any]]:
    """Of what a library's module, class or object holds, the part that the user's code names."""

    def is_closed(thing: Any) -> bool:
        is_code = is_a(thing, type | types.ModuleType)
        if is_code:
            return not walk.is_own(thing.__module__ if is_a(thing, type) else _name_of(thing))
        # A trace's own hooks lead to its recording.
        is_ours = str(type(thing).__module__).startswith("stratum.")
        is_open = is_ours or is_a(thing, types.FunctionType) or walk.is_holder(thing)
        return not is_open and bool(attributes(thing)) and not _has_data(thing)

    functions = (it for _, it in things if is_a(it, types.FunctionType))
    own = (it.__code__ for it in functions if walk.is_own(it.__globals__.get("__name__")))
    names = {name for it in own for name in names_in(it)[1]}
    roots = [it for it in things if is_closed(it[1])]
    known = {id(it) for _, it in things if not is_a(it, (Number, *_WORDS))}
    given = {id(it) for _, it in returned} - known
    known |= given
    found = by_attributes([*roots, *returned], names, lambda it: id(it) in given or is_closed(it))
    return (it for it in found if id(it[1]) not in known and not is_a(it[1], io.IOBase))


def _outermost_in(thing: Any) -> list[Any]:
    """Of an object that is in use elsewhere, such as a queue, whose depths change by themselves."""
    held = attributes(thing)
    return [held, *(it for it in [*held.values()] if is_a(it, _CONTAINERS))]


def _reading(thing: Any) -> Any:
    if is_a(thing, (Number, *_WORDS)):
        return repr(thing) if is_a(thing, Number) else thing
    if is_a(thing, (*_CONTAINERS, tuple)):
        held = _contents(thing) if size(thing) <= _MOST_IN_BULK else ()
        is_plain = (Number, *_WORDS)
        return size(thing), [_reading(it) if is_a(it, is_plain) else None for it in held]
    if is_a(thing, types.GeneratorType):
        # What a `for` or a `yield from` is in the middle of is no local variable.
        frame, inner = (
            thing.gi_frame,
            (it for it in gc.get_referents(thing) if is_a(it, Iterator)),
        )
        return frame and (
            frame.f_lasti,
            [*map(_within_generator, [*frame.f_locals.values(), *inner])],
        )
    with contextlib.suppress(Exception):
        if type(thing) in (torch.Tensor, torch.nn.Parameter):
            return _reading(thing.detach().cpu().flatten().contiguous().view(torch.uint8).numpy())
        if is_a(thing, (np.ndarray, *_BUFFERS)) and not _is_large_file(thing):
            data = np.asarray(thing)
            return _reading([*data.flat]) if data.dtype.hasobject else _checksum(data)
    if is_a(thing, io.IOBase):
        return _position(thing)
    if _is_source(thing):
        with contextlib.suppress(Exception):
            return pickle.dumps(thing)
        inner = (it for it in tree_leaves(gc.get_referents(thing)) if is_a(it, Iterator))
        return repr(thing), operator.length_hint(thing), [*map(_reading, inner)]
    return None


def _within_generator(thing: Any) -> Any:
    """No walk leads into a generator, so an object there is read together with its attributes."""
    is_plain = _has_data(thing) and not is_a(thing, io.IOBase)
    return _reading(thing), is_plain and _reading(attributes(thing))


def _is_large_file(thing: Any) -> bool:
    """`outside.py` refuses the use of a mapped file, which may take hours to read."""
    return is_a(thing, np.memmap) and thing.size > _MOST_IN_BULK


def _checksum(data: np.ndarray[Any, Any]) -> int:
    """A piece at a time, since a large array may not fit in memory twice."""
    flags: Any = ["external_loop", "buffered", "zerosize_ok"]
    pieces: Any = np.nditer(data, flags, buffersize=1 << 18)
    return functools.reduce(lambda found, it: zlib.crc32(it.tobytes(), found), pieces, 0)


def _position(stream: io.IOBase) -> Any:
    """A file that is being iterated over cannot tell, and so never compares equal."""
    if stream.closed or stream in (sys.stdout, sys.stderr) or not stream.seekable():
        return None
    with contextlib.suppress(OSError):
        return stream.tell()
    return object()


def _is_source(thing: Any) -> bool:
    """Whether it is an iterator, or draws random numbers."""
    is_iterator = is_a(thing, Iterator) and type(thing).__module__ in _ITERATOR_MODULES
    return is_iterator or is_a(thing, _GENERATORS)


def _is_small_array(thing: Any) -> bool:
    return _is_array(thing) and thing.size <= _MOST_ENTRIES


def _is_array(thing: Any) -> bool:
    return type(thing) is np.ndarray and not thing.dtype.hasobject and thing.flags.writeable


def remedy(path: str) -> str:
    return (
        "Remove it, or list it in `ignore_state`. A trace is made once, so no result may depend on "
        f"earlier calls or on how `{path.removeprefix('self.')}` changes, and random numbers must "
        "come from `F.dropout`"
    )


class Changed(Unsupported):
    """Something changes between calls, and may decide the result."""

    def __init__(self, first: str, *others: str) -> None:
        more = ", ".join(f"`{it}`" for it in others[:_MOST_NAMED])
        more = f". The same goes for {more}" if others else ""
        super().__init__(f"`{first}` changes between calls. {remedy(first)}{more}")


def changes(before: dict[str, Any], after: dict[str, Any]) -> list[str]:
    """The names of the `readings` that differ."""
    return [name for name in before | after if before.get(name) != after.get(name)]


def listed(paths: Sequence[str], ignore_state: Sequence[str]) -> set[str]:
    """The `paths` that are named in `ignore_state`, or that lie within something named there.

    A name that is neither the module's own nor a global may be any part's, such as each layer's.
    """
    found: set[str] = set()
    for name in map(re.escape, ignore_state):
        exact = {it for it in paths if re.match(rf"(self\.)?{name}($|[.[])", it)}
        found |= exact or {it for it in paths if re.search(rf"\.{name}($|[.[])", it)}
    return found


def check_listed(changed: Sequence[str], ignore_state: Sequence[str]) -> None:
    """Refuses what has changed between calls, unless the user says that no result depends on it."""
    known = listed(changed, ignore_state)
    if others := [it for it in dict.fromkeys(changed) if it not in known]:
        raise Changed(*others)


# Putting it back.


def snapshot(root: Any, with_tensors: bool = True) -> Snapshot:
    """`with_tensors` also notes which tensors are a module's parameters and buffers."""
    walk, changeable = _Walk(root, True), []
    for _, thing in walk(root):
        if is_a(thing, (Slot, *_GENERATORS)) or _is_small_array(thing):
            changeable += [thing] * (not is_a(thing, random.SystemRandom))
        elif is_a(thing, _CONTAINERS) and size(thing) <= _MOST_ENTRIES:
            changeable.append(thing)
        if walk.is_holder(thing) and (held := attributes(thing)) is not None:
            changeable.append(held)
        if is_a(thing, Module):
            changeable += [vars(thing)[it] for it in ("_modules", *_TENSOR_TABLES * with_tensors)]
    return again([(it, None) for it in changeable])


def again(earlier: Snapshot) -> Snapshot:
    """What the same things hold now."""
    return [(thing, _contents(thing)) for thing, _ in earlier]


def _contents(thing: Any) -> Any:
    if is_a(thing, (*_CONTAINERS, tuple)):
        return [*keys(thing), *values(thing)] if is_a(thing, dict) else list(values(thing))
    if is_a(thing, Slot):
        return thing.get()
    if is_a(thing, np.ndarray):
        return thing.copy()
    if is_a(thing, np.random.Generator):
        return thing.bit_generator.state
    if is_a(thing, np.random.BitGenerator):
        return thing.state
    return thing.getstate() if is_a(thing, random.Random) else thing.get_state(legacy=False)


def restore(earlier: Snapshot) -> None:
    for thing, held in earlier:
        if is_a(thing, _CONTAINERS):
            _refill(thing, held)
        elif is_a(thing, Slot):
            if thing.get() is not held:
                thing.set(held)
        elif is_a(thing, np.ndarray):
            thing[...] = held
        elif is_a(thing, np.random.Generator):
            thing.bit_generator.state = held
        elif is_a(thing, np.random.BitGenerator):
            thing.state = held
        else:
            (thing.setstate if is_a(thing, random.Random) else thing.set_state)(held)


def _refill(container: Any, held: list[Any]) -> None:
    now = _contents(container)
    if len(now) == len(held) and all(map(operator.is_, now, held)):
        return
    container.clear()
    if is_a(container, dict):
        for key, value in zip(held[: len(held) // 2], held[len(held) // 2 :], strict=True):
            container[key] = value
    else:
        (container.update if is_a(container, set) else container.extend)(held)


class Bulk:
    """A copy of what no `snapshot` has: large arrays and containers, and other packages' data."""

    def __init__(self, root: Any) -> None:
        walk = _Walk(root, True)
        found = (it for _, thing in walk(root) for it in self._parts(thing, walk))
        self._held = [(it, self._copy(it)) for it in found]

    @staticmethod
    def _parts(thing: Any, walk: _Walk) -> list[Any]:
        if is_a(thing, _CONTAINERS) or _is_array(thing):
            count = size(thing) if is_a(thing, _CONTAINERS) else thing.size
            return [thing] * (_MOST_ENTRIES < count <= _MOST_IN_BULK)
        if type(thing) is np.ndarray and thing.dtype.hasobject and thing.ndim:
            return [thing] * (thing.size <= _MOST_IN_BULK)
        if is_a(thing, _BUFFERS):
            return [thing] * (len(thing) <= _MOST_IN_BULK)
        return _data_in(thing) if _has_data(thing) and not walk.is_holder(thing) else []

    @staticmethod
    def _copy(thing: Any) -> Any:
        return thing[:] if is_a(thing, _BUFFERS) else _contents(thing)

    def put_back(self) -> None:
        for thing, held in self._held:
            if is_a(thing, _CONTAINERS):
                _refill(thing, held)
            elif np.asarray(thing).tobytes() != np.asarray(held).tobytes():
                thing[:] = held


def _has_data(thing: Any) -> bool:
    """What torch and PyG keep, but for a `Data`, are their own caches. So are `logging`'s."""
    home = str(type(thing).__module__)
    libraries = ("torch.", "torch_geometric.", "stratum.", "logging")
    is_library = home.startswith(libraries) and ".data." not in home
    is_code = is_a(thing, type | types.ModuleType) or is_routine(thing)
    is_tensor = is_a(thing, Module | torch.Tensor)
    return not (is_library or is_code or is_tensor) and attributes(thing) is not None


def _data_in(thing: Any) -> list[Any]:
    """The containers in an object that holds only a little plain data, such as a configuration."""
    found: dict[int, Any] = {}
    waiting = [thing]
    for count, it in enumerate(waiting):
        if is_a(it, _LIVE) or count > _MOST_IN_AN_OBJECT:
            return []
        if is_a(it, (*_CONTAINERS, tuple)):
            if id(it) not in found:
                found[id(it)] = it
                waiting += itertools.islice(values(it), _MOST_IN_AN_OBJECT)
        elif _has_data(it):
            waiting.append(attributes(it))
    return [it for it in found.values() if not is_a(it, tuple)]


@contextlib.contextmanager
def kept(root: Any) -> Iterator[None]:
    """Afterwards all that `root` leads to is as it was, but for the numbers in tensors."""
    before = snapshot(root)
    try:
        yield
    finally:
        restore(before)


@contextlib.contextmanager
def borrowed(
    root: Any, copy: Callable[[torch.Tensor], torch.Tensor], but: Iterable[torch.Tensor] = ()
) -> Iterator[None]:
    """Meanwhile a module's tensors, and other small ones, hold a `copy` and have no gradient.

    They stay the same objects, since optimizers and closures hold them too.
    """
    tensors = {}
    for _, thing in reachable(root):
        own = [*thing.parameters(False), *thing.buffers(False)] if is_a(thing, Module) else []
        is_small = type(thing) is torch.Tensor and thing.numel() <= _MOST_ENTRIES
        for it in [thing] if is_small else own:
            if not (is_lazy(it) or it.is_inference()) and it.is_leaf and it.layout == torch.strided:
                tensors[id(it)] = it, it.data, it.grad, it.requires_grad
    for it in but:
        tensors.pop(id(it), None)
    try:
        for tensor, data, *_ in tensors.values():
            tensor.grad, tensor.data = None, copy(data)
        yield
    finally:
        for tensor, data, gradient, is_learned in tensors.values():
            tensor.grad, tensor.data = None, data
            tensor.grad, tensor.requires_grad = gradient, is_learned
