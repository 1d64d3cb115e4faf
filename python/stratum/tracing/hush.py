"""Keeps calls of the user's code that are made up from reaching anything outside the process.

The usual ways to print, log or save do nothing meanwhile. Any other way out is stopped.
"""

import builtins
import contextlib
import csv
import functools
import inspect
import io
import logging
import os
import queue
import re
import shutil
import socket
import sqlite3
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import safetensors.torch
import torch

from stratum.tracing.guard import Undecided
from stratum.tracing.refusal import is_users
from stratum.tracing.state import (
    Slot,
    kept,
    names_in,
    own_functions,
    reachable,
    replace_held,
    snapshot,
)

_SKIPPED = {
    torch: "save",
    safetensors.torch: "save_file save_model",
    os: "remove unlink rename replace mkdir rmdir link symlink chmod utime truncate fsync",
    shutil: "rmtree move copy copy2 copyfile copytree",
    time: "sleep",
}
_LOGGERS = (
    *("torch.utils.tensorboard", "tensorboardX", "wandb", "mlflow", "comet_ml", "neptune", "aim"),
    *("clearml", "dvclive", "lightning", "pytorch_lightning", "lightning_fabric", "tqdm", "loguru"),
)
# Their methods that give nothing back, and those of files and sockets.
_TELLING = re.compile(
    "(add|log|report|set)_.*|log|track|watch|alert|save|update|finish|debug|info|warning|error"
    "|write(|lines|row|rows)|send(|all|to)|truncate|flush|close|execute(|many|script)|commit"
)
_OUTLETS = (
    *(io.IOBase, socket.socket, sqlite3.Connection, sqlite3.Cursor),
    *(csv.DictWriter, type(csv.writer(io.StringIO()))),
)
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_THREAD_WAIT_SECONDS = 1
_WAITING = {"wait", "result"}
_POLLING = {"sleep", "done", "is_set", "acquire", "recv", "poll", "get_nowait", "empty", "qsize"}
_WAYS_OUT = {
    *("socket.connect", "socket.sendto", "http.client.send", "sqlite3.connect"),
    *("subprocess.Popen", "os.system", "os.posix_spawn", "os.exec", "os.fork", "os.kill"),
}
_confined: set[int] = set()
_local = threading.local()


def _is_hushed() -> bool:
    return getattr(_local, "is_hushed", False)


def _instead(real: Any, hushed: Any = lambda *_, **__: None) -> Any:
    """Other threads get the `real` one."""

    def stand_in(*args: Any, **kwargs: Any) -> Any:
        return (hushed if _is_hushed() else real)(*args, **kwargs)

    return stand_in


def _listens(thing: Any) -> bool:
    if isinstance(thing, _OUTLETS):
        return True
    if isinstance(thing, torch.nn.Module | type):
        return False
    homes = [it.__module__ for it in type(thing).__mro__]
    homes += [thing.__name__] if inspect.ismodule(thing) else []
    homes += [thing.__module__] if inspect.isfunction(thing) else []
    return any(f"{home}.".startswith(f"{it}.") for home in homes for it in _LOGGERS)


def _telling(thing: Any) -> list[str]:
    names = filter(_TELLING.fullmatch, dir(thing))
    return [it for it in names if inspect.isroutine(inspect.getattr_static(thing, it, None))]


class _Hushed:
    """Stands for what has no attributes that could be replaced."""

    def __init__(self, thing: Any) -> None:
        vars(self).update({it: _instead(getattr(thing, it)) for it in _telling(thing)})
        self._thing = thing

    def __getattr__(self, name: str) -> Any:
        return getattr(self._thing, name)


def _replace_held(root: Any) -> None:
    skipped = {id(getattr(owner, it)) for owner, names in _SKIPPED.items() for it in names.split()}

    def stand_in(thing: Any) -> Any:
        if not inspect.isroutine(thing):
            return _Hushed(thing) if _listens(thing) and not hasattr(thing, "__dict__") else thing
        is_telling = _TELLING.fullmatch(getattr(thing, "__name__", ""))
        is_heard = is_telling and _listens(getattr(thing, "__self__", thing))
        return _instead(thing) if is_heard or id(thing) in skipped else thing

    replace_held(snapshot(root), stand_in)


