"""Refuses code that reaches outside the module: for the time, random bytes, a file or a thread.

A call that keeps no state and asks nothing of the outside does the same for ever, so it is enough
to watch the calls that a trace makes anyway. They are watched as a profiler would, on this thread
alone, and each way out is stopped before it is taken. A profiler does not hear native code call
native code, or read shared memory. So a function is also stopped if it names a thing that would.
"""

import contextlib
import ctypes
import datetime
import functools
import io
import itertools
import os
import queue
import random
import re
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from pathlib import Path
from types import BuiltinFunctionType, CodeType, FrameType
from typing import Any, NoReturn

import numpy as np
import torch

from stratum.errors import UnsupportedOperationError
from stratum.tracing.lazy import is_a, values
from stratum.tracing.refusal import is_users, module_of, quoted
from stratum.tracing.state import by_attributes, listed, names_in, own_modules, reachable, remedy

# The modules whose native functions and methods lead outside, and those among them that do not.
_SYSTEM = {"time", os.name, "io", "_io", "_csv", "_socket", "_queue", "select", "sqlite3"}
_SYSTEM |= {"mmap", "resource", "fcntl", "_uuid"}
# What these packages' objects hold or do, another process or native code decides.
_FOREIGN = ("multiprocessing", "mmap")
_MOST_ENTRIES = 100
_HARMLESS = {"sleep", "fspath", "getpid", "getcwd", "cpu_count", "_path_normpath", "text_encoding"}
# These open a file in native code, so it is their own call that must be stopped.
_OF_FILES = {"tofile", "fromfile", "from_file"}
_FILE_FORMATS = re.compile(
    r"torch\.serialization\.(save|load)|safetensors\.\w+\.(save|load)_(file|model)"
    r"|pyarrow\.[\w.]+\.(read|write)_\w+|h5py\.[\w.]+\.make_fid"
)
_CALENDAR = {"now", "utcnow", "today"}
_DATES = re.compile("datetime64|M8|Timestamp|to_datetime|Period")
_OF_THREADS = {
    id(getattr(owner, name).__code__)
    for owner, names in {
        queue.Queue: ("put", "get", "qsize", "empty", "full"),
        threading.Event: ("is_set", "wait"),
        threading.Thread: ("start", "is_alive"),
    }.items()
    for name in names
}
_SEED = random.Random.seed.__code__
# What these ask of the system is for themselves, and does not reach their caller's result.
_SELF_CONTAINED = ("linecache", "logging", "warnings", "weakref")
# These load code. PyG writes and imports some when a kind of layer is first made.
_LOADERS = ("importlib", "torch_geometric.template", "torch_geometric.inspector")
_TORCHS_FILES = ("torch.serialization", "torch.utils.tensorboard")
# By these names an optimizer or a scheduler tells how far the job has come.
_PROGRESS = ("last_epoch", "_step_count", "get_last_lr", "param_groups", "state", "state_dict")
_STEPPERS = (torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler)
_REACHES = "reaches outside the module, where things change"


class _Stopped(BaseException):
    """It is no `Unsupported`, so that code which merely tries a trace does not go on unwatched."""

    def __init__(self, watch: "_Watch") -> None:
        self.watch = watch

    def __del__(self) -> None:
        """Python drops a profiler that raises, and the user's bare `except:` may go on."""
        if self.watch.is_on and self.watch is _watch.get():
            sys.setprofile(self.watch.listen)


