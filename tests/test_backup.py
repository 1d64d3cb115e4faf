"""`backup` brings a run back when every machine and its folder are lost, and never holds it up."""

import contextlib
import json
import shutil
import signal
from pathlib import Path

import numpy as np
import psutil
import pytest
import torch
from torch_geometric.nn import SAGEConv
from torch_geometric.utils import dropout_edge

import graphs
import stratum
from faults import Underway, status
from harness import Job, Lab, grid, wait_until
from sites import MANUAL
from test_from import successor
from test_passes import end, join
from test_supply import bucket  # noqa: F401

URL = "s3://graphs/backups/one"


def epochs_in(backup: Path) -> list[int]:
    manifests = backup.glob("run-*/epochs/*/manifest.json")
    return sorted(int(it.parent.name.partition("-")[0]) for it in manifests)


def job_with(lab: Lab, backup: Path | str, **training: object) -> Job:
    training = {"backup": str(backup), **training}
    return lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 2))


def status_once_known(lab: Lab, *place: object) -> dict:
    """Waits out the calls that fail because a busy machine answers too late."""

    def answer() -> dict:
        with contextlib.suppress(AssertionError):
            return status(lab, *place)
        return {}

    return wait_until("`status` to succeed", answer)


def server_of(lab: Lab) -> psutil.Process:
    [server] = [it for it in lab.processes() if it.name() == "versitygw"]
    return server


@pytest.mark.parametrize("kind", ["bucket", "folder"])
def test_train_export_and_predict_work_from_the_backup_alone(
    lab: Lab,
    bucket: Path,  # noqa: F811
    kind: str,
) -> None:
    files = bucket / "backups/one"
    place = [URL, "--backup"] if kind == "bucket" else [files]
    (stranger := files / "epochs/000001/notes.txt").parent.mkdir(parents=True)
    stranger.write_text("not the run's")
    job = job_with(lab, place[0], epochs=30, keep_epochs=2)
    run = lab.train(job)
    best, weights = status(lab, run)["best"]["epoch"], lab.export(run)
    assert epochs_in(files) == sorted({0, best, 29, 30}) and stranger.exists()
    lag = {"location": str(place[0]), "epoch": 30, "error": None, "epochs_behind": 0}
    assert status(lab, run)["backup"] == lag
    token = (run.folder / "credentials/token").read_bytes().strip()
    assert not any(token in it.read_bytes() for it in files.rglob("*") if it.is_file())
    lab.stratum("predict", run, "before.npy")
    shutil.rmtree(run.folder)

    asked = lab.stratum("status", *place, "--json", code=1)
    assert "ask the run's own folder" in asked.stderr and "--join" not in asked.stderr
    told = json.loads(asked.stdout)
    assert (told["state"], told["epoch"]) == ("finished", 30) and "30 or later" in told["doubt"]
    assert "30 or later" in lab.stratum("export", *place, "latest.safetensors", code=1).stderr
    np.testing.assert_equal(lab.export(*place, "--epoch=30"), weights)
    lab.stratum("predict", *place, "after.npy", "--epoch=30")
    assert (lab.folder / "after.npy").read_bytes() == (lab.folder / "before.npy").read_bytes()
    lab.stratum("verify", *place)

    job.update(training={"epochs": 40}, **grid(3, 1, machines=3))
    assert "--redo-lost-epochs" in lab.stratum("train", job, code=2).stderr
    assert not run.folder.exists()
    assert "from epoch 30" in lab.stratum("train", job, "--redo-lost-epochs").stderr
    assert run.history() == lab.reference(job).history()
    assert epochs_in(files) == sorted({0, status(lab, run)["best"]["epoch"], 39, 40})
    lab.stratum("verify", run)


