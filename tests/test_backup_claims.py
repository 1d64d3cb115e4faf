"""A run and its backup know each other, whichever folder, host or command reaches them."""

import json
import os
import shutil

import pytest

import graphs
from faults import Underway, status
from harness import Job, Lab, Run, grid, held_port, wait_until
from test_backup import URL, epochs_in, job_with, status_once_known
from test_from import successor
from test_passes import end, job_by_hand, join
from test_recompute import forge
from test_supply import bucket  # noqa: F401


def test_a_restore_gives_up_no_epoch_that_the_machines_still_have(lab: Lab) -> None:
    with held_port() as address:
        job = job_by_hand(lab, keep_epochs="all", backup="backup", eval_every=0)
        join(lab, job, train := lab.start("train", job.update(cluster={"listen": address})), "ab")
        train.finish()
        # As if the backup had been too slow for epoch 3, and the folder had never collected it.
        for copy in [*lab.folder.glob("backup/*/epochs/000003-*"), job.run.folder / "kept"]:
            shutil.rmtree(copy)
        for index in lab.folder.glob("backup/*/index*.json"):
            index.unlink()
        lab.stratum("train", job, "--redo-lost-epochs")
    for copy in list(lab.folder.glob("**/epochs/000003")):
        shutil.rmtree(copy)
    assert "epoch 3 has 0 of" in lab.stratum("verify", job.run, code=1).stderr


def test_a_refused_attach_leaves_the_claim_of_a_run_in_its_first_epoch(lab: Lab) -> None:
    with held_port() as address:
        job = job_by_hand(lab, backup="backup", epochs=10**9, save_every=10**9, eval_every=0)
        join(lab, job, train := lab.start("train", job.update(cluster={"listen": address})), "ab")
        train.wait_for("the nodes", lambda: job.run.events("node_started"))
        train.kill()
        train.wait()
        claim = json.loads((owner := lab.folder / "backup/stratum-backup.json").read_text())
        lost = job.run.folder.rename(lab.fresh("lost"))
        shutil.copytree(lost / "credentials", job.run.folder / "credentials")
        lab.stratum("train", job.update(cluster={"memory": "1MB"}), code=3)
        lab.stratum("train", job, "--gone=nobody", code=2)
    assert json.loads(owner.read_text()) == claim


def test_the_mark_of_a_wrong_epoch_follows_a_project_that_has_moved(lab: Lab) -> None:
    (project := lab.fresh("paper")).mkdir()
    tables = lab.job(lab.dataset(graphs.messy()), **grid(2, 1)).tables | {"run": "runs/a"}
    job = Job(project / "job.toml", tables).update(training={"backup": "backups/a"})
    lab.train(job)
    forge(job, lr=0.0100001)
    moved = project.rename(lab.fresh("moved"))
    lag = status(lab, moved / "runs/a")["backup"]
    lab.stratum("verify", moved / "runs/a", "--recompute", 5, code=1)
    refusal = lab.stratum("export", moved / "backups/a", "w.safetensors", "--epoch=6", code=1)
    assert "epoch 5 DIFFERS" in refusal.stderr and not project.exists()
    assert (lag["location"], lag["epoch"], lag["error"]) == (str(moved / "backups/a"), 6, None)


def test_a_host_that_only_joins_learns_the_lag_from_an_attached_train(lab: Lab, bucket) -> None:  # noqa: F811
    lab.environment["XDG_STATE_HOME"] = str(lab.fresh("state"))
    underway = Underway(lab, job := job_by_hand(lab, backup=URL))
    join(lab, job, underway.train, "ab")
    underway.save_more()
    credentials = shutil.copytree(job.run.folder / "credentials", lab.fresh("credentials"))
    lab.environment["XDG_STATE_HOME"] = str(lab.fresh("state"))
    place = [credentials, "--join", job.run.address_of("agent", "a")]
    wait_until("the lag", lambda: status_once_known(lab, *place)["backup"]["epoch"], 60)


