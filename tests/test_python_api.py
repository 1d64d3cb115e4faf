"""The Python package, used as a researcher would use it."""

import os
import signal
import sys
from dataclasses import asdict, replace
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

import graphs
import harness
import stratum
from stratum._command import Command
from stratum.events import EventLog


@pytest.fixture
def job(lab, monkeypatch):
    """A small job with relative paths, whose processes the lab knows."""
    monkeypatch.chdir(lab.folder)
    for name, value in lab.environment.items():
        monkeypatch.setenv(name, value)
    return stratum.Job(
        stratum.Dataset.from_arrays("data/messy", **graphs.messy()),
        "runs/first",
        stratum.GCNII(3, 20, dropout=0.2),
        stratum.Adam(lr=np.float64(0.01)),
        stratum.Training(epochs=6, eval_every=2),
        cluster={"nodes": 4, "machines": 2},
        pin={"partitions": 2, "stages": 2},
    )


def hashes(run: stratum.Run) -> list[str]:
    return [epoch.weights_sha256 for epoch in run.history]


def test_callbacks_see_each_saved_epoch_once_across_a_resume(job, capsys):
    assert (job.plan().partitions, job.plan().stages) == (2, 2)
    seen = []
    job.train(on_epoch=seen.append)
    longer = replace(job, training=replace(job.training, epochs=10))
    run = longer.train(on_epoch=seen.append)
    assert seen == run.history and hashes(run) == hashes(longer.reference("alone"))
    assert "10/10" in capsys.readouterr().err
    assert run.status()["state"] == "finished"
    run.verify()


def test_an_epoch_and_a_stall_have_every_field_of_their_events(job):
    stalls: list[stratum.Stall] = []

    def kill_a_node(epoch):
        if epoch.epoch == 1:
            started = [event for event in job.open().events() if event["event"] == "node_started"]
            os.kill(started[0]["pid"], signal.SIGKILL)

    def stop(stall):
        stalls.append(stall)
        raise stratum.StopTraining

    endless = replace(job, training=stratum.Training(epochs=10**7, eval_every=1, metrics=["f1"]))
    run = endless.train(progress=False, on_epoch=kill_a_node, on_stall=stop)
    for kind, record in [("epoch_saved", run.history[0]), ("stalled", stalls[0])]:
        event = next(event for event in run.events() if event["event"] == kind)
        assert event == asdict(record) | {"event": kind, "time": event["time"]}


@pytest.mark.parametrize("raised", [stratum.StopTraining, KeyboardInterrupt])
def test_stopping_leaves_no_process_and_a_run_that_resumes(job, lab, raised):
    def stop(epoch):
        raise raised

    def until(epochs):
        return replace(job, training=stratum.Training(epochs=epochs, eval_every=0))

    try:
        until(10**7).train(progress=False, on_epoch=stop)
    except KeyboardInterrupt:
        assert raised is KeyboardInterrupt
    assert [process for process in lab.processes() if process.pid != os.getpid()] == []
    further = until(len(hashes(job.open())) + 2)
    assert hashes(further.train(progress=False)) == hashes(further.reference("alone"))


@pytest.mark.parametrize("sent", [signal.SIGINT, signal.SIGKILL])
def test_a_signal_to_pythons_whole_group_stops_the_run_cleanly(job, lab, sent):
    script = "from stratum import *\n"
    script += "Job('data/messy', 'runs/first', GCN(2, 8), training=Training(epochs=10**7)).train()"
    python, run = lab.spawn(sys.executable, "-c", script, env=harness.PACKAGE_PATH), job.open()
    python.wait_for("an epoch", lambda: run.history)
    os.killpg(python.pid, sent)
    python.finish(code=None)
    harness.wait_until("the end", lambda: all(p.pid == os.getpid() for p in lab.processes()))
    assert run.events()[-1]["event"] == "stopped"


