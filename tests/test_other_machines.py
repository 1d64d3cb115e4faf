"""A run is collected before its machines go, and resumes on any others, under any launcher."""

import os
import shutil
import signal
import time

import pytest

import graphs
from faults import Underway
from harness import grid, held_port, kill_with_descendants, wait_until
from sites import MANUAL, Site
from test_hung_files import hang_reads

LOCAL = {"launcher": "local", "listen": None}


def start_agents(lab, job, address: str, names, *options) -> list:
    place = ["--join", address, "--credentials", job.run.folder / "credentials", *options]
    return [lab.start("agent", *place, "--name", it, "--dir", lab.folder / it) for it in names]


def train_on(lab, job, names) -> None:
    """Trains on agents that are started for it, and gone afterwards. Their disks stay."""
    train = lab.start("train", job)
    start_agents(lab, job, train.join_address(), names, "--inherit")
    train.finish()
    lab.close()


def rot(store, epoch: int) -> None:
    shard = store / f"epochs/{epoch:06}/stage-0.safetensors"
    data = bytearray(shard.read_bytes())
    data[-5] ^= 1
    shard.write_bytes(data)


def assert_went_on(lab, job, *bases: int) -> None:
    assert set(bases) <= {event["epoch"] for event in job.run.events("resumed")}
    assert job.run.history() == lab.reference(job).history()


def test_a_run_moves_from_emulated_machines_to_real_ones_and_back(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    lab.train(job)
    train_on(lab, job.update(cluster=MANUAL, training={"epochs": 12}), ["m0", "b"])
    lab.train(job.update(cluster=LOCAL, training={"epochs": 18}))
    assert_went_on(lab, job, 6, 12)
    lab.export(job.run, "--epoch", 0)


def test_a_run_that_is_still_training_is_collected_before_it_changes_launcher(lab):
    site = Site(lab)
    site.underway.train.kill()
    site.underway.train.wait()
    underway = Underway(lab, site.underway.job.update(cluster=LOCAL))
    underway.save_more(5)
    assert "collected from first" in underway.train.log.read_text()
    underway.interrupt()
    job = underway.job.update(training={"epochs": site.run.latest_epoch() + 2})
    assert lab.train(job).history() == lab.reference(job).history()


def test_a_change_of_launcher_does_not_call_an_epoch_lost_whose_machines_are_down(lab):
    site = Site(lab)
    lab.close()
    refusal = lab.stratum("train", site.underway.job.update(cluster=LOCAL), code=2).stderr
    assert "none of them answers" in refusal and (site.run.folder / "roster.json").exists()


def test_a_change_of_launcher_does_not_pass_over_epochs_that_were_saved_unattended(lab):
    site = Site(lab)
    site.underway.interrupt()
    underway = Underway(lab, site.underway.job)
    underway.save_more()
    lab.close()
    # The folder has the last epoch that its log tells of, but the machines have gone on.
    log = site.run.folder / "events.jsonl"
    lines = log.read_text().splitlines(keepends=True)
    log.write_text("".join(lines[: [e["event"] for e in site.run.events()].index("stopped")]))
    job = underway.job.update(cluster=LOCAL, training={"epochs": site.run.latest_epoch() + 2})
    assert "`--gone a,b,c`" in lab.stratum("train", job, code=2).stderr
    lab.stratum("train", job, "--gone", "a,b,c")


def test_each_collected_copy_stands_in_for_the_other_and_a_lost_old_epoch_stops_nothing(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"eval_every": 0}, **grid(2, 1, **MANUAL))
    train_on(lab, job, "ab")
    first, second = job.run.folder / "kept", job.run.folder / "kept/second"
    for store, epoch in [(first, 6), (second, 0), (first, 4), (second, 4)]:
        rot(store, epoch)
    (first / "ledger").write_bytes((first / "ledger").read_bytes().replace(b'"epoch":6', b"x"))
    lab.export(job.run)
    for name in "ab":
        shutil.rmtree(lab.folder / name)
    train_on(lab, job.update(training={"epochs": 10}), "ab")
    assert_went_on(lab, job, 6)
    for file in ("ledger", "epochs/000000/stage-0.safetensors"):
        assert (first / file).read_bytes() == (second / file).read_bytes()