class _Watch:
    def __init__(self, module: torch.nn.Module, loss: Any, ignore_state: Sequence[str]) -> None:
        self.subject, self.ignore_state = type(module).__name__, ignore_state
        self.is_own = own_modules([module, loss])
        held = [*reachable(loss, name="loss"), *reachable(module, name="self")]
        # Each is kept, or another object could get its `id`.
        self.held = {id(it): (path, it) for path, it in held}
        self.stepper = next((path for path, it in held if is_a(it, _STEPPERS)), "")
        self.seen: dict[int, CodeType] = {}
        self.shared = _shared_memory()
        self.refusal = ""
        self.is_on = False
        # Whoever was listening to this thread's calls goes on hearing them.
        self.outer: Any = None

    def listen(self, frame: FrameType, event: str, function: Any) -> None:
        if self.outer:
            self.outer(frame, event, function)
        if event == "c_call":
            if _leads_outside(function):
                self._leaving(frame, function.__name__, function.__self__)
        elif event == "call":
            code = frame.f_code
            if id(code) in _OF_THREADS or (code is _SEED and frame.f_locals["a"] is None):
                self._leaving(frame, code.co_name, None)
            elif id(code) not in self.seen:
                if _FILE_FORMATS.fullmatch(f"{module_of(frame)}.{code.co_name}"):
                    return self._leaving(frame, code.co_name, None)
                self.seen[id(code)] = code
                if self.is_own(module_of(frame)):
                    self._check_names(code)
            # A generator is entered again for each entry.
            if not _is_resumed(frame) and self.is_own(module_of(frame)):
                self._check_unheard(frame)

    def _check_unheard(self, frame: FrameType) -> None:
        functions = [it.rpartition(".")[2] for it in self.ignore_state]
        for path, thing in _named_by(frame):
            is_out = _is_unheard(thing) or self._is_shared(thing)
            if is_out and not (
                path.rpartition(".")[2] in functions
                or listed([path, self.held.get(id(thing), [""])[0]], self.ignore_state)
            ):
                name = self.held.get(id(thing), [path])[0]
                self._stop(name, _REACHES, frame.f_code, frame.f_lineno)

    def _is_shared(self, thing: Any) -> bool:
        if type(thing) is torch.Tensor and thing.layout == torch.strided:
            address = thing.data_ptr()
        elif is_a(thing, np.ndarray | memoryview | ctypes.Array | ctypes._SimpleCData):
            address = np.asarray(thing).ctypes.data
        else:
            return False
        return is_a(thing, np.memmap) or any(address in it for it in self.shared)

    def _leaving(self, innermost: FrameType, name: str, receiver: Any) -> None:
        """The way out is named as the user's code took it: by the object, or else the function."""
        frames = _since_stratum(innermost)
        users = [at for at, it in enumerate(frames) if is_users(it)]
        if not users or any(map(_is_torchs_own, frames[: users[0]])):
            return
        own = next((at for at in users if self.is_own(module_of(frames[at]))), users[-1])
        if any(map(_is_self_contained, frames[:own])):
            return
        if any(module_of(it).startswith(_LOADERS) for it in frames):
            return
        if own:
            name, receiver = frames[own - 1].f_code.co_name, frames[own - 1].f_locals.get("self")
            name = type(receiver).__name__ if name == "__init__" else name
        if _is_console(receiver):
            return
        holder, _ = self.held.get(id(receiver), ("", None))
        functions = [it.rpartition(".")[2] for it in self.ignore_state]
        if name not in functions and not listed([holder], self.ignore_state):
            self._stop(holder or name, _REACHES, frames[own].f_code, frames[own].f_lineno)

    def _check_names(self, code: CodeType) -> None:
        """These change as torch trains, but not in a trace."""
        counts = {"num_batches_tracked": "num_batches_tracked"}
        counts |= {it: f"{self.stepper}.{it}" for it in _PROGRESS if self.stepper}
        for name, path in counts.items():
            if name in names_in(code)[1] and not listed([path], self.ignore_state):
                self._stop(path, "changes", code, code.co_firstlineno)

    def _stop(self, name: str, what: str, code: CodeType, line: int) -> NoReturn:
        reason = f"`{name}` {what} between calls. {remedy(name)}{quoted(code, line)}"
        self.refusal = f"{self.subject} cannot be traced: {reason}"
        raise _Stopped(self)


_watch = ContextVar[_Watch | None]("watch", default=None)


def _leads_outside(function: Any) -> bool:
    owner, name = function.__self__, function.__name__
    if name in _OF_FILES:
        return True
    if name in _CALENDAR:
        return is_a(owner, type) and issubclass(owner, datetime.date)
    if (function.__module__ or type(owner).__module__) in _SYSTEM:
        return name not in _HARMLESS and not is_a(owner, io.StringIO | io.BytesIO)
    return False


def _is_resumed(frame: FrameType) -> bool:
    """A frame is entered at a `RESUME`, whose argument is 0 only at the function's start."""
    return frame.f_code.co_code[frame.f_lasti + 1] & 3 != 0


