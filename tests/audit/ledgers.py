"""The promise that a run has one line of saves, checked on the disks and not in the log.

The log is one machine's view, which may be of one side of a split. Each machine's ledger has a line
for every commit that it knows of. A line holds the epoch's duration, so no two commits are alike.
"""

import contextlib
import json
import os
import time
import zlib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from math import inf
from pathlib import Path

from .machines import Machine
from .record import Fault, Notebook, Record
from .stalls import EPOCHS_THAT_PROVE_RECOVERY, REPORT_SECONDS, RESTARTED, replaced_unlogged

#: Far more than is written between two looks, except by a machine that is catching up.
TAIL_BYTES = 20_000
#: Ledgers are read twice a second, so a commit is seen that much late, and more on a busy host.
LEDGER_SECONDS = 3
#: A signal takes hold only when its process next runs.
GRACE_SECONDS = 1
#: Faults in which `train` may not hear machines that go on.
UNHEARD = ("split", "desk", "blackout", "no_train", "predict_", "lose_most", "erase")
#: Faults that hold up a transaction which has been sent, and cannot be called back.
DELAYING = ("slow_disks", "freeze_etcd_quorum")


class Reader:
    """Notes each line when it first appears on each machine."""

    def __init__(self, notebook: Notebook):
        self._notebook = notebook
        self._known: dict[str, set[int]] = defaultdict(set)
        self._epochs: set[int] = set()

    def look(self, machines: list[Machine]) -> None:
        for machine in list(machines):
            known, new = self._known[machine.host], []
            for line in _last_lines(machine):
                if (mark := zlib.crc32(line)) not in known:
                    known.add(mark)
                    with contextlib.suppress(ValueError, KeyError):
                        entry = json.loads(line.partition(b" ")[2])
                        new.append([entry["epoch"], mark, entry["machines"]])
            if new:
                fresh = [(epoch, holders) for epoch, _, holders in new if epoch not in self._epochs]
                self._epochs.update(epoch for epoch, _ in fresh)
                copied = [
                    [epoch, at] for epoch, by in fresh if (at := _copied(machines, epoch, by))
                ]
                times = {"written": _written(machine), "copied": copied}
                self._notebook.write("ledger", machine=machine.name, lines=new, **times)


def _paths(machine: Machine) -> list[Path]:
    """A scheduler's agent has a folder of its own under `scratch`."""
    folder = machine.disk.folder
    return [*folder.glob("agent/*/ledger"), *folder.glob("agent/*/*/ledger")]


def _last_lines(machine: Machine) -> Iterator[bytes]:
    with contextlib.suppress(OSError):
        for path in _paths(machine):
            with path.open("rb") as file:
                if file.seek(max(0, os.fstat(file.fileno()).st_size - TAIL_BYTES)):
                    file.readline()
                yield from file.read().split(b"\n")[:-1]


def _written(machine: Machine) -> float:
    """When its last line was written, which does not depend on when the audit looks."""
    with contextlib.suppress(OSError, ValueError):
        return max(path.stat().st_mtime for path in _paths(machine))
    return time.time()


def _copied(machines: list[Machine], epoch: int, holders: list[str]) -> float | None:
    """When the last of its holders wrote its manifest, of those whose disks can be read."""
    times = []
    for machine in list(machines):
        with contextlib.suppress(OSError):
            for ledger in _paths(machine) if machine.name in holders else []:
                times.append((ledger.parent / f"epochs/{epoch:06}/manifest").stat().st_mtime)
    return max(times, default=None)


@dataclass
class Commit:
    epoch: int
    holders: set[str]
    #: When it was first seen on any disk.
    time: float
    #: When it was first seen on each.
    seen: dict[str, float] = field(default_factory=dict)


def one_side_saves(record: Record) -> Iterator[str]:
    """Once a split has stood for ten seconds, at most one of its sides commits."""
    commits = _commits(record)
    for note in record.notes["split"]:
        ends = (heal["time"] for heal in record.notes["healed"] if heal["time"] > note["time"])
        began, healed = note["time"] + REPORT_SECONDS, next(ends, float("inf"))
        during = [commit for commit in commits if began < commit.time < healed]
        counts = [sum(commit.holders <= set(side) for commit in during) for side in note["sides"]]
        if all(counts):
            yield f"split at {note['time']:.1f}: {note['sides']} committed {counts} epochs"


def none_saved_twice(record: Record) -> Iterator[str]:
    """A run that commits a saved epoch again has resumed below it, which needs the user's leave.

    An epoch is surely saved if it was announced, or is in the ledgers of both its holders and of
    most machines, or has been followed by more than the nodes can have had in hand.
    """
    announced = {event["epoch"]: event["time"] for event in record.seen("epoch_saved")[::-1]}
    commits: dict[int, list[Commit]] = defaultdict(list)
    in_hand = EPOCHS_THAT_PROVE_RECOVERY * record.save_every
    for new in _commits(record):
        for old in commits[new.epoch][-1:]:
            known = {machine for machine, time in old.seen.items() if time < new.time}
            saved = (
                announced.get(new.epoch, new.time) < new.time - REPORT_SECONDS
                or (old.holders <= known and 2 * len(known) > record.setup["machines"])
                or any(far.time >= old.time for far in commits[new.epoch + in_hand])
            )
            if saved and not record.had_leave(new.epoch - 1, old.time, new.time):
                yield f"epoch {new.epoch} was committed at {old.time:.1f}, and at {new.time:.1f}"
        commits[new.epoch].append(new)


