"""`import --like` keeps an older dataset's numbers, and `--fold` draws folds."""

import json

import numpy as np
import pytest

import graphs
import stratum
import weeks
from stratum import Dataset
from table_files import saved
from test_import_tasks import digests
from weeks import CLASSES, RELATIONS, imported, with_kinds, with_labels, with_pairs

OLD = range(300)
# Some have gone, at the start and in the middle, and others have come.
NEW = [*range(4, 100), *range(110, 330)]


def by_id(dataset, name: str, dtype: str, width: int) -> dict:
    """Each vertex's row of a table."""
    ids, count = Dataset(dataset).ids(), Dataset(dataset).num_nodes
    numbers = np.fromfile(dataset / "vertices.bin", "<u4", 5 * count)[::5]
    rows = np.fromfile(dataset / name, dtype, width * count).reshape(count, width)
    return dict(zip(ids[numbers], rows.tolist(), strict=True))


def in_split(dataset, flag: int) -> set:
    return {id for id, row in by_id(dataset, "vertices.bin", "<u4", 5).items() if row[4] & flag}


SOURCES = {
    "labels": lambda lab, seed: with_labels(lab, OLD, seed),
    "pairs": lambda lab, seed: with_pairs(lab, OLD, seed),
    "kinds": lambda lab, seed: with_kinds(
        lab, range(40), OLD, seed, ("drug", "protein")[:: 1 - seed]
    ),
    "lists": lambda lab, seed: [
        *with_labels(lab, OLD, seed, label=lambda it: f"{CLASSES[it % 4]}|{CLASSES[it % 3]}"),
        "--label-separator=|",
    ],
}


@pytest.mark.parametrize("source", SOURCES.values(), ids=SOURCES)
def test_the_same_graph_in_other_rows_gives_the_same_dataset_without_clustering(lab, source):
    old, again = imported(lab, source(lab, 0)), source(lab, 2)
    before, new = digests(old), lab.fresh("new")
    assert digests(imported(lab, again))["ids.txt"] != before["ids.txt"]
    said = lab.stratum("import", *again, new, "--like", old).stderr
    assert "0 are new, 0 have gone" in said and "keep their order" in said
    assert digests(old) == before
    differing = {name for name, _ in digests(new).items() ^ before.items()}
    assert differing == {"like.json", "names.json"}


def test_old_names_come_first_and_each_vertex_keeps_what_is_its_own(lab):
    old = Dataset(imported(lab, with_labels(lab, OLD)))
    classes, relations = (CLASSES[3], *old.classes()[:2]), (RELATIONS[3], *old.edge_types()[:2])
    source = with_labels(lab, NEW, 1, relations, classes=classes)
    said = lab.stratum("import", *source, path := lab.fresh("new"), "--like", old).stderr
    assert "286 vertices stay, 30 are new, 14 have gone" in said and "their order" not in said
    new, names = Dataset(path), [f"P{it}" for it in NEW]
    assert list(new.ids()[:286]) == [it for it in old.ids() if it in names]
    assert sorted(new.ids()) == sorted(names)
    assert (new.classes(), new.num_outputs) == ([*old.classes(), CLASSES[3]], 4)
    assert new.edge_types() == [*old.edge_types(), RELATIONS[3]]
    labels = {
        id: new.classes()[int(it)] for id, (it,) in by_id(path, "labels.bin", "f4", 1).items()
    }
    assert labels == {f"P{it}": classes[it % 3] for it in NEW}
    plain = imported(lab, source)
    assert by_id(path, "features.bin", "f4", 1) == by_id(plain, "features.bin", "f4", 1)
    ours, theirs = (by_id(it, "vertices.bin", "u4", 5) for it in (path, plain))
    assert all(ours[id][1:] == theirs[id][1:] for id in names)


def test_the_last_class_or_relation_keeps_its_number_when_it_has_gone(lab):
    old = Dataset(imported(lab, with_labels(lab, OLD)))
    source = with_labels(lab, OLD, 0, old.edge_types()[:2], classes=old.classes()[:2])
    new = Dataset(imported(lab, source, "--like", old))
    assert (new.classes(), new.num_outputs, new.meta["edge_types"]) == (old.classes(), 3, 3)
    others = Dataset(imported(lab, with_labels(lab, OLD, classes=("yes", "no")), "--like", old))
    assert (sorted(others.classes()), others.num_outputs) == (["no", "yes"], 2)


def test_each_kinds_vertices_still_follow_one_another(lab):
    old = Dataset(imported(lab, with_kinds(lab, range(40), OLD)))
    source = with_kinds(lab, range(2, 45), NEW, 1, ("protein", "drug"))
    new = Dataset(imported(lab, source, "--like", old))
    kinds = json.loads(lab.stratum("describe", new, "--kinds").stdout)
    assert (kinds["names"], kinds["spans"]) == (["drug", "protein"], [[43, 0, 42], [316, 43, 358]])
    ids = list(new.ids())
    assert ids[:38] + ids[43:329] == [it for it in old.ids() if it in ids]
    assert {*ids[38:43]} == {f"drug:P{it}" for it in range(40, 45)}


def test_import_warns_when_rows_no_longer_follow_the_table(lab):
    old = imported(lab, with_labels(lab, OLD))
    for seed, is_warned in [(0, False), (1, True)]:
        done = lab.stratum("import", *with_labels(lab, OLD, seed), lab.fresh("new"), "--like", old)
        assert ("not in the order of your table" in done.stderr) == is_warned


