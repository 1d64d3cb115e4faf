"""A run's `events.jsonl`, as typed records."""

import dataclasses
import json
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from stratum._command import warn

Event = dict[str, Any]


@dataclass(frozen=True)
class Epoch:
    """An epoch that is durably saved. The scores are `None` unless it was evaluated.

    If the job has several metrics, `val_scores` and `test_scores` have each of them by name.
    """

    epoch: int
    loss: float
    seconds: float
    weights_sha256: str
    val_loss: float | None = None
    val_score: float | None = None
    test_score: float | None = None
    machines: list[str] = dataclasses.field(default_factory=list)
    bytes_between_nodes: int = 0
    peak_node_bytes: int = 0
    staleness_seen: int = 0
    val_scores: dict[str, float] = dataclasses.field(default_factory=dict)
    test_scores: dict[str, float] = dataclasses.field(default_factory=dict)
    metric: str | None = None
    """What `val_score` and `test_score` are. A run may be resumed with another."""
    train_score: float | None = None
    lr: float | None = None
    grad_norms: list[float] = dataclasses.field(default_factory=list)
    """Of each layer, in the epoch's last step."""
    bytes_between_racks: int = 0

    @classmethod
    def from_event(cls, event: Event) -> Self:
        """Reads an `epoch_saved` event."""
        return cls(**_fields_of(cls, event))


@dataclass(frozen=True)
class Stall:
    """Part of the cluster is unreachable, and nothing is saved until that ends."""

    unreachable: list[int]
    reason: str
    cause: str
    machines: list[str]

    @classmethod
    def from_event(cls, event: Event) -> Self:
        """Reads a `stalled` event."""
        return cls(**_fields_of(cls, event))


def _fields_of(record: type, event: Event) -> Event:
    return {f.name: event[f.name] for f in dataclasses.fields(record) if f.name in event}


class EventLog:
    """Follows a log that another process may be writing, or may not have made yet."""

    def __init__(self, run: Path) -> None:
        self._path = run / "events.jsonl"
        self._read_bytes = 0

    def new_events(self) -> Iterator[Event]:
        """The events since the last call. A line still being written waits for the next."""
        if not self._path.exists():
            return
        with self._path.open("rb") as lines:
            lines.seek(self._read_bytes)
            for line in lines:
                if not line.endswith(b"\n"):
                    return
                self._read_bytes += len(line)
                if (event := _parse(line)) is None:
                    warn(f"a damaged line of {self._path} is left out")
                else:
                    yield event


def _parse(line: bytes) -> Event | None:
    """What a line says, unless it is damaged. Those of older releases have no checksum."""
    text = line.rstrip()
    ending, bits = line[len(text) :], zlib.crc32(text) << 1 | 1
    checksum = bytes(b" \t"[bits >> bit & 1] for bit in range(33))
    if ending.startswith(b"\t") and not ending.startswith(checksum):
        return None
    try:
        return dict(json.loads(line))
    except (TypeError, ValueError):
        return None
