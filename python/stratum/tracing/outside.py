"""What the user's code can learn from the system: the time, random bytes, and what files hold."""

import contextlib
import datetime
import dis
import functools
import itertools
import os
import sys
import threading
import time
import timeit
import types
import uuid
from collections.abc import Callable, Iterator
from typing import Any

from stratum.tracing.refusal import is_users
from stratum.tracing.state import Slot, Snapshot, names_in, own_functions, reachable, replace_held

_CLOCK_NAMES = ("time", "perf_counter", "monotonic", "process_time", "thread_time")
_CLOCKS = [getattr(time, name + unit) for name in _CLOCK_NAMES for unit in ("", "_ns")]
_DATES = (datetime.datetime, datetime.date)
_NOW = ("now", "utcnow", "today")
_CALENDARS = [*_DATES, time.localtime, time.gmtime, time.ctime, time.asctime, time.strftime]
_ENTROPY = [os.urandom, uuid.uuid4]
_SOURCES = {id(it): it for it in (*_CLOCKS, *_CALENDARS, *_ENTROPY)}
# Code that draws until it gets something new must come to an end.
_MOST_EQUAL_DRAWS = 64
_READ_FOR_THEMSELVES = ("importlib", "linecache", "stratum")
_reading: dict[int, list[str]] = {}


def named_in(root: Any) -> list[Any]:
    """The sources that the code of `root` holds, or takes from a module."""
    found = [it for _, it in reachable(root)]
    for function in own_functions(root):
        named, every = names_in(function.__code__)
        modules = [*map(function.__globals__.get, named), *_imported_in(function.__code__)]
        spaces = (vars(it) for it in modules if isinstance(it, types.ModuleType))
        found += (space.get(name) for space in spaces for name in every)
    return list({id(it): it for it in found if id(it) in _SOURCES}.values())


def _imported_in(code: types.CodeType) -> list[Any]:
    steps = dis.get_instructions(code)
    return [sys.modules.get(it.argval) for it in steps if it.opname == "IMPORT_NAME"]


@contextlib.contextmanager
def moved(
    start: Snapshot, sources: list[Any], seconds: int, clock: Callable[[Any, int], Any]
) -> Iterator[set[str]]:
    """Meanwhile it is so many `seconds` later for the user's code, and random bytes equal that.

    `clock` moves a reading, given how much a second is on it. Of the other sources, only those
    that are listed are moved. What this replaces in `start`, `restore` puts back. It gives the
    kinds that have been read: the `clock`, the `calendar` and `entropy`.
    """
    thread, draws, is_on, now = threading.get_ident(), itertools.count(), True, time.time

    kinds: set[str] = set()

    def asks() -> bool:
        return is_on and threading.get_ident() == thread and is_users(sys._getframe(2))

    def read(real: Any, *args: Any, **kwargs: Any) -> Any:
        value = real(*args, **kwargs)
        if not asks():
            return value
        kinds.add("clock" if real in _CLOCKS else "entropy" if real in _ENTROPY else "calendar")
        if real in _CLOCKS:
            return clock(value, 10**9 if real.__name__.endswith("_ns") else 1)
        if isinstance(value, datetime.date):
            return value + datetime.timedelta(seconds=min(seconds, 10**10))
        if real in _ENTROPY:
            if next(draws) >= _MOST_EQUAL_DRAWS:
                return value
            is_bytes = isinstance(value, bytes)
            equal = bytes([seconds % 256]) * (len(value) if is_bytes else 16)
            return equal if is_bytes else uuid.UUID(bytes=equal, version=4)
        later = now() + min(seconds, 10**10)
        if len(args) > (real.__name__ == "strftime"):
            return value
        return real(*args, time.localtime(later) if real in _CALENDARS[-2:] else later)

    def stand_in(real: Any) -> Any:
        if real not in _DATES:
            return functools.partial(read, real)
        readers = (it for it in _NOW if hasattr(real, it))
        own = {it: staticmethod(functools.partial(read, getattr(real, it))) for it in readers}
        return _Date(real.__name__, (real,), own)

    def held(thing: Any) -> Any:
        is_method = isinstance(thing, types.BuiltinMethodType) and thing.__name__ in _NOW
        return stand_in(thing) if is_method else stand_ins.get(id(thing), thing)

    stand_ins = {id(it): stand_in(it) for it in (*_CLOCKS, *sources)}
    with contextlib.ExitStack() as stack:
        for space in map(vars, (time, timeit, datetime, os, uuid)):
            for name in [name for name, it in space.items() if id(it) in stand_ins]:
                stack.enter_context(Slot(space, name).holding(held(space[name])))
        replace_held(start, held)
        try:
            yield kinds
        finally:
            is_on = False


class _Date(type):
    """Of a class that stands for its base."""

    def __instancecheck__(cls, thing: Any) -> bool:
        return isinstance(thing, cls.__mro__[1])

    def __call__(cls, *args: Any, **kwargs: Any) -> Any:
        return cls.__mro__[1](*args, **kwargs)


@functools.cache
def _watch_the_files() -> None:
    """Python has no way to remove such a hook."""

    def hook(event: str, given: Any) -> None:
        if event != "open" or (files := _reading.get(threading.get_ident())) is None:
            return
        path, _, flags = given
        frame: Any = sys._getframe(1)
        while frame and not is_users(frame):
            module = frame.f_globals.get("__name__", "")
            if module.startswith(_READ_FOR_THEMSELVES) and not module.endswith(".hush"):
                return
            frame = frame.f_back
        is_own = frame and "-packages" not in frame.f_code.co_filename
        is_read = type(path) is not int and not flags & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL)
        if is_own and is_read and not files and path != os.devnull:
            files.append(os.path.abspath(os.fsdecode(path)))

    sys.addaudithook(hook)


@contextlib.contextmanager
def first_file_read() -> Iterator[list[str]]:
    """Will hold the first file that the user's code reads on this thread."""
    _watch_the_files()
    files = _reading[threading.get_ident()] = []
    try:
        yield files
    finally:
        del _reading[threading.get_ident()]
