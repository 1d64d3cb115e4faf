"""Epochs, tiles and etcd's quorum stay as machines leave, on the real programs."""

import os
import shutil
import signal

import numpy as np
import pytest

import graphs
from faults import Underway
from harness import grid, wait_until
from sites import MANUAL, Site
from test_disks import Disks, join
from test_hung_files import hang_reads
from test_spread import assert_as_the_reference, machines_of, with_table
from test_supply import MACHINES, BlindSite


def give_notice(lab, agents: dict, names: str) -> None:
    for name in names:
        agents[name].terminate()
    for name in names:
        assert "could not hand" not in agents.pop(name).finish()
        shutil.rmtree(lab.folder / name)


def records_on(lab, name: str) -> int:
    return sum(it.read_bytes().count(b"\n") for it in lab.folder.glob(f"{name}/*/ledger"))


@pytest.mark.parametrize("train", ["stays", "is gone", "leaves last"])
def test_two_of_three_machines_leave_and_etcd_keeps_its_quorum(lab, train):
    site = Site(lab)
    address = site.agent_address("c")
    if train == "is gone":
        site.underway.train.kill()
    give_notice(lab, site.agents, "ab")
    if train == "leaves last":
        site.underway.train.terminate()
        site.underway.train.wait()
    (ledger,) = lab.folder.glob("c/*/ledger")
    saved = ledger.read_bytes().count(b"\n")
    for name in "de":
        site.join(name, address)
    wait_until("more epochs", lambda: ledger.read_bytes().count(b"\n") > saved + 10)


def test_a_leaver_does_not_count_on_the_vote_of_a_train_that_has_just_ended(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    underway = Underway(lab, job)

    def start_agent(name: str, address: str):
        place = ["--credentials", job.run.folder / "credentials", "--dir", lab.folder / name]
        return lab.start("agent", "--join", address, "--name", name, *place)

    agents = {name: start_agent(name, underway.train.join_address()) for name in "ab"}
    underway.save_more()
    assert len(underway.pids("etcd")) == 3
    underway.train.terminate()
    underway.train.wait()
    give_notice(lab, agents, "a")
    saved = records_on(lab, "b")
    start_agent("c", job.run.address_of("agent", "b"))
    wait_until("more epochs", lambda: records_on(lab, "b") > saved + 10)


class NeededACommandError(Exception):
    """The run went on only after `--new-etcd`."""


@pytest.mark.xfail(
    strict=True,
    raises=NeededACommandError,
    reason="only the lost disk knew whether newcomers had joined the last machine",
)
def test_machines_that_were_shut_down_in_turn_go_on_though_the_last_has_lost_its_disk(lab):
    site = Site(lab)
    site.underway.train.kill()
    address = site.agent_address("a")
    for name in "ab":
        site.agents[name].terminate()
        assert "could not hand" not in site.agents[name].finish()
    site.destroy("c")
    ledgers = lab.folder.glob("[ab]/*/ledger")
    goal = max(ledger.read_bytes().count(b"\n") for ledger in ledgers) + 10
    for name in "abc":
        site.join(name, address)
    train = lab.start("train", site.underway.job)

    def has_gone_on() -> bool:
        return site.run.latest_epoch() > goal

    train.wait_for("an outcome", lambda: has_gone_on() or "--new-etcd" in train.log.read_text())
    if not has_gone_on():
        train.kill()
        train.wait()
        lab.start("train", site.underway.job, "--new-etcd").wait_for("more epochs", has_gone_on)
        raise NeededACommandError


def test_two_neighbours_leave_and_their_tiles_stay(lab):
    site = BlindSite(lab, epochs=100_000)
    site.train.wait_for("an epoch", site.job.run.latest_epoch)
    wait_until("spare tiles", lambda: sum(map(site.share_held, MACHINES)) >= 2)
    site.train.kill()
    give_notice(lab, site.agents, "bc")
    (ledger,) = lab.folder.glob("a/*/ledger")
    saved = ledger.read_bytes().count(b"\n")
    for name in "ef":
        site.join(name, site.address_of("a"))
    wait_until("more epochs", lambda: ledger.read_bytes().count(b"\n") > saved + 10)


def test_embeddings_outlive_two_neighbours_and_no_sound_copy_is_logged_as_repaired(lab):
    job = with_table(lab, **grid(4, 1, machines=4))
    weights = lab.export(lab.train(job))
    for machine in machines_of(job)[:2]:
        shutil.rmtree(machine)
    np.testing.assert_equal(lab.export(job.run), weights)
    lab.train(job.update(training={"epochs": 5}))
    assert {it["machine"] for it in job.run.events("copy_repaired")} <= {"m0", "m1"}


def test_verify_sees_that_the_latest_epoch_lacks_a_third_holder_and_train_mends_it(lab):
    training = {"epochs": 3, "eval_every": 0}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(3, 1, machines=3))
    for local in list(lab.train(job).folder.glob("machines/*/local")):
        shutil.rmtree(local)
    assert "epoch 3 is on two machines" in lab.stratum("verify", job.run, code=1).stderr
    lab.stratum("verify", lab.train(job))


def test_an_older_epoch_outlives_its_two_holders_and_verify_sees_a_missing_third(lab):
    training = {"epochs": 4, "eval_every": 0}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(4, 1, machines=4))
    weights = lab.export(lab.train(job), "--epoch", 2)
    first, second = job.run.events("epoch_saved")[1]["machines"]
    shutil.rmtree(job.run.folder / "machines" / first / "epochs/000002")
    assert "epoch 2 is on two machines" in lab.stratum("verify", job.run, code=1).stderr
    shutil.rmtree(job.run.folder / "machines" / second)
    np.testing.assert_equal(lab.export(job.run, "--epoch", 2), weights)


