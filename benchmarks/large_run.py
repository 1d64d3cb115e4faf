"""Makes a graph of over 2^32 edges in a bucket, and trains 48 layers on it. No host holds it.

    python3 benchmarks/large_run.py POSITION s3://graphs/large --listen HOST:PORT \
        --folder FOLDER --credentials CREDENTIALS

Run it on all the hosts together, each with its own position and with access to the bucket, which
seaweed.py can serve. All of them make the graph. The one at position 0 then listens and submits,
and the others train or are spares. CREDENTIALS is the `credentials` of any run of this build.

Destroy a machine once the first epoch is saved. The last epoch is trained again on another plan,
and the benchmark fails if its bits differ. The first host prints the results as lines of JSON.
journal/large-run.md has the fingerprint of its default graph.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

from main_job import add_job_options, job_for
from runs import (
    BINARY,
    events,
    link_bytes,
    recorded,
    saved_epochs,
    seconds_by_work,
    stratum,
    write_job,
)

MILESTONES = ("epoch_saved", "stalled", "resumed", "replanned", "recomputed")


def timed(*arguments: object, tries: int = 1) -> dict:
    """Runs a command with its output on stderr. Failing every try ends the benchmark."""
    began = time.time()
    for _ in range(tries):
        process = subprocess.Popen([BINARY, *map(str, arguments)], stdout=sys.stderr)
        _, status, usage = os.wait4(process.pid, 0)
        if status == 0:
            break
        print(f"stratum {arguments[0]} has failed", file=sys.stderr, flush=True)
    else:
        sys.exit(1)
    return {
        "seconds": round(time.time() - began, 1),
        "core_seconds": round(usage.ru_utime + usage.ru_stime),
        "peak_bytes": 1024 * usage.ru_maxrss,
    }


def generate(options: argparse.Namespace) -> None:
    vertices, role = options.vertices, "--worker" if options.position else "--share"
    recipe = ["--vertices", vertices, "--edges", int(options.draws * vertices), "--hubs", 0]
    recipe += ["--features", options.features, "--classes", 32, "--mixing", options.mixing]
    limits = ["--memory", options.import_memory, "--scratch", options.folder]
    limits += ["--machines", options.machines]
    cost = timed("generate", options.dataset, *recipe, *limits, role, tries=4)
    if options.position == 0:
        print(json.dumps(cost | json.loads(stratum("describe", options.dataset))), flush=True)


def serve(options: argparse.Namespace) -> None:
    own = ["--dir", options.folder / "agent", "--name", f"m{options.position}", "--exit-when-done"]
    timed("agent", "--join", options.listen, "--credentials", options.credentials, *own)


def summary(run: Path, began: float) -> dict:
    plan, nodes = recorded(run, "plan"), recorded(run, "nodes")
    epochs, links = saved_epochs(run), link_bytes(nodes).values()
    loaded = events(run, "node_started")[len(nodes) - 1]["time"]
    return {
        "grid": f"{plan['partitions']}x{plan['stages']}",
        "machines": len(links),
        "epoch_seconds": [round(epoch["seconds"], 1) for epoch in epochs],
        "predicted_seconds": round(plan["epoch_seconds"], 2),
        "seconds_by_work": {kind: round(spent, 2) for kind, spent in seconds_by_work(run).items()},
        "seconds_to_load": round(loaded - began, 1),
        "seconds_to_first_save": round(epochs[0]["time"] - began, 1),
        "bytes_between_nodes": epochs[-1]["bytes_between_nodes"],
        "predicted_bytes": plan["expected_bytes"],
        "most_bytes": plan["bytes_between_nodes"],
        "mean_link_bytes": round(statistics.mean(links)),
        "busiest_link_bytes": max(links),
        "peak_node_bytes": epochs[-1]["peak_node_bytes"],
        "predicted_peak_bytes": plan["peak_node_bytes"],
        "stalls": len(events(run, "stalled")),
        "weights_sha256": [epoch["weights_sha256"][:12] for epoch in epochs[:3]],
    }


def submit(options: argparse.Namespace) -> None:
    run, machines = options.folder / "run", options.machines
    cluster = {"launcher": "manual", "listen": options.listen, "replace_after_seconds": 20}
    job = job_for(options.dataset, options, cluster | {"machines": machines, "nodes": machines})
    job["training"]["recompute_every"] = options.epochs
    shutil.copytree(options.credentials, run / "credentials")
    began = time.time()
    cost = timed("train", write_job(options.folder, run.name, job))
    times = {kind: [round(it["time"] - began) for it in events(run, kind)] for kind in MILESTONES}
    print(json.dumps(cost | summary(run, began) | times))
    if [check["same"] for check in events(run, "recomputed")] != [True]:
        sys.exit("the last epoch was NOT trained again to the same bits")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("position", type=int)
    parser.add_argument("dataset")
    parser.add_argument("--listen", required=True, metavar="HOST:PORT")
    for path in ("folder", "credentials"):
        parser.add_argument(f"--{path}", type=Path, required=True)
    parser.add_argument("--only", choices=["generate", "train"])
    parser.add_argument("--machines", type=int, default=128)
    parser.add_argument("--vertices", type=int, default=32_000_000)
    parser.add_argument("--draws", type=float, default=220, help="edges a vertex, with repeats")
    parser.add_argument("--features", type=int, default=4)
    parser.add_argument("--import-memory", default="7GB")
    parser.add_argument("--mixing", type=float, default=0.03)
    add_job_options(parser)
    settings = [("training", "precision", "int8"), ("cluster", "memory", "7GB")]
    settings += [("plan", "use_all_nodes", True), ("plan", "replan", False)]
    parser.set_defaults(layers=48, width=16, epochs=2, set=settings)
    options = parser.parse_args()

    options.folder.mkdir(parents=True, exist_ok=True)
    if options.only != "train":
        generate(options)
    if options.only != "generate":
        (serve if options.position else submit)(options)


if __name__ == "__main__":
    main()
