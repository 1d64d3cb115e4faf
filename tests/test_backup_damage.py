"""Damage to a backup costs at most one epoch, is told, and is mended while the run has it."""

import json
import os
import shutil
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from faults import status
from harness import Job, Lab, Run
from test_backup import URL, epochs_in, job_with
from test_from import successor
from test_recompute import forge
from test_supply import bucket  # noqa: F401


def flip(path: Path) -> None:
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def in_its_place(make: Callable[[Path], object]) -> Callable[[Path], None]:
    def harm(path: Path) -> None:
        path.unlink()
        make(path)

    return harm


HARMS = {
    "flipped": flip,
    "emptied": in_its_place(Path.touch),
    "removed": Path.unlink,
    "unreadable": in_its_place(lambda path: path.symlink_to(path.name)),
    "a pipe": in_its_place(os.mkfifo),
}


def code_of(lab: Lab, *arguments: object) -> int:
    (command := lab.start(*arguments)).finish(None)
    return command.returncode


def trained(lab: Lab, **training: object) -> tuple[Job, Path]:
    job = job_with(lab, backup := lab.fresh("backup"), **training)
    lab.train(job)
    return job, backup


def shard_of(backup: Path, epoch: int) -> Path:
    return min(backup.glob(f"run-*/epochs/{epoch:06}-*/*.safetensors"))


@pytest.mark.parametrize("harm", HARMS)
def test_no_file_takes_more_than_its_own_epoch_with_it(lab: Lab, harm: str) -> None:
    job, backup = trained(lab, keep_epochs=2)
    sound = shutil.copytree(backup, lab.fresh("sound"))
    weights = {epoch: lab.export(job.run, "--epoch", epoch) for epoch in (5, 6)}
    files = sorted(it for it in backup.rglob("*") if it.is_file())
    for file in files:
        HARMS[harm](file)
        own = int(file.parent.name[:6]) if file.parent.parent.name == "epochs" else None
        left = 5 if own == 6 else 6
        np.testing.assert_equal(lab.export(Run(backup), "--epoch", left), weights[left])
        assert code_of(lab, "verify", backup) == (own is not None or harm != "removed"), file
        lag = status(lab, job.run)["backup"]
        assert lag["epoch"] == left and (lag["error"] or own != 6), file
        shutil.rmtree(backup)
        shutil.copytree(sound, backup)

    for file in files:
        if file.name not in ("stratum-backup.json", "run.json", "index.json", "000000.json"):
            HARMS[harm](file)
    lab.train(job)
    lab.stratum("verify", backup)
    assert sorted(it for it in backup.rglob("*") if it.is_file()) == files


def test_no_empty_object_keeps_a_run_from_its_bucket(lab: Lab, bucket: Path) -> None:  # noqa: F811
    job = job_with(lab, "s3://misspelt/one")
    assert "NoSuchBucket" in lab.stratum("train", job, code=2).stderr
    job.update(training={"backup": URL})
    lab.stratum("train", job, code=2, env={"AWS_SECRET_ACCESS_KEY": "guess"})
    assert not job.run.folder.exists()

    history, backup = lab.train(job).history(), bucket / "backups/one"
    for file in [it for it in backup.rglob("*") if it.is_file()]:
        sound, epoch = file.read_bytes(), 5 if file.parent.name.startswith("000006") else 6
        file.write_bytes(b"")
        lab.stratum("export", "--backup", URL, "out", "--epoch", epoch)
        assert "errors of reading" not in lab.stratum("verify", "--backup", URL, code=1).stderr
        file.write_bytes(sound)
    shutil.rmtree(job.run)
    shard_of(backup, 6).write_bytes(b"")
    assert "from epoch 5" in lab.stratum("train", job, "--redo-lost-epochs").stderr
    assert job.run.history() == history


def test_a_restore_passes_over_a_damaged_epoch_and_never_an_unreadable_one(lab: Lab) -> None:
    job, backup = trained(lab)
    history, manifest = job.run.history(), shard_of(backup, 6).with_name("manifest.json")
    shutil.rmtree(job.run)
    for pattern in ("stratum-backup.json", "*/run.json", "*/records/000000.json"):
        flip(*backup.glob(pattern))
    HARMS["unreadable"](manifest)
    assert str(manifest) in lab.stratum("train", job, "--redo-lost-epochs", code=1).stderr
    manifest.unlink()
    assert "from epoch 5" in lab.stratum("train", job, "--redo-lost-epochs").stderr
    assert job.run.history() == history
    lab.stratum("verify", backup)


def test_a_backup_that_has_lost_all_but_its_epochs_is_not_current_until_mended(lab: Lab) -> None:
    job, backup = trained(lab)
    for file in [*backup.glob("*.json"), *backup.glob("*/*.json"), *backup.glob("*/records/*")]:
        file.unlink()
    lag = status(lab, job.run)["backup"]
    assert (lag["epoch"], lag["epochs_behind"]) == (None, 6) and "run.json" in lag["error"]
    lab.train(job)
    lab.stratum("verify", backup)


