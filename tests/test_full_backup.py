"""A backup on a disk that has filled up."""

import os

import pytest

from test_backup import job_with

FILL_AND_GO_ON = """
mount -t tmpfs -o size=16m,mode=700 backup "$1"
"$0" train "$2"
cat /dev/zero > "$1/filler" || true
cp "$3" "$2"
"$0" train "$2"
"$0" verify "$1/backup"
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_a_full_backup_catches_up_once_fewer_epochs_are_kept(lab):
    (disk := lab.fresh("disk")).mkdir()
    job = job_with(lab, disk / "backup", epochs=16, keep_epochs=2)
    (later := lab.fresh("later")).write_text(job.path.read_text())
    job.update(training={"epochs": 12, "keep_epochs": "all"})
    script = ["unshare", "--mount", "sh", "-ec", FILL_AND_GO_ON]
    assert "epoch 16: good" in lab.run(*script, lab.binary, disk, job, later).stdout