def test_no_command_hears_an_interrupt_from_both_the_terminal_and_python(job, lab):
    with Command("generate", "graph", "--vertices=3000000", "--threads=1"):
        (command,) = [process for process in lab.processes() if process.pid != os.getpid()]
        assert os.getpgid(command.pid) != os.getpgrp()


def test_predictions_are_the_pyg_modules(job):
    import torch

    run, graph = job.train(progress=False), graphs.messy()
    inputs = torch.from_numpy(graph["x"]), torch.from_numpy(graph["edge_index"])
    with torch.no_grad():
        logits, embeddings = run.to_pyg(epoch=4)(*inputs), run.to_pyg().embed(*inputs)
    np.testing.assert_allclose(run.predict(epoch=4).values, logits, atol=1e-5)
    np.testing.assert_allclose(run.predict("e.npy", embeddings=True)[7], embeddings[7], atol=1e-5)


def test_a_run_finds_its_dataset_after_a_move_and_from_another_folder(job, monkeypatch):
    before = job.train(progress=False).predict()
    Path(job.dataset).rename("moved")
    run = replace(job, dataset="moved").open()
    monkeypatch.chdir("runs")
    np.testing.assert_array_equal(run.predict()[7], before.values[7])


def test_the_pyg_module_is_the_runs_and_prepares_the_graph_as_import_did(job):
    import torch

    graph = graphs.weighted_loops()
    stratum.Dataset.from_arrays(job.dataset, **graph, normalize_features=True, undirected=True)
    trained = replace(job, model=stratum.GCNII(3, 20, alpha=0.5, theta=1.5)).train(progress=False)
    expected = trained.predict().values
    stratum.Dataset.from_arrays(job.dataset, **graphs.messy())
    x, edges, weights = (torch.from_numpy(graph[key]) for key in ("x", "edge_index", "edge_weight"))
    module = job.open().to_pyg()
    with torch.no_grad():
        for module_ in (module, job.open().to_pyg(module)):
            np.testing.assert_allclose(module_(x, edges, weights), expected, atol=1e-5)
    with pytest.raises(stratum.BadInputError, match="edge_weight"):
        module(x, edges)


def test_predictions_keep_their_ids_when_the_dataset_is_imported_again(job):
    def imported(ids):
        rows = (f"{name},{ord(name)},{ord(name) % 2},train\n" for name in ids)
        Path("vertices.csv").write_text("id,mass,label,split\n" + "".join(rows))
        Path("edges.csv").write_text("source,target\na,b\nb,c\n")
        return stratum.Dataset.from_tables("vertices.csv", "edges.csv", job.dataset)

    dataset = imported("abcd")
    run = job.train(progress=False)
    predictions = run.predict()
    imported("dcba")
    np.testing.assert_array_equal(predictions["a"], predictions.values[0])
    assert list(dataset.ids()) == list("abcd")
    with pytest.raises(stratum.BadInputError):
        run.predict()


def test_python_tells_what_import_decided_and_what_goes_unused(job, capsys, monkeypatch):
    import torch
    from torch_geometric.data import Data

    data = Data(**{name: torch.from_numpy(array) for name, array in graphs.weighted().items()})
    data.y, data.edge_time = data.y.float(), data.edge_weight[:, None]
    with pytest.warns(UserWarning) as told:
        dataset = stratum.Dataset.from_pyg(data, job.dataset)
    assert "ignores edge_time" in str(told[0].message) and "regression" in str(told[1].message)
    assert {warning.filename for warning in told} == {__file__}
    assert dataset.task == "regression" and "1 regression targets" in capsys.readouterr().err

    with pytest.warns(stratum.StratumWarning, match="treats them all alike"):
        job.train(progress=False)
    from torch_geometric.nn import RGCNConv

    # Otherwise torch itself raises at the types that the layer does not follow.
    monkeypatch.setattr("torch_geometric.backend.use_segment_matmul", False)
    with pytest.warns(stratum.StratumWarning) as told:
        replace(job, model=RGCNConv(graphs.FEATURES, 1, num_relations=1)).plan()
    assert "has `edge_weight`" in str(told[0].message) and "2 of the" in str(told[1].message)