def test_the_best_epoch_comes_before_the_latest_and_the_old_best_stays_till_then(lab: Lab) -> None:
    job, backup = trained(lab, epochs=1, eval_every=1, keep_epochs=1)
    lab.train(job.update(training={"backup": str(other := lab.fresh("other")), "epochs": 40}))
    lab.train(job.update(training={"epochs": 44, "eval_every": 0}))
    best = status(lab, job.run)["best"]["epoch"]
    assert 1 < best < 44
    job.update(training={"backup": str(backup)})

    (obstacle := shard_of(backup, 1).parent.with_name(shard_of(other, best).parent.name)).mkdir()
    (obstacle / "stage-0.safetensors").mkdir()
    assert f"cannot copy epoch {best}" in lab.stratum("train", job).stderr
    assert epochs_in(backup) == [0, 1]

    shutil.rmtree(obstacle)
    for copy in list(job.run.folder.glob(f"**/epochs/{best:06}")):
        shutil.rmtree(copy)
    assert f"cannot copy epoch {best}" in lab.stratum("train", job).stderr
    assert epochs_in(backup) == [0, 1, 44]
    assert f"epoch {best} is missing" in lab.stratum("verify", backup, code=1).stderr
    shutil.rmtree(job.run)
    assert f"best epoch, {best}, is lost" in lab.stratum("train", job, "--redo-lost-epochs").stderr


def test_a_run_that_goes_back_leaves_one_history(lab: Lab) -> None:
    job, backup = trained(lab, epochs=20, save_every=5, eval_every=0, keep_epochs="all")
    for epoch in (15, 20):
        flip(shard_of(backup, epoch))
    histories = []
    for _ in range(2):
        shutil.rmtree(job.run)
        job.update(training={"epochs": 24, "save_every": 3})
        lab.stratum("train", job, "--redo-lost-epochs")
        histories.append([it[0] for it in job.run.history()])
    assert histories == [[5, 10, 12, 15, 18, 21, 24]] * 2
    lab.stratum("verify", backup)


def test_the_mark_of_a_wrong_epoch_reaches_it(lab: Lab) -> None:
    job, backup = trained(lab)
    forge(job, lr=0.0100001)
    shutil.rmtree(backup)
    lab.train(job)
    unmarked = shutil.copytree(backup, lab.fresh("unmarked"))
    for command in (["verify", job.run, "--recompute", 5], ["train", job]):
        shutil.rmtree(backup)
        shutil.copytree(unmarked, backup)
        lab.stratum(*command, code=1)
        assert "DIFFERS" in lab.stratum("export", backup, "out", "--epoch", 6, code=1).stderr
    assert "DIFFERS" in lab.stratum("verify", backup, code=1).stderr
    shutil.rmtree(job.run)
    assert "DIFFERS" in lab.stratum("train", job, "--redo-lost-epochs", code=1).stderr


def test_an_epoch_that_is_being_pruned_is_no_damage(lab: Lab) -> None:
    job, backup = trained(lab, eval_every=0)
    copy = shard_of(backup, 4).parent
    manifest = (copy / "manifest.json").read_bytes()
    lab.train(job.update(training={"epochs": 9}))
    copy.mkdir()
    (copy / "manifest.json").write_bytes(manifest)
    lab.stratum("verify", backup)


def test_a_backup_does_not_call_its_run_stalled(lab: Lab) -> None:
    train = lab.start("train", job_with(lab, backup := lab.fresh("backup"), epochs=1_000_000))
    train.wait_for("a first copy", lambda: list(backup.glob("*/index.json")))
    assert json.loads(lab.stratum("status", backup, "--json", code=1).stdout)["state"] == "unknown"


def test_from_takes_the_newest_epoch_that_is_not_known_to_be_bad(lab: Lab) -> None:
    job, backup = trained(lab)
    flip(shard_of(backup, 6))
    new, aside = successor(lab, job, 6, training={"backup": None}), lab.fresh("shard")
    shutil.copy(shard := shard_of(backup, 5), aside)
    HARMS["unreadable"](shard)
    assert "epoch 5 cannot be" in lab.stratum("train", new, "--from", backup, code=1).stderr

    aside.replace(shard)
    said = lab.stratum("train", new, "--from", backup).stderr
    assert "no good copy of epoch 6" in said and "after epoch 5" in said
    assert new.run.history() == job.run.history()


def test_a_backup_with_only_older_inherited_epochs_does_not_pass_for_usable(lab: Lab) -> None:
    old, _ = trained(lab)
    job = successor(lab, old, 8, training={"backup": "second", "eval_every": 0, "keep_epochs": 1})
    lab.stratum("train", job, "--from", old.run)
    _, best, newest = epochs_in(backup := lab.folder / "second")
    assert best < 6 < newest
    flip(shard := shard_of(backup, newest))
    lag = status(lab, job.run)["backup"]
    assert (lag["epoch"], lag["epochs_behind"]) == (None, newest) and "corrupt" in lag["error"]

    # As it was before the first upload of a later epoch had ended.
    shutil.rmtree(shard.parent)
    for index in backup.glob("run-*/index*.json"):
        index.unlink()
    assert "cannot be restored" in lab.stratum("verify", backup, code=1).stderr
    third = successor(lab, job, training={"backup": None})
    assert f"after epoch {best}" in lab.stratum("train", third, "--from", backup).stderr


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it has each record twice")
def test_it_grows_by_at_most_a_kilobyte_an_epoch(lab: Lab) -> None:
    job = job_with(lab, backup := lab.fresh("backup")).update(model={"num_layers": 8})
    sizes = []
    for epochs in (10, 60):
        lab.train(job.update(training={"epochs": epochs}))
        sizes.append(sum(page.stat().st_size for page in backup.glob("*/records/*")))
    if sizes[1] - sizes[0] > 50 * 1024:
        pytest.fail(f"its records have grown from {sizes[0]} bytes to {sizes[1]}")
