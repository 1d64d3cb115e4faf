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
import re
import shutil
import socket
import sys
import threading
import time
from collections.abc import Iterator
from typing import Any

import safetensors.torch
import torch

from stratum.tracing.guard import Undecided
from stratum.tracing.state import Slot, kept, reachable, snapshot

_SKIPPED = {
    torch: "save",
    safetensors.torch: "save_file save_model",
    os: "remove unlink rename replace mkdir rmdir link symlink chmod utime truncate",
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
    "|write(|lines|row|rows)|send(|all|to)|truncate|flush|close"
)
_CSV_WRITER = type(csv.writer(io.StringIO()))
_WAYS_OUT = {
    *("socket.connect", "socket.sendto", "http.client.send", "sqlite3.connect"),
    *("subprocess.Popen", "os.system", "os.posix_spawn", "os.exec", "os.fork", "os.kill"),
}
_confined: set[int] = set()


def _skipped(real: Any) -> Any:
    thread = threading.get_ident()

    def stand_in(*args: Any, **kwargs: Any) -> Any:
        return None if threading.get_ident() == thread else real(*args, **kwargs)

    return stand_in


def _listens(thing: Any) -> bool:
    if isinstance(thing, io.IOBase | socket.socket | csv.DictWriter | _CSV_WRITER):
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
        vars(self).update({it: _skipped(getattr(thing, it)) for it in _telling(thing)})
        self._thing = thing

    def __getattr__(self, name: str) -> Any:
        return getattr(self._thing, name)


def _replace_held(root: Any) -> None:
    """What the user's code holds itself, as after `from torch import save`."""
    skipped = {id(getattr(owner, it)) for owner, names in _SKIPPED.items() for it in names.split()}

    def stand_in(thing: Any) -> Any:
        if not inspect.isroutine(thing):
            return _Hushed(thing) if _listens(thing) and not hasattr(thing, "__dict__") else thing
        is_telling = _TELLING.fullmatch(getattr(thing, "__name__", ""))
        is_heard = is_telling and _listens(getattr(thing, "__self__", thing))
        return _skipped(thing) if is_heard or id(thing) in skipped else thing

    for holder, held in snapshot(root):
        if isinstance(holder, Slot):
            if (new := stand_in(held)) is not held:
                holder.set(new)
        elif isinstance(holder, dict | list):
            for key, it in list(holder.items() if isinstance(holder, dict) else enumerate(holder)):
                if (new := stand_in(it)) is not it:
                    holder[key] = new


@contextlib.contextmanager
def _set(slot: Slot, value: Any) -> Iterator[None]:
    before = slot.get()
    slot.set(value)
    try:
        yield
    finally:
        slot.set(before)


@contextlib.contextmanager
def unheard(root: Any) -> Iterator[None]:
    """Meanwhile what the code of `root` prints, logs or saves on this thread goes nowhere."""
    thread, level, real_open = threading.get_ident(), logging.root.manager.disable, io.open

    def opened(file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
        if threading.get_ident() == thread and set(mode) & set("wax+") and type(file) is not int:
            file, mode = os.devnull, mode.replace("x", "w")
        return real_open(file, mode, *args, **kwargs)

    with real_open(os.devnull, "w") as nowhere, kept(root), contextlib.ExitStack() as stack:
        things = [*(it for _, it in reachable(root)), *map(sys.modules.get, _LOGGERS)]
        listening = (it for it in things if _listens(it) and hasattr(it, "__dict__"))
        methods = [(it, name) for it in listening for name in _telling(it)]
        methods += [(owner, it) for owner, names in _SKIPPED.items() for it in names.split()]
        _replace_held(root)
        for owner, name in methods:
            stack.enter_context(_set(Slot(vars(owner), name), _skipped(getattr(owner, name))))
        for owner in (builtins, io):
            stack.enter_context(_set(Slot(owner, "open"), opened))
        stack.enter_context(contextlib.redirect_stdout(nowhere))
        stack.enter_context(contextlib.redirect_stderr(nowhere))
        stack.callback(logging.disable, level)
        logging.disable()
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
        _confined.remove(threading.get_ident())
