"""Commands that meet a run while another command trains it."""

import shutil
import signal

import graphs
from harness import Run, grid
from sites import Site
from test_from import successor


def test_a_run_that_moves_on_while_it_is_taken_over_gives_its_new_latest_epoch(lab):
    tables = {"training": {"epochs": 3, "keep_epochs": 1}, "optimizer": {"lr": 1e-5}}
    old = lab.job(lab.dataset(graphs.messy()), **tables, **grid(2, 1))
    lab.train(old)
    run = Run(lab.fresh("reference"))
    command = lab.start("reference", successor(lab, old), "--run", run, "--from", old.run)
    # It has chosen its epoch before it makes its folder, and copies it just afterwards.
    while not run.folder.exists():
        assert command.poll() is None or run.folder.exists()
    command.send_signal(signal.SIGSTOP)
    lab.train(old.update(training={"epochs": 8}))
    command.send_signal(signal.SIGCONT)
    command.finish()
    assert run.history()[-1] == lab.reference(successor(lab, old)).history()[-1]


def test_a_newer_train_of_the_same_job_stops_the_one_in_another_folder(lab):
    older = Site(lab).underway
    job = successor(lab, older.job, older.job.tables["training"]["epochs"])
    shutil.copytree(older.run.folder / "credentials", job.run.folder / "credentials")
    shutil.copy(older.run.folder / "roster.json", job.run.folder)
    newer = lab.start("train", job)
    assert "taken this run over" in older.train.finish(code=1)
    newer.wait_for("more epochs", lambda: job.run.latest_epoch() > older.run.latest_epoch() + 3)
