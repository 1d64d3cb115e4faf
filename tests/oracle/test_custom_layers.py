"""Layers written in Python compute what PyG's do, and a cluster gives the reference's bits."""

from dataclasses import replace

import pytest

import stratum
from oracle.checks import GRADIENT_PROBE, assert_gradients_as_good_as_float32, assert_same_training
from oracle.layers import CASES, Twin
from stratum.nn import conv

EACH_ON_ITS_GRAPHS = [(name, graph) for name, case in CASES.items() for graph in case.graphs]


@pytest.mark.parametrize(("name", "graph"), EACH_ON_ITS_GRAPHS)
def test_five_epochs_of_sgd_match_pyg_in_float64(twins, name, graph):
    case = CASES[name]
    assert_same_training(*twins(graph, case.model(), stratum.SGD(lr=case.lr), Twin(case)))


@pytest.mark.parametrize(("name", "graph"), EACH_ON_ITS_GRAPHS)
def test_each_layers_gradient_is_as_close_to_float64_as_pygs(twins, name, graph):
    case = CASES[name]
    run, loop = twins(graph, case.model(), GRADIENT_PROBE, Twin(case), epochs=1)
    assert_gradients_as_good_as_float32(run, loop)


@pytest.mark.parametrize("name", CASES)
def test_a_cluster_gives_the_references_bits(imported, tmp_path, name):
    case = CASES[name]
    job = stratum.Job(
        imported("weighted")[1],
        tmp_path / "run",
        case.model(dropout=0.2),
        stratum.Adam(lr=0.01),
        stratum.Training(epochs=4, eval_every=2, staleness=1),
        cluster={"nodes": 6, "machines": 2},
        pin={"partitions": 3, "stages": 2, "hub_degree": 30},
    )
    results = [
        [replace(e, seconds=0, machines=[], bytes_between_nodes=0, peak_node_bytes=0) for e in r]
        for r in (job.train(progress=False).history, job.reference(tmp_path / "alone").history)
    ]
    assert results[0] == results[1] and len(results[0]) == 4
    assert job.open().history[-1].peak_node_bytes <= job.plan().peak_node_bytes


def test_a_run_resumes_with_its_own_layer_and_no_other(imported, tmp_path):
    job = stratum.Job(imported("messy")[1], tmp_path / "run", CASES["max"].model())
    for epochs in (1, 2):
        replace(job, training=stratum.Training(epochs=epochs)).train(progress=False)
    same_parameters = replace(job.model, layer=conv.GraphConv)
    with pytest.raises(stratum.BadInputError, match="model"):
        replace(job, model=same_parameters).train(progress=False)
