"""A run whose rounding loses what matters saves nothing more, and predicts nothing."""

import json
import os
import re
import signal
import time
import tomllib
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

import graphs
from harness import Run, grid, wait_until

MODEL = {"kind": "sage", "hidden_channels": 32, "num_layers": 3}
INT8 = {"precision": "int8"}
GRIDS = [
    (1, 1, {"stash": "recompute"}),
    (3, 2, {"hub_degree": 40, "stash": "spill"}),
    (2, 4, {"hub_degree": 40}),
]


def verdict(said: str) -> str:
    assert "error (diverged)" in said
    return re.findall(r"epoch \d+, layer .*", said)[-1]


def references_verdict(lab, job) -> str:
    return verdict(lab.stratum("reference", job, "--run", lab.fresh("reference"), code=1).stderr)


def with_unread_column(lab, dataset, size, bias=0) -> dict:
    """A model whose first hidden column is `size * x[0] + bias`, and is read by nothing."""
    weights = lab.export(lab.reference(lab.job(dataset, model=MODEL, training={"epochs": 0})))
    weights["encoder.weight"][0] = weights["encoder.weight"][:, 0] = weights["encoder.bias"][:] = 0
    weights["encoder.weight"][0, 0], weights["encoder.bias"][0] = size, bias
    for name in ("convs.0.lin_l.weight", "convs.0.lin_r.weight"):
        weights[name][:, 0] = 0
    save_file(weights, path := lab.fresh("weights", ".safetensors"))
    return MODEL | {"initial_weights": str(path)}


@pytest.mark.parametrize("size", [100, 1e9])
def test_every_plan_ends_with_the_references_verdict(lab, size):
    dataset = lab.dataset(graphs.messy())
    tables = {"model": with_unread_column(lab, dataset, size), "training": INT8}
    expected = references_verdict(lab, lab.job(dataset, **tables))
    assert re.match(r"epoch 1, layer (encoder|convs\.0): .* was not saved", expected)
    for shape, isa in zip(GRIDS, ["best", "avx2", "portable"], strict=True):
        job = lab.job(dataset, **tables).update(**grid(*shape))
        said = lab.stratum("train", job, code=1, env={"STRATUM_ISA": isa}).stderr
        assert verdict(said) == expected
        assert not job.run.events("epoch_saved")


@pytest.mark.parametrize(
    ("precision", "size", "wider"),
    [("int8", 100, "int16"), ("int8", 1e5, "float32"), ("int16", 1e5, "float32")],
)
def test_the_verdict_gives_the_line_that_mends_it(lab, precision, size, wider):
    dataset = lab.dataset(graphs.messy())
    model, training = with_unread_column(lab, dataset, size), {"precision": precision}
    said = references_verdict(lab, lab.job(dataset, model=model, training=training))
    job = lab.job(dataset, model=model, training=training, **grid(*GRIDS[2]))
    assert verdict(lab.stratum("train", job, code=1).stderr) == said
    line = tomllib.loads(re.search(r"\[training\] (.*), and train it", said)[1])
    assert line == {"layer_precision": {"encoder": wider, "convs.0": wider}}
    job = lab.job(dataset, model=model, training=training | line, **grid(*GRIDS[1]))
    assert lab.train(job).history() == lab.reference(job).history()
    for options in ([], ["--new-graph", dataset]):
        lab.stratum("predict", job.run, lab.fresh("out", ".npy"), *options)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="int16 is advised untried")
def test_so_it_does_if_only_a_few_vertices_have_the_large_column(lab):
    x = (graph := graphs.messy())["x"].copy()
    x[np.random.default_rng(0).random(len(x)) > 0.1, 0] = 0
    dataset = lab.dataset(graph | {"x": x})
    model, training = with_unread_column(lab, dataset, 1e6), {"precision": "int8"}
    said = references_verdict(lab, lab.job(dataset, model=model, training=training))
    line = tomllib.loads(re.search(r"\[training\] (.*), and train it", said)[1])
    job = lab.job(dataset, model=model, training=training | line)
    told = lab.start("reference", job, "--run", job.run).finish(code=None)
    if "and train it" in told:
        pytest.fail("the advised precision ends the run too")
    assert job.run.latest_epoch() == 6


def test_a_precision_for_a_layer_must_name_one_and_belongs_to_the_run(lab):
    training = {"layer_precision": {"convs.3": "int8"}}
    job = lab.job(lab.dataset(graphs.messy()), model=MODEL, training=training, **grid(1, 2))
    assert "`convs.3`, which is no layer" in lab.stratum("train", job, code=2).stderr
    lab.train(job.update(training={"layer_precision": {"convs": "int8", "convs.1": "int16"}}))
    assert job.run.history() == lab.reference(job).history()
    job.update(training={"layer_precision": {"convs": "int8", "convs.1": "float32"}})
    assert "layer_precision" in lab.stratum("train", job, code=2).stderr


