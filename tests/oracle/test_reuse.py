"""What a trained run is good for afterwards: other graphs, and other runs."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import scipy.sparse
import torch
import torch_geometric.nn as pyg
from torch_geometric.data import HeteroData

import graphs
import stratum
from graphs import CLASSES, FEATURES

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

SHORT = stratum.Training(epochs=2, eval_every=1)


def gcn(**options):
    torch.manual_seed(0)
    return pyg.GCN(FEATURES, 8, 2, CLASSES, norm="batch_norm", **options)


@pytest.mark.parametrize("model", [gcn, lambda: stratum.SAGE(2, 8)])
def test_a_run_predicts_on_a_graph_without_labels(imported, tmp_path, model):
    job = stratum.Job(imported("messy")[1], tmp_path / "run", model(), training=SHORT)
    run, other = job.train(progress=False), graphs.directed(900, 5000)
    arrays = {name: other[name] for name in ("x", "edge_index")}
    bare = stratum.Dataset.from_arrays(tmp_path / "bare", **arrays)
    expected = run.to_pyg(epoch=1)(*map(torch.from_numpy, arrays.values())).detach()
    np.testing.assert_allclose(run.predict(new_graph=bare, epoch=1).values, expected, atol=1e-5)
    assert not list(run.path.glob(".new-graph*"))

    other_labels = stratum.Dataset.from_arrays(
        tmp_path / "nine", **other | {"y": np.arange(900) % 9}
    )
    assert run.predict(new_graph=other_labels, embeddings=True).values.shape == (900, 8)
    with pytest.raises(stratum.BadInputError, match="no labels"):
        replace(job, dataset=bare, run=tmp_path / "untrainable").plan()
    misfits = {
        "has 3 features": arrays | {"x": other["x"][:, :3]},
        "without `normalize_features=True`": arrays | {"normalize_features": True},
    }
    for reason, misfit in misfits.items():
        with pytest.raises(stratum.BadInputError, match=reason):
            run.predict(new_graph=stratum.Dataset.from_arrays(tmp_path / "misfit", **misfit))


def test_a_new_graph_must_have_its_columns_in_the_same_order(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("vertices.csv").write_text("id,label,split,mass,length\na,0,train,1,5\nb,1,train,2,7\n")
    Path("edges.csv").write_text("source,target\na,b\n")
    first, same, swapped = (
        stratum.Dataset.from_tables("vertices.csv", "edges.csv", f"d{at}", feature_column=columns)
        for at, columns in enumerate([(), ("mass", "length"), ("length", "mass")])
    )
    run = stratum.Job(first, "run", stratum.GCN(1, 8), training=SHORT).train(progress=False)
    np.testing.assert_equal(run.predict(new_graph=same).values, run.predict().values)
    with pytest.raises(stratum.BadInputError, match="in that order"):
        run.predict(new_graph=swapped)


def test_tables_without_labels_are_imported(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("vertices.csv").write_text("id,mass\na,1\nb,2\n")
    Path("edges.csv").write_text("source,target\na,b\n")
    with pytest.warns(stratum.StratumWarning, match="no labels"):
        assert list(stratum.Dataset.from_tables("vertices.csv", "edges.csv", "d").ids()) == [
            "a",
            "b",
        ]


def test_a_run_starts_from_part_of_anothers_weights(imported, tmp_path):
    first = stratum.Job(imported("messy")[1], tmp_path / "a", stratum.GCN(2, 8), training=SHORT)
    first.reference(first.run).export(file := tmp_path / "trained.safetensors")
    deeper = stratum.GCN(3, 8, initial_weights=file, initial_weights_for=["encoder", "convs.1"])
    second = replace(first, dataset=imported("regression")[1], model=deeper)
    taken, trained = second.reference(tmp_path / "b").weights(0), first.open().weights()
    drawn = replace(second, model=stratum.GCN(3, 8)).reference(tmp_path / "c").weights(0)
    for name, weights in taken.items():
        assert (
            weights == (trained if name.startswith(("encoder", "convs.1")) else drawn)[name]
        ).all()
    for parts, reason in [(["head"], "needs F32"), (["conv"], "no parameter"), (None, "lacks")]:
        with pytest.raises(stratum.BadInputError, match=reason):
            replace(second, model=replace(deeper, initial_weights_for=parts)).reference(
                tmp_path / "d"
            )


def test_a_trained_copy_is_of_the_runs_own_module_and_can_be_trained_on(tmp_path):
    options = {"undirected": True, "normalize_features": True}
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graphs.messy(), **options)
    job = stratum.Job(dataset, tmp_path / "first", gcn(), stratum.SGD(lr=0.1), SHORT)
    run = job.reference(job.run)
    with pytest.raises(stratum.BadInputError, match="another module"):
        replace(job, model=gcn(act="tanh")).open().to_pyg()
    again = replace(job, model=run.to_pyg(epoch=1)).reference(tmp_path / "second")
    assert again.history[0].weights_sha256 == run.history[1].weights_sha256


def test_sparse_and_bfloat16_features_are_taken(tmp_path):
    graph = graphs.messy()
    x = torch.from_numpy(graph["x"]).relu().bfloat16()
    forms = [
        x.float(),
        x,
        x.to_sparse(),
        x.float().to_sparse_csr(),
        scipy.sparse.csc_array(x.float()),
    ]
    datasets = [stratum.Dataset.from_arrays(tmp_path / "d", **graph | {"x": it}) for it in forms]
    assert len({dataset.fingerprint for dataset in datasets}) == 1


def test_errors_speak_of_pythons_arguments(imported, tmp_path):
    job, graph = stratum.Job(imported("messy")[1], tmp_path / "run", gcn()), graphs.messy()
    spoiled = gcn()
    spoiled.convs[0].bias.data[0] = torch.nan
    mistakes = {
        "^`training.batches_per_epoch` must be [^\n]*$": replace(
            job, training=stratum.Training(batches_per_epoch=0)
        ).plan,
        r"^pin.stages = 9": replace(job, pin={"stages": 9}).plan,
        "^`model`: convs.0.bias holds": lambda: replace(job, model=spoiled).reference(job.run),
        "^`y` has -1 .* another `task`": lambda: stratum.Dataset.from_arrays(
            tmp_path / "d", **graph | {"y": -np.ones(400, int)}
        ),
    }
    for message, mistake in mistakes.items():
        with pytest.raises(stratum.BadInputError, match=message):
            mistake()


def test_a_new_graph_gets_the_runs_random_embeddings_and_may_have_features_on_its_edges(tmp_path):
    graph = graphs.messy()
    graph["edge_attr"] = np.ones((graph["edge_index"].shape[1], 1), np.float32)
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph, undirected=True)
    model, training = stratum.SAGE(1, 8, embeddings="random"), replace(SHORT, seed=5)
    run = stratum.Job(dataset, tmp_path / "run", model, training=training).train(progress=False)
    np.testing.assert_equal(run.predict(new_graph=dataset).values, run.predict().values)


def test_a_new_graph_must_keep_the_kinds_and_the_ids_that_weights_belong_to(tmp_path):
    def imported(kinds, ids):
        """Each takes the place of the one before, so only the run knows what it was trained on."""
        data = HeteroData()
        for kind in kinds:
            data[kind].x = torch.ones(2, 3)
        data["drug"].update({"ids": ids, "y": torch.arange(2), "train_mask": torch.ones(2).bool()})
        data["drug", "binds", "gene"].edge_index = torch.tensor([[0], [1]])
        return stratum.Dataset.from_pyg(data, tmp_path / "data")

    model, first = stratum.SAGE(1, 8, embeddings="learned"), imported(["drug", "gene"], ["a", "b"])
    run = stratum.Job(first, tmp_path / "run", model, training=SHORT).train(progress=False)
    np.testing.assert_equal(run.predict(new_graph=first).values, run.predict().values)
    with pytest.raises(stratum.BadInputError, match="in that order: drug, gene"):
        run.predict(new_graph=imported(["gene", "drug"], ["a", "b"]))
    with pytest.raises(stratum.BadInputError, match="other ids"):
        run.predict(new_graph=imported(["drug", "gene"], ["b", "a"]))


def test_a_run_that_is_past_the_epochs_asked_for_says_so(imported, tmp_path):
    job = stratum.Job(imported("messy")[1], tmp_path / "run", stratum.GCN(1, 8), training=SHORT)
    job.train(progress=False)
    with pytest.warns(stratum.StratumWarning, match="stay those of epoch 2"):
        replace(job, training=replace(SHORT, epochs=1)).train(progress=False)
