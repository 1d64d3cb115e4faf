"""The rarer habits of pandas, NumPy, R and Hive give the right dataset, or a refusal by name."""

import hashlib
import json
import shutil
import zipfile

import numpy as np
import pytest

import test_supply
from test_import import imported, refused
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


def test_a_backslash_that_escapes_nothing_is_refused(lab):
    def source(cell):
        return "--quotes=escaped", "--edges", saved(lab, f'source,target\n"{cell}",b\n')

    assert "escapes nothing" in refused(lab, *source(r"C\F"))
    assert content(lab, *source(r"C\\F"))[1]["ids.txt"] == "C\\F\nb\n"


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second header becomes an edge")
def test_a_repeated_header_of_numbers_is_no_edge_among_numbers(lab):
    joined = saved(lab, "0,1\n5,6\n0,1\n6,7\n")
    assert imported(lab, *ONLY_EDGES, joined, *NUMBERED)["edges"] == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are read as Spark's one")
def test_two_backslashes_from_r_stay_two(lab):
    edges = saved(lab, '"source","target"\n"a\\\\b","c"\n')
    assert content(lab, "--quotes=escaped", "--edges", edges)[1]["ids.txt"] == "a\\\\b\nc\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the seal changes with no --replace")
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