class _Files:
    """What is written goes nowhere, but to a copy in `folder` if the code reads that file too."""

    def __init__(self, folder: str) -> None:
        self.folder, self.open, self.os_open = folder, io.open, os.open
        self.read: set[str] = set()
        self.copies: dict[str, str] = {}

    def _place(self, file: Any, reads: bool, writes: bool) -> Any:
        if type(file) is int:
            return file
        path = os.path.abspath(os.fsdecode(file))
        if reads and not os.path.isdir(path):
            self.read.add(path)
        if writes and path in self.read and path not in self.copies:
            self.copies[path] = copy = os.path.join(self.folder, str(len(self.copies)))
            if os.path.isfile(path):
                with self.open(path, "rb") as old, self.open(copy, "wb") as new:
                    shutil.copyfileobj(old, new)
        return self.copies.get(path, os.devnull if writes else file)

    def opened(self, file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
        place = self._place(file, bool({*mode} & {*"r+"}), bool({*mode} & {*"wax+"}))
        return self.open(place, mode.replace("x", "w"), *args, **kwargs)

    def os_opened(self, path: Any, flags: int, *args: Any, **kwargs: Any) -> int:
        if flags & _WRITING:
            path, flags = os.devnull, os.O_RDWR
        return self.os_open(path, flags, *args, **kwargs)


class _Threads:
    """One that saves in the background has done so before the call goes on."""

    def __init__(self) -> None:
        self.start, self.is_waiting = threading.Thread.start, True
        self.confined: list[int] = []

    def release(self) -> None:
        """One that lives on may be a logger's own, which has real steps to tell later."""
        _confined.difference_update(self.confined)

    def started(self, thread: Any) -> None:
        run, is_confined = thread.run, threading.get_ident() in _confined

        def hushed() -> None:
            _local.is_hushed = True
            if is_confined:
                self.confined.append(threading.get_ident())
            limits = confined() if is_confined else contextlib.nullcontext()
            with contextlib.suppress(Undecided), limits:
                is_ready.set()
                run()

        thread.run, is_ready = hushed, threading.Event()
        self.start(thread)
        is_ready.wait()
        if self.is_waiting:
            thread.join(_THREAD_WAIT_SECONDS)
            self.is_waiting = not thread.is_alive()


def _is_waited_for_unseen(thing: Any) -> bool:
    return type(thing) is queue.SimpleQueue or type(thing).__module__.startswith("multiprocessing")


class _Queues:
    """This thread has queues of its own, until it waits for another, which may be their reader."""

    def __init__(self, root: Any) -> None:
        names = {name for it in own_functions(root) for name in names_in(it.__code__)[1]}
        things, self.may_wait = [it for _, it in reachable(root)], bool(_WAITING & names)
        self.real = [it for it in things if type(it) is queue.Queue]
        if self.may_wait:
            # Such waits cannot be seen, and a bounded queue may have no room for what was kept.
            is_unseen = _POLLING & names or any(map(_is_waited_for_unseen, things))
            self.real = [it for it in self.real if not is_unseen and it.maxsize <= 0]
        self.private = [queue.Queue[Any]() for _ in self.real]
        for real, private in zip(self.real, self.private, strict=True):
            private.queue.extend(real.queue.copy())
            private.unfinished_tasks = private.qsize()
        self.puts, self.are_real = [0] * len(self.real), False

    def _become_real(self) -> None:
        if not self.are_real:
            self.are_real = True
            for real, private, puts in zip(self.real, self.private, self.puts, strict=True):
                for it in list(private.queue)[max(private.qsize() - puts, 0) :]:
                    real.put(it)

    def _call(self, at: int, name: str, *args: Any, **kwargs: Any) -> Any:
        private, blocks = self.private[at], args[0] if args else kwargs.get("block", True)
        if not self.are_real and (name == "join" or (name == "get" and blocks and private.empty())):
            if self.may_wait:
                self._become_real()
            elif name == "get":
                raise Undecided("it waits for another thread")
            else:
                return None
        self.puts[at] += name == "put"
        return getattr(queue.Queue, name)(
            self.real[at] if self.are_real else private, *args, **kwargs
        )

    def stand_ins(self) -> Iterator[tuple[Slot, Any]]:
        real_wait = threading.Condition.wait

        def wait(*args: Any, **kwargs: Any) -> Any:
            """Events, futures and the like all wait here. So does `_Threads`, for a start."""
            frame: Any = sys._getframe(2)
            while frame.f_back and frame.f_globals.get("__name__") != __name__:
                if is_users(frame):
                    self._become_real()
                    break
                frame = frame.f_back
            return real_wait(*args, **kwargs)

        for at, real in enumerate(self.real):
            for name in ("put", "get", "qsize", "empty", "task_done", "join"):
                private = functools.partial(self._call, at, name)
                yield Slot(vars(real), name), _instead(getattr(real, name), private)
        if self.real:
            yield Slot(threading.Condition, "wait"), _instead(real_wait, wait)


def _submit_here(_: Any, function: Any, /, *args: Any, **kwargs: Any) -> Future[Any]:
    future: Future[Any] = Future()
    try:
        future.set_result(function(*args, **kwargs))
    except Exception as error:
        future.set_exception(error)
    return future


@contextlib.contextmanager
def unheard(root: Any) -> Iterator[dict[str, str]]:
    """Meanwhile what the code of `root` prints, logs or saves from this thread goes nowhere.

    It gives the files that the code both reads and writes, as they come to be known.
    """
    with (
        tempfile.TemporaryDirectory(prefix=".stratum-") as folder,
        open(os.devnull, "w") as nowhere,
        kept(root),
        contextlib.ExitStack() as stack,
    ):
        files, things = _Files(folder), [it for _, it in reachable(root)]
        things += map(sys.modules.get, _LOGGERS)
        listening = (it for it in things if _listens(it) and hasattr(it, "__dict__"))
        methods = [(it, name) for it in listening for name in _telling(it)]
        methods += [(owner, it) for owner, names in _SKIPPED.items() for it in names.split()]
        _replace_held(root)
        threads = _Threads()
        stack.callback(threads.release)
        for owner, name in methods:
            stack.enter_context(Slot(vars(owner), name).holding(_instead(getattr(owner, name))))
        for slot, hushed in (
            *((Slot(owner, "open"), files.opened) for owner in (builtins, io)),
            (Slot(os, "open"), files.os_opened),
            (Slot(threading.Thread, "start"), threads.started),
            (Slot(ThreadPoolExecutor, "submit"), _submit_here),
        ):
            stack.enter_context(slot.holding(_instead(slot.get(), hushed)))
        stack.enter_context(Slot(vars(_local), "is_hushed").holding(True))
        stack.enter_context(contextlib.redirect_stdout(nowhere))
        stack.enter_context(contextlib.redirect_stderr(nowhere))
        stack.callback(logging.disable, logging.root.manager.disable)
        logging.disable()
        yield files.copies


@contextlib.contextmanager
def quietly(root: Any) -> Iterator[None]:
    """As `unheard`, for a few calls that are better heard than left out."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(Exception):
            stack.enter_context(unheard(root))
        yield


@contextlib.contextmanager
def with_private_queues(root: Any) -> Iterator[None]:
    """Meanwhile what is `unheard` reaches no thread through a queue either."""
    with contextlib.ExitStack() as stack:
        for slot, private in _Queues(root).stand_ins():
            stack.enter_context(slot.holding(private))
        yield


@functools.cache
def _watch_the_ways_out() -> None:
    """Python has no way to remove such a hook."""

    def hook(event: str, _: Any) -> None:
        if event in _WAYS_OUT and threading.get_ident() in _confined:
            raise Undecided(f"it calls `{event}`")

    sys.addaudithook(hook)


@contextlib.contextmanager
def confined() -> Iterator[None]:
    """Meanwhile this thread gets `Undecided` if it would use the network or start a program."""
    _watch_the_ways_out()
    _confined.add(threading.get_ident())
    try:
        yield
    finally:
        _confined.discard(threading.get_ident())
