"""Pairs that were measured and not found never become true pairs, however they are marked."""

import json

import numpy as np
import pytest

import stratum
from stratum import BadInputError, Dataset

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

RANDOM = np.random.default_rng(0)
ENDS = RANDOM.permutation(np.unique(RANDOM.integers(60, size=(500, 2)), axis=0))
EDGES, PAIRS = ENDS[:200], ENDS[200:400]
TRUE, TYPES = RANDOM.random(200) < 0.6, np.arange(200) % 3
SPLITS = np.array(["train", "train", "val", "test"])[np.arange(200) % 4]


def table(lab, columns, rows=slice(None), suffix=".csv"):
    path = lab.fresh("table", suffix)
    columns = {name: np.asarray(it)[rows] for name, it in columns.items()}
    if suffix == ".parquet":
        pyarrow = pytest.importorskip("pyarrow")
        pytest.importorskip("pyarrow.parquet").write_table(pyarrow.table(columns), path)
    else:
        lines = [columns, *zip(*columns.values(), strict=True)]
        path.write_text("".join(",".join(map(str, it)) + "\n" for it in lines))
    return path


def ends(pairs):
    return {"source": pairs[:, 0], "target": pairs[:, 1]}


def screen(lab, more, rows=slice(None), suffix=".csv", **options):
    pairs = table(lab, ends(PAIRS) | {"split": SPLITS} | more, rows, suffix)
    tables = table(lab, {"id": range(60)}), table(lab, ends(EDGES))
    return Dataset.from_tables(*tables, lab.fresh("data"), pairs=pairs, **options).fingerprint


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
@pytest.mark.parametrize(
    "marks", [(1, 0), (1.0, 0.0), (1, -1), (True, False), ("yes", "No"), ("positive", "negative")]
)
def test_a_table_gives_the_dataset_of_its_true_rows(lab, marks, suffix):
    with pytest.warns(stratum.StratumWarning, match=f"leaves out {sum(~TRUE)} rows"):
        found = screen(lab, {"Label": np.where(TRUE, *marks)}, suffix=suffix)
    assert found == screen(lab, {}, TRUE)


@pytest.mark.parametrize("marks", [(1, 0), (True, False), ("binds", "non-binding"), (0, 0)])
def test_a_column_of_another_name_is_refused_until_it_is_settled(lab, marks):
    column = {"score": RANDOM.random(200), "interacts": np.where(TRUE, *marks)}
    with pytest.raises(BadInputError, match=r"`label_column` interacts.*`ignore_column` interacts"):
        screen(lab, column)
    assert screen(lab, column, ignore_column="interacts") == screen(lab, {})
    if marks[0] == 1:
        assert screen(lab, column, label_column="interacts") == screen(lab, {}, TRUE)


@pytest.mark.parametrize("odd", ["", "0.3", "2", "weak"])
def test_a_label_that_says_neither_is_refused(lab, odd):
    labels = {"label": ["1"] * 7 + [odd] + ["1"] * 192}
    with pytest.raises(BadInputError, match=r"row 8.*does not say whether its pair is true"):
        screen(lab, labels)
    assert screen(lab, labels, ignore_column="label") == screen(lab, {})


def test_a_label_may_be_the_type_and_other_columns_may_have_zeros(lab):
    def typed(name):
        edges = table(lab, ends(EDGES) | {name: TYPES})
        pairs = table(
            lab,
            ends(PAIRS)
            | {"split": SPLITS, name: TYPES, "papers": TYPES * TYPES[::-1] + np.arange(200) % 5},
        )
        return Dataset.from_tables(None, edges, lab.fresh("data"), pairs=pairs, type_column=name)

    assert typed("label").fingerprint == typed("type").fingerprint


@pytest.mark.parametrize("is_copy", [False, True])
@pytest.mark.parametrize("has_vertices", [False, True])
def test_negatives_are_no_edges_either(lab, has_vertices, is_copy):
    # The first rows name all vertices, so that the negatives change no number.
    ring = np.c_[np.arange(60), np.roll(np.arange(60), 1)]
    labels = np.r_[np.ones(60, int), TRUE]
    columns = ends(np.r_[ring, PAIRS]) | {"label": labels}

    def imported(rows):
        edges = table(lab, columns, rows)
        pairs = table(lab, columns, rows) if is_copy else edges
        vertices = table(lab, {"id": range(60)}) if has_vertices else None
        options = {"pairs": pairs, "draw_split": (0.8, 0.1, 0.1)}
        return Dataset.from_tables(vertices, edges, lab.fresh("data"), **options).fingerprint

    assert imported(slice(None)) == imported(labels == 1)


def arrays(rows=TRUE | True, labels=None):
    made = {"num_nodes": 60, "edge_index": EDGES.T}
    for split in ("train", "val", "test"):
        some = rows & (split == SPLITS)
        made |= {f"{split}_edge_index": PAIRS[some].T, f"{split}_edge_type": TYPES[some]}
        made |= {} if labels is None else {f"{split}_edge_label": labels[some]}
    return made


