"""`--from`: a new run goes on from another, under other settings."""

import shutil
import time

import pytest

import graphs
from faults import status
from harness import Job, Run, grid
from test_passes import job_by_hand, join

LOWER = {"lr": 0.003, "schedule": {"kind": "exponential", "gamma": 0.9}}


def successor(lab, old: Job, epochs: int = 10, **changes) -> Job:
    new = Job(lab.fresh("job", ".toml"), old.tables | {"run": lab.fresh("run").name})
    return new.update(training={"epochs": epochs}).update(**changes)


def reference_from(lab, job: Job, old: Job) -> Run:
    lab.stratum("reference", job, "--run", run := Run(lab.fresh("reference")), "--from", old.run)
    return run


def take_over_and_stop(lab, new: Job, old: Job) -> None:
    """Leaves what a command does that is killed as soon as it has the epochs."""
    lab.stratum("train", new, "--from", old.run)
    for name in ("assignment.json", ".assignment.json.spare", "events.jsonl"):
        (new.run.folder / name).unlink()
    shutil.rmtree(new.run.folder / "machines")


def contents(run: Run) -> dict:
    return {path: path.read_bytes() for path in run.folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    "tables",
    [
        {"training": {"staleness": 2, "batches_per_epoch": 3}},
        {"model": {"embeddings": "learned"}, "training": {"save_every": 2}},
    ],
    ids=["versions in flight", "embeddings"],
)
def test_all_of_the_state_carries_over(lab, tables):
    old = lab.job(lab.dataset(graphs.messy()), **tables, **grid(2, 2))
    before = contents(lab.train(old))
    same, lower = successor(lab, old, **grid(3, 1)), successor(lab, old, optimizer=LOWER)
    for new in (same, lower):
        assert "after epoch 6" in lab.stratum("train", new, "--from", old.run).stderr
        assert new.run.history() == reference_from(lab, new, old).history()
        lab.stratum("verify", new.run)
    hashes = lambda run: [saved[:2] for saved in run.history()]  # noqa: E731
    assert hashes(same.run) == hashes(lab.reference(successor(lab, old))) != hashes(lower.run)
    assert lower.run.history()[: len(old.run.history())] == old.run.history()
    assert contents(old.run) == before


@pytest.mark.parametrize("precisions", [("int8", "float32"), ("float32", "int8")])
def test_inherited_epochs_are_never_trained_again(lab, precisions):
    training = {"precision": precisions[0], "keep_epochs": "all"}
    old = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1))
    lab.train(old)
    new = successor(lab, old, 6, training={"precision": precisions[1]}, optimizer=LOWER)
    take_over_and_stop(lab, new, old)
    lab.train(new.update(training={"recompute_every": 2}))
    assert not status(lab, new.run).get("reason")
    lab.train(old.update(training={"epochs": 7}))
    lab.stratum("train", new.update(training={"epochs": 8}), "--from", old.run)
    assert [(it["epoch"], it["same"]) for it in new.run.events("recomputed")] == [(8, True)]
    assert "taken over" in lab.stratum("verify", new.run, "--recompute", 6, code=2).stderr
    lab.stratum("verify", new.run, "--recompute", 7)
    assert new.run.history() == reference_from(lab, new, old).history()

    for epoch in (6, 7, 8):
        for copy in list(new.run.folder.glob(f"**/epochs/{epoch:06}")):
            shutil.rmtree(copy)
    new.update(training={"epochs": 9})
    assert "cannot redo" in lab.stratum("train", new, "--redo-lost-epochs", code=1).stderr


def test_epochs_that_were_taken_over_belong_to_the_job_that_took_them(lab):
    old = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    lab.train(old)
    new = successor(lab, old, 8, optimizer={"lr": 0.003})
    take_over_and_stop(lab, new, old)
    new.update(optimizer={"lr": 0.02})
    assert "`optimizer.lr`" in lab.stratum("train", new, code=2).stderr


