"""Compares how well int16 and int8 learn with float32. Each line printed is JSON.

    .venv/bin/python benchmarks/precision.py learn FOLDER STUDY ... [--seeds 0 1 2]
    .venv/bin/python benchmarks/precision.py errors FOLDER STUDY ... [--epochs 20]

`learn` trains at each precision, and prints each run's least validation loss, the test score
there, and the epochs that it took to come within 3% of that seed's least loss in float32.
`--precisions float32 nudged int8` adds a control: float32 at a rate that is 0.01% higher. With
`last-bit` the rate is the next float32.
`errors` trains in float32, and from those weights compares the last precision's gradient, and
its embeddings by degree. A slope of 1 means no bias.

Graphs and runs are kept in FOLDER, so a second call goes on from the first. Put cora.npz,
pubmed.npz and ppi_biogrid.npz there for the studies that use them.
"""

import argparse
import json
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise
from pathlib import Path

import numpy as np
import torch

import standin
import stratum
from stratum import GCNII, Adam, Training
from traced_models import Recipe, deeper_gcn, gat, relu, sage

DEGREES = (0, 32, 1024, 32_768, 2**32)
CONTROLS: dict[str, Callable[[float], float]] = {
    "nudged": lambda lr: lr * 1.0001,
    "last-bit": lambda lr: float(np.nextafter(np.float32(lr), np.float32(np.inf))),
}


@dataclass(frozen=True)
class Study:
    graph: str
    model: stratum.models.Model | Recipe
    optimizer: Adam
    training: Training


def citation(graph: str, model: GCNII, decay: float) -> Study:
    """With the settings of Chen et al. (ICML 2020)."""
    optimizer = Adam(lr=0.01, weight_decay={"encoder": 5e-4, "convs": decay, "head": 5e-4})
    return Study(graph, model, optimizer, Training(epochs=1500, eval_every=1, patience=100))


UNTIL_BEST = Training(epochs=200, eval_every=2, patience=20)
STUDIES = {
    "cora": citation("cora", GCNII(32, 64, dropout=0.6), 0.01),
    "pubmed": citation("pubmed", GCNII(16, 256, dropout=0.5, theta=0.4), 5e-4),
    "pubmed-small": Study(
        "pubmed", GCNII(8, 64, dropout=0.5), Adam(lr=0.01, weight_decay=5e-4), UNTIL_BEST
    ),
    "links": Study(
        "cora_links",
        GCNII(8, 64, dropout=0.1),
        Adam(lr=0.01),
        replace(UNTIL_BEST, metric="roc_auc"),
    ),
    "proteins": Study(
        "ppi_biogrid",
        Recipe(sage, (torch.nn.LayerNorm, relu), layers=3, width=64),
        Adam(lr=0.01),
        # Its 50 labels are rare, and without weights nothing is learned.
        Training(epochs=60, eval_every=1, patience=10, metric="roc_auc", class_weights=[5.0] * 50),
    ),
    "deep": Study("standin-0.1", GCNII(48, 256), Adam(lr=0.01), UNTIL_BEST),
    "gcnii": Study("standin-0.03", GCNII(32, 128), Adam(lr=0.01), UNTIL_BEST),
    "residual": Study(
        "standin-0.03",
        Recipe(partial(deeper_gcn, "mean"), layers=28, width=64),
        Adam(lr=0.003),
        UNTIL_BEST,
    ),
    "gat": Study(
        "standin-0.03",
        Recipe(gat, (relu,), layers=3, width=128),
        Adam(lr=0.005),
        UNTIL_BEST,
    ),
    "directed": Study("directed-0.1", GCNII(16, 64), Adam(lr=0.01), UNTIL_BEST),
    "full": Study("standin-1", GCNII(8, 64), Adam(lr=0.01), UNTIL_BEST),
}


def direct(source: Path) -> None:
    """Keeps each edge in one direction, and the labels of 1% of the vertices."""
    edges, train = (np.load(source / f"{name}.npy") for name in ("edge_index", "train_mask"))
    edges, rng = edges[:, edges[0] < edges[1]], np.random.default_rng(0)
    edges = np.where(rng.random(edges.shape[1]) < 0.5, edges, edges[::-1])
    standin.save(
        source, {"edge_index": edges, "train_mask": train & (rng.random(len(train)) < 0.1)}
    )


