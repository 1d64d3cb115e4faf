"""Nothing in a source is dropped, moved or doubled in silence."""

import gzip
import re
import struct
import subprocess
import sys

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

import graphs
import stratum
from test_import import imported, refused
from test_names import table

# A child's peak includes its parent's, so the parent is small.
MEASURE = (
    "import resource as r, subprocess as s, sys; code = s.call(sys.argv[1:]); "
    "print(r.getrusage(r.RUSAGE_CHILDREN).ru_maxrss); sys.exit(code)"
)

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

PAIRS = np.stack(np.triu_indices(12, 1), 1)
SPLITS = dict(zip(("train", "valid", "test"), np.split(PAIRS, [50, 58]), strict=True))
X, WEIGHTS = np.arange(36.0).reshape(12, 3), np.arange(1, 51)
PLAIN = {"edge": SPLITS["train"], "num-node-list": [12], "node-feat": X}


def features(dataset):
    count = dataset.num_nodes * dataset.num_features
    return np.fromfile(dataset.path / "features.bin", "<f4", count).reshape(dataset.num_nodes, -1)


def test_an_empty_table_keeps_its_number_and_its_columns(lab):
    vertices = {"drug": table(lab, ["id", *"abc"], []), "gene": table(lab, ["id", "d"], [(0, 7)])}
    rows = {("gene", "binds", "gene"): [], ("gene", "blocks", "gene"): [(0, 0, "train")]}
    links = {key: table(lab, ["source", "target", "split"], it) for key, it in rows.items()}
    dataset = stratum.Dataset.from_tables(vertices, links, lab.fresh("dataset"), pairs=links)
    assert dataset.node_types() == ["drug", "gene"]
    assert dataset.edge_types() == dataset.pair_types() == ["__".join(key) for key in rows]
    assert (dataset.meta["edge_types"], features(dataset).tolist()) == (2, [[0, 0, 0, 7]])


def test_each_column_of_lists_has_features_of_its_own(lab):
    def imported(first, second):
        columns = {"id": [*"abc"], "kind": [*"pqp"], "first": first, "mass": [8, None, 9]}
        path = lab.fresh("vertices", ".parquet")
        pyarrow.parquet.write_table(pyarrow.table(columns | {"second": second}), path)
        links = table(lab, ["source", "target", "split"], [("a", "b", "train")])
        options = {"pairs": links, "kind_column": "kind", "keep_order": True}
        return stratum.Dataset.from_tables(path, links, lab.fresh("dataset"), **options)

    found = features(imported([[1, 2], None, [3, 4]], [None, [5, 6, 7], []]))
    assert found.tolist() == [[1, 2, 8, 0, 0, 0], [0, 0, 0, 5, 6, 7], [3, 4, 9, 0, 0, 0]]
    with pytest.raises(stratum.BadInputError, match='row 2: it has 1 features in column "first"'):
        imported([[1, 2], [3], [3]], [[4], [5, 6], [5, 6]])


@pytest.mark.parametrize("normalized", [False, True])
def test_a_vertex_stores_only_its_own_kinds_columns(lab, normalized):
    random, count, widths = np.random.default_rng(0), 40, [30, 7, 50, 20]
    whole, tables = np.zeros((count * len(widths), sum(widths)), "f4"), {}
    for kind, width in enumerate(widths):
        rows = random.normal(size=(count, width)).astype("f4")
        whole[kind * count :, sum(widths[:kind]) :][:count, :width] = rows
        tables[f"kind{kind}"] = path = lab.fresh("vertices", ".parquet")
        pyarrow.parquet.write_table(pyarrow.table({"id": range(count), "x": list(rows)}), path)
    links = {("kind0", "binds", "kind1"): table(lab, ["source", "target"], [(0, 1)])}
    options = {"keep_order": True, "normalize_features": normalized}
    dataset = stratum.Dataset.from_tables(tables, links, lab.fresh("dataset"), **options)
    assert (dataset.path / "features.bin").stat().st_size == 4 * len(whole) * (max(widths) + 2)

    (sample := lab.fresh("sample")).mkdir()
    lab.stratum("sample", dataset.path, sample, f"--vertices={len(whole)}")
    due = whole / abs(whole).sum(1, keepdims=True) if normalized else whole
    np.testing.assert_allclose(np.fromfile(sample / "x", "<f4"), due.ravel(), rtol=1e-6)


