"""The copies in a run's folder stand in for those of the machines, whenever those are lost."""

import shutil

import pytest

import graphs
from faults import Underway
from harness import grid, kill_with_descendants, wait_until
from sites import MANUAL
from test_other_machines import rot, start_agents


def start_mirrored(lab, job, address: str, names) -> list:
    """Agents as Slurm's are started."""
    mirrors = job.run.folder / "machines"
    return [start_agents(lab, job, address, [it], "--mirror", mirrors / it)[0] for it in names]


def kill(agent) -> None:
    kill_with_descendants(agent.pid)


@pytest.mark.parametrize("command", [["predict", "logits.npy"], ["verify", "--recompute", 6]])
def test_a_pass_takes_its_epoch_from_the_folder_if_the_machines_copies_have_rotted(lab, command):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    train = lab.start("train", job)
    start_agents(lab, job, train.join_address(), "ab")
    train.finish()
    for ledger in lab.folder.glob("[ab]/*/ledger"):
        rot(ledger.parent, 5)
        rot(ledger.parent, 6)
    lab.stratum(command[0], job.run, *command[1:])


def test_a_stalled_run_goes_on_from_the_mirrors_of_its_lost_holders(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    underway = Underway(lab, job)
    address = underway.train.join_address()
    holders = start_mirrored(lab, job, address, "ab")
    underway.save_more(10)
    # With so many, etcd has five members, and outlives two.
    start_mirrored(lab, job, address, "cdefghij")
    underway.wait_for("etcd", lambda: len(underway.pids("etcd")) >= 6)
    underway.save_more(200)
    before = len(job.run.events())
    for agent in holders:
        kill(agent)
    underway.await_recovery(before)
    assert "from the run's folder" in underway.train.log.read_text()
    underway.interrupt()
    # A last epoch is always evaluated, which the one that a run was stopped at need not be.
    job.update(training={"epochs": job.run.latest_epoch() + 1})
    assert job.run.history() == lab.reference(job).history()[:-1]
    lab.export(job.run, "--epoch", 0)


def test_a_mirror_that_rots_under_its_agent_is_mended(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    train = lab.start("train", job.update(training={"epochs": 2}))
    start_mirrored(lab, job, train.join_address(), "ab")
    train.finish()
    a, b = (job.run.folder / "machines" / name for name in "ab")
    rot(a, 2)
    (a / "epochs/000001/stage-0.safetensors").unlink()
    shutil.rmtree(b / "epochs/000002")

    def are_whole() -> bool:
        shards = [f"epochs/00000{epoch}/stage-0.safetensors" for epoch in (1, 2)]
        return all(
            (it / shard).exists()
            and (it / shard).read_bytes() == (job.run.folder / "kept" / shard).read_bytes()
            for it in (a, b)
            for shard in shards
        )

    wait_until("the repair", are_whole)


def test_the_mirrors_stand_in_for_copies_that_rot_on_both_machines(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    train = lab.start("train", job)
    start_mirrored(lab, job, train.join_address(), "ab")
    train.finish()
    shutil.rmtree(job.run.folder / "kept")
    for ledger in lab.folder.glob("[ab]/*/ledger"):
        rot(ledger.parent, 6)
    lab.train(job.update(training={"epochs": 8}))
    assert job.run.history() == lab.reference(job).history()
