"""A table gives one dataset, however it is cut into files and wherever those are."""

import bz2
import gzip
import lzma
import resource
import shutil
import subprocess
import zipfile

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stratum
from test_import import imported, refused
from test_import_whole import assert_fits
from test_supply import bucket  # noqa: F401
from test_tables_as_saved import COUNT, EDGES, VERTICES, content, cycled, saved, tables, text_of


@pytest.fixture
def whole(lab):
    return content(lab, *tables(lab))


def in_parts(lab, columns, suffix=".parquet", rows=2):
    """As Dask names parts, beside what Spark leaves."""
    (folder := lab.fresh("parts")).mkdir()
    for name in ("_SUCCESS", ".part.0.crc", "_metadata"):
        (folder / name).write_text("no table")
    table = pa.table(columns)
    for number, first in enumerate(range(0, len(table) + 1, rows)):
        part, path = table.slice(first, rows), folder / f"part.{number}{suffix}"
        part = part.select(part.column_names[:: -1 if number % 2 else 1])
        if suffix == ".csv":
            path.write_text(text_of(part.to_pydict()) if len(part) else "")
        else:
            pq.write_table(part, path, row_group_size=max(rows // 3, 1))
    return folder


@pytest.mark.parametrize("suffix", [".parquet", ".csv", ""])
def test_parts_give_what_one_file_gives(lab, whole, suffix):
    vertices, edges = (in_parts(lab, it, suffix) for it in (VERTICES, EDGES))
    assert content(lab, vertices, "--edges", edges) == whole
    assert content(lab, vertices / "part.*", "--edges", f"{edges.name}/**/p*") == whole
    each = [vertices / f"part.{number}{suffix}" for number in range(COUNT // 2)]
    assert whole[0] in lab.stratum("import", *each, "dataset", "--edges", edges).stdout


def test_folders_give_columns(lab):
    edges = EDGES | {"relation": sorted(cycled("a/b é", "binds"))}
    vertices = VERTICES | {"split": sorted(cycled("train", "val"))}
    expected = content(lab, *tables(lab, vertices, edges), "--type-column=relation")
    root = lab.folder / "release=7"
    pq.write_to_dataset(pa.table(edges), root / "e", ["relation"])
    pq.write_to_dataset(pa.table(vertices), root / "v", ["split"])
    for given in ([root / "e"], [root / "e/relation=*"], sorted(root.glob("e/*/*"))):
        options = [f"--edges={it}" for it in given]
        assert content(lab, root / "v", *options, "--type-column=relation") == expected


@pytest.mark.parametrize("suffix", [".parquet", ".csv"])
def test_a_wrong_part_is_named(lab, suffix):
    vertices, edges = saved(lab, VERTICES), in_parts(lab, EDGES, suffix)
    for columns, words in [
        ({"source": [1, 2], "target": [2, 77]}, f'part.9{suffix}, row 2: "77" is not an id'),
        ({"source": [1], "to": [2]}, f'part.9{suffix} differ in the column "target"'),
        ({"source": [1], "target": [2], "w": [3]}, f'part.9{suffix} differ in the column "w"'),
    ]:
        shutil.copy(saved(lab, columns, suffix), edges / f"part.9{suffix}")
        assert words in refused(lab, vertices, "--edges", edges)
    assert "there is no table at" in refused(lab, vertices, "--edges", edges / "*.tsv")
    (edges / "part.9.parquet").write_bytes(b"")
    assert "part.9.parquet is damaged" in refused(lab, vertices, "--edges", edges)
    (edges / "_delta_log").mkdir()
    assert "may be outdated" in refused(lab, vertices, "--edges", edges)


@pytest.mark.parametrize("suffix", [".parquet", ".csv"])
def test_there_may_be_more_parts_than_open_files(lab, suffix):
    edges = in_parts(lab, {name: it * 20 for name, it in EDGES.items()}, suffix)
    each = [f"--edges={it}" for it in edges.glob("part*") if it.stat().st_size]
    printed = subprocess.check_output(
        [
            lab.binary,
            "import",
            saved(lab, VERTICES),
            lab.fresh("d"),
            f"--edges={edges}",
            "--threads=8",
            *each,
        ],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)),
    )
    assert b"1,200 edges" in printed


def test_threads_memory_and_workers_change_nothing(lab):
    random, count = np.random.default_rng(0), 40_000
    ids, x = random.permutation(count) * 7, random.random((count, 64), "f4")
    ends, types = random.integers(count, size=(2, 300_000)), np.arange(300_000) // 9_000
    own = {"id": ids, "label": ids % 3, "split": ["train"] * count, "x": list(x)}
    links = {"source": ids[ends[0]], "target": ids[ends[1]].astype(str)}
    vertices = in_parts(lab, own, rows=30_000)
    edges = in_parts(lab, links | {"type": [f"t{it}" for it in types]}, rows=70_000)
    arrays = {"x": x, "y": ids % 3, "train_mask": ids >= 0, "edge_index": ends, "edge_type": types}
    expected, options = (
        imported(lab, lab.source(arrays)),
        [f"--edges={edges}", "--type-column=type"],
    )
    from_edges = set()
    for limit in ("--threads=1", "--threads=7", "--memory=30MB"):
        assert imported(lab, vertices, *options, limit) == expected
        from_edges.add(lab.stratum("import", "dataset", *options, limit).stdout)
    assert len(from_edges) == 1
    assert_fits(lab, 30, vertices, *options)

    command = ["import", vertices, "shared", *options, "--threads=1"]
    leader = lab.start(*command, "--share")
    worker = lab.start(*command, "--worker")
    leader.wait_for("the edges", lambda: "reading edges" in leader.log.read_text())
    leader.kill()
    leader.finish(code=None)
    assert expected["fingerprint"] in lab.stratum(*command, "--share").stdout
    worker.finish()


def zipped(path, text):
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("table.txt", text)


PACKERS = {
    "gzip": lambda path, text: path.write_bytes(gzip.compress(text)),
    "bzip2": lambda path, text: path.write_bytes(bz2.compress(text[:50]) + bz2.compress(text[50:])),
    "xz": lambda path, text: path.write_bytes(lzma.compress(text)),
    "zstd": lambda path, text: path.write_bytes(pa.compress(text, "zstd")),
    "zip": zipped,
    "brotli": lambda path, _: pq.write_table(pa.table(VERTICES), path, compression="brotli"),
}


@pytest.mark.parametrize("packer", PACKERS)
def test_a_file_is_known_by_its_content(lab, whole, packer):
    PACKERS[packer](path := lab.fresh("table"), text_of(VERTICES).encode())
    assert content(lab, path, "--edges", edges := saved(lab, EDGES)) == whole
    path.write_bytes(path.read_bytes()[:-9])
    assert "truncated" in refused(lab, path, "--edges", edges)


def test_a_table_may_be_a_pipe(lab, whole):
    script = '"$0" import <(cat "$1") dataset "$2" <(gzip < "$3")'
    assert whole[0] in lab.run("bash", "-c", script, lab.binary, *tables(lab)).stdout


@pytest.mark.parametrize("suffix", [".parquet", ".csv", ""])
def test_parts_may_be_in_a_bucket(lab, whole, bucket, suffix):  # noqa: F811
    shutil.copytree(in_parts(lab, VERTICES, suffix), bucket / "~protéines/v")
    shutil.copytree(in_parts(lab, EDGES, suffix), bucket / "run=1/e")
    shutil.copy(saved(lab, EDGES, ".parquet"), bucket / "run=1/e.parquet")
    for edges in ("e", "e/", "e/part.*", "e.parquet"):
        arguments = ["s3://graphs/~protéines/v", f"--edges=s3://graphs/run=1/{edges}"]
        assert content(lab, *arguments) == whole
    assert "there is no table at" in refused(lab, "s3://graphs/none", arguments[1])
    denied = lab.stratum("import", *arguments, "d", code=2, env={"AWS_SECRET_ACCESS_KEY": "other"})
    assert "permissions" in denied.stderr


@pytest.mark.parametrize("bucket", ["with metadata"], indirect=True)
def test_a_dataset_may_be_written_to_a_bucket(lab, bucket):  # noqa: F811
    def files(folder):
        return {it.name: it.read_bytes() for it in folder.iterdir()}

    recipe = ["--vertices=12000", "--features=256"]
    lab.stratum("generate", local := lab.fresh("dataset"), *recipe)
    before = set(lab.folder.iterdir())
    lab.stratum("generate", "s3://graphs/~é", *recipe)
    assert "holds a dataset already" in lab.stratum("generate", "s3://graphs/~é", code=2).stderr
    assert "cannot write" in lab.stratum("generate", "s3://absent/d", code=2).stderr
    assert files(bucket / "~é") == files(local) and set(lab.folder.iterdir()) == before
    lab.stratum("plan", lab.job("s3://graphs/~é"))


def test_frames_give_what_files_give(lab, whole):
    vertices = VERTICES | {"label": pa.array(VERTICES["label"]).dictionary_encode()}
    frames = pa.table(vertices), pa.table(EDGES).to_reader()
    (parent := lab.fresh("sets")).mkdir()
    assert stratum.Dataset.from_tables(*frames, parent / "d").fingerprint == whole[0]
    edges = {("gene", "binds", "gene"): pa.table(EDGES)}
    made = stratum.Dataset.from_tables(
        None, edges, parent / "d", pairs=edges, draw_split=(0.5, 0.5, 0)
    )
    assert 0 < made.num_edges == made.meta["train"] < COUNT
    with pytest.raises(stratum.BadInputError, match="`edges` is no table"):
        stratum.Dataset.from_tables(None, 7, parent / "d")
    assert [it.name for it in parent.iterdir()] == ["d"]
