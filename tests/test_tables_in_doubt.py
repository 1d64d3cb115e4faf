"""Every file, line and byte of a source is used or accounted for, and no drawn split leaks."""

import gzip
import json
import lzma
import tarfile
import zipfile

import numpy as np
import pyarrow as pa
import pytest

import graphs
import stratum
from table_files import EDGES, ROWS, VERTICES, cycled, headless, saved, tables, text_of
from test_import import imported, refused, warned
from test_import_whole import peak_of
from test_tables_as_saved import content, labels, refused_labels

DRAW = "--draw-split=0.6,0.2,0.2"


def laid_out(lab, *names):
    """A folder with these files. Those that are called Parquet have all the edges."""
    folder = lab.fresh("table")
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        saved(lab, EDGES, ".parquet" if name.endswith(".parquet") else ".csv").rename(folder / name)
    return folder


@pytest.mark.parametrize(
    ("words", "given", "files"),
    [
        ("Delta Lake", "k=*/*.parquet", ["k=1/a.parquet", "_delta_log/0.json"]),
        ("Delta Lake", "k=1", ["k=1/a.parquet", "_delta_log/0.json"]),
        ("Hudi", "2024/01", ["2024/01/a.parquet", ".hoodie/hoodie.properties"]),
        ("Iceberg", "data", ["data/a.parquet", "metadata/v2.metadata.json"]),
        ("Spark stream", "", ["a.parquet", "_spark_metadata/0"]),
        ("Databricks", "", ["a.parquet", "_committed_11", "_committed_22"]),
        ("not finished", "", ["a.parquet", "_committed_11", "_started_22"]),
        ("not finished", "*.csv", ["a.csv", "_temporary/0/task_1/b.csv"]),
    ],
)
def test_another_systems_table_is_refused_by_name(lab, words, given, files):
    assert words in refused(lab, saved(lab, VERTICES), "--edges", laid_out(lab, *files) / given)


def test_a_finished_write_is_imported(lab):
    folder = laid_out(lab, "a.parquet", "_started_11", "_committed_11", "_SUCCESS")
    (folder / "_temporary/0").mkdir(parents=True)
    assert content(lab, saved(lab, VERTICES), "--edges", folder) == content(lab, *tables(lab))


def test_a_part_with_no_bytes_is_accounted_for(lab):
    source = [saved(lab, VERTICES), "--edges", folder := laid_out(lab, "a.csv")]
    (folder / "b.csv").touch()
    assert "b.csv" in warned(lab, *source)[1]
    (folder / "c.csv.gz").touch()
    assert "c.csv.gz is empty" in refused(lab, *source)


@pytest.mark.parametrize(
    ("left", "words"), [(b"", "is empty"), (gzip.compress(b"0,1"), "says 2")], ids=["none", "some"]
)
def test_an_ogb_folder_that_lacks_edges_is_refused(lab, left, words):
    files = {"raw/edge": "0,1\n1,2", "raw/num-edge-list": "2", "raw/node-label": "0\n1\n0"}
    files |= {f"split/a/{it}": str(at) for at, it in enumerate(["train", "valid", "test"])}
    for name, text in files.items():
        (path := lab.folder / f"ogb/{name}.csv.gz").parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(gzip.compress(text.encode()))
    assert imported(lab, "ogb")["edges"] == 2
    (lab.folder / "ogb/raw/edge.csv.gz").write_bytes(left)
    assert words in refused(lab, "ogb")


@pytest.mark.parametrize("name", ["edge_weight.npy", "edge_types.txt"])
def test_a_dangling_link_is_not_an_absent_file(lab, name):
    ((source := lab.source(graphs.directed())) / name).symlink_to("unmounted")
    assert f"cannot open {source / name}" in refused(lab, source)


def test_arrays_that_were_appended_to_one_file_are_refused(lab):
    with ((source := lab.source(graphs.directed())) / "edge_index.npy").open("ab") as file:
        np.save(file, [[0], [1]])
    assert "bytes after its array" in refused(lab, source)


@pytest.mark.parametrize("option", ["source", "type", "weight", "edge-feature"])
def test_no_column_has_two_roles(lab, option):
    source = [*tables(lab, edges=headless(EDGES)), "--no-header=edges", f"--{option}-column=1"]
    assert "--target-column" in refused(lab, *source)


def test_a_long_id_with_a_point_is_one_vertex_or_is_refused(lab):
    def source(first, written):
        edges = {key: [written[key](first + it) for it in EDGES[key]] for key in EDGES}
        vertices = VERTICES | {"id": [first + it for it in ROWS]}
        return [*tables(lab, vertices, edges), "--unknown-ends=add"]

    plain, mixed = dict.fromkeys(EDGES, str), {"source": str, "target": "{}.0".format}
    assert content(lab, *source(14 * 10**14, mixed)) == content(lab, *source(14 * 10**14, plain))
    assert "one number" in refused(lab, "--threads=1", *source(14 * 10**14, mixed)[1:])
    assert "rounded" in refused(lab, *source(2**53, mixed))


