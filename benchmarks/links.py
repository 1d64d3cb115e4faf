"""What link prediction costs, in seconds an epoch: on the clock, and of the nodes' processors.

    python benchmarks/links.py pyg fb15k237.npz      against the same model and loss in PyG
    python benchmarks/links.py vertices SOURCE       against classifying the same graph's vertices

SOURCE is a folder of .npy files with labels, a tenth of whose edges become the training pairs. The
two sides take turns, since a host's load changes.
"""

import copy
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil
import torch
from torch.nn import functional

import runs
import stratum

sys.path.append(str(Path(__file__).parents[1] / "examples"))
import knowledge_graph

TURNS, EPOCHS = 3, 3


def measure(name: str, job: stratum.Job, turn: int) -> None:
    """Prints the cost of the epochs after the first."""
    training = replace(job.training, epochs=1000, eval_every=0)
    job = replace(job, run=f"{job.run}-{turn}", training=training)
    with runs.Training(job.save(f"{job.run}.toml")) as run:
        nodes = [psutil.Process(pid) for pid in run.node_pids(job.cluster["nodes"]).values()]
        used = []
        for count in (1, 1 + EPOCHS):
            epochs = run.wait_for("epoch_saved", count)[1:count]
            used.append(sum(sum(node.cpu_times()[:2]) for node in nodes))
        run.interrupt()
    clock, sent = (
        np.mean([it[key] for it in epochs]) for key in ("seconds", "bytes_between_nodes")
    )
    processor = (used[1] - used[0]) / EPOCHS
    print(f"{name}: {clock:.2f} s, {processor:.1f} processor s, {sent / 1e9:.2f} GB", flush=True)


def against_pyg(source: Path, folder: Path) -> None:
    """Two nodes of one thread each, and PyG on two threads."""
    dataset = stratum.Dataset.from_files(source, folder / "data")
    job = knowledge_graph.job(dataset, str(folder / "run"), layers=1)
    job = replace(job, cluster={"nodes": 2, "machines": 2, "cores": 1})
    torch.set_num_threads(2)
    data = {name: torch.tensor(array).long() for name, array in np.load(source).items()}
    (heads, tails), types = data["train_edge_index"], data["train_edge_type"]
    model = copy.deepcopy(job.model)
    relations = torch.nn.Embedding(int(types.max()) + 1, model.entities.embedding_dim)
    optimizer = torch.optim.AdamW([*model.parameters(), relations.weight])
    for turn in range(TURNS):
        measure("Stratum", job, turn)
        started = time.perf_counter(), time.process_time()
        for batch in torch.randperm(len(types)).chunk(job.training.batches_per_epoch):
            z = model(data["edge_index"], data["edge_type"])
            ends = z.index_select(0, torch.cat([heads[batch], tails[batch]]))
            queries = ends * relations(types[batch].repeat(2))
            true = (queries * ends.roll(len(batch), 0)).sum(1)
            rivals = queries @ z[torch.randperm(len(z))[: job.training.negatives]].T
            optimizer.zero_grad()
            functional.softplus(rivals.logsumexp(1) - true).mean().backward()
            optimizer.step()
        clock, processor = time.perf_counter() - started[0], time.process_time() - started[1]
        print(f"PyG: {clock:.2f} s, {processor:.1f} processor s", flush=True)


def against_vertices(source: Path, folder: Path) -> None:
    """GCNII 32 x 256 on the main job's grid."""
    x, edges = (np.load(source / f"{name}.npy", mmap_mode="r") for name in ("x", "edge_index"))
    arrays = {"x": x, "edge_index": edges}
    arrays["train_edge_index"] = edges[:, np.random.default_rng(0).random(edges.shape[1]) < 0.1]
    datasets = {
        "vertices": stratum.Dataset.from_files(source, folder / "vertices"),
        "links": stratum.Dataset.from_arrays(folder / "links", **arrays),
    }
    cluster = {"nodes": 44, "machines": 11, "memory": "2GB"}
    pin = {"partitions": 11, "stages": 4, "threads": 1}
    for turn in range(TURNS):
        for name, dataset in datasets.items():
            model = stratum.GCNII(32, 256)
            job = stratum.Job(dataset, f"{dataset.path}-run", model, cluster=cluster, pin=pin)
            measure(name, job, turn)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        {"pyg": against_pyg, "vertices": against_vertices}[sys.argv[1]](
            Path(sys.argv[2]), Path(scratch)
        )
