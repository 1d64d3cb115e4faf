"""A run of a traced model goes on only under a build that gives it the same bits."""

import json

import pytest
from torch_geometric.nn import GAT, GCN

import stratum
from harness import rewrite

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


@pytest.mark.parametrize(("kind", "resumes"), [(GCN, True), (GAT, False)])
def test_a_run_whose_bits_have_changed_is_refused_and_left_alone(imported, lab, kind, resumes):
    graph, dataset = imported("messy")
    module, folder = kind(graph["x"].shape[1], 8, 2, 5), lab.fresh("run")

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
