"""From three tables to a ranked list of the side effects that two drugs may have together.

    python examples/side_effects.py decagon.npz

The graph is Decagon's (Zitnik et al., 2018): 19,081 proteins and 645 drugs, with 963 side effects
of pairs of drugs. The script first writes it as the tables that a lab would have.
"""

import csv
import sys
from pathlib import Path

import numpy as np

import stratum

SIDE_EFFECTS = 963


def write_tables(source, folder: Path) -> dict[str, Path]:
    kinds = np.array(["protein", "drug"])[source["node_type"]]
    ids = np.array([f"{kind} {number}" for number, kind in enumerate(kinds)], object)
    effects = [f"effect {number}" for number in range(SIDE_EFFECTS)]
    types = np.array([*effects, "binds", "targets", "is targeted by"], object)

    def rows(prefix: str, *rest: str):
        ends, names = ids[source[f"{prefix}edge_index"]], types[source[f"{prefix}edge_type"]]
        return ((*row, *rest) for row in zip(*ends, names, strict=True))

    pairs = (row for split in ("train", "val", "test") for row in rows(f"{split}_", split))
    tables = {
        "vertices": (["id", "kind"], zip(ids, kinds, strict=True)),
        "edges": (["source", "target", "type"], rows("")),
        "pairs": (["source", "target", "type", "split"], pairs),
    }
    folder.mkdir(parents=True, exist_ok=True)
    for name, (header, lines) in tables.items():
        with (folder / f"{name}.csv").open("w", newline="") as file:
            csv.writer(file).writerow(header)
            csv.writer(file).writerows(lines)
    return {name: folder / f"{name}.csv" for name in tables}


tables = write_tables(np.load(sys.argv[1]), Path("data/decagon-tables"))
dataset = stratum.Dataset.from_tables(
    path="data/decagon", **tables, kind_column="kind", type_column="type"
)
run = stratum.Job(
    dataset,
    "runs/side-effects",
    stratum.GCNII(num_layers=1, hidden_channels=64, alpha=0.9),
    stratum.Adam(lr=0.02),
    stratum.Training(epochs=36, batches_per_epoch=6, eval_every=4, negatives=32, metric="roc_auc"),
    cluster={"nodes": 2, "machines": 2, "cores": 2},
).train()
print(f"mean test ROC-AUC {run.best.test_score:.3f} at epoch {run.best.epoch}")

drug, effects = "drug 19081", dataset.pair_types()
link = run.partners([(drug, effects[0])], top=1, epoch="best")[0]
print(f"of the drugs not known to cause {link.type} with {drug}, {link.target} is the likeliest")
scores = run.score_pairs([(drug, link.target, effect) for effect in effects], epoch="best")
print("their likeliest side effects together:")
for at in np.argsort(-scores)[:10]:
    print(f"  {effects[at]:<12} {scores[at]:6.2f}")
