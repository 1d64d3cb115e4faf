"""An epoch outlives both of its whole copies, since every other machine keeps its nodes' shards."""

import contextlib
import shutil
from pathlib import Path

import psutil
import pytest

import graphs
from faults import Underway
from harness import grid
from sites import MANUAL
from test_passes import end, join

#: Each stage is on at least three machines. In the second, no machine has all stages.
GRIDS = {
    "whole": grid(4, 2, machines=4),
    "split": grid(3, 2, machines=6),
}


def finished(lab, tables: dict, **model):
    job = lab.job(
        lab.dataset(graphs.messy()), model=model, training={"epochs": 4, "eval_every": 0}, **tables
    )
    lab.train(job)
    return job


def local_shards(job) -> list[Path]:
    return sorted(job.run.folder.glob("machines/*/local/epochs/000004/*.safetensors"))


def lose_both_holders(job) -> None:
    for name in job.run.events("epoch_saved")[-1]["machines"]:
        shutil.rmtree(job.run.folder / "machines" / name)
    assert not any(job.run.folder.glob("machines/*/epochs/000004"))


def exported(lab, run) -> bytes:
    lab.stratum("export", run, out := lab.fresh("weights"))
    return out.read_bytes()


@pytest.mark.parametrize("name", GRIDS)
def test_a_run_exports_and_resumes_without_both_holders_of_its_latest_epoch(lab, name):
    job = finished(lab, GRIDS[name])
    weights = exported(lab, job.run)
    assert {it.name for it in job.run.folder.glob("machines/*/local/epochs/*")} == {"000004"}
    lose_both_holders(job)
    assert exported(lab, job.run) == weights
    assert "local shards" in lab.start("verify", job.run).finish(code=1)
    lab.train(job.update(training={"epochs": 7}))
    assert job.run.history()[-1] == lab.reference(job).history()[-1]


@pytest.mark.parametrize("name", GRIDS)
def test_those_of_a_former_host_serve_too(lab, name):
    """All who have the first stage lie in the run's folder, as the Ray launcher fetches them."""
    job = finished(lab, GRIDS[name])
    lose_both_holders(job)
    (hosts := job.run.folder / "ray").mkdir()
    for disk in [it.parents[3] for it in local_shards(job) if it.name.startswith("stage-0")]:
        disk.rename(hosts / disk.name)
    lab.train(job.update(training={"epochs": 7}))
    assert job.run.history()[-1] == lab.reference(job).history()[-1]


def test_a_bad_local_shard_is_told_of_and_never_used(lab):
    job = finished(lab, grid(4, 1, machines=4))
    weights = exported(lab, job.run)
    first, second = local_shards(job)
    first.write_bytes(first.read_bytes() + b"?")
    assert "local shards of epoch 4 are corrupt" in lab.start("verify", job.run).finish(code=1)
    lose_both_holders(job)
    assert exported(lab, job.run) == weights
    second.write_bytes(first.read_bytes())
    lab.stratum("export", job.run, lab.fresh("weights"), code=1)
    refusal = lab.stratum("train", job.update(training={"epochs": 5}), code=1).stderr
    assert "every copy of saved epoch 4 is lost" in refusal


@pytest.mark.parametrize("epochs", [4, 6])
def test_train_makes_epoch_0_again_when_both_of_its_copies_are_lost(lab, epochs):
    job = finished(lab, grid(2, 1))
    lab.stratum("export", job.run, before := lab.fresh("weights"), "--epoch", 0)
    for copy in list(job.run.folder.glob("machines/*/epochs/000000")):
        shutil.rmtree(copy)
    assert "`stratum train` makes it again" in lab.stratum("verify", job.run, code=1).stderr
    lab.train(job.update(training={"epochs": epochs}))
    lab.stratum("verify", job.run)
    lab.stratum("export", job.run, after := lab.fresh("weights"), "--epoch", 0)
    assert after.read_bytes() == before.read_bytes()


