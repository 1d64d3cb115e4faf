"""Weights that were made for other names are refused, by every way in, and no others are."""

import copy
import json
import pickle
import shutil
from dataclasses import replace

import numpy as np
import pytest
import safetensors.torch
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch_geometric.data import HeteroData

import stratum
from stratum import BadInputError
from test_seals import relist, strip

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

COUNT, ONCE = 60, stratum.Training(epochs=1)
X = np.random.default_rng(0).normal(size=(COUNT + 1, 2))


@pytest.fixture(autouse=True)
def own_home(monkeypatch, tmp_path_factory):
    """A home remembers exported weights by their values, and other tests' biases have the same."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


def table(lab, header, rows):
    path = lab.fresh("table", ".csv")
    path.write_text("".join(",".join(map(str, row)) + "\n" for row in [header.split(), *rows]))
    return path


def week(lab, changed="", links=False):
    """The same graph, in which one sort of name comes first in another order."""

    def first(sort, rows, at=1):
        return [rows[at], *rows[:at], *rows[at + 1 :]] if changed == sort else rows

    rows = [(f"p{at}", *X[at], "abc"[at % 3], "train") for at in range(COUNT + (changed == "more"))]
    rows = first("ids", first("classes", rows), 3)
    edges = [(f"p{at}", f"p{(at + 7) % COUNT}", "uv"[at % 2]) for at in range(COUNT)]
    edges += [("p0", "p9", "u")] * (changed == "edges")
    pairs = table(lab, "source target type split", [(*it, "train") for it in first("pairs", edges)])
    return stratum.Dataset.from_tables(
        table(lab, "id mass size label split", rows),
        table(lab, "source target type", first("types", edges)),
        lab.fresh("data"),
        type_column="type",
        feature_column=first("columns", ["mass", "size"]),
        pairs=pairs if links else None,
    )


def job(lab, dataset, model, **options):
    return stratum.Job(dataset, lab.fresh("run"), model, training=ONCE, **options)


def trained(lab, dataset, model, **options):
    return (made := job(lab, dataset, model, **options)).reference(made.run)


def exported(lab, run):
    run.export(file := lab.fresh("weights", ".safetensors"))
    return file


def as_the_release_wrote_it(file):
    content = file.read_bytes()
    end = 8 + int.from_bytes(content[:8], "little")
    header = json.dumps(json.loads(content[8:end]) | {"__metadata__": {}}, separators=",:")
    header += " " * (-len(header) % 8)
    file.write_bytes(len(header).to_bytes(8, "little") + header.encode() + content[end:])
    return file


@pytest.mark.parametrize(
    ("changed", "embeddings", "refused", "rest"),
    [
        ("classes", None, r"classes \(head.weight, head.bias\)\. ", ["encoder", "convs"]),
        ("ids", "learned", r"ids of vertices \(embedding.weight\)\. ", ["encoder", "head"]),
        ("ids", "random", r"ids of vertices \(encoder.weight\)\. ", ["convs", "head"]),
        ("columns", None, r"columns of features \(encoder.weight\)\. ", ["convs", "head"]),
        ("pairs", None, r"types of pair \(decoder.weight\)\. ", ["encoder", "convs", "head"]),
    ],
)
def test_an_export_is_refused_for_just_what_it_would_misread(
    lab, changed, embeddings, refused, rest
):
    model, links = stratum.GCN(1, 8, embeddings=embeddings), changed == "pairs"
    run = job(lab, week(lab, links=links), model).train(progress=False)
    model = replace(model, initial_weights=exported(lab, run))
    second = job(lab, week(lab, changed, links), model)
    for start in (second.train, lambda: second.reference(second.run)):
        with pytest.raises(BadInputError, match=f"other names .*: its {refused}"):
            start()
    assert not second.run.exists()
    trained(lab, second.dataset, replace(model, initial_weights_for=rest))
    forced = trained(lab, second.dataset, model, weights_by_position=True)
    np.testing.assert_equal(forced.weights(0), run.weights())
    with pytest.raises(BadInputError, match="cannot go on from|has another"):
        replace(second, model=run.model).train(from_run=run.path)


@pytest.mark.parametrize(
    ("changed", "embeddings"),
    [("ids", None), ("types", "learned"), ("edges", "learned"), ("more", "random")],
)
def test_names_that_no_weight_depends_on_may_change(lab, changed, embeddings):
    run = trained(lab, week(lab), model := stratum.GCN(1, 8, embeddings=embeddings))
    second = trained(lab, week(lab, changed), replace(model, initial_weights=exported(lab, run)))
    np.testing.assert_equal(second.weights(0), run.weights())


def test_numbers_are_names_only_among_themselves(lab):
    def numbered(seed):
        ends = np.random.default_rng(seed).integers(COUNT, size=(2, 99))
        labels = {"y": np.arange(COUNT) % 3, "train_mask": np.ones(COUNT, bool)}
        return stratum.Dataset.from_arrays(lab.fresh("d"), x=X[:COUNT], edge_index=ends, **labels)

    model = stratum.GCN(1, 8, embeddings="learned")
    of_arrays, of_tables = (
        replace(model, initial_weights=exported(lab, trained(lab, it, model)))
        for it in (numbered(0), week(lab))
    )
    trained(lab, numbered(1), of_arrays)
    for dataset, other in [(week(lab), of_arrays), (numbered(0), of_tables)]:
        with pytest.raises(BadInputError, match=r"ids of vertices .* classes"):
            trained(lab, dataset, other)


def test_parts_and_backups_export_the_names_too(lab):
    training = replace(ONCE, backup=lab.folder / "backup")
    run = replace(job(lab, week(lab), stratum.GCN(1, 8)), training=training).train(progress=False)
    run.export_parts(lab.folder / "parts")
    lab.stratum("export", training.backup, "backed-up", "--epoch", 1)
    for file in ("parts/weights.safetensors", "backed-up"):
        assert (lab.folder / file).read_bytes() == exported(lab, run).read_bytes()
        model = stratum.GCN(1, 8, initial_weights=lab.folder / file)
        with pytest.raises(BadInputError, match="were made for other names"):
            replace(job(lab, week(lab, "classes"), model), run=lab.folder / "far/run").train()


def test_a_run_that_has_lost_its_folder_is_told_of_its_backup_first(lab):
    file = exported(lab, trained(lab, week(lab), stratum.GCN(1, 8)))
    model, training = stratum.GCN(1, 8, initial_weights=file), replace(ONCE, backup=lab.fresh("b"))
    lost = replace(job(lab, week(lab, "classes"), model), training=training)
    shutil.rmtree(replace(lost, weights_by_position=True).train(progress=False).path)
    with pytest.raises(stratum.StratumError, match="is the backup of a run"):
        lost.train()


def test_an_export_of_the_release_loads_where_that_is_safe(lab):
    run = job(lab, week(lab), model := stratum.GCN(1, 8)).train(progress=False)
    model = replace(model, initial_weights=as_the_release_wrote_it(exported(lab, run)))
    (begun := job(lab, week(lab, "edges"), model)).train(progress=False)
    for changed in ("classes", "columns"):
        with pytest.raises(BadInputError, match=f"were made for other names .*{changed}"):
            trained(lab, week(lab, changed), model)

    again = exported(lab, run)
    shutil.rmtree(run.path)
    with pytest.raises(BadInputError, match=r"may have been made .* Export the run again"):
        trained(lab, week(lab), model)
    trained(lab, week(lab, "classes"), replace(model, initial_weights_for=["encoder", "convs"]))
    for epochs, file in [(2, model.initial_weights), (3, again)]:
        longer = replace(begun, model=replace(model, initial_weights=file))
        assert (
            len(replace(longer, training=stratum.Training(epochs=epochs)).train().history) == epochs
        )


class Net(nn.Module):
    def __init__(self, relations=False, table=False):
        super().__init__()
        self.first, self.head = nn.Linear(2, 32), nn.Linear(32, 3)
        self.conv = pyg.RGCNConv(32, 32, 2) if relations else pyg.GCNConv(32, 32)
        self.table, self.smooth = nn.Embedding(COUNT, 32) if table else None, pyg.APPNP(1, 0.5)

    def forward(self, x, edge_index, edge_type):
        h = self.first(x) + (self.table.weight if self.table else 0)
        h = self.conv(h, edge_index, *[edge_type] * isinstance(self.conv, pyg.RGCNConv))
        return self.smooth(self.head(h.relu()), edge_index)


class Around(nn.Module):
    def __init__(self, inner):
        super().__init__()
        self.inner = inner

    def forward(self, x, edge_index, edge_type):
        return 2 * self.inner(x, edge_index, edge_type)


@pytest.mark.parametrize(
    ("changed", "options", "part"),
    [
        ("classes", {}, "head"),
        ("columns", {}, "first"),
        ("ids", {"table": True}, "table"),
        ("types", {"relations": True}, "conv"),
    ],
)
def test_a_trained_module_is_refused_for_other_names(lab, changed, options, part):
    torch.manual_seed(0)
    module, other = trained(lab, week(lab), Net(**options)).to_pyg(), week(lab, changed)
    with pytest.raises(BadInputError, match=rf"came from `to_pyg\(\)`.*{part}\.weight"):
        job(lab, other, module).train()
    trained(lab, week(lab, "edges"), module)
    trained(lab, other, module, weights_by_position=True)
    for each in module.children() if changed == "types" else [getattr(module, part)]:
        each.reset_parameters()
    trained(lab, other, module)


def test_a_module_keeps_its_names_wherever_it_goes(lab):
    torch.manual_seed(0)
    module, other = trained(lab, week(lab), Net()).to_pyg(), week(lab, "classes")
    tuned = copy.deepcopy(module)
    for parameter in tuned.parameters():
        parameter.data += 0.5 * parameter.std() * torch.randn_like(parameter)
    pickled, rounded = pickle.loads(pickle.dumps(module)), copy.deepcopy(module).half().float()
    for each in (tuned, pickled, rounded, Around(module)):
        with pytest.raises(BadInputError, match=r"its classes \((inner.)?head.weight"):
            trained(lab, other, each)
    file = job(lab, other, module).save(lab.folder / "saved.toml")
    assert "came from `to_pyg()`" in lab.stratum("train", file, code=2).stderr
    # What a further run gives back belongs to that run's names.
    trained(lab, other, trained(lab, other, module, weights_by_position=True).to_pyg())


def test_a_built_in_model_as_a_module_is_refused_too(lab):
    module = trained(lab, week(lab), stratum.SAGE(1, 8, embeddings="learned")).to_pyg()
    with pytest.raises(BadInputError, match=r"ids of vertices \(embedding.weight\)"):
        trained(lab, week(lab, "ids"), module)


def test_an_epoch_that_was_loaded_by_hand_is_known_by_its_run(lab):
    run, module = trained(lab, week(lab), Net()), Net()
    module.load_state_dict(safetensors.torch.load_file(exported(lab, run)))
    trained(lab, week(lab, "edges"), module)
    with pytest.raises(BadInputError, match=r"^`model`: .*its classes \(head.weight"):
        trained(lab, week(lab, "classes"), module)


def test_a_table_and_a_decoder_of_ones_own_keep_their_names(lab):
    def imported(genes=range(40), relations=("binds", "blocks")):
        data, ends = HeteroData(), torch.arange(40).reshape(2, 20)
        data["gene"].ids = [f"g{it}" for it in genes]
        data["gene", "near", "gene"].edge_index = ends
        for name in relations:
            data["gene", name, "gene"].train_edge_index = ends.flip(int(name == "binds"))
        return stratum.Dataset.from_pyg(data, lab.fresh("data"))

    class Scorer(nn.Module):
        def __init__(self):
            super().__init__()
            self.genes, self.types = nn.Embedding(40, 16), nn.Embedding(2, 16)
            self.conv = pyg.GCNConv(16, 16)

        def forward(self, edge_index, edge_label_index, edge_label_type):
            heads, tails = self.conv(self.genes.weight, edge_index)[edge_label_index]
            return (heads * self.types(edge_label_type) * tails).sum(1)

    module = trained(lab, imported(), Scorer()).to_pyg()
    trained(lab, imported(), module)
    with pytest.raises(BadInputError, match=r"its ids of vertices \(genes.weight\)\. "):
        trained(lab, imported(genes=range(1, 41)), module)
    with pytest.raises(BadInputError, match=r"its types of pair \(types.weight\)\. "):
        trained(lab, imported(relations=("blocks", "binds")), module)


def test_weights_that_this_process_has_read_keep_their_names_in_any_module(lab):
    far = stratum.Job(week(lab), lab.folder / "far/run", Net(), training=ONCE)
    run, other = far.reference(far.run), week(lab, "classes")
    whole, head, shared = Net(), Net(), Net()
    whole.load_state_dict({name: torch.tensor(it) for name, it in run.weights().items()})
    head.head.load_state_dict(run.to_pyg().head.state_dict())
    shared.head.weight = run.to_pyg().head.weight
    for module in (whole, head, shared):
        trained(lab, week(lab, "edges"), module)
        with pytest.raises(BadInputError, match=r"its classes \(head.weight"):
            trained(lab, other, module)
    whole.head.reset_parameters()
    trained(lab, other, whole)


def test_what_a_seed_draws_again_is_not_a_runs(lab):
    def seeded():
        torch.manual_seed(5)
        (module := Net()).first.requires_grad_(False)
        return module

    run = trained(lab, week(lab), seeded())
    run.weights(), run.weights(0)
    trained(lab, week(lab, "columns"), seeded())


def test_a_run_resumes_whether_or_not_its_process_knows_the_weights(lab, monkeypatch):
    (module := Net()).head.load_state_dict(
        trained(lab, week(lab), Net()).to_pyg().head.state_dict()
    )
    (begun := job(lab, week(lab, "edges"), module)).train(progress=False)
    monkeypatch.setattr("stratum._origins._origins", {})
    longer = replace(begun, training=stratum.Training(epochs=2)).train(progress=False)
    assert len(longer.history) == 2
    assert longer.to_pyg().state_dict().keys() == module.state_dict().keys()


ELSEWHERE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only the exporter's home knows them"
)


@pytest.mark.parametrize("home", ["same", pytest.param("other", marks=ELSEWHERE)])
@pytest.mark.parametrize("is_whole", [False, True])
def test_weights_that_torch_has_read_from_a_file_keep_their_names(lab, monkeypatch, is_whole, home):
    monkeypatch.setenv("XDG_STATE_HOME", str(lab.folder / "same"))
    first = job(lab, week(lab), Net())
    run, module = first.reference(lab.folder / "far/run" if is_whole else first.run), Net()
    weights = safetensors.torch.load_file(exported(lab, run))
    wanted = {name: it for name, it in weights.items() if is_whole or name.startswith("head")}
    module.load_state_dict(wanted, strict=False)
    monkeypatch.setenv("XDG_STATE_HOME", str(lab.folder / home))
    trained(lab, week(lab, "edges"), module)
    with pytest.raises(BadInputError, match="its classes"):
        trained(lab, week(lab, "classes"), module)


def test_so_do_those_that_torch_has_saved_again_from_parts(lab):
    far = replace(job(lab, week(lab), model := stratum.GCN(1, 8)), run=lab.folder / "far/run")
    far.train(progress=False).export_parts(parts := lab.folder / "parts")
    weights = safetensors.torch.load_file(parts / "weights.safetensors")
    safetensors.torch.save_file(weights, file := lab.fresh("saved", ".safetensors"))
    model = replace(model, initial_weights=file)
    with pytest.raises(BadInputError, match=r"its classes \(head.weight, head.bias\)"):
        trained(lab, week(lab, "classes"), model)
    trained(lab, week(lab, "classes"), replace(model, initial_weights_for=["encoder", "convs"]))
    trained(lab, week(lab, "classes"), model, weights_by_position=True)


def test_so_does_an_epoch_0_that_sampled_steps_have_trained(lab):
    training = replace(ONCE, sampled_steps=2)
    run = replace(job(lab, week(lab), model := stratum.GCN(1, 8)), training=training).train()
    run.export(file := lab.fresh("saved", ".safetensors"), 0)
    safetensors.torch.save_file(copy.deepcopy(safetensors.torch.load_file(file)), file)
    with pytest.raises(BadInputError, match=r"its classes \(head.weight, head.bias\)"):
        trained(lab, week(lab, "classes"), replace(model, initial_weights=file))


def diagnosed(lab, columns, step=7):
    rows = [(f"p{at}", *X[at], at % 2, int(at % 3 == 0), "train") for at in range(COUNT)]
    edges = table(
        lab, "source target", [(f"p{at}", f"p{(at + step) % COUNT}") for at in range(COUNT)]
    )
    vertices = table(lab, "id mass size flu gout split", rows)
    return stratum.Dataset.from_tables(
        vertices, edges, lab.fresh("data"), label_column=columns, task="multi-label"
    )


def test_several_columns_of_labels_keep_their_order(lab):
    run = job(lab, diagnosed(lab, ["flu", "gout"]), model := stratum.GCN(1, 8)).train(
        progress=False
    )
    model, swapped = (
        replace(model, initial_weights=exported(lab, run)),
        diagnosed(lab, ["gout", "flu"]),
    )
    trained(lab, diagnosed(lab, ["flu", "gout"], step=5), model)
    with pytest.raises(BadInputError, match=r"its classes \(head.weight, head.bias\)"):
        trained(lab, swapped, model)
    with pytest.warns(stratum.StratumWarning, match="other columns of labels"):
        run.predict(new_graph=swapped)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it did not name them")
def test_so_do_those_of_a_dataset_of_the_release(lab):
    strip(old := diagnosed(lab, ["flu", "gout"]).path)
    relist(old, lambda it: it["sha256"].pop("label_columns.txt"))
    (old / "label_columns.txt").unlink()
    run = trained(lab, stratum.Dataset(old), model := stratum.GCN(1, 8))
    model = replace(model, initial_weights=exported(lab, run))
    with pytest.raises(BadInputError, match=r"its classes \(head.weight, head.bias\)"):
        trained(lab, diagnosed(lab, ["gout", "flu"]), model)


def test_a_module_that_reads_labels_refuses_a_new_graph_with_their_columns_swapped(lab):
    class Reader(nn.Module):
        def __init__(self):
            super().__init__()
            self.conv = pyg.GCNConv(2, 2, add_self_loops=False)

        def forward(self, edge_index, y, train_mask):
            return self.conv(y * train_mask[:, None], edge_index)

    run = job(lab, diagnosed(lab, ["flu", "gout"]), Reader()).train(progress=False)
    with pytest.raises(BadInputError, match="reads labels, .* other columns of labels"):
        run.predict(new_graph=diagnosed(lab, ["gout", "flu"]))


def kinds(lab, order="ab", relations="rs", weighted=False):
    data, rows = HeteroData(), torch.arange(30)
    for kind in order:
        data[kind].x = torch.tensor(X[:30] if kind == "a" else X[30:60]).float()
    data["a"].y, data["a"].train_mask = rows % 3, rows >= 0
    for name in relations:
        data["b", name, "a"].edge_index = torch.stack([rows, (rows + ord(name)) % 30])
    if weighted:
        data["b", "r", "a"].edge_weight = rows + 1.0
    return stratum.Dataset.from_pyg(data, lab.fresh("data"))


def test_columns_of_features_do_not_depend_on_the_edges(lab):
    run = trained(lab, kinds(lab), model := stratum.SAGE(1, 8))
    model = replace(model, initial_weights=exported(lab, run))
    trained(lab, kinds(lab, weighted=True), model)
    trained(lab, kinds(lab, relations="sr"), model)
    with pytest.raises(BadInputError, match=r"its columns of features \(encoder.weight\)"):
        trained(lab, kinds(lab, order="ba"), model)


class ByName(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv = pyg.HeteroConv({("b", it, "a"): pyg.SAGEConv((2, 2), 3) for it in "rs"})

    def forward(self, x_dict, edge_index_dict):
        return self.conv(x_dict, edge_index_dict)["a"]


def test_a_module_that_looks_relations_up_by_name_takes_them_in_any_order(lab):
    first = trained(lab, kinds(lab), ByName())
    second = trained(lab, kinds(lab, relations="sr"), first.to_pyg())
    np.testing.assert_equal(second.weights(0), first.weights())


@pytest.mark.xfail(strict=True, raises=BadInputError, reason="their features' columns move too")
def test_and_its_kinds_too(lab):
    trained(lab, kinds(lab, order="ba"), trained(lab, kinds(lab), ByName()).to_pyg())


@pytest.mark.parametrize("keeps_a_list", [False, True])
def test_one_that_goes_by_their_order_does_not(lab, keeps_a_list):
    class InOrder(nn.Module):
        def __init__(self, names):
            super().__init__()
            self.convs = nn.ModuleList(pyg.SAGEConv((2, 2), 3) for _ in names)
            self.relations = [("b", it, "a") for it in names]

        def forward(self, x_dict, edge_index_dict):
            each = zip(self.convs, self.relations if keeps_a_list else edge_index_dict, strict=True)
            return sum(conv((x_dict["b"], x_dict["a"]), edge_index_dict[it]) for conv, it in each)

    module = trained(lab, kinds(lab), InOrder("rs")).to_pyg()
    if keeps_a_list:
        module, state = InOrder("sr"), module.state_dict()
        module.load_state_dict(state)
    with pytest.raises(BadInputError, match="its types of edge"):
        trained(lab, kinds(lab, relations="sr"), module)
