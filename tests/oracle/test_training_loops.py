"""A loss, a scheduler and a copy do what they do in the user's own loop, or are refused."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F
from torch.optim import lr_scheduler
from torch_geometric.utils import dropout_edge

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle.plain import call
from oracle.test_kinds import Net, by_relation, job_of, labelled
from oracle.test_trained_answers import Encoder, linked

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_a_loss_of_pairs_is_checked_under_the_dot_product(bench):
    def loss(scores, labels):
        return F.mse_loss(scores.tanh() if type(scores) is torch.Tensor else scores, labels)

    bench.assert_refused("differ in the loss", Encoder, linked(), loss=loss)


def test_with_missing_labels_a_loss_must_keep_its_terms_in_order(bench, tmp_path):
    def loss(first, out, y):
        each = F.binary_cross_entropy_with_logits(out, y, reduction="none")
        return torch.cat(
            [each[:, first], each[:, [it for it in range(4) if it not in first]] / 2], 1
        )

    graph = graphs.messy()
    y = (graph["x"][:, :4] > 0).astype("f4")
    y[::3, 1] = np.nan
    given = partial(pyg.SAGEConv, FEATURES, 4), graph | {"y": y}
    bench.assert_refused("in their order", *given, loss=partial(loss, [1, 3]))
    bench.job(*given, loss=partial(loss, [0, 1])).save(tmp_path / "job.toml")


def test_a_loss_may_take_one_target_flat(bench):
    def loss(out, y):
        return F.l1_loss(out.squeeze(-1), y)

    graph = graphs.messy()
    graph["y"] = graph["x"][:, 0].copy()
    bench.assert_trains_as_in_torch(partial(pyg.SAGEConv, FEATURES, 1), graph, loss=loss)


@pytest.mark.parametrize("order", [1, -1])
def test_a_second_scheduler_is_refused(bench, order):
    job = bench.job(partial(pyg.SAGEConv, FEATURES, CLASSES))
    makers = [lr_scheduler.LinearLR, partial(lr_scheduler.MultiStepLR, milestones=[20])][::order]
    _, stepping = [make(job.optimizer) for make in makers][::order]
    with pytest.raises(stratum.BadInputError, match="only one"):
        replace(job, scheduler=stepping).plan()


def test_areas_take_no_second_softmax(bench):
    class Soft(nn.Linear):
        def forward(self, x):
            return super().forward(x).softmax(1)

    job = bench.job(partial(Soft, FEATURES, CLASSES))
    with pytest.raises(stratum.UnsupportedOperationError, match="it gives probabilities"):
        replace(job, training=stratum.Training(metrics=["roc_auc"])).plan()

    # A run that has begun may have chosen its best epoch by one, and can then change neither.
    job.reference(job.run)
    with pytest.warns(stratum.StratumWarning, match="takes them for logits"):
        replace(job, training=stratum.Training(metrics=["roc_auc"])).plan()


def test_weights_may_be_chosen_by_the_mask_of_dropout_edge(bench):
    class Dropping(pyg.GraphConv):
        def forward(self, x, edge_index, edge_weight):
            edge_index, kept = dropout_edge(edge_index, 1e-9, training=self.training)
            return super().forward(x, edge_index, edge_weight[kept])

    bench.assert_trains_as_in_torch(partial(Dropping, FEATURES, CLASSES, "mean"), graphs.weighted())


def test_pairs_without_types_leave_that_argument_at_its_default(bench):
    class Scoring(Encoder):
        def forward(self, x, edge_index, edge_label_index, edge_label_type=None):
            assert edge_label_type is None
            z = super().forward(x, edge_index)
            return (z[edge_label_index[0]] * z[edge_label_index[1]]).sum(1)

    assert bench.run(Scoring, linked(), epochs=1).history


def test_a_copy_is_checked_though_a_kind_has_an_embedding(tmp_path):
    class Other(Net):
        def forward(self, data):
            return -super().forward(data)

    (data := labelled())["drug"].update({"x": torch.randn(9000, 3), "num_nodes": 9000})
    job = job_of(Net(by_relation), data, tmp_path)
    with pytest.warns(stratum.StratumWarning, match="differs from the run's model"):
        job.reference(job.run).to_pyg(Other(by_relation))


def test_a_copy_refuses_a_graph_whose_reverses_it_cannot_tell(bench):
    ring = np.stack([np.arange(400), np.roll(np.arange(400), 1)])
    edges = {"edge_index": np.hstack([ring, ring[::-1]]), "edge_type": (np.arange(800) < 40) * 1}
    make, graph = partial(pyg.SAGEConv, FEATURES, CLASSES), graphs.messy() | edges
    module = bench.run(make, graph, importing={"undirected": True}, epochs=1).to_pyg()
    with pytest.raises(stratum.BadInputError, match="add the reverses yourself"):
        call(module, graph)


def test_an_encoder_may_have_a_layer_called_decoder(bench):
    class Headed(Encoder):
        def __init__(self):
            super().__init__()
            self.decoder = nn.Linear(8, 8)

        def forward(self, x, edge_index):
            return self.decoder(super().forward(x, edge_index))

    run = bench.job(Headed, graph := linked(), epochs=1).train(progress=False)
    z = call(run.to_pyg(), graph).detach()
    assert run.score_pairs([(0, 1)])[0] == pytest.approx(float(z[0] @ z[1]), abs=1e-4)


def test_a_warm_up_may_be_turned_off(bench):
    job = bench.job(partial(pyg.SAGEConv, FEATURES, CLASSES))
    job = replace(job, scheduler=lr_scheduler.LinearLR(job.optimizer, 1.0, total_iters=0))
    assert job.reference(job.run).history[-1].lr == pytest.approx(0.1)
