"""A new graph is matched to the run by name, or refused."""

from dataclasses import replace

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn

import stratum
from oracle.plain import call
from test_names import COUNT, ENDS, X, hetero, table, trained

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

BARE = {"x": X, "edge_index": ENDS}
LABELS = {"y": np.arange(COUNT) % 3, "train_mask": np.arange(COUNT) < 30}
WEIGHTS = {"edge_weight": np.linspace(1, 2, ENDS.shape[1], dtype="f4")}


def arrays(lab, *parts):
    given = {name: it for part in (BARE, *parts) for name, it in part.items()}
    return stratum.Dataset.from_arrays(lab.fresh("dataset"), **given)


def tables(lab, classes="abc", order=range(COUNT)):
    rows = [(at, *X[at], classes[at % 3], "train") for at in order]
    vertices = table(lab, ["id", *"uvw", "label", "split"], rows)
    edges = table(lab, ["source", "target"], ENDS.T)
    return stratum.Dataset.from_tables(vertices, edges, lab.fresh("dataset"))


def with_kinds(lab, kinds):
    rows = [(at, *X[at], kinds[at % 3]) for at in range(COUNT)]
    vertices = table(lab, ["id", *"uvw", "kind"], rows)
    edges = table(lab, ["source", "target", "split"], [(*it, "train") for it in ENDS.T])
    options = {"kind_column": "kind", "pairs": edges}
    return stratum.Dataset.from_tables(vertices, edges, lab.fresh("dataset"), **options)


def assert_refused(run, new_graph, reason):
    with pytest.raises(stratum.BadInputError, match=reason):
        run.predict(new_graph=new_graph)


class Reading(nn.Module):
    def __init__(self):
        super().__init__()
        self.labels, self.conv = pyg.MaskLabel(3, 3), pyg.GraphConv(3, 3)

    def forward(self, x, edge_index, y, train_mask):
        return self.conv(self.labels(x, y, train_mask), edge_index)


class ByKind(nn.Module):
    def __init__(self):
        super().__init__()
        self.kinds, self.conv = nn.Embedding(3, 3), pyg.GraphConv(3, 3)

    def forward(self, x, edge_index, node_type):
        return self.conv(x + self.kinds(node_type), edge_index)


def test_classes_that_a_module_reads_need_the_runs_numbers(lab):
    run = trained(lab, tables(lab), Reading())
    assert_refused(run, tables(lab, classes="bcb"), r"classes as the run's were \(a, b, c\)")
    unlabelled = BARE | LABELS | {"train_mask": np.zeros(COUNT, bool)}
    found = run.predict(new_graph=arrays(lab)).values
    np.testing.assert_allclose(found, call(run.to_pyg(), unlabelled).detach(), atol=1e-5)


def test_kinds_that_a_module_reads_need_the_runs_numbers(lab):
    run = trained(lab, with_kinds(lab, "pqr"), ByKind())
    assert_refused(run, with_kinds(lab, "qrq"), "kinds of vertex.*p, q, r")
    kinds = {"node_type": 1 + np.arange(COUNT) % 2}
    found = run.predict(new_graph=arrays(lab, kinds)).values
    np.testing.assert_allclose(found, call(run.to_pyg(), BARE | kinds).detach(), atol=1e-5)


def test_a_dataset_without_ids_has_its_rows_numbers_for_ids(lab):
    for embeddings, reason in (("learned", "other ids"), ("random", "another row")):
        run = trained(lab, arrays(lab, LABELS), stratum.SAGE(1, 8, embeddings=embeddings))
        assert_refused(run, tables(lab, order=range(COUNT)[::-1]), reason)
    found = run.predict(new_graph=tables(lab)).values
    np.testing.assert_allclose(found, run.predict().values, atol=1e-5)


def test_a_run_does_not_resume_under_other_names(lab):
    job = stratum.Job(tables(lab), lab.fresh("run"), stratum.SAGE(1, 8))
    replace(job, training=stratum.Training(epochs=1)).train(progress=False)
    with pytest.raises(stratum.BadInputError, match=r"another classes\.txt"):
        replace(job, dataset=tables(lab, classes="bca")).train(progress=False)


class ByRelation(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv = pyg.HeteroConv({it: pyg.SAGEConv(-1, 2) for it in hetero().edge_types})

    def forward(self, x_dict, edge_index_dict):
        return self.conv(x_dict, edge_index_dict)["gene"]


def test_a_module_that_goes_by_relation_needs_them_all(lab):
    data = hetero()
    del data["drug", "gene"].edge_attr, data["gene", "gene"].edge_attr
    run = trained(lab, stratum.Dataset.from_pyg(data, lab.fresh("dataset")), ByRelation())
    del data["gene", "to", "gene"]
    assert_refused(run, stratum.Dataset.from_pyg(data, lab.fresh("new")), "the run's relations")


class Centred(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv = pyg.GraphConv(3, 3)

    def forward(self, x, edge_index, train_mask=None, edge_weight=None):
        centre = (x if train_mask is None else x[train_mask]).mean(0)
        return self.conv(x - centre, edge_index, edge_weight)


class Marked(Centred):
    def forward(self, x, edge_index, train_mask=None):
        return self.conv(x if train_mask is None else x * train_mask[:, None], edge_index)


def test_a_new_graph_may_not_lack_or_add_what_a_module_would_use(lab):
    dataset, bare, weighted = arrays(lab, LABELS), arrays(lab), arrays(lab, LABELS, WEIGHTS)
    run = trained(lab, dataset, Centred())
    assert_refused(run, bare, "a mean over `train_mask`")
    for asked in (run, replace(run, model=None)):
        assert_refused(asked, weighted, "has `edge_weight`")
    run = trained(lab, dataset, Marked())
    for asked in (run, replace(run, model=None)):
        assert_refused(asked, bare, "has no `train_mask`")
    with torch.no_grad():
        wanted = call(run.to_pyg(), BARE | LABELS)
    np.testing.assert_allclose(run.predict(new_graph=weighted).values, wanted, atol=1e-5)


def test_a_built_in_model_does_not_ignore_weights_that_its_copy_would_use(lab):
    run = trained(lab, arrays(lab, LABELS), stratum.GCN(1, 8))
    assert_refused(run, arrays(lab, WEIGHTS), "trained without")


def test_a_new_graph_may_have_as_many_vertices_as_a_row_has_columns(lab):
    class Shifted(pyg.GraphConv):
        def forward(self, x, edge_index):
            return super().forward(x + torch.arange(3), edge_index)

    run = trained(lab, arrays(lab, LABELS), Shifted(3, 3))
    tiny = {"x": X[:3], "edge_index": ENDS[:, :2] % 3}
    found = run.predict(new_graph=arrays(lab, tiny)).values
    np.testing.assert_allclose(found, call(run.to_pyg(), tiny).detach(), atol=1e-5)