def test_what_cannot_carry_over_is_refused_by_name(lab):
    old = lab.job(lab.dataset(graphs.messy()))
    lab.train(old)
    for name, changes in {
        "`dataset`": {"dataset": str(lab.dataset(graphs.messy() | {"x": 2 * graphs.messy()["x"]}))},
        "`model.hidden_channels`": {"model": {"hidden_channels": 9}},
        "`optimizer.kind`": {"optimizer": {"kind": "sgd"}},
        "amsgrad": {"optimizer": {"amsgrad": True}},
        "`training.staleness`": {"training": {"staleness": 1}},
        "`training.batches_per_epoch`": {"training": {"batches_per_epoch": 7}},
    }.items():
        new = successor(lab, old, **changes)
        assert name in lab.stratum("train", new, "--from", old.run, code=2).stderr
        assert not new.run.folder.exists()
    assert "has begun already" in lab.stratum("train", old, "--from", old.run, code=2).stderr
    missing = lab.fresh("nothing")
    assert "holds no run" in lab.stratum("train", new, "--from", missing, code=2).stderr


def test_an_older_epoch_that_a_backup_has_lost_is_left_out_and_never_missed(lab):
    training = {"keep_epochs": "all", "eval_every": 0, "backup": "backup"}
    lab.train(old := lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1)))
    shutil.rmtree(*lab.folder.glob("backup/*/epochs/000003-*"))
    new = successor(lab, old, 7, training={"backup": None})
    assert "lacks epoch 3" in lab.stratum("train", new, "--from", "backup").stderr
    assert "epoch 2: good" in lab.stratum("verify", new.run).stdout
    for copy in list(new.run.folder.glob("**/epochs/000002")):
        shutil.rmtree(copy)
    assert "epoch 2 has 0" in lab.stratum("verify", new.run, code=1).stderr


@pytest.mark.parametrize("lost", [0, 2], ids=["epoch 0", "the best"])
def test_nor_is_its_epoch_0_or_its_best(lab, lost):
    training = {"backup": "backup", "eval_every": 2, "keep_epochs": 2}
    tables = {"training": training, "optimizer": {"lr": 0.0}, **grid(2, 1)}
    lab.train(old := lab.job(lab.dataset(graphs.messy()), **tables))
    shutil.rmtree(*lab.folder.glob(f"backup/*/epochs/{lost:06}-*"))
    new = successor(lab, old, 7, training={"backup": "second"})
    assert f"lacks epoch {lost}" in lab.stratum("train", new, "--from", "backup").stderr
    for place in (new.run, "second"):
        lab.stratum("verify", place)
    assert not status(lab, new.run)["backup"].get("error")

    shutil.rmtree(new.run.folder)
    said = lab.stratum("train", new.update(training={"epochs": 8}), "--redo-lost-epochs").stderr
    assert "is lost" not in said and "not completed" not in said
    lab.stratum("verify", new.run)
    other = 2 - lost
    for copy in list(lab.folder.glob(f"**/epochs/{other:06}*")):
        shutil.rmtree(copy)
    assert f"epoch {other} has 0" in lab.stratum("verify", new.run, code=1).stderr
    assert f"epoch {other} is missing" in lab.stratum("verify", "second", code=1).stderr


def test_nor_is_its_epoch_0_missed_by_a_run_with_no_backup(lab):
    old = lab.job(lab.dataset(graphs.messy()), training={"backup": "backup"}, **grid(2, 1))
    lab.train(old)
    shutil.rmtree(*lab.folder.glob("backup/*/epochs/000000-*"))
    new = successor(lab, old, 7, training={"backup": None})
    assert "lacks epoch 0" in lab.stratum("train", new, "--from", "backup").stderr
    lab.stratum("verify", new.run)


def test_a_kill_halfway_loses_nothing(lab):
    old = lab.job(lab.dataset(graphs.messy()), training={"keep_epochs": "all", "epochs": 40})
    lab.train(old)
    new = successor(lab, old, 44, optimizer=LOWER)
    for sign in (".weights-*/epochs/*", "kept", "assignment.json"):
        train = lab.start("train", new, "--from", old.run)
        while train.poll() is None and not any(new.run.folder.glob(sign)):
            time.sleep(0.001)
        train.kill()
        train.wait()
    lab.stratum("train", new, "--from", old.run)
    assert new.run.history() == reference_from(lab, new, old).history()


def test_on_machines_that_are_started_by_hand(lab):
    old = job_by_hand(lab)
    join(lab, old, train := lab.start("train", old), "ab")
    train.finish()
    new = successor(lab, old, optimizer=LOWER)
    join(lab, new, train := lab.start("train", new, "--from", old.run), "cd")
    train.finish()
    assert new.run.history() == reference_from(lab, new, old).history()
