"""The promises about tiles that move between two epochs. Each check yields its breaches."""

from collections.abc import Iterator

from .record import Record

#: A partition grows by a quarter at most.
MOST_SHARE = 1.25


def told_truly(record: Record) -> Iterator[str]:
    """A move is logged once its epoch is saved, and its shares are of all the tiles."""
    saved = 0
    for event in record.events("epoch_saved", "rebalanced"):
        if event["event"] == "epoch_saved":
            saved = event["epoch"]
            continue
        move, shares = f"the move after epoch {event['epoch']}", event["shares"].values()
        if event["epoch"] > saved:
            yield f"{move} was told when only epoch {saved} was saved"
        if event["tiles"] < 1:
            yield f"{move} is of no tile"
        if not 0 <= min(shares) <= 1 <= max(shares) <= MOST_SHARE:
            yield f"{move} left the shares {event['shares']}"


def restart_nothing(record: Record) -> Iterator[str]:
    """While a machine is only slow, nothing but a new plan or a check starts the nodes again.

    So this shows a node that a move takes past its cap, even if the run recovers with no stall.
    """
    for fault in record.faults:
        if fault.slows and fault.stall == "never":
            later = (other.began for other in record.faults if other.began > fault.began)
            until = min([record.until_moved(fault), *later])
            for event in record.events("node_started", "resumed"):
                if fault.began < event["time"] < until and not _is_planned(record, event):
                    yield f"{fault}: `{event['event']}` at {event['time']:.1f}"


def _is_planned(record: Record, event: dict) -> bool:
    """Whether a new plan has been issued since the last epoch that was saved before `event`."""
    before = [it for it in record.events("epoch_saved", "replanned") if it["time"] <= event["time"]]
    return bool(before) and before[-1]["event"] == "replanned"
