"""What a run leaves on disks and in the page cache, and how soon."""

import random
import shutil
import signal
import subprocess
import time

import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

import graphs
from audit.observer import spill_files
from audit.strike import flip_a_bit
from faults import Underway
from harness import grid, wait_until
from test_supply import BlindSite

MOST_TRACE_BYTES = 64 << 20


def test_no_older_epoch_is_removed_while_the_latest_lacks_its_copies(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"keep_epochs": "all"}, **grid(2, 1))
    latest = lab.train(job).latest_epoch()
    before = set(job.run.folder.glob("machines/**/epochs/*/*.safetensors"))
    spoilt = {path for path in before if int(path.parent.name) == latest}
    for path in spoilt:
        flip_a_bit(path, random.Random(1))
    lab.stratum("train", job.update(training={"epochs": latest + 2, "keep_epochs": 1}), code=1)
    assert spoilt and all(path.exists() for path in before - spoilt)
    lab.stratum("train", job, "--redo-lost-epochs")
    assert not all(path.exists() for path in before - spoilt)


@pytest.mark.skipif(not shutil.which("fincore"), reason="needs util-linux's fincore")
def test_spilling_leaves_nothing_in_the_page_cache(lab):
    if subprocess.check_output(["stat", "-fc%T", lab.folder], text=True).strip() == "tmpfs":
        pytest.skip("this file system is the page cache")
    tables = grid(2, 1, {"stash": "spill"}, disk="100MB")
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    files = [file for pid in underway.pids("node") for file in spill_files(pid)]
    assert sum(file.stat().st_size for file in files) > 0
    assert set(lab.run("fincore", "-nbo", "RES", *files).stdout.split()) == {"0"}


def test_tensorboard_has_the_last_epoch_while_a_run_stands_still(lab):
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    underway.save_more()
    underway.send(underway.pids("node"), signal.SIGSTOP)
    underway.wait_for("the stall", lambda: underway.run.events("stalled"))
    last = underway.run.events("epoch_saved")[-1]
    time.sleep(max(0, last["time"] + 1 - time.time()))
    board = EventAccumulator(str(underway.run.folder / "tensorboard"), {"scalars": 0}).Reload()
    assert board.Scalars("loss/train")[-1].step >= last["epoch"]


def test_a_trace_stops_at_its_limit(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"trace": True}, **grid(2, 1))
    underway = Underway(lab, job)
    underway.save_more()
    full, other = job.run.folder.glob("machines/**/trace.jsonl")
    with full.open("ab") as file:
        file.truncate(MOST_TRACE_BYTES)
    underway.save_more(10)
    sizes = full.stat().st_size, other.stat().st_size
    underway.save_more(10)
    assert full.stat().st_size == sizes[0] and other.stat().st_size > sizes[1]


def test_a_machine_removes_the_tiles_that_a_new_plan_gives_to_others(lab):
    site = BlindSite(lab, epochs=100_000, spare_tiles=False)
    site.train.wait_for("an epoch", site.job.run.latest_epoch)
    site.agents["d"].send_signal(signal.SIGINT)
    site.agents["d"].finish()
    site.train.wait_for("a smaller plan", lambda: site.job.run.events("replanned"))
    wait_until("all tiles on three machines", lambda: sum(map(site.share_held, "abc")) >= 1)
    site.agents["d"] = site.join("d", site.address)
    site.train.wait_for("a larger plan", lambda: site.job.run.events("replanned")[1:])
    wait_until("the removal", lambda: sum(map(site.share_held, "abc")) < 0.9)
