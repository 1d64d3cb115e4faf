"""The hard case: 32 stages with 8 batches in flight, under the tightest cap that the plan fits.

    .venv/bin/python benchmarks/pipeline_memory.py GRAPH [--batches 100 --check-bits]

One run has both halves of the question: it goes at full speed, and then with one stage held to a
tenth of its speed. The stand-in graph needs a host with about 80 GB. The last line is JSON.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from runs import (
    BINARY,
    Training,
    events,
    imported,
    planned,
    recorded,
    require_same_bits,
    saved_epochs,
    write_job,
)

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from throttle import throttled

PARTITIONS, STAGES, STALENESS, SLOW_STAGE = 2, 32, 7, 20


def job_for(dataset: Path, options: argparse.Namespace, cap_bytes: int) -> dict:
    epochs = options.batches + options.slow_batches
    return {
        "dataset": str(dataset),
        "model": {"num_layers": STAGES, "hidden_channels": options.width},
        "optimizer": {"lr": 0.001},
        "training": {"epochs": epochs, "staleness": STALENESS, "eval_every": 25},
        "cluster": {"nodes": PARTITIONS * STAGES, "machines": 8, "memory": f"{cap_bytes}B"},
        "plan": {
            "partitions": PARTITIONS,
            "layers_per_stage": [1] * STAGES,
            "stash": options.stash,
            "threads": options.threads,
        },
    }


def train(job: Path, fast_batches: int) -> Path:
    with Training(job) as training:
        training.wait_for("epoch_saved", fast_batches)
        pids = training.node_pids(PARTITIONS * STAGES)
        with throttled([pid for node, pid in pids.items() if node % STAGES == SLOW_STAGE]):
            training.process.wait()
    return training.run


def summary(run: Path, plan: dict, fast_batches: int) -> dict:
    epochs, nodes = saved_epochs(run), recorded(run, "nodes")
    marks = sorted({1, STALENESS + 1, *range(25, len(epochs), 25), len(epochs)})
    budgets = [stage["memory_bytes"] for stage in plan["by_stage"]]
    first, turn, last = (epochs[at]["time"] for at in (0, fast_batches - 1, -1))
    return {
        "cap_bytes": plan["cap_bytes"],
        "planned_bytes": plan["peak_node_bytes"],
        "peak_bytes_by_batch": {mark: epochs[mark - 1]["peak_node_bytes"] for mark in marks},
        "share_of_cap": epochs[-1]["peak_node_bytes"] / plan["cap_bytes"],
        "most_of_own_budget": max(node["peak_bytes"] / budgets[node["stage"]] for node in nodes),
        "all_nodes_bytes": sum(node["peak_bytes"] for node in nodes),
        "batch_seconds": (turn - first) / (fast_batches - 1),
        "slow_batch_seconds": (last - turn) / max(1, len(epochs) - fast_batches),
        "staleness_seen": max(epoch["staleness_seen"] for epoch in epochs),
        "stalls": len(events(run, "stalled")),
        "losses": [epochs[0]["loss"], epochs[-1]["loss"]],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    parser.add_argument("--width", type=int, default=32)
    parser.add_argument("--stash", default="keep", choices=["keep", "recompute", "spill"])
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--batches", type=int, default=100)
    parser.add_argument("--slow-batches", type=int, default=100)
    parser.add_argument("--check-bits", action="store_true", help="against `stratum reference`")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        dataset = imported(options.graph, folder)

        def job(cap_bytes: int) -> Path:
            return write_job(folder, "run", job_for(dataset, options, cap_bytes))

        need = planned(job(64 * 10**9))["peak_node_bytes"]
        refusal = subprocess.run([BINARY, "train", job(need * 4 // 5)], capture_output=True)
        if refusal.returncode != 3 or (folder / "run").exists():
            sys.exit("four fifths of the memory were NOT refused at planning time")
        print(refusal.stderr.decode(), flush=True)

        run = train(job(need), options.batches)
        result = summary(run, recorded(run, "plan"), options.batches)
        if options.check_bits:
            require_same_bits(run, job(need))
            print("every epoch has the reference's bits")
    print(json.dumps(result))


if __name__ == "__main__":
    main()