def test_a_folder_gives_no_latest_epoch_once_another_has_gone_on_with_its_run(lab: Lab) -> None:
    with held_port() as address:
        job = job_by_hand(lab, backup="backup").update(cluster={"listen": address})
        agents = join(lab, job, train := lab.start("train", job), "ab")
        train.finish()
        copy, later = shutil.copytree(job.run, lab.fresh("copy")), successor(lab, job, 9)
        lab.train(job.update(training={"epochs": 7}))
        shutil.copytree(job.run.folder / "credentials", later.run.folder / "credentials")
        end(*agents)
        assert status(lab, copy)["epoch"] == 6
        agents = join(lab, later, train := lab.start("train", later), "ab")
        train.finish()
        end(*agents)
    assert "older than its backup" in lab.stratum("export", job.run, "weights", code=1).stderr


UNTOLD = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing can tell it")


@pytest.mark.parametrize("home", ["same", pytest.param("other", marks=UNTOLD)])
def test_nor_does_it_with_no_backup(lab: Lab, home: str) -> None:
    lab.environment["XDG_STATE_HOME"] = str(lab.folder / "same")
    with held_port() as address:
        job = job_by_hand(lab).update(cluster={"listen": address})
        agents = join(lab, job, train := lab.start("train", job), "ab")
        train.finish()
        copy, later = shutil.copytree(job.run, lab.fresh("copy")), successor(lab, job, 9)
        shutil.copytree(job.run.folder / "credentials", later.run.folder / "credentials")
        lab.stratum("train", later, env={"XDG_STATE_HOME": str(lab.folder / home)})
        end(*agents)
    assert [status(lab, it)["epoch"] for it in (later.run, copy)] == [9, 6]
    lab.stratum("export", job.run, "weights", "--epoch", 6)
    said = (export := lab.start("export", job.run, "latest")).finish(code=None)
    if export.returncode == 0:
        pytest.fail("the first folder gives epoch 6 as the latest")
    assert f"gone on from {later.run.folder}" in said


ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="naming a host needs root")


@pytest.mark.parametrize("host", ["same", pytest.param("other", marks=ROOT)])
def test_predict_leaves_the_backup_to_the_folder_that_has_gone_on(lab: Lab, host: str) -> None:
    with held_port() as address:
        job = job_by_hand(lab, backup="backup").update(cluster={"listen": address})
        first = Underway(lab, job)
        join(lab, job, first.train, "ab")
        first.save_more()
        first.train.kill()
        first.train.wait()
        later = successor(lab, job)
        shutil.copytree(job.run.folder / "credentials", later.run.folder / "credentials")
        second = Underway(lab, later)
        owner = lab.folder / "backup/stratum-backup.json"
        second.wait_for("its claim", lambda: str(later.run.folder) in owner.read_text())
        second.save_more()
        second.interrupt()
        assert later.run.events("stopped")
        if host == "same":
            lab.stratum("predict", job.run, "scores.npy")
        else:
            there = ["unshare", "--uts", "sh", "-c", 'hostname other && exec "$@"', "-"]
            unseen = later.run.folder.rename(lab.fresh("unseen"))
            lab.run(*there, lab.binary, "predict", job.run, "scores.npy")
            unseen.rename(later.run)
        assert str(later.run.folder) in owner.read_text()
        Underway(lab, later).save_more()


def test_an_old_image_of_the_folder_is_held_to_the_backups_mark(lab: Lab) -> None:
    lab.train(job := job_with(lab, backup := lab.fresh("backup"), keep_epochs=2))
    forge(job, lr=0.0100001)
    image = shutil.copytree(job.run, lab.fresh("image"))
    lab.stratum("verify", job.run, "--recompute", 6, code=1)
    shutil.rmtree(job.run)
    image.rename(job.run)
    assert "marks epoch 6 as wrong" in lab.stratum("export", job.run, "out", code=1).stderr
    assert "DIFFERS" in lab.stratum("export", job.run, "out", "--epoch=6", code=1).stderr
    job.update(training={"epochs": 9})
    assert "marks epoch 6 as wrong" in lab.stratum("train", job, code=2).stderr
    assert "DIFFERS" in lab.stratum("train", job, "--redo-lost-epochs", code=1).stderr
    assert epochs_in(backup)[-2:] == [5, 6]
    heir = successor(lab, job, 6, training={"backup": None})
    assert "after epoch 5" in lab.stratum("train", heir, "--from", job.run).stderr


