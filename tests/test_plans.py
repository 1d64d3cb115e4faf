"""Plans against real runs: memory, disk and bytes at the tightest limits that the planner accepts.

`STRATUM_RANDOM_JOBS=300 pytest tests/test_plans.py -n 4 -rP` runs more, and prints their figures.
"""

import contextlib
import json
import os
import random
import re
import subprocess
import tomllib
from pathlib import Path

import numpy as np
import psutil
import pytest
import torch
from torch import nn
from torch_geometric.nn import GATConv, GCNConv, GINEConv, SAGEConv

import graphs
import stratum
from harness import RATES, Job, Lab, grid, wait_until

RANDOM_JOBS = int(os.environ.get("STRATUM_RANDOM_JOBS", "20"))


def plan_of(lab: Lab, job: Job) -> dict | None:
    """The plan, or None if it is refused."""
    done = subprocess.run([lab.binary, "plan", job, "--json"], capture_output=True, text=True)
    assert done.returncode in (0, 3), done.stderr
    return json.loads(done.stdout) if done.returncode == 0 else None


def traced_job(lab: Lab, dataset: Path, module: nn.Module) -> Job:
    path = stratum.Job(dataset, lab.fresh("run"), module).save(lab.fresh("job", ".toml"))
    return Job(path, tomllib.loads(path.read_text()))


def random_dataset(lab: Lab, draw: random.Random) -> Path:
    if draw.random() < 0.3:
        return lab.dataset(draw.choice(list(graphs.MAKERS.values()))())
    folder, vertices = lab.fresh("dataset"), int(10 ** draw.uniform(3, 4.9))
    recipe = {
        "vertices": vertices,
        "edges": int(vertices * draw.uniform(2, 30)),
        "features": draw.choice([3, 50, 300]),
        "classes": draw.choice([2, 7, 100]),
        "mixing": draw.random(),
        "hubs": draw.randrange(4),
    }
    lab.stratum("generate", folder, *(f"--{key}={value}" for key, value in recipe.items()))
    return folder


def random_job(lab: Lab, draw: random.Random) -> Job:
    partitions, stages = draw.randint(1, 5), draw.randint(1, 3)
    pins = {
        "partitions": partitions,
        "stages": stages,
        "stash": draw.choice(["keep", "keep", "recompute", "spill"]),
        "threads": draw.randint(1, 5),
        "hub_degree": draw.choice([0, 30, 300]),
        "random_tiles": 1,
        "delta_coding": (partitions + stages) % 2 == 0,
    }
    return lab.job(
        random_dataset(lab, draw),
        model={
            "kind": draw.choice(["gcn", "sage", "gcnii"]),
            "num_layers": draw.randint(1, 10),
            "hidden_channels": draw.choice([5, 24, 100, 256]),
            "dropout": draw.choice([0.0, 0.5]),
        },
        optimizer={
            "kind": draw.choice(["sgd", "adam"]),
            "clip_grad_norm": draw.choice([None, 1.0]),
        },
        training={
            "epochs": 5,
            "batches_per_epoch": draw.choice([1, 1, 2]),
            "staleness": draw.choice([0, 0, 1, 4]),
            "eval_every": draw.choice([1, 2]),
        },
        cluster={
            "nodes": partitions * stages,
            "machines": draw.randint(2, 3),
            "memory": "8GB",
            "disk": draw.choice(["0GB", "2GB"]) if pins["stash"] != "spill" else "4GB",
            "tls": draw.random() < 0.2,
            # Stated rates make the plan the same from one command to the next.
            "core_gflops": 100,
            "disk_rate": "1GB/s",
        },
        plan={key: value for key, value in pins.items() if draw.random() < 0.6},
    )


def tighten(lab: Lab, job: Job) -> dict:
    """Lowers the cap until a byte less is refused, and then the disk to what the plan spills."""
    refused, accepted = 0, plan_of(lab, job)["peak_node_bytes"]
    while refused + 1 < accepted:
        close = accepted - refused < accepted // 50
        cap = accepted - 1 if close else (refused + accepted) // 2
        if plan := plan_of(lab, job.update(cluster={"memory": cap})):
            accepted = plan["peak_node_bytes"]
        else:
            refused = cap
    plan = plan_of(lab, job.update(cluster={"memory": accepted}))
    assert plan, "the memory that a plan needs is refused"
    plan = plan_of(lab, job.update(cluster={"disk": plan["peak_spill_bytes"]}))
    assert plan, "the disk that a plan needs is refused"
    return plan


