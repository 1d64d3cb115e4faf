"""Tells from the user's source whether a line only writes a message, and so changes no result."""

import ast
import functools
import itertools
import linecache
from collections.abc import Iterator
from types import FrameType

from stratum.tracing.refusal import is_users

_WRITERS = {"print", "debug", "info", "warn", "warning", "error"}
_HARMLESS = _WRITERS | {"str", "repr", "format", "int", "float", "round", "len", "size"}
_HARMLESS |= {"getLogger", "time", "perf_counter", "monotonic"}


def is_logging(frame: FrameType) -> bool:
    if frame.f_globals.get("__name__") == "logging":
        return True
    if not is_users(frame):
        return False
    source = "".join(linecache.getlines(frame.f_code.co_filename, frame.f_globals))
    line, _, column, _ = next(
        itertools.islice(frame.f_code.co_positions(), frame.f_lasti // 2, None)
    )
    return any(
        (it.lineno, it.col_offset) <= (line or 0, column or 0) < (it.end_lineno, it.end_col_offset)
        for it in _messages(source)
    )


@functools.lru_cache(16)
def _messages(source: str) -> list[ast.stmt]:
    functions = (it for it in ast.walk(ast.parse(source)) if isinstance(it, ast.FunctionDef))
    return [it for function in functions for it in _messages_in(function)]


def _messages_in(function: ast.FunctionDef) -> Iterator[ast.stmt]:
    """Statements that write a message, and those that set a local which nothing else reads."""
    nodes = list(ast.walk(function))
    writing = [it for it in nodes if isinstance(it, ast.stmt) and _only_writes(it)]
    yield from writing
    within = {node for it in writing for node in ast.walk(it)}
    loads = (it for it in nodes if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Load))
    read = {it.id for it in loads if it not in within}
    read |= {name for it in nodes if isinstance(it, ast.Global | ast.Nonlocal) for name in it.names}
    for it in nodes:
        match it:
            case ast.Assign(targets=[ast.Name(id=name)]) if name not in read and _is_harmless(it):
                yield it


def _only_writes(statement: ast.stmt) -> bool:
    if isinstance(statement, ast.If):
        branches = (*statement.body, *statement.orelse)
        return _is_harmless(statement.test) and all(map(_only_writes, branches))
    return isinstance(statement, ast.Expr) and _is_harmless(statement)


def _is_harmless(tree: ast.AST) -> bool:
    nodes = list(ast.walk(tree))
    called = (it.func for it in nodes if isinstance(it, ast.Call))
    return all(
        getattr(it, "attr", getattr(it, "id", "")) in _HARMLESS for it in called
    ) and not any(isinstance(it, ast.NamedExpr | ast.Yield | ast.YieldFrom) for it in nodes)
