"""Learned embeddings, which are split with the graph and saved by each partition."""

import hashlib
import json

import numpy as np
from safetensors.numpy import load_file

import graphs
from faults import Underway
from harness import Lab, grid, peaks_until_done
from sites import Site

LEARNED = {"embeddings": "learned"}


def process_bytes(lab: Lab) -> int:
    """What a node needs for the program itself, which depends on how that was built."""
    shape = "--vertices=1000", "--edges=1000"
    plan = json.loads(lab.stratum("plan", lab.job("nowhere"), *shape, "--json").stdout)
    return next(item["bytes"] for item in plan["memory"] if item["name"] == "process")


def test_a_table_that_fits_no_node_is_trained_resumed_exported_and_verified(lab):
    # Each of 16 nodes needs the program, 50 MB, and 200 of the 500 bytes a vertex in its cap.
    vertices, width = (process_bytes(lab) + 55_000_000) // 300, 128
    cap = 500 * vertices
    assert 4 * vertices * width > cap
    ring = np.stack([np.arange(vertices), np.arange(1, vertices + 1) % vertices])
    shuffled = np.random.default_rng(0).permutation(vertices)[ring]
    arrays = {"num_nodes": np.array(vertices), "edge_index": shuffled}
    job = lab.job(
        lab.dataset(arrays | {"train_edge_index": shuffled[:, ::20]}),
        model={"kind": "gcn", "num_layers": 1, "hidden_channels": width, "dropout": 0.0},
        optimizer={"kind": "sgd", "lr": 10.0, "momentum": 0.9},
        training={"epochs": 1, "eval_every": 0, "keep_epochs": 1, "negatives": 16},
        **grid(16, 1, {"threads": 1}, memory=f"{cap}B"),
    )
    commands = [peaks_until_done(lab, lab.start("train", job))]
    job.update(training={"epochs": 2}, cluster={"nodes": 17}, plan={"partitions": 17})
    for command in (
        ["train", job],
        ["verify", job.run],
        ["export", job.run, "weights.safetensors"],
        ["predict", job.run, "z.npy", "--embeddings"],
    ):
        commands.append(peaks_until_done(lab, lab.start(*command)))
    assert max(peak for peaks in commands for peak in peaks.values()) < cap, commands

    assert [it[:3] for it in job.run.history()] == [it[:3] for it in lab.reference(job).history()]
    weights = load_file(lab.folder / "weights.safetensors")
    assert weights["embedding.weight"].shape == (vertices, width)
    exported = hashlib.sha256(b"".join(weights[name].tobytes() for name in sorted(weights)))
    assert exported.hexdigest() == job.run.history()[-1][1]

    job.update(cluster={"nodes": 4}, plan={"partitions": 4})
    assert "learned embeddings" in lab.stratum("plan", job, code=3).stderr
    for large in [*lab.folder.glob("**/*.safetensors"), lab.folder / "z.npy"]:
        large.unlink()


def test_rows_survive_the_loss_of_their_node_and_a_move_to_another_grid(lab):
    job = lab.job(
        lab.dataset(graphs.messy()),
        model=LEARNED,
        optimizer={"clip_grad_norm": 0.1},
        training={"staleness": 1},
        **grid(3, 2, {"hub_degree": 20}, machines=3),
    )
    underway = Underway(lab, job)
    underway.save_more()
    assert underway.stall_after(underway.pids(node=2))
    assert underway.stall_after(underway.pids(machine="m2"))
    underway.interrupt()
    job.update(**grid(4, 1, machines=3))
    underway.conclude()


def test_rows_outlive_their_machine_and_its_disk_when_the_run_shrinks(lab):
    site = Site(lab, LEARNED)
    before = len(site.run.events())
    site.destroy("c")
    site.underway.await_recovery(before)
    assert site.run.events("replanned")
    site.underway.conclude()


def test_a_table_is_not_added_up_and_each_row_is_saved_once(lab):
    dataset, plans = lab.dataset(graphs.messy()), []
    for model in ({}, LEARNED):
        job = lab.job(dataset, model=model, **grid(3, 1, {"hub_degree": 20}))
        plans.append(json.loads(lab.stratum("plan", job, "--json").stdout))
    run = lab.train(job)
    for event in run.events("epoch_saved"):
        assert event["bytes_between_nodes"] <= plans[1]["bytes_between_nodes"]
        assert event["peak_node_bytes"] <= plans[1]["peak_node_bytes"]
    assert plans[1]["bytes_between_nodes"] < 1.1 * plans[0]["bytes_between_nodes"]
    shards = [load_file(it) for it in run.folder.glob("machines/m0/**/000006/*.safetensors")]
    ids = np.concatenate([shard["__ids__"] for shard in shards])
    assert len(shards) == 3
    assert sorted(ids) == list(range(len(graphs.messy()["x"])))
    lab.stratum("verify", run, "--recompute", 6)
