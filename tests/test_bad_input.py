"""Bad input gets exit code 2 and a message naming the place, and leaves nothing half written."""

import math
import os
import re

import numpy as np
import pytest

import graphs
from graphs import with_value
from harness import grid


def complaint(lab, *arguments) -> str:
    """What a command says as it refuses its input and writes nothing."""
    before = set(lab.folder.iterdir())
    done = lab.stratum(*arguments, code=2)
    assert set(lab.folder.iterdir()) == before
    assert done.stdout == ""
    return done.stderr


@pytest.mark.parametrize(
    ("name", "spoil", "words"),
    [
        ("edge_index", lambda edges: with_value(edges, (1, 123), 400), ["123", "400"]),
        ("edge_index", lambda edges: with_value(edges, (0, 77), -1), ["77", "-1"]),
        ("edge_index", lambda edges: np.ascontiguousarray(edges.T), ["[2400, 2]", "transpose"]),
        ("x", lambda x: with_value(x, (321, 4), np.float32("nan")), ["321", "NaN"]),
        ("y", lambda y: y[:-1], ["399", "400"]),
        ("val_mask", lambda mask: mask[:50], ["50", "400"]),
        ("train_mask", np.zeros_like, []),
    ],
)
def test_a_spoilt_array(lab, name, spoil, words):
    graph = graphs.directed()
    source = lab.source(graph | {name: spoil(graph[name])})
    message = complaint(lab, "import", source, "dataset")
    assert all(word in message for word in [name, *words]), message


@pytest.mark.parametrize("kept_bytes", [0, 20, 5000])
def test_a_truncated_array(lab, kept_bytes):
    features = lab.source(graphs.directed()) / "x.npy"
    features.write_bytes(features.read_bytes()[:kept_bytes])
    assert "x.npy" in complaint(lab, "import", features.parent, "dataset")


def test_a_truncated_archive(lab):
    archive = lab.folder / "graph.npz"
    np.savez_compressed(archive, **graphs.directed())
    archive.write_bytes(archive.read_bytes()[:-2000])
    assert "graph.npz" in complaint(lab, "import", archive, "dataset")


@pytest.mark.parametrize(
    ("tables", "words"),
    [
        ({"model": {"hiden_channels": 8}}, ["line", "hiden_channels", "hidden_channels"]),
        ({"model": {"kind": "gcn3"}}, ["gcn3", "gcnii"]),
        ({"optimizer": {"weight_decay": {"conv": 0.1}}}, ["weight_decay", "convs"]),
        ({"training": {"class_weights": [1.0, 2.0]}}, ["class_weights", "5"]),
        ({"cluster": {"memory": "2 gigs"}}, ["memory", "2GB"]),
        ({"cluster": {"core_gflops": 1e-300}}, ["core_gflops"]),
        ({"cluster": {"core_gflops": 1e300}}, ["core_gflops"]),
        ({"cluster": {"disk_rate": 1e-300}}, ["disk_rate"]),
        ({"cluster": {"etcd": {"endpoints": ["etcd:2379"]}}}, ["endpoints", "https://"]),
        ({"cluster": {"etcd": {"endpoints": ["https://etcd"], "ca": "/nothing"}}}, ["/nothing"]),
        (grid(3, 2, nodes=4), ["nodes", "6"]),
        (grid(1, 9), ["stages"]),
        (grid(200, 1), ["partitions"]),
    ],
)
def test_a_wrong_job(lab, tables, words):
    message = complaint(lab, "train", lab.job(lab.dataset(graphs.directed()), **tables))
    assert all(word in message for word in words), message


def test_one_machine_is_refused_unless_one_copy_is_asked_for(lab):
    job = lab.job(lab.dataset(graphs.directed()), **grid(2, 1, machines=1))
    for command in ("plan", "train"):
        assert "copies = 1" in lab.stratum(command, job, code=3).stderr
    assert lab.train(job.update(cluster={"copies": 1})).latest_epoch() == 6


def test_more_copies_bring_as_many_machines_unless_those_are_given(lab):
    job = lab.job(lab.dataset(graphs.directed()), **grid(2, 1, copies=3))
    assert "raise `machines` to 3" in lab.stratum("train", job, code=3).stderr
    run = lab.train(job.update(cluster={"machines": None}))
    assert [len(saved["machines"]) for saved in run.events("epoch_saved")] == [3] * 6


def test_things_that_are_not_there(lab):
    assert "nothing.toml" in complaint(lab, "train", "nothing.toml")
    assert "stratum import" in complaint(lab, "train", lab.job("nothing"))
    assert "nothing" in complaint(lab, "import", "nothing", "dataset")
    assert "nothing" in complaint(lab, "status", "nothing")
    assert "nothing" in complaint(lab, "export", "nothing", "out.safetensors")


