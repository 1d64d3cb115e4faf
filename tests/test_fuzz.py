"""No spoilt input makes a command panic, overflow its stack, take gigabytes or hang.

`STRATUM_FUZZ=2000 pytest tests/test_fuzz.py -n 4` tries more. A failing input stays in the lab.
"""

import contextlib
import copy
import gzip
import itertools
import json
import math
import os
import random
import re
import shutil
import subprocess
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest
import tomli_w
import torch

import graphs
from harness import PATIENCE_SECONDS, RATES, Lab, grid, rewrite
from test_import import table_arguments, tables_of
from test_plans import Deep, OnEdges, traced_job

TRIALS = int(os.environ.get("STRATUM_FUZZ", "20"))
FIRST_SEED = int(os.environ.get("STRATUM_FUZZ_FROM", "0"))

# A hang is told by the processor's time, which a loaded machine does not stretch.
LIMITS = ["prlimit", "--cpu=20", "--data=4000000000", "--fsize=1000000000", "--core=0"]
WHOLE = [0, 1, 2, 3, 7, -1, 255, 65_536, 2**31, 2**32 - 1, 2**32, 2**53, 2**62, 2**63 - 1]
REAL = [0.0, -1.0, 0.5, 1e-320, 1e-40, 1e39, 1e308, math.inf, math.nan]
WORDS = ["", "é" * 300, "\0", "/", "0B", "1B", "1e30GB", "18446744073709551615B", "0B/s", "1e-9B/s"]
WORDS += ["1e300GB/s", "s3://", "s3://é/%", ":", "[::1]:99999", "1-65535"]


def places(value, path=()) -> Iterator[tuple]:
    """The path to everything inside nested lists and tables."""
    items = value.items() if isinstance(value, dict) else ()
    for key, item in enumerate(value) if isinstance(value, list) else items:
        yield (*path, key)
        yield from places(item, (*path, key))


def holder(tree, path: tuple):
    return holder(tree[path[0]], path[1:]) if len(path) > 1 else tree


def spoilt_tree(tree, draw: random.Random):
    """A copy with one or two values changed, mostly to others of their type."""
    tree = copy.deepcopy(tree)
    for _ in range(draw.choice([1, 1, 2])):
        if not (paths := list(places(tree))):
            break
        path = draw.choice(paths)
        parent, key = holder(tree, path), path[-1]
        old = parent[key]
        twin = draw.choice([it for it in paths if it[-1] == key])
        if draw.random() < 0.15:
            parent[key] = copy.deepcopy(holder(tree, twin)[key])
        elif isinstance(old, bool):
            parent[key] = not old
        elif isinstance(old, int):
            parent[key] = draw.choice([*WHOLE, 2**64 - 1, old - 1, old + 1, 2 * old])
        elif isinstance(old, float | str):
            parent[key] = draw.choice(REAL if isinstance(old, float) else WORDS)
        elif isinstance(old, list):
            parent[key] = copy.deepcopy(draw.choice([[], old[1:], old[:-1], old + old, old[::-1]]))
        else:
            del parent[key]
    return tree


def spoilt_bytes(data: bytes, draw: random.Random) -> bytes:
    """Most changes are near an end, where formats keep their sizes."""
    near = min(len(data), draw.choice([30, 130, 1000, len(data)]))
    at = draw.choice([draw.randint(0, near), len(data) - draw.randint(0, near)])
    if draw.random() < 0.3 and (numbers := list(re.finditer(rb"\d+", data[:2000]))):
        found, new = draw.choice(numbers), str(draw.choice([*WHOLE, 10**30])).encode()
        # A header of a stated length has spaces to give.
        rest = data[found.end() :].replace(b" " * len(new), b" " * len(found[0]), 1)
        return data[: found.start()] + new + rest
    piece = draw.choice(
        [draw.randbytes(1), draw.randbytes(1), b"\xff" * 3 + b"\x7f", b"\xff" * 8, bytes(4)]
    )
    inserted = draw.choice([b"[" * 100_000, b"(" * 60_000, b'"', b"\n", b",", b"\xff\xff\xff\x07"])
    overwritten = data[:at] + piece + data[at + len(piece) :]
    return draw.choice([*[overwritten] * 6, data[:at], data[:at] + inserted + data[at:]])


