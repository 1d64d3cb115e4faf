"""Link prediction from outside: import, clusters, crashes, and questions about pairs."""

import json
import warnings
from dataclasses import replace

import numpy as np
import pytest
import torch
from torch_geometric.data import HeteroData
from torch_geometric.nn import RGCNConv

import graphs
import stratum
from faults import Underway
from harness import RATES, grid

GRAPH = graphs.linked()
LEAKY = np.hstack([GRAPH["edge_index"], GRAPH["test_edge_index"][:, :7]])


@pytest.mark.parametrize(
    ("shape", "model", "training"),
    [
        ((3, 2), {"embeddings": "random"}, {"precision": "int8", "metric": "roc_auc"}),
        ((4, 1), {"decoder": "dot"}, {"batches_per_epoch": 2, "negatives": 30}),
    ],
)
def test_a_cluster_gives_the_reference_bits_within_its_plan(lab, shape, model, training):
    dataset = lab.dataset(graphs.without_features(GRAPH))
    job = lab.job(dataset, model=model, training=training, **grid(*shape, **RATES))
    plan, run = json.loads(lab.stratum("plan", job, "--json").stdout), lab.train(job)
    assert run.history() == lab.reference(job).history()
    for event in run.events("epoch_saved"):
        assert event["bytes_between_nodes"] <= plan["bytes_between_nodes"]
        assert event["peak_node_bytes"] <= plan["peak_node_bytes"]


def test_a_run_resumes_with_other_metrics_but_not_with_another_loss(lab):
    job = lab.job(lab.dataset(GRAPH), training={"epochs": 1}, **grid(2, 1))
    lab.train(job)
    original = dict(job.tables)
    for name, change in [("loss", {"metric": "roc_auc"}), ("negatives", {"negatives": 7})]:
        job.tables = dict(original)
        refusal = lab.stratum("train", job.update(training=change), code=2).stderr
        assert f"`training.{name}` was" in refusal
    job.tables = original
    run = lab.train(job.update(training={"epochs": 2, "metrics": ["hits@50"]}))
    assert set(run.events("epoch_saved")[-1]["val_scores"]) == {"mrr", "hits@50"}


def test_killing_a_node_of_the_decoder_changes_no_bit(lab):
    tables = {"model": {"embeddings": "learned"}, "training": {"negatives": 30, "staleness": 1}}
    underway = Underway(lab, lab.job(lab.dataset(GRAPH), **tables, **grid(3, 2, machines=3)))
    underway.save_more()
    assert underway.stall_after(underway.pids(node=3))
    underway.conclude()


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        (
            {"val_edge_index": graphs.with_value(GRAPH["val_edge_index"], (1, 4), 9999)},
            "out of range",
        ),
        ({"train_edge_index": -GRAPH["train_edge_index"]}, "out of range"),
        ({"test_edge_type": graphs.with_value(GRAPH["test_edge_type"], 2, 3)}, "unknown type 3"),
        ({"test_edge_type": GRAPH["test_edge_type"][1:]}, "one value for each pair"),
        ({"val_edge_type": None}, "types to all pairs or none"),
        ({"train_edge_index": None, "train_edge_type": None}, "add train_edge_index"),
        ({"node_type": GRAPH["node_type"] - 1}, "out of range"),
        ({"num_nodes": np.array(7)}, "make them agree"),
    ],
)
def test_bad_pairs_are_refused_and_nothing_is_written(lab, changes, words):
    source = lab.source({name: it for name, it in (GRAPH | changes).items() if it is not None})
    assert words in lab.stratum("import", source, "data", code=2).stderr
    assert [path.name for path in lab.folder.iterdir()] == [source.name]


def test_leaks_are_counted(lab):
    graph = {name: it for name, it in GRAPH.items() if name != "edge_type"}
    assert "leak into" not in lab.stratum("import", lab.source(graph), "data").stderr
    warning = lab.stratum("import", lab.source(graph | {"edge_index": LEAKY}), "data").stderr
    assert "7 of the" in warning
    assert "test_edge_index leak into edge_index" in warning