def test_machines_keep_the_backup_with_no_train_and_new_ones_go_on_from_it(
    lab: Lab,
    bucket: Path,  # noqa: F811
) -> None:
    job = job_with(lab, URL).update(**grid(3, 1, machines=3, **MANUAL))
    underway = Underway(lab, job)
    agents = join(lab, job, underway.train, "abc")
    underway.save_more()
    underway.train.kill()
    goal = job.run.latest_epoch() + 50
    wait_until("the backup", lambda: (status(lab, job.run)["backup"]["epoch"] or 0) > goal)
    end(*agents)
    for name in [*"abc", job.run.folder]:
        shutil.rmtree(lab.folder / name)
    newest = epochs_in(bucket / "backups/one")[-1]

    underway = Underway(lab, job, "--redo-lost-epochs")
    join(lab, job, underway.train, "xyz")
    underway.wait_for("new epochs", lambda: job.run.latest_epoch() > newest)
    saves = job.run.events("epoch_saved")
    assert max(it["epoch"] for it in saves if set(it["machines"]) <= set("abc")) == newest
    underway.conclude()


def test_a_folder_that_outlives_its_machines_goes_back_to_a_backup_that_lags(lab: Lab) -> None:
    job = job_with(lab, files := lab.fresh("backup"), epochs=10)
    lab.train(job)
    old = shutil.copytree(files, lab.fresh("old"))
    lab.train(job.update(training={"epochs": 20}))
    shutil.rmtree(files)
    old.rename(files)
    shutil.rmtree(job.run.folder / "machines")
    job.update(training={"epochs": 25})
    assert "--redo-lost-epochs" in lab.start("train", job).finish(code=None)
    assert job.run.latest_epoch() == 20 and epochs_in(files)[-1] == 10
    lab.stratum("train", job, "--redo-lost-epochs")
    assert any("epoch 10" in it["reason"] for it in job.run.events("stalled"))
    assert job.run.history() == lab.reference(job).history()
    assert epochs_in(files)[-1] == 25


def test_a_bucket_that_hangs_holds_nothing_up_and_status_tells_the_lag(
    lab: Lab,
    bucket: Path,  # noqa: F811
) -> None:
    underway = Underway(lab, job_with(lab, URL))
    run, files = underway.run, bucket / "backups/one"
    underway.wait_for("a first copy", lambda: len(epochs_in(files)) > 1)
    server_of(lab).suspend()
    underway.save_more(50)
    lag = status(lab, run)["backup"]
    assert lag["epochs_behind"] >= 45 and lag["epoch"] in epochs_in(files)
    server_of(lab).resume()
    wait_until("it to catch up", lambda: status(lab, run)["backup"]["epoch"] > lag["epoch"] + 45)
    server_of(lab).suspend()
    underway.save_more()
    underway.train.send_signal(signal.SIGINT)
    assert "was not completed" in underway.train.finish(code=1)
    assert not run.events("stalled")
    assert "behind" in lab.stratum("status", run).stdout


def test_nothing_is_pruned_until_a_newer_epoch_is_there(lab: Lab) -> None:
    job = job_with(lab, files := lab.fresh("backup"), keep_epochs=1, eval_every=0)
    lab.train(job)
    [records] = files.glob("run-*/records")
    shutil.rmtree(records)
    records.write_text("in the way")
    assert "not completed" in lab.stratum("train", job.update(training={"epochs": 12})).stderr
    lag = status(lab, job.run)["backup"]
    assert epochs_in(files) == [0, 6] and lag["epochs_behind"] == 6 and lag["error"]
    records.unlink()
    lab.train(job)
    assert epochs_in(files) == [0, 12] and not status(lab, job.run)["backup"]["error"]


def test_another_run_never_writes_to_it(lab: Lab) -> None:
    first = job_with(lab, files := lab.fresh("backup"))
    lab.train(first)
    before = {it: it.read_bytes() for it in files.rglob("*") if it.is_file()}
    other = job_with(lab, files, seed=1, epochs=20)
    assert "name another `backup`" in lab.stratum("train", other, code=2).stderr
    assert "`training.seed`" in lab.stratum("train", other, "--redo-lost-epochs", code=2).stderr
    lab.train(other.update(training={"backup": None}))
    other.update(training={"backup": str(files), "epochs": 22})
    assert "belongs to another run" in lab.stratum("train", other, code=2).stderr
    assert {it: it.read_bytes() for it in files.rglob("*") if it.is_file()} == before
    for wrong in ("gs://bucket", "", f"{other.run.folder}/inside", other.path):
        other.update(training={"backup": str(wrong)})
        assert "`training.backup` must be" in lab.stratum("train", other, code=2).stderr


