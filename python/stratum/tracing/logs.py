"""Tells from the user's source whether a line only writes a message, and so changes no result."""

import ast
import functools
import itertools
import linecache
import logging
import time
import warnings
from collections.abc import Iterator
from types import FrameType
from typing import Any

import torch

from stratum.tracing.refusal import is_users

_LEVELS = ("debug", "info", "warning", "error")
_HARMLESS = (
    *(print, str, repr, format, int, float, round, len, warnings.warn, logging.getLogger),
    *(time.time, time.perf_counter, time.monotonic),
    *(getattr(owner, level) for owner in (logging, logging.Logger) for level in _LEVELS),
)
# These read a local without naming it.
_PRYING = {"locals", "vars", "eval", "exec"}


def is_logging(frame: FrameType) -> bool:
    if frame.f_globals.get("__name__") == "logging":
        return True
    if not is_users(frame):
        return False
    source = "".join(linecache.getlines(frame.f_code.co_filename, frame.f_globals))
    line, _, column, _ = next(
        itertools.islice(frame.f_code.co_positions(), frame.f_lasti // 2, None)
    )

    def is_here(it: Any) -> bool:
        place = line or 0, column or 0
        return (it.lineno, it.col_offset) <= place < (it.end_lineno, it.end_col_offset)

    names = frame.f_builtins | frame.f_globals | dict(frame.f_locals)
    around = filter(is_here, _functions(source))
    return any(is_here(it) for function in around for it in _messages_in(function, names))


@functools.lru_cache(16)
def _functions(source: str) -> list[ast.FunctionDef]:
    return [it for it in ast.walk(ast.parse(source)) if isinstance(it, ast.FunctionDef)]


def _messages_in(function: ast.FunctionDef, names: dict[str, Any]) -> Iterator[ast.stmt]:
    """Statements that write a message, and those that set a local which nothing else reads."""
    nodes = list(ast.walk(function))
    writing = [it for it in nodes if isinstance(it, ast.stmt) and _only_writes(it, names)]
    yield from writing
    within = {node for it in writing for node in ast.walk(it)}
    loads = (it for it in nodes if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Load))
    read = {it.id for it in loads if it not in within}
    read |= {name for it in nodes if isinstance(it, ast.Global | ast.Nonlocal) for name in it.names}
    for it in () if read & _PRYING else nodes:
        match it:
            case ast.Assign(targets=[ast.Name(id=name)]) if name not in read:
                yield from [it] * _is_harmless(it, names)


def _only_writes(statement: ast.stmt, names: dict[str, Any]) -> bool:
    if isinstance(statement, ast.If):
        branches = (_only_writes(it, names) for it in (*statement.body, *statement.orelse))
        return _is_harmless(statement.test, names) and all(branches)
    return isinstance(statement, ast.Expr) and _is_harmless(statement, names)


def _is_harmless(tree: ast.AST, names: dict[str, Any]) -> bool:
    nodes = list(ast.walk(tree))
    called = (_meaning(it.func, names) for it in nodes if isinstance(it, ast.Call))
    return all(any(it is known for known in _HARMLESS) for it in called) and not any(
        isinstance(it, ast.NamedExpr | ast.Yield | ast.YieldFrom) for it in nodes
    )


def _meaning(node: ast.expr, names: dict[str, Any]) -> Any:
    """What an expression stands for, as far as that is plain. A name alone proves nothing."""
    match node:
        case ast.Name(id=name):
            return names.get(name)
        case ast.Constant(value=value):
            return value
        case ast.Call(func=called) if _meaning(called, names) is logging.getLogger:
            return logging.root
        case ast.Attribute(value=inner, attr=name):
            owner = _meaning(inner, names)
            if (isinstance(owner, str), name) == (True, "format"):
                return format
            if isinstance(owner, torch.Tensor):
                return len if name == "size" else None
            if isinstance(owner, logging.Logger):
                return getattr(type(owner), name, None)
            return getattr(owner, "__dict__", {}).get(name)
    return None