def test_leaks_are_found_the_other_way_round_and_among_named_types(tmp_path):
    def leaks(edges):
        data = HeteroData()
        data["drug"].num_nodes = data["gene"].num_nodes = 9
        for key, index in edges.items():
            data[key].edge_index = torch.tensor(index)
        data["drug", "binds", "gene"].train_edge_index = torch.tensor([[0], [0]])
        data["drug", "binds", "gene"].val_edge_index = torch.tensor([[1, 2], [3, 4]])
        data["gene", "binds", "gene"].train_edge_index = torch.tensor([[0], [1]])
        with warnings.catch_warnings(record=True, action="always") as told:
            stratum.Dataset.from_pyg(data, tmp_path / "data")
        return "".join(str(it.message) for it in told)

    others = {("drug", "near", "gene"): [[1, 2], [3, 4]], ("drug", "binds", "gene"): [[0], [0]]}
    assert leaks(others) == ""
    told = leaks(others | {("drug", "binds", "gene"): [[1], [3]]})
    assert "1 of the 2 pairs of val_edge_index leak into edge_index" in told
    told = leaks(others | {("gene", "rev_binds", "drug"): [[3, 4], [1, 2]]})
    assert "2 of the 2 pairs of val_edge_index are in edge_index the other way round" in told
    pairs = {"train_edge_index": [[0, 1], [1, 2]], "val_edge_index": [[1], [0]]}
    with pytest.warns(stratum.StratumWarning, match="in train_edge_index the other way round"):
        stratum.Dataset.from_arrays(tmp_path / "data", num_nodes=3, edge_index=[[1], [2]], **pairs)


def test_learned_pairs_can_be_kept_out_of_the_messages(tmp_path):
    ring = np.stack([np.arange(500), np.arange(1, 501) % 500])
    arrays = {"edge_index": np.hstack([ring, ring[::-1]]), "train_edge_index": ring}
    stratum.Dataset.from_arrays(
        tmp_path / "data", num_nodes=500, **arrays, disjoint_train_ratio=0.3
    )
    meta = json.loads((tmp_path / "data" / "meta.json").read_text())
    assert 100 < meta["train"] < 200
    assert meta["edges"] == 2 * (500 - meta["train"])


def test_options_for_the_other_task_are_refused(lab):
    labelled, linked = lab.dataset(graphs.messy()), lab.dataset(GRAPH)
    for dataset, tables in [
        (labelled, {"training": {"metric": "mrr"}}),
        (labelled, {"training": {"negatives": 5}}),
        (labelled, {"model": {"decoder": "dot"}}),
        (linked, {"training": {"metric": "accuracy"}}),
    ]:
        lab.stratum("plan", lab.job(dataset, **tables), code=2)