def hold_out_links(cora: Path, source: Path) -> None:
    """Makes pairs of Cora's edges, of which 15% leave the graph for validation and test."""
    graph = np.load(cora)
    edges = graph["edge_index"]
    pairs = np.random.default_rng(0).permutation(edges[:, edges[0] < edges[1]], axis=1)
    val, test, train = np.split(pairs, [pairs.shape[1] // 20, 3 * pairs.shape[1] // 20], axis=1)
    splits = {"train_edge_index": train, "val_edge_index": val, "test_edge_index": test}
    np.savez(source, x=graph["x"], edge_index=np.hstack([train, train[::-1]]), **splits)


def dataset(folder: Path, graph: str) -> Path:
    kind, _, scale = graph.partition("-")
    path, source = folder / graph, folder / (f"{graph}-source" if scale else f"{graph}.npz")
    if not path.exists():
        if scale:
            standin.write(source, float(scale), mixing=0.2, features=256, seed=0)
        if kind == "cora_links":
            hold_out_links(folder / "cora.npz", source)
        if kind == "directed":
            direct(source)
        stratum.Dataset.from_files(source, path, normalize_features=not scale)
    return path


def train(study: Study, folder: Path, run: Path, **training) -> stratum.Run:
    graph, tables = dataset(folder, study.graph), replace(study.training, **training)
    model, sizes = study.model, stratum.Dataset(graph)
    if isinstance(model, Recipe):
        torch.manual_seed(tables.seed)
        model = model(sizes.num_features, sizes.num_outputs)
    job = stratum.Job(graph, run, model, study.optimizer, tables)
    return job.train(progress=False)


def learn(name: str, options: argparse.Namespace) -> None:
    for seed in options.seeds:
        goal = None
        for precision in options.precisions:
            path = options.folder / f"{name}-{precision}-{seed}"
            study, kind = STUDIES[name], precision
            if precision in CONTROLS:
                optimizer = replace(study.optimizer, lr=CONTROLS[precision](study.optimizer.lr))
                study, kind = replace(study, optimizer=optimizer), "float32"
            run = train(study, options.folder, path, seed=seed, precision=kind)
            best, goal = run.best, goal or 1.03 * run.best.val_loss
            near = (e.epoch for e in run.history if e.val_loss is not None and e.val_loss <= goal)
            found = {"val_loss": best.val_loss, "test_score": best.test_score, "at": best.epoch}
            found |= {"epochs_to_goal": next(near, None), "epochs": len(run.history)}
            print(json.dumps({"study": name, "seed": seed, "precision": precision} | found))


def agreement(exact: np.ndarray, rounded: np.ndarray) -> dict[str, float]:
    def dot(a: np.ndarray, b: np.ndarray) -> float:
        return float(np.einsum("i,i", a.ravel(), b.ravel(), dtype=np.float64))

    error, norm = rounded - exact, dot(exact, exact)
    return {"error": (dot(error, error) / norm) ** 0.5, "slope": dot(rounded, exact) / norm}


def errors(name: str, options: argparse.Namespace) -> None:
    study, folder = STUDIES[name], options.folder
    study = replace(study, training=Training(epochs=options.epochs, eval_every=0))
    trained = train(study, folder, folder / f"{name}-start")
    before, steps, rows = trained.weights(), [], []
    with tempfile.TemporaryDirectory() as scratch:
        trained.export(weights := Path(scratch, "weights.safetensors"))
        # One plain step from those weights is their gradient.
        model = replace(study.model, initial_weights=weights)
        step = Study(study.graph, model, stratum.SGD(lr=100.0), Training(epochs=1, eval_every=0))
        for precision in ("float32", options.precisions[-1]):
            run = train(step, folder, Path(scratch, precision), precision=precision)
            after = run.weights()
            steps.append(np.concatenate([(after[k] - before[k]).ravel() for k in sorted(before)]))
            rows.append(run.predict(embeddings=True, epoch=0).values)
    found = {"study": name, "gradient": agreement(*steps)}
    if (edges := folder / f"{study.graph}-source/edge_index.npy").exists():
        degrees = np.bincount(np.load(edges)[1], minlength=len(rows[0]))
        for low, high in pairwise(DEGREES):
            if (chosen := (low <= degrees) & (degrees < high)).any():
                found[f"degree {low}+"] = agreement(rows[0][chosen], rows[1][chosen])
    print(json.dumps(found))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("what", choices=["learn", "errors"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("studies", nargs="+", choices=list(STUDIES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--precisions", nargs="+", default=["float32", "int16", "int8"])
    parser.add_argument("--epochs", type=int, default=20)
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    for name in options.studies:
        (learn if options.what == "learn" else errors)(name, options)


if __name__ == "__main__":
    main()
