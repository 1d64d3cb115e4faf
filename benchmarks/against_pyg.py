"""Times each family in PyG and in Stratum, on the cores that this process may use."""

import argparse
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import torch
from torch import nn

import stratum
from families import FAMILIES, SIZES, loss, outputs
from runs import recorded

CORES = len(os.sched_getaffinity(0))
# The first is not counted.
EPOCHS = 4
# Two runs that differ by so many epochs tell an epoch's processor time from that of starting.
MORE_EPOCHS = 10


def median_seconds(work: Callable[[], object]) -> tuple[float, float]:
    """On the clock, and on the processors."""
    seconds, cpu_seconds = [], []
    for _ in range(EPOCHS):
        start, cpu_start = time.perf_counter(), time.process_time()
        work()
        seconds.append(time.perf_counter() - start)
        cpu_seconds.append(time.process_time() - cpu_start)
    return statistics.median(seconds[1:]), statistics.median(cpu_seconds[1:])


def in_pyg(model: nn.Module, data) -> tuple[float, float, float]:
    """An epoch's seconds and processor seconds, and the seconds of predicting for all vertices."""
    torch.set_num_threads(CORES)
    optimizer = torch.optim.Adam(model.parameters(), 0.001)

    def epoch() -> None:
        optimizer.zero_grad()
        loss(model, data).backward()
        optimizer.step()

    training = median_seconds(epoch)
    pairs = getattr(data, "val_edge_index", None)
    with torch.no_grad():
        return *training, median_seconds(lambda: outputs(model.eval(), data, pairs))[0]


def job_for(
    model: nn.Module, dataset: stratum.Dataset, run: Path, partitions: int, epochs: int, **training
):
    return stratum.Job(
        dataset,
        run / str(epochs),
        model,
        optimizer=torch.optim.Adam(model.parameters(), 0.001),
        training=stratum.Training(epochs=epochs, eval_every=epochs, trace=True, **training),
        cluster={"nodes": max(partitions, 2), "machines": 2, "memory": "8GB"},
        pin={"partitions": partitions, "stages": 1, "threads": -(-CORES // partitions)},
    )


def in_stratum(job_of: Callable[[int], stratum.Job]) -> tuple[float, float, float]:
    """The same. Only the last epoch is evaluated, and that is timed apart, at its slowest node."""
    cpu_seconds = []
    for epochs in (1, 1 + MORE_EPOCHS):
        job, before = job_of(epochs), sum(os.times()[2:4])
        run = job.train(progress=False)
        cpu_seconds.append(sum(os.times()[2:4]) - before)
    spans = recorded(Path(job.run), "trace")["traceEvents"]
    predicting = max(it["dur"] for it in spans if it["name"].startswith("evaluate")) / 1e6
    seconds = statistics.median(epoch.seconds for epoch in run.history[1:-1])
    return seconds, (cpu_seconds[1] - cpu_seconds[0]) / MORE_EPOCHS, predicting


def row(name: str, size: str, all_partitions: list[int], folder: Path) -> list[str]:
    torch.manual_seed(0)
    family = FAMILIES[name]
    data = family.graph(*SIZES[size])
    theirs = in_pyg(family.net(family.layer), data)
    dataset, cells = stratum.Dataset.from_pyg(data, folder / "data"), [f"{it:.3g}" for it in theirs]
    training = (
        {"negatives": 1, "eval_negatives": 1, "loss": "binary_cross_entropy"}
        if "train_edge_index" in data
        else {}
    )
    for partitions in all_partitions:
        job = partial(
            job_for,
            family.net(family.layer),
            dataset,
            folder / str(partitions),
            partitions,
            **training,
        )
        cells += [f"{a:.3g} ({b / a:.1f}x)" for a, b in zip(in_stratum(job), theirs, strict=True)]
    return [name, *cells]


def main(arguments: list[str]) -> None:
    parser = argparse.ArgumentParser(prog="traced_models.py pyg")
    parser.add_argument("size", choices=SIZES)
    parser.add_argument("families", nargs="*", default=FAMILIES, help=", ".join(FAMILIES))
    parser.add_argument("--partitions", type=int, nargs="+", default=[1, 8])
    options = parser.parse_args(arguments)
    sides = ["PyG", *(f"{it} x 1" for it in options.partitions)]
    heads = [
        "seconds",
        *(f"{side} {what}" for side in sides for what in ("trains", "on processors", "predicts")),
    ]
    print("|", " | ".join(heads), "|\n" + "|---" * len(heads) + "|")
    for name in options.families:
        with tempfile.TemporaryDirectory() as folder:
            print(
                "|",
                " | ".join(row(name, options.size, options.partitions, Path(folder))),
                "|",
                flush=True,
            )