def spilled_bytes(pid: int) -> int:
    """The size of a node's open files that have no name."""
    with contextlib.suppress(OSError):
        files = [link.stat() for link in Path(f"/proc/{pid}/fd").iterdir()]
        return sum(file.st_size for file in files if file.st_nlink == 0)
    return 0


def address_space_bytes(pid: int) -> int:
    """The most that a node has had."""
    with contextlib.suppress(OSError):
        if found := re.search(r"VmPeak:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()):
            return 1024 * int(found[1])
    return 0


def is_ours(lab: Lab, pid: int) -> bool:
    """A dead node's number is soon given to another process."""
    with contextlib.suppress(psutil.Error):
        process = psutil.Process(pid)
        return process.cmdline()[-1:] == ["node"] and str(lab.folder) in process.environ().values()
    return False


def train_watched(lab: Lab, job: Job, kill_a_node: bool) -> dict:
    """Trains, and returns the most that any node was seen to take."""
    training, most = lab.start("train", job), {spilled_bytes: 0, address_space_bytes: 0}
    killed = []

    def watch() -> bool:
        pids = [event["pid"] for event in job.run.events("node_started")]
        pids = [pid for pid in pids if is_ours(lab, pid)]
        for measure in most:
            most[measure] = max([most[measure], *map(measure, pids)])
        if kill_a_node and pids and not killed and job.run.latest_epoch() > 0:
            killed.append(pids[-1])
            with contextlib.suppress(psutil.NoSuchProcess):
                psutil.Process(pids[-1]).kill()
        return training.poll() is not None

    wait_until("the run's end", watch)
    training.finish()
    # A node that met its cap would have died, and been started again.
    starts = [event["node"] for event in job.run.events("node_started")]
    assert len(starts) <= len(set(starts)) + len(killed)
    assert killed or not job.run.events("stalled")
    return {measure.__name__: value for measure, value in most.items()}


@pytest.mark.parametrize(
    ("seed", "precision"),
    [(seed, "float32") for seed in range(RANDOM_JOBS)]
    + [(seed, it) for seed in range(RANDOM_JOBS // 3) for it in ("int8", "int16")],
)
def test_a_random_job_runs_at_the_tightest_cap_as_predicted(lab, seed, precision):
    draw = random.Random(seed)
    job = random_job(lab, draw).update(training={"precision": precision})
    plan = tighten(lab, job)
    seen = train_watched(lab, job, kill_a_node=seed % 3 == 0)
    lab.stratum("predict", job.run, lab.fresh("logits", ".npy"))
    epochs = job.run.events("epoch_saved")
    seen["peak_node_bytes"] = max(epoch["peak_node_bytes"] for epoch in epochs)
    seen["bytes_between_nodes"] = [epoch["bytes_between_nodes"] for epoch in epochs]
    print(json.dumps({"seed": seed, "seen": seen, "plan": plan, "job": job.tables}))

    assert seen["peak_node_bytes"] <= plan["peak_node_bytes"]
    assert seen["address_space_bytes"] <= plan["peak_node_bytes"]
    assert seen["spilled_bytes"] <= plan["peak_spill_bytes"]
    if job.tables["training"]["staleness"] == 0:
        assert max(seen["bytes_between_nodes"]) <= plan["bytes_between_nodes"]


def test_umpires_on_many_links_keep_the_bits_and_the_bounds_through_a_crash(lab):
    dataset = lab.fresh("dataset")
    lab.stratum("generate", dataset, "--vertices=8000", "--edges=80000", "--features=8")
    cluster = {"nodes": 25, "machines": 3, "memory": "1GB", "link_rate": "100MB/s"}
    job = lab.job(
        dataset,
        model={"kind": "gcnii", "num_layers": 3, "hidden_channels": 40, "dropout": 0.0},
        training={"epochs": 5, "eval_every": 2},
        cluster=cluster | RATES,
        plan={"partitions": 25, "stages": 1, "delta_coding": False, "replan": False},
    )
    plan = plan_of(lab, job)
    assert "wider windows" in [item["name"] for item in plan["memory"]]
    seen = train_watched(lab, job, kill_a_node=True)
    epochs = job.run.events("epoch_saved")
    assert seen["address_space_bytes"] <= plan["peak_node_bytes"]
    assert max(epoch["bytes_between_nodes"] for epoch in epochs) <= plan["bytes_between_nodes"]
    assert job.run.history() == lab.reference(job).history()


class OnEdges(nn.Module):
    """Its messages read their edges' features."""

    def __init__(self, draw: random.Random, edge_features: int):
        super().__init__()
        width = draw.choice([8, 48])
        self.encoder, self.head = nn.Linear(4, width), nn.Linear(width, 3)
        self.convs = nn.ModuleList(
            GINEConv(nn.Linear(width, width), edge_dim=edge_features)
            for _ in range(draw.randint(1, 2))
        )

    def forward(self, x, edge_index, edge_attr):
        x = self.encoder(x)
        for conv in self.convs:
            x = conv(x, edge_index, edge_attr).tanh()
        return self.head(x)


class Deep(nn.Module):
    """Each of many layers reads waves of the features, and the embedding may be very wide."""

    def __init__(self, draw: random.Random):
        super().__init__()
        layers, self.waves = draw.choice([2, 8, 24]), draw.choice([1, 8, 40])
        kinds = [GCNConv, SAGEConv, GATConv, lambda *sizes: SAGEConv(*sizes, aggr="max")]
        self.convs = nn.ModuleList(draw.choice(kinds)(8, 8) for _ in range(layers))
        self.skips = nn.ModuleList(nn.Linear(4 * self.waves, 8) for _ in range(layers))
        self.norm = draw.choice([nn.LayerNorm, nn.BatchNorm1d])(8)
        self.up = nn.Linear(8, draw.choice([16, 700, 3000]))
        self.head = nn.Linear(self.up.out_features, 3)

    def forward(self, x, edge_index):
        waves, h = torch.cat([(x * (k + 1)).sin() for k in range(self.waves)], 1), 0
        for skip, conv in zip(self.skips, self.convs, strict=True):
            h = conv(skip(waves) + h, edge_index).tanh()
        return self.head(self.up(self.norm(h)).relu())


def unusual_job(lab: Lab, draw: random.Random, shape: str) -> Job:
    """Pairs that repeat and have many types, a hub with wide edges, or a deep traced model."""
    numbers = np.random.default_rng(draw.getrandbits(32))
    torch.manual_seed(draw.getrandbits(32))
    n = draw.choice([600, 3000, 12_000])
    edges = numbers.integers(n, size=(2, 3 * n))
    graph = {"x": numbers.normal(size=(n, 4)).astype("f4"), "edge_index": edges}
    labels = {
        "y": np.arange(n) % 3,
        "train_mask": np.arange(n) % 2 == 0,
        "val_mask": np.arange(n) % 2 == 1,
    }
    if shape == "deep":
        job = traced_job(lab, lab.dataset(graph | labels), Deep(draw))
    elif shape == "hub":
        width, spokes = (
            draw.choice([1, 40, 280]),
            numbers.integers(n, size=draw.choice([3000, 40_000])),
        )
        at_hub = np.stack([spokes, 0 * spokes][:: draw.choice([1, -1])])
        graph["edge_index"] = np.concatenate([edges, at_hub], 1)
        graph["edge_attr"] = numbers.random((3 * n + len(spokes), width), "f4")
        job = traced_job(lab, lab.dataset(graph | labels), OnEdges(draw, width))
    else:
        types, repeats = draw.choice([1, 20, 600]), draw.choice([0, 5000, 300_000])
        graph["node_type"] = np.arange(n) % draw.choice([1, 3, 20])
        for split, count in (("train", 2000 + repeats), ("val", 300)):
            pairs, kinds = numbers.integers(n, size=(2, count)), np.arange(count) % types
            pairs[0, 2000:] = pairs[0, :20] = kinds[2000:] = kinds[:20] = 0
            graph |= {f"{split}_edge_index": pairs, f"{split}_edge_type": kinds}
        model = {
            "num_layers": draw.randint(1, 3),
            "hidden_channels": draw.choice([8, 64]),
            "decoder": draw.choice(["dot", "distmult", "distmult_reciprocal"]),
            "embeddings": draw.choice([None, "learned"]),
        }
        training = {
            "negatives": draw.choice([10, 1000]),
            "eval_negatives": draw.choice([100, 20_000]),
            "metric": draw.choice(["mrr", "roc_auc"]),
        }
        job = lab.job(lab.dataset(graph), model=model, training=training)
    partitions, stages = draw.randint(1, 3), draw.randint(1, 2)
    return job.update(
        training={
            "epochs": 2,
            "staleness": draw.choice([0, 0, 2]),
            "precision": draw.choice(["float32", "float32", "int8"]),
        },
        cluster={"nodes": partitions * stages, "memory": "8GB", "disk": "2GB"} | RATES,
        plan={
            "partitions": partitions,
            "stages": stages,
            "stash": draw.choice(["keep", "recompute", "spill"]),
            "threads": draw.choice([1, 3, 12]),
            "hub_degree": draw.choice([5, 1000, 10**9]),
        },
    )


@pytest.mark.parametrize("shape", ["links", "hub", "deep"])
@pytest.mark.parametrize("seed", range(RANDOM_JOBS // 7))
def test_an_unusual_job_gives_the_references_bits_at_the_tightest_cap(lab, seed, shape):
    job = unusual_job(lab, random.Random(seed), shape)
    plan = tighten(lab, job)
    seen = train_watched(lab, job, kill_a_node=False)
    assert job.run.history() == lab.reference(job).history()
    said = lab.stratum("predict", job.run, out := lab.fresh("rows", ".npy"), "--embeddings")
    assert "memory allocation" not in said.stderr
    out.unlink()
    print(json.dumps({"seed": seed, "seen": seen, "planned": plan["peak_node_bytes"]}))
    assert seen["address_space_bytes"] <= plan["peak_node_bytes"]
    # Sockets hold at most twice what the links do.
    links = next(item["bytes"] for item in plan["memory"] if item["name"] == "links")
    resident = max(epoch["peak_node_bytes"] for epoch in job.run.events("epoch_saved"))
    assert resident + 2 * links * (plan["stages"] == 1) <= plan["peak_node_bytes"]


@pytest.mark.parametrize(
    ("optimizer", "width"),
    [({"kind": "muon", "ns_steps": 1}, 2000), ({"kind": "soap"}, 900)],
    ids=["muon", "soap"],
)
def test_an_optimizers_buffers_fit_the_tightest_cap(lab, optimizer, width):
    model = {"kind": "gcn", "num_layers": 1, "hidden_channels": width}
    job = lab.job(lab.dataset(graphs.messy()), model=model, optimizer=optimizer, **grid(2, 1))
    plan = tighten(lab, job.update(training={"epochs": 2}))
    assert train_watched(lab, job, False)["address_space_bytes"] <= plan["peak_node_bytes"]


def test_a_refusal_starts_nothing_and_its_suggestions_train(lab):
    model = {"num_layers": 12, "hidden_channels": 512}
    job = lab.job(lab.dataset(graphs.huge_hub()), model=model, training={"epochs": 1})
    job.update(cluster={"nodes": 2, "memory": "150MB", "disk": "0GB"})
    refusal = lab.stratum("train", job, code=3).stderr
    assert not job.run.events("node_started")
    suggestions = re.findall(r"^  \[(\w+)\] (\w+) = (.+)$", refusal, re.MULTILINE)
    assert {key for _, key, _ in suggestions} >= {"nodes", "memory", "hidden_channels"}
    for table, key, value in suggestions:
        changed = Job(lab.fresh("job", ".toml"), job.tables | {"run": key})
        assert lab.train(changed.update(**{table: {key: json.loads(value)}})).latest_epoch() == 1


def test_encrypted_links_count_against_the_cap(lab):
    dataset = lab.dataset(graphs.messy())
    plain, encrypted = (
        plan_of(lab, lab.job(dataset, **grid(4, 1, tls=tls))) for tls in (False, True)
    )
    assert encrypted["peak_node_bytes"] > plain["peak_node_bytes"]


def test_a_plan_can_be_had_without_data(lab):
    job = lab.job("nowhere", **grid(8, 2, machines=8, memory="64GB", link_rate="10Gbit/s"))
    plan = json.loads(lab.stratum("plan", job, "--vertices=1e8", "--edges=5e9", "--json").stdout)
    assert 0 < plan["bytes_between_nodes"] < plan["naive_bytes"]
    assert not Path(job.run).exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
@pytest.mark.parametrize("limit", ["max", "high"])
def test_a_plan_fits_what_a_container_has_left(lab, limit):
    """The cgroup's files are made up, in a mount that the command alone sees."""
    script = (
        "mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup"
        f" && echo 4000000000 > memory.{limit} && echo 3500000000 > memory.current"
        ' && echo inactive_file 500000000 > memory.stat && exec "$@"'
    )
    job = lab.job(lab.dataset(graphs.messy())).update(cluster={"machines": 2, "memory": None})
    plan = lab.run("unshare", "--mount", "sh", "-c", script, "-", lab.binary, "plan", job, "--json")
    assert 2 * max(map(int, re.findall(r'"cap_bytes": ?(\d+)', plan.stdout))) == 900_000_000