def test_a_run_resumes_though_every_machine_starts_with_an_unreadable_shard(lab):
    job = with_table(lab, **grid(4, 1, machines=4, **MANUAL))
    train, folders = lab.start("train", job), {name: lab.folder / name for name in "abcd"}
    agents = join(lab, job, train, **folders)
    train.finish()
    for number, (agent, folder) in enumerate(zip(agents, folders.values(), strict=True)):
        agent.send_signal(signal.SIGINT)
        agent.finish()
        (shard := next(folder.glob(f"*/epochs/000003/stage-{number}.safetensors"))).unlink()
        shard.symlink_to(shard.name)
    shutil.rmtree(job.run.folder / "kept")
    train = lab.start("train", job.update(training={"epochs": 4}))
    join(lab, job, train, **folders)
    train.finish()
    assert_as_the_reference(lab, job)


@pytest.mark.parametrize("area", ["local/epochs", "epochs"])
def test_a_run_resumes_though_a_file_of_its_latest_epoch_hangs(lab, area):
    switch = hang_reads(lab, "stuck")
    job = lab.job(lab.dataset(graphs.messy()), **grid(3, 1, machines=3, **MANUAL))
    train = lab.start("train", job)
    join(lab, job, train, **{name: lab.folder / name for name in "abc"})
    train.finish()
    shard = next(lab.folder.glob(f"?/*/{area}/000006/*.safetensors"))
    shard.symlink_to(shard.rename(lab.folder / "stuck"))
    switch.touch()
    assert lab.train(job.update(training={"epochs": 7})).latest_epoch() == 7


def test_a_redo_saves_the_lost_epoch_though_the_job_would_pass_over_it(lab):
    training = {"epochs": 6, "save_every": 4}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 2))
    weights = lab.export(lab.train(job))
    for copy in list(job.run.folder.glob("machines/**/epochs/000006")):
        shutil.rmtree(copy)
    lab.stratum("train", job.update(training={"epochs": 8}), "--redo-lost-epochs")
    np.testing.assert_equal(lab.export(job.run, "--epoch", 6), weights)
    lab.stratum("verify", job.run)


def test_a_redo_that_would_pass_over_an_epoch_whose_record_is_lost_too_is_refused(lab):
    training = {"epochs": 6, "save_every": 4}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1))
    shutil.rmtree(lab.train(job).folder / "machines")
    job.update(training={"epochs": 8})
    assert "keeps epoch 6" in lab.stratum("train", job, "--redo-lost-epochs", code=1).stderr
    lab.stratum("train", job.update(training={"save_every": 1}), "--redo-lost-epochs")
    lab.export(job.run, "--epoch", 6)


def test_a_redo_that_evaluates_other_epochs_keeps_the_best_of_the_log(lab):
    tables = grid(2, 1) | {"optimizer": {"lr": 0.05}, "training": {"epochs": 40, "eval_every": 7}}
    job = lab.job(lab.dataset(graphs.messy()), **tables)
    best = lab.train(job).events("finished")[-1]["best_epoch"]
    weights = lab.export(job.run, "--epoch", best)
    shutil.rmtree(job.run.folder / "machines")
    redo = ("train", job, "--redo-lost-epochs")
    job.update(training={"eval_every": 0})
    assert f"`eval_every` to {best}" in lab.stratum(*redo, code=1).stderr
    job.update(training={"eval_every": 1})
    assert lab.reference(job).events("finished")[-1]["best_epoch"] != best
    lab.stratum(*redo)
    assert job.run.events("finished")[-1]["best_epoch"] == best
    np.testing.assert_equal(lab.export(job.run, "--epoch", best), weights)


def test_patience_ends_no_redo_before_the_epoch_that_the_run_had_reached(lab):
    tables = grid(2, 1) | {"optimizer": {"lr": 1e-30}, "training": {"epochs": 8, "eval_every": 1}}
    job = lab.job(lab.dataset(graphs.messy()), **tables)
    shutil.rmtree(lab.train(job).folder / "machines")
    job.update(training={"epochs": 20, "patience": 2})
    lab.stratum("train", job, "--redo-lost-epochs")
    assert job.run.latest_epoch() == 8
    lab.export(job.run, "--epoch", 8)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_an_assignment_that_a_full_disk_refused_is_written_later(lab):
    tables = grid(3, 1, machines=3, **MANUAL | {"replace_after_seconds": 600})
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 100_000}, **tables)
    disks = Disks(lab)
    disk, train = disks.new(300e6), lab.start("train", job)
    join(lab, job, train, a=disk, b=lab.folder / "b", c=lab.folder / "c")
    train.wait_for("an epoch", job.run.latest_epoch)
    train.terminate()
    train.finish(code=None)
    (written,) = disks.seen(disk).glob("*/assignment")
    # A mount in the draft's place refuses the write, whatever else is removed meanwhile.
    draft = disk / written.parent.name / "assignment.new"
    full = disks.new(4096)
    (disks.seen(full) / "rest").write_bytes(bytes(4096))
    for file in (draft, full / "draft"):
        disks.seen(file).touch()
    lab.run("mount", "--bind", full / "draft", draft)
    train = lab.start("train", job.update(training={"epochs": 123_456}))
    wait_until("the new job", lambda: has_the_new_job(next(lab.folder.glob("b/*/assignment"))))
    saved = job.run.latest_epoch()
    train.wait_for(
        "more epochs", lambda: job.run.events("resumed") and job.run.latest_epoch() > saved
    )
    assert not has_the_new_job(written)
    lab.run("umount", draft)
    wait_until("the assignment", lambda: has_the_new_job(written))


def has_the_new_job(assignment) -> bool:
    return '"epochs":123456' in assignment.read_text()
