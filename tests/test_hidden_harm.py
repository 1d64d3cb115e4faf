"""Harmful rounding that a look at whole columns of sampled rows would miss."""

import json
import re

import numpy as np
import pytest
from safetensors.numpy import save_file

import graphs
from harness import grid
from test_harmful_rounding import (
    GRIDS,
    INT8,
    MODEL,
    references_verdict,
    verdict,
    with_unread_column,
)


def agreed_verdict(lab, dataset, **tables) -> str:
    expected = references_verdict(lab, lab.job(dataset, **tables))
    job = lab.job(dataset, **tables).update(**grid(*GRIDS[1]))
    assert verdict(lab.stratum("train", job, code=1).stderr) == expected
    return expected


def regular(count: int = 600, degree: int = 30) -> graphs.Graph:
    """Each vertex's first neighbour is among the first tenth, and its others are not."""
    rng, ids = np.random.default_rng(0), np.arange(count)
    x = rng.normal(size=(count, 16)).astype(np.float32)
    sources = rng.integers(count // 10, count, (count, degree))
    sources[:, 0] = rng.integers(count // 10, size=count)
    edges = np.stack([sources.ravel(), ids.repeat(degree)])
    return {"x": x, "y": x[:, :4].argmax(1), "train_mask": ids % 3 == 0, "edge_index": edges}


@pytest.mark.parametrize("strength", [300, 10_000])
def test_weak_edges_outlast_a_strong_one(lab, strength):
    weights = np.tile(np.float32([strength] + [1] * 29), 600)
    dataset, found = lab.dataset(regular() | {"edge_weight": weights}), {}
    model = {"kind": "gcnii", "num_layers": 8, "hidden_channels": 64}
    for precision in ("float32", "int8"):
        training = {"epochs": 0, "precision": precision}
        run = lab.train(lab.job(dataset, model=model, training=training, **grid(2, 1)))
        lab.stratum("predict", run, out := lab.fresh("out", ".npy"))
        found[precision] = np.load(out)
        subject = json.loads((run.folder / "assignment.json").read_text())["subject"]
        assert bool(subject["arithmetic"].get("revisions")) == (precision == "int8")
    assert np.linalg.norm(found["int8"] - found["float32"]) < 0.02 * np.linalg.norm(
        found["float32"]
    )


def test_small_neighbours_that_a_large_one_drowns_end_the_run(lab):
    graph = regular()
    graph["x"][:60] *= 300
    said = agreed_verdict(lab, lab.dataset(graph), model=MODEL, training=INT8)
    assert said.startswith("epoch 1, layer convs.0: rounding the terms of its sums")


@pytest.mark.parametrize(
    ("precision", "size", "outlier"), [("int8", 300, 1e4), ("int8", 1e5, 1e22), ("int16", 3e5, 1e9)]
)
def test_one_large_vertex_hides_no_harm_to_the_others(lab, precision, size, outlier):
    graph = regular()
    graph["x"][-1] *= outlier * np.arange(16).clip(0, 1)
    graph["edge_index"][:, (graph["edge_index"] == 599).any(0)] = 599
    dataset = lab.dataset(graph)
    model, training = with_unread_column(lab, dataset, size), {"precision": precision}
    assert "epoch 1," in references_verdict(lab, lab.job(dataset, model=model, training=training))


def test_nor_a_slight_harm_to_a_quarter_of_them(lab):
    graph = regular() | {"edge_index": np.arange(600)[None].repeat(2, 0)}
    graph["x"][-1] *= 1e4 * np.arange(16).clip(0, 1)
    dataset = lab.dataset(graph)
    job = lab.job(dataset, model=with_unread_column(lab, dataset, 40), training=INT8)
    assert re.match("epoch 1, .*rounding its rows", references_verdict(lab, job))


def test_harm_in_one_row_of_a_large_graph_shows_in_the_first_batch(lab):
    count, rng = 40_000, np.random.default_rng(0)
    x, ids = rng.normal(size=(count, 4)).astype(np.float32), np.arange(count)
    x[:, 0], x[1] = 0, [1e6, 300, 300, 300]
    labels = {"y": rng.integers(3, size=count), "train_mask": ids >= 0}
    dataset = lab.dataset({"x": x, "edge_index": np.stack([ids, (ids + 4) % count])} | labels)
    model = with_unread_column(lab, dataset, 1) | {"dropout": 0}
    job = lab.job(dataset, model=model, training=INT8 | {"epochs": 1, "batches_per_epoch": 1})
    assert references_verdict(lab, job).startswith("epoch 1,")


def test_a_gradient_that_a_shut_column_drowns_ends_the_run(lab):
    """The column is always zero, so the large weights that read it change no output."""
    dataset, model = lab.dataset(graphs.messy()), MODEL | {"kind": "gcn"}
    weights = lab.export(lab.reference(lab.job(dataset, model=model, training={"epochs": 0})))
    weights["convs.0.lin.weight"][0], weights["convs.0.bias"][0] = 0, -0.1
    weights["convs.1.lin.weight"][:, 0] *= 300
    save_file(weights, path := lab.fresh("weights", ".safetensors"))
    model |= {"initial_weights": str(path)}
    assert "rounding its gradient" in agreed_verdict(lab, dataset, model=model, training=INT8)