def spoil(path: Path, draw: random.Random) -> None:
    data = path.read_bytes()
    if draw.random() < 0.04:
        path.unlink()
        return path.mkdir()
    if draw.random() < 0.8:
        # These change what is inside a format, and leave it readable.
        with contextlib.suppress(ValueError, IndexError):
            if path.suffix == ".gz":
                return path.write_bytes(gzip.compress(spoilt_bytes(gzip.decompress(data), draw)))
            if path.suffix == ".safetensors":
                end = 8 + int.from_bytes(data[:8], "little")
                head = json.dumps(spoilt_tree(json.loads(data[8:end]), draw)).encode()
                return path.write_bytes(len(head).to_bytes(8, "little") + head + data[end:])
            if path.suffix == ".jsonl":
                lines = spoilt_tree([json.loads(line) for line in data.splitlines()], draw)
                return path.write_text("".join(json.dumps(line) + "\n" for line in lines))
            tree = spoilt_tree(json.loads(data), draw)
            return path.write_text(json.dumps(resealed(tree) if path.name == "meta.json" else tree))
    path.write_bytes(spoilt_bytes(data, draw))


def resealed(manifest: dict) -> dict:
    """A dataset's manifest with the checksum of what it now says."""
    own = {"format", "index_checksum", "row_salt", "lists_names", "needs_seal", "checksum"}
    meta = {key: value for key, value in manifest.items() if key not in own}
    covered = json.dumps([meta, manifest["index_checksum"]], separators=(",", ":"))
    return manifest | {"checksum": zlib.crc32(covered.encode()) ^ manifest["row_salt"]}


def spoilt_copy(folder: Path, place: Path, draw: random.Random, pattern: str = "*") -> Path:
    """Copies a folder to `place`, and spoils one file. Each name is as likely as any other."""
    shutil.copytree(folder, place, dirs_exist_ok=True)
    files = sorted(it for it in place.rglob(pattern) if it.is_file())
    name = draw.choice(sorted({it.name for it in files}))
    spoil(path := draw.choice([it for it in files if it.name == name]), draw)
    return path


def fuzz(lab: Lab, trial: Callable[[random.Random, Path], list[list]], codes=(0, 2, 3)) -> None:
    """`trial` fills a folder, and gives the commands to run in it."""
    failures = []
    for seed in range(FIRST_SEED, FIRST_SEED + TRIALS):
        (place := lab.fresh("trial")).mkdir()
        for command in trial(random.Random(seed), place):
            try:
                done = subprocess.run(
                    [*LIMITS, lab.binary, *map(str, command)],
                    cwd=place,
                    env=lab.environment | {"RUST_BACKTRACE": "0"},
                    stdin=subprocess.DEVNULL,
                    capture_output=True,
                    timeout=PATIENCE_SECONDS,
                )
                code, said = done.returncode, done.stderr.decode(errors="replace")
            except subprocess.TimeoutExpired:
                code, said = None, "it hangs"
            is_told = code in codes or re.search(r"error \((diverged|corrupt)\)", said)
            if not is_told or "panicked" in said:
                failures.append(f"{place}: {command} gave {code}: {said[-400:]!r}")
                break
        else:
            shutil.rmtree(place)
    assert not failures, "\n".join(failures)


GROUP = {"params": ["head"], "lr": 0.1, "weight_decay": 0.1, "betas": [0.9, 0.9], "eps": 1e-8}
FULL_JOB = {
    "model": {"kind": "gcnii", "num_layers": 2, "hidden_channels": 8, "dropout": 0.1}
    | {"alpha": 0.1, "theta": 0.5},
    "optimizer": {"lr": 0.01, "weight_decay": {"convs": 0.1}, "clip_grad_norm": 1.0}
    | {"warmup_epochs": 1, "predict_weights": True, "groups": [GROUP]}
    | {"schedule": {"kind": "step", "step_size": 1, "gamma": 0.5}},
    "training": {"epochs": 2, "batches_per_epoch": 1, "staleness": 1, "seed": 0, "save_every": 1}
    | {"eval_every": 1, "keep_epochs": 2, "patience": 5, "recompute_every": 0},
    "cluster": {"nodes": 4, "machines": 2, "memory": "1GB", "disk": "1GB", "cores": 2, "copies": 2}
    | {"machine_memory": "4GB", "link_rate": "1GB/s", "link_round_trip_ms": 0.1, "spares": 0}
    | {"link_core_seconds_per_gb": 0.1, "replace_after_seconds": 20, "ports": "20000-30000"}
    | {"core_gflops": 100.0, "disk_rate": "1GB/s"},
    "plan": {"partitions": 2, "stages": 2, "layers_per_stage": [1, 1], "hub_degree": 30}
    | {"threads": 1, "random_tiles": 1, "use_all_nodes": False},
}


