"""Weights that are far apart get a second 8-bit digit, unless their run began without."""

import json
import zlib

import pytest
from safetensors.numpy import save_file

import graphs
from harness import grid, rewrite
from test_recompute import forge


def with_large_weights(lab, size):
    """Makes jobs in which one weight of each hidden matrix dwarfs its row and its column."""
    dataset, model = lab.dataset(graphs.messy()), {"kind": "sage", "hidden_channels": 70}
    weights = lab.export(lab.reference(lab.job(dataset, model=model)), "--epoch", 0)
    hidden = [matrix for matrix in weights.values() if matrix.shape == (70, 70)]
    assert hidden
    for matrix in hidden:
        matrix[1, 66] = size
    save_file(weights, path := lab.fresh("weights", ".safetensors"))
    tables = {"model": model | {"initial_weights": str(path)}, "training": {"precision": "int8"}}
    return lambda: lab.job(dataset, **tables)


@pytest.fixture
def far_apart(lab):
    """Far enough for second digits, and near enough for a run without them to go on."""
    return with_large_weights(lab, 3.5)


def test_second_digits_are_the_same_on_any_grid_and_processor(lab):
    far_apart = with_large_weights(lab, 30)
    job = far_apart()
    for epochs, isa, shape in [(2, "best", (3, 2)), (4, "avx2", (1, 3)), (6, "portable", (2, 1))]:
        job.update(training={"epochs": epochs}, **grid(*shape, {"hub_degree": 40}))
        lab.train(job, env={"STRATUM_ISA": isa})
    assert job.run.history() == lab.reference(far_apart()).history()


def begun_without(lab, job):
    """Saves the job's epoch 0 as a build without second digits did."""
    job.update(training={"epochs": 0}, **grid(2, 1))
    path = lab.train(job).folder / "assignment.json"
    assignment = json.loads(path.read_text())
    assert assignment["subject"]["model"].pop("two_digits")
    rewrite(path, json.dumps(assignment))
    return job


def test_a_run_that_began_without_them_goes_on_without(lab, far_apart):
    job = begun_without(lab, far_apart())
    said = lab.stratum("train", job.update(training={"epochs": 6})).stderr
    assert "as by the build that began its run" in said
    assert job.run.history() == lab.reference(job).history()
    assert job.run.history()[0] != lab.reference(far_apart()).history()[0]
    lab.stratum("verify", job.run, "--recompute", 6)


def test_unless_it_needs_them(lab):
    job = begun_without(lab, with_large_weights(lab, 30)())
    said = lab.stratum("train", job.update(training={"epochs": 6}), code=1).stderr
    assert "error (diverged): epoch 1" in said and ".weight to 8 bits" in said


def weights_of(run) -> list:
    return [saved[:3] for saved in run.history()]


def with_a_wrong_epoch(lab, job):
    """An earlier build's run whose epoch 3 was found wrong, and the weights that it should have."""
    old = begun_without(lab, job).update(training={"keep_epochs": "all", "epochs": 4})
    right = weights_of(lab.train(old))
    forge(old, lr=0.0100001)
    lab.stratum("verify", old.run, "--recompute", 3, code=1)
    forge(old, lr=0.01)
    return old, right


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_and_so_does_one_that_is_salvaged_from_it(lab, far_apart, is_interrupted):
    old, right = with_a_wrong_epoch(lab, far_apart())
    new, salvage = far_apart().update(optimizer={"lr": 0.01}), ["--salvage", old.run]
    if is_interrupted:
        # The epochs are taken over before the job is planned.
        lab.stratum("train", new.update(cluster={"memory": "1MB"}), *salvage, code=3)
        new.update(cluster={"memory": None}, optimizer={"lr": 0.02})
        assert "`optimizer.lr`" in lab.stratum("train", new, code=2).stderr
        salvage = []
    lab.stratum("train", new.update(training={"epochs": 4}, optimizer={"lr": 0.01}), *salvage)
    assert weights_of(new.run) == right == weights_of(lab.reference(new))


@pytest.mark.parametrize("names_its_job", [True, False])
def test_and_one_that_an_earlier_build_began_to_salvage(lab, far_apart, names_its_job):
    old, right = with_a_wrong_epoch(lab, far_apart())
    new = far_apart().update(optimizer={"lr": 0.01}, training={"epochs": 4})
    lab.stratum("train", new.update(cluster={"memory": "1MB"}), "--salvage", old.run, code=3)
    (new.run.folder / "kept/salvaged").unlink()
    for path in [] if names_its_job else new.run.folder.glob("kept/epochs/*/manifest"):
        manifest = json.loads(path.read_text().split(" ", 1)[1])
        manifest.pop("job", None)
        text = json.dumps(manifest)
        path.write_text(f"{zlib.crc32(text.encode()):08x} {text}\n")
    assert weights_of(lab.train(new.update(cluster={"memory": None}))) == right