def test_a_parquet_page_that_fails_its_checksum_is_refused(lab):
    mass = np.arange(60, dtype="f4") + 0.5
    columns = {
        "id": np.arange(60),
        "mass": mass,
        "label": np.arange(60) % 3,
        "split": ["train"] * 60,
    }
    options = {"write_page_checksum": True, "use_dictionary": False, "compression": "none"}
    pyarrow.parquet.write_table(pyarrow.table(columns), path := lab.folder / "v.parquet", **options)
    command = ["import", path, "dataset", "--edges", table(lab, ["source", "target"], [(0, 1)])]
    lab.stratum(*command)
    data = bytearray(path.read_bytes())
    data[data.index(mass[20:22].tobytes()) + 3] ^= 0x10
    path.write_bytes(data)
    assert "damaged" in lab.stratum(*command, code=2).stderr


def test_import_fits_its_memory_or_refuses(lab):
    vertices = 600_000
    edges = np.random.default_rng(0).integers(vertices, size=(2, vertices))
    source = lab.source({"num_nodes": np.array(vertices), "edge_index": edges})
    refusal = lab.stratum("import", source, "dataset", "--memory", "30MB", code=2).stderr
    (needed,) = re.findall(r"600000 vertices need (\d+)MB; raise --memory", refusal)
    assert_fits(lab, int(needed), source)


def test_an_import_that_keeps_its_order_is_not_refused_for_what_clustering_takes(lab):
    edges = np.random.default_rng(0).integers(vertices := 1_450_000, size=(2, 100_000))
    source = lab.source({"num_nodes": np.array(vertices), "edge_index": edges})
    assert_fits(lab, 82, source, "--keep-order")


def test_no_import_that_would_fit_is_refused(lab):
    source = lab.source({"num_nodes": np.array(1_450_000), "edge_index": PAIRS.T})
    assert_fits(lab, 100, source)


def too_large_for_31_mb(lab):
    edges = np.random.default_rng(0).integers(vertices := 600_000, size=(2, 2 * vertices))
    return lab.source({"num_nodes": np.array(vertices), "edge_index": edges})


def peak_of(lab, *command, code=0) -> tuple[int, str]:
    """The most bytes that a command held, and what it said."""
    ran = lab.run(sys.executable, "-c", MEASURE, lab.binary, *command, code=code)
    return 1024 * int(ran.stdout.split()[-1]), ran.stderr


def test_an_import_that_is_refused_has_kept_its_cap(lab):
    assert peak_of(lab, "import", too_large_for_31_mb(lab), "d", "--memory=31MB", code=2)[0] <= 31e6
    # Stopping afterwards would leave this one so far over its cap that no inexact count hides it.
    path = np.arange(1_999_999) + [[0], [1]]
    source = lab.source({"num_nodes": np.array(2_000_000), "edge_index": path})
    assert peak_of(lab, "import", source, "d", "--memory=91MB", code=2)[0] <= 91e6


def test_a_dense_graph_keeps_the_cap(lab):
    edges = np.random.default_rng(0).integers(6000, size=(2, 1_500_000))
    source = lab.source({"num_nodes": np.array(6000), "edge_index": edges})
    assert_fits(lab, 25, source, "--keep-order")


def test_wide_labels_and_features_keep_the_cap(lab):
    wide, some = np.eye(600, 26_000, dtype="u1"), np.ones(600, bool)
    source = lab.source({"x": wide, "y": wide, "train_mask": some, "edge_index": PAIRS.T})
    assert peak_of(lab, "import", source, "d", "--memory=25MB")[0] <= 25e6


def test_a_long_footer_is_refused_before_it_passes_the_cap(lab):
    columns = pyarrow.table(dict.fromkeys(["source", "target", *map(str, range(250))], range(300)))
    pyarrow.parquet.write_table(columns, lab.folder / "e.parquet", row_group_size=1)
    peak_bytes, said = peak_of(lab, "import", "d", "--edges=e.parquet", "--memory=30MB", code=2)
    assert peak_bytes <= 30e6 and "more rows in a group" in said


def test_no_import_that_has_passed_its_cap_goes_on(lab):
    edges = table(lab, ["source", "target"], [("a" * 20_000_000, "b")])
    assert "raise --memory" in refused(lab, "--memory=20MB", "--edges", edges)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no estimate counts one huge cell")
def test_an_import_that_was_reckoned_to_fit_stops_below_its_cap(lab):
    edges = table(lab, ["source", "target"], [("a" * 20_000_000, "b")])
    assert peak_of(lab, "import", "d", "--memory=20MB", "--edges", edges, code=2)[0] <= 20e6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no estimate counts the parts' list")
def test_an_import_of_very_many_parts_stays_below_its_cap(lab):
    (folder := lab.fresh("parts")).mkdir()
    for at in range(15_000):
        (folder / f"part-{at}-{'0' * 100}.csv").write_text(f"source,target\n{at},{at + 1}\n")
    command = ["import", "d", "--memory=20MB", "--edges", folder]
    said = lab.spawn(sys.executable, "-c", MEASURE, lab.binary, *command).finish(code=None)
    assert 1024 * int(*re.findall(r"(?m)^\d+$", said)) <= 20e6


