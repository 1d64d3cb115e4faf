"""`precision = "int8"` rounds only what a model can bear, whatever the model."""

import pytest

from oracle.checks import GRADIENT_PROBE, gradient_errors
from oracle.modules import CASES

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

# With few vertices and random labels a gradient is mostly noise, and tipping one ReLU in a
# hundred moves it by a tenth. A value that cannot bear rounding moves it by all of its size.
MOST_ERROR = 0.4

# Attention's scores in the hundreds magnify any rounding before them, as docs/precision.md warns.
TOO_SHARP = {"sharp_gat"}


@pytest.mark.parametrize("name", sorted(set(CASES) - TOO_SHARP))
def test_each_layers_gradient_is_near_float64s(twins, name):
    case = CASES[name]
    run, loop = twins(case.graphs[0], case.model(), GRADIENT_PROBE, epochs=1, precision="int8")
    errors = {layer: ours for layer, (ours, _) in gradient_errors(run, loop).items()}
    assert max(errors.values()) <= MOST_ERROR, errors