def none_in_a_stall(record: Record) -> Iterator[str]:
    """The log holds epochs back until `resumed`. The disks show when they were committed."""
    handed_on = _handed_on(record)
    for start, until, kinds, epochs in written_in_stalls(record):
        is_held_up = any(kind.endswith(DELAYING) for kind in kinds)
        under_way = _copied_before(record, start["time"]) if is_held_up else set()
        if begun := sorted(epochs - handed_on - (under_way - _given_before(record, until))):
            stall = f"the stall of {start['time']:.1f}: {start['reason']}"
            yield f"epochs {begun} were committed in {stall}"


def written_in_stalls(record: Record) -> Iterator[tuple[dict, float, list[str], set[int]]]:
    """Each stall, until when it surely stood, its faults, and the epochs that reached a ledger."""
    words, firsts = record.seen("stalled", "resumed"), _first_seen(record)
    for before, start in pairwise([{"event": "resumed"}, *words]):
        if (before["event"], start["event"]) != ("resumed", "stalled"):
            continue
        began = start["time"]
        end = next((w["time"] for w in words if w["time"] > began and w["event"] == "resumed"), 0)
        kinds = [f.kind for f in record.faults if f.began <= end and began <= f.over]
        since, until = began + LEDGER_SECONDS, end - LEDGER_SECONDS
        if not any(word in kind for kind in kinds for word in UNHEARD):
            yield start, until, kinds, {e for e, at in firsts.items() if since < at < until}


def none_without_a_node(record: Record) -> Iterator[str]:
    """Not even an epoch in hand is committed once a node is held away, until one is started.

    A commit that was under way may be slow to reach the disks, but it is not saved by that.
    """
    saves = record.events("epoch_saved")
    # Only a disk can show that an epoch was committed long before it was announced.
    written = _first_seen(record) or {event["epoch"]: event["time"] for event in saves}
    for fault, since, until in held_away(record):
        late = {epoch for epoch, at in written.items() if since < at < until}
        if begun := sorted(late - _copied_before(record, _struck(record, fault))):
            yield f"{fault}: epochs {begun} were committed, with no node replaced"
        if given := sorted(late & _given_before(record, until) - _handed_on(record)):
            yield f"{fault}: `status` gave epochs {given}, with no node replaced"
        if told := [e["epoch"] for e in saves if e["time"] < until and e["epoch"] in late]:
            yield f"{fault}: epochs {told} were announced, with no node replaced"


def held_away(record: Record) -> Iterator[tuple[Fault, float, float]]:
    """Each fault that holds a node away, and between which times it surely does."""
    starts = [event["time"] for event in record.seen("node_started")]
    for fault in record.faults:
        # A desk that is split from the machines hears of no start.
        is_unseen = "split" in fault.kind or fault.kind.endswith("_unseen")
        if fault.stall == "must" and fault.nodes and fault.kind not in RESTARTED and not is_unseen:
            until = min([fault.healed, *(at for at in starts if at > fault.began)])
            until = min(until, replaced_unlogged(record, fault))
            yield fault, _struck(record, fault) + GRACE_SECONDS, until


def _struck(record: Record, fault: Fault) -> float:
    """Some faults go on to wait for what follows, and are noted as struck only then."""
    noted = (note["time"] for note in record.notes["struck"] if note["id"] == fault.id)
    return min([fault.began + LEDGER_SECONDS - GRACE_SECONDS, *noted])


def _copied_before(record: Record, moment: float) -> set[int]:
    """The epochs whose copies were made by then. Only they can have passed a roll call.

    No clock bounds the rest of their way: etcd may have to elect a leader, and disks may be slow.
    """
    copies = (pair for note in record.notes["ledger"] for pair in note.get("copied", []))
    return {epoch for epoch, at in copies if at < moment}


def _given_before(record: Record, moment: float) -> set[int]:
    """The epochs that `status` had given by then. It is asked in runs with no clients too."""
    return {note["reply"].get("epoch") for note in record.notes["status"] if note["time"] < moment}


def _handed_on(record: Record) -> set[int]:
    """The records that a struck coordinator left in etcd, which its successor gives the agents."""
    written, epochs = _first_seen(record), set()
    starts = [e for e in record.events("service_started") if e["role"] == "coordinator"]
    for old, new in pairwise(starts):
        for fault in record.faults:
            if old["machine"] in fault.machines and fault.began < new["time"] < fault.over:
                left = _copied_before(record, _struck(record, fault))
                epochs |= {e for e in left if written[e] > new["time"] - GRACE_SECONDS}
    return epochs


def _first_seen(record: Record) -> dict[int, float]:
    """When each epoch first was in any ledger."""
    firsts: dict[int, float] = {}
    for note in record.notes["ledger"]:
        for epoch, _, _ in note["lines"]:
            firsts[epoch] = min(firsts.get(epoch, inf), note.get("written", note["time"]))
    return firsts


def _commits(record: Record) -> list[Commit]:
    """In order, those that two machines have. A line that has rotted is on one."""
    commits: dict[int, Commit] = {}
    for note in record.notes["ledger"]:
        for epoch, mark, holders in note["lines"]:
            commit = commits.setdefault(
                (epoch << 32) + mark, Commit(epoch, {*holders}, note["time"])
            )
            commit.seen.setdefault(note["machine"], note["time"])
    return [commit for commit in commits.values() if len(commit.seen) > 1]