def test_a_masked_array_is_refused_unless_it_hides_nothing(job):
    graph = graphs.messy()
    with pytest.raises(stratum.BadInputError, match="x has masked entries"):
        stratum.Dataset.from_arrays("bad", **graph | {"x": np.ma.masked_less(graph["x"], 0.5)})
    stratum.Dataset.from_arrays("good", **graph | {"x": np.ma.masked_invalid(graph["x"])})


def test_each_kind_of_failure_has_its_class(job):
    with pytest.raises(stratum.BadInputError, match="edge_index"):
        stratum.Dataset.from_arrays("bad", **graphs.messy() | {"edge_index": [[0], [400]]})
    with pytest.raises(stratum.BadInputError, match="memroy"):
        replace(job, cluster={"memroy": "2GB"}).plan()
    with pytest.raises(stratum.PlanRefusedError):
        replace(job, cluster={"nodes": 4, "machines": 2, "memory": "20MB"}).train(progress=False)
    with pytest.raises(stratum.DivergedError, match="epoch 2"):
        replace(job, optimizer=stratum.SGD(lr=1e30)).train(progress=False)

    features = max(job.dataset.path.iterdir(), key=lambda path: path.stat().st_size)
    features.write_bytes(bytes(features.stat().st_size))
    with pytest.raises(stratum.CorruptError):
        job.reference("alone")


def test_weights_too_big_for_the_cluster_are_refused_before_they_are_made(job, lab):
    huge = replace(job, model=stratum.GCNII(48, 16384)).save("huge.toml")
    capped = lab.spawn("sh", "-c", 'ulimit -v 8000000 && exec "$0" train "$1"', lab.binary, huge)
    capped.finish(code=3)


def first_loss(job: stratum.Job, dataset: stratum.Dataset) -> float:
    return replace(job, dataset=dataset).reference(f"{dataset.path}-run").history[0].loss


def test_every_source_gives_the_same_graph(job):
    import torch
    from torch_geometric.data import Data

    graph = graphs.messy()
    data = Data(**{name: torch.from_numpy(array) for name, array in graph.items()})

    names = np.array([f"P{vertex:05}é" for vertex in range(400)])
    split = np.select([graph["train_mask"], graph["val_mask"]], ["train", "val"], "test")
    vertices = {"accession": names, "x": list(graph["x"]), "label": graph["y"], "split": split}
    pyarrow.parquet.write_table(pyarrow.table(vertices), "vertices.parquet")
    pairs = (f"{source},{target}\n" for source, target in names[graph["edge_index"].T])
    Path("edges.csv").write_text("source,target\n" + "".join(pairs))

    datasets = [
        stratum.Dataset.from_pyg(data, "from-pyg"),
        stratum.Dataset.from_ogb(graphs.write_ogb(graph, Path("ogb")), "from-ogb"),
        stratum.Dataset.from_tables("vertices.parquet", "edges.csv", "t", id_column="accession"),
    ]
    assert {first_loss(job, dataset) for dataset in datasets} == {first_loss(job, job.dataset)}
    assert list(datasets[-1].ids()) == list(names)


def test_torch_is_optional(lab):
    check = "import sys, stratum; sys.exit('torch' in sys.modules)"
    lab.run(sys.executable, "-c", check, env=harness.PACKAGE_PATH)


def test_a_half_written_event_waits_for_its_end(tmp_path):
    log, file = EventLog(tmp_path), tmp_path / "events.jsonl"
    assert list(log.new_events()) == []
    file.write_text('{"epoch": 1}\n{"epo')
    assert list(log.new_events()) == [{"epoch": 1}]
    file.write_text('{"epoch": 1}\n{"epoch": 2}\n')
    assert list(log.new_events()) == [{"epoch": 2}]