def test_an_image_from_before_a_restore_is_older_than_the_backup_too(lab: Lab) -> None:
    lab.train(job := job_with(lab, lab.fresh("backup")))
    image = job.run.folder.rename(lab.fresh("image"))
    lab.stratum("train", job.update(training={"epochs": 8}), "--redo-lost-epochs")
    shutil.rmtree(job.run)
    image.rename(job.run)
    assert "which has epoch 8" in lab.stratum("export", job.run, "out", code=1).stderr
    lab.stratum("train", job, "--redo-lost-epochs")
    assert status_once_known(lab, job.run)["epoch"] == 8


@pytest.mark.parametrize("harmed", ["stage-0.safetensors", "manifest.json"])
def test_a_restore_gives_up_an_older_epoch_that_is_damaged(lab: Lab, harmed: str) -> None:
    lab.train(job := job_with(lab, backup := lab.fresh("backup"), keep_epochs="all", eval_every=0))
    shutil.rmtree(job.run)
    (copy,) = backup.glob("*/epochs/000003-*")
    (copy / harmed).write_text("rot")
    said = lab.stratum("train", job, "--redo-lost-epochs").stderr
    assert "epoch 3 is damaged" in said and "never had" not in said
    assert "warning" not in lab.stratum("train", job.update(training={"epochs": 8})).stderr
    for place in (job.run, backup):
        lab.stratum("verify", place)
    assert (copy / "stage-0.safetensors").exists()
    # Any other loss still counts.
    for lost in list(lab.folder.glob("**/epochs/000004*")):
        shutil.rmtree(lost)
    for place in (job.run, backup):
        assert "epoch 4 " in lab.stratum("verify", place, code=1).stderr


@ROOT
def test_a_mark_from_a_copy_on_another_host_leaves_the_backup_to_the_original(lab: Lab) -> None:
    lab.train(job := job_with(lab, backup := lab.fresh("backup")))
    shutil.copytree(job.run.folder.rename(lab.fresh("unseen")), job.run)
    forge(job, lr=0.0100001)
    claim = (owner := backup / "stratum-backup.json").read_text()
    there = ["unshare", "--uts", "sh", "-c", 'hostname other && exec "$@"', "-"]
    lab.run(*there, lab.binary, "verify", job.run, "--recompute", 6, code=1)
    assert owner.read_text() == claim
    assert "epoch 6 DIFFERS" in lab.stratum("export", backup, "out", "--epoch=6", code=1).stderr


def export_from_volumes(lab: Lab, run: Run, other: Run, code: int) -> str:
    """Puts each folder on a new file system, whose root has the same inode."""
    volumes = "for it in $1 $2; do cp -a $it $it.0; mount -t tmpfs x $it; cp -a $it.0/. $it; done"
    apart = ["unshare", "--mount", "sh", "-ec", f"{volumes}; $0 export $1 latest", lab.binary]
    return lab.run(*apart, run, other, code=code).stderr


@ROOT
def test_a_folder_is_not_taken_for_a_later_one_with_its_inode(lab: Lab) -> None:
    lab.environment["XDG_STATE_HOME"] = str(lab.fresh("state"))
    with held_port() as address:
        job = job_by_hand(lab).update(cluster={"listen": address})
        agents = join(lab, job, train := lab.start("train", job), "ab")
        train.finish()
        later = successor(lab, job, 9)
        shutil.copytree(job.run.folder / "credentials", later.run.folder / "credentials")
        lab.stratum("train", later)
        end(*agents)
    assert f"gone on from {later.run.folder}" in export_from_volumes(lab, job.run, later.run, 1)


@ROOT
def test_a_snapshot_is_a_run_of_its_own_like_any_copy(lab: Lab) -> None:
    lab.train(job := job_with(lab, lab.fresh("backup")))
    snapshot = Run(shutil.copytree(job.run, lab.fresh("snapshot")))
    lab.train(job.update(training={"epochs": 8}))
    assert "wrote epoch 6" in export_from_volumes(lab, snapshot, job.run, 0)


