"""The rarer habits of pandas, NumPy, R and Hive give the right dataset, or a refusal by name."""

import hashlib
import json
import shutil
import zipfile
from collections import UserDict

import numpy as np
import pyarrow as pa
import pytest

import stratum
import test_supply
from test_import import imported, refused, warned
from test_tables_as_saved import (
    EDGES,
    ROWS,
    VERTICES,
    content,
    cycled,
    labels,
    refused_labels,
    saved,
    tables,
    text_of,
)
from test_tables_in_doubt import DRAW, laid_out

bucket = test_supply.bucket
ONLY_EDGES = "--threads=1", "--edges"
NUMBERED = "--source-column=0", "--target-column=1", "--header=edges"


@pytest.mark.filterwarnings("ignore:Duplicate name")
def test_an_appended_archive_is_refused(lab):
    with zipfile.ZipFile(edges := lab.fresh("edges", ".zip"), "w") as archive:
        for _ in range(2):
            archive.writestr("edges.csv", text_of(EDGES))
    assert "joined" in refused(lab, *ONLY_EDGES, edges)
    with (arrays := lab.fresh("graph", ".npz")).open("wb") as file:
        for count in 3, 4:
            np.savez(file, edge_index=[[0], [1]], x=np.ones((count, 2)))
    assert "joined" in refused(lab, arrays)


def test_a_backslash_is_never_dropped_unasked(lab):
    def source(cell, quotes):
        return f"--quotes={quotes}", "--edges", saved(lab, f'source,target\n"{cell}",b\n')

    for quotes in "escaped", "escaped-backslashes":
        assert "escapes nothing" in refused(lab, *source(r"C\F", quotes))
    said = refused(lab, *source(r"C\\F", "escaped"))
    assert "--quotes escaped-backslashes" in said and "qmethod" in said
    assert content(lab, *source(r"C\\F", "escaped-backslashes"))[1]["ids.txt"] == "C\\F\nb\n"
    assert content(lab, *source(r"C\\F", "enclosing"))[1]["ids.txt"] == "C\\\\F\nb\n"


@pytest.mark.parametrize("spelling", ["1e+07", f"{10**7:.18e}", "1.0E7"])
def test_one_number_is_never_two_vertices(lab, spelling):
    def source(*ids):
        return *ONLY_EDGES, saved(lab, {"source": ids, "target": [5, 5]})

    assert "one number" in refused(lab, *source(spelling, 10**7))
    assert "one number" in refused(lab, *source(10**7, spelling))
    assert imported(lab, *source(spelling, 10**7 + 1))["vertices"] == 3


@pytest.mark.parametrize("empty", ["set()", "character(0)", "()"])
def test_an_empty_list_is_no_class(lab, empty):
    def read(last):
        return labels(lab, cycled("{'a', 'b'}", "{'a'}", last), "--label-separator=,")

    assert read(empty) == read("[]")


def test_other_lines_and_parts_are_no_edges(lab):
    joined = saved(lab, "0,1\na,b\n" * 2)
    assert "repeats the header" in refused(lab, *ONLY_EDGES, joined, *NUMBERED)
    matrix = saved(lab, "%MatrixMarket\n9 9 1\n1 2 5\n")
    assert "Matrix Market" in refused(lab, *ONLY_EDGES, matrix, "--no-header=edges", "--comment=%")
    hive = laid_out(lab, "base_0000001/a.parquet", "base_0000002/a.parquet")
    assert "Hive" in refused(lab, *ONLY_EDGES, hive)
    (chosen := lab.fresh("chosen")).mkdir()
    (chosen / "k=1").symlink_to(laid_out(lab, "k=1/a.parquet", "_delta_log/0.json") / "k=1")
    assert "Delta Lake" in refused(lab, *ONLY_EDGES, chosen)


