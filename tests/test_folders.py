"""Stratum overwrites only its own files, and other users can neither read nor prepare them."""

import os
import shutil
from dataclasses import replace
from pathlib import Path

import pytest

import graphs
import stratum
from harness import grid, wait_until
from sites import MANUAL, Site

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def contents(folder: Path) -> dict[Path, bytes | None]:
    return {path: path.read_bytes() if path.is_file() else None for path in folder.rglob("*")}


@pytest.mark.parametrize(
    "name", ["plan.json", "job.json", "events.jsonl", "machines/x/outbox/letter"]
)
def test_a_folder_that_is_not_a_run_is_left_alone(lab, name):
    job = lab.job(lab.dataset(graphs.messy()))
    (precious := job.run.folder / name).parent.mkdir(parents=True)
    precious.write_text('{"mine": true}\n')
    before = contents(job.run.folder)
    assert "is not a run" in lab.stratum("train", job, code=2).stderr
    assert "is not a run" in lab.stratum("reference", job, "--run", job.run, code=2).stderr
    assert contents(job.run.folder) == before


def test_a_run_may_begin_beside_its_job_file_and_its_log(lab):
    job = lab.job(lab.dataset(graphs.messy()))
    job.run.folder.mkdir()
    (job.run.folder / "train.log").touch()
    shutil.copy(job, job.run.folder)
    lab.train(job)


def test_an_export_overwrites_only_the_file_that_it_is_given(lab):
    run = lab.reference(lab.job(lab.dataset(graphs.messy())))
    (precious := lab.fresh("precious")).write_text("mine")
    (lab.folder / "weights.partial").symlink_to(precious)
    lab.stratum("export", run, "weights")
    assert precious.read_bytes() == b"mine"


def test_a_job_that_the_machines_refuse_does_not_replace_the_runs_own(lab):
    site = Site(lab)
    site.underway.interrupt()
    accepted = (site.run.folder / "job.json").read_text()
    lab.stratum("train", site.underway.job.update(cluster={"memory": "1MB"}), code=3)
    assert (site.run.folder / "job.json").read_text() == accepted


def test_python_replaces_only_its_own_job_file_and_only_with_a_job_that_was_accepted(lab):
    run, training = lab.fresh("run"), stratum.Training(epochs=2)
    job = stratum.Job(lab.dataset(graphs.messy()), run, stratum.GCN(2, 8), training=training)
    job.train(progress=False)
    accepted = (job_file := Path(f"{run}.toml")).read_text()
    with pytest.raises(stratum.BadInputError):
        replace(job, model=stratum.GCN(3, 8)).train(progress=False)
    assert job_file.read_text() == accepted

    replace(job, training=stratum.Training(epochs=3)).train(progress=False)
    assert "epochs = 3\n" in job_file.read_text()
    lab.stratum("train", job_file)

    job_file.write_text(edited := job_file.read_text() + "# For the paper.\n")
    with pytest.warns(UserWarning, match="left as it is"):
        replace(job, training=stratum.Training(epochs=4)).train(progress=False)
    assert job_file.read_text() == edited


def test_no_other_user_can_enter_a_folder_with_data_in_it(lab):
    site = Site(lab)
    site.underway.interrupt()
    # A user may open the run's folder, to share its curves.
    (emulated := lab.job(site.underway.job.tables["dataset"], **grid(2, 1))).run.folder.mkdir()
    lab.train(emulated)
    folders = [*lab.folder.glob("[abc]/*"), site.run.folder, site.run.folder / "kept"]
    folders += emulated.run.folder.glob("machines/*")
    assert len(folders) == 7
    assert {folder.stat().st_mode & 0o777 for folder in folders} == {0o700}


@needs_root
def test_a_folder_that_another_user_made_first_is_not_used(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    train = lab.start("train", job)
    place = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
    theirs = lab.planted("scratch")
    for folder in (theirs, theirs / "m0"):
        agent = lab.start("agent", *place, "--dir", folder)
        wait_until("an answer", lambda: agent.log.read_text().endswith("\n"))  # noqa: B023
        assert "belongs to another user" in agent.log.read_text()
        agent.finish(code=2)
    local = lab.job(job.tables["dataset"], run=str(theirs / "run"))
    assert "belongs to another user" in lab.stratum("train", local, code=2).stderr
    assert not contents(theirs)