@pytest.mark.parametrize("decoder", ["distmult", "distmult_reciprocal"])
def test_tables_to_ranked_partners_by_the_users_ids(tmp_path, decoder):
    drugs, proteins = [f"drug {n}" for n in range(40)], [f"P{n}" for n in range(60)]
    vertices = [f"{it},protein,{n / 60}" for n, it in enumerate(proteins)]
    pairs = [(drugs[n % 40], drugs[(n * n + 1) % 39], ["rash", "nausea"][n % 2]) for n in range(70)]
    tables = {
        "vertices": ["id,kind,mass", *vertices, *(f"{it},drug," for it in drugs)],
        "edges": ["source,target,type", *(f"P{n},{drugs[n % 40]},binds" for n in range(60))],
        "pairs": ["source,target,type,split", *(",".join([*it, "train"]) for it in pairs)],
    }
    files = {name: tmp_path / f"{name}.csv" for name in tables}
    for name, lines in tables.items():
        files[name].write_text("\n".join(lines))
    options = {"type_column": "type", "kind_column": "kind"}
    dataset = stratum.Dataset.from_tables(path=tmp_path / "data", **files, **options)
    assert (dataset.node_types(), dataset.pair_types()) == (["protein", "drug"], ["rash", "nausea"])
    model = stratum.GCN(1, 8, embeddings="learned")
    training = stratum.Training(epochs=3)
    run = stratum.Job(dataset, tmp_path / "run", model, training=training, decoder=decoder).train()

    z, relations = run.predict(embeddings=True), run.weights()["decoder.weight"]
    scores = {other: z["drug 1"] * relations[1] @ z[other] for other in drugs}
    found = run.score_pairs([("drug 1", other, "nausea") for other in drugs])
    np.testing.assert_allclose(found, list(scores.values()), atol=1e-6)
    pairs = [it for it in pairs if decoder == "distmult" or it[0] == "drug 1"]
    known = {it for pair in pairs if {"drug 1", "nausea"} < set(pair) for it in pair}
    best = sorted(set(drugs) - known, key=lambda other: -scores[other])
    assert [link.target for link in run.partners([("drug 1", "nausea")], top=50)] == best
    with pytest.raises(stratum.BadInputError, match='line 1 .* unknown type "fever"'):
        run.score_pairs([("drug 1", "drug 2", "fever")])


def test_ogbs_knowledge_graph_layout_is_its_flat_arrays(lab):
    folder = lab.fresh("ogbl")
    for part in ("raw", "split/random"):
        (folder / part).mkdir(parents=True)
    np.savetxt(folder / "raw/num-node-dict.csv.gz", [["disease", "drug"], ["2", "3"]], "%s", ",")
    np.savetxt(folder / "raw/edge.csv.gz", [[0, 0]], "%d", ",")
    for name, heads in (("train", [0, 1]), ("valid", [2, 2]), ("test", [1, 0])):
        pairs = {"head": np.array(heads), "relation": np.array([0, 1]), "tail": np.array([1, 0])}
        kinds = {"head_type": ["drug"] * 2, "tail_type": ["disease"] * 2}
        torch.save(pairs | kinds, folder / f"split/random/{name}.pt")
    flat = stratum.Dataset.from_arrays(
        lab.fresh("flat"),
        num_nodes=5,
        node_type=[0, 0, 1, 1, 1],
        edge_index=[[2, 3, 1, 0], [1, 0, 2, 3]],
        edge_type=[0, 1, 2, 3],
        train_edge_index=[[2, 3], [1, 0]],
        val_edge_index=[[4, 4], [1, 0]],
        test_edge_index=[[3, 2], [1, 0]],
        **{f"{split}_edge_type": [0, 1] for split in ("train", "val", "test")},
    )
    assert stratum.Dataset.from_ogb(folder, lab.fresh("data")).fingerprint == flat.fingerprint
    assert "from_ogb" in lab.stratum("import", folder, "data", code=2).stderr


def test_a_run_is_recomputed_and_embeds_a_new_graph(lab):
    run = lab.train(lab.job(lab.dataset(GRAPH), training={"metric": "mrr"}, **grid(2, 1)))
    lab.stratum("verify", run, "--recompute", 6)
    lab.stratum("predict", run, "own.npy", "--embeddings")
    bare = lab.dataset({name: GRAPH[name] for name in ("x", "edge_index")})
    lab.stratum("predict", run, "new.npy", "--new-graph", bare)
    own, new = (np.load(lab.folder / name) for name in ("own.npy", "new.npy"))
    np.testing.assert_array_equal(own, new)


