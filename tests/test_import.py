"""`stratum import` and `generate`: every way to say a graph, and every way to get it wrong."""

import json
import resource
import signal
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

import graphs
from graphs import with_value

MASKS = {"train": "train_mask", "val": "val_mask", "test": "test_mask"}


def meta(dataset: Path) -> dict:
    return json.loads((dataset / "meta.json").read_text())


def imported(lab, source, *options) -> dict:
    dataset = lab.fresh("dataset")
    lab.stratum("import", source, dataset, *options)
    return meta(dataset)


def refused(lab, source, *options) -> str:
    """The message of an import that must fail as bad input and leave nothing."""
    before = set(lab.folder.iterdir())
    done = lab.stratum("import", source, lab.folder / "new" / "dataset", *options, code=2)
    assert set(lab.folder.iterdir()) == before
    return done.stderr.splitlines()[-1]


def warned(lab, source, *options) -> tuple[dict, str]:
    """The labels that an import finds, and its warnings."""
    dataset = lab.fresh("dataset")
    lines = lab.stratum("import", source, dataset, *options).stderr.splitlines()
    return meta(dataset)["labels"], "".join(line for line in lines if line.startswith("warning: "))


def test_the_same_graph_gives_the_same_dataset_however_it_is_stored(lab):
    graph = graphs.weighted()
    graph["x"] = graph["x"].astype(np.float16).astype(np.float32)
    expected = imported(lab, lab.source(graph))
    narrow = {"edge_index": "u2", "x": "f2", "y": "i1", "edge_type": "u1", "val_mask": "i4"}
    wide = {"edge_index": ">u8", "x": ">f8", "y": ">i2", "edge_weight": "f8"}
    # Of loops that differ in weight the last one counts, as in PyG, so only those keep their order.
    is_loop = np.equal(*graph["edge_index"])
    order = np.hstack([np.flatnonzero(is_loop), np.flatnonzero(~is_loop)[::-1]])
    for variant in (
        {name: graph[name].astype(dtype) for name, dtype in narrow.items()},
        {name: graph[name].astype(dtype) for name, dtype in wide.items()},
        {"y": graph["y"][:, None], "edge_weight": graph["edge_weight"][:, None]},
        {name: graph[name][..., order] for name in ("edge_index", "edge_weight", "edge_type")},
    ):
        assert imported(lab, lab.source(graph | variant)) == expected
    fortran = lab.source({name: np.asfortranarray(array) for name, array in graph.items()})
    for memory in ("2GB", "1600B"):
        assert imported(lab, fortran, "--memory", memory) == expected
    for save in (np.savez, np.savez_compressed):
        save(archive := lab.fresh("graph", ".npz"), **graph)
        assert imported(lab, archive) == expected


@pytest.mark.parametrize(("name", "is_same"), [("weighted_loops", True), ("weighted", False)])
def test_the_order_of_loops_counts_only_if_their_weights_differ(lab, name, is_same):
    graph = graphs.MAKERS[name]()
    turned = {key: it[..., ::-1] for key, it in graph.items() if key.startswith("edge_")}
    first, second = (imported(lab, lab.source(it)) for it in (graph, graph | turned))
    assert (first == second) == is_same


def test_labels_tell_the_task(lab):
    graph = graphs.messy()
    del graph["val_mask"], graph["test_mask"]
    known, flags = graph["train_mask"], graphs.multi_label()["y"]
    for y, options, labels in [
        (np.where(known, graph["y"], -1), [], {"classes": 5}),
        (np.where(known[:, None], flags, np.nan), [], {"multi_label": 5}),
        (flags.astype(bool), [], {"multi_label": 5}),
        (flags, ["--task", "regression"], {"regression": 5}),
        (graph["x"][:, 0], [], {"regression": 1}),
        (graph["y"].astype(float), ["--task", "classes"], {"classes": 5}),
    ]:
        found = imported(lab, lab.source(graph | {"y": y}), *options)
        assert (found["labels"], found["train"], found["val"]) == (labels, known.sum(), 0)


