"""The number of some chosen edges, such as those of one type, which a trace has to make up."""

from collections.abc import Callable
from typing import Any, NoReturn

from stratum.tracing.refusal import Unsupported, is_asked_by_user

COUNTS_EDGES = (
    "it depends on how many edges were chosen, or vertices, which a trace cannot know. Leave that "
    "out: a sum over no edges is zero. In a shape, write -1 or `size(0)`"
)


def _refuse(*_: Any) -> NoReturn:
    raise Unsupported(COUNTS_EDGES)


def _comparison(name: str) -> Callable[..., Any]:
    def compare(self: "EdgeCount", *others: Any) -> Any:
        is_itself = any(isinstance(it, EdgeCount) and int(it) == int(self) for it in others)
        if is_itself or not is_asked_by_user():
            return getattr(int, name)(self, *others)
        none, one, two = (getattr(int, name)(it, *others) for it in (0, 1, 2))
        asks_if_any = one == two and all(type(it) is int and it <= 1 for it in others)
        if not asks_if_any or (has_any := self.has_any()) is None:
            _refuse()
        return one if has_any else none

    return compare


def _arithmetic(name: str) -> Callable[..., Any]:
    def compute(self: int, other: Any) -> Any:
        if isinstance(other, float):
            _refuse()
        result = getattr(int, name)(self, other)
        return EdgeCount(result) if isinstance(result, int) else result

    return compute


class VertexCount(int):
    """The number of all vertices. A tensor can tell it from one that is written out."""


class EdgeCount(int):
    """It may go into shapes, and decide nothing in the user's code but by whether it is zero."""

    # That is known of a whole relation or kind.
    has_any: Callable[[], bool | None] = staticmethod(lambda: None)

    __truediv__ = __rtruediv__ = _refuse


for _name in ("bool", "eq", "ne", "lt", "le", "gt", "ge"):
    setattr(EdgeCount, f"__{_name}__", _comparison(f"__{_name}__"))
for _name in ("add", "sub", "mul", "floordiv", "mod"):
    for _method in (f"__{_name}__", f"__r{_name}__"):
        setattr(EdgeCount, _method, _arithmetic(_method))