def test_machines_that_came_first_or_have_only_the_records_are_given_the_epochs(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    train_on(lab, job, "ab")
    for epochs in lab.folder.glob("[ab]/*/epochs"):
        shutil.rmtree(epochs)
    with held_port() as address:
        agents = start_agents(lab, job, address, "ab")
        wait_until("the agents", lambda: all("listens" in it.log.read_text() for it in agents))
        lab.train(job.update(cluster={"listen": address}, training={"epochs": 10}))
    assert_went_on(lab, job, 6)


def test_machines_are_kept_while_one_has_a_kept_epoch_that_it_cannot_give(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    underway = Underway(lab, job)
    agents = start_agents(lab, job, underway.train.join_address(), "ab", "--exit-when-done")
    underway.save_more(10)
    shards = {it: it.read_bytes() for it in lab.folder.glob("[ab]/*/epochs/000000/stage-0.*")}
    for shard in shards:
        shard.unlink()
        shard.mkdir()  # Reading it is an error, and no verdict on its bytes.
    underway.interrupt()
    assert "--gone a,b" in underway.train.log.read_text()
    assert all(agent.poll() is None for agent in agents)

    for shard, data in shards.items():
        shard.rmdir()
        shard.write_bytes(data)
    lab.train(job.update(training={"epochs": job.run.latest_epoch()}))
    for agent in agents:
        agent.finish()
    assert len(list(job.run.folder.glob("kept/**/epochs/000000/manifest"))) == 2


def test_machines_are_kept_for_a_silent_holder_until_the_user_gives_it_up(lab):
    tables = grid(2, 1, machines=2, **MANUAL)
    job = lab.job(lab.dataset(graphs.messy()), **tables)
    underway = Underway(lab, job)
    address = underway.train.join_address()
    agents = start_agents(lab, job, address, "ab", "--exit-when-done")
    underway.save_more(10)
    # Nobody can know that a machine which does not answer has no copy.
    (spare,) = start_agents(lab, job, address, "c")
    underway.wait_for("the spare", lambda: underway.pids("agent", machine="c"))
    underway.save_more(10)
    kill_with_descendants(spare.pid)
    for copy in lab.folder.glob("[ab]/*/epochs/000000"):
        copy.rename(lab.fresh("lost"))
    underway.interrupt()
    assert "--gone c" in underway.train.log.read_text()
    assert all(agent.poll() is None for agent in agents)

    lab.stratum("train", job.update(training={"epochs": job.run.latest_epoch()}), "--gone", "c")
    for agent in agents:
        agent.finish()


def test_a_hung_disk_whose_copies_are_not_needed_does_not_hold_the_end_up(lab):
    hang_reads(lab, "99999999/manifest").touch()
    site = Site(lab)
    site.underway.save_more(10)
    (hung := next(lab.folder.glob("c/*/epochs")) / "99999999").mkdir()
    (hung / "manifest").touch()
    site.underway.train.send_signal(signal.SIGINT)
    began = time.monotonic()
    assert "left running" not in site.underway.train.finish(code=1)
    assert time.monotonic() - began < 100


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an epoch is saved only once its mirrors have it too"
)
def test_a_run_goes_on_while_the_file_system_of_its_mirrors_hangs(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    underway = Underway(lab, job)
    for name in "ab":
        mirror = ["--mirror", job.run.folder / "machines" / name]
        start_agents(lab, job, underway.train.join_address(), name, *mirror)
    underway.save_more()

    def hang() -> bool:
        """An agent that opens its store again replaces the pipe, which a hung one could not."""
        for ledger in job.run.folder.glob("machines/*/ledger"):
            if not ledger.is_fifo():
                os.mkfifo(fifo := lab.fresh("fifo"))
                fifo.replace(ledger)
        return True

    # The log may be many of these short epochs behind, and those prove nothing.
    caught_up = time.monotonic() + 5
    wait_until("the log", lambda: hang() and time.monotonic() >= caught_up)
    goal = job.run.latest_epoch() + 50
    wait_until("more epochs", lambda: hang() and job.run.latest_epoch() >= goal, seconds=10)