def test_other_edges_with_the_same_degrees_are_clustered_anew(lab):
    def ring(step):
        return lab.source(graphs_of | {"edge_index": np.stack([every, (every + step) % 300])})

    every = np.arange(300)
    graphs_of = {"x": np.ones((300, 1)), "y": every % 2, "train_mask": every < 200}
    old = imported(lab, [ring(1)])
    assert "keep their order" in lab.stratum("import", ring(1), "same", "--like", old).stderr
    new, plain = imported(lab, [ring(7)], "--like", old), imported(lab, [ring(7)])
    assert Dataset(new).fingerprint == Dataset(plain).fingerprint


def test_workers_give_the_same_dataset(lab):
    old = imported(lab, with_pairs(lab, range(20_000)))
    command = ["import", *with_pairs(lab, range(500, 21_000), 1), "--like", old, "--threads=1"]
    lab.stratum(*command, alone := lab.fresh("alone"))
    shared = lab.fresh("shared")
    worker = lab.start(*command, shared, "--worker")
    worker.wait_for("its start", lambda: "waiting" in worker.log.read_text())
    lab.stratum(*command, shared, "--share", "--machines=1")
    assert digests(shared) == digests(alone)
    assert "error" not in worker.log.read_text()


def test_what_cannot_be_matched_is_refused_by_name(lab):
    old, arrays = imported(lab, with_labels(lab, OLD)), lab.source(graphs.messy())
    before = digests(old)
    for words, source, like in [
        ('its own begin with "Q', with_labels(lab, OLD, id=lambda it: f"Q{it}"), old),
        ('"Nucleus" are nearly the same', with_labels(lab, OLD, classes=("Nucleus", "Golgi")), old),
        ("names its vertices", [arrays], old),
        ("has no ids to match", with_labels(lab, OLD), imported(lab, [arrays])),
        ("there is no dataset", [arrays], "nowhere"),
    ]:
        skips = ["--unknown-ends=skip"] * (len(source) > 1)
        assert words in lab.stratum("import", *source, *skips, "new", "--like", like, code=2).stderr
        assert not (lab.folder / "new").exists()
    over_itself = lab.stratum("import", *with_labels(lab, NEW), old, "--like", old, code=2)
    assert "never changes" in over_itself.stderr and digests(old) == before


@pytest.mark.parametrize("form", ["tables", "arrays"])
def test_the_test_sets_of_folds_are_disjoint_and_cover_all_that_has_a_label(lab, form):
    unlabelled = lambda it: CLASSES[it % 3] if it < 280 else ""  # noqa: E731
    source, every = with_labels(lab, OLD, split=None, label=unlabelled), np.arange(300)
    labelled = {f"P{it}" for it in range(280)}
    if form == "arrays":
        masks = {"train_mask": every < 100, "test_mask": (every >= 100) & (every < 280)}
        arrays = {
            "x": np.ones((300, 1)),
            "y": every % 3,
            "edge_index": np.stack([every, every // 2]),
        }
        source, labelled = [lab.source(arrays | masks)], {*range(280)}
    first = imported(lab, source, "--fold=1/4")
    folds = [first, *(imported(lab, source, f"--fold={it}/4", "--like", first) for it in (2, 3, 4))]
    assert sorted(id for it in folds for id in in_split(it, 4)) == sorted(labelled)
    for fold in folds:
        splits = [in_split(fold, flag) for flag in (1, 2, 4)]
        assert sorted(id for it in splits for id in it) == sorted(labelled)
        assert [*map(len, splits)] == pytest.approx([280 * 9 / 16, 280 * 3 / 16, 70], abs=25)
    assert in_split(imported(lab, source, "--fold=1/4", "--split-seed=1"), 4) != in_split(first, 4)


def test_folds_of_pairs_cover_all_and_share_one_order(tmp_path, lab, capsys):
    table = saved(lab, pairs := weeks.edges(OLD))
    options = {"pairs": table, "type_column": "type"}
    folds = [Dataset.from_tables(None, table, tmp_path / "1", fold=(1, 3), **options)]
    for it in (2, 3):
        path = tmp_path / str(it)
        folds.append(Dataset.from_tables(None, table, path, fold=(it, 3), like=folds[0], **options))
    assert capsys.readouterr().err.count("keep their order") == 2
    assert sum(it.meta["test"] for it in folds) == len(pairs["source"])
    assert all(it.num_edges == it.meta["train"] for it in folds)
    with pytest.raises(stratum.BadInputError, match="such as 2/5"):
        Dataset.from_tables(None, table, tmp_path / "0", fold=(0, 3), **options)


def test_a_fold_is_refused_where_it_has_no_meaning(lab):
    ends = np.array([[0, 1], [1, 2]])
    pairs = lab.source({"num_nodes": np.array(3), "edge_index": ends, "train_edge_index": ends})
    for words, arguments in [
        ("has a split; drop --fold", with_labels(lab, OLD)),
        ("cannot be used with", with_pairs(lab, OLD, split="--draw-split=0.8,0.1,0.1")),
        ("give the pairs as a table", [pairs]),
        ("nothing to split", [lab.source({"x": np.ones((3, 1)), "edge_index": ends})]),
    ]:
        assert words in lab.stratum("import", *arguments, "new", "--fold=1/5", code=2).stderr
