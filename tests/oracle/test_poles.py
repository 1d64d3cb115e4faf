"""What is infinite only at a vertex that no edge reads does no harm, as in torch."""

import dataclasses

import numpy as np
import pytest
from torch_geometric.utils import scatter

import graphs
import stratum
from oracle.plain import around
from stratum.tracing import tensors

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

POLES = {
    "a reciprocal": lambda total: 1 / total("sum"),
    "of a mean": lambda total: 2 / total("mean"),
    "of a root": lambda total: 1 / total("sum").sqrt(),
    "a power": lambda total: total("sum") ** -0.3,
    "a logarithm": lambda total: total("sum").log(),
}


@pytest.mark.parametrize("end", [0, 1])
@pytest.mark.parametrize("name", POLES)
def test_edges_may_be_weighed_by_a_function_of_their_ends_sum(bench, name, end):
    def weighed(m, h, g):
        ends, size = g.edge_index, len(h)
        rows = h.sigmoid()[ends[1 - end]]
        factors = POLES[name](lambda how: scatter(rows, ends[end], 0, size, how))
        return scatter(h[ends[0]] * factors[ends[end]], ends[1], 0, size, "mean").tanh()

    bench.assert_trains_as_in_torch(around(weighed))


def test_a_run_from_before_that_goes_on_as_it_began(bench, monkeypatch):
    def weighed(m, h, g):
        source, target = g.edge_index
        factors = 1 / scatter(h.sigmoid()[source], target, 0, len(h))
        return scatter(h[source] * factors[target], target, 0, len(h))

    graph = graphs.messy()
    loops = np.tile(np.arange(len(graph["x"])), (2, 1))
    graph["edge_index"] = np.concatenate([graph["edge_index"], loops], 1)
    job = bench.job(around(weighed), graph, epochs=1)
    with monkeypatch.context() as earlier:
        earlier.setattr(tensors, "_has_a_pole", lambda _: False)
        job.train(progress=False)
    run = dataclasses.replace(job, training=stratum.Training(epochs=2)).train(progress=False)
    assert run.status()["epoch"] == 2 and run.to_pyg()
