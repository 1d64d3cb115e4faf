"""`precision = "int8"` rounds only what a model can bear, whatever the model."""

import numpy as np
import pytest

import graphs
import stratum
from oracle.checks import ERROR_FACTOR, GRADIENT_PROBE, layer_errors, probed_gradients
from oracle.loop import TorchLoop
from oracle.modules import CASES

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

# With 400 vertices and random labels, the few ReLUs that any rounding tips move a gradient by up to
# a third. Copies of the graph, with slightly other features, share the gradient and any bias in it,
# and each tip other ReLUs. So many copies show a bias, and one shows a value that magnifies noise.
MOST_ERROR_BY_COPIES = {1: 0.4, 16: 0.15}


def copied(graph: graphs.Graph, copies: int) -> graphs.Graph:
    if copies == 1:
        return graph
    starts = len(graph["x"]) * np.arange(copies)
    edge_index = np.hstack(graph.pop("edge_index") + starts[:, None, None])
    graph = {name: np.concatenate([array] * copies) for name, array in graph.items()}
    jitter = 1 + 0.05 * np.random.default_rng(0).normal(size=graph["x"].shape)
    return graph | {"edge_index": edge_index, "x": (graph["x"] * jitter).astype(np.float32)}


def errors_of(name, copies, tmp_path, precision="int8") -> tuple[dict[str, float], TorchLoop]:
    graph = copied(graphs.MAKERS[CASES[name].graphs[0]](), copies)
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph)
    training = stratum.Training(epochs=1, eval_every=0, precision=precision)
    job = stratum.Job(dataset, tmp_path / "run", CASES[name].model(), GRADIENT_PROBE, training)
    run = job.reference(job.run)
    loop = TorchLoop(run.to_pyg(epoch=0), graph, job)
    return layer_errors(probed_gradients(run, loop), loop.gradients()), loop


@pytest.mark.parametrize("copies", MOST_ERROR_BY_COPIES)
@pytest.mark.parametrize("name", sorted(CASES))
def test_each_layers_gradient_is_near_float64s(tmp_path, name, copies):
    errors, _ = errors_of(name, copies, tmp_path)
    assert max(errors.values()) <= MOST_ERROR_BY_COPIES[copies], errors


@pytest.mark.parametrize("name", sorted(CASES))
def test_in_int16_it_is_much_nearer(tmp_path, name):
    errors, _ = errors_of(name, 1, tmp_path, "int16")
    assert max(errors.values()) <= MOST_ERROR_BY_COPIES[1] / 10, errors


def test_sharp_attention_loses_no_more_than_8_bit_rows_cost_it_in_torch(tmp_path):
    """Scores in the hundreds magnify any rounding before them, as docs/precision.md warns."""

    def rounded(_, given):
        x, step = given[0], given[0].abs().amax(1, keepdim=True).clamp(min=1e-30) / 127
        return x + ((x / step).round() * step - x).detach(), *given[1:]

    ours, loop = errors_of("sharp_gat", 16, tmp_path)
    exact, usual = loop.gradients(), MOST_ERROR_BY_COPIES[16]
    for conv in loop.module.convs:
        conv.register_forward_pre_hook(rounded)
    theirs = layer_errors(loop.gradients(), exact)
    assert max(theirs.values()) > usual, "it can be held to the bound of all the others"
    for layer, error in ours.items():
        assert error <= max(usual, ERROR_FACTOR * theirs[layer]), (ours, theirs)
