"""The user's part: a run that cannot go on by itself names a command, and the user types it."""

import re

from .testbed import Testbed, wait_for

#: Well beyond the longest that a run waits for machines: four times `replace_after_seconds`.
OUTWAITED_SECONDS = 120
NEW_ETCD, GONE, REDO = "--new-etcd", "--gone", "--redo-lost-epochs"


def last_word(bed: Testbed) -> dict:
    return bed.latest("stalled", "resumed", "failed")


def is_stuck(bed: Testbed, saved: int) -> bool:
    """Whether nothing beyond that epoch is saved, however long one waits."""
    wait_for(lambda: bed.saved_epoch() > saved or bed.desk.main.poll(), OUTWAITED_SECONDS)
    return bed.saved_epoch() == saved


def train_again(bed: Testbed, flag: str) -> None:
    """Types the command with `flag` as the run's last word gives it, which must be true."""
    given = re.search(rf"`stratum train ({flag}[^`]*)`", last_word(bed).get("reason", ""))
    options = given[1].split() if given else [flag]
    gone = options[options.index(GONE) + 1].split(",") if GONE in options else []
    if running := [machine.name for machine in bed.machines if machine.name in gone]:
        what = f"{running} are running and in reach, but {GONE} was to name them"
        bed.notebook.write("breach", promise="a stall's advice is true", what=what)
    bed.crash(bed.desk)
    bed.start(bed.desk, *options)


def found_new_etcd(bed: Testbed) -> None:
    """Once the run has asked for that."""
    wait_for(lambda: NEW_ETCD in last_word(bed).get("reason", ""), OUTWAITED_SECONDS)
    bed.notebook.write("new_etcd", last_word=last_word(bed))
    train_again(bed, NEW_ETCD)