@pytest.mark.parametrize(
    ("names", "write", "separator"),
    [
        (["transcription, DNA-templated", "5'-end"], repr, ","),
        (["[2Fe-2S] assembly [GO:1]", "cytosol [GO:2]"], "; ".join, ";"),
    ],
)
def test_listed_names_keep_their_commas_and_brackets(lab, names, write, separator):
    values = cycled(write(names), write(names[1:]))
    assert labels(lab, values, "--label-separator", separator)[2] == names


def test_quotes_after_a_backslash_garble_no_id(lab):
    edges = saved(lab, 'source,target\n"the \\"big\\" one",b\n')
    assert "--quotes escaped" in refused(lab, "--threads=1", "--edges", edges)
    assert content(lab, "--quotes=escaped", "--edges", edges)[1]["ids.txt"] == 'the "big" one\nb\n'


@pytest.mark.parametrize(
    ("words", "text", "options"),
    [
        ("line 32: it repeats the header", text_of(EDGES) * 2, []),
        ("line 32: it repeats the header", text_of(EDGES) + "Target,Source\n1,2\n", []),
        ("byte-order mark", f"\ufeff{headless(EDGES)}" * 2, ["--no-header=edges"]),
        ("Matrix Market", "%%MatrixMarket\n9 9 1\n1 2 5\n", ["--no-header=edges", "--comment=%"]),
        ("unseen character", text_of(EDGES) + "1,2\0\n", []),
    ],
    ids=["header", "header turned", "mark", "sizes", "NUL"],
)
def test_a_line_that_is_no_row_gives_no_vertex(lab, words, text, options):
    assert words in refused(lab, "--threads=1", "--edges", saved(lab, text), *options)


@pytest.mark.parametrize("suffix", [".parquet", ".zip"])
def test_files_with_footers_that_were_joined_are_refused(lab, suffix):
    edges = saved(lab, EDGES, suffix)
    if suffix == ".zip":
        with zipfile.ZipFile(edges, "w") as archive:
            archive.writestr("edges.csv", text_of(EDGES))
    edges.write_bytes(2 * edges.read_bytes())
    assert "were joined" in refused(lab, saved(lab, VERTICES), "--edges", edges)


def test_a_tar_archive_is_named_and_a_skippable_frame_is_skipped(lab):
    *source, edges = tables(lab)
    with tarfile.open(path := lab.fresh("edges", ".tar.gz"), "w:gz") as archive:
        archive.add(edges)
    assert "tar archive" in refused(lab, *source, path)
    path.write_bytes(b"P*M\x18\1\0\0\0-" + pa.compress(edges.read_bytes(), "zstd", asbytes=True))
    assert content(lab, *source, path) == content(lab, *source, edges)


def with_long_window(text: bytes, codec: str) -> bytes:
    if codec == "xz":
        filters = [{"id": lzma.FILTER_LZMA2, "preset": 0, "dict_size": 64 << 20}]
        return lzma.compress(text, filters=filters)
    with pa.CompressedOutputStream(sink := pa.BufferOutputStream(), codec) as stream:
        stream.write(text)
    # A streamed frame's sixth byte is its window, here that of `zstd --long`.
    return (packed := bytes(sink.getvalue()))[:5] + b"\x88" + packed[6:]


@pytest.mark.parametrize("codec", ["xz", "zstd"])
def test_a_window_is_refused_only_if_its_text_would_pass_the_cap(lab, codec):
    *source, edges = tables(lab)
    edges.write_bytes(with_long_window(edges.read_bytes(), codec))
    assert imported(lab, *source, edges, "--memory=30MB")["edges"] == len(ROWS)
    edges.write_bytes(with_long_window(b"source,target,\n" + b"1,2,%1000d\n" % 0 * 40_000, codec))
    peak_bytes, said = peak_of(lab, "import", *source, edges, "data", "--memory=40MB", code=2)
    assert peak_bytes <= 40e6 and "raise --memory" in said
    assert peak_of(lab, "import", *source, edges, "data", "--memory=110MB")[0] <= 110e6


def test_no_other_table_shows_a_held_out_pair(lab):
    vertices, folder = saved(lab, {"id": ROWS}), laid_out(lab, "a.csv")
    back = saved(lab, {"source": EDGES["target"], "target": EDGES["source"]})
    drawn = [vertices, f"--pairs=binds={folder}", DRAW]
    alone = imported(lab, *drawn, f"--edges=binds={folder}")
    assert 0 < alone["train"] == alone["edges"] < len(ROWS)
    assert imported(lab, *drawn, f"--edges=binds={folder}/*.csv") == alone
    both = imported(lab, *drawn, f"--edges=binds={folder}", f"--edges=bound_by={back}")
    assert both["edges"] == 2 * alone["train"]


