"""A bucket that is slow is neither called silent, nor taken for one that has no objection."""

import contextlib
import os
import re
import shutil
import signal
import threading
import time

import pytest

import graphs
from faults import status
from harness import PATIENCE_SECONDS, Lab, grid, wait_until
from test_backup import URL, epochs_in, job_with
from test_from import successor
from test_import_buckets import proxy  # noqa: F401
from test_recompute import forge
from test_supply import bucket  # noqa: F401


@pytest.mark.parametrize("bucket", ["with metadata"], indirect=True)
def test_a_large_part_may_take_over_ten_seconds(lab: Lab, proxy) -> None:  # noqa: F811
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=30000", "--edges=60000")
    model = {"num_layers": 2, "hidden_channels": 64, "embeddings": "learned"}
    job = lab.job(dataset, model=model, training={"epochs": 1, "backup": URL}, **grid(2, 1))
    first = threading.Lock()

    def rule(request) -> None:
        if "partNumber=1" in request.path and first.acquire(blocking=False):
            time.sleep(15)

    proxy.rule = rule
    assert "not completed" not in lab.stratum("train", job).stderr
    assert first.locked() and epochs_in(proxy.folder / "backups/one") == [0, 1]


def test_the_manifests_of_its_epochs_are_asked_for_at_once(lab: Lab, proxy) -> None:  # noqa: F811
    lab.train(job_with(lab, URL, keep_epochs="all"))
    together = threading.Barrier(7, timeout=30)
    arrivals = threading.Semaphore(together.parties)

    def rule(request) -> None:
        if request.path.endswith("manifest.json") and arrivals.acquire(blocking=False):
            with contextlib.suppress(threading.BrokenBarrierError):
                together.wait()

    proxy.rule = rule
    lab.stratum("verify", URL, "--backup")
    assert not together.broken and not arrivals.acquire(blocking=False)


@pytest.mark.skipif(os.geteuid() != 0, reason="naming a host needs root")
def test_a_copy_on_another_host_takes_no_backup_that_answers_late(lab: Lab, proxy) -> None:  # noqa: F811
    lab.train(job := job_with(lab, URL, keep_epochs="all"))
    shutil.copytree(job.run.folder.rename(lab.fresh("unseen")), job.run)
    job.update(training={"epochs": 8, "keep_epochs": 1})
    goes_on = threading.Event()
    proxy.rule = lambda _: goes_on.wait(PATIENCE_SECONDS) and None
    there = ["unshare", "--uts", "sh", "-c", 'hostname other && exec "$@"', "-"]
    train = lab.spawn(*there, lab.binary, "train", job)
    train.wait_for("an epoch", lambda: job.run.events("epoch_saved")[-1]["epoch"] > 6)
    goes_on.set()
    assert "may be a copy of the run on" in train.finish()
    assert epochs_in(proxy.folder / "backups/one") == list(range(7))


def test_nor_does_one_on_the_same_host(lab: Lab, proxy) -> None:  # noqa: F811
    lab.train(job := job_with(lab, URL, keep_epochs="all"))
    copy = successor(lab, job, cluster={"launcher": "manual", "listen": "127.0.0.1:0"})
    shutil.copytree(job.run, copy.run, ignore=shutil.ignore_patterns("credentials"))
    goes_on = threading.Event()
    proxy.rule = lambda _: goes_on.wait(PATIENCE_SECONDS) and None
    train = lab.start("train", copy)
    wait_until("its word", lambda: train.poll() or "stratum agent" in train.log.read_text())
    goes_on.set()
    assert train.poll() == 2 and "is a copy of the run" in train.log.read_text()


