"""Whatever others plant where a dataset passes does no harm, and forged numbers cause no panic."""

import json
import os
import shutil
import signal
import stat
import struct
import time
import zlib

import numpy as np
import pytest

import graphs
import stratum
from harness import grid
from test_supply import bucket  # noqa: F401

FORGED = "is not what its fingerprint says"
NOBODY = 65534
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="playing another user needs root")


def contents(folder):
    return {it: it.read_bytes() for it in folder.rglob("*") if it.is_file()}


def forge(dataset, name, row: bytes):
    """Gives every vertex this row of a table, with a good checksum."""
    meta = json.loads((dataset / "meta.json").read_text())
    rows = range(meta["vertices"])
    sums = (max(max(zlib.crc32(row, at), 1) ^ meta["row_salt"], 1) for at in rows)
    (dataset / name).write_bytes(row * len(rows) + b"".join(struct.pack("<I", it) for it in sums))


@pytest.mark.parametrize("how", ["link", "renamed folder", "link inside"])
def test_import_empties_nothing_that_has_the_name_of_its_hidden_folder(lab, how):
    source, hidden = lab.source(graphs.directed()), lab.folder / ".data.importing"
    home = hidden if how == "renamed folder" else lab.fresh("home")
    (home / "thesis").mkdir(parents=True)
    (home / "thesis/draft").write_text("years of work")
    (home / "meta.json").write_text("mine")
    if how == "link":
        hidden.symlink_to(home)
    elif how == "link inside":
        hidden.mkdir()
        (hidden / "new").symlink_to(home)
        (hidden / "old").symlink_to(home)
    before = contents(home)
    lab.stratum("import", source, "data", code=2 if how == "link" else 0)
    assert contents(home) == before


@as_root
def test_import_builds_in_no_folder_of_a_stranger_and_follows_no_link_of_theirs(lab):
    public, source = lab.planted(".data.importing").parent, lab.source(graphs.messy())
    assert "in the way" in lab.stratum("import", source, public / "data", code=2).stderr
    before = contents(other := lab.dataset(graphs.directed()))
    (public / "link").symlink_to(other)
    os.lchown(public / "link", NOBODY, NOBODY)
    assert "another user" in lab.stratum("import", source, public / "link", code=2).stderr
    assert contents(other) == before
    os.lchown(public / "link", 0, 0)
    lab.stratum("import", source, public / "link")
    assert (public / "link").is_symlink() and contents(other) != before


def test_a_dataset_that_a_killed_import_had_set_aside_opens(lab):
    dataset = lab.dataset(graphs.directed())
    (hidden := dataset.with_name(f".{dataset.name}.importing")).mkdir()
    dataset.rename(hidden / "old")
    lab.stratum("plan", lab.job(dataset))
    assert not hidden.exists()
    (link := lab.fresh("link")).symlink_to(dataset)
    hidden.mkdir()
    dataset.rename(hidden / "old")
    assert stratum.Dataset(link).num_nodes


@pytest.mark.parametrize(
    ("make", "name", "row"),
    [
        (graphs.directed, "labels.bin", struct.pack("<f", 5)),
        (graphs.directed, "vertices.bin", struct.pack("<5I", 1 << 30, 0, 0, 0, 1)),
        (graphs.directed, "vertices.bin", struct.pack("<5I", 0, 0, 0, 7, 1)),
        (graphs.linked, "labels.bin", struct.pack("<2I", 1000, 0)),
    ],
    ids=["class", "id", "loops", "kind"],
)
def test_a_number_out_of_range_is_caught_whatever_its_checksum(lab, make, name, row):
    forge(dataset := lab.dataset(make()), name, row)
    said = lab.start("reference", lab.job(dataset), "--run", "reference").finish(None)
    assert "out of range" in said and "panicked" not in said


def test_a_width_that_overflows_and_a_pipe_in_a_dataset_are_bad_input(lab):
    dataset = lab.dataset(graphs.directed())
    lab.stratum("plan", lab.job(dataset, model={"hidden_channels": 2**62}), code=2)
    (dataset / "labels.bin").unlink()
    os.mkfifo(dataset / "labels.bin")
    lab.stratum("plan", lab.job(dataset), code=2)


def test_an_output_goes_through_the_users_link_and_replaces_no_pipe(lab):
    run = lab.reference(lab.job(lab.dataset(graphs.directed())))
    (target := lab.folder / "target").write_text("stale")
    (lab.folder / "link").symlink_to(target)
    lab.stratum("export", run, "link")
    assert target.read_bytes() != b"stale"
    os.mkfifo(pipe := lab.folder / "pipe")
    lab.stratum("export", run, pipe, code=2)
    assert stat.S_ISFIFO(pipe.lstat().st_mode)