def test_a_spoilt_page_header_is_told_as_damage_or_changes_nothing(lab):
    vertices, _, edges = table_arguments(lab, *tables_of(graphs.messy()), ".parquet")
    good = edges.read_bytes()
    expected = lab.stratum("import", vertices, "data", "--edges", edges).stdout
    edges.write_bytes(good[:15] + b"e" + good[16:])
    assert lab.stratum("import", vertices, "data", "--edges", edges).stdout == expected
    edges.write_bytes(good[:15] + b"\0" + good[16:])
    said = lab.stratum("import", vertices, "data", "--edges", edges, code=2).stderr
    assert "is damaged" in said and "panicked" not in said


def test_a_spoilt_run_starts_no_machines(lab):
    run = lab.train(lab.job(lab.dataset(graphs.messy()), training={"epochs": 1}, **grid(2, 2)))
    others = lab.train(lab.job(lab.dataset(graphs.messy()), training={"epochs": 1})).folder
    lab.prefix, started = ["timeout", "60"], run.started()

    def refuses(name: str, spoilt: str) -> bool:
        good = (path := run.folder / name).read_text()
        write = rewrite if path.suffix == ".json" else Path.write_text
        write(path, spoilt)
        said = lab.stratum("predict", run, "out.npy", code=2).stderr
        write(path, good)
        return path.name in said and run.started() == started

    for name in ("credentials/ca.pem", "credentials/ca-key.pem"):
        assert refuses(name, (others / name).read_text())
    lines = (run.folder / "credentials/cert.pem").read_text().splitlines(keepends=True)
    lines[2] = lines[2][:8] + "AB"[lines[2][8] == "A"] + lines[2][9:]
    assert refuses("credentials/cert.pem", "".join(lines))
    for path in (("subject", "model", "nodes", 3, "inputs"), ("plan", "cells")):
        assignment = json.loads((run.folder / "assignment.json").read_text())
        holder(assignment, path)[path[-1]] *= 2
        assert refuses("assignment.json", json.dumps(assignment))
    place = ["--join=127.0.0.1:1", "--credentials", run.folder / "credentials"]
    said = lab.stratum("agent", *place, "--dir", run.folder / "events.jsonl", code=2).stderr
    assert "it is a file" in said


def test_a_manifest_in_which_no_vertex_can_be_in_a_pair(lab):
    job = lab.job(dataset := lab.dataset(graphs.linked()))
    manifest = json.loads((dataset / "meta.json").read_text())
    manifest["pairs"]["kinds"] = []
    (dataset / "meta.json").write_text(json.dumps(resealed(manifest)))
    assert "its sizes are impossible" in lab.stratum("plan", job, code=2).stderr


def test_job_files(lab):
    datasets = [lab.dataset(graphs.messy()), lab.dataset(graphs.linked())]

    def trial(draw, place):
        tables, is_linked = copy.deepcopy(FULL_JOB), draw.random() < 0.3
        if is_linked:
            tables["training"] |= {"negatives": 10, "eval_negatives": 10}
        for table in ("cluster", "plan"):
            tables[table] = {key: it for key, it in tables[table].items() if draw.random() < 0.7}
        tables = spoilt_tree({"dataset": str(datasets[is_linked])} | tables, draw)
        text = tomli_w.dumps({"run": "run"} | tables).encode()
        (place / "job.toml").write_bytes(spoilt_bytes(text, draw) if draw.random() < 0.1 else text)
        training = tables.get("training", {})
        is_short = training.get("epochs", 100) * training.get("batches_per_epoch", 1) < 20
        return [["plan", "job.toml"], *[["reference", "job.toml", "--run", "ref"]] * is_short]

    fuzz(lab, trial)


