"""One export of a file server is one disk, however many hosts mount it."""

import os

import pytest

import graphs
from harness import grid
from test_disks import MANUAL, TABLE, Disks, dataset, needed, train_on

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")

# Each mount gets a device of its own, as on separate hosts, and only this name joins them.
EXPORT = "filer:/scratch"


def test_no_epoch_has_both_copies_on_one_file_server(lab):
    disks, tables = Disks(lab), grid(3, 1, machines=3, **MANUAL)
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 30}, **tables)
    train_on(lab, job, a=disks.new(1e9, EXPORT), b=disks.new(1e9, EXPORT), c=disks.new(1e9))
    assert all("c" in saved["machines"] for saved in job.run.events("epoch_saved"))


def unseen(source: str):
    reason = "nothing in the list of mounts shows that the two are one"
    return pytest.param(
        source, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    )


@pytest.mark.parametrize("second", [EXPORT, unseen("filer:/same-pool"), unseen("alias:/scratch")])
def test_machines_on_one_export_share_its_room(lab, second):
    disks, data = Disks(lab), dataset(lab)

    def needed_of(one: str, other: str) -> float:
        job = lab.job(data, model=TABLE, **grid(2, 1, **MANUAL))
        return needed(train_on(lab, job, 3, a=disks.new(5e6, one), b=disks.new(5e6, other)))

    assert needed_of(EXPORT, second) > 1.9 * needed_of("disk", "disk")