def test_the_doubt_of_nines_can_be_settled(lab):
    values, advice = [at / 7 if at % 9 else -999.0 for at in ROWS], "--missing-label=-999.0"
    assert advice in refused_labels(lab, values)
    told, blank = (
        tables(lab, {"id": ROWS, "label": it})
        for it in (values, ["" if value < 0 else value for value in values])
    )
    assert content(lab, *told, DRAW, advice) == content(lab, *blank, DRAW)
    source = tables(
        lab, VERTICES | {"label": cycled(-99, 0, 1), "split": cycled("", "train", "train")}
    )
    assert (
        content(lab, *source)[0]
        == "9f62f3c57d9135e08938b1af593a124d323a5a19297b2d77692f33801ae9c2db"
    )


def test_an_odd_key_above_a_table_hides_neither_it_nor_a_log(lab, bucket):
    shutil.copytree(laid_out(lab, "v1/edges/a.parquet", "Icon\r"), bucket / "project")
    source = *ONLY_EDGES, "s3://graphs/project/v1/edges"
    assert imported(lab, *source)["edges"] == len(ROWS)
    shutil.copytree(laid_out(lab, "0.json"), bucket / "project/_delta_log")
    assert "Delta Lake" in refused(lab, *source)


def test_only_parts_that_databricks_has_replaced_are_refused(lab, bucket):
    folder = laid_out(lab, "k=1/a.parquet", "k=1/b.parquet").rename(bucket / "bricks")

    def commit(number, added, *removed):
        note = json.dumps({"added": [added], "removed": removed})
        (folder / f"k=1/_committed_{number}").write_text(note)

    commit(11, "a.parquet", "vacuumed.parquet")
    for place in folder, "s3://graphs/bricks":
        commit(22, "b.parquet")
        assert imported(lab, *ONLY_EDGES, place)["edges"] == 2 * len(ROWS)
        commit(22, "b.parquet", "a.parquet")
        assert "a.parquet is outdated" in refused(lab, *ONLY_EDGES, place)
    (folder / "k=1/_committed_11").unlink()
    assert "a.parquet is outdated" in refused(lab, *ONLY_EDGES, folder / "*/*.parquet")


def test_a_projects_own_metadata_makes_no_iceberg_table(lab):
    project = laid_out(lab, "data/a.parquet", "metadata/variants.metadata.json")
    assert imported(lab, *ONLY_EDGES, project / "data")["edges"] == len(ROWS)
    (project / "metadata/00001-9c12d441.gz.metadata.json").touch()
    assert "Iceberg" in refused(lab, *ONLY_EDGES, project / "data")


