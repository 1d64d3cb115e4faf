"""A torch module goes on from last week's run, and keeps what it has learned of each name."""

import pytest
import torch
from torch import nn
from torch_geometric.data import HeteroData
from torch_geometric.nn import GCNConv, HeteroConv, RGCNConv, SAGEConv

import stratum
from stratum import Dataset, Job, Training
from test_like import NEW, OLD
from weeks import CLASSES, RELATIONS, imported, with_kinds, with_labels


class Relational(nn.Module):
    def __init__(self, dataset: Dataset, activation=torch.relu):
        super().__init__()
        self.table, self.activation = nn.Embedding(dataset.num_nodes, 8), activation
        self.conv = RGCNConv(8, 8, len(dataset.edge_types()))
        self.head = GCNConv(8, dataset.num_outputs)

    def forward(self, x, edge_index, edge_type):
        hidden = self.conv(self.table.weight + x, edge_index, edge_type)
        return self.head(self.activation(hidden), edge_index)


class ByKind(nn.Module):
    def __init__(self, dataset: Dataset):
        super().__init__()
        kinds = [it.partition(":")[0] for it in dataset.ids()]
        self.drug, self.protein = (nn.Embedding(kinds.count(it), 8) for it in ("drug", "protein"))
        self.conv = HeteroConv({("drug", "targets", "protein"): SAGEConv(8, 8)})

    def forward(self, x_dict, edge_index_dict):
        rows = {"drug": self.drug.weight, "protein": self.protein.weight}
        return rows | self.conv(rows, edge_index_dict)


def job(lab, module, dataset: Dataset, epochs: int) -> Job:
    training = Training(epochs=epochs, eval_every=2)
    return Job(dataset, lab.fresh("run"), module, training=training, cluster={"nodes": 2})


def rows_by_id(weights, dataset: Dataset, *tables: str) -> dict:
    rows = [row for table in tables for row in weights[table].tolist()]
    return dict(zip(dataset.ids(), rows, strict=True))


def test_rows_of_vertices_classes_and_relations_stay_and_the_module_gives_the_new_ones(lab):
    old = Dataset(imported(lab, with_labels(lab, OLD)))
    run = job(lab, Relational(old), old, 4).train(progress=False)
    grown = Dataset(imported(lab, with_labels(lab, NEW, 1), "--like", old))
    with pytest.raises(stratum.BadInputError, match="another module"):
        job(lab, Relational(grown, torch.tanh), grown, 6).train(from_run=run.path)
    assert job(lab, Relational(grown), grown, 5).train(from_run=run.path).best.epoch == 5

    source = with_labels(lab, NEW, 1, RELATIONS, classes=CLASSES)
    unlike = Dataset(imported(lab, source))
    with pytest.raises(stratum.BadInputError, match=f'`like="{old.path}"`'):
        job(lab, Relational(unlike), unlike, 6).train(from_run=run.path)
    new = Dataset(imported(lab, source, "--like", old))
    later = job(lab, module := Relational(new), new, run.best.epoch + 2)
    later = later.train(from_run=run.path, epoch="best")
    was, now, drawn = run.weights("best"), later.weights(run.best.epoch), module.state_dict()
    expected = rows_by_id(drawn, new, "table.weight") | rows_by_id(was, old, "table.weight")
    assert rows_by_id(now, new, "table.weight").items() <= expected.items()
    for name in ("conv.weight", "head.lin.weight", "head.bias"):
        assert now[name].tolist() == was[name].tolist() + drawn[name][3:].tolist()
    assert later.to_pyg().table.num_embeddings == len(NEW)


def test_each_kinds_table_grows_by_itself(lab):
    old = Dataset(imported(lab, with_kinds(lab, range(40), OLD)))
    run = job(lab, ByKind(old), old, 4).train(progress=False)
    new = Dataset(imported(lab, with_kinds(lab, range(2, 45), NEW, 1), "--like", old))
    later = job(lab, module := ByKind(new), new, 6).train(from_run=run.path)
    tables = "drug.weight", "protein.weight"
    expected = rows_by_id(module.state_dict(), new, *tables) | rows_by_id(
        run.weights(), old, *tables
    )
    assert rows_by_id(later.weights(4), new, *tables).items() <= expected.items()


def hetero(drugs, proteins, relations=("targets",)) -> HeteroData:
    data = HeteroData()
    for kind, numbers in [("drug", drugs), ("protein", proteins)]:
        data[kind].ids = [f"{kind}:P{it}" for it in numbers]
    ends = (torch.outer(torch.tensor(drugs), torch.tensor(proteins)) % 7 == 1).nonzero().T
    for name in relations:
        data["drug", name, "protein"].edge_index = ends
    data["protein"].y = torch.arange(len(proteins)) % 8
    data["protein"].train_mask = torch.ones(len(proteins), dtype=torch.bool)
    return data


def test_a_heterodata_keeps_its_own_numbers_or_is_refused(lab):
    old = Dataset.from_pyg(hetero(range(0, 40, 2), range(0, 200, 2)), lab.fresh("old"))
    run = job(lab, ByKind(old), old, 4).train(progress=False)
    data = hetero(range(5, 40), range(9, 210))
    new = Dataset.from_pyg(data, lab.fresh("new"), like=old)
    assert list(new.ids()) == data["drug"].ids + data["protein"].ids
    later = job(lab, module := ByKind(new), new, 6).train(from_run=run.path)
    tables = "drug.weight", "protein.weight"
    expected = rows_by_id(module.state_dict(), new, *tables)
    expected |= rows_by_id(run.weights(), old, *tables)
    assert rows_by_id(later.weights(4), new, *tables).items() <= expected.items()
    logits = later.to_pyg()({}, data.edge_index_dict)["protein"]
    assert later.predict().values[35:] == pytest.approx(logits.detach().numpy(), abs=1e-5)

    with pytest.raises(stratum.BadInputError, match='"drug:P2" before "drug:P0", .* the other way'):
        Dataset.from_pyg(hetero([2, 0, 4], range(200)), lab.fresh("new"), like=old)
    with pytest.warns(stratum.StratumWarning, match="types of edge have other numbers"):
        data = hetero(range(40), range(200), ("blocks", "targets"))
        both = Dataset.from_pyg(data, lab.fresh("new"), like=old)
    with pytest.warns(stratum.StratumWarning, match="some have gone"):
        Dataset.from_pyg(hetero(range(40), range(200)), lab.fresh("new"), like=both)
