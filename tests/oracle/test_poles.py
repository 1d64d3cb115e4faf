"""What is infinite only at a vertex that no edge reads does no harm, as in torch."""

import pytest
from torch_geometric.utils import scatter

from oracle.plain import around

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