def test_a_repeated_header_of_numbers_is_no_edge_among_numbers(lab):
    def source(lines):
        return *ONLY_EDGES, saved(lab, lines.replace(" ", "\n")), *NUMBERED

    for joined in "0,1 5,6 0,1 6,7", "0,1,2 7,6,0.5 0,1,2 2,3,1.0":
        assert "line 3: it repeats the header" in refused(lab, *source(joined))
    for in_order in "0,1 0,1 7,3 2,2", "0,1 0,0 0,1 1,0", "0,1 1,0 0,1 2,1":
        assert "header" not in warned(lab, *source(in_order))[1]
    assert "may repeat the header" in warned(lab, *source("0,1 7,6 0,1 2,3"))[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is also a common edge")
def test_nor_among_numbers_that_are_in_no_order(lab) -> None:
    refused(lab, *ONLY_EDGES, saved(lab, "0,1\n7,6\n0,1\n2,3"), *NUMBERED)


@pytest.mark.parametrize(
    ("row", "separator"),
    [("g{} g{} {{'weight': 1, 'year': 2}}", " "), ("g{};g{};0,5", ";"), ("A{}, J\tA{}, J", r"\t")],
)
def test_a_comma_in_a_cell_cuts_no_table_that_lacks_a_header(lab, row, separator):
    def source(row):
        text = "\n".join(map(row.format, *EDGES.values()))
        return *ONLY_EDGES, saved(lab, text), "--no-header=edges"

    assert f"--separator '{separator}'" in refused(lab, *source(row))
    assert imported(lab, *source(row), "--separator", separator)["vertices"] == len(ROWS)
    assert imported(lab, *source("sp|{}|A B C,sp|{}|A B C"))["vertices"] == len(ROWS)


def test_a_missing_label_is_found_as_a_float_too_or_is_warned_of(lab):
    vertices = {"id": ROWS, "label": [at / 7 if at % 3 else 999.0 for at in ROWS]}
    for suffix, mark in (".csv", "999"), (".parquet", "999.0"):
        source = *tables(lab, vertices, suffix=suffix), "--draw-split=1,0,0", "--task=regression"
        assert imported(lab, *source, "--missing-label", mark)["train"] == 20
    assert '"998", which --missing-label names' in warned(lab, *source, "--missing-label=998")[1]


@pytest.mark.filterwarnings("ignore::stratum.StratumWarning")
def test_frames_that_are_loaded_on_demand_keep_their_own_rows(lab):
    class Frame:
        # Nothing else has this size, so each gets the address of the last that was freed.
        __slots__ = ["table", *(f"unused{it}" for it in range(55))]

        def __arrow_c_stream__(self, requested_schema=None):
            return self.table.__arrow_c_stream__()

    class Catalogue(UserDict):
        def __getitem__(self, name):
            (frame := Frame()).table = pa.table(EDGES)[: self.data[name]]
            return frame

    frames = Catalogue({f"r{count}": count for count in range(1, 21)})
    assert stratum.Dataset.from_tables(None, frames, lab.fresh("d")).meta["edges"] == 210


def test_lists_that_pandas_has_saved_give_no_other_labels(lab):
    for flags in "[0, 1, None, 0]", "[np.int64(1), np.int64(1)]":
        assert "are flags" in refused_labels(lab, cycled(flags), "--label-separator=,")
    assert labels(lab, cycled("[0, 1, nan]", "[1, 0, 1]"), "--task=multi-label")[1][1] == [1, 0, 1]
    assert "separator ' '" in refused_labels(lab, cycled("['a' 'b']"), "--label-separator=,")
    with_gap = cycled("['a', None]", "[None]", "['b', 'None']")
    assert labels(lab, with_gap, "--label-separator=,")[2] == ["a", "b", "None"]


def test_sound_tables_are_not_taken_for_those(lab):
    for lists, options in (("{None}", "{a,None}"), []), (("[None]", "[a]"), ["--class-name=None"]):
        assert labels(lab, cycled(*lists), "--label-separator=,", *options)[2] == ["None", "a"]
    assert labels(lab, cycled("1|1", "2|3"), "--label-separator=|")[2] == ["1", "2", "3"]
    codes = cycled("401.9", "999.0", "999")
    source = *tables(lab, {"id": ROWS, "label": codes}), "--draw-split=1,0,0", "--task=classes"
    assert imported(lab, *source, "--missing-label=999")["train"] == 20
    edges = saved(lab, "Acute myeloid leukemia\tFLT3\n", ".tsv")
    assert imported(lab, *ONLY_EDGES, edges, "--no-header=edges")["edges"] == 1


def test_parquets_odd_ids_are_taken_or_told_of(lab):
    def source(*ids):
        return *ONLY_EDGES, saved(lab, {"source": ids, "target": ids[::-1]}, ".parquet")

    assert imported(lab, *source(b"\xff\x00", b"a\nb", b"a\0b"))["vertices"] == 3
    assert "binary ids" in refused(lab, *source(b"a\0\t", b"a\0 "))
    assert "white space" in refused(lab, *source("the", " the"))
    assert "white space" in warned(lab, *source("the", "a  "))[1]


@pytest.mark.parametrize("quotes", ["enclosing", "literal"])
def test_a_comment_ends_with_a_carriage_return(lab, quotes):
    edges = saved(lab, '# made up\r# source,target\ra,b\r# "second\rb,c\r')
    assert imported(lab, *ONLY_EDGES, edges, "--comment=#", "--quotes", quotes)["edges"] == 2
    edges = saved(lab, "source,target\n# not\ra,b\nb,c\n")
    assert imported(lab, *ONLY_EDGES, edges, "--comment=#", "--quotes", quotes)["edges"] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a vertex is drawn by its spelling")
def test_ids_that_are_floats_draw_the_split_of_integers(lab):
    def drawn(ids):
        return content(lab, *tables(lab, {"id": ids, "label": cycled(0, 1)}), DRAW)[0]

    assert drawn(list(map(float, ROWS))) == drawn(ROWS)


def test_importing_partial_weights_over_an_older_dataset_needs_replace(lab):
    plain, weighted = saved(lab, "source,target\na,b\n"), saved(lab, "source,target,w\nb,a,0.5\n")
    options = f"--edges=x={plain}", f"--edges=y={weighted}", "--weight-column=w"
    lab.stratum("import", dataset := lab.fresh("dataset"), *options)
    # These are the two files that f70ca5ab writes otherwise.
    (dataset / "columns.json").write_bytes(columns := b'{"x":[],"edge_attr":[]}')
    names = json.loads((dataset / "names.json").read_text())
    del names["revision"]
    names["sha256"]["columns.json"] = hashlib.sha256(columns).hexdigest()
    names["seal"] = "ac73f920dafde8be0444db145570d75e1233bae7c715467583b8f6016d7d15d1"
    (dataset / "names.json").write_text(json.dumps(names))
    assert "--replace" in lab.stratum("import", dataset, *options, code=2).stderr
    assert json.loads((dataset / "names.json").read_text()) == names
    renamed = shutil.copytree(dataset, lab.fresh("dataset"))
    lab.stratum("import", renamed, f"--edges=z={plain}", *options[1:])
    assert "resuming" in lab.stratum("import", dataset, *options, "--replace").stderr


def test_parts_may_be_named_from_within_and_differ_in_their_index(lab):
    for year, index in enumerate([{}, {"__index_level_0__": ROWS}, {}]):
        (folder := lab.folder / f"year={year}").mkdir()
        saved(lab, EDGES | index, ".parquet").rename(folder / "0.parquet")
    for pattern, parts in ("year=*/*.parquet", 3), ("year=[12]", 2), ("year=0/*", 1):
        found = imported(lab, *ONLY_EDGES, pattern)
        assert (found["edges"], found["edge_types"]) == (parts * len(ROWS), 0)


def test_an_older_datasets_leaks_and_reverses_are_told_of(lab):
    pairs = saved(lab, EDGES | {"split": cycled("train", "test")})
    back = saved(lab, {"source": EDGES["target"], "target": EDGES["source"]})
    lab.stratum("import", "data", f"--edges=b:rev_binds:a={back}", f"--pairs=a:binds:b={pairs}")
    job = lab.job(lab.folder / "data")
    assert "earlier version" not in lab.stratum("plan", job).stderr
    names = json.loads((path := lab.folder / "data/names.json").read_text())
    del names["revision"]
    path.write_text(json.dumps(names))
    said = lab.stratum("plan", job).stderr
    assert "rev_ types" in said and "flatter the model" in said


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its stored runs need those edges")
def test_a_new_run_on_an_older_dataset_sees_no_held_out_pair_as_an_edge(lab):
    """An earlier import kept the reverses of the pairs that it drew, as these edges are kept."""
    pairs = saved(lab, EDGES | {"split": cycled("train", "val", "test")})

    def weights_with(rows: slice) -> list[str]:
        back = saved(lab, {"source": EDGES["target"][rows], "target": EDGES["source"][rows]})
        vertices = saved(lab, {key: VERTICES[key] for key in ("id", "mass")})
        data = lab.fresh("data")
        lab.stratum("import", vertices, data, "--keep-order", "--edges", back, "--pairs", pairs)
        names = json.loads((path := data / "names.json").read_text())
        path.write_text(json.dumps({key: it for key, it in names.items() if key != "revision"}))
        return [it[1] for it in lab.reference(lab.job(data, training={"epochs": 2})).history()]

    leaky, clean = weights_with(slice(None)), weights_with(slice(None, None, 3))
    assert leaky == clean
