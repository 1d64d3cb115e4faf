"""Prints how far Stratum is from PyTorch Geometric in float64, next to PyG's own float32.

    PYTHONPATH=tests python benchmarks/accuracy.py [GRAPH.npz ...]

A row has the largest weight difference after 5 epochs of SGD, and the relative error of a layer's
gradient: Stratum's worst, PyG's worst, and the worst ratio of the two in any one layer.
"""

import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
import torch
from oracle.layers import CASES, Twin

import graphs
import stratum
from oracle.checks import GRADIENT_PROBE, assert_same_training, gradient_errors
from oracle.loop import TorchLoop

BUILT_IN = (stratum.GCN, stratum.SAGE, stratum.GCNII)


def row(name: str, graph: graphs.Graph, model, module=None, lr: float = 0.1) -> None:
    with tempfile.TemporaryDirectory() as folder:
        dataset = stratum.Dataset.from_arrays(Path(folder, "data"), **graph)

        def twins(optimizer, epochs):
            job = stratum.Job(dataset, Path(folder, str(epochs)), model, optimizer)
            job = replace(job, training=stratum.Training(epochs=epochs, eval_every=0))
            run = job.reference(job.run)
            return run, TorchLoop(run.to_pyg(module, epoch=0), graph, job)

        weights = assert_same_training(*twins(stratum.SGD(lr=lr), 5))
        ours, theirs = np.array(list(gradient_errors(*twins(GRADIENT_PROBE, 1)).values())).T
    errors = " | ".join(f"{error:.1e}" for error in (weights, ours.max(), theirs.max()))
    print(f"| {name} | {errors} | {(ours / theirs).max():.2f} |", flush=True)


def main() -> None:
    torch.set_num_threads(2)
    print("| model, graph | weights | gradient | PyG float32 | ratio |\n|---|---|---|---|---|")
    for name in graphs.AWKWARD:
        for model in BUILT_IN:
            row(f"{model.kind} 6x37, {name}", graphs.MAKERS[name](), model(6, 37))
    for name, case in CASES.items():
        for graph in case.graphs:
            row(f"{name}, {graph}", graphs.MAKERS[graph](), case.model(), Twin(case), case.lr)
    for path in map(Path, sys.argv[1:]):
        for model in (stratum.GCN(4, 64), stratum.SAGE(4, 64), stratum.GCNII(32, 64)):
            row(f"{model.kind} {model.num_layers}x64, {path.stem}", dict(np.load(path)), model)


if __name__ == "__main__":
    main()
