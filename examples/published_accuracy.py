"""Reproduces GCNII's published accuracy (Chen et al., ICML 2020), as a mean of five seeds.

    python examples/published_accuracy.py cora cora.npz
    python examples/published_accuracy.py pubmed pubmed.npz

Each file holds a Planetoid graph with its public split and raw features, under PyG's names.
Running this again resumes whatever is unfinished.
"""

import argparse
import statistics

import stratum

# The model, the weight decay of its graph layers, and the published test accuracy.
SETTINGS = {
    "cora": (stratum.GCNII(64, 64, dropout=0.6, theta=0.5), 0.01, 0.855),
    "pubmed": (stratum.GCNII(16, 256, dropout=0.5, theta=0.4), 5e-4, 0.802),
}

parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("graph", choices=SETTINGS)
parser.add_argument("source")
parser.add_argument("--seeds", type=int, nargs="+", default=range(5))
options = parser.parse_args()

model, decay, published = SETTINGS[options.graph]
dataset = stratum.Dataset.from_files(
    options.source, f"data/{options.graph}", normalize_features=True
)
scores = []
for seed in options.seeds:
    job = stratum.Job(
        dataset,
        f"runs/{options.graph}-{seed}",
        model,
        stratum.Adam(lr=0.01, weight_decay={"encoder": 5e-4, "convs": decay, "head": 5e-4}),
        stratum.Training(epochs=1500, eval_every=1, patience=100, seed=seed),
    )
    best = job.train().best
    print(f"seed {seed}: {best.test_score:.1%} at epoch {best.epoch}", flush=True)
    scores.append(best.test_score)
print(f"mean {statistics.mean(scores):.2%}, published {published:.1%}")