@pytest.mark.parametrize("bucket", ["with metadata"], indirect=True)
def test_python_goes_on_from_the_newest_good_copy_of_large_embeddings(
    lab: Lab,
    bucket: Path,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    for name, value in lab.environment.items():
        monkeypatch.setenv(name, value)
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=30000", "--edges=60000")
    model = stratum.GCNII(num_layers=2, hidden_channels=64, embeddings="learned")
    training, tables = stratum.Training(epochs=3, backup=URL), grid(2, 1)
    places = {"cluster": tables["cluster"], "pin": tables["plan"]}
    job = stratum.Job(dataset, lab.fresh("run"), model, training=training, **places)
    history = job.train(progress=False).history
    shutil.rmtree(job.run)
    shard = max(bucket.glob("backups/one/*/epochs/000003-*/*"), key=lambda it: it.stat().st_size)
    assert shard.stat().st_size > 8 << 20
    shard.write_bytes(shard.read_bytes()[:-4] + b"rot!")
    assert "epoch 3 is corrupt" in lab.start("verify", URL, "--backup").finish(code=None)
    again = job.train(progress=False, redo_lost_epochs=True).history
    assert [it.weights_sha256 for it in again] == [it.weights_sha256 for it in history]
    assert [a.seconds == b.seconds for a, b in zip(again, history, strict=True)] == [1, 1, 0]
    lab.stratum("verify", URL, "--backup")


def test_a_machine_does_not_call_a_current_backup_behind(lab: Lab) -> None:
    job = job_with(lab, lab.fresh("backup")).update(**grid(2, 1, machines=2, **MANUAL))
    underway = Underway(lab, job)
    join(lab, job, underway.train, "ab")
    underway.save_more()
    copied = wait_until("the backup", lambda: status_once_known(lab, job.run)["backup"]["epoch"])
    underway.save_more()
    agent = next(it for it in job.run.events("service_started") if it["role"] == "agent")
    told = status_once_known(lab, job.run.folder / "credentials", "--join", agent["address"])
    assert (told["backup"]["epochs_behind"] or 0) <= told["epoch"] - copied


def test_a_machine_does_not_call_a_finished_backup_behind(lab: Lab) -> None:
    job = job_with(lab, lab.fresh("backup")).update(**grid(2, 1, machines=2, **MANUAL))
    join(lab, job, train := lab.start("train", job), "ab")
    train.finish()
    assert status_once_known(lab, job.run)["backup"]["epochs_behind"] == 0
    agent = next(it for it in job.run.events("service_started") if it["role"] == "agent")
    told = status_once_known(lab, job.run.folder / "credentials", "--join", agent["address"])
    assert told["epoch"] and told["backup"]["epochs_behind"] in (0, None)


def test_the_lag_is_known_though_a_power_cut_has_emptied_the_word_of_it(lab: Lab) -> None:
    run = lab.train(job := job_with(lab, lab.fresh("backup")))
    assert status(lab, run)["backup"]["epochs_behind"] == 0
    (run.folder / "backup.json").write_bytes(b"")
    assert status(lab, run)["backup"]["epochs_behind"] == 0
    lab.train(job)
    assert status(lab, run)["backup"]["epochs_behind"] == 0


def test_a_restored_run_misses_only_the_epochs_that_its_backup_had(lab: Lab) -> None:
    job = job_with(lab, files := lab.fresh("backup"), keep_epochs="all", eval_every=0)
    lab.train(job)
    # A backup that lags skips epochs.
    for path in [job.run.folder, *files.glob("*/epochs/00000[245]-*")]:
        shutil.rmtree(path)
    for index in files.glob("*/index*"):
        index.unlink()
    assert "kept epochs: 2, 4 and 5" in lab.stratum("train", job, "--redo-lost-epochs").stderr
    lab.stratum("verify", job.run)
    lab.stratum("verify", lab.train(job.update(training={"epochs": 7})))
    for copy in list(job.run.folder.glob("**/epochs/000003")):
        shutil.rmtree(copy)
    assert "epoch 3 has 0" in lab.stratum("verify", job.run, code=1).stderr


def test_an_old_image_of_the_folder_neither_answers_nor_trains_beside_its_backup(lab: Lab) -> None:
    run = lab.train(job := job_with(lab, lab.fresh("backup")))
    image = shutil.copytree(run, lab.fresh("image"))
    saves = lab.train(job.update(training={"epochs": 9})).events("epoch_saved")
    assert status(lab, image)["epoch"] == 6
    twin = successor(lab, job, 9)
    run.folder.rename(twin.run)
    lab.train(twin)
    image.rename(run)
    assert status(lab, run)["epoch"] == 6
    shutil.rmtree(twin.run)
    for command in (["status", run], ["export", run, "out"], ["predict", run, "out.npy"]):
        assert "which has epoch 9" in lab.stratum(*command, code=1).stderr
    assert "--redo-lost-epochs" in lab.stratum("train", job, code=2).stderr
    lab.stratum("train", job, "--redo-lost-epochs")
    assert [it["seconds"] for it in run.events("epoch_saved")] == [it["seconds"] for it in saves]
    lab.stratum("verify", run)


def test_old_images_of_all_machines_neither_answer_nor_train_beside_the_backup(lab: Lab) -> None:
    job = job_with(lab, files := lab.fresh("backup")).update(**grid(3, 1, machines=3, **MANUAL))
    underway = Underway(lab, job)
    join(lab, job, underway.train, "abc")
    underway.save_more()
    lab.close()
    images = {name: shutil.copytree(lab.folder / name, lab.fresh(name)) for name in "abc"}
    agent = ["agent", "--join", underway.train.join_address()]
    agent += ["--credentials", job.run.folder / "credentials"]
    for name in images:
        lab.start(*agent, "--name", name, "--dir", name)
    goal = job.run.latest_epoch() + 30
    wait_until("the backup", lambda: max(epochs_in(files), default=0) > goal)
    lab.close()
    for name, image in images.items():
        shutil.rmtree(lab.folder / name)
        lab.start(*agent, "--name", name, "--dir", image.rename(lab.folder / name))

    told = lambda: lab.stratum("status", job.run, code=1).stderr  # noqa: E731
    wait_until("the advice", lambda: "--redo-lost-epochs" in told(), 60)
    newest = epochs_in(files)[-1]
    job.update(training={"epochs": newest + 2})
    assert f"from epoch {newest}" in lab.stratum("train", job, "--redo-lost-epochs").stderr
    assert job.run.history() == lab.reference(job).history()
    assert status(lab, job.run)["epoch"] == newest + 2


class DropsEdges(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.conv = SAGEConv(graphs.FEATURES, graphs.CLASSES)

    def forward(self, x: torch.Tensor, edge_index: torch.Tensor) -> torch.Tensor:
        return self.conv(x, dropout_edge(edge_index, 0.2, training=self.training)[0])


def test_a_module_is_restored_as_an_earlier_tracer_wrote_it(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    training = stratum.Training(epochs=2, backup=lab.fresh("backup"))
    job = stratum.Job(
        lab.dataset(graphs.directed()), lab.fresh("run"), DropsEdges(), training=training
    )
    with monkeypatch.context() as earlier:
        earlier.setattr(stratum.Run, "_trained_operations", lambda _: {"edition": 1})
        history = job.train(progress=False).history
    shutil.rmtree(job.run)
    again = job.train(progress=False, redo_lost_epochs=True).history
    assert [it.seconds for it in again] == [it.seconds for it in history]


def test_an_attaching_train_does_not_make_the_backup_look_behind(lab: Lab) -> None:
    job = job_with(lab, files := lab.fresh("backup")).update(**grid(3, 1, machines=3, **MANUAL))
    underway = Underway(lab, job)
    join(lab, job, underway.train, "abc")
    filed = job.run.folder / "backup.json"
    underway.wait_for("a copy", lambda: filed.exists() and json.loads(filed.read_text())["epoch"])
    underway.train.kill()
    underway.train.wait()
    goal = job.run.latest_epoch() + 10
    wait_until("the machines' copy", lambda: epochs_in(files)[-1] > goal)
    (train := lab.start("train", job)).join_address()
    while True:
        assert status_once_known(lab, job.run)["backup"]["epoch"] > goal
        if job.run.latest_epoch() > goal or train.poll() is not None:
            break
