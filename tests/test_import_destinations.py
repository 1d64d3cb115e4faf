"""An import destroys nothing in the place that it writes to, and keeps its work until the end."""

import json
import os
import signal
import stat
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

import graphs
from released.test_stored import unpack
from test_import_tasks import RECIPE, digests, large_source, made, reach
from test_tables_as_saved import EDGES, saved, tables, text_of

as_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")


def with_volume(lab, name: str, size: int) -> None:
    """Each command gets a new, empty volume at this folder."""
    (lab.folder / name).mkdir()
    script = f'mount -t tmpfs -o size={size} tmpfs {name} && exec "$@"'
    lab.prefix = ["unshare", "--mount", "sh", "-c", script, "-"]


def test_a_dataset_that_this_build_cannot_make_again_stays(lab):
    unpack(lab, "float32")
    before, command = digests(lab.folder / "classes"), ["generate", "classes", "--vertices=50"]
    assert "--replace" in lab.stratum(*command, code=2).stderr
    assert digests(lab.folder / "classes") == before
    lab.stratum(*command, "--replace")


def test_pairs_that_are_now_drawn_otherwise_replace_no_earlier_builds_dataset(lab):
    def age():
        about = json.loads((path := lab.folder / "data/names.json").read_text())
        path.write_text(json.dumps({key: it for key, it in about.items() if key != "revision"}))

    plain = ["import", "data", "--edges", edges := saved(lab, EDGES)]
    drawn = [*plain, "--pairs", edges, "--draw-split=0.6,0.2,0.2"]
    lab.stratum(*drawn)
    lab.stratum(*drawn)
    age()
    assert "--replace" in lab.stratum(*drawn, code=2).stderr
    assert "--replace" in lab.stratum(*plain, "--quotes=escaped", code=2).stderr
    with_returns = "--edges", saved(lab, "source,target\r#\ra,b\r"), "--comment=#"
    assert "--replace" in lab.stratum("import", "data", *with_returns, code=2).stderr
    lab.stratum(*plain)


@pytest.mark.parametrize("name", ["ids.txt", "columns.json", "pairs.bin"])
def test_a_users_file_with_a_name_that_datasets_use_stays(lab, name):
    (own := lab.dataset(graphs.directed()) / name).write_text("mine")
    assert name in lab.stratum("generate", own.parent, "--vertices=50", code=2).stderr
    assert own.read_text() == "mine"


def test_another_programs_index_stays_and_a_damaged_dataset_is_replaced(lab):
    (own := lab.fresh("embeddings")).mkdir()
    for name in "meta.json", "index.bin", "features.bin":
        (own / name).write_text('{"dim": 1000}')
    assert "not a dataset" in lab.stratum("generate", own, "--vertices=50", code=2).stderr
    ((dataset := lab.dataset(graphs.directed())) / "meta.json").write_text("")
    lab.stratum("generate", dataset, "--vertices=50")


def test_a_private_dataset_stays_private(lab):
    (dataset := lab.dataset(graphs.directed())).chmod(0o710)
    (dataset / "features.bin").chmod(0o600)
    lab.stratum("generate", dataset, "--vertices=50")
    modes = [stat.S_IMODE(it.stat().st_mode) for it in (dataset, dataset / "features.bin")]
    assert modes == [0o710, 0o600]


def test_a_workers_scratch_is_private(lab):
    (scratch := lab.fresh("scratch")).mkdir()
    reach(leader := lab.start("generate", "data", *RECIPE, "--share"), "drawing")
    leader.kill()
    worker = lab.start("generate", "data", *RECIPE, "--worker", "--scratch", scratch)
    (own,) = worker.wait_for("its folder", lambda: list(scratch.iterdir()))
    assert stat.S_IMODE(own.stat().st_mode) == 0o700


def test_a_terminated_import_resumes_though_its_parent_was_made_since(lab):
    command = ["import", large_source(lab), "sets/big", "--threads=1"]
    reach(running := lab.start(*command), "weighing edges")
    running.terminate()
    running.finish(code=1)
    lab.stratum("generate", "sets/small", "--vertices=50")
    assert "checking edges" not in lab.stratum(*command).stderr
    assert not list(lab.folder.rglob("*.importing"))


