"""The small files of a run: a damaged one is rebuilt or is an error, and is never absent."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest

import graphs
import stratum
from faults import status
from harness import grid
from sites import Site


def damage(path: Path, old: bytes, new: bytes) -> None:
    assert old in (content := path.read_bytes())
    path.write_bytes(content.replace(old, new))


def test_a_changed_digit_changes_no_prediction_and_lets_no_other_job_in(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    lab.stratum("predict", run, "right.npy")
    damage(run.folder / "assignment.json", b"0.9", b"0.1")
    lab.stratum("predict", run, "later.npy")
    assert np.array_equal(np.load(lab.folder / "right.npy"), np.load(lab.folder / "later.npy"))

    for path in run.folder.glob("*assignment.json*"):
        damage(path, b'"spec"', b'"spek"')
    shutil.rmtree(run.folder / "machines")
    refusal = lab.stratum("train", job.update(optimizer={"lr": 0.05}), code=1).stderr
    assert "assignment.json is damaged" in refusal


def test_files_without_a_checksum_are_read_as_before(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    for spare in run.folder.glob(".*.spare"):
        spare.unlink()
    for path in run.folder.glob("*.json"):
        path.write_text(json.dumps(json.loads(path.read_text())))
    lab.stratum("report", run)
    assert lab.train(job.update(training={"epochs": 8})).latest_epoch() == 8


def test_an_emptied_roster_does_not_lose_the_machines(lab):
    site = Site(lab)
    site.underway.train.kill()
    site.underway.train.wait()
    (site.run.folder / "roster.json").write_bytes(b"")
    assert json.loads(lab.stratum("status", site.run, "--json").stdout)["state"] != "stopped"
    (site.run.folder / ".roster.json.spare").write_bytes(b"")
    assert "roster.json is damaged" in lab.stratum("status", site.run, code=1).stderr
    assert "roster.json is damaged" in lab.stratum("train", site.underway.job, code=1).stderr


def test_a_file_that_is_cut_short_of_its_checksum_is_not_believed(lab):
    run = lab.reference(lab.job(lab.dataset(graphs.messy())))
    path = run.folder / "job.json"
    path.write_bytes(path.read_bytes().rstrip())
    damage(path, b'"epochs":6', b'"epochs":7')
    assert status(lab, run)["epochs"] == 6
    assert stratum.Run(run.folder, "", None)._recorded("job")["training"]["epochs"] == 6


def test_a_file_that_is_rewritten_without_its_checksum_is_not_believed(lab):
    run = lab.reference(lab.job(lab.dataset(graphs.messy())))
    path = run.folder / "job.json"
    path.write_text(json.dumps(json.loads(path.read_text())))
    damage(path, b'"epochs": 6', b'"epochs": 7')
    assert status(lab, run)["epochs"] == 6
    spare = run.folder / ".job.json.spare"
    spare.write_bytes(spare.read_bytes().rstrip())
    assert "job.json is damaged" in lab.stratum("status", run, code=1).stderr
    with pytest.raises(stratum.BadInputError, match="fails its checksum"):
        stratum.Run(run.folder, "", None)._recorded("job")


def test_a_rewritten_assignment_changes_no_prediction_and_lets_no_other_job_in(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    lab.stratum("predict", run, "right.npy")
    path = run.folder / "assignment.json"
    assignment = json.loads(path.read_text())
    assignment["subject"]["job"]["optimizer"]["lr"] = 0.05
    job.update(optimizer={"lr": 0.05}, training={"epochs": 8})
    path.write_text(json.dumps(assignment))
    assert "`optimizer.lr` was 0.01" in lab.stratum("train", job, code=2).stderr
    path.write_text(json.dumps(assignment).replace("0.9", "0.1"))
    lab.stratum("predict", run, "later.npy")
    assert np.array_equal(np.load(lab.folder / "right.npy"), np.load(lab.folder / "later.npy"))

    path.write_text(json.dumps(assignment))
    checked = job.update(training={"recompute_every": 8, "epochs": 6})
    assert "`optimizer.lr` was 0.01" in lab.stratum("train", checked, code=2).stderr
    lab.stratum("verify", run, "--recompute", 6)


def test_no_damage_to_the_assignment_passes_for_an_edit(lab):
    run = lab.train(lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    path = run.folder / "assignment.json"
    path.write_bytes(path.read_bytes().rstrip().replace(b'"lr":0.01', b'"lr":0.05'))
    assert "edited" not in lab.stratum("verify", run, "--recompute", 6).stderr


def claim_rate(run, lr: float) -> None:
    """Rewrites `assignment.json` alone, as a user's program would."""
    path = run.folder / "assignment.json"
    assignment = json.loads(path.read_text())
    assignment["subject"]["job"]["optimizer"]["lr"] = lr
    path.write_text(json.dumps(assignment))


def test_a_run_trains_on_with_its_own_job_beside_an_edit(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    claim_rate(run, 0.05)
    job.update(optimizer={"lr": 0.01}, training={"epochs": 8})
    assert lab.train(job).history() == lab.reference(job).history()


def test_a_bit_that_flips_in_a_reformatted_assignment_marks_no_epoch_as_wrong(lab):
    run = lab.train(lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    claim_rate(run, 0.01)
    damage(run.folder / "assignment.json", b'"lr": 0.01', b'"lr": 0.05')
    lab.stratum("verify", run, "--recompute", 6)


def test_an_edit_of_both_files_marks_no_epoch_as_wrong(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    claim_rate(run, 0.05)
    job.update(optimizer={"lr": 0.05})
    lab.stratum("verify", run, "--recompute", 6)


def test_an_edit_of_one_file_alone_marks_no_epoch_as_wrong(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    job.update(optimizer={"lr": 0.05})
    lab.stratum("verify", run, "--recompute", 6)
    claim_rate(run, 0.0100001)
    lab.stratum("verify", run, "--recompute", 6)
    job.path.unlink()
    claim_rate(run, 0.05)
    lab.stratum("verify", run, "--recompute", 6)


def test_an_edit_is_not_believed_in_a_copy_that_lacks_the_hidden_files(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    for spare in run.folder.glob(".*.spare"):
        spare.unlink()
    claim_rate(run, 0.05)
    job.update(optimizer={"lr": 0.05}, training={"epochs": 8})
    assert "`optimizer.lr` was 0.01" in lab.stratum("train", job, code=2).stderr
    lab.stratum("verify", run, "--recompute", 6)
    (run.folder / ".assignment.json.spare").unlink(missing_ok=True)
    claim_rate(run, 0.05)
    shutil.rmtree(run.folder / "machines")
    assert "assignment.json is damaged" in lab.stratum("train", job, code=1).stderr
