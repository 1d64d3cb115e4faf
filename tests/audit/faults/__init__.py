"""The faults. Each is a context manager: it strikes on entry, and is healed on exit.

A fault announces itself just before it strikes, with what the promises then demand: that a stall
`must` be reported, `may` be, or must `never` be.
"""

from . import (
    commands,
    departures,
    disks,
    lasting,
    memory,
    moving,
    network,
    nuisances,
    processes,
    replanning,
    returns,
    scheduling,
    splits,
)
from .kinds import KINDS

__all__ = [
    "KINDS",
    "commands",
    "departures",
    "disks",
    "lasting",
    "memory",
    "moving",
    "network",
    "nuisances",
    "processes",
    "replanning",
    "returns",
    "scheduling",
    "splits",
]