def test_a_thousand_types_cost_the_bytes_of_two_and_an_unknown_one_is_refused(tmp_path):
    graph, moved = graphs.messy(), []
    for count in (2, 1000):
        types = np.arange(graph["edge_index"].shape[1]) % count
        dataset = stratum.Dataset.from_arrays(tmp_path / f"{count}", **graph, edge_type=types)
        model = RGCNConv(graphs.FEATURES, graphs.CLASSES, 1000, num_bases=2, aggr="sum")
        job = stratum.Job(
            dataset,
            tmp_path / f"run-{count}",
            model,
            training=stratum.Training(epochs=2, eval_every=0),
            cluster={"nodes": 3, "machines": 2},
            pin={"partitions": 3, "stages": 1, "hub_degree": 30},
        )
        plan, epoch = job.plan(), job.train(progress=False).history[-1]
        assert epoch.bytes_between_nodes <= plan.bytes_between_nodes
        assert epoch.peak_node_bytes <= plan.peak_node_bytes
        moved.append(epoch.bytes_between_nodes)
    assert moved[1] < 1.1 * moved[0]
    with pytest.raises(stratum.BadInputError, match="type 999 is unknown"):
        replace(job, model=RGCNConv(graphs.FEATURES, graphs.CLASSES, 20, num_bases=2)).plan()


def test_hetero_data_is_its_flat_arrays(tmp_path):
    data = HeteroData()
    data["gene"].x, data["paper"].x = torch.ones(3, 2), torch.full((2, 1), 5.0)
    data["disease"].ids = ["flu", "gout"]
    data["paper", "names", "gene"].edge_index = torch.tensor([[0, 1], [2, 0]])
    data["gene", "causes", "disease"].edge_index = torch.tensor([[1], [1]])
    data["gene", "causes", "disease"].train_edge_index = torch.tensor([[1, 2], [1, 0]])
    dataset = stratum.Dataset.from_pyg(data, tmp_path / "hetero")
    flat = stratum.Dataset.from_arrays(
        tmp_path / "flat",
        x=np.float32([[1, 1, 0]] * 3 + [[0, 0, 5]] * 2 + [[0, 0, 0]] * 2),
        node_type=[0, 0, 0, 1, 1, 2, 2],
        edge_index=[[3, 4, 1], [2, 0, 6]],
        edge_type=[0, 0, 1],
        train_edge_index=[[1, 2], [6, 5]],
    )
    assert dataset.fingerprint == flat.fingerprint
    assert list(dataset.ids()[[0, 4, 6]]) == ["gene:0", "paper:1", "gout"]
    assert dataset.edge_types() == ["paper__names__gene", "gene__causes__disease"]
    del data["gene", "causes", "disease"].train_edge_index
    data["paper"].y, data["paper"].train_mask = torch.tensor([0, 1]), torch.tensor([True, True])
    labelled = stratum.Dataset.from_pyg(data, tmp_path / "hetero")
    assert (labelled.task, labelled.meta["train"], labelled.pair_types()) == ("classes", 2, [])
    data["gene"].val_mask = torch.ones(3, dtype=torch.bool)
    with pytest.warns(stratum.StratumWarning, match="ignores gene.val_mask"):
        stratum.Dataset.from_pyg(data, tmp_path / "hetero")
    del data["gene"].val_mask
    # Together they are as many as the edges.
    misplaced = data.clone()
    misplaced["names"].edge_weight, misplaced["causes"].edge_weight = torch.ones(1), torch.ones(2)
    with pytest.raises(stratum.BadInputError, match="for each edge"):
        stratum.Dataset.from_pyg(misplaced, tmp_path / "bad")
    assert (
        stratum.Dataset.from_pyg(data.node_type_subgraph(["paper"]), tmp_path / "bare").edge_types()
        == []
    )
    data["paper", "names", "gene"].edge_index += 1
    with pytest.raises(stratum.BadInputError, match="out of range"):
        stratum.Dataset.from_pyg(data, tmp_path / "bad")


