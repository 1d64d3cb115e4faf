"""A new graph needs no labels in any form, and a run answers the question that it was asked."""

import numpy as np
import pytest
import torch
from torch_geometric.data import HeteroData

import graphs
import stratum
from test_names import COUNT, paired, table

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


def trained(dataset, folder):
    job = stratum.Job(dataset, folder, stratum.SAGE(1, 8), training=stratum.Training(epochs=1))
    return job.train(progress=False)


def test_a_hetero_data_without_labels_is_a_new_graph(tmp_path):
    torch.manual_seed(0)
    data = HeteroData()
    data["gene"].x, data["drug"].x = torch.randn(30, 3), torch.randn(20, 2)
    data["drug", "targets", "gene"].edge_index = torch.randint(20, (2, 90))
    new_graph = stratum.Dataset.from_pyg(data, tmp_path / "new")
    data["gene"].train_mask = torch.ones(30, dtype=torch.bool)
    with pytest.raises(stratum.BadInputError, match="give one kind"):
        stratum.Dataset.from_pyg(data, tmp_path / "data")
    data["gene"].y = torch.arange(30) % 2
    run = trained(stratum.Dataset.from_pyg(data, tmp_path / "data"), tmp_path / "run")
    np.testing.assert_equal(run.predict(new_graph=new_graph).values, run.predict().values)


@pytest.mark.parametrize("columns", [["id"], ["id", "kind", "mass"]])
def test_tables_without_pairs_are_a_new_graph(lab, columns):
    rows = [(at, "ab"[at % 2], at % 2 and at or "")[: len(columns)] for at in range(20)]
    ring = [(at, (at + 1) % 20, "train") for at in range(20)]
    tables = table(lab, columns, rows), table(lab, ["source", "target", "split"], ring)
    options = {"kind_column": "kind"} if "kind" in columns else {}
    dataset = stratum.Dataset.from_tables(*tables, lab.fresh("data"), pairs=tables[1], **options)
    run = trained(dataset, lab.fresh("run"))
    new_graph = stratum.Dataset.from_tables(*tables, lab.fresh("new"), **options)
    np.testing.assert_equal(run.predict(new_graph=new_graph).values, run.predict().values)


@pytest.fixture(scope="module")
def linked(tmp_path_factory):
    folder, graph = tmp_path_factory.mktemp("linked"), graphs.linked(types=0, kinds=1)
    return graph, trained(stratum.Dataset.from_arrays(folder / "data", **graph), folder / "run")


def test_each_answer_is_to_its_own_question(linked):
    _, run = linked
    wanted = run.partners([13], top=2)
    assert run.partners("13", top=2) == run.partners([np.int64(13)], top=2) == wanted
    assert run.score_pairs([torch.tensor([13, int(wanted[0].target)])]) == np.float32(
        wanted[0].score
    )
    for pairs in ([(1, 2), (), (3, 4)], [(1, "2\n3", 4)]):
        with pytest.raises(stratum.BadInputError, match="is no question"):
            run.score_pairs(pairs)


def test_a_built_in_model_embeds_as_the_run_does(linked):
    graph, run = linked
    found = run.to_pyg().embed(torch.tensor(graph["x"]), torch.tensor(graph["edge_index"]))
    np.testing.assert_allclose(found.detach(), run.predict(embeddings=True).values, atol=1e-5)


def test_an_id_that_stands_for_two_vertices_is_refused(lab):
    run = trained(paired(lab, ["a\tb", "a␉b", *range(2, COUNT)]), lab.fresh("run"))
    with pytest.raises(stratum.BadInputError, match="two lines"):
        run.score_pairs([("a\tb", 2)])