def test_traced_programs(lab):
    graph = graphs.attributed()
    graph |= {"x": graph["x"][:, :4].copy(), "y": graph["y"] % 3}
    dataset, folders = lab.dataset(graph), []
    torch.manual_seed(0)
    modules = [OnEdges(random.Random(0), graph["edge_attr"].shape[1])]
    deep = (Deep(random.Random(seed)) for seed in range(200))
    small = (it for it in deep if len(it.convs) == it.waves + 1 and it.up.out_features < 1000)
    modules += itertools.islice(small, 5)
    for module in modules:
        job = traced_job(lab, dataset, module).update(training={"epochs": 1}, **grid(2, 1, **RATES))
        (folder := lab.fresh("traced")).mkdir()
        files = {key: job.tables["model"][key] for key in ("graph", "initial_weights")}
        for name in files.values():
            shutil.copy(job.path.parent / name, folder)
        job.update(model={key: Path(name).name for key, name in files.items()})
        folders.append(Path(shutil.copy(job, folder / "job.toml")).parent)

    def trial(draw, place):
        pattern = draw.choice(["*.json"] * 9 + ["*.safetensors"])
        spoilt_copy(draw.choice(folders), place, draw, pattern)
        return [["plan", "job.toml"], ["reference", "job.toml", "--run", "ref"]]

    fuzz(lab, trial)


def test_datasets(lab):
    datasets = [lab.dataset(graph) for graph in (graphs.attributed(), graphs.linked())]
    job = lab.job("data", training={"epochs": 1}, **grid(2, 1, **RATES))

    def trial(draw, place):
        shutil.copy(job, place / "job.toml")
        spoilt_copy(draw.choice(datasets), place / "data", draw, draw.choice(["*", "meta.json"]))
        return [["describe", "data"], ["plan", "job.toml"], ["reference", "job.toml", "--run", "r"]]

    fuzz(lab, trial)


@pytest.mark.parametrize("form", ["npy", "npz", "ogb", ".csv", ".csv.gz", ".parquet"])
def test_sources(lab, form):
    folders, arguments = [lab.fresh("source") for _ in range(2)], ["source"]
    for at, folder in enumerate(folders):
        folder.mkdir()
        graph = [graphs.attributed, graphs.linked][at]()
        if form == "npy":
            shutil.copytree(lab.source(graph), folder, dirs_exist_ok=True)
        elif form == "npz":
            [np.savez, np.savez_compressed][at](folder / "graph.npz", **graph)
            arguments = ["source/graph.npz"]
        elif form == "ogb":
            graphs.write_ogb(graphs.messy(), folder, binary=bool(at))
        else:
            vertices, _, edges = table_arguments(lab, *tables_of(graphs.messy()), form)
            vertices.rename(folder / f"v{form}"), edges.rename(folder / f"e{form}")
            arguments = [f"source/v{form}", "--edges", f"source/e{form}"]

    def trial(draw, place):
        spoilt_copy(draw.choice(folders), place / "source", draw)
        return [["import", arguments[0], "data", *arguments[1:], "--threads=2"]]

    fuzz(lab, trial)


def test_run_folders(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 2}, **grid(2, 1, **RATES))
    runs = [lab.train(job).folder, lab.reference(job).folder]

    def trial(draw, place):
        spoilt_copy(draw.choice(runs), place / "run", draw)
        asked = [["status"], ["verify"], ["report"], ["export", "out"]]
        return [[command, "run", *rest] for command, *rest in asked]

    # A run that cannot answer is not the caller's mistake.
    fuzz(lab, trial, codes=(0, 1, 2))


def test_command_lines(lab):
    source, dataset = lab.source(graphs.linked()), lab.dataset(graphs.linked())
    job = lab.job(dataset, training={"epochs": 2}, **grid(2, 1, **RATES))
    run = lab.reference(job).folder
    imagined = "vertices edges features classes mixing degree-exponent largest-degree"
    commands = [
        (["import", source, "data"], "disjoint-train-ratio split threads memory id-column"),
        (["generate", "data"], "vertices edges features classes mixing hubs seed threads memory"),
        (["plan", job.path], imagined),
        (["export", run, "out"], "epoch"),
        (["verify", run], "recompute partitions stages"),
    ]
    usual = {"vertices": 1000, "edges": 5000}

    def trial(draw, _):
        command, names = draw.choice(commands)
        options = {name: usual[name] for name in names.split() if name in usual}
        for name in draw.choices(names.split(), k=2):
            options[name] = draw.choice([*WHOLE, *WHOLE, 2**64 - 1, *REAL, *WORDS[3:8]])
        return [[*command, *(f"--{name}={value}" for name, value in options.items())]]

    fuzz(lab, trial)
