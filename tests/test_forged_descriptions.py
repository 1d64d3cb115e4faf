"""Forgeries that change no row or no time of a file, or that come between two looks."""

import fcntl
import json
import mmap
import os
import shutil
import signal
import tempfile
import zlib
from pathlib import Path

import numpy as np
import pytest

import graphs
from harness import grid
from test_planted_data import FORGED, forge
from test_supply import MANUAL, bucket  # noqa: F401


def redescribe(dataset, change):
    """Changes what the dataset says of itself, with a good checksum."""
    manifest = json.loads((dataset / "meta.json").read_text())
    change(manifest)
    others = ("format", "index_checksum", "row_salt", "lists_names", "needs_seal", "checksum")
    meta = {key: it for key, it in manifest.items() if key not in others}
    covered = json.dumps([meta, manifest["index_checksum"]], separators=(",", ":"))
    manifest["checksum"] = zlib.crc32(covered.encode()) ^ manifest["row_salt"]
    (dataset / "meta.json").write_text(json.dumps(manifest))


@pytest.mark.parametrize(
    ("types", "said"),
    [
        (3, {"types": 4}),
        (3, {"symmetric_but_for_features": True}),
        (0, {"types": 1}),
    ],
    ids=["types", "symmetry", "typed"],
)
def test_what_a_dataset_says_of_its_pairs_is_held_to_them(lab, types, said):
    redescribe(dataset := lab.dataset(graphs.linked(types)), lambda it: it["pairs"].update(said))
    assert FORGED in lab.stratum("train", lab.job(dataset, training={"epochs": 1}), code=2).stderr


def held_up(lab, file, *command):
    """Starts a command, and returns once it waits to open `file`. Closing the lease lets it on."""
    lease = file.open("r+b")
    fcntl.fcntl(lease, fcntl.F_SETSIG, signal.SIGURG)
    fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    started = lab.start(*command)
    started.wait_for("its turn", lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
    return started, lease


def test_a_description_that_is_put_right_before_the_check_is_not_trained_by(lab):
    dataset = lab.dataset(graphs.weighted())
    job, true = lab.job(dataset, training={"epochs": 1}), (dataset / "meta.json").read_text()
    job.run.folder.mkdir()
    shutil.copy(lab.reference(job).folder / "job.json", record := job.run.folder / "job.json")
    redescribe(dataset, lambda it: it["labels"].update(classes=it["labels"]["classes"] + 1))
    train, lease = held_up(lab, record, "train", job)
    with lease:
        (dataset / "meta.json").write_text(true)
    assert "has changed while" in train.finish(2)


def test_partners_and_hidden_pairs_come_from_no_forged_dataset(lab):
    dataset = lab.dataset(graphs.linked(types=0))
    run = lab.train(lab.job(dataset, training={"epochs": 1}))
    (asked := lab.fresh("asked")).write_text("0\n")
    lab.stratum("predict", run, "true.tsv", "--partners", asked)
    command, lease = held_up(lab, asked, "predict", run, "partners.tsv", "--partners", asked)
    with lease:
        # The command keeps the files that it has opened, and the machines search the true ones.
        shutil.copytree(dataset.rename(forged := lab.fresh("forged")), dataset)
        forge(forged, "labels.bin", bytes(8))
    command.finish()
    assert (lab.folder / "partners.tsv").read_text() == (lab.folder / "true.tsv").read_text()
    on_forged = "predict", run, "forged.tsv", "--partners", asked, "--dataset", forged
    assert FORGED in lab.stratum(*on_forged, code=2).stderr
    assert FORGED in lab.stratum("describe", forged, "--learned-pairs", "pairs", code=2).stderr


@pytest.mark.parametrize("parent", [None, "/dev/shm"])
def test_labels_that_are_forged_through_a_mapping_are_not_trained_on(lab, parent):
    kind = lab.run("stat", "--file-system", "--format=%T", parent or lab.folder).stdout
    if ("tmpfs" in kind) != bool(parent):
        pytest.skip("it needs a disk, and a file system in memory")
    forged = lab.dataset(graphs.directed())
    with tempfile.TemporaryDirectory(dir=parent or lab.folder) as folder:
        shutil.copytree(forged, dataset := Path(folder, "dataset"))
        forge(forged, "labels.bin", np.float32(0).tobytes())
        (dataset / "labels.bin").chmod(0o666)
        with (dataset / "labels.bin").open("r+b") as file, mmap.mmap(file.fileno(), 0) as labels:
            labels[:] = labels[:]
            job = lab.job(dataset, training={"epochs": 10**6})
            train = lab.start("train", job)
            train.wait_for("an epoch", job.run.latest_epoch)
            labels[:] = (forged / "labels.bin").read_bytes()
            goal = job.run.latest_epoch() + 50

            def is_refused():
                return any(FORGED in it["reason"] for it in job.run.events("stalled"))

            train.wait_for("the outcome", lambda: is_refused() or job.run.latest_epoch() > goal)
            lab.close()
    history = [it[:3] for it in job.run.history()]
    job = lab.job(lab.dataset(graphs.directed()), training={"epochs": len(history)})
    assert history == [it[:3] for it in lab.reference(job).history()]


def test_a_run_outlives_a_touch_of_its_dataset(lab):
    dataset = lab.dataset(graphs.directed())
    job = lab.job(dataset, training={"epochs": 10**6}, **grid(2, 1))
    train = lab.start("train", job)
    train.wait_for("an epoch", job.run.latest_epoch)
    for file in dataset.iterdir():
        os.utime(file)
    goal = job.run.latest_epoch() + 20
    train.wait_for("more epochs", lambda: job.run.latest_epoch() > goal)


def test_machines_predict_from_their_tiles_without_a_cache_or_a_whole_bucket(lab, bucket):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    job = lab.job("s3://graphs/d", training={"epochs": 1}, **grid(2, 1, machines=2, **MANUAL))

    def with_machines(*arguments, **options):
        command = lab.start(*arguments, **options)
        place = ["--join", command.join_address(), "--credentials", job.run.folder / "credentials"]
        agents = [lab.start("agent", *place, "--name", it, "--dir", lab.folder / it) for it in "ab"]
        command.finish()
        for agent in agents:
            agent.terminate()
            agent.finish(None)

    with_machines("train", job)
    with_machines("predict", job.run, "rows.npy", env={"XDG_CACHE_HOME": "/proc/none"})
    (bucket / "d/features.bin").unlink()
    with_machines("predict", job.run, "rows.npy")