def test_learned_embeddings_are_only_copied(lab):
    job = finished(lab, GRIDS["whole"], embeddings="learned")
    assert not local_shards(job)
    lab.stratum("verify", job.run)


def test_training_goes_on_when_both_holders_are_destroyed_without_notice(lab):
    tables = grid(4, 2, machines=8, **MANUAL | {"replace_after_seconds": 8})
    job = lab.job(lab.dataset(graphs.messy()), training={"batches_per_epoch": 10}, **tables)
    underway = Underway(lab, job)
    join = [
        "--join",
        underway.train.join_address(),
        "--credentials",
        job.run.folder / "credentials",
    ]
    agents = {
        name: lab.start("agent", *join, "--name", name, "--dir", lab.folder / name)
        for name in "abcdefghij"
    }
    underway.save_more()
    # While a node is frozen nothing is saved, so the holders stay those of the latest epoch.
    nodes = underway.pids("node")
    children = (psutil.Process(agent.pid).children(recursive=True) for agent in agents.values())
    frozen = next(it for family in children for it in family if it.pid in nodes)
    frozen.suspend()
    underway.wait_for("the stall", lambda: job.run.events("stalled"))
    before, last = len(job.run.events()), job.run.events("epoch_saved")[-1]
    holders = [psutil.Process(agents[name].pid) for name in last["machines"]]
    doomed = [frozen, *holders, *(it for one in holders for it in one.children(recursive=True))]
    for process in doomed:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    for name in last["machines"]:
        shutil.rmtree(lab.folder / name, ignore_errors=True)
    underway.await_recovery(before)
    underway.interrupt()
    assert job.run.events("resumed")[-1]["epoch"] >= last["epoch"]
    job.update(training={"epochs": job.run.latest_epoch()})
    assert (
        job.run.history()[: last["epoch"] + 2] == lab.reference(job).history()[: last["epoch"] + 2]
    )


def test_a_new_command_goes_on_from_local_shards_and_collects_the_epoch(lab):
    tables = grid(4, 1, machines=4, **MANUAL)
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 4, "eval_every": 0}, **tables)
    train = lab.start("train", job)
    agents = join(lab, job, train, "abcd")
    train.finish()
    end(*agents)
    weights = exported(lab, job.run)
    for copy in [job.run.folder / "kept", *lab.folder.glob("[abcd]/*/epochs/000004")]:
        shutil.rmtree(copy)
    train = lab.start("train", job.update(training={"epochs": 5}))
    agents = join(lab, job, train, "abcd")
    train.finish()
    end(*agents)
    lab.stratum("export", job.run, out := lab.fresh("weights"), "--epoch", 4)
    assert out.read_bytes() == weights
    assert job.run.history() == lab.reference(job).history()


def test_an_epoch_that_is_left_only_in_local_shards_is_rebuilt_when_it_is_collected(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 4}, **GRIDS["split"])
    best = lab.train(job).events("finished")[-1]["best_epoch"]
    lab.train(job.update(training={"epochs": 7, "eval_every": 0}))
    lab.stratum("export", job.run, before := lab.fresh("weights"), "--epoch", best)
    for copy in list(job.run.folder.glob(f"machines/*/epochs/{best:06}")):
        shutil.rmtree(copy)
    # No coordinator sees the earlier machines, so none can repair it first.
    train = lab.start("train", job.update(training={"epochs": 8}, **grid(2, 1, **MANUAL)))
    agents = join(lab, job, train, "ab")
    train.finish()
    end(*agents)
    assert all(
        (job.run.folder / it / f"epochs/{best:06}").exists() for it in ("kept", "kept/second")
    )
    shutil.rmtree(job.run.folder / "machines")
    lab.stratum("export", job.run, after := lab.fresh("weights"), "--epoch", best)
    assert after.read_bytes() == before.read_bytes()
