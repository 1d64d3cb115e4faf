"""The promises about machines that get notice."""

from collections.abc import Iterator

from .record import Record
from .stalls import REPORT_SECONDS

#: What the documents ask a service manager to wait.
NOTICE_SECONDS = 30
#: The defaults of `copies` and `keep_epochs`.
COPIES, KEPT = 2, 3
#: The log tells of an epoch a little after the disks have acted on it.
TELLING_SECONDS = 2


def leave_in_time(record: Record) -> Iterator[str]:
    for note in record.notes["notice"]:
        for name, leaver in note["leavers"].items():
            if leaver["code"] != 0:
                yield f"{name} (notice at {leaver['given']:.1f}) ended with {leaver['code']}"


def hand_over(record: Record) -> Iterator[str]:
    """Once they have left, each kept epoch has its copies on machines that stay."""
    for note in record.notes["notice"]:
        staying = [epochs for name, epochs in note["held"].items() if name not in note["leavers"]]
        kept = _kept(record, note["time"] - TELLING_SECONDS)
        kept &= _kept(record, note["time"] + TELLING_SECONDS)
        for epoch in sorted(kept - record.destroyed_epochs(note["time"])):
            count = sum(epoch in epochs for epochs in staying) + note.get("spread", {}).get(
                str(epoch), 0
            )
            if count < min(COPIES, len(staying)):
                yield f"at {note['time']:.1f}, epoch {epoch} was left on {count}: {note['held']}"


def told_as_lost(record: Record) -> Iterator[str]:
    """A worker that has left is named by a stall in time, like any other that is lost."""
    for note in record.notes["notice"]:
        for name, leaver in note["leavers"].items():
            deadline = (leaver["left"] or note["time"]) + REPORT_SECONDS
            is_muted = any(note["time"] < n["time"] < deadline for n in record.notes["train"])
            words = [e for e in record.seen("stalled") if leaver["given"] < e["time"] < deadline]
            is_named = any(name in word["machines"] for word in words)
            if leaver["has_nodes"] and not is_muted and not is_named:
                yield f"{name} left, and no stall had named it by {deadline:.1f}"


def _kept(record: Record, time: float) -> set[int]:
    """The first epoch, the last few and the best, by what had been announced."""
    saves = [event for event in record.seen("epoch_saved") if event["time"] < time]
    best = sorted((e["val_loss"], e["epoch"]) for e in saves if "val_loss" in e)[:1]
    return {0, *(event["epoch"] for event in saves[-KEPT:]), *(epoch for _, epoch in best)}
