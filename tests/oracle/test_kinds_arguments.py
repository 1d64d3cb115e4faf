"""A module that takes its graph kind by kind gets what PyG would give it, or is refused."""

import operator
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F

import stratum
from oracle.plain import WIDTH
from oracle.test_kinds import LAYERS, METADATA, RELATIONS, Net, hetero, job_of, labelled
from stratum.tracing import model
from stratum.tracing.editions import Edition
from test_names import table

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

BINDS, TARGETS = RELATIONS[:2]


class Genes(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv = pyg.HeteroConv({BINDS: pyg.GraphConv(5, 3), TARGETS: pyg.GraphConv((3, 5), 3)})

    def forward(self, x_dict, edge_index_dict):
        return self.conv(x_dict, edge_index_dict)["gene"]


def assert_trains_as_in_torch(job, data, *given):
    run, genes = job.reference(job.run), data["gene"]
    for _ in run.history:
        job.optimizer.zero_grad()
        F.cross_entropy(job.model(*given)[genes.train_mask], genes.y[genes.train_mask]).backward()
        job.optimizer.step()
    for name, weights in run.weights().items():
        np.testing.assert_allclose(weights, job.model.state_dict()[name], atol=1e-5, err_msg=name)


def assert_refused(job, reason):
    with pytest.raises(stratum.UnsupportedOperationError, match=reason):
        job.plan()


def test_labels_are_given_beside_x_dict(tmp_path):
    class WithLabels(Genes):
        def forward(self, x_dict, edge_index_dict, y=None, train_mask_dict=None):
            known = 0 if y is None else F.one_hot(y, 5) * train_mask_dict["gene"][:, None]
            return super().forward(x_dict | {"gene": x_dict["gene"] + known}, edge_index_dict)

    data = labelled()
    given = data.x_dict, data.edge_index_dict, data["gene"].y, data.train_mask_dict
    assert_trains_as_in_torch(job_of(WithLabels(), data, tmp_path), data, *given)


def test_an_array_of_the_whole_graph_is_refused_beside_x_dict(tmp_path):
    class Mixed(Genes):
        def forward(self, x_dict, edge_index_dict, edge_type=None):
            return super().forward(x_dict, edge_index_dict)

    assert_refused(job_of(Mixed(), labelled(), tmp_path), "`edge_type`, and takes the graph kind")


class Scaled(Genes):
    def forward(self, x_dict, edge_index_dict, edge_weight_dict):
        shares = {relation: it / 10 for relation, it in edge_weight_dict.items()}
        return self.conv(x_dict, edge_index_dict, edge_weight_dict=shares)["gene"]


def test_a_relation_without_weights_gets_none(tmp_path):
    (data := labelled())[BINDS].edge_weight = torch.rand(300)
    given = data.x_dict, data.edge_index_dict, data.edge_weight_dict
    assert_trains_as_in_torch(job_of(Scaled(), data, tmp_path), data, *given)


def from_tables(lab, listed_drugs=60, third="other", **options):
    data = labelled()
    drugs = [(f"d{at}", *it) for at, it in enumerate(data["drug"].x[:listed_drugs].tolist())]
    genes = [(f"g{at}", *it, at % 3, "train") for at, it in enumerate(data["gene"].x.tolist())]
    binds = [(f"g{a}", f"g{b}", a + 1) for a, b in data[BINDS].edge_index.T.tolist()]
    targets = [(f"d{a}", f"g{b}", 1) for a, b in data[TARGETS].edge_index.T.tolist()]
    vertices = {
        "drug": table(lab, ["id", *"abc"], drugs),
        "gene": table(lab, ["id", *"abcde", "label", "split"], genes),
    }
    edges = {
        BINDS: table(lab, ["source", "target", "score"], binds),
        TARGETS: table(lab, ["source", "target", third], targets),
    }
    return stratum.Dataset.from_tables(vertices, edges, lab.fresh("data"), **options)


def test_weights_that_import_may_have_filled_in_must_not_matter(lab):
    stratum.Job(from_tables(lab, weight_column="score"), lab.fresh("run"), Scaled()).plan()
    dataset = from_tables(lab, third="score", weight_column="score")
    assert_refused(stratum.Job(dataset, lab.fresh("run"), Scaled()), "has no `edge_weight`")


def test_ends_that_import_has_added_belong_to_their_kind(lab):
    job = stratum.Job(from_tables(lab, 50, unknown_ends="add"), lab.fresh("run"), Genes())
    assert replace(job, training=stratum.Training(epochs=1)).reference(job.run).history


def test_a_node_id_is_given_only_if_it_counts_the_rows(tmp_path):
    class LookingUp(Genes):
        def __init__(self):
            super().__init__()
            self.genes = nn.Embedding(90, 5)

        def forward(self, data):
            rows = data.x_dict | {"gene": self.genes(data["gene"].node_id)}
            return super().forward(rows, data.edge_index_dict)

    (data := labelled())["gene"].node_id = torch.arange(90)
    assert_trains_as_in_torch(job_of(LookingUp(), data, tmp_path / "counted"), data, data)
    data["gene"].node_id = torch.randperm(90)
    assert_refused(job_of(LookingUp(), data, tmp_path), "`node_id`.*counts a kind's rows")


class Skipping(Genes):
    number = staticmethod(lambda it: it)

    def forward(self, data):
        edges = data.edge_index_dict.items()
        edges = {key: it for key, it in edges if self.number(data[key].num_edges) > 0}
        return super().forward(data.x_dict, edges)


def test_no_branch_is_taken_by_a_made_up_count(tmp_path):
    (data := labelled())[TARGETS].edge_index = torch.zeros(2, 0, dtype=torch.int64)
    assert_trains_as_in_torch(job := job_of(Skipping(), data, tmp_path), data, data)
    run = job_of(Skipping(), labelled(), tmp_path / "full").train(progress=False)
    with pytest.raises(stratum.BadInputError, match="computes something else there"):
        run.predict(new_graph=job.dataset)
    (job := job_of(Skipping(), data, tmp_path / "plain")).model.number = int
    assert_refused(job, "how many rows were chosen")


def test_hgt_decays_all_that_it_does_in_torch(tmp_path):
    job = job_of(module := Net(LAYERS["HGTConv"]), data := labelled(), tmp_path)
    decaying = torch.optim.SGD(module.parameters(), lr=0.1, weight_decay=0.1)
    assert_trains_as_in_torch(replace(job, optimizer=decaying), data, data)


def test_hgt_with_a_step_of_the_users_is_refused(tmp_path):
    class Dropping(pyg.HGTConv):
        def update(self, inputs):
            return F.dropout(inputs, 0.5, self.training)

    module = Net(partial(Dropping, WIDTH, WIDTH, METADATA))
    assert_refused(job_of(module, labelled(), tmp_path), "`update` of your own")


@pytest.mark.parametrize("name", ["HeteroConv", "with bases"])
def test_other_kinds_embeddings_are_zeros_or_their_own(tmp_path, name):
    run = job_of(Net(LAYERS[name]), data := labelled(), tmp_path).train(progress=False)
    own = run.to_pyg().embed(data.x_dict, data.edge_index_dict)
    rows = np.split(run.predict(embeddings=True).values, [60, 150])
    for kind, found in zip(METADATA[0], rows, strict=True):
        if kind == "gene" or found.any():
            np.testing.assert_allclose(found, own[kind].detach(), atol=1e-5)


class ByDistance(nn.Module):
    def __init__(self):
        super().__init__()
        self.linear = pyg.HeteroDictLinear({"drug": 3, "gene": 5}, WIDTH)

    def forward(self, x_dict, edge_label_index=None):
        z = self.linear(x_dict)
        if edge_label_index is None:
            return z
        return -(z["drug"][edge_label_index[0]] - z["gene"][edge_label_index[1]]).norm(dim=1)


class FromData(ByDistance):
    relation = ("drug", "blocks", "gene")

    def forward(self, data):
        return super().forward(data.x_dict, data[self.relation].get("edge_label_index"))


def paired(*relations):
    data = hetero()
    for it in relations:
        data[it].train_edge_index = torch.randint(50, (2, 40))
    return data


def test_an_own_decoder_is_never_left_out(tmp_path):
    both_ways = paired(TARGETS, ("gene", "rev_targets", "drug"))
    assert_refused(job_of(ByDistance(), both_ways, tmp_path / "two"), "pairs of several kinds")
    assert_refused(job_of(FromData(), paired(FromData.relation), tmp_path), "with no edges")


def test_a_pair_of_other_kinds_gets_no_score(tmp_path):
    run = job_of(ByDistance(), paired(TARGETS), tmp_path).train(progress=False)
    assert run.score_pairs([("drug:1", "gene:2")]) < 0
    for pair in (("gene:2", "drug:1"), ("drug:1", "disease:2")):
        with pytest.raises(stratum.BadInputError, match="has no score"):
            run.score_pairs([pair])


def test_a_run_of_hgt_from_an_earlier_edition_goes_on(tmp_path, monkeypatch):
    job, describe = job_of(Net(LAYERS["HGTConv"]), labelled(), tmp_path), model.with_kinds
    with monkeypatch.context() as earlier:
        old = {"edition": Edition.TAMES_POLES}
        earlier.setattr(model, "with_kinds", lambda *it: describe(*it) | old)
        job.train(progress=False)
    longer = replace(job, run=tmp_path / "longer", training=stratum.Training(epochs=4))
    assert longer.reference(longer.run, from_run=job.run).history[-1].epoch == 4


class Asking(Genes):
    def __init__(self, question):
        super().__init__()
        self.question = question

    def forward(self, data):
        assert data.num_nodes > 0 and data.num_edges > 0
        sign = 1 if self.question(data) else -1
        return sign * super().forward(data.x_dict, data.edge_index_dict)


@pytest.mark.parametrize("number", [lambda it: it, int, operator.index])
def test_a_branch_on_a_kinds_size_is_not_kept_for_a_new_graph(tmp_path, number):
    module = Asking(lambda data: number(data["disease"].num_nodes) > 57)
    run = job_of(module, data := labelled(), tmp_path).train(progress=False)
    data["disease"].num_nodes = 58
    run.predict(new_graph=stratum.Dataset.from_pyg(data, tmp_path / "alike"))
    data["disease"].num_nodes = 56
    new = stratum.Dataset.from_pyg(data, tmp_path / "new")
    with pytest.raises(stratum.BadInputError, match="computes something else there"):
        run.predict(new_graph=new)
    with pytest.raises(stratum.BadInputError, match="in Python, which sees whether that matters"):
        stratum.Run(run.path, run.dataset, None).predict(new_graph=new)


class AskingTwice(Asking):
    """A piece of a large graph also takes another branch that a trace follows."""

    def forward(self, data):
        return super().forward(data) * (1 if data["disease"].num_nodes > 2000 else 0.5)


@pytest.mark.parametrize("kind", [Asking, AskingTwice])
def test_nor_is_one_on_a_relations_plain_count(tmp_path, kind):
    module, data = kind(lambda data: int(data[TARGETS].num_edges) > 3), labelled()
    if kind is AskingTwice:
        data["disease"].num_nodes = 3000
    run = job_of(module, data, tmp_path).train(progress=False)
    for name in data[TARGETS].edge_attrs():
        it = data[TARGETS][name]
        data[TARGETS][name] = it[:, :2] if name == "edge_index" else it[:2]
    with pytest.raises(stratum.BadInputError, match="computes something else there"):
        run.predict(new_graph=stratum.Dataset.from_pyg(data, tmp_path / "new"))


def test_a_branch_that_only_the_true_size_takes_is_refused(tmp_path):
    data = labelled()
    data["disease"].num_nodes = 3000
    module = Asking(lambda data: 2000 < int(data["disease"].num_nodes) < 4000)
    assert_refused(job_of(module, data, tmp_path), "made a plain number")
