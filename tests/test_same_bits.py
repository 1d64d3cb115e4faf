"""Every saved epoch has the reference's bits, whatever the plan, the threads or the processor."""

import json

import numpy as np
import pytest

import graphs
from harness import RATES, grid

MODELS = ["gcn", "sage", "gcnii"]

# Low enough that the test graphs' hubs are split.
HUBS = {"hub_degree": 40}


def assert_same_bits(lab, job):
    history = lab.train(job).history()
    assert [row[0] for row in history] == list(range(1, job.tables["training"]["epochs"] + 1))
    assert len({row[1] for row in history}) == len(history), "the weights did not move"
    assert history == lab.reference(job).history()


@pytest.mark.parametrize("kind", MODELS)
@pytest.mark.parametrize(("partitions", "stages"), [(1, 4), (5, 1), (3, 2)])
def test_each_model_on_each_grid(lab, kind, partitions, stages):
    tables = grid(partitions, stages, HUBS)
    assert_same_bits(lab, lab.job(lab.dataset(graphs.messy()), model={"kind": kind}, **tables))


@pytest.mark.parametrize("name", sorted(set(graphs.MAKERS) - {"messy"}))
def test_awkward_graphs(lab, name):
    assert_same_bits(lab, lab.job(lab.dataset(graphs.MAKERS[name]()), **grid(3, 2, HUBS)))


@pytest.mark.parametrize(
    ("kind", "threads", "hub_degree"), [("gcn", 1, 10**9), ("sage", 3, 1), ("gcnii", 7, 12)]
)
def test_random_tiles_threads_and_hub_thresholds(lab, kind, threads, hub_degree):
    plan = {"random_tiles": threads, "threads": threads, "hub_degree": hub_degree}
    job = lab.job(lab.dataset(graphs.huge_hub()), model={"kind": kind}, **grid(4, 2, plan))
    assert_same_bits(lab, job)


@pytest.mark.parametrize(("hub", "partitions"), [(0, 1), (11_999, 1), (11_999, 2), (4000, 2)])
def test_a_hub_with_no_term_in_a_sum_over_self_loops(lab, hub, partitions):
    graph = graphs.directed(vertices=12_000, edges=48_000)
    edges = np.hstack([graph["edge_index"], np.stack([np.arange(12_000), np.full(12_000, hub)])])
    edges = np.hstack([edges[:, edges[0] != edges[1]], np.tile(np.arange(1, 20), (2, 1))])
    weights = np.random.default_rng(0).random(edges.shape[1], dtype=np.float32)
    source = lab.source(graph | {"edge_index": edges, "edge_weight": weights})
    lab.stratum("import", source, dataset := lab.fresh("dataset"), "--keep-order")
    model = {"kind": "gcn", "hidden_channels": 64}
    assert_same_bits(
        lab, lab.job(dataset, model=model, **grid(partitions, 1, {"hub_degree": 10**9}))
    )


@pytest.mark.parametrize(
    ("kind", "precision"), [("gcnii", "float32"), ("sage", "int8"), ("gcn", "int16")]
)
def test_mirrors_that_the_planner_lists(lab, kind, precision):
    tables = grid(5, 2, {"random_tiles": 1}, machines=5, link_rate="100Mbit/s", **RATES)
    job = lab.job(
        lab.dataset(graphs.messy()),
        model={"kind": kind},
        training={"precision": precision},
        **tables,
    )
    assert_same_bits(lab, job)
    assert json.loads((job.run.folder / "plan.json").read_text())["listed_vertices"] > 0


@pytest.mark.parametrize("precision", ["float32", "int16", "int8"])
def test_delta_coding_is_chosen_for_slow_links_and_sends_less(lab, precision):
    dataset, sent = lab.fresh("dataset"), []
    lab.stratum("generate", dataset, "--vertices=6000", "--edges=60000", "--mixing=1")
    for pin in [{}, {"delta_coding": False}]:
        job = lab.job(
            dataset,
            model={"kind": "gcnii", "num_layers": 24, "hidden_channels": 128, "dropout": 0.0},
            training={"precision": precision, "epochs": 2},
            **grid(4, 1, pin | {"hub_degree": 1000}, machines=4, link_rate="100Mbit/s", **RATES),
        )
        assert_same_bits(lab, job)
        assert json.loads((job.run.folder / "plan.json").read_text())["delta_coding"] == (not pin)
        sent.append(job.run.events("epoch_saved")[-1]["bytes_between_nodes"])
    assert sent[0] < 0.95 * sent[1]


@pytest.mark.parametrize(("precision", "share"), [("float32", 0.88), ("int8", 0.8)])
def test_delta_coding_sends_less_even_if_every_vertex_has_mirrors(lab, precision, share):
    dataset, sent = lab.fresh("dataset"), []
    lab.stratum("generate", dataset, "--vertices=6000", "--edges=60000", "--mixing=1")
    for is_coded in [True, False]:
        job = lab.job(
            dataset,
            model={"kind": "gcnii", "num_layers": 16, "hidden_channels": 128, "dropout": 0.0},
            training={"precision": precision, "epochs": 2},
            **grid(4, 1, {"hub_degree": 1, "delta_coding": is_coded}, machines=4),
        )
        assert_same_bits(lab, job)
        sent.append(job.run.events("epoch_saved")[-1]["bytes_between_nodes"])
    assert sent[0] < share * sent[1]


