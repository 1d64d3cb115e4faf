"""Runs on disks that only just hold them, and spares that are too small to stand in."""

import os
import random
import re
import shutil
import time
from pathlib import Path

import numpy as np
import pytest

import graphs
from harness import RATES, Background, Job, Lab, grid, wait_until
from test_plans import RANDOM_JOBS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")

MANUAL = {"launcher": "manual", "listen": "127.0.0.1:0", "link_rate": "10Gbit/s"} | RATES
#: One set of its weights takes 2.6 MB.
TABLE = {"num_layers": 2, "hidden_channels": 64, "embeddings": "learned"}


class Disks:
    """Small disks that only this lab's commands see."""

    def __init__(self, lab: Lab):
        self.lab, self.holder = (
            lab,
            lab.spawn("unshare", "--mount", "sh", "-c", "echo up; sleep 1h"),
        )
        self.holder.wait_for("a namespace", lambda: "up" in self.holder.log.read_text())
        lab.prefix = ["nsenter", f"--mount=/proc/{self.holder.pid}/ns/mnt", f"--wd={lab.folder}"]

    def new(self, size: float, source: str = "disk") -> Path:
        (folder := self.lab.fresh("disk")).mkdir()
        self.lab.run("mount", "-t", "tmpfs", "-o", f"size={int(size)},mode=700", source, folder)
        return folder

    def resize(self, folder: Path, size: float):
        self.lab.run("mount", "-o", f"remount,size={int(size)}", folder)

    def seen(self, path: Path) -> Path:
        return Path(f"/proc/{self.holder.pid}/root{path}")

    def move(self, job: Job, disk: Path) -> Job:
        job.run.folder = self.seen(disk / "run")
        return job.update(run=str(disk / "run"))


@pytest.fixture
def disks(lab):
    return Disks(lab)


