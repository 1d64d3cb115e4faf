"""No command waits for ever for a machine that it can do without, or fails as a run moves on."""

import shutil

import numpy as np

import stratum
from harness import wait_until
from sites import Site
from test_answers import job as job
from test_answers import shim as shim
from test_hung_files import hang_reads


def test_predict_does_without_a_machine_that_has_left(lab):
    site = Site(lab)
    site.underway.interrupt()
    lab.stratum("predict", site.run, "all.npy")
    site.agents["a"].terminate()
    site.agents["a"].finish()
    assert "replanned" in lab.stratum("predict", site.run, "rest.npy").stderr
    np.testing.assert_equal(np.load(lab.folder / "rest.npy"), np.load(lab.folder / "all.npy"))
    site.join("a", site.agent_address("b"))
    site.underway.conclude()


def test_verify_names_a_machine_whose_disk_hangs(lab):
    site = Site(lab)
    site.underway.interrupt()
    hang_reads(lab, "kept/second/epochs/000000/stage").touch()
    assert "kept/second does not answer" in lab.stratum("verify", site.run).stdout


def test_parts_go_on_to_a_later_epoch_if_theirs_is_removed(lab, job, shim):
    run = lab.train(job.update(training={"eval_every": 0}))
    (gate := lab.fresh("gate")).touch()
    held = shim | {"GATE": str(gate), "WAITS": str(waits := lab.fresh("waits"))}
    export = lab.start("export", run, "--parts", "parts", env=held)
    export.wait_for("its first read", waits.exists)
    lab.train(job.update(training={"epochs": 12}))
    gate.unlink()
    assert "wrote epoch 12" in export.finish()


def test_python_chooses_the_best_epoch_again_if_it_is_removed(lab, job, monkeypatch):
    run = stratum.Run(lab.train(job).folder, "", None)
    right, outdated = run.best, [run.history[0]]
    chosen = property(lambda _: outdated.pop() if outdated else right)
    monkeypatch.setattr(stratum.Run, "best", chosen)
    np.testing.assert_equal(run.weights("best"), run.weights(right.epoch))


def test_a_long_log_hides_no_standstill_of_the_command(lab, job):
    lab.train(job.update(training={"epochs": 30}))
    hang_reads(lab, job.tables["dataset"]).touch()
    train = lab.start("train", job)
    wait_until("the stall", lambda: "no work moves" in train.log.read_text(), 90)


def test_machines_that_break_off_every_call_are_not_merely_called_silent(lab, job):
    site = Site(lab)
    site.underway.train.terminate()
    site.underway.train.finish(code=1)
    # To either end, that is the same as another version.
    others = lab.train(job).folder / "credentials"
    shutil.copytree(others, site.run.folder / "credentials", dirs_exist_ok=True)
    assert "another version" in lab.stratum("status", site.run, code=1).stderr
    train = lab.start("train", site.underway.job)
    train.wait_for("the warning", lambda: "another version" in train.log.read_text())