@pytest.mark.parametrize("kind", MODELS)
@pytest.mark.parametrize("stash", ["recompute", "spill"])
def test_activations_that_are_not_kept(lab, kind, stash):
    tables = grid(2, 2, HUBS | {"stash": stash})
    assert_same_bits(lab, lab.job(lab.dataset(graphs.messy()), model={"kind": kind}, **tables))


@pytest.mark.parametrize("stash", ["recompute", "spill"])
def test_weighted_degrees_cross_stages_and_batches_in_flight(lab, stash):
    dataset, tables = lab.dataset(graphs.weighted_loops()), grid(2, 3, HUBS | {"stash": stash})
    assert_same_bits(lab, lab.job(dataset, training={"staleness": 2}, **tables))


@pytest.mark.parametrize(
    ("staleness", "batches", "partitions", "stages", "stash"),
    [
        (0, 3, 2, 2, "keep"),
        (1, 1, 3, 1, "keep"),
        (2, 3, 2, 3, "recompute"),
        (3, 1, 1, 4, "spill"),
        (7, 2, 2, 4, "keep"),
    ],
)
def test_staleness_and_batches(lab, staleness, batches, partitions, stages, stash):
    training = {"epochs": 10, "staleness": staleness, "batches_per_epoch": batches}
    tables = grid(partitions, stages, HUBS | {"stash": stash})
    assert_same_bits(lab, lab.job(lab.dataset(graphs.messy()), training=training, **tables))


@pytest.mark.parametrize(("kind", "width"), [("muon", 150), ("soap", 70)])
def test_matrix_optimizers_resume_on_another_grid_and_processor(lab, kind, width):
    tables = {"model": {"kind": "sage", "hidden_channels": width}, "optimizer": {"kind": kind}}
    job = lab.job(lab.dataset(graphs.messy()), **tables)
    for epochs, isa, shape in [(2, "best", (3, 2)), (4, "avx2", (1, 4)), (6, "portable", (2, 1))]:
        job.update(training={"epochs": epochs, "staleness": 1}, **grid(*shape, HUBS))
        lab.train(job, env={"STRATUM_ISA": isa})
    assert job.run.history() == lab.reference(job).history()


@pytest.mark.parametrize(
    ("kind", "width", "threads", "isa"), [("gcnii", 128, 2, "avx2"), ("gcn", 150, 3, "best")]
)
def test_partitions_that_are_large_enough_for_bands(lab, kind, width, threads, isa):
    graph = graphs.directed(vertices=40_000, edges=400_000)
    # One list is too long for a band.
    graph["edge_index"][1, ::8] = 11
    job = lab.job(
        lab.dataset(graph),
        model={"kind": kind, "num_layers": 2, "hidden_channels": width},
        training={"epochs": 2},
        **grid(2, 1, {"threads": threads}, memory="1GB"),
    )
    assert lab.train(job, env={"STRATUM_ISA": isa}).history() == lab.reference(job).history()


def test_cora_is_learnt_with_the_references_bits(lab, datasets):
    lab.stratum("import", datasets / "cora.npz", "cora")
    job = lab.job("cora", training={"epochs": 40}, **grid(3, 2, HUBS))
    assert_same_bits(lab, job)
    assert job.run.events("epoch_saved")[-1]["test_score"] > 0.75


def test_the_default_cluster(lab):
    assert_same_bits(lab, lab.job(lab.dataset(graphs.messy())))


def test_encrypted_links(lab):
    assert_same_bits(lab, lab.job(lab.dataset(graphs.messy()), **grid(3, 2, HUBS, tls=True)))


@pytest.mark.parametrize(
    ("kind", "precision"),
    [
        *((kind, "float32") for kind in MODELS),
        ("gcnii", "int8"),
        ("sage", "int8"),
        ("gcnii", "int16"),
    ],
)
def test_machines_with_different_instructions(lab, kind, precision):
    tables = grid(3, 2, HUBS, machines=3, launcher="manual", listen="127.0.0.1:0")
    model = {"kind": kind, "hidden_channels": 70}
    job = lab.job(
        lab.dataset(graphs.messy()), model=model, training={"precision": precision}, **tables
    )
    training = lab.start("train", job)
    for isa in ("best", "avx2", "portable"):
        place = ["--credentials", job.run.folder / "credentials", "--dir", isa, "--name", isa]
        lab.start("agent", "--join", training.join_address(), *place, env={"STRATUM_ISA": isa})
    training.finish()
    assert len({event["machine"] for event in job.run.events("node_started")}) == 3
    assert job.run.history() == lab.reference(job).history()


def test_int8_is_not_float32(lab):
    dataset, model = lab.dataset(graphs.messy()), {"hidden_channels": 32}
    rounded = lab.job(dataset, model=model, training={"precision": "int8"}, **grid(3, 2, HUBS))
    assert_same_bits(lab, rounded)
    plain = lab.reference(lab.job(dataset, model=model))
    assert rounded.run.history()[0][1] != plain.history()[0][1]
