"""Weights that are far apart get a second 8-bit digit, unless their run began without."""

import json

import pytest
from safetensors.numpy import save_file

import graphs
from harness import grid, rewrite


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


def test_and_a_run_that_goes_on_from_it_has_them(lab, far_apart):
    old, new = begun_without(lab, far_apart()), far_apart()
    lab.stratum("train", new, "--from", old.run)
    assert new.run.history() == lab.reference(far_apart()).history()