def test_whatever_is_doubtful_or_unused_in_a_source_is_told(lab):
    graph = graphs.messy()
    del graph["test_mask"]
    x, y, known = graph["x"], graph["y"], graph["train_mask"] | graph["val_mask"]
    five, taxa = {"classes": 5}, np.array([562, 9606, 10090])
    assert warned(lab, lab.source(graph)) == (five, "")
    for change, labels, words in [
        ({"y": np.where(known, y, np.nan)}, five, "taken as classes"),
        ({"y": y.astype(float)}, {"regression": 1}, "taken as regression targets"),
        ({"y": taxa[y % 3]}, {"classes": 10091}, "hold only 3 of them"),
        ({"y": np.where(known, y, 99)}, {"classes": 100}, "hold only 5 of them"),
        ({"y": np.where(known, y, -1).astype("u1")}, five, "255, which is -1"),
        ({"y": np.where(known, y, -1).astype("u2")}, five, "65535, which is -1"),
        ({"y": x[:, :2] * [1e3, 1e-6]}, {"regression": 2}, "in column 1"),
        ({"x": x * np.logspace(-4, 9, x.shape[1])}, five, "standardise"),
        ({"val_mask": known}, five, "train_mask and val_mask overlap"),
        ({"valid_mask": known, "edge_time": x}, five, "ignores edge_time, valid_mask"),
        ({"edge_weight": graph["edge_index"][0] - 1.0}, five, "is negative"),
    ]:
        np.savez(archive := lab.fresh("graph", ".npz"), **graph | change)
        for source in (archive, lab.source(graph | change)):
            found, warnings = warned(lab, source)
            assert found == labels and words in warnings, change.keys()
    unsigned = with_value(y, np.flatnonzero(known)[0], -1).astype("u1")
    assert "255 in a mask" in refused(lab, lab.source(graph | {"y": unsigned}))


def test_unused_columns_of_edges_are_told(lab):
    graph = graphs.weighted()
    vertices, edges = tables_of(graph)
    tables = table_arguments(lab, vertices, edges | {"score": graph["edge_weight"]}, ".csv")
    assert "ignores score" in warned(lab, *tables)[1]
    assert warned(lab, *tables, "--weight-column", "score")[1] == ""


def test_ogbs_protein_layout_has_features_on_its_edges_only(lab):
    graph = graphs.messy()
    attr = np.arange(2 * graph["edge_index"].shape[1], dtype=np.float32).reshape(-1, 2)
    folder = graphs.write_ogb(graph, lab.fresh("ogbn"))
    (folder / "raw/node-feat.csv.gz").unlink()
    np.savetxt(folder / "raw/edge-feat.csv.gz", attr, delimiter=",")
    arrays = lab.source(graphs.without_features(graph) | {"edge_attr": attr})
    printed = [lab.stratum("import", source, "data").stdout for source in (folder, arrays)]
    assert printed[0] == printed[1]


def test_options_do_what_numpy_would(lab):
    graph = graphs.messy()
    x = with_value(np.abs(graph["x"]), 3, 0).astype(np.float64)
    edges = graph["edge_index"]
    changed = {
        "x": x / np.maximum(x.sum(1, keepdims=True), 1e-9),
        "edge_index": np.hstack([edges, edges[::-1, edges[0] != edges[1]]]),
    }
    found = imported(lab, lab.source(graph | {"x": x}), "--normalize-features", "--undirected")
    assert found.pop("preparation") == {"normalize_features": True, "undirected": True}
    assert found | {"checksum": 0} == imported(lab, lab.source(graph | changed)) | {"checksum": 0}
    assert found["symmetric"]


