"""Turns whatever stops a trace into an error that names the user's own line."""

import contextlib
import inspect
import linecache
import sys
import traceback
from collections.abc import Iterator, Mapping
from types import CodeType, FrameType
from typing import Any

from stratum.errors import BadInputError, UnsupportedOperationError

_LIBRARIES = {"torch", "torch_geometric", "numpy", "stratum", *sys.stdlib_module_names}
# PyG writes these methods of a layer into modules of their own.
_GENERATED = ("_propagate", "_edge_updater")


class Unsupported(BaseException):
    """What cannot be traced exactly: the reason, and the nearest thing that works.

    It is no `Exception`, so a model's own `try` cannot catch it and go on down another path.
    """


@contextlib.contextmanager
def explained(subject: str, function: Any, module_names: Mapping[int, str]) -> Iterator[None]:
    """Raises what goes wrong while `function` is traced as Stratum's errors.

    `module_names` is by `id`.
    """
    try:
        yield
    except Unsupported as error:
        place = _place(error, function, module_names)
        raise UnsupportedOperationError(f"{subject} cannot be traced: {error}{place}") from None
    except BadInputError:
        raise
    except Exception as error:
        reason = f"{type(error).__name__}: {error}{_place(error, function, module_names)}"
        raise BadInputError(f"{subject} failed while it was traced: {reason}") from error


def caller() -> str:
    """The user's line that Stratum is working for."""
    frames = traceback.walk_stack(inspect.currentframe())
    return next((quoted(it.f_code, line) for it, line in frames if is_users(it)), "")


def is_asked_by_user(through: tuple[str, ...] = ()) -> bool:
    """Whether the user's own code called the caller, directly or `through` some packages."""
    frame = sys._getframe(2)
    while frame.f_back and module_of(frame).startswith(through):
        frame = frame.f_back
    return is_users(frame)


def quoted(code: CodeType, line: int) -> str:
    text = linecache.getline(code.co_filename, line).strip()
    return f'\n  File "{code.co_filename}", line {line}, in {code.co_name}\n    {text}'


def definition(function: Any) -> str:
    """For what only a whole call shows: where the user defined it, or else handed it over."""
    function = inspect.unwrap(function)
    code = getattr(function, "__code__", None)
    is_own = is_users_module(getattr(function, "__module__", None) or "torch")
    return quoted(code, code.co_firstlineno) if code and is_own else caller()


def _place(error: BaseException, function: Any, module_names: Mapping[int, str]) -> str:
    """The user's innermost line, and PyG's if the trouble is inside it."""
    frames = list(traceback.walk_tb(error.__traceback__))
    own = [at for at, (frame, _) in enumerate(frames) if is_users(frame)][-1:]
    inside = frames[own[0] + 1 :] if own else frames
    layers = [each for each in inside if module_of(each[0]).startswith("torch_geometric.nn.")]
    lines = [] if own else [definition(function)]
    lines += [quoted(it.f_code, line) for it, line in [frames[at] for at in own] + layers[-1:]]
    selves = (frame.f_locals.get("self") for frame, _ in reversed(frames))
    named = next((it for it in selves if module_names.get(id(it))), None)
    if named is not None:
        lines.append(f"\n  in the module {module_names[id(named)]} ({type(named).__name__})")
    return "".join(lines)


def module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", ""))


def is_users(frame: FrameType) -> bool:
    return is_users_module(module_of(frame))


def is_users_module(module: str) -> bool:
    return module.split(".")[0] not in _LIBRARIES and not module.endswith(_GENERATED)
