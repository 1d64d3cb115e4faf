"""Makes an archive as `make` does, but with a release that has backups:

    STRATUM_BIN=RELEASE/.venv/bin/stratum PYTHONPATH=RELEASE/python:tests \
        python -m released.make_backups /var/tmp/stored NAME

The third release made the archive `backups`. Later ones are named by their version, as `0.2.0`.
"""

import shutil
import signal
import sys
import tarfile
from pathlib import Path

from harness import Job

from .make import EPOCHS, built_in, interrupt, note_results, traced, with_datasets, without_keys


def main(folder: Path, name: str) -> None:
    target = Path(__file__).resolve().with_name(f"{name}.tar.xz")
    lab = with_datasets(folder)

    def backed_up(name: str, dataset: str = "classes", **training: object) -> Job:
        return built_in(lab, name, dataset, training={"backup": f"{name}.backup"} | training)

    jobs = [
        backed_up("float32"),
        backed_up("embeddings", "pairs", eval_every=0),
        restored := backed_up("restored"),
        built_in(lab, "int8", training={"precision": "int8"}),
        built_in(lab, "int16", training={"precision": "int16"}),
        traced(lab, "traced"),
    ]
    for job in jobs:
        lab.train(job)
    shutil.rmtree(restored.run)
    lab.stratum("train", restored.update(training={"epochs": EPOCHS + 2}), "--redo-lost-epochs")
    successor = backed_up("successor", epochs=EPOCHS + 2).update(optimizer={"lr": 0.001})
    lab.stratum("train", successor, "--from", "float32")
    interrupt(lab, crashed := backed_up("crashed", batches_per_epoch=200), signal.SIGKILL)
    for job in [*jobs, crashed]:
        note_results(lab, job)
    note_results(lab, successor, "--from", "float32")
    with tarfile.open(target, "w:xz") as archive:
        archive.add(folder, ".", filter=without_keys)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
