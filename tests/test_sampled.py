"""Sampled steps make epoch 0, with the same bits wherever they are taken, and only once."""

import contextlib
import json
import os
import random
import shutil
import signal
from collections.abc import Iterator

import numpy as np
import psutil
import pytest

import graphs
from audit.flips.targets import Memory
from audit.strike import frozen
from harness import grid, kill_with_descendants
from sites import MANUAL
from test_supply import bucket  # noqa: F401

SAMPLED = {"sampled_steps": 12, "sampled_rows": 128, "epochs": 2}


def losses(run) -> list[tuple]:
    return [(event["step"], event["loss"]) for event in run.events("sampled_steps")]


def test_a_run_has_the_references_bits_and_takes_the_steps_once(lab):
    dataset, optimizer = lab.dataset(graphs.messy()), {"kind": "soap", "predict_weights": True}
    training = SAMPLED | {"precision": "int8", "staleness": 2, "batches_per_epoch": 2}
    job = lab.job(dataset, optimizer=optimizer, training=training, **grid(2, 2))
    run = lab.train(job, env={"RAYON_NUM_THREADS": "3"})
    assert [step for step, _ in losses(run)] == [2, 4, 6, 8, 10, 12] and not run.events("resumed")
    for kept in run.folder.glob("sampled-*"):
        kept.unlink()
    lab.train(job.update(training={"epochs": 3}))
    reference = lab.reference(job)
    assert (run.history(), losses(run)) == (reference.history(), losses(reference))
    lab.stratum("report", run)
    assert '"sampled":[{' in (run.folder / "report.html").read_text()

    changed = lab.stratum("train", job.update(training={"sampled_steps": 14}), code=2).stderr
    assert "`training.sampled_steps` was 12 and is now 14" in changed
    heir = job.update(run="heir", training={"epochs": 4})
    lab.stratum("train", heir, "--from", run)
    assert not list((lab.folder / "heir").glob("sampled-*"))


def test_the_steps_learn_and_no_label_outside_the_training_mask_bears_on_them(lab):
    def epoch_0(graph, steps: int):
        lab.stratum("import", lab.source(graph), dataset := lab.fresh("dataset"), "--keep-order")
        training = SAMPLED | {"sampled_steps": steps, "epochs": 1}
        run = lab.reference(lab.job(dataset, training=training))
        return lab.export(run, "--epoch", "0"), run.events("epoch_saved")[0]["val_score"]

    graph = graphs.directed()
    others = graph | {"y": np.where(graph["train_mask"], graph["y"], (graph["y"] + 1) % 5)}
    (weights, score), (other_weights, _) = epoch_0(graph, 300), epoch_0(others, 300)
    np.testing.assert_equal(weights, other_weights)
    assert score > epoch_0(graph, 0)[1] + 0.15


def test_an_epoch_0_that_is_lost_everywhere_is_made_again(lab):
    job = lab.job(lab.dataset(graphs.directed()), training=SAMPLED)
    first = lab.export(run := lab.train(job), "--epoch", "0")
    (kept,) = run.folder.glob("sampled-*")
    kept.write_bytes(kept.read_bytes()[:-4] + b"rot!")
    assert (copies := list(run.folder.glob("machines/*/epochs/000000")))
    for copy in copies:
        shutil.rmtree(copy)
    lab.train(job.update(training={"epochs": 30}))
    np.testing.assert_equal(lab.export(run, "--epoch", "0"), first)


@pytest.mark.parametrize("blow", ["kill", "interrupt"])
def test_a_crash_during_the_steps_costs_only_time(lab, blow):
    job = lab.job(lab.dataset(graphs.directed()), training=SAMPLED | {"sampled_steps": 3000})
    train = lab.start("train", job)
    train.wait_for("a sampled step", lambda: job.run.events("sampled_steps"))
    if blow == "kill":
        kill_with_descendants(train.pid)
        train.wait()
    else:
        train.send_signal(signal.SIGINT)
        assert "interrupted during the sampled steps" in train.finish(code=1)
    assert not list(job.run.folder.glob("sampled-*"))
    assert lab.train(job).history() == lab.reference(job).history()


@contextlib.contextmanager
def memory_of(command) -> Iterator[Memory]:
    """The command is frozen meanwhile."""
    with frozen([psutil.Process(command.pid)]):
        # A parent is told once the last thread has stopped.
        os.waitid(os.P_PID, command.pid, os.WSTOPPED)
        yield Memory(command.pid)


