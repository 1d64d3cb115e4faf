"""The number of some chosen edges, such as those of one type, which a trace has to make up."""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, NoReturn

from stratum.tracing.refusal import Unsupported, is_asked_by_user

COUNTS_EDGES = (
    "it depends on how many edges were chosen, or vertices, which a trace cannot know. Leave that "
    "out: a sum over no edges is zero. In a shape, write -1 or `size(0)`"
)

_are_true = ContextVar("are_true", default=False)


@contextlib.contextmanager
def true_when_plain() -> Iterator[None]:
    """Meanwhile `int` and the like give a kind's true number, which fits no traced shape."""
    token = _are_true.set(True)
    try:
        yield
    finally:
        _are_true.reset(token)


def _refuse(*_: Any) -> NoReturn:
    raise Unsupported(COUNTS_EDGES)


def _comparison(name: str) -> Callable[..., Any]:
    def compare(self: "EdgeCount", *others: Any) -> Any:
        is_itself = any(isinstance(it, EdgeCount) and int(it) == int(self) for it in others)
        if is_itself or not is_asked_by_user():
            return getattr(int, name)(self, *others)
        if all(type(it) is int for it in others) and (true := self.true()) is not None:
            return getattr(int, name)(true, *others)
        none, one, two = (getattr(int, name)(it, *others) for it in (0, 1, 2))
        asks_if_any = one == two and all(type(it) is int and it <= 1 for it in others)
        if not asks_if_any or (has_any := self.has_any()) is None:
            _refuse()
        return one if has_any else none

    return compare


def _arithmetic(name: str) -> Callable[..., Any]:
    def compute(self: "EdgeCount", other: Any) -> Any:
        if isinstance(other, float):
            _refuse()
        result = getattr(int, name)(self, other)
        if not isinstance(result, int):
            return result

        def true() -> Any:
            own, others = self.true(), other.true() if isinstance(other, EdgeCount) else other
            return None if own is None or others is None else getattr(int, name)(own, others)

        count = EdgeCount(result)
        count.true = true
        if "add" in name and isinstance(other, EdgeCount):
            count.has_any = lambda: self.has_any() or other.has_any() or None
        elif "add" in name and other == 0:
            count.has_any = self.has_any
        return count

    return compute


def _conversion(name: str) -> Callable[..., Any]:
    def convert(self: "EdgeCount", *others: Any) -> Any:
        # Asking also notes that the module may depend on it.
        true = self.true() if is_asked_by_user() else None
        return getattr(int, name)(true if true is not None and _are_true.get() else self, *others)

    return convert


class VertexCount(int):
    """The number of all vertices. A tensor can tell it from one that is written out."""


class EdgeCount(int):
    """It may go into shapes, and decide nothing in the user's code but by what is truly known."""

    # That is known of a whole relation or kind.
    has_any: Callable[[], bool | None] = staticmethod(lambda: None)
    # A kind's true number, which is what a comparison goes by.
    true: Callable[[], int | None] = staticmethod(lambda: None)

    __truediv__ = __rtruediv__ = _refuse


for _name in ("bool", "eq", "ne", "lt", "le", "gt", "ge"):
    setattr(EdgeCount, f"__{_name}__", _comparison(f"__{_name}__"))
for _name in ("add", "sub", "mul", "floordiv", "mod"):
    for _method in (f"__{_name}__", f"__r{_name}__"):
        setattr(EdgeCount, _method, _arithmetic(_method))
for _name in ("int", "float", "round", "floor", "ceil", "abs", "neg", "pow", "rshift", "and"):
    setattr(EdgeCount, f"__{_name}__", _conversion(f"__{_name}__"))