def test_the_work_is_kept_while_the_source_is_out_of_reach(lab):
    command = ["import", source := large_source(lab), "data", "--threads=1", "--share"]
    reach(running := lab.start(*command), "checking edges")
    away = source.rename(lab.fresh("away"))
    running.finish(code=2)
    lab.stratum(*command, code=2)
    source.mkdir()
    lab.stratum(*command, code=2)
    away.rename(source)
    assert "checking edges" not in lab.stratum(*command).stderr


@as_root
def test_a_mount_point_is_refused_at_once(lab):
    with_volume(lab, "volume", 10**8)
    said = lab.stratum("generate", "volume", "--vertices=50", code=2).stderr
    assert "mount point" in said and "drawing" not in said


@as_root
def test_an_archive_is_unpacked_in_the_scratch_folder(lab):
    np.savez(lab.folder / "g.npz", x=np.ones((2000, 1000), "f4"), edge_index=[[0], [1]])
    with_volume(lab, "volume", 12_000_000)
    lab.stratum("import", "g.npz", "volume/data", "--scratch=.")


@as_root
def test_a_directed_graph_fits_the_scratch_space_that_the_page_gives(lab):
    page = (Path(__file__).parents[1] / "docs/large-datasets.md").read_text()
    (row,) = [it for it in page.splitlines() if it.startswith("| scratch space")]
    draw, count = np.random.default_rng(0), 1_000_000
    starts = draw.integers(40_000, size=count)
    edges = np.stack([starts, starts // 1000 * 1000 + draw.integers(1000, size=count)])
    source = lab.source({"num_nodes": np.array(40_000), "edge_index": edges})
    with_volume(lab, "scratch", count * max(int(it) for it in row.split() if it.isdigit()))
    lab.stratum("import", source, "data", "--scratch=scratch")


@pytest.mark.parametrize("place", ["disk", "/dev/shm"])
def test_an_edit_through_a_mapping_is_not_missed(lab, place):
    with tempfile.TemporaryDirectory(dir=lab.folder if place == "disk" else place) as folder:
        values = np.load(link := (source := large_source(lab)) / "x.npy")
        x = np.lib.format.open_memmap(Path(folder, "x.npy"), "w+", "f4", values.shape)
        x[:] = values
        link.unlink()
        link.symlink_to(x.filename)
        command = ["import", source, "data", "--threads=1"]
        reach(running := lab.start(*command), "weighing edges")
        running.kill()
        running.finish(code=-signal.SIGKILL)
        x += 1
        assert "resuming" not in lab.stratum(*command).stderr


def test_a_table_that_was_swapped_for_a_while_leaves_no_rows(lab):
    """An import reports each step, so it waits at its first for as long as that pipe is full."""
    for day, step in [("monday", 1), ("tuesday", 2)]:
        (lab.folder / day).mkdir()
        targets = np.roll(EDGES["source"], step)
        (lab.folder / day / "part.csv").write_text(text_of(EDGES | {"target": targets}))
    (link := lab.folder / "edges").symlink_to("monday")
    command = ["import", tables(lab)[0], "--edges=edges"]
    os.mkfifo(pipe := lab.folder / "pipe")
    with open(pipe, "r+b", 0) as held:
        os.set_blocking(held.fileno(), False)
        held.write(bytes(1 << 22))
        running = lab.spawn("sh", "-c", 'exec "$@" 2>pipe', "-", lab.binary, *command, "data")
        running.wait_for("its start", (lab.folder / ".data.importing/new").exists)
        link.unlink()
        link.symlink_to("tuesday")
        said = held.read()
        running.finish(code=2)
        said += held.read() or b""
    assert b"the source changed" in said and b"checking edges" not in said
    link.unlink()
    link.symlink_to("monday")
    lab.stratum(*command, "data")
    assert digests(lab.folder / "data") == made(lab, *command)


def test_the_arrays_of_a_killed_python_go_with_its_next_import(lab):
    script = """if True:
        import os, sys, stratum
        if sys.argv[1] == "killed":
            stratum.Dataset.from_files = lambda *_: os.kill(os.getpid(), 9)
        stratum.Dataset.from_arrays("sets/data", edge_index=[[0], [1]], num_nodes=2)
    """
    lab.run(sys.executable, "-c", script, "killed", code=-signal.SIGKILL)
    assert list(lab.folder.rglob("*.npy"))
    lab.run(sys.executable, "-c", script, "whole")
    assert os.listdir(lab.folder / "sets") == ["data"]