@pytest.mark.parametrize("is_suspended", [False, True])
def test_harm_that_grows_in_training_ends_it_there_and_float32_goes_on(lab, is_suspended):
    """Weight decay takes a tenth of all other columns at each step."""
    dataset, decay = lab.dataset(graphs.messy()), {"encoder.weight": 1e5}
    tables = {
        "model": with_unread_column(lab, dataset, 0, bias=1) | {"dropout": 0.1},
        "training": INT8 | {"epochs": 60, "batches_per_epoch": 2, "staleness": 1},
        "optimizer": {"kind": "sgd", "lr": 1e-6, "weight_decay": decay, "clip_grad_norm": 1.0},
    }
    alone = Run(lab.fresh("reference"))
    expected = verdict(
        lab.stratum("reference", lab.job(dataset, **tables), "--run", alone, code=1).stderr
    )
    assert alone.latest_epoch() == int(expected.split()[1].rstrip(",")) - 1
    job = lab.job(dataset, **tables).update(**grid(2, 3))
    train = lab.start("train", job)
    if is_suspended:
        wait_until("the stall", lambda: job.run.events("stalled") or train.poll() is not None)
        train.send_signal(signal.SIGSTOP)
        time.sleep(2.5)
        train.send_signal(signal.SIGCONT)
    assert verdict(train.finish(code=1)) == expected
    saved = job.run.history()
    assert saved == alone.history()
    assert json.loads(lab.stratum("status", job.run, "--json").stdout)["epoch"] == len(saved)

    lab.stratum("export", job.run, weights := lab.fresh("saved", ".safetensors"))
    wider = lab.job(dataset, model=MODEL | {"initial_weights": str(weights)}, **grid(1, 1))
    assert lab.train(wider).latest_epoch() > 0


@pytest.mark.parametrize("seed", [4, 6])
def test_sound_uneven_rows_do_not_end_the_manuals_job_for_links(lab, seed):
    """Its outputs are 0.4% off. With one seed many rows lose a little, with one a few much."""
    if not (cora := Path(os.environ.get("STRATUM_DATASETS", ""), "cora.npz")).exists():
        pytest.skip("it needs Cora")
    edges = (graph := np.load(cora))["edge_index"]
    pairs = np.random.default_rng(0).permutation(edges[:, edges[0] < edges[1]], axis=1)
    pairs, x = pairs[:, 3 * pairs.shape[1] // 20 :], graph["x"]
    edges, x = np.hstack([pairs, pairs[::-1]]), x / x.sum(1, keepdims=True)
    job = lab.job(lab.dataset({"x": x, "edge_index": edges, "train_edge_index": pairs}))
    model = {"kind": "gcnii", "num_layers": 8, "hidden_channels": 64, "dropout": 0.1}
    training = INT8 | {"epochs": 38, "eval_every": 0, "metric": "roc_auc", "seed": seed}
    lab.reference(job.update(model=model, training=training, optimizer={"lr": 0.01}))


def test_a_prediction_is_refused_on_a_graph_that_the_weights_cannot_bear(lab):
    graph = graphs.messy()
    graph["x"][:, 0] = np.abs(graph["x"][:, 0]) / 1000
    dataset, out = lab.dataset(graph), lab.fresh("predicted", ".npy")
    tables = {"model": with_unread_column(lab, dataset, 1000), "training": INT8 | {"epochs": 0}}
    graph["x"][:, 0] *= 1000
    unlabelled = lab.dataset({name: graph[name] for name in ("x", "edge_index")})
    run = lab.train(lab.job(dataset, **tables).update(**grid(2, 2)))
    refused = verdict(lab.stratum("predict", run, out, "--new-graph", unlabelled, code=1).stderr)
    assert "nothing was predicted" in refused and not out.exists()
    lab.stratum("predict", run, out)
    assert out.exists()

    harmful = lab.dataset(graph)
    runs = [lab.train(lab.job(harmful, **tables).update(**grid(*shape))) for shape in GRIDS[:2]]
    assert {verdict(lab.stratum("predict", run, out, code=1).stderr) for run in runs} == {refused}


def test_a_model_of_links_passes_the_check_with_pairs_and_without(lab):
    graph, out = graphs.linked(), lab.fresh("embeddings", ".npy")
    job = lab.job(lab.dataset(graph), model=MODEL, training=INT8, **grid(2, 2))
    run, bare = lab.train(job), lab.dataset({name: graph[name] for name in ("x", "edge_index")})
    lab.stratum("predict", run, out, "--embeddings")
    own = np.load(out)
    lab.stratum("predict", run, out, "--embeddings", "--new-graph", bare)
    np.testing.assert_array_equal(np.load(out), own)


def test_a_batch_finds_harm_in_a_few_neighbouring_rows(lab):
    """They are a hundredth of a ring, and so lie in one or two of its tiles."""
    count, rng = 40_000, np.random.default_rng(0)
    x, ids = rng.normal(size=(count, 4)).astype(np.float32), np.arange(count)
    x[:, 0] = np.where(ids < count // 100, 1000, 0)
    ring = np.stack([ids, (ids + 1) % count])
    labels = {"y": rng.integers(3, size=count), "train_mask": ids >= 0}
    dataset = lab.dataset({"x": x, "edge_index": ring} | labels)
    tables = {"model": with_unread_column(lab, dataset, 1), "training": INT8 | {"eval_every": 0}}
    expected = references_verdict(lab, lab.job(dataset, **tables))
    assert expected.startswith("epoch 1,")
    job = lab.job(dataset, **tables).update(**grid(3, 2))
    assert verdict(lab.stratum("train", job, code=1).stderr) == expected
