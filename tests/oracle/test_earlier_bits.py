"""A run of a traced model goes on only under a build that gives it the same bits."""

import json
import warnings

import numpy as np
import pytest
import torch
from torch_geometric.nn import GAT, GCN, GraphSAGE

import graphs
import stratum
from harness import rewrite

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


@pytest.mark.parametrize(("kind", "resumes"), [(stratum.GCN, True), (GCN, False), (GAT, False)])
def test_a_traced_run_with_no_trial_is_refused_and_left_alone(imported, lab, kind, resumes):
    (graph, dataset), folder = imported("messy"), lab.fresh("run")
    module = kind(2, 8) if kind is stratum.GCN else kind(graph["x"].shape[1], 8, 2, 5)

    def job(epochs: int) -> stratum.Job:
        return stratum.Job(dataset, folder, module, training=stratum.Training(epochs=epochs))

    job(2).train()
    path = folder / "assignment.json"
    assignment = json.loads(path.read_text())
    del assignment["subject"]["arithmetic"]
    rewrite(path, json.dumps(assignment))
    text = path.read_text()
    if resumes:
        assert job(3).train().status()["epoch"] == 3
        return
    with pytest.raises(stratum.BadInputError, match="computes this job otherwise"):
        job(3).train()
    refusal = lab.stratum("verify", folder, "--recompute", 2, code=2).stderr
    assert "computes this job otherwise" in refusal and path.read_text() == text


def test_a_traced_model_is_tried_where_its_initial_weights_are_not(imported, lab):
    graph, dataset = imported("messy")
    module, folder = GAT(graph["x"].shape[1], 8, 2, 5, norm="batch_norm"), lab.fresh("run")
    stratum.Job(dataset, folder, module, training=stratum.Training(epochs=2)).train()
    path = folder / "assignment.json"
    assignment = json.loads(path.read_text())
    assert assignment["subject"]["arithmetic"]["trial"].startswith("own")
    assignment["subject"]["arithmetic"]["weights_sha256"] = "other"
    assignment["subject"]["job"]["model"]["initial_weights"] = str(lab.fresh("elsewhere"))
    rewrite(path, json.dumps(assignment))
    refusal = lab.stratum("verify", folder, "--recompute", 2, code=2).stderr
    assert "computes this job otherwise" in refusal


@pytest.mark.parametrize("width", [64, 768], ids=["tried itself", "with a stand-in"])
def test_one_that_rounded_frozen_layers_goes_on_in_a_new_run(imported, lab, width):
    graph, dataset = imported("messy")
    module = GraphSAGE(graph["x"].shape[1], width, 4, 5)
    module.convs[:2].requires_grad_(False)

    def job(folder, epochs: int) -> stratum.Job:
        training = stratum.Training(epochs=epochs, precision="int8")
        return stratum.Job(dataset, folder, module, training=training)

    old = job(folder := lab.fresh("run"), 2).train()
    assignment = json.loads((path := folder / "assignment.json").read_text())
    assert assignment["subject"]["arithmetic"].pop("spares_frozen")
    rewrite(path, json.dumps(assignment))
    with pytest.raises(stratum.BadInputError, match="computes this job otherwise.*--from"):
        job(folder, 4).train()
    assert len(old.predict().values) == len(graph["x"])
    # The new run's own first weights count for nothing.
    module.load_state_dict(old.to_pyg().state_dict())
    new = job(lab.fresh("run"), 4)
    weights = new.train(from_run=folder).to_pyg().state_dict()
    expected = new.reference(lab.fresh("reference"), from_run=folder).to_pyg().state_dict()
    assert all(torch.equal(weights[name], it) for name, it in expected.items())
    assert not torch.equal(weights["convs.3.lin_l.weight"], module.convs[3].lin_l.weight)


def test_another_module_does_not_go_on_from_a_run(imported, lab):
    graph, dataset = imported("messy")

    def job(**options) -> stratum.Job:
        module = GCN(graph["x"].shape[1], 8, 2, 5, **options)
        return stratum.Job(dataset, lab.fresh("run"), module, training=stratum.Training(epochs=1))

    (old := job()).train()
    with pytest.raises(stratum.BadInputError, match="another module"):
        job(act="elu").train(from_run=old.run)


def by_torch(module):
    return torch.optim.Adam([{"params": it, "lr": 0.001} for it in module.parameters()])


LARGE = {
    "torch's": by_torch,
    "decay by part": lambda _: stratum.Adam(weight_decay={"convs.0.lin_l": 0.01}),
}


@pytest.mark.parametrize("optimizer", LARGE)
def test_a_large_model_is_tried_whatever_its_optimizer_names(imported, lab, optimizer):
    (graph, dataset), folder = imported("messy"), lab.fresh("run")
    module = GraphSAGE(graph["x"].shape[1], 768, 3, 5)
    assert sum(it.numel() for it in module.parameters()) > 1 << 20

    def train(epochs: int):
        training = stratum.Training(epochs=epochs)
        stratum.Job(dataset, folder, module, LARGE[optimizer](module), training).train()

    with warnings.catch_warnings():
        warnings.filterwarnings("error", "it cannot be checked")
        train(1)
        train(2)
    assignment = json.loads((path := folder / "assignment.json").read_text())
    assignment["subject"]["arithmetic"]["weights_sha256"] = "other"
    rewrite(path, json.dumps(assignment))
    with pytest.raises(stratum.BadInputError, match="computes this job otherwise"):
        train(3)


@pytest.mark.parametrize("name", ["links", "many classes"])
def test_the_trial_warns_of_nothing_in_its_own_graph(lab, name):
    graph = {key: it for key, it in graphs.linked().items() if key != "edge_type"}
    if name == "many classes":
        graph = graphs.messy()
        graph["y"] = np.arange(len(graph["y"])) % 70
    job = lab.job(lab.dataset(graph)).update(training={"epochs": 1})
    assert "warning" not in lab.stratum("train", job).stderr