MISTAKES = {
    "has 400 at edge 9, which is out": ("edge_index", lambda a: with_value(a, (1, 9), 400)),
    "has -1 at edge 0, which is out": ("edge_index", lambda a: with_value(a, (0, 0), -1)),
    "has 4294967297 at edge 2": ("edge_index", lambda a: with_value(a, (0, 2), 2**32 + 1)),
    "transpose it": ("edge_index", np.transpose),
    "holds floats": ("edge_index", lambda a: a.astype(float)),
    "NaN at row 17, column 3": ("x", lambda a: with_value(a, (17, 3), np.nan)),
    "inf at row 0, column 1": ("x", lambda a: with_value(a, (0, 1), 1e300)),
    "reshape it to [vertices, features]": ("x", lambda a: a[:, 0]),
    "features each": ("x", lambda a: a[:, :0]),
    "has the dtype": ("x", lambda a: a.astype(object)),
    "has shape [399]": ("y", lambda a: a[1:]),
    "has -1 at row 5, which is in a mask": ("y", lambda a: with_value(a, 5, -1)),
    "has NaN at row 6, which is in a mask": ("y", lambda a: with_value(a, 6, np.nan)),
    "no training vertices": ("train_mask", np.zeros_like),
    "one value for each row of x, 400 in all": ("val_mask", np.flatnonzero),
    "has 2 at row 1": ("test_mask", lambda a: with_value(a, 1, 2)),
    "one value for each edge": ("edge_weight", lambda a: a[:-1]),
    "has inf at row 4": ("edge_weight", lambda a: with_value(a, 4, np.inf)),
    "edge types from 0 to 65535": ("edge_type", lambda a: with_value(a, 4, 70000)),
}


@pytest.mark.parametrize("words", MISTAKES)
def test_a_bad_array_is_named(lab, words):
    graph, (name, spoil) = graphs.weighted(), MISTAKES[words]
    message = refused(lab, lab.source(graph | {name: spoil(graph[name])}))
    assert f"{name}.npy" in message and words in message


def test_missing_and_truncated_files_are_named(lab):
    assert "nowhere" in refused(lab, lab.folder / "nowhere")
    source = lab.source(graphs.messy())
    np.savez(archive := lab.fresh("graph", ".npz"), **graphs.messy())
    for path, given in ((source / "x.npy", source), (archive, archive)):
        path.write_bytes(path.read_bytes()[:-100])
        assert f"{path} is truncated" in refused(lab, given)
    (source / "edge_index.npy").unlink()
    assert "has no edge_index.npy" in refused(lab, source)


def test_only_a_dataset_is_replaced_and_only_by_a_whole_one(lab):
    source, dataset = lab.source(graphs.undirected()), lab.dataset(graphs.messy())
    assert "is not a dataset" in lab.stratum("import", source, source, code=2).stderr
    first = meta(dataset)
    lab.stratum("import", lab.source(graphs.messy() | {"y": np.zeros(3)}), dataset, code=2)
    assert meta(dataset) == first
    lab.stratum("import", source, dataset)
    assert meta(dataset) != first


def test_a_run_inside_a_datasets_folder_is_not_replaced_with_it(lab):
    dataset = lab.dataset(graphs.messy())
    lab.stratum("reference", lab.job(dataset), "--run", dataset / "first")
    again = lab.stratum("import", lab.source(graphs.messy()), dataset, code=2)
    assert f"would also remove {dataset / 'first'}" in again.stderr
    assert lab.export(dataset / "first")


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGKILL])
def test_a_stopped_import_leaves_no_dataset(lab, stop):
    (parent := lab.fresh("parent")).mkdir()
    running = lab.start("generate", parent / "graph", "--vertices", 3_000_000, "--threads", 1)
    running.wait_for("progress", lambda: "drawing" in running.log.read_text())
    assert "another import" in lab.stratum("generate", parent / "graph", code=2).stderr
    running.send_signal(stop)
    running.finish(code=None)
    left = [path.name for path in parent.iterdir()]
    assert left == ([] if stop == signal.SIGINT else [".graph.importing"])
    lab.stratum("generate", parent / "graph", "--vertices", 100)
    assert [path.name for path in parent.iterdir()] == ["graph"]


