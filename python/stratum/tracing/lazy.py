"""Looks at any of the user's objects, even a lazy one that raises whatever it is asked.

Python's own `isinstance`, `vars` and `hasattr` run an object's `__getattr__` or `__class__`, and
pass on all but an `AttributeError`.
"""

import contextlib
import inspect
import types
from typing import Any, TypeGuard, TypeVar, overload

_T = TypeVar("_T")


@overload
def is_a(thing: Any, kinds: type[_T]) -> TypeGuard[_T]: ...
@overload
def is_a(thing: Any, kinds: Any) -> bool: ...
def is_a(thing: Any, kinds: Any) -> bool:
    """`isinstance`. A proxy that cannot tell what it stands for is of its own class."""
    try:
        return isinstance(thing, kinds)
    except Exception:
        return issubclass(type(thing), kinds)


def is_routine(thing: Any) -> bool:
    with contextlib.suppress(Exception):
        return inspect.isroutine(thing)
    return False


def asked(thing: Any, name: str, default: Any = None) -> Any:
    """`getattr`, with the `default` whatever that raises."""
    try:
        return getattr(thing, name)
    except Exception:
        return default


def attributes(thing: Any) -> Any:
    """Its `__dict__`, or None. The object is only asked if it has none of its own, as a proxy."""
    try:
        found = object.__getattribute__(thing, "__dict__")
    except Exception:
        found = asked(thing, "__dict__")
    return found if issubclass(type(found), dict | types.MappingProxyType) else None
