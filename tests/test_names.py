"""A dataset's names, columns and preparation travel with it, and a new graph must agree."""

import json
import shutil
import warnings

import numpy as np
import pytest

import graphs
import stratum
from test_supply import bucket  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

COUNT = 40
RANDOM = np.random.default_rng(0)
X, ENDS = RANDOM.normal(size=(COUNT, 3)).astype("f4"), RANDOM.integers(COUNT, size=(2, 200))


def table(lab, header, rows):
    path = lab.fresh("table", ".csv")
    path.write_text("".join(",".join(map(str, row)) + "\n" for row in [header, *rows]))
    return path


def labelled(lab, order=range(COUNT), columns="abc", **options):
    rows = [(f"v{at}", *X[at], ["no", "yes"][at % 2], "train") for at in order]
    vertices = table(lab, ["id", *columns, "label", "split"], rows)
    ends = [(f"v{a}", f"v{b}", a, b) for a, b in ENDS.T]
    edges = table(lab, ["source", "target", "p", "q"], ends)
    return stratum.Dataset.from_tables(vertices, edges, lab.fresh("dataset"), **options)


def paired(lab, ids):
    ends = [(ids[a], ids[b]) for a, b in ENDS.T]
    pairs = table(lab, ["source", "target", "split"], [(*it, "train") for it in ends])
    tables = table(lab, ["id"], zip(ids)), table(lab, ["source", "target"], ends)
    return stratum.Dataset.from_tables(*tables, lab.fresh("dataset"), pairs=pairs)


def hetero(kinds=(3, 2), types=(2, 1)):
    torch = pytest.importorskip("torch")
    data = pytest.importorskip("torch_geometric.data").HeteroData()
    for kind, width in zip(("drug", "gene"), kinds, strict=True):
        data[kind].x = torch.tensor(X[:, :width])
    data["gene"].y, data["gene"].train_mask = torch.arange(COUNT) % 2, torch.ones(COUNT).bool()
    for source, width in zip(("drug", "gene"), types, strict=True):
        edges = data[source, "to", "gene"]
        edges.edge_index, edges.edge_attr = torch.tensor(ENDS), torch.tensor(X[ENDS[0], :width])
    return data


def trained(lab, dataset, model=None, **options):
    training = stratum.Training(epochs=2)
    job = stratum.Job(
        dataset, lab.fresh("run"), model or stratum.SAGE(1, 8), training=training, **options
    )
    return job.train(progress=False)


def as_it_was_before_names_were_listed(dataset):
    meta = json.loads((dataset / "meta.json").read_text())
    del meta["lists_names"], meta["needs_seal"]
    (dataset / "meta.json").write_text(json.dumps(meta))
    (dataset / "columns.json").unlink()
    (dataset / "names.json").unlink()


@pytest.mark.parametrize("is_old", [False, True])
def test_a_bucket_answers_by_the_users_ids(lab, bucket, is_old):  # noqa: F811
    dataset = paired(lab, range(1, COUNT + 1)).path
    if is_old:
        as_it_was_before_names_were_listed(dataset)
    shutil.copytree(dataset, bucket / "d")
    run, asked = lab.train(lab.job("s3://graphs/d")), lab.folder / "pairs.tsv"
    asked.write_text("1\t2\n17\t39\n")
    lab.stratum("predict", run, "remote", "--pairs", asked)
    lab.stratum("predict", run, "local", "--pairs", asked, "--dataset", dataset)
    assert (lab.folder / "remote").read_text() == (lab.folder / "local").read_text()


def test_a_run_from_a_bucket_keeps_that_datasets_columns_and_preparation(lab, bucket):  # noqa: F811
    first, second = labelled(lab, columns="xyz"), labelled(lab)
    assert first.fingerprint == second.fingerprint
    shutil.copytree(first, bucket / "d")
    lab.stratum("plan", job := lab.job("s3://graphs/d"))
    shutil.copytree(second, bucket / "d", dirs_exist_ok=True)
    refusal = lab.stratum("predict", lab.train(job), "out.npy", "--new-graph", first, code=2)
    assert "a, b, c" in refusal.stderr

    edges = np.array([np.arange(399), np.arange(1, 400)])
    for given, options in ((np.hstack([edges, edges[::-1]]), []), (edges, ["--undirected"])):
        source = lab.source(graphs.directed() | {"edge_index": given})
        lab.stratum("import", source, bucket / "e", *options)
        run = lab.reference(lab.job("s3://graphs/e"))
        assert ("preparation" in json.loads((run.folder / "dataset.json").read_text())) == bool(
            options
        )


def test_names_that_are_lost_or_changed_are_never_taken_for_none(lab, bucket):  # noqa: F811
    dataset = paired(lab, range(1, COUNT + 1))
    run, ids = trained(lab, dataset), dataset.path / "ids.txt"
    for damage in (lambda: ids.write_text("2\n1\n"), ids.unlink):
        damage()
        for use in (lambda: run.score_pairs([(1, 2)]), stratum.Dataset(dataset).ids):
            with pytest.raises(stratum.BadInputError, match=r"ids\.txt"):
                use()
    job = lab.job(dataset.path)
    assert "ids.txt" in lab.stratum("train", job, code=2).stderr and not job.run.folder.exists()
    shutil.copytree(dataset, bucket / "d")
    assert "ids.txt" in lab.stratum("plan", lab.job("s3://graphs/d"), code=2).stderr