def test_generating_fits_a_cap_smaller_than_the_graph(lab):
    cap_bytes, dataset = 250_000_000, lab.fresh("dataset")
    subprocess.run(
        [lab.binary, "generate", dataset, "--vertices=100000", "--features=700", "--threads=32"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (cap_bytes, cap_bytes)),
        check=True,
    )
    assert (dataset / "features.bin").stat().st_size > cap_bytes
    (dataset / "features.bin").unlink()
    assert "mixing" in lab.stratum("generate", dataset, "--mixing", 2, code=2).stderr


def test_a_tile_full_of_hubs_is_imported_within_the_memory(lab):
    graph, hubs = graphs.directed(vertices=50_000), 200
    spokes = np.indices((50_000, hubs), np.uint16).reshape(2, -1)
    source = lab.source(graph | {"edge_index": spokes, "edge_weight": spokes[0] % 9})
    cap_bytes, dataset = 150_000_000, lab.fresh("dataset")
    subprocess.run(
        [lab.binary, "import", source, dataset, "--memory=100MB", "--keep-order"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (cap_bytes, cap_bytes)),
        check=True,
    )
    assert meta(dataset) == imported(lab, source, "--memory=8GB", "--threads=1", "--keep-order")


def tables_of(graph: graphs.Graph) -> tuple[dict, dict]:
    """The columns of a table of vertices and of a table of edges."""
    ids = np.array([f"P{7 * vertex:05}" for vertex in range(len(graph["x"]))])
    split = np.select([graph[mask] for mask in MASKS.values()], list(MASKS), "")
    features = {f"f{index}": column for index, column in enumerate(graph["x"].T)}
    source, target = ids[graph["edge_index"]]
    vertices = {"id": ids, **features, "label": list(graph["y"]), "split": split}
    return vertices, {"source": source, "target": target}


def write_table(lab, columns: dict, suffix: str) -> Path:
    path, table = lab.fresh("table", suffix), pa.table(columns)
    if suffix == ".parquet":
        pyarrow.parquet.write_table(table, path, row_group_size=150)
    else:
        with pa.output_stream(path) as file:
            pyarrow.csv.write_csv(table, file)
    return path


def table_arguments(lab, vertices: dict, edges: dict, suffix: str) -> list:
    return [write_table(lab, vertices, suffix), "--edges", write_table(lab, edges, suffix)]


@pytest.mark.parametrize("suffix", [".csv", ".csv.gz", ".parquet"])
def test_tables_give_the_same_dataset_and_keep_the_names(lab, suffix):
    graph = graphs.weighted()
    graph["y"][:5], graph["edge_type"][:3] = range(5), range(3)
    vertices, edges = tables_of(graph)
    vertices["label"] = np.array(list("vwxyz"))[graph["y"]]
    edges |= {"score": graph["edge_weight"], "kind": np.array(list("cab"))[graph["edge_type"]]}
    source, *options = table_arguments(lab, vertices, edges, suffix)
    options += ["--weight-column", "score", "--type-column", "kind"]
    dataset = lab.fresh("dataset")
    for _ in ("made", "replaced"):
        lab.stratum("import", source, dataset, *options)
    assert meta(dataset) == imported(lab, lab.source(graph))
    for name, lines in {"ids": vertices["id"], "classes": "vwxyz", "edge_types": "cab"}.items():
        assert (dataset / f"{name}.txt").read_text().splitlines() == list(lines)