def test_an_import_that_is_tried_and_does_not_fit_is_stopped(lab):
    source = too_large_for_31_mb(lab)
    said = lab.stratum("import", source, "dataset", "--memory=31MB", code=2).stderr
    assert "will stop if" in said and "need 51MB" in said
    assert not (lab.folder / "dataset").exists()


def test_a_wide_parquet_table_fits_the_memory_or_is_refused(lab):
    values, path = np.random.default_rng(0).random((100, 60_000), "f4"), lab.fresh("t", ".parquet")
    columns = {"id": np.arange(60_000)} | {f"c{at}": it for at, it in enumerate(values)}
    pyarrow.parquet.write_table(pyarrow.table(columns), path)
    edges = f"--edges={table(lab, ['source', 'target'], [(0, 1)])}"
    refusal = lab.stratum("import", path, "dataset", edges, "--memory=20MB", code=2).stderr
    (more,) = re.findall(r"takes (\d+)MB more", refusal)
    assert_fits(lab, 20 + int(more), path, edges)


def assert_fits(lab, megabytes, source, *options):
    command = [lab.binary, "import", source, lab.fresh("d"), f"--memory={megabytes}MB", *options]
    printed = subprocess.check_output([sys.executable, "-c", MEASURE, *command], text=True)
    assert 0.5e6 * megabytes < 1024 * int(printed.split()[-1]) <= 1e6 * megabytes
    assert imported(lab, source, *options)["fingerprint"] in printed


def test_a_missing_label_may_be_spelled_out_in_several_columns(lab):
    rows = [(0, 1, "NA", "NA", ""), (1, 2, 1, "NA", "train"), (2, 3, 0, 1, "train")]
    tables = (
        table(lab, ["id", "x", *"ab", "split"], rows),
        table(lab, ["source", "target"], [(0, 1)]),
    )
    dataset = stratum.Dataset.from_tables(*tables, lab.fresh("dataset"), label_column=[*"ab"])
    assert (dataset.num_outputs, dataset.meta["has_missing_labels"]) == (2, True)


def test_leaks_are_found_between_named_and_numbered_types(lab):
    rows = [(*pair, 1 + at % 3, "train" if at < 50 else "test") for at, pair in enumerate(PAIRS)]
    vertices = {"drug": table(lab, ["id"], zip(range(12)))}
    edges = {("drug", "with", "drug"): table(lab, ["source", "target"], PAIRS)}
    pairs = {("drug", "with", "drug"): table(lab, ["source", "target", "effect", "split"], rows)}
    with pytest.warns(stratum.StratumWarning, match="16 of the 16 pairs .* leak into edge_index"):
        stratum.Dataset.from_tables(
            vertices, edges, lab.fresh("d"), pairs=pairs, type_column="effect"
        )


def test_undirected_doubles_no_graph_that_has_both_directions(lab):
    def edges(given, warning):
        with pytest.warns(stratum.StratumWarning, match=warning):
            options = {"x": X, "edge_index": given, "undirected": True}
            return stratum.Dataset.from_arrays(lab.fresh("dataset"), **options).num_edges

    both = np.hstack([PAIRS.T, PAIRS.T[::-1]])
    assert edges(both, "adds none") == both.shape[1]
    assert edges(both[:, 1:], "adds only the 1 that") == both.shape[1]
    assert edges(both[:, 50:], "count twice") == 2 * (both.shape[1] - 50)


def ogbl(lab, raw, saved=lambda pairs: {"edge": pairs}):
    torch = pytest.importorskip("torch")
    (folder := lab.fresh("ogbl")).joinpath("split/time").mkdir(parents=True)
    for name, rows in raw.items():
        (folder / "raw" / name).parent.mkdir(parents=True, exist_ok=True)
        if name == "data":
            np.savez(folder / "raw/data.npz", **rows)
        else:
            np.savetxt(folder / f"raw/{name}.csv.gz", rows, "%s", ",")
    for name, pairs in SPLITS.items():
        torch.save(saved(pairs), folder / f"split/time/{name}.pt")
    return folder


