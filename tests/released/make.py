"""Makes `stored.tar.xz`. Run it with the release's own binary and package, and never a later one's:

    STRATUM_BIN=RELEASE/.venv/bin/stratum PYTHONPATH=RELEASE/python:tests \
        python -m released.make /var/tmp/stored

Beside each run it keeps what that build made of it: its predictions, and the history that its
reference gives for some more epochs. The runs' keys are left out, so a later build makes new ones.
"""

import json
import os
import shutil
import signal
import sys
import tarfile
import tomllib
from pathlib import Path

import numpy as np
import torch
from torch_geometric.nn import GraphSAGE

import graphs
import stratum
from harness import SMALL_JOB, Job, Lab, Run, grid

ARCHIVE = Path(__file__).with_name("stored.tar.xz")
EPOCHS, MORE_EPOCHS = 4, 3
MODEL = SMALL_JOB["model"] | {"num_layers": 2, "hidden_channels": 16}


def built_in(lab: Lab, name: str, dataset: str = "classes", **tables: dict) -> Job:
    job = Job(lab.folder / f"{name}.toml", {"dataset": dataset, "run": name} | SMALL_JOB)
    return job.update(model=MODEL, training={"epochs": EPOCHS}, **grid(2, 2)).update(**tables)


def traced(lab: Lab, name: str) -> Job:
    torch.manual_seed(0)
    module = GraphSAGE(graphs.FEATURES, 16, 2, graphs.CLASSES, norm="layer_norm")
    path = stratum.Job(lab.folder / "classes", lab.folder / name, module).save(f"{name}.toml")
    tables = tomllib.loads(Path(path).read_text()) | {"dataset": "classes", "run": name}
    beside = {"graph": f"{name}.model.json", "initial_weights": f"{name}.initial.safetensors"}
    return Job(lab.folder / f"{name}.toml", tables).update(
        model=beside, training={"epochs": EPOCHS, "eval_every": 2}, **grid(2, 2)
    )


def interrupt(lab: Lab, job: Job, number: signal.Signals) -> None:
    """Leaves the run unfinished, as Ctrl-C or a crash of the whole host does."""
    train = lab.start("train", job.update(training={"epochs": 1_000_000}))
    train.wait_for("some epochs", lambda: job.run.latest_epoch() >= EPOCHS)
    os.killpg(train.pid, number)
    if number == signal.SIGKILL:
        lab.close()
    train.finish(None)


def note_results(lab: Lab, job: Job, *options: str) -> None:
    """Asks a copy of the run, so that the run itself stays as it was left."""
    name = job.run.folder.name
    shutil.copytree(job.run, asked := lab.folder / "asked")
    epoch = json.loads(lab.stratum("status", asked, "--json").stdout)["epoch"]
    lab.stratum("predict", asked, f"{name}.npy")
    job.update(training={"epochs": epoch + MORE_EPOCHS})
    lab.stratum("reference", job, "--run", reference := Run(lab.fresh("reference")), *options)
    results = {"epoch": epoch, "history": reference.history()}
    (lab.folder / f"{name}.json").write_text(json.dumps(results))
    shutil.rmtree(asked)
    shutil.rmtree(reference)


def without_keys(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    is_kept = "credentials" not in Path(member.name).parts and not member.name.endswith(".log")
    return member if is_kept else None


def with_datasets(folder: Path) -> Lab:
    folder.mkdir()
    os.chdir(folder)
    lab, graph = Lab(Path(os.environ["STRATUM_BIN"]), folder), graphs.messy()
    edges = graph["edge_index"]
    pairs = {"num_nodes": np.array(400), "edge_index": edges, "train_edge_index": edges[:, ::5]}
    for name, arrays in {"classes": graph, "pairs": pairs}.items():
        lab.stratum("import", source := lab.source(arrays), name)
        shutil.rmtree(source)
    return lab


def main(folder: Path) -> None:
    lab = with_datasets(folder)
    slow = {"batches_per_epoch": 40}
    finished = [
        built_in(lab, "float32"),
        built_in(lab, "int8", training={"precision": "int8"}),
        built_in(lab, "stale", training={"staleness": 2}),
        built_in(lab, "embeddings", "pairs", training={"eval_every": 0}),
        traced(lab, "traced"),
    ]
    unfinished = {
        built_in(lab, "interrupted", training=slow | {"precision": "int8"}): signal.SIGINT,
        built_in(lab, "crashed", training=slow): signal.SIGKILL,
    }
    for job in finished:
        lab.train(job)
    for job, number in unfinished.items():
        interrupt(lab, job, number)
    for job in [*finished, *unfinished]:
        note_results(lab, job)
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        archive.add(folder, ".", filter=without_keys)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