def test_parquet_may_hold_lists_and_unlabelled_rows(lab):
    graph = graphs.multi_label()
    for mask in MASKS.values():
        graph[mask][:2] = False
    graph["y"][:2] = 0
    vertices, edges = tables_of(graph)
    vertices |= {"embedding": list(graph["x"]), "label": [None, None, *graph["y"][2:]]}
    arguments = table_arguments(lab, vertices, edges, ".parquet")
    found = imported(lab, *arguments, "--feature-column", "embedding")
    assert found == imported(lab, lab.source(graph))


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_a_bad_table_is_named_with_its_row(lab, suffix):
    vertices, edges = tables_of(graphs.messy())
    for column, value, words in [
        ("id", "P00000", 'row 4: the id "P00000" was given before'),
        ("split", "dev", 'row 4: the split "dev" is unknown'),
        ("f2", np.nan, 'row 4: column "f2"'),
        ("target", "Q1", 'row 4: "Q1" is not an id'),
    ]:
        spoilt = [
            table | {column: with_value(table[column], 3, value)} if column in table else table
            for table in (vertices, edges)
        ]
        assert words in refused(lab, *table_arguments(lab, *spoilt, suffix))
    arguments = table_arguments(lab, vertices, edges, suffix)
    assert 'no column "name"' in refused(lab, *arguments, "--id-column", "name")
    arguments[0].write_bytes(arguments[0].read_bytes()[:-60])
    assert "truncated" in refused(lab, *arguments)


@pytest.mark.parametrize("spoilt_lines", [[5], [5, 9]])
def test_an_unclosed_quote_in_an_unused_column_swallows_no_rows(lab, spoilt_lines):
    arguments = table_arguments(lab, *tables_of(graphs.messy()), ".csv")
    edges = arguments[-1]
    lines = enumerate(edges.read_text().splitlines(), start=1)
    edges.write_text(
        "".join(line + (',"note\n' if at in spoilt_lines else ",note\n") for at, line in lines)
    )
    assert "on line 5 is not closed" in refused(lab, *arguments)


def test_a_doubtful_label_in_a_table_is_refused_and_changes_no_task(lab):
    graph = graphs.messy()
    vertices, edges = tables_of(graph)
    labels, row = graph["y"].astype("U8"), np.flatnonzero(graph["train_mask"])[0]
    for spoilt, words in [
        (with_value(labels, 0, "unknown"), 'began with "unknown"'),
        (with_value(labels, row, "NA"), "has NaN at row"),
        (with_value(labels, row, "-1"), "has -1 at row"),
    ]:
        arguments = table_arguments(lab, vertices | {"label": spoilt}, edges, ".csv")
        assert words in refused(lab, *arguments)
    arguments = table_arguments(lab, vertices | {"label ": labels}, edges, ".csv")
    assert 'two columns called "label"' in refused(lab, *arguments)


@pytest.mark.parametrize("missing", ["nan", "NA"])
def test_a_missing_label_among_names_is_no_class(lab, missing):
    graph = graphs.messy()
    vertices, edges = tables_of(graph)
    vertices["label"] = with_value(np.array(list("vwxyz"), "U3")[graph["y"]], -1, missing)
    vertices["split"] = with_value(vertices["split"], -1, "")
    assert imported(lab, *table_arguments(lab, vertices, edges, ".csv"))["labels"] == {"classes": 5}


@pytest.mark.parametrize("binary_format", [False, True])
def test_an_ogb_folder_gives_the_same_dataset(lab, binary_format):
    graph = graphs.messy()
    folder = graphs.write_ogb(graph, lab.fresh("ogbn"), binary_format)
    assert imported(lab, folder) == imported(lab, lab.source(graph))
    assert '["time"]; choose one' in refused(lab, folder, "--split", "species")


def test_a_split_is_chosen_only_in_an_ogb_folder(lab):
    source = lab.source(graphs.weighted())
    assert "drop --split" in refused(lab, source, "--split", "time")
    tables = lab.stratum("import", "a.csv", "d", "--edges", "b.csv", "--split", "fold", code=2)
    assert "cannot be used with '--split" in tables.stderr
