"""Each stored run opens, exports, predicts and goes on, with the release's own bits."""

import hashlib
import json
import re
import shutil
import tarfile
import tomllib
from pathlib import Path

import numpy as np
import pytest

from harness import Job, Lab, Run
from test_foreign_runs import edit_assignment

RUNS = ["float32", "int8", "stale", "embeddings", "traced", "interrupted", "crashed"]
# What `make_backups` made with the third release, and with 0.2.0.
ARCHIVES = ("backups", "0.2.0")
BACKED_UP = [
    f"{archive}/{it}"
    for archive in ARCHIVES
    for it in ("float32", "embeddings", "restored", "successor", "crashed")
]
RUNS += BACKED_UP
RUNS += [f"{archive}/{it}" for archive in ARCHIVES for it in ("int8", "int16", "traced")]


def unpack(lab: Lab, name: str) -> tuple[Run, int, list[tuple]]:
    """The run, its latest epoch, and the history that the release gives it to its job's end."""
    stem, _, name = name.rpartition("/")
    with tarfile.open(Path(__file__).with_name(f"{stem or 'stored'}.tar.xz")) as archive:
        wanted = {name, "classes", "pairs"}
        members = [it for it in archive if re.split("[./]", it.name[2:])[0] in wanted]
        archive.extractall(lab.folder, members, filter="tar")
    results = json.loads((lab.folder / f"{name}.json").read_text())
    return Run(lab.folder / name), results["epoch"], list(map(tuple, results["history"]))


@pytest.mark.parametrize("name", RUNS)
def test_it_verifies_exports_and_predicts(lab: Lab, name: str) -> None:
    run, epoch, history = unpack(lab, name)
    assert json.loads(lab.stratum("status", run, "--json").stdout)["epoch"] == epoch
    lab.stratum("verify", run)
    weights = lab.export(run)
    digest = hashlib.sha256(b"".join(weights[key].tobytes() for key in sorted(weights)))
    assert digest.hexdigest() == history[epoch - 1][1]
    assert lab.export(run, "--epoch", 0).keys() == weights.keys()

    name = run.folder.name
    dataset = "pairs" if name == "embeddings" else "classes"
    lab.stratum("predict", run, "now.npy", "--dataset", dataset)
    now, then = (np.load(lab.folder / f"{stem}.npy") for stem in ("now", name))
    assert now.tobytes() == then.tobytes()


@pytest.mark.parametrize("name", RUNS)
def test_it_goes_on(lab: Lab, name: str) -> None:
    run, epoch, history = unpack(lab, name)
    lab.stratum("train", f"{run.folder}.toml")
    assert run.events("resumed")[-1]["epoch"] == epoch
    assert [it[:3] for it in run.history()] == [it[:3] for it in history]
    if name in BACKED_UP:
        backup = Run(run.folder.with_suffix(".backup"))
        lab.stratum("verify", backup)
        np.testing.assert_equal(lab.export(backup, "--epoch", history[-1][0]), lab.export(run))


@pytest.mark.parametrize("name", BACKED_UP)
def test_it_goes_on_from_its_backup_alone(lab: Lab, name: str) -> None:
    run, _, history = unpack(lab, name)
    shutil.rmtree(run)
    lab.stratum("verify", backup := run.folder.with_suffix(".backup"))
    lab.stratum("train", f"{run.folder}.toml", code=2)
    lab.stratum("train", f"{run.folder}.toml", "--redo-lost-epochs")
    assert [it[:3] for it in run.history()] == [it[:3] for it in history]
    np.testing.assert_equal(lab.export(Run(backup), "--epoch", history[-1][0]), lab.export(run))


def test_its_backup_gives_an_epoch_without_its_description(lab: Lab) -> None:
    run, epoch, history = unpack(lab, "backups/float32")
    backup = run.folder.with_suffix(".backup")
    next(backup.glob("*/run.json")).unlink()
    np.testing.assert_equal(lab.export(Run(backup), "--epoch", epoch), lab.export(run))
    assert "run.json" in lab.stratum("verify", backup, code=1).stderr

    shutil.rmtree(run)
    said = lab.stratum("train", f"{run.folder}.toml", "--from", backup.rename(lab.fresh("old")))
    assert "which epochs were found wrong" in said.stderr
    assert [it[:3] for it in run.history()] == [it[:3] for it in history]


def test_a_copy_does_not_take_its_backup(lab: Lab) -> None:
    run, _, _ = unpack(lab, "backups/float32")

    def as_trained_here(assignment: dict) -> None:
        job = assignment["subject"]["job"]
        job["run"], job["training"]["backup"] = str(run.folder), f"{run.folder}.backup"

    edit_assignment(run, as_trained_here)
    tables = tomllib.loads(Path(f"{run.folder}.toml").read_text())
    copy = Job(lab.fresh("job", ".toml"), tables | {"run": "copy"})
    shutil.copytree(run, copy.run)
    assert "is a copy of the run" in lab.stratum("train", copy, code=2).stderr