def dataset(lab: Lab) -> Path:
    draw, n = np.random.default_rng(0), 10_000
    masks = {"train_mask": np.arange(n) < n // 2, "val_mask": np.arange(n) >= n // 2}
    rows = {"x": draw.normal(size=(n, 8)).astype("f4"), "y": draw.integers(3, size=n)}
    return lab.dataset({"edge_index": draw.integers(n, size=(2, 3 * n))} | rows | masks)


def join(lab: Lab, job: Job, train: Background, *flags: str, **folders: Path) -> list[Background]:
    credentials = job.path.parent / job.tables["run"] / "credentials"
    place = ["--join", train.join_address(), "--credentials", credentials, *flags]
    return [lab.start("agent", *place, "--dir", it, "--name", name) for name, it in folders.items()]


def train_on(lab: Lab, job: Job, code: int = 0, **folders: Path) -> str:
    train = lab.start("train", job)
    agents = join(lab, job, train, **folders)
    train.wait_for("the end", lambda: train.poll() is not None or was_full(job))
    assert not was_full(job)
    train.finish(code=code)
    for agent in agents:
        agent.terminate()
        agent.wait()
    return train.log.read_text()


def was_full(job: Job) -> bool:
    return any("No space" in stall["reason"] for stall in job.run.events("stalled"))


def needed(refusal: str) -> float:
    """The least size of the disk that a refusal finds too small."""
    assert "of checkpoints, and has" in refusal, refusal
    line = next(line for line in refusal.splitlines() if "of free disk" in line)
    sizes = re.findall(r"([\d.]+) (kB|MB)", line.split(", and has")[0])
    return sum(float(count) * {"kB": 1e3, "MB": 1e6}[unit] for count, unit in sizes) / 0.9 * 1.02


def test_emulated_machines_fit_one_disk_together_and_resume_on_it(lab, disks):
    job = lab.job(dataset(lab), model=TABLE, training={"epochs": 14, "eval_every": 5})
    disks.move(job.update(cluster={"machines": 2} | RATES), disk := disks.new(80e6))
    refusal = lab.stratum("train", job, code=3).stderr
    assert "hidden_channels = " in refusal and not job.run.folder.exists()
    disks.resize(disk, needed(refusal))
    for epochs in (14, 15, 22):
        said = lab.stratum("train", job.update(training={"epochs": epochs})).stderr
        assert job.run.latest_epoch() == epochs and not was_full(job)
        assert "only one unsaved epoch" in said


@pytest.mark.parametrize(
    "tables",
    [
        {"model": TABLE, "optimizer": {"predict_weights": True}} | grid(2, 1),
        {"model": {"num_layers": 16, "hidden_channels": 128}} | grid(1, 8),
    ],
    ids=["forecasts", "in flight"],
)
def test_a_stale_run_fits_the_least_disks_that_it_is_accepted_on(lab, disks, tables):
    job = lab.job(dataset(lab), training={"epochs": 24, "staleness": 7, "eval_every": 5}, **tables)
    folders = {name: disks.new(60e6) for name in "ab"}
    size = needed(train_on(lab, job.update(cluster=MANUAL), code=3, **folders))
    assert not job.run.events("node_started")
    for folder in folders.values():
        disks.resize(folder, size + 3e6)
    train_on(lab, job, **folders)


@pytest.mark.parametrize("more", [{"batches_per_epoch": 2}, {"save_every": 2}])
def test_a_stale_pipeline_that_waits_for_each_save_gets_through_an_evaluation(lab, disks, more):
    training = {"epochs": 20, "staleness": 1, "eval_every": 2} | more
    job = lab.job(dataset(lab), model=TABLE, training=training, **grid(1, 3, **RATES))
    disks.move(job, disk := disks.new(20e6))
    disks.resize(disk, needed(lab.stratum("train", job, code=3).stderr))
    train = lab.start("train", job)
    train.wait_for("the end", lambda: train.poll() is not None or job.run.events("resumed"))
    assert not job.run.events("resumed")
    assert "only one unsaved epoch" in train.finish()
    assert job.run.history() == lab.reference(job).history()


def test_a_run_that_checks_its_epochs_fits_the_least_disk(lab, disks):
    training = {"epochs": 7, "keep_epochs": 2, "eval_every": 0, "recompute_every": 4}
    job = lab.job(dataset(lab), model=TABLE, training=training, **grid(2, 1, **RATES))
    disks.move(job, disk := disks.new(20e6))
    disks.resize(disk, needed(lab.stratum("train", job, code=3).stderr))
    train = lab.start("train", job)
    train.wait_for("the end", lambda: train.poll() is not None or was_full(job))
    assert not was_full(job)
    train.finish()
    assert [check["epoch"] for check in job.run.events("recomputed")] == [4]


def test_a_real_machine_keeps_no_predictions_once_it_trains_again(lab):
    job = lab.job(dataset(lab), training={"epochs": 1}, **grid(2, 1)).update(cluster=MANUAL)
    train = lab.start("train", job)
    join(lab, job, train, a=lab.folder / "a", b=lab.folder / "b")
    train.finish()
    lab.stratum("predict", job.run, "rows.npy", "--embeddings")
    assert list(lab.folder.glob("?/*/outbox/predictions-*"))
    lab.train(job.update(training={"epochs": 3}))
    assert not list(lab.folder.glob("?/*/outbox/predictions-*"))


@pytest.mark.parametrize("seed", range(RANDOM_JOBS // 7))
def test_a_random_job_trains_and_resumes_on_the_least_disk(lab, disks, seed):
    draw = random.Random(seed)
    training = {
        "epochs": 24,
        "staleness": draw.choice([0, 0, 1, 3]),
        "batches_per_epoch": draw.choice([1, 1, 2]),
        "save_every": draw.choice([1, 1, 2]),
        "eval_every": draw.choice([0, 1, 5]),
        "keep_epochs": draw.choice([1, 3, 5]),
    }
    model, machines = (
        draw.choice([TABLE, {"num_layers": 4, "hidden_channels": 384}]),
        draw.randint(2, 4),
    )
    tables = grid(draw.randint(1, 3), draw.randint(1, 3), machines=machines, **RATES)
    graph = dataset(lab) if model is TABLE else lab.dataset(graphs.messy())
    job = lab.job(graph, model=model, training=training, **tables)
    disks.move(
        job.update(cluster={"copies": draw.randint(2, min(machines, 3))}), disk := disks.new(20e6)
    )
    size = needed(lab.stratum("train", job, code=3).stderr)
    # The least where nodes wait for each save, or a little more, where they run further ahead.
    disks.resize(disk, size * draw.choice([1, 1.5]))
    for epochs in (24, 30):
        lab.train(job.update(training={"epochs": epochs}))
        assert not was_full(job)


def test_a_machine_that_only_holds_copies_must_have_the_room(lab, disks):
    job = lab.job(dataset(lab), model=TABLE, training={"epochs": 14}, cluster=MANUAL)
    job.update(cluster={"machines": 2}, plan={"partitions": 1, "stages": 1})
    folders = {"a": disks.new(300e6), "b": disks.new(20e6)}
    assert "of checkpoints" in train_on(lab, job, code=3, **folders)
    train_on(lab, job.update(cluster={"machines": 3}), **folders, c=disks.new(100e6))
    assert all(set(it["machines"]) == {"a", "c"} for it in job.run.events("epoch_saved"))


def test_the_runs_folder_holds_what_is_collected_however_often_it_resumes(lab, disks):
    job = lab.job(
        dataset(lab), model=TABLE, training={"epochs": 12, "keep_epochs": 6}, **grid(2, 1)
    )
    disks.move(job.update(cluster=MANUAL), desk := disks.new(100e6))
    folders = {name: lab.fresh(name) for name in "ab"}
    refusal = train_on(lab, job, code=3, **folders)
    assert "The run's folder would hold" in refusal and "keep_epochs = 2" in refusal
    disks.resize(desk, needed(refusal))
    for epochs in (12, 24):
        train_on(lab, job.update(training={"epochs": epochs}), **folders)
    for store in ("kept", "kept/second"):
        kept = {int(it.name) for it in (job.run.folder / store / "epochs").iterdir()}
        assert kept >= {0, *range(19, 25)}

    job.update(training={"epochs": 48, "keep_epochs": "all"})
    assert "keep_epochs = 6" in train_on(lab, job, code=3, **folders)


def test_a_finished_run_with_a_lower_keep_epochs_fits_its_new_disks(lab, disks):
    # An epoch takes 9.5 MB, so a disk holds two with ease, and never all.
    model = {"kind": "gcn", "num_layers": 3, "hidden_channels": 512}
    training = {"epochs": 14, "eval_every": 0, "keep_epochs": "all", "backup": "backup"}
    job = lab.job(lab.dataset(graphs.messy()), model=model, training=training, **grid(2, 1))
    shutil.rmtree(lab.train(job))
    folders = {name: disks.new(110e6) for name in "ab"}
    job.update(training={"keep_epochs": 2}, cluster=MANUAL)
    join(lab, job, train := lab.start("train", job, "--redo-lost-epochs"), **folders)

    def older() -> list[Path]:
        return [
            it for disk in folders.values() for it in disks.seen(disk).glob("*/epochs/00000[1-9]")
        ]

    # The disks fill with these and their second copies, but `train` may end just before that.
    wait_until("the end, or an older epoch", lambda: train.poll() is not None or older())
    if older():
        pytest.fail("disks that cannot hold all the epochs are handed those that no plan counted")
    assert train.returncode == 0, train.log.read_text()
    lab.stratum("verify", job.run)
    kept = {int(it.name) for it in job.run.folder.glob("kept/second/epochs/*")}
    assert kept == {int(it.name) for it in job.run.folder.glob("kept/epochs/*")} > {0, 13, 14}
    lab.export(job.run, "--epoch", min(kept - {0}))
    lab.stratum("predict", job.run, "rows.npy")
    assert not older()


def endless_and_all_kept(lab: Lab, disks: Disks) -> Job:
    job = lab.job(dataset(lab), model=TABLE, training={"epochs": 5000, "keep_epochs": "all"})
    return disks.move(job, disks.new(500e6))


def test_keeping_all_epochs_is_refused_with_the_most_that_fit(lab, disks):
    job = endless_and_all_kept(lab, disks)
    refusal = lab.stratum("train", job.update(training={"epochs": 60}), code=3).stderr
    assert "keep_epochs = " in refusal
    most = int(re.search(r"\] epochs = (\d+)", refusal)[1])
    lab.stratum("plan", job.update(training={"epochs": most}))
    lab.stratum("plan", job.update(training={"epochs": most + 1}), code=3)


def test_patience_that_may_not_end_a_run_before_its_disks_are_full_is_refused(lab, disks):
    job = endless_and_all_kept(lab, disks)
    lab.stratum("plan", job.update(training={"patience": 10}), code=3)
    lab.stratum("plan", job.update(training={"patience": 50}), code=3)


def test_a_long_run_that_keeps_all_its_epochs_is_given_the_disks_that_hold_them(lab, disks):
    training = {"epochs": 1000, "save_every": 50, "keep_epochs": "all"}
    job = lab.job(dataset(lab), model=TABLE, training=training, **grid(1, 1, nodes=3, machines=3))
    train = lab.start("train", job.update(cluster=MANUAL | {"cores": 1}))
    join(lab, job, train, a=disks.new(120e6), b=disks.new(1e9), c=disks.new(1e9))
    train.wait_for("a node", lambda: job.run.events("node_started"))
    assert "cannot keep all" not in train.log.read_text()
    assert job.run.events("node_started")[0]["machine"] != "a"


def test_a_long_run_that_cannot_keep_all_its_epochs_is_refused(lab, disks):
    lab.stratum("plan", endless_and_all_kept(lab, disks), code=3)


def test_predictions_that_the_disk_cannot_hold_are_refused(lab, disks):
    run = lab.train(lab.job(dataset(lab), model={"hidden_channels": 256}, training={"epochs": 1}))
    started = len(run.events("node_started"))
    refusal = lab.stratum("predict", run, disks.new(5e6) / "rows.npy", "--embeddings", code=3)
    assert "10.2 MB" in refusal.stderr and len(run.events("node_started")) == started


def test_predictions_that_a_real_machine_cannot_hold_are_refused(lab, disks):
    job = lab.job(dataset(lab), model={"hidden_channels": 256}, training={"epochs": 1})
    train = lab.start("train", job.update(**grid(2, 1)).update(cluster=MANUAL))
    join(lab, job, train, a=disks.new(100e6), b=(tight := disks.new(100e6)))
    train.finish()
    started, out = len(job.run.events("node_started")), lab.fresh("rows", ".npy")
    disks.resize(tight, shutil.disk_usage(disks.seen(tight)).used + 3e6)
    refusal = lab.stratum("predict", job.run, out, "--embeddings", code=3).stderr
    assert "machine b" in refusal and len(job.run.events("node_started")) == started
    lab.stratum("predict", job.run, out)
    disks.resize(tight, 100e6)
    lab.stratum("predict", job.run, out, "--embeddings")


@pytest.mark.parametrize("lacks", ["memory", "disk"])
def test_a_spare_is_given_no_slot_that_it_cannot_hold(lab, disks, lacks):
    job = lab.job(dataset(lab), model=TABLE, **grid(2, 1))
    job.update(training={"epochs": 100_000}, cluster=MANUAL | {"replace_after_seconds": 2})
    train = lab.start("train", job)
    _, second = join(lab, job, train, a=lab.fresh("a"), b=lab.fresh("b"))
    train.wait_for("an epoch", job.run.latest_epoch)

    usual = lab.prefix
    if lacks == "memory":
        (meminfo := lab.fresh("meminfo")).write_text(
            re.sub(r"(MemFree|MemAvailable):.*", r"\1: 20000 kB", Path("/proc/meminfo").read_text())
        )
        shrink = 'mount --bind "$0" /proc/meminfo && exec "$@"'
        lab.prefix = [*usual, "unshare", "--mount", "sh", "-c", shrink, str(meminfo)]
    join(lab, job, train, small=lab.fresh("small") if lacks == "memory" else disks.new(30e6))
    lab.prefix = usual
    wait_until("the spare", lambda: "small" in (job.run.folder / "roster.json").read_text())
    second.terminate()

    def hosts() -> set[str]:
        return {event["machine"] for event in job.run.events("node_started")}

    train.wait_for(
        "a search",
        lambda: (
            "keeps its plan" in train.log.read_text()
            or len(hosts()) > 2
            or job.run.events("replanned")
        ),
    )
    join(lab, job, train, large=lab.fresh("large"))
    saved = job.run.latest_epoch()
    train.wait_for("more epochs", lambda: job.run.latest_epoch() > saved + 5)
    assert "small" not in hosts()


def beside_a_full_spare(lab: Lab, disks: Disks, rack: str) -> tuple[Job, Background, Path]:
    """Two machines train, and the run's files have left the spare no room for a copy."""
    job = lab.job(dataset(lab), model=TABLE, **grid(2, 1))
    job.update(training={"epochs": 100_000}, cluster=MANUAL)
    train = lab.start("train", job)
    join(lab, job, train, "--rack", "first", a=(first := lab.fresh("a")), b=lab.fresh("b"))
    train.wait_for("an epoch", job.run.latest_epoch)
    [own] = (path.name for path in first.iterdir() if path.is_dir())
    (folder := disks.seen(disk := disks.new(10e6)) / own).mkdir(mode=0o700)
    (folder / "ballast").write_bytes(bytes(5_000_000))
    join(lab, job, train, "--rack", rack, small=disk)
    wait_until("the spare", lambda: "small" in (job.run.folder / "roster.json").read_text())
    return job, train, disk


def test_a_spare_with_no_room_for_a_copy_is_not_waited_for_as_the_third_holder(lab, disks):
    job, train, _ = beside_a_full_spare(lab, disks, "first")
    # An agent looks at its room every two seconds.
    time.sleep(5)
    saved = job.run.latest_epoch()
    train.wait_for("more epochs", lambda: job.run.latest_epoch() > saved + 20)


def test_a_stall_for_such_a_spare_in_the_only_other_rack_is_told(lab, disks):
    job, train, disk = beside_a_full_spare(lab, disks, "second")
    train.wait_for("the stall", lambda: "the disk of small is full" in train.log.read_text())
    disks.resize(disk, 200e6)
    saved = job.run.latest_epoch()
    train.wait_for("more epochs", lambda: job.run.latest_epoch() > saved + 3)