@pytest.mark.parametrize("name", ["edges_in.bin", "features.bin"])
def test_an_object_that_is_cut_short_is_named_before_anything_starts(lab, bucket, name):  # noqa: F811
    lab.stratum("generate", dataset := bucket / "d", "--vertices=8000", "--features=64")
    os.truncate(dataset / name, (dataset / name).stat().st_size // 2)
    job = lab.job("s3://graphs/d", **grid(2, 1))
    assert name in lab.stratum("train", job, code=2).stderr
    assert not job.run.folder.exists()


@as_root
def test_a_strangers_copy_in_the_cache_is_not_used(lab, bucket):  # noqa: F811
    shutil.copytree(dataset := lab.dataset(graphs.directed()), bucket / "d")
    job = lab.job("s3://graphs/d")
    expected = lab.reference(job).history()

    def give_away():
        (copy,) = lab.folder.glob("cache-*/stratum/*")
        for path in [copy, *copy.iterdir()]:
            os.chown(path, NOBODY, NOBODY)
        return copy

    checked = give_away()
    assert lab.reference(job).history() == expected and checked.stat().st_uid != NOBODY
    # The stranger has their own bucket supply a forgery, which so gets good tags.
    forge(bucket / "d", "labels.bin", np.float32(0).tobytes())
    shutil.rmtree(checked)
    (sample := lab.fresh("sample")).mkdir()
    lab.stratum("sample", "s3://graphs/d", sample, "--vertices=100000")
    assert (give_away() / "labels.bin").read_bytes() == (bucket / "d/labels.bin").read_bytes()
    shutil.copy(dataset / "labels.bin", bucket / "d")
    assert lab.reference(job).history() == expected


def test_labels_that_are_forged_in_the_dataset_itself_are_not_trained_on(lab):
    job = lab.job(dataset := lab.dataset(graphs.directed()), training={"epochs": 1})
    true = (dataset / "labels.bin").read_bytes()
    forge(dataset, "labels.bin", np.float32(0).tobytes())
    assert FORGED in lab.stratum("train", job, code=2).stderr
    assert not job.run.folder.exists()
    assert FORGED in lab.stratum("reference", job, "--run", "reference").stderr

    (dataset / "labels.bin").write_bytes(true)
    saved = lab.train(job).history()
    forge(dataset, "labels.bin", np.float32(0).tobytes())
    job.update(training={"epochs": 2})
    for command in (
        ["train", job],
        ["verify", job.run, "--recompute", "1"],
        ["predict", job.run, "out.npy"],
        ["predict", job.run, "out.npy", "--new-graph", dataset],
    ):
        assert FORGED in lab.stratum(*command, code=2).stderr
    assert job.run.history() == saved


def test_a_large_dataset_that_has_passed_is_read_again_once_it_is_written_to(lab):
    lab.environment["XDG_CACHE_HOME"] = str(cache := lab.fresh("cache"))
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=17000", "--features=4096")
    # So many partitions are refused, but only after the dataset has passed.
    job, labels = lab.job(dataset, **grid(100, 1)), dataset / "labels.bin"
    time.sleep(3)
    assert FORGED not in lab.start("train", job).finish(None)
    assert len(list(cache.glob("stratum/genuine/*"))) == 1
    before = labels.stat()
    forge(dataset, "labels.bin", np.float32(0).tobytes())
    os.utime(labels, ns=(before.st_atime_ns, before.st_mtime_ns))
    time.sleep(3)
    assert FORGED in lab.stratum("train", job, code=2).stderr
    shutil.rmtree(dataset)


def test_labels_that_are_forged_in_a_bucket_are_not_trained_on(lab, bucket):  # noqa: F811
    shutil.copytree(dataset := lab.dataset(graphs.directed()), bucket / "d")
    expected = lab.reference(lab.job(dataset, training={"epochs": 1})).history()
    forge(bucket / "d", "labels.bin", np.float32(0).tobytes())
    job = lab.job("s3://graphs/d", training={"epochs": 1})
    assert FORGED in lab.stratum("train", job, code=2).stderr
    assert not job.run.folder.exists()
    shutil.copy(dataset / "labels.bin", bucket / "d")
    assert lab.train(job).history() == expected

    # The bucket has passed, and is not read through again.
    forge(bucket / "d", "labels.bin", np.float32(0).tobytes())
    job = lab.job("s3://graphs/d", training={"epochs": 1})
    train = lab.start("train", job)
    await_refusal(train, job)
    shutil.copy(dataset / "labels.bin", bucket / "d")
    train.finish()
    assert job.run.history() == expected


def await_refusal(train, job):
    def is_told():
        return any("fingerprint says" in it["reason"] for it in job.run.events("stalled"))

    train.wait_for("the stall", is_told)


def test_labels_that_are_forged_under_a_run_are_not_trained_on(lab):
    dataset = lab.dataset(graphs.directed())
    shutil.copytree(dataset, forged := lab.fresh("forged"))
    forge(forged, "labels.bin", np.float32(0).tobytes())
    true = (dataset / "labels.bin").read_bytes()
    job = lab.job(dataset, training={"epochs": 100_000}, **grid(2, 1))
    train = lab.start("train", job)
    train.wait_for("an epoch", job.run.latest_epoch)
    with (dataset / "labels.bin").open("r+b", buffering=0) as labels:
        os.pwrite(labels.fileno(), (forged / "labels.bin").read_bytes(), 0)
        os.kill(job.run.events("node_started")[-1]["pid"], signal.SIGKILL)
        goal = job.run.latest_epoch() + 20
        await_refusal(train, job)
        os.pwrite(labels.fileno(), true, 0)
    train.wait_for("more epochs", lambda: job.run.latest_epoch() > goal)
    train.terminate()
    train.finish(None)
    history = job.run.history()
    expected = lab.reference(job.update(training={"epochs": len(history)})).history()
    assert [it[:3] for it in history] == [it[:3] for it in expected]


@as_root
def test_ray_runs_no_program_that_a_stranger_has_put_at_the_submitters_path(lab):
    pytest.importorskip("ray")
    from stratum._ray import _program

    (planted := lab.planted("venv") / "stratum").touch(0o755)
    assert _program(str(planted)) == "stratum"
    os.chown(planted.parent, 0, 0)
    assert _program(str(planted)) == str(planted)


def test_curves_are_written_through_no_link_that_came_with_a_run(lab):
    job = lab.job(lab.dataset(graphs.directed()), training={"epochs": 1})
    shutil.rmtree(curves := lab.train(job).folder / "tensorboard")
    (home := lab.fresh("home")).mkdir()
    curves.symlink_to(home)
    assert "is a link" in lab.stratum("train", job.update(training={"epochs": 2})).stderr
    assert not contents(home)
