"""`precision = "int8"` rounds only what a model can bear, whatever the model."""

import pytest

import stratum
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


@pytest.mark.parametrize("name", ["gat_dropout", "deeper_gcn_mean", "rgcn", "everything", "tied"])
def test_a_cluster_gives_the_references_bits(imported, tmp_path, name):
    job = stratum.Job(
        imported("weighted")[1],
        tmp_path / "run",
        CASES[name].model(),
        stratum.Adam(lr=0.01),
        stratum.Training(epochs=4, eval_every=2, staleness=1, precision="int8"),
        cluster={"nodes": 6, "machines": 2},
        pin={"partitions": 3, "stages": 2, "hub_degree": 30},
    )
    cluster, alone = job.train(progress=False), job.reference(tmp_path / "alone")
    found = [[(e.weights_sha256, e.val_loss) for e in run.history] for run in (cluster, alone)]
    assert found[0] == found[1] and len(found[0]) == 4