def of_data(given, path):
    torch, data = pytest.importorskip("torch"), pytest.importorskip("torch_geometric.data")
    tensors = {name: torch.tensor(it) for name, it in given.items() if name != "num_nodes"}
    return Dataset.from_pyg(data.Data(num_nodes=60, **tensors), path)


def of_hetero_data(given, path):
    torch, data = pytest.importorskip("torch"), pytest.importorskip("torch_geometric.data")
    (made := data.HeteroData())["gene"].num_nodes = 60
    made["gene", "near", "gene"].train_edge_index = torch.tensor(EDGES[:9].T)
    own = (name for name in given if name != "num_nodes" and not name.endswith("type"))
    made["gene", "binds", "gene"].update({name: torch.tensor(given[name]) for name in own})
    return Dataset.from_pyg(made, path)


def of_archive(given, path):
    np.savez(source := path.with_suffix(".npz"), **given)
    return Dataset.from_files(source, path)


def of_folder(given, path):
    (source := path.with_suffix(".arrays")).mkdir()
    for name, array in given.items():
        np.save(source / name, array)
    return Dataset.from_files(source, path)


WAYS = [of_data, of_hetero_data, of_archive, of_folder]


@pytest.mark.parametrize("way", [*WAYS, lambda given, path: Dataset.from_arrays(path, **given)])
def test_arrays_give_the_dataset_of_their_true_pairs(lab, way):
    wanted = way(arrays(TRUE), lab.fresh("data")).fingerprint
    for labels in (TRUE, TRUE.astype("f4"), np.where(TRUE, 1, -1)[:, None]):
        assert way(arrays(labels=labels), lab.fresh("data")).fingerprint == wanted
    with pytest.raises(BadInputError, match="does not say whether its pair is true"):
        way(arrays(labels=TRUE / 2), lab.fresh("data"))
    with pytest.raises(BadInputError, match=r"train_edge_label.* for each pair"):
        way(arrays() | {"train_edge_label": TRUE[:7]}, lab.fresh("data"))


@pytest.mark.parametrize("name", ["edge_label", "y"])
@pytest.mark.parametrize("way", WAYS)
def test_an_array_of_another_name_is_refused(lab, way, name):
    with pytest.raises(BadInputError, match=r"measured negatives; call it train_edge_label"):
        way(arrays() | {name: TRUE[SPLITS == "train"] * 1}, lab.fresh("data"))
    found = way(arrays() | {name: np.arange(100)}, lab.fresh("data"))
    assert found.fingerprint == way(arrays(), lab.fresh("data")).fingerprint


def test_a_dataset_that_took_them_for_true_is_not_replaced_unasked(lab):
    dataset = of_archive(arrays(), lab.fresh("data")).path
    names = json.loads((dataset / "names.json").read_text())
    (dataset / "names.json").write_text(json.dumps(names | {"revision": 1}))
    with pytest.raises(BadInputError, match="cannot make it again"):
        of_archive(arrays(labels=TRUE), dataset)


@pytest.mark.parametrize(
    "marks",
    [("1", "0", "1.0", "0.0"), ("yes", "no", "Yes", "No"), ("1", "0", "unknown", "pending")],
)
def test_a_column_of_another_name_is_refused_in_mixed_spellings_too(lab, marks):
    with pytest.raises(BadInputError, match="may mark measured negatives"):
        screen(lab, {"hit": np.resize(marks, 200)})


def test_no_advice_for_a_label_of_edges_makes_true_pairs_of_the_negatives(lab):
    edges = table(lab, ends(EDGES) | {"label": np.resize(["physical", "genetic"], 200)})
    pairs = table(lab, ends(PAIRS) | {"split": SPLITS, "label": TRUE * 1})
    with pytest.raises(BadInputError, match="give this column another name") as refusal:
        Dataset.from_tables(None, edges, lab.fresh("data"), pairs=pairs)
    assert "ignore_column" not in str(refusal.value)


@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("score", TRUE * np.linspace(0.5, 1, 200)),
        ("kd", np.r_[np.linspace(0.5, 1, 199), 0]),
        ("Combined_Score", TRUE * np.arange(400, 600)),
        ("outcome", np.where(TRUE, "hit", "miss")),
    ],
)
def test_a_score_whose_zeros_are_negatives_is_refused(lab, name, values):
    with pytest.raises(BadInputError, match="may mark measured negatives"):
        screen(lab, {name: values})
    assert screen(lab, {name: values}, ignore_column=name) == screen(lab, {})
    assert screen(lab, {name: values, "label": TRUE * 1}) == screen(lab, {}, TRUE)


@pytest.mark.parametrize("way", WAYS)
def test_so_is_an_array_of_them(lab, way):
    with pytest.raises(BadInputError, match="measured negatives; add train_edge_label"):
        way(arrays() | {"kd": np.linspace(0, 1, 100)}, lab.fresh("data"))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="counts look the same")
def test_and_whole_numbers_under_any_name(lab):
    with pytest.raises(BadInputError, match="may mark measured negatives"):
        screen(lab, {"reads": TRUE * np.arange(400, 600)})