def test_files_and_folders_that_are_mixed_up(lab):
    run = lab.reference(job := lab.job(lab.dataset(graphs.directed())))
    assert "it is a file" in complaint(lab, "status", job)
    assert "it is a file" in complaint(lab, "reference", job, "--run", job)
    assert "it is a folder" in complaint(lab, "export", run, run)
    assert "it is a folder" in complaint(lab, "predict", run, "logits/")


def test_pipes_and_devices_that_would_be_read_for_ever(lab):
    lab.prefix = ["timeout", "60", "prlimit", "--data=2000000000"]
    for name in ("graph.npz", "table.parquet", "model.json"):
        os.mkfifo(lab.folder / name)
    assert "graph.npz" in complaint(lab, "import", "graph.npz", "dataset")
    for table in ("table.parquet", "/dev/zero"):
        assert table in complaint(lab, "import", table, "dataset", "--edges", table)
    assert "it is a device" in complaint(lab, "plan", "/dev/zero")
    job = lab.job(lab.dataset(graphs.directed()))
    lab.run("sh", "-c", 'cat "$1" | "$0" plan /dev/stdin', lab.binary, job)
    job.update(model={"kind": "custom", "graph": "model.json"})
    assert "model.json" in complaint(lab, "plan", job)


def test_a_schema_that_is_nested_without_end(lab):
    group, leaf = b"\x35\x00\x18\x01a\x15\x02\x00", b"\x15\x02\x25\x00\x18\x01b\x00"
    # In Thrift: a version, a list of 2^17 elements, no rows and no groups of rows.
    footer = b"\x15\x02\x19\xfc\x80\x80\x08" + group * (2**17 - 1) + leaf + b"\x16\x00\x19\x0c\x00"
    table = lab.fresh("table", ".parquet")
    table.write_bytes(b"PAR1" + footer + len(footer).to_bytes(4, "little") + b"PAR1")
    assert "too deeply" in complaint(lab, "import", table, "dataset", "--edges", table)


def test_counts_that_no_machine_could_hold(lab):
    assert "edges" in complaint(lab, "generate", "dataset", f"--edges={2**62}")
    assert "hubs" in complaint(lab, "generate", "dataset", f"--vertices={2**31}", f"--hubs={2**31}")


def test_a_run_folder_that_cannot_be_written(lab):
    job = lab.job(lab.dataset(graphs.directed()), run="/proc/run")  # Not even root may write there.
    assert "cannot write to /proc" in complaint(lab, "train", job)
    assert "cannot write to /proc" in complaint(lab, "reference", job, "--run", "/proc/run")


def test_a_reference_too_large_for_the_machine_is_refused(lab):
    job = lab.job(lab.dataset(graphs.directed()), model={"hidden_channels": 4_000_000})
    message = lab.stratum("reference", job, "--run", job.run, code=3).stderr
    assert re.search(r"needs at least [\d.]+ [TP]B .* has [\d.]+ .B available", message)
    assert not job.run.folder.exists()


def test_a_graph_that_cannot_be_imagined(lab):
    assert "--edges" in complaint(lab, "plan", lab.job("nowhere"), "--vertices=1e6", "--edges=-4")


def test_patience_needs_validation_vertices(lab):
    dataset = lab.dataset(graphs.directed() | {"val_mask": np.zeros(400, bool)})
    assert "val_mask" in complaint(lab, "train", lab.job(dataset, training={"patience": 3}))


def test_a_reference_never_writes_over_a_clusters_run(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.directed())))
    (run.folder / "assignment.json").unlink()  # The machines' folders must be sign enough.
    assert "a cluster's run" in complaint(lab, "reference", job, "--run", run)


def test_a_run_that_diverges_stops_and_saves_nothing_bad(lab):
    optimizer = {"kind": "sgd", "lr": 1e6}
    job = lab.job(lab.dataset(graphs.messy()), optimizer=optimizer, training={"epochs": 50})
    job.update(**grid(2, 2))
    message = lab.stratum("train", job, code=1).stderr
    assert "error (diverged)" in message and re.search("layer|encoder|convs|head", message)
    assert int(re.findall(r"epoch (\d+)", message)[-1]) > job.run.latest_epoch()
    assert all(math.isfinite(event["loss"]) for event in job.run.events("epoch_saved"))
    assert all(np.isfinite(tensor).all() for tensor in lab.export(job.run).values())
    assert not lab.processes()
