"""Weights that are far apart get a second 8-bit digit."""

import json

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


def test_second_digits_are_the_same_on_any_grid_and_processor(lab):
    far_apart = with_large_weights(lab, 30)
    job = far_apart()
    for epochs, isa, shape in [(2, "best", (3, 2)), (4, "avx2", (1, 3)), (6, "portable", (2, 1))]:
        job.update(training={"epochs": epochs}, **grid(*shape, {"hub_degree": 40}))
        lab.train(job, env={"STRATUM_ISA": isa})
    assert job.run.history() == lab.reference(far_apart()).history()


def test_a_run_that_began_without_them_goes_on_only_in_a_new_one(lab):
    far_apart = with_large_weights(lab, 30)
    old, new = far_apart().update(training={"epochs": 2}, **grid(2, 1)), far_apart()
    path = lab.train(old).folder / "assignment.json"
    assignment = json.loads(path.read_text())
    assert assignment["subject"]["model"].pop("two_digits")
    rewrite(path, json.dumps(assignment))
    for command in (["train", old], ["verify", old.run, "--recompute", 2]):
        assert "computes this job otherwise" in lab.stratum(*command, code=2).stderr
    lab.export(old.run)
    for options in ([], ["--new-graph", old.tables["dataset"]]):
        lab.stratum("predict", old.run, lab.fresh("out", ".npy"), *options)
    lab.stratum("train", new, "--from", old.run)
    assert [it[:3] for it in new.run.history()] == [it[:3] for it in lab.reference(new).history()]
