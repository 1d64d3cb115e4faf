"""One export of a file server is one disk, however many hosts mount it."""

import os
from pathlib import Path

import pytest

import graphs
from harness import grid
from test_disks import MANUAL, TABLE, Disks, dataset, join, needed, train_on

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")

# Each mount gets a device of its own, as on separate hosts, and only this name joins them.
EXPORT = "filer:/scratch"


def test_no_epoch_has_both_copies_on_one_file_server(lab):
    disks, tables = Disks(lab), grid(3, 1, machines=3, **MANUAL)
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 30}, **tables)
    train_on(lab, job, a=disks.new(1e9, EXPORT), b=disks.new(1e9, EXPORT), c=disks.new(1e9))
    assert all("c" in saved["machines"] for saved in job.run.events("epoch_saved"))


def mounted_twice(disks: Disks, size: float, *sources: str) -> list[Path]:
    """A folder in each of several mounts of one disk, which have devices of their own."""
    lab, disk, folders = disks.lab, disks.new(size), []
    for name in ("lower", "files", *sources):
        (disks.seen(disk) / name.partition(":")[0]).mkdir(mode=0o700)
    for source in sources:
        (mount := lab.fresh("mount")).mkdir()
        work = disk / source.partition(":")[0]
        options = f"lowerdir={disk}/lower,upperdir={disk}/files,workdir={work},index=off"
        lab.run("mount", "-t", "overlay", "-o", options, source, mount)
        folders.append(mount / mount.name)
    return folders


def train_in_turn(lab, job, disks: Disks, code: int, **folders: Path) -> str:
    """Unlike NFS, an overlay never finds a file that it has once missed, so one agent is first."""
    train, (name, first) = lab.start("train", job), folders.popitem()
    [agent] = join(lab, job, train, **{name: first})
    agent.wait_for("its mark", disks.seen(first.parent / ".stratum-disk").exists)
    join(lab, job, train, **folders)
    return train.finish(code)


def test_nor_if_its_hosts_call_it_by_other_names(lab):
    disks, tables = Disks(lab), grid(3, 1, machines=3, **MANUAL)
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 30}, **tables)
    a, b = mounted_twice(disks, 1e9, EXPORT, "alias:/export/scratch")
    train_in_turn(lab, job, disks, 0, c=disks.new(1e9), a=a, b=b)
    assert all("c" in saved["machines"] for saved in job.run.events("epoch_saved"))


APART = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file is seen in both")


@pytest.mark.parametrize(
    "second", [EXPORT, "alias:/scratch", pytest.param("filer:/same-pool", marks=APART)]
)
def test_machines_on_one_export_share_its_room(lab, second):
    disks, data = Disks(lab), dataset(lab)

    def job():
        return lab.job(data, model=TABLE, **grid(2, 1, **MANUAL))

    apart = train_on(lab, job(), 3, a=disks.new(5e6), b=disks.new(5e6))
    if second.startswith("alias"):
        a, b = mounted_twice(disks, 5e6, EXPORT, second)
        shared = train_in_turn(lab, job(), disks, 3, a=a, b=b)
    else:
        shared = train_on(lab, job(), 3, a=disks.new(5e6, EXPORT), b=disks.new(5e6, second))
    assert needed(shared) > 1.9 * needed(apart)
