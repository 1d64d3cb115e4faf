"""How a fault is declared, and what the schedule must know about it."""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass

from ..strike import Strike


@dataclass
class Kind:
    strike: Callable[[Strike], contextlib.AbstractContextManager]
    #: It destroys stored data. Two such at once could destroy both copies, where the promise ends.
    destroys: bool = False
    #: It needs the whole cluster, or must be seen to raise no stall.
    alone: bool = False
    #: It ends every process of some role, which would hide a leak.
    kills_elders: bool = False
    #: It is dealt only in a harsh audit, or when asked for.
    harsh: bool = False
    #: It aims at one weak point, and is dealt only when asked for by name.
    aimed: bool = False
    #: It is dealt only while clients ask.
    needs_clients: bool = False
    #: It is dealt only under Ray or Slurm.
    needs_scheduler: bool = False


KINDS: dict[str, Kind] = {}


def fault(**traits):
    def register(function):
        KINDS[function.__name__] = Kind(contextlib.contextmanager(function), **traits)

    return register
