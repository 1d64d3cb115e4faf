"""The user's part: a run that cannot go on by itself names a command, and the user types it."""

import re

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
    """Types the command with `flag` as the run's last word gives it."""
    given = re.search(rf"`stratum train ({flag}[^`]*)`", last_word(bed).get("reason", ""))
    bed.crash(bed.desk)
    bed.start(bed.desk, *(given[1].split() if given else [flag]))
