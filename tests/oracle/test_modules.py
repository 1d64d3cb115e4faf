"""A traced module computes what it does in torch, and a cluster gives the reference's bits."""

from dataclasses import replace

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg

import stratum
from graphs import CLASSES, FEATURES
from oracle.checks import GRADIENT_PROBE, assert_gradients_as_good_as_float32, assert_same_training
from oracle.loop import TorchLoop
from oracle.modules import ARRANGEMENTS, CASES, FORMULAS

EACH_ON_ITS_GRAPHS = [(name, graph) for name, case in CASES.items() for graph in case.graphs]

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


# On that graph a ReLU of GIN's sits on its kink, so torch's float32 is no measure of its gradient.
@pytest.mark.parametrize(("name", "graph"), [*EACH_ON_ITS_GRAPHS, ("gin", "messy")])
def test_five_epochs_of_sgd_match_pyg_in_float64(twins, name, graph):
    case = CASES[name]
    optimizer = stratum.SGD(lr=case.lr, weight_decay=0.01 * (name in ARRANGEMENTS))
    run, loop = twins(graph, case.model(), optimizer, eval_every=5)
    assert_same_training(run, loop)
    val_loss = loop.loss(loop.logits(loop.module.eval()), loop.data["val_mask"])
    assert run.history[-1].val_loss == pytest.approx(val_loss.item(), rel=1e-5)


@pytest.mark.parametrize(("name", "graph"), EACH_ON_ITS_GRAPHS)
def test_each_layers_gradient_is_as_close_to_float64_as_pygs(twins, name, graph):
    assert_gradients_as_good_as_float32(
        *twins(graph, CASES[name].model(), GRADIENT_PROBE, epochs=1)
    )


@pytest.mark.parametrize(
    ("name", "precision"),
    [(name, "float32") for name in CASES]
    + [(name, "int8") for name in ("gat_dropout", "deeper_gcn_mean", "rgcn", "everything", "tied")]
    + [(name, "int8") for name in FORMULAS],
)
def test_a_cluster_gives_the_references_bits(imported, tmp_path, name, precision):
    job = stratum.Job(
        imported("attributed" if name in FORMULAS else "weighted")[1],
        tmp_path / "run",
        CASES[name].model(),
        stratum.Adam(lr=0.01),
        stratum.Training(epochs=4, eval_every=2, staleness=1, precision=precision),
        cluster={"nodes": 6, "machines": 2},
        pin={"partitions": 3, "stages": 2, "hub_degree": 30},
    )
    results = [
        [replace(e, seconds=0, machines=[], bytes_between_nodes=0, peak_node_bytes=0) for e in r]
        for r in (job.train(progress=False).history, job.reference(tmp_path / "alone").history)
    ]
    assert results[0] == results[1] and len(results[0]) == 4
    assert job.open().history[-1].peak_node_bytes <= job.plan().peak_node_bytes


def test_running_statistics_follow_every_batch_with_stale_weights_and_clipping(twins):
    optimizer = stratum.SGD(lr=0.1, clip_grad_norm=0.3, predict_weights=True)
    model = CASES["GCN"].model()
    assert_same_training(*twins("messy", model, optimizer, staleness=2, batches_per_epoch=2))


def test_the_trained_copy_predicts_what_the_cluster_does(imported, tmp_path):
    (graph, dataset), model = imported("messy"), CASES["GraphSAGE"].model()
    before = {name: it.clone() for name, it in model.state_dict().items()}
    job = stratum.Job(dataset, tmp_path / "run", model, training=stratum.Training(epochs=3))
    run = job.train(progress=False)
    assert model.training and all(map(torch.equal, before.values(), model.state_dict().values()))
    trained, seen = run.to_pyg(), []
    assert trained.norms[0].module.num_batches_tracked == 3
    trained.lin.register_forward_pre_hook(lambda _, given: seen.extend(given))
    with torch.no_grad():
        logits = TorchLoop(trained, graph, job).logits(trained.double())
    np.testing.assert_allclose(run.predict().values, logits, atol=1e-5)
    np.testing.assert_allclose(run.predict(embeddings=True).values, seen[0], atol=1e-5)


def test_a_run_resumes_with_its_own_module_and_no_other(imported, tmp_path):
    def model(seed=0, aggr="max"):
        torch.manual_seed(seed)
        return pyg.GraphSAGE(FEATURES, 8, 2, CLASSES, aggr=aggr)

    job = stratum.Job(imported("messy")[1], tmp_path / "run", model())
    for epochs in (1, 2):
        replace(job, model=model(), training=stratum.Training(epochs=epochs)).train(progress=False)
    for other, difference in [(model(aggr="mean"), "operations"), (model(seed=1), "weights")]:
        with pytest.raises(stratum.BadInputError, match=difference):
            replace(job, model=other).train(progress=False)