KINDS = {
    "gene.csv": "id,length,mass\n1,3,0.5\n2,4,1.5\n3,5,2.5",
    "paper.csv": "id,year\n2,7\n1,8",
    "disease.csv": "id\nflu\ngout",
    "names.csv": "source,target,score\n2,3,0.5\n1,1,0.25",
    "causes.csv": "source,target\n2,gout",
    "new.csv": "source,target,split\n2,gout,train\n3,flu,train\n1,flu,val",
    "cites.csv": "source,target,split\n1,2,train",
}
KIND_TABLES = ["gene=gene.csv", "paper=paper.csv", "disease=disease.csv", "data"]
EDGE_TABLES = ["--edges=paper:names:gene=names.csv", "--edges=gene:causes:disease=causes.csv"]


def write_kinds(folder, **changes):
    for name, text in (KINDS | {f"{name}.csv": it for name, it in changes.items()}).items():
        (folder / name).write_text(text)


def test_a_table_for_each_kind_is_the_same_hetero_data(lab):
    write_kinds(lab.folder)
    data = HeteroData()
    data["gene"].x = torch.tensor([[3, 0.5], [4, 1.5], [5, 2.5]])
    data["paper"].x, data["disease"].num_nodes = torch.tensor([[7.0], [8.0]]), 2
    data["paper", "names", "gene"].edge_index = torch.tensor([[0, 1], [2, 0]])
    data["paper", "names", "gene"].edge_attr = torch.tensor([[0.5], [0.25]])
    causes = data["gene", "causes", "disease"]
    causes.edge_index = torch.tensor([[1], [1]])
    causes.train_edge_index = torch.tensor([[1, 2], [1, 0]])
    causes.val_edge_index = torch.tensor([[0], [0]])
    data["paper", "cites", "paper"].train_edge_index = torch.tensor([[1], [0]])
    hetero = stratum.Dataset.from_pyg(data, lab.fresh("hetero"))

    pairs = ["--pairs=gene:causes:disease=new.csv", "--pairs=paper:cites:paper=cites.csv"]
    done = lab.stratum("import", *KIND_TABLES, *EDGE_TABLES, *pairs, "--edge-feature-column=score")
    assert "warning" not in done.stderr
    dataset = stratum.Dataset(lab.folder / "data")
    assert dataset.fingerprint == hetero.fingerprint
    for names in ("node_types", "edge_types", "pair_types"):
        assert getattr(dataset, names)() == getattr(hetero, names)()
    run = stratum.Job(
        dataset, lab.fresh("run"), stratum.GCN(1, 8), training=stratum.Training(epochs=1)
    ).train(progress=False)
    found = run.partners([("gene:2", "gene__causes__disease")], top=5)
    assert [link.target for link in found] == ["disease:flu"]


def test_one_kind_of_table_may_have_the_labels(tmp_path):
    write_kinds(tmp_path, paper="id,label,split\n2,review,train\n1,trial,train")
    dataset = stratum.Dataset.from_tables(
        {kind: tmp_path / f"{kind}.csv" for kind in ("gene", "paper", "disease")},
        {("paper", "names", "gene"): tmp_path / "names.csv"},
        tmp_path / "data",
        weight_column="score",
    )
    assert (dataset.num_nodes, dataset.num_features, dataset.meta["train"]) == (7, 2, 2)
    assert (dataset.classes(), dataset.ids()[3]) == (["review", "trial"], "paper:2")


@pytest.mark.parametrize(
    ("more", "words"),
    [
        (["--edges=paper:names:disease=names.csv"], 'row 1: "3" is not an id in disease.csv'),
        (["--edges=paper:names:drug=names.csv"], 'unknown kind "drug"'),
        (["--edges=names=names.csv"], "KIND:TYPE:KIND=FILE"),
        (["--edges=names.csv"], "has no types, and other tables do"),
        (["--edge-feature-column=evidence"], 'no column "evidence"'),
        (["--feature-column=age"], 'no column "age"'),
    ],
)
def test_tables_of_kinds_that_do_not_join_are_refused(lab, more, words):
    write_kinds(lab.folder)
    assert words in lab.stratum("import", *KIND_TABLES, *EDGE_TABLES, *more, code=2).stderr
    assert {path.name for path in lab.folder.iterdir()} == set(KINDS)