def test_drawn_pairs_depend_on_their_ids_alone(lab):
    def learned(*vertices):
        lab.stratum("import", *vertices, "data", "--edges", edges, "--pairs", edges, DRAW)
        lab.stratum("describe", "data", "--learned-pairs", out := lab.fresh("pairs"))
        ids = stratum.Dataset(lab.folder / "data").ids()
        return {frozenset(it) for it in ids[np.fromfile(out, "<u4").reshape(-1, 2)]}

    edges = saved(lab, EDGES)
    assert learned() == learned(saved(lab, {"id": ROWS[::-1]})) != set()


def test_a_type_that_is_drawn_only_for_test_is_warned_of_by_name(lab):
    edges = saved(
        lab, EDGES | {"relation": [f"binds_{chr(97 + it % 26) * (1 + it)}" for it in ROWS]}
    )
    options = ["--edges", edges, "--pairs", edges, "--draw-split=0.2,0.4,0.4"]
    assert 'has type "binds_' in warned(lab, "--type-column=relation", *options)[1]


def test_a_row_of_nines_far_below_all_labels_is_doubted(lab):
    values = [at / 7 if at % 9 else -999 for at in ROWS]
    assert "--missing-label=-999" in refused_labels(lab, values)
    assert labels(lab, values, "--task=regression")[1][0] == [-999]


@pytest.mark.parametrize(
    ("values", "task"),
    [
        (cycled(1.0, 1.5, 2.0), "regression"),
        (cycled("USD 5", "USD 10"), "classes"),
        (cycled("5 €", "10 €"), "classes"),
        (cycled(0, 1, 999), "classes"),
        ([at / 7 if at % 9 else 9999 for at in ROWS], "regression"),
    ],
)
def test_labels_with_a_second_reading_need_their_task(lab, values, task):
    assert f"--task {task}" in refused_labels(lab, values)
    assert labels(lab, values, "--task", task)[0] == task


def test_a_first_vertex_is_not_taken_for_the_header(lab):
    ids = [f"P{at:05}" for at in ROWS]
    source = tables(lab, headless({"0": ids}), {"source": ids[1:], "target": ids[1:]})
    assert "--no-header vertices" in refused(lab, *source, "--id-column=P00000")
    assert imported(lab, *source, "--no-header=vertices")["vertices"] == 30
    assert imported(lab, *source, "--id-column=P00000", "--header=vertices")["vertices"] == 29


@pytest.mark.parametrize(
    ("name", "others"),
    [
        ("V1", {}),
        ("V1", {"V2": VERTICES["mass"]}),
        ("A1", {key: VERTICES[key] for key in ("label", "split")}),
    ],
    ids=["as R names it", "as R names several", "beside the split"],
)
def test_a_header_that_is_like_its_ids_is_taken_if_the_table_shows_it(lab, name, others):
    ids = [f"P{at}" for at in ROWS]
    source = tables(lab, {name: ids} | others, {"source": ids[1:], "target": ids[1:]})
    assert imported(lab, *source, f"--id-column={name}")["vertices"] == 30


def test_an_odd_cell_makes_no_header_of_the_first_vertex(lab):
    ids = [f"P{at:05}" for at in ROWS]
    vertices = headless({"0": ids, "1": ["<0.1", *VERTICES["mass"][1:]]})
    source = tables(lab, vertices, {"source": ids[1:], "target": ids[1:]})
    assert "--no-header vertices" in refused(lab, *source, "--id-column=P00000")


def sorted_since_pandas_saved_it():
    """The ids are only in pandas' note, which outlives a sort."""
    index = {"kind": "range", "name": "id", "start": 0, "stop": len(ROWS), "step": 1}
    note = {"pandas": json.dumps({"index_columns": [index]})}
    table = pa.table(VERTICES).drop_columns("id").replace_schema_metadata(note)
    return table.sort_by([("mass", "descending")])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each is also some user's clean file")
@pytest.mark.parametrize(
    ("vertices", "suffix"),
    [
        pytest.param(
            VERTICES | {"label": cycled(1.0, 1.5, 2.0, 2.5)}, ".csv", id="codes on a scale"
        ),
        pytest.param(
            VERTICES | {"label": [888.0, *(at * 1.37 for at in ROWS[1:])]}, ".csv", id="own mark"
        ),
        pytest.param(VERTICES | {"label": cycled("A", "B", "A/B")}, ".csv", id="joined labels"),
        pytest.param(VERTICES | {"nr": [at * 7919 % 100_003 for at in ROWS]}, ".csv", id="sample"),
        pytest.param(sorted_since_pandas_saved_it(), ".parquet", id="sorted range index"),
        pytest.param(headless({"0": ["id", *ROWS]}), ".csv", id="first vertex called id"),
    ],
)
def test_a_file_with_a_second_reading_is_doubted(lab, vertices, suffix):
    running = lab.start("import", path := saved(lab, vertices, suffix), "data", *tables(lab)[1:])
    assert str(path) in running.finish(code=None)