def _named_by(frame: FrameType) -> Iterator[tuple[str, Any]]:
    """What a function that is about to run can get by its names, and the entries of that."""
    named, names = names_in(frame.f_code)
    scope = {it: sys.modules[it] for it in names if it in sys.modules}
    scope |= {it: frame.f_globals[it] for it in named if it in frame.f_globals} | frame.f_locals
    found = list(by_attributes(scope.items(), names, lambda it: not is_a(it, torch.Tensor)))
    for path, thing in found:
        yield path, thing
        if is_a(thing, dict | list | tuple):
            some = itertools.islice(values(thing), _MOST_ENTRIES)
            yield from ((path, it) for it in some if not is_a(it, type))
    # numpy and pandas read the clock for these words.
    words = {it for it in (*frame.f_code.co_consts, *names) if is_a(it, str)}
    words |= {it for _, it in found if type(it) is str}
    if words & _CALENDAR:
        yield from ((it, datetime.date.today) for it in sorted(words) if _DATES.match(it))


def _is_unheard(thing: Any) -> bool:
    """Whether it leads outside without a call that a profiler hears of."""
    if is_a(thing, functools.partial):
        is_native = is_a(thing.func, BuiltinFunctionType)
        return _leads_outside(thing.func) if is_native else _is_unheard(thing.func)
    if is_a(thing, type):
        return issubclass(thing, io.FileIO) or thing.__module__ in ("mmap", "_socket", "sqlite3")
    if is_a(thing, BuiltinFunctionType):
        return bool(thing == datetime.date.today)
    is_native = is_a(thing, ctypes.CDLL | ctypes._CFuncPtr)  # type: ignore[attr-defined]
    return is_native or str(type(thing).__module__).startswith(_FOREIGN)


def _shared_memory() -> list[range]:
    """The addresses that a file or another process can change. Only Linux tells."""
    with contextlib.suppress(OSError):
        spans = re.findall(rb"(?m)^(\w+)-(\w+) ...s", Path("/proc/self/maps").read_bytes())
        return [range(int(start, 16), int(end, 16)) for start, end in spans]
    return []


def _since_stratum(innermost: FrameType) -> list[FrameType]:
    frames = []
    frame: FrameType | None = innermost
    while frame and not module_of(frame).startswith("stratum."):
        frames.append(frame)
        frame = frame.f_back
    return frames


def _is_torchs_own(frame: FrameType) -> bool:
    return module_of(frame).startswith("torch") and not module_of(frame).startswith(_TORCHS_FILES)


def _is_self_contained(frame: FrameType) -> bool:
    """So is a notebook's way to print, and what the garbage collector happens to run."""
    if module_of(frame).startswith(_SELF_CONTAINED) or frame.f_code.co_name == "__del__":
        return True
    return _is_console(frame.f_locals.get("self"))


def _is_console(thing: Any) -> bool:
    return thing is not None and (thing is sys.stdout or thing is sys.stderr)


@contextlib.contextmanager
def profiled(listen: Callable[[FrameType, str, Any], None] | None) -> Iterator[None]:
    """`cProfile` is no function, and has its own way to go on afterwards."""
    before: Any = sys.getprofile()
    sys.setprofile(listen)
    try:
        yield
    finally:
        sys.setprofile(before if callable(before) else None)
        if hasattr(before, "enable"):
            before.enable()


@contextlib.contextmanager
def refused(module: torch.nn.Module, loss: Any, ignore_state: Sequence[str]) -> Iterator[None]:
    """Meanwhile the `watched` calls of `module` and `loss` may take only the listed ways out."""
    watch = _Watch(module, loss, ignore_state)
    token = _watch.set(watch)
    try:
        yield
    finally:
        _watch.reset(token)
        if watch.refusal:
            raise UnsupportedOperationError(watch.refusal) from None


@contextlib.contextmanager
def watched() -> Iterator[None]:
    """For a call of the user's code."""
    watch = _watch.get()
    if watch is None or watch.is_on:
        yield
        return
    watch.outer = outer if callable(outer := sys.getprofile()) else None
    with profiled(watch.listen):
        watch.is_on = True
        try:
            yield
        finally:
            watch.is_on = False


def unwatched(work: Callable[..., Any], *arguments: Any) -> Any:
    """For Stratum's own work within such a call, which listening would slow."""
    watch = _watch.get()
    if watch is None or not watch.is_on:
        return work(*arguments)
    listen = sys.getprofile()
    sys.setprofile(None)
    watch.is_on = False
    try:
        return work(*arguments)
    finally:
        watch.is_on = True
        sys.setprofile(listen if callable(listen) else None)
