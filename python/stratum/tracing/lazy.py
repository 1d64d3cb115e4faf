"""Looks at any of the user's objects, even a lazy one that raises whatever it is asked.

Python's own `isinstance`, `vars` and `hasattr` run an object's `__getattr__` or `__class__`, and
pass on all but an `AttributeError`.
"""

import contextlib
import functools
import inspect
import types
from collections import OrderedDict, deque
from collections.abc import Iterable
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


def _methods_of(container: Any) -> Any:
    """The built-in class whose methods read what it holds now. A subclass's own may load more."""
    plain = (OrderedDict, dict, list, tuple, set, deque)
    return next((it for it in plain if issubclass(type(container), it)), None)


def may_load_itself(thing: Any) -> bool:
    """Whether it is a container whose class has its own way through its entries."""
    kind = _methods_of(thing)
    return bool(kind) and type(thing).__iter__ is not kind.__iter__


def size(container: Any) -> int:
    """`len`. Only a proxy is asked."""
    kind = _methods_of(container)
    return int(kind.__len__(container)) if kind else len(container)


def keys(container: Any) -> Iterable[Any]:
    """A dictionary's keys, or the places in any other container."""
    return _iterated(container) if is_a(container, dict) else range(size(container))


def values(container: Any) -> Iterable[Any]:
    """What it holds, in the order of its `keys`."""
    if issubclass(type(container), dict):
        return map(functools.partial(dict.get, container), _iterated(container))
    return iter(container.values()) if is_a(container, dict) else _iterated(container)


def _iterated(container: Any) -> Any:
    kind = _methods_of(container)
    return kind.__iter__(container) if kind else iter(container)
