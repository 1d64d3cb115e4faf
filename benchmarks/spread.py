"""How long saving learned embeddings takes beside an epoch, and how much of them each disk has.

    python benchmarks/spread.py DATASET [--binary PATH]

A save lasts from when the first node begins to write its shard until the epoch is announced.
"""

import argparse
import glob
import json
import subprocess
import tempfile
import time
from pathlib import Path

import tomli_w


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--binary", default="stratum")
    for name, default in {"machines": 8, "layers": 32, "width": 256, "epochs": 2}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        run, job = Path(folder, "run"), Path(folder, "job.toml")
        model = {"kind": "gcnii", "num_layers": options.layers, "hidden_channels": options.width}
        tables = {
            "dataset": str(options.dataset.absolute()),
            "run": str(run),
            "model": model | {"embeddings": "learned"},
            "training": {"epochs": options.epochs, "eval_every": 0, "keep_epochs": 1},
            "cluster": {
                "nodes": options.machines,
                "machines": options.machines,
                "memory": "1400MB",
            },
            "plan": {"partitions": options.machines, "stages": 1},
        }
        job.write_text(tomli_w.dumps(tables))
        began = watch(subprocess.Popen([options.binary, "train", job]), run)
        for event in map(json.loads, (run / "events.jsonl").read_text().splitlines()):
            if event["event"] == "epoch_saved":
                saving = event["time"] - began[event["epoch"]]
                print(f"epoch {event['epoch']}: {event['seconds']:.1f} s, saved in {saving:.2f} s")
        stores = run.glob(f"machines/*/epochs/{options.epochs:06}")
        sizes = [sum(it.stat().st_size for it in store.iterdir()) // 10**6 for store in stores]
        print(f"MB of the last epoch on each disk: {sorted(sizes)}")


def watch(train: subprocess.Popen[bytes], run: Path) -> dict[int, float]:
    """When each epoch's first shard was seen in an outbox."""
    began: dict[int, float] = {}
    while train.poll() is None:
        for pattern, place in (("node-*/shard-*", 2), ("*.safetensors", 1)):
            for shard in glob.glob(f"{run}/machines/*/outbox/{pattern}"):
                began.setdefault(int(Path(shard).name.split("-")[place]), time.time())
        time.sleep(0.05)
    if train.returncode:
        raise SystemExit(train.returncode)
    return began


if __name__ == "__main__":
    main()