def test_a_hetero_datas_names_appear_with_it(lab):
    data = hetero()
    data["gene"].val_mask = data["gene"].train_mask
    with warnings.catch_warnings(), pytest.raises(stratum.StratumWarning, match="overlap"):
        warnings.simplefilter("error", stratum.StratumWarning)
        stratum.Dataset.from_pyg(data, path := lab.fresh("dataset"))
    dataset = stratum.Dataset(path)
    assert (dataset.ids()[0], dataset.node_types()) == ("drug:0", ["drug", "gene"])


def test_a_hetero_data_may_hold_bfloat16(lab):
    data = hetero()
    data["drug"].x = data["drug"].x.bfloat16()
    assert stratum.Dataset.from_pyg(data, lab.fresh("dataset")).num_features == 5


def test_what_a_hetero_data_has_beside_its_graph_is_told_of(lab):
    data = hetero()
    data.embedding = data["gene", "near", "drug"].edge_attr = data["gene"].x
    with pytest.warns(
        stratum.StratumWarning, match="ignores embedding, gene__near__drug.edge_attr"
    ):
        stratum.Dataset.from_pyg(data, lab.fresh("dataset"))


def test_a_new_graphs_logits_have_the_runs_classes(lab):
    run, other = trained(lab, labelled(lab)), labelled(lab, range(COUNT)[::-1])
    with pytest.warns(stratum.StratumWarning, match="the run's: no, yes"):
        logits = run.predict(new_graph=other)
    assert (logits.dataset.classes(), other.classes()) == (["no", "yes"], ["yes", "no"])


def test_random_embeddings_need_known_vertices_in_their_rows(lab):
    run = trained(lab, dataset := labelled(lab), stratum.SAGE(1, 8, embeddings="random"))
    with pytest.raises(stratum.BadInputError, match="another row"):
        run.predict(new_graph=labelled(lab, range(COUNT)[::-1]))
    vertices = table(lab, ["id", *"abc"], [(f"w{at}", *X[at]) for at in range(COUNT)])
    edges = table(lab, ["source", "target"], [("w0", "w1")])
    run.predict(
        new_graph=(others := stratum.Dataset.from_tables(vertices, edges, lab.fresh("new")))
    )
    shutil.rmtree(dataset)
    with pytest.raises(stratum.BadInputError, match="not there to compare"):
        run.predict(new_graph=others)


def test_a_new_graph_needs_each_feature_in_its_place(lab):
    def imported(**widths):
        return stratum.Dataset.from_pyg(hetero(**widths), lab.fresh("dataset"))

    def gine(features, edge_dim):
        import torch
        from torch_geometric.nn import GINEConv

        return GINEConv(torch.nn.Linear(features, 2), edge_dim=edge_dim)

    run = trained(lab, imported(), gine(5, 3))
    assert np.array_equal(run.predict(new_graph=imported()).values, run.predict().values)
    for widths in ({"kinds": (2, 3)}, {"types": (1, 2)}):
        with pytest.raises(stratum.BadInputError, match="the run's features"):
            run.predict(new_graph=imported(**widths))
    run = trained(lab, labelled(lab, edge_feature_column=["p", "q"]), gine(3, 2))
    with pytest.raises(stratum.BadInputError, match="in that order: p, q"):
        run.predict(new_graph=labelled(lab, edge_feature_column=["q", "p"]))


def test_pairs_in_a_new_graph_change_no_embedding(lab):
    run = trained(lab, labelled(lab))
    other = stratum.Dataset.from_arrays(
        lab.fresh("new"), x=X, edge_index=ENDS, train_edge_index=ENDS
    )
    found, expected = (run.predict(embeddings=True, new_graph=it).values for it in (other, None))
    np.testing.assert_allclose(found, expected, atol=1e-5)


def test_a_type_that_no_training_pair_has_is_not_scored(lab):
    arrays = {"x": X, "edge_index": ENDS, "train_edge_index": ENDS}
    source = lab.source(arrays | {"train_edge_type": np.arange(200) % 2 * 2})
    (source / "pair_types.txt").write_text("first\nmiddle\nthird\nlast")
    dataset = stratum.Dataset.from_files(source, lab.fresh("dataset"))
    assert dataset.pair_types() == ["first", "middle", "third", "last"]
    run = trained(lab, dataset, decoder="distmult_reciprocal")
    run.score_pairs([(1, 2, "first"), (1, 2, "third")])
    for name in ("middle", "last"):
        with pytest.raises(stratum.BadInputError, match=name):
            run.score_pairs([(1, 2, name)])


def test_an_id_may_have_a_tab(lab):
    ids = [f"a\t{at}" for at in range(COUNT)]
    (link,) = trained(lab, paired(lab, ids)).partners([ids[0]], top=1)
    assert (link.source, link.type) == (ids[0], None) and link.target in ids