def test_an_ogbl_folder_is_used_whole(lab):
    def meta(*arguments):
        return stratum.Dataset.from_ogb(ogbl(lab, *arguments), lab.fresh("dataset")).meta

    def collab(pairs):
        weights = WEIGHTS[: len(pairs)]
        return {"edge": np.asfortranarray(pairs), "weight": weights.astype(">i4"), "year": weights}

    def biokg(pairs):
        kinds = {"head_type": ["drug"] * len(pairs), "tail_type": np.full(len(pairs), "gene")}
        return {"head": pairs[:, 0], "tail": pairs[:, 1], "relation": 0 * pairs[:, 0]} | kinds

    with pytest.warns(stratum.StratumWarning, match="raw/node_year, .*train.pt's year"):
        found = meta(PLAIN | {"node_year": X[:, 0]}, collab)
    assert found["weighted"] and found == meta(PLAIN | {"edge_weight": WEIGHTS})
    attr = np.ones((50, 2))
    archive = {"edge_index": SPLITS["train"].T, "num_nodes_list": [12], "node_feat": X}
    found = meta({"data": archive | {"edge_feat": attr}})
    assert found["edge_features"] == 2 and found == meta(PLAIN | {"edge-feat": attr})
    assert meta(PLAIN | {"edge": SPLITS["train"][::-1], "edge-feat": attr})["edge_features"] == 2
    with pytest.warns(stratum.StratumWarning, match="raw/edge-feat"):
        meta({"num-node-list": [12], "node-feat": X, "edge-feat": attr})
    kinds = {"num-node-dict": [["drug", "gene"], [12, 12]], "node-feat/gene/node-feat": X}
    assert meta(kinds, biokg)["features"] == 3
    with pytest.raises(stratum.BadInputError, match="num-node-list"):
        meta({"node-feat": X})


def test_an_ogbn_folder_is_used_whole(lab):
    folder = graphs.write_ogb(graph := graphs.directed(), lab.fresh("ogbn"))
    for name in ("edge_weight", "edge_year"):
        lines = b"2\n" * graph["edge_index"].shape[1]
        (folder / f"raw/{name}.csv.gz").write_bytes(gzip.compress(lines))
    with pytest.warns(stratum.StratumWarning, match="ignores edge_year.csv.gz in"):
        assert stratum.Dataset.from_ogb(folder, lab.fresh("dataset")).meta["weighted"]


@pytest.mark.parametrize("name", ["ogbn_products", "ogbn_arxiv"])
def test_a_split_of_vertices_may_be_in_torchs_file(lab, name):
    """The name decides whether edges get their reverses."""
    torch = pytest.importorskip("torch")
    folder = graphs.write_ogb(graphs.directed(), lab.fresh("ogb") / name)
    expected, split = stratum.Dataset.from_ogb(folder, lab.fresh("dataset")), folder / "split/time"
    files = list(split.iterdir())
    lists = {it.name.split(".")[0]: np.loadtxt(it, np.int64) for it in files}
    torch.save(lists | {"test": torch.tensor(lists["test"])}, split / "split_dict.pt")
    assert "not its split_dict.pt" in lab.stratum("import", folder, lab.fresh("dataset")).stderr
    for file in files:
        file.unlink()
    assert stratum.Dataset.from_ogb(folder, lab.fresh("dataset")).meta == expected.meta
    assert "split_dict.pt, one of torch's files" in refused(lab, folder)
    torch.save(lists | {"valid": np.ones(9, bool)}, split / "split_dict.pt")
    with pytest.raises(stratum.BadInputError, match="no list of vertices under 'valid'"):
        stratum.Dataset.from_ogb(folder, lab.fresh("dataset"))


class Pointer:
    def __reduce__(self):
        return np.ndarray, ((1,), "O", struct.pack("<Q", 0x4141_4141_4140))


def test_no_torch_that_loads_unsafely_is_given_an_ogbl_folder(lab):
    script = """
import sys, torch, stratum
torch.__version__, torch.load = type(torch.__version__)("2.5.1"), lambda *_, **__: print("loaded")
try:
    stratum.Dataset.from_ogb(sys.argv[1], "dataset")
except stratum.BadInputError as error:
    print(error)
"""
    folder = ogbl(lab, PLAIN, lambda _: {"edge": np.array([[0, 1]])})
    said = subprocess.check_output(
        [sys.executable, "-c", script, folder], cwd=lab.folder, text=True
    )
    assert "upgrade torch" in said and "loaded" not in said


def test_an_ogbl_folder_cannot_forge_objects(lab):
    script = """
import sys, numpy, torch, stratum
torch.serialization.add_safe_globals([numpy.ndarray])
for folder in sys.argv[1:]:
    try:
        stratum.Dataset.from_ogb(folder, "dataset")
    except stratum.BadInputError:
        print("refused")
assert numpy.ndarray in torch.serialization.get_safe_globals()
"""
    forged = (Pointer(), np.array([[0, 1]], object))
    folders = [ogbl(lab, PLAIN, lambda _, edge=it: {"edge": edge}) for it in forged]
    command = [sys.executable, "-c", script, *folders]
    assert subprocess.check_output(command, cwd=lab.folder, text=True).split() == ["refused"] * 2
