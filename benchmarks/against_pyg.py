"""Times one family in PyG and in Stratum, on the cores that this process may use."""

import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import torch
from torch import nn

import stratum
from families import loss, outputs
from runs import recorded

CORES = len(os.sched_getaffinity(0))
# The first is not counted.
EPOCHS = 4


def median_seconds(work: Callable[[], object]) -> float:
    seconds = []
    for _ in range(EPOCHS):
        start = time.perf_counter()
        work()
        seconds.append(time.perf_counter() - start)
    return statistics.median(seconds[1:])


def in_pyg(model: nn.Module, data) -> tuple[float, float]:
    """The seconds of an epoch, and of predicting for all vertices."""
    torch.set_num_threads(CORES)
    optimizer = torch.optim.Adam(model.parameters(), 0.001)

    def epoch() -> None:
        optimizer.zero_grad()
        loss(model, data).backward()
        optimizer.step()

    training = median_seconds(epoch)
    pairs = getattr(data, "val_edge_index", None)
    with torch.no_grad():
        return training, median_seconds(lambda: outputs(model.eval(), data, pairs))


def job_for(model: nn.Module, dataset: stratum.Dataset, run: Path, partitions: int, **training):
    return stratum.Job(
        dataset,
        run,
        model,
        optimizer=torch.optim.Adam(model.parameters(), 0.001),
        training=stratum.Training(epochs=EPOCHS + 1, eval_every=EPOCHS + 1, **training),
        cluster={"nodes": max(partitions, 2), "machines": 2, "memory": "8GB"},
        pin={"partitions": partitions, "stages": 1, "threads": -(-CORES // partitions)},
    )


def in_stratum(job: stratum.Job) -> tuple[float, float]:
    """The same. Only the last epoch is evaluated, and that is timed apart, at its slowest node."""
    run = job.train(progress=False)
    predicting = max(node["seconds"]["evaluate"] for node in recorded(run.path, "nodes"))
    return statistics.median(epoch.seconds for epoch in run.history[1:-1]), predicting
