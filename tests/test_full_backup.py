"""A backup whose disk or bucket has filled up."""

import os
import shutil

import pytest

import graphs
from harness import grid
from test_backup import URL, epochs_in, job_with
from test_disks import Disks
from test_import_buckets import proxy  # noqa: F401
from test_supply import bucket  # noqa: F401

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


@pytest.mark.parametrize(
    "refusal",
    [(403, "QuotaExceeded"), (400, "XMinioAdminBucketQuotaExceeded"), (507, "XMinioStorageFull")],
    ids=lambda it: it[1],
)
def test_so_does_a_bucket_that_has_reached_its_quota(lab, proxy, refusal):  # noqa: F811
    files = proxy.folder / "backups/one"
    lab.train(job := job_with(lab, URL, epochs=12, keep_epochs="all"))
    proxy.rule = lambda it: refusal if it.command == "PUT" and len(epochs_in(files)) > 12 else None
    lab.train(job.update(training={"epochs": 16, "keep_epochs": 2}))
    assert "epoch 16: good" in lab.stratum("verify", URL, "--backup").stdout


def fill(disks: Disks, disk, room: float = 0):
    (filler := disks.seen(disk) / "filler").unlink(missing_ok=True)
    filler.write_bytes(bytes(shutil.disk_usage(filler.parent).free - int(room)))


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_so_does_that_of_a_run_which_has_finished(lab):
    disk = (disks := Disks(lab)).new(16e6)
    lab.train(job := job_with(lab, disk / "backup", epochs=8, keep_epochs="all"))
    fill(disks, disk)
    lab.train(job.update(training={"epochs": 16}))
    said = lab.stratum("train", job.update(training={"keep_epochs": 2})).stderr
    assert "was not completed" not in said
    assert "epoch 16: good" in lab.stratum("verify", disk / "backup").stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_half_copies_keep_no_backup_full(lab):
    disk, model = (disks := Disks(lab)).new(32e6), {"num_layers": 8, "hidden_channels": 128}
    training = {"backup": str(disk / "backup"), "epochs": 2, "keep_epochs": 1, "eval_every": 0}
    job = lab.job(lab.dataset(graphs.messy()), model=model, training=training, **grid(1, 4))
    lab.train(job)
    [copy] = disks.seen(disk).glob("backup/*/epochs/000002-*")
    epoch_bytes = sum(it.stat().st_size for it in copy.iterdir())
    fill(disks, disk, 0.9 * epoch_bytes)
    assert "not completed" in lab.stratum("train", job.update(training={"epochs": 3})).stderr
    assert all((it / "manifest.json").exists() for it in copy.parent.iterdir())

    # As a command that was killed leaves it.
    fill(disks, disk, 1.4 * epoch_bytes)
    half = shutil.ignore_patterns("manifest.json")
    shutil.copytree(copy, copy.with_name("000003-00000000"), ignore=half)
    lab.train(job.update(training={"epochs": 4}))
    assert "epoch 4: good" in lab.stratum("verify", disk / "backup").stdout


def test_one_that_stays_full_is_sound_and_train_ends_with_a_warning(lab, proxy):  # noqa: F811
    lab.train(job := job_with(lab, URL, epochs=8, keep_epochs=4, eval_every=0))
    proxy.rule = lambda it: (403, "QuotaExceeded") if it.command == "PUT" else None
    said = lab.stratum("train", job.update(training={"epochs": 12, "keep_epochs": 3})).stderr
    assert "was not completed" in said and epochs_in(proxy.folder / "backups/one") == [0, 6, 7, 8]
    lab.stratum("verify", URL, "--backup")
