"""A command that cannot start says so at once, and a stall before the start changes nothing."""

import pytest

import graphs
from faults import status
from harness import grid
from test_hung_files import hang_reads
from test_small_files import claim_rate
from test_special_files import pipe_in_place_of


@pytest.fixture
def job(lab):
    return lab.job(lab.dataset(graphs.messy()), **grid(2, 1))


def after_a_stall(lab, job, code: int) -> str:
    """What `train` says if its dataset hangs until that is logged."""
    switch = hang_reads(lab, str(job.tables["dataset"]), HANG_ONLY="train")
    switch.touch()
    train = lab.start("train", job)
    train.wait_for("the stall", lambda: job.run.events("stalled"))
    switch.unlink()
    return train.finish(code)


@pytest.mark.parametrize("is_there", [False, True])
def test_no_pass_waits_for_an_etcd_that_cannot_be_run(lab, job, is_there):
    run, etcd = lab.train(job), lab.fresh("etcd")
    started = run.started()
    if is_there:
        etcd.touch()
    for command in (["predict", run, "out.npy"], ["verify", run, "--recompute", 6], ["train", job]):
        assert f"etcd at {etcd}" in lab.start(*command, env={"STRATUM_ETCD": str(etcd)}).finish(1)
    assert run.started() == started


def test_an_edit_is_refused_after_a_stall(lab, job):
    claim_rate(lab.train(job), 0.05)
    job.update(optimizer={"lr": 0.05}, training={"recompute_every": 8})
    assert "`optimizer.lr` was 0.01" in after_a_stall(lab, job, code=2)


def test_a_new_job_that_stalls_and_is_refused_leaves_no_folder(lab, job):
    after_a_stall(lab, job.update(cluster={"memory": "1MB"}), code=3)
    assert not job.run.folder.exists()


def test_a_job_that_stalls_and_is_refused_leaves_an_older_run_ended(lab, job):
    run = lab.train(job)
    ending = run.events()[-1]
    after_a_stall(lab, job.update(optimizer={"lr": 0.05}), code=2)
    assert run.events()[-1] | {"time": 0} == ending | {"time": 0}
    assert status(lab, run)["state"] == "finished"


def test_a_pipe_in_place_of_the_assignment_holds_no_check_up(lab, job):
    run = lab.train(job)
    pipe_in_place_of(run.folder / "assignment.json")
    lab.start("verify", run, "--recompute", 6).finish(None)