def flip_activations(train, run) -> None:
    """Waits for more steps, and flips a bit in a hundred numbers that they changed."""
    with memory_of(train) as before:
        told = len(losses(run))
    train.wait_for("more steps", lambda: len(losses(run)) > told + 1 or "again" in output(train))
    if "again" in output(train):
        return
    with memory_of(train) as memory:
        exponents = memory.pages >> 23 & 0xFF
        is_number = (exponents > 70) & (exponents < 140)
        # No weight or moment of this model fills a page.
        is_of_rows = (is_number | (memory.pages << 1 == 0)).all(axis=1, keepdims=True)
        marks, chance = is_number & is_of_rows & memory.changed_since(before), random.Random(told)
        for _ in range(100):
            memory.choose(marks, chance).flip(12)


def output(command) -> str:
    return command.log.read_text()


def test_a_bit_that_flips_in_a_steps_activations_costs_only_time(lab):
    training = {"sampled_steps": 500, "epochs": 1}
    job = lab.job(lab.dataset(graphs.directed(4000, 24_000)), training=training)
    train = lab.start("train", job)
    train.wait_for("a sampled step", lambda: losses(job.run))
    while "again" not in output(train):
        flip_activations(train, job.run)
    assert "came out differently the second time, so this host's memory" in train.finish()
    assert job.run.history() == lab.reference(job).history()


def test_a_dataset_that_rots_during_the_steps_is_not_blamed_on_the_host(lab):
    dataset = lab.dataset(graphs.directed(4000, 24_000))
    train = lab.start("train", job := lab.job(dataset, training={"sampled_steps": 2000}))
    train.wait_for("a sampled step", lambda: losses(job.run))
    np.memmap(dataset / "features.bin")[::101] ^= 1
    said = train.finish(1)
    assert "features.bin" in said.splitlines()[-1] and "memory or processor" not in said


def test_real_machines_get_their_result(lab):
    tables = grid(2, 1, **MANUAL) | {"training": SAMPLED}
    job = lab.job(lab.dataset(graphs.weighted()), **tables)
    train = lab.start("train", job)
    place = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
    for name in "ab":
        lab.start("agent", *place, "--name", name, "--dir", lab.folder / name)
    train.finish()
    assert job.run.history() == lab.reference(job).history()


def test_a_bucket_gives_the_same_and_only_what_is_sampled_is_fetched(lab, bucket):  # noqa: F811
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=20000", "--features=64")
    location = f"s3://graphs/{shutil.copytree(dataset, bucket / 'sampled').name}"
    training = SAMPLED | {"sampled_steps": 4, "epochs": 1}
    run = lab.train(lab.job(location, training=training))
    assert run.history() == lab.reference(lab.job(dataset, training=training)).history()

    (drawn := lab.fresh("subgraphs")).mkdir()
    lab.stratum("subgraphs", dataset, drawn, "--seed=0", "--end=4", "--rows=128")
    ids = np.concatenate([np.fromfile(it, "u4")[::4] for it in drawn.glob("*/vertices")])
    rows = np.fromfile(dataset / "vertices.bin", "u4", 5 * 20000)[::5].argsort()[ids]
    (copy,) = lab.folder.glob("cache-*/**/features.bin")
    held = np.flatnonzero(np.fromfile(copy, "f4", 64 * 20000)[::64])
    assert set(held // 256) == set(rows // 256) and len(held) < 20000


def test_what_they_cannot_train_is_refused_by_name(lab):
    plain = lab.dataset(graphs.directed())
    for dataset, model, words in [
        (lab.dataset(graphs.linked()), {}, "cannot learn from pairs"),
        (plain, {"embeddings": "learned"}, "cannot train learned embeddings"),
    ]:
        job = lab.job(dataset, model=model, training=SAMPLED)
        for command in ("plan", "train"):
            assert f"sampled_steps {words}" in lab.stratum(command, job, code=2).stderr
        assert not job.run.folder.exists()
    job = lab.job(plain, optimizer={"kind": "sgd", "lr": 1e30}, training=SAMPLED)
    assert "sampled step 2, layer" in lab.stratum("train", job, code=1).stderr


def test_their_memory_is_planned_and_does_not_grow_with_the_edges(lab):
    job = lab.job("none", training={"sampled_steps": 500}, cluster={"memory": "8GB", "nodes": 2})
    few, many = (
        json.loads(lab.stratum("plan", job, "--vertices=1e5", edges, "--json").stdout)
        for edges in ("--edges=1e6", "--edges=2e7")
    )
    assert 1e8 < few["sampled_steps_bytes"] == many["sampled_steps_bytes"]
    job.update(model={"hidden_channels": 2**14}, training={"sampled_rows": 2**24})
    refusal = lab.stratum("plan", job, "--vertices=1e8", "--edges=1e9", code=3).stderr
    assert "lower `sampled_rows`" in refusal
