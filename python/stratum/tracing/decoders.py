"""Finds the parts of a module for links that `forward` does not use, and that may score pairs.

Only `forward` is trained, so such a part never would be. A spare layer does no harm until it is
used, so what cannot be told from one is stopped then.
"""

import ast
import inspect
import linecache
import re
import traceback
from collections.abc import Iterator

import torch
from torch.nn import Module
from torch.nn.modules.module import register_module_forward_pre_hook

from stratum._command import warn
from stratum.tracing.layers import needed
from stratum.tracing.module import Call, GraphShape, record
from stratum.tracing.prepared import Untrained
from stratum.tracing.refusal import Unsupported, is_users, is_users_module
from stratum.tracing.state import names_in

_NAMED_AS_A_DECODER = re.compile(r"decod|predictor|scor|link|(^|[._])rel(s|ations?)?([._]|$)")


def check_has_none(module: Module, learned: set[str], training: Call) -> None:
    for name, members, is_evident in _unused_in(module, training):
        what = f"`forward` does not use `{name}`, so it is never trained"
        place = "" if is_evident else _applied_by_the_script(module, name)
        if (is_evident or place) and not learned.isdisjoint(members):
            raise Unsupported(
                f"{what}: pairs are scored by `Job(decoder=...)`, and not by a decoder of the "
                "module's own. Remove it, or if it is none, call `requires_grad_(False)` on it"
                f"{place}"
            )
        if is_evident or not learned.isdisjoint(members):
            warn(f"{what}. If it is a decoder, the run's scores are not its: see `Job(decoder=)`")


def mark_untrained(copy: Module, graph: GraphShape) -> None:
    """Makes those parts of a trained copy refuse to evaluate while they are as they began.

    `forward` may call one all the same, and drop the result or use it only to evaluate.
    """
    parts, called = dict(copy.named_modules()), set()
    with register_module_forward_pre_hook(lambda part, _: called.add(id(part))):
        training, _ = record(copy, graph, set(), True, False)
    for name, _, _ in _unused_in(copy, training):
        for inner in parts[name].modules() if name in parts else ():
            if id(inner) not in called and next(inner.parameters(False), None) is not None:
                inner.register_forward_pre_hook(Untrained(name, Untrained.sums_of(inner)))


def _applied_by_the_script(module: Module, name: str) -> str:
    """A line like `model.name(z)`, in the files that are running now, unless they train it."""
    *path, last = name.split(".")
    frames = [it for it, _ in traceback.walk_stack(None) if is_users(it)]
    spaces = (space for it in frames for space in (it.f_globals, it.f_locals))
    known = {"model", *(key for space in spaces for key, it in space.items() if it is module)}
    for file, space in {it.f_code.co_filename: it.f_globals for it in frames}.items():
        lines = [] if "-packages" in file else linecache.getlines(file, space)
        try:
            nodes = list(ast.walk(ast.parse("".join(lines))))
        except SyntaxError:
            continue
        copies = (it for it in nodes if isinstance(it, ast.Assign) and "to_pyg" in _last(it.value))
        owners = {*path[-1:], *known, "to_pyg", *(_last(it.targets[0]) for it in copies)}
        loops = (it for it in nodes if isinstance(it, ast.FunctionDef | ast.For | ast.While))
        training = (it for it in loops if "backward" in map(_last, ast.walk(it)))
        uses = [it for it in nodes if isinstance(it, ast.Call) and _applies(it, owners, last)]
        if uses and not any(it in uses for loop in training for it in ast.walk(loop)):
            line = uses[0].lineno
            return f'\n  File "{file}", line {line}\n    {lines[line - 1].strip()}'
    return ""


def _applies(call: ast.Call, owners: set[str], name: str) -> bool:
    match call:
        case ast.Call(func=ast.Attribute(value=owner, attr=called), args=[first, *_]):
            return called == name and _last(owner) in owners and not isinstance(first, ast.Constant)
    return False


def _last(node: ast.AST) -> str:
    """The `b` of `b`, `a.b` or `a.b(c)`."""
    node = node.func if isinstance(node, ast.Call) else node
    return str(getattr(node, "attr", getattr(node, "id", "")))


def _unused_in(module: Module, training: Call) -> Iterator[tuple[str, set[str], bool]]:
    used = training.reached.union(*(it.parameters for it in needed([training.output])))
    return _unused(module, "", used, training.output.width)


def _unused(
    owner: Module, prefix: str, used: frozenset[str], width: int
) -> Iterator[tuple[str, set[str], bool]]:
    """The parts that are wholly unused, their parameters, and whether they evidently score pairs.

    A spare norm or graph layer cannot.
    """
    others = (
        it
        for base in type(owner).__mro__
        for name, it in vars(base).items()
        if is_users_module(base.__module__) and inspect.isfunction(it)
        if not re.search("init|reset|^forward$|^train$", name)
    )
    mentioned = {name for it in others for name in names_in(inspect.unwrap(it).__code__)[1]}
    names = {id(it): prefix + name for name, it in owner.named_parameters()}
    for name, part in (*owner.named_parameters(recurse=False), *owner.named_children()):
        inside = part.modules() if isinstance(part, Module) else ()
        spare = (it for it in inside if hasattr(it, "propagate") or "Norm" in type(it).__name__)
        tensors = part.parameters() if isinstance(part, Module) else [part]
        every = {id(it) for it in tensors if it.numel()}
        members = {names[it] for it in every - {id(p) for it in spare for p in it.parameters()}}
        if members and used.isdisjoint(map(names.get, every)):
            is_evident = name in mentioned or _NAMED_AS_A_DECODER.search(name.lower())
            yield prefix + name, members, bool(is_evident or _is_built_to_score(part, width))
        elif members and isinstance(part, Module):
            yield from _unused(part, f"{prefix}{name}.", used, width)


def _is_built_to_score(part: Module | torch.Tensor, width: int) -> bool:
    """Whether it has a decoder's shape, for embeddings of that `width`.

    That is a table of relations, or layers that take two embeddings or make one number of them.
    """
    if isinstance(part, torch.nn.Embedding):
        part = part.weight
    if isinstance(part, torch.Tensor):
        return part.dim() > 1 and part.shape[-1] == width
    if any(hasattr(it, "propagate") for it in part.modules()):
        return False
    taken = inspect.signature(part.forward).parameters.values()
    needs = [it for it in taken if it.default is it.empty and it.kind <= it.POSITIONAL_OR_KEYWORD]
    shapes = [it.shape for it in part.parameters() if it.dim() == 2]
    if len(needs) > 1 or not shapes:
        return len(needs) > 1
    return shapes[0][1] in (2 * width, 3 * width, 4 * width) or (shapes[0][1], shapes[-1][0]) == (
        width,
        1,
    )
