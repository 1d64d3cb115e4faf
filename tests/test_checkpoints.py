"""Checkpoints that are larger than the processes that handle them, or have very many tensors."""

import shutil
import signal

import pytest

import graphs
from faults import Underway
from harness import grid, peaks_until_done
from sites import MANUAL


def test_no_process_holds_a_checkpoint_or_a_shard_and_new_machines_resume_from_it(lab):
    model = {"num_layers": 8, "hidden_channels": 1024}
    training = {"epochs": 1, "staleness": 7, "keep_epochs": 1}
    tables = grid(1, 2, **MANUAL, memory="1GB", cores=2)
    job = lab.job(lab.dataset(graphs.messy()), model=model, training=training, **tables)

    def train_on(*names: str) -> dict[str, int]:
        train = lab.start("train", job)
        place = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
        for name in names:
            own = ["--name", name, "--dir", lab.folder / "disks" / name]
            lab.start("agent", *place, *own, "--inherit", "--exit-when-done")
        peaks = peaks_until_done(lab, train)
        lab.close()
        shutil.rmtree(lab.folder / "disks")
        return peaks

    stages = [train_on("a", "b")]
    job.update(training={"epochs": 2})
    stages.append(train_on("a", "b"))
    stages.append(peaks_until_done(lab, lab.start("verify", job.run)))
    stages.append(peaks_until_done(lab, lab.start("export", job.run, "weights.safetensors")))

    least_shard = min(
        shard.stat().st_size for shard in job.run.folder.glob("kept/epochs/*/stage-*")
    )
    assert least_shard > 120e6
    for peaks in stages:
        peaks.pop("node", None)
        assert max(peaks.values(), default=0) < least_shard, peaks
    assert [epoch[:3] for epoch in job.run.history()] == [
        epoch[:3] for epoch in lab.reference(job).history()
    ]
    for large in lab.folder.glob("**/*.safetensors"):
        large.unlink()


def test_a_shard_may_name_any_number_of_tensors(lab):
    model = {"kind": "sage", "num_layers": 400, "hidden_channels": 2}
    training = {"epochs": 2, "staleness": 90, "eval_every": 0}
    job = lab.job(lab.dataset(graphs.messy()), model=model, training=training, **grid(2, 1))
    assert lab.reference(job).history() == lab.train(job).history()
    shard = next(job.run.folder.glob("machines/*/epochs/000002/stage-0.safetensors"))
    assert int.from_bytes(shard.read_bytes()[:8], "little") > 8 << 20
    assert len(lab.export(job.run)) > 1200


def weights_and_losses(run) -> list[tuple]:
    return [epoch[:3] for epoch in run.history()]


@pytest.mark.parametrize("staleness", [0, 2])
def test_save_every_saves_fewer_epochs_and_changes_none(lab, staleness):
    training = {"epochs": 33, "staleness": staleness, "eval_every": 10, "keep_epochs": 2}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 3))
    every_epoch = weights_and_losses(lab.reference(job))
    run = lab.train(job.update(training={"save_every": 4}))
    saved = [*range(4, 33, 4), 33]
    assert weights_and_losses(run) == [every_epoch[epoch - 1] for epoch in saved]
    assert [e["epoch"] for e in run.events("epoch_saved") if "val_loss" in e] == [12, 20, 32, 33]
    assert run.history() == lab.reference(job).history()

    best = run.events("finished")[0]["best_epoch"]
    assert {int(copy.name) for copy in run.folder.glob("machines/*/epochs/*")} == {0, best, 32, 33}
    lab.export(run, "--epoch", best)
    assert "save_every" in lab.stratum("export", run, "weights", "--epoch", 31, code=2).stderr
    lab.stratum("verify", run)


def test_save_every_outlasts_faults_and_may_change_between_starts(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"save_every": 7}, **grid(2, 2, machines=3))
    for save_every in (7, 1, 12):
        underway = Underway(lab, job.update(training={"save_every": save_every}))
        underway.save_more(20)
        underway.send(underway.pids("node")[:1], signal.SIGKILL)
        underway.save_more(60)
        underway.interrupt()
        shutil.rmtree(job.run.folder / "machines" / "m0")
    lab.train(job.update(training={"epochs": job.run.latest_epoch() + 30}))
    lab.stratum("verify", job.run)
    every_epoch = weights_and_losses(lab.reference(job.update(training={"save_every": 1})))
    saved = weights_and_losses(job.run)
    assert saved == [epoch for epoch in every_epoch if epoch in saved]


def test_lost_epochs_are_redone_whichever_the_job_saves_now(lab):
    training = {"epochs": 23, "save_every": 10, "keep_epochs": "all"}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1))
    lab.train(job)
    for copy in job.run.folder.glob("machines/*/epochs/0000[12]?"):
        shutil.rmtree(copy)
    job.update(training={"epochs": 30, "save_every": 2})
    lab.stratum("train", job, "--redo-lost-epochs")
    assert [epoch[0] for epoch in job.run.history()] == [10, 20, 23, 24, 26, 28, 30]
    assert job.run.history()[-1] == lab.reference(job).history()[-1]


def test_patience_ends_a_run_on_a_saved_epoch(lab):
    training = {"epochs": 2000, "save_every": 6, "eval_every": 4, "patience": 10}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1))
    (finished,) = lab.train(job).events("finished")
    assert finished["epoch"] == finished["best_epoch"] + 12
    assert job.run.history() == lab.reference(job).history()
