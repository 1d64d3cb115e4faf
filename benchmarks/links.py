"""What link prediction costs, in processor seconds an epoch.

    python benchmarks/links.py pyg fb15k237.npz      against the same model and loss in PyG
    python benchmarks/links.py vertices SOURCE       against classifying the same graph's vertices

SOURCE is a folder of .npy files with labels, a tenth of whose edges become the training pairs.
"""

import resource
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import torch
from torch.nn import functional

import stratum

sys.path.append(str(Path(__file__).parents[1] / "examples"))
import knowledge_graph

EPOCHS, CHANNELS = 2, 192


def seconds_an_epoch(job: stratum.Job) -> float:
    """Of all the cluster's processes. A shorter run is taken off, and with it the start."""
    used = []
    for epochs in (1, 1 + EPOCHS):
        training = replace(job.training, epochs=epochs, eval_every=0)
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        replace(job, run=f"{job.run}-{epochs}", training=training).train(progress=False)
        used.append(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before)
    return (used[1] - used[0]) / EPOCHS


def against_pyg(source: Path, folder: Path) -> None:
    dataset = stratum.Dataset.from_files(source, folder / "data")
    job = knowledge_graph.job(dataset, str(folder / "run"), layers=1, channels=CHANNELS)
    training = replace(job.training, negatives=768)
    job = replace(job, training=training, decoder="distmult_reciprocal")
    print(f"Stratum {seconds_an_epoch(job):.1f}")

    torch.set_num_threads(1)
    data = {name: torch.tensor(array).long() for name, array in np.load(source).items()}
    (heads, tails), types = data["train_edge_index"], data["train_edge_type"]
    count = int(types.max()) + 1
    relations = torch.nn.Embedding(2 * count, CHANNELS)
    optimizer = torch.optim.AdamW([*job.model.parameters(), relations.weight])
    started = time.process_time()
    for batch in torch.randperm(len(types)).chunk(job.training.batches_per_epoch):
        z = job.model(data["edge_index"], data["edge_type"])
        ends, asked = torch.cat([heads[batch], tails[batch]]), types[batch]
        queries = z[ends] * relations(torch.cat([asked, asked + count]))
        true = (queries * z[ends.roll(len(batch))]).sum(1)
        rivals = queries @ z[torch.randperm(len(z))[: job.training.negatives]].T
        optimizer.zero_grad()
        functional.softplus(rivals.logsumexp(1) - true).mean().backward()
        optimizer.step()
    print(f"PyG {time.process_time() - started:.1f}")


def against_vertices(source: Path, folder: Path) -> None:
    x, edges = (np.load(source / f"{name}.npy", mmap_mode="r") for name in ("x", "edge_index"))
    pairs = edges[:, np.random.default_rng(0).random(edges.shape[1]) < 0.1]
    for dataset in (
        stratum.Dataset.from_files(source, folder / "vertices"),
        stratum.Dataset.from_arrays(
            folder / "links", x=x, edge_index=edges, train_edge_index=pairs
        ),
    ):
        cluster, pin = {"nodes": 4, "machines": 4, "cores": 1}, {"partitions": 4, "stages": 1}
        job = stratum.Job(
            dataset, f"{dataset.path}-run", stratum.GCNII(32, 256), cluster=cluster, pin=pin
        )
        print(f"{dataset.path.name} {seconds_an_epoch(job):.1f}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        {"pyg": against_pyg, "vertices": against_vertices}[sys.argv[1]](
            Path(sys.argv[2]), Path(scratch)
        )