def test_a_finished_run_mends_a_backup_that_takes_long_to_read(lab: Lab, proxy) -> None:  # noqa: F811
    training = {"backup": URL, "epochs": 8, "keep_epochs": "all", "eval_every": 0}
    lab.train(job := lab.job(lab.dataset(graphs.messy()), training=training, **grid(1, 1)))
    (shard,) = proxy.folder.glob("backups/one/*/epochs/000007-*/*.safetensors")
    shard.write_bytes((good := shard.read_bytes())[:-4] + b"rot!")

    def rule(request) -> None:
        # The older epochs take all of a round's time, until the bad copy is replaced.
        if re.search(r"00000[0-6]-\w+/stage", request.path) and not is_mended.is_set():
            time.sleep(5)
        elif request.command == "PUT" and "000007-" in request.path:
            is_mended.set()

    is_mended, proxy.rule = threading.Event(), rule
    lab.train(job)
    assert is_mended.is_set() and shard.read_bytes() == good


def test_one_ctrl_c_ends_the_reading_of_a_complete_backup(lab: Lab, proxy) -> None:  # noqa: F811
    training = {"backup": URL, "epochs": 8, "keep_epochs": "all", "eval_every": 0}
    lab.train(job := lab.job(lab.dataset(graphs.messy()), training=training, **grid(1, 1)))
    read: set[str] = set()

    def rule(request) -> None:
        if found := re.search(r"(\d{6})-\w+/stage", request.path):
            read.add(found[1])
            time.sleep(1)

    proxy.rule = rule
    train = lab.spawn(lab.binary, "train", job)
    train.wait_for("a read of a shard", lambda: read)
    train.send_signal(signal.SIGINT)
    train.finish(None)
    assert len(read) < len(epochs_in(proxy.folder / "backups/one"))


def test_a_backup_that_has_yet_to_get_older_epochs_does_not_pass(lab: Lab, proxy) -> None:  # noqa: F811
    lab.train(
        job := job_with(lab, URL, keep_epochs="all", eval_every=0).update(training={"backup": None})
    )
    is_held_up, goes_on = threading.Event(), threading.Event()

    def rule(request) -> tuple[int, str] | None:
        if request.command != "GET" and "000003-" in request.path and not goes_on.is_set():
            is_held_up.set()
            goes_on.wait(PATIENCE_SECONDS)
            return 403, "AccessDenied"
        return None

    proxy.rule = rule
    train = lab.start("train", job.update(training={"backup": URL}))
    train.wait_for("epoch 3 to be sent", is_held_up.is_set)
    train.kill()
    train.wait()
    goes_on.set()
    assert "is not complete" in lab.stratum("verify", URL, "--backup", code=1).stderr
    wait_until("the lag", lambda: "not complete" in str(status(lab, job.run)["backup"]["error"]))
    lab.train(job)
    lab.stratum("verify", URL, "--backup")


def test_a_keeper_stops_at_a_mark_that_was_not_heard_of_in_time(lab: Lab, proxy) -> None:  # noqa: F811
    lab.train(job := job_with(lab, URL, keep_epochs=2))
    forge(job, lr=0.0100001)
    image = shutil.copytree(job.run, lab.fresh("image"))
    lab.stratum("verify", job.run, "--recompute", 6, code=1)
    shutil.rmtree(job.run)
    image.rename(job.run)
    before, goes_on = epochs_in(proxy.folder / "backups/one"), threading.Event()
    proxy.rule = lambda _: goes_on.wait(PATIENCE_SECONDS) and None
    train = lab.start("train", job.update(training={"epochs": 9}))
    train.wait_for("an epoch", lambda: job.run.latest_epoch() > 6)
    goes_on.set()
    assert "a mark that the run's folder lacks" in train.finish()
    assert epochs_in(proxy.folder / "backups/one") == before


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the signal ends it at once")
def test_an_export_that_is_interrupted_leaves_nothing(lab: Lab, proxy) -> None:  # noqa: F811
    lab.train(job_with(lab, URL))
    goes_on = threading.Event()
    proxy.rule = lambda it: goes_on.wait(PATIENCE_SECONDS) and None if "stage-" in it.path else None
    export = lab.spawn(lab.binary, "export", URL, "weights", "--backup", "--epoch=6")
    export.wait_for("its draft", lambda: any(lab.folder.glob(".weights-*")))
    export.send_signal(signal.SIGINT)
    export.wait()
    goes_on.set()
    if any(lab.folder.glob(".weights-*")):
        pytest.fail("its hidden folder is still there")
