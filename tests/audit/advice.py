"""The user's part: a run that cannot go on by itself names a command, and the user types it."""

from .testbed import Testbed, wait_for

#: Well beyond the longest that a run waits for machines: four times `replace_after_seconds`.
OUTWAITED_SECONDS = 120
NEW_ETCD, REDO = "--new-etcd", "--redo-lost-epochs"


def last_word(bed: Testbed) -> dict:
    return bed.latest("stalled", "resumed", "failed")


def is_stuck(bed: Testbed, saved: int) -> bool:
    """Whether nothing beyond that epoch is saved, however long one waits."""
    wait_for(lambda: bed.saved_epoch() > saved or bed.desk.main.poll(), OUTWAITED_SECONDS)
    return bed.saved_epoch() == saved


def train_again(bed: Testbed, flag: str) -> None:
    bed.crash(bed.desk)
    bed.start(bed.desk, flag)
