"""The partners that are listed are all those that are neither a pair nor an edge already."""

import numpy as np
import pytest

import stratum
from harness import grid

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

COUNT = 30
RANDOM = np.random.default_rng(0)
EDGES, PAIRS = RANDOM.integers(COUNT, size=(2, 2, 120))
TYPES = np.arange(120) % 2
TRAINING = stratum.Training(epochs=1)


def left_out(lab, dataset, questions, candidates, **options):
    """For each question, the candidates that are not listed, but for the vertex itself."""
    job = stratum.Job(dataset, lab.fresh("run"), stratum.GCN(1, 8), training=TRAINING, **options)
    links = job.train(progress=False).partners(questions, top=1000)
    asked = {(own, *kind, other) for own, *kind in questions for other in candidates}
    listed = {(it.source, *[it.type] * bool(it.type), it.target) for it in links}
    return {it for it in asked - listed if it[0] != it[-1]}


def links(ends, *kind, names=("{}", "{}")):
    return {(names[0].format(a), *kind, names[1].format(b)) for a, b in ends.T} - {
        (names[0].format(it), *kind, names[0].format(it)) for it in range(COUNT)
    }


NUMBERS = [str(it) for it in range(COUNT)]


@pytest.mark.parametrize("decoder", ["dot", "distmult_reciprocal"])
@pytest.mark.parametrize("undirected", [False, True])
def test_any_edge_counts_for_pairs_without_types(lab, undirected, decoder):
    graph = {"edge_index": EDGES, "edge_type": TYPES, "train_edge_index": PAIRS}
    dataset = stratum.Dataset.from_arrays(
        lab.fresh("d"), num_nodes=COUNT, **graph, undirected=undirected
    )
    known = [EDGES, PAIRS, *[EDGES[::-1]] * undirected]
    known += [EDGES[::-1], PAIRS[::-1]] * (decoder == "dot")
    found = left_out(lab, dataset, [(it,) for it in NUMBERS], NUMBERS, decoder=decoder)
    assert found == links(np.hstack(known))


@pytest.mark.parametrize("names", [("0", "1"), ("binds", "blocks")])
def test_an_edge_counts_for_its_own_type(lab, names):
    """Import numbers the named types of the two tables the other way round."""
    kinds = np.array(names)
    for name, ends, types in [("edges", EDGES, kinds[TYPES]), ("pairs", PAIRS, kinds[1 - TYPES])]:
        rows = (f"{a},{b},{kind},train\n" for a, b, kind in zip(*ends, types, strict=True))
        (lab.folder / f"{name}.csv").write_text("source,target,type,split\n" + "".join(rows))
    edges, pairs = lab.folder / "edges.csv", lab.folder / "pairs.csv"
    dataset = stratum.Dataset.from_tables(
        None, edges, lab.fresh("d"), pairs=pairs, type_column="type"
    )
    wanted = set()
    for at, name in enumerate(names):
        ends = np.hstack([EDGES[:, at == TYPES], PAIRS[:, at != TYPES]])
        wanted |= links(np.hstack([ends, ends[::-1]]), name)
    assert left_out(lab, dataset, [(a, b) for a in NUMBERS for b in names], NUMBERS) == wanted


@pytest.mark.parametrize("decoder", ["distmult", "distmult_reciprocal"])
def test_an_edge_between_two_kinds_counts_under_its_reverses_name(lab, decoder):
    torch = pytest.importorskip("torch")
    data = pytest.importorskip("torch_geometric.data").HeteroData()
    data["drug"].num_nodes = data["gene"].num_nodes = COUNT
    data["gene", "rev_binds", "drug"].edge_index = torch.tensor(EDGES[:, :60])
    data["drug", "near", "gene"].edge_index = torch.tensor(EDGES[:, 60:])
    data["drug", "binds", "gene"].train_edge_index = torch.tensor(PAIRS)
    data["drug", "like", "drug"].train_edge_index = torch.tensor(PAIRS)
    dataset, kind = stratum.Dataset.from_pyg(data, lab.fresh("d")), "drug__binds__gene"
    asked, genes = [(f"drug:{it}", kind) for it in NUMBERS], [f"gene:{it}" for it in NUMBERS]
    wanted = links(np.hstack([EDGES[::-1, :60], PAIRS]), kind, names=("drug:{}", "gene:{}"))
    assert left_out(lab, dataset, asked, genes, decoder=decoder) == wanted


def test_an_edge_does_not_count_against_an_answers_rank(lab):
    """Each vertex has an edge to all others but its partner, so only itself can come first."""
    pairs, ends = np.arange(COUNT).reshape(-1, 2).T, np.indices((COUNT, COUNT)).reshape(2, -1)
    graph = {
        "edge_index": ends[:, ends[0] // 2 != ends[1] // 2],
        "x": RANDOM.normal(size=(COUNT, 8)),
    }
    splits = {"train_edge_index": pairs[:, :5], "val_edge_index": pairs[:, 5:]}
    dataset = stratum.Dataset.from_arrays(lab.fresh("d"), **graph, **splits)
    training = stratum.Training(epochs=1, eval_every=1)
    run = stratum.Job(dataset, lab.fresh("run"), stratum.GCN(1, 8), training=training).train()
    assert run.history[-1].val_scores["mrr"] >= 0.5


@pytest.mark.parametrize("sampled", [None, 20])
def test_so_it_is_on_any_plan_and_only_for_its_own_type_by_name(lab, sampled):
    """The scores are those of a dataset that lists the edges as pairs too."""
    random, names = np.random.default_rng(1), np.array(["binds", "blocks", "near"])
    ends = random.permutation(np.unique(random.integers(600, size=(30_000, 2)), axis=0))
    kinds = names[np.arange(len(ends)) % 3]
    rows = np.array([f"{a},{b},{kind}" for (a, b), kind in zip(ends, kinds, strict=True)])
    edges, (train, val) = rows[600:], np.split(rows[:600][kinds[:600] != "near"][::-1], 2)
    (lab.folder / "ids.csv").write_text("id\n" + "".join(f"{it}\n" for it in range(600)))
    (lab.folder / "edges.csv").write_text("\n".join(["source,target,type", *edges]))
    scores = []
    for listed in ([], edges[kinds[600:] != "near"]):
        lines = [f"{it},val" for it in val] + [f"{it},train" for it in (*train, *listed)]
        (pairs := lab.fresh("pairs", ".csv")).write_text(
            "\n".join(["source,target,type,split", *lines])
        )
        tables = lab.folder / "ids.csv", lab.folder / "edges.csv", lab.fresh("d")
        dataset = stratum.Dataset.from_tables(*tables, pairs=pairs, type_column="type")
        training = {"epochs": 1, "eval_every": 1} | ({"eval_negatives": sampled} if sampled else {})
        job = lab.job(dataset.path, optimizer={"lr": 0.0}, training=training, **grid(3, 1))
        saved = (lab.reference if len(listed) else lab.train)(job).events("epoch_saved")[-1]
        scores.append((saved["val_score"], saved["metric_revision"]))
    assert scores[0] == scores[1]