@pytest.mark.parametrize("host", ["same", pytest.param("other", marks=ROOT)])
def test_a_copy_of_a_folder_that_was_training_takes_no_backup(lab: Lab, host: str) -> None:
    underway = Underway(lab, job := job_by_hand(lab, backup="backup"))
    agents = join(lab, job, underway.train, "ab")
    underway.train.wait_for("the backup", lambda: any(epochs_in(lab.folder / "backup")))
    underway.train.kill()
    underway.train.wait()
    end(*agents)
    copy = successor(lab, job)
    shutil.copytree(job.run, copy.run, ignore=shutil.ignore_patterns("credentials"))
    claim = (owner := lab.folder / "backup/stratum-backup.json").read_text()
    there = []
    if host == "other":
        there = ["unshare", "--uts", "sh", "-c", 'hostname other && exec "$@"', "-"]
        job.run.folder.rename(lab.fresh("unseen"))
    said = lab.run(*there, lab.binary, "train", copy, code=2).stderr
    assert "a copy of the run" in said and owner.read_text() == claim


AT_HOME = {"launcher": "local", "listen": None}


def restore_on_machines(lab: Lab, without: int) -> tuple[Job, str]:
    """The run keeps all, its backup never had that epoch, and its machines then end."""
    job = job_by_hand(lab, keep_epochs="all", backup="backup", eval_every=0)
    lab.train(Job(lab.fresh("job", ".toml"), dict(job.tables)).update(cluster=AT_HOME))
    for lost in [*lab.folder.glob(f"backup/*/epochs/{without:06}-*"), job.run.folder]:
        shutil.rmtree(lost)
    for index in lab.folder.glob("backup/*/index*.json"):
        index.unlink()
    train = lab.start("train", job.update(training={"epochs": 12}), "--redo-lost-epochs")
    agents = join(lab, job, train, "ab")
    said = train.finish()
    end(*agents)
    return job, said


def test_nothing_waits_for_an_epoch_that_a_restore_has_given_up(lab: Lab) -> None:
    job, said = restore_on_machines(lab, without=3)
    assert "no machine that answers has a copy" not in said
    heir = successor(lab, job, 13, cluster=AT_HOME, training={"backup": None})
    assert "lacks epoch 3" in lab.stratum("train", heir, "--from", job.run).stderr
    lab.train(job.update(cluster=AT_HOME))


def test_a_restore_on_machines_with_other_names_makes_epoch_0_again(lab: Lab) -> None:
    job, _ = restore_on_machines(lab, without=0)
    lab.export(job.run, "--epoch", 0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing notes the loss")
def test_a_backup_that_has_all_that_its_run_has_left_passes_or_is_warned_of(lab: Lab) -> None:
    training = {"keep_epochs": "all", "eval_every": 0}
    lab.train(job := lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1)))
    for copy in list(job.run.folder.glob("**/epochs/000003")):
        shutil.rmtree(copy)
    job.update(training={"epochs": 9, "backup": str(backup := lab.fresh("backup"))})
    said = lab.stratum("train", job).stderr
    assert set(epochs_in(backup)) >= {1, 2, *range(4, 10)}
    found = (verify := lab.start("verify", backup)).finish(None)
    if "lacks kept epoch 3" in found and "the backup" not in said:
        pytest.fail("`verify` asks for a `train` that has ended with no word of it")
    assert verify.returncode == 0 or "the backup" in said, found


def test_verify_misses_no_epoch_that_a_lower_keep_epochs_has_let_go(lab: Lab) -> None:
    lab.train(job := job_with(lab, lab.fresh("backup"), keep_epochs="all", eval_every=0))
    shutil.rmtree(job.run)
    job.update(training={"keep_epochs": 2, "epochs": 10**9, "save_every": 10**9})
    train = lab.start("train", job, "--redo-lost-epochs")
    train.wait_for("the nodes", lambda: job.run.events("node_started"))
    copies = [job.run.folder / f"machines/{it}/epochs" for it in ("m0", "m1")]
    wait_until("`verify` to pass", lambda: lab.start("verify", job.run).wait() == 0, 60)
    assert not any((it / "000003").exists() for it in copies)


def test_verify_misses_one_that_a_finished_run_has_lost(lab: Lab) -> None:
    """It saves no next epoch, so it keeps what it did."""
    training = {"keep_epochs": "all", "eval_every": 0}
    lab.train(job := lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1)))
    lab.stratum("verify", lab.train(job.update(training={"keep_epochs": 2})))
    for copy in list(job.run.folder.glob("machines/*/epochs/000003")):
        shutil.rmtree(copy)
    assert "epoch 3 has 0 of the 2" in lab.stratum("verify", job.run, code=1).stderr
