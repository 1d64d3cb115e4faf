"""An OGB folder gives the graph that OGB's loader does, and PyG's data keeps all of its edges."""

import warnings

import numpy as np
import pytest
import torch
from torch_geometric import EdgeIndex
from torch_geometric.data import Data, HeteroData
from torch_geometric.transforms import ToSparseTensor
from torch_geometric.utils import to_scipy_sparse_matrix

import graphs
from stratum import BadInputError, Dataset, StratumWarning

pytestmark = pytest.mark.filterwarnings("ignore:import ignores", "ignore:Sparse C")

RANDOM = np.random.default_rng(0)


def as_loaded(graph, add_inverse_edge):
    """Each edge is followed by its reverse, with its attributes. So is a loop."""
    if not add_inverse_edge:
        return graph
    ends = np.repeat(graph["edge_index"], 2, axis=1)
    ends[:, 1::2] = graph["edge_index"][::-1]
    rows = {it: np.repeat(graph[it], 2, axis=0) for it in ("edge_weight", "edge_attr")}
    return graph | rows | {"edge_index": ends}


def attributed(graph):
    count = graph["edge_index"].shape[1]
    assert (graph["edge_index"][0] == graph["edge_index"][1]).any()
    shapes = {"edge_weight": count, "edge_attr": (count, 3)}
    return graph | {name: RANDOM.integers(1, 9, it).astype("f4") for name, it in shapes.items()}


def write_raw(folder, graph, extra):
    (folder / "raw").mkdir(parents=True, exist_ok=True)
    tables = {"edge": graph["edge_index"].T, "node-feat": graph["x"]}
    tables |= {"edge-feat": graph["edge_attr"], "edge_weight": graph["edge_weight"]}
    for name, rows in (tables | {"num-node-list": [len(graph["x"])]} | extra).items():
        np.savetxt(folder / f"raw/{name}.csv.gz", rows, "%.9g", ",")


def node_folder(lab, name, split, extra=()):
    graph = attributed(graphs.messy())
    folder = graphs.write_ogb(graph, lab.fresh("ogb") / name)
    write_raw(folder, graph, dict.fromkeys(extra, (2020,)))
    (folder / "split/time").rename(folder / "split" / split)
    return folder, graph


def link_folder(lab, name, split, extra=()):
    graph = attributed({it: graphs.messy()[it] for it in ("x", "edge_index")})
    write_raw(folder := lab.fresh("ogb") / name, graph, dict.fromkeys(extra, (2020,)))
    (folder / "split" / split).mkdir(parents=True)
    pairs = np.unique(
        graph["edge_index"][:, graph["edge_index"][0] < graph["edge_index"][1]], axis=1
    )
    for at, (ours, theirs) in enumerate({"train": "train", "val": "valid", "test": "test"}.items()):
        graph[f"{ours}_edge_index"] = pairs[:, at::3]
        torch.save({"edge": pairs[:, at::3].T.copy()}, folder / f"split/{split}/{theirs}.pt")
    return folder, graph


@pytest.mark.parametrize(
    ("write", "name", "split", "extra", "add_inverse_edge"),
    [
        (node_folder, "ogbn_proteins", "mine", [], True),
        (node_folder, "ogbn-products", "mine", [], True),
        (node_folder, "proteins", "species", [], True),
        (node_folder, "download", "sales_ranking", [], True),
        (node_folder, "ogbn_arxiv", "time", [], False),
        (node_folder, "download", "time", ["node_year"], False),
        (link_folder, "ogbl_collab", "time", [], True),
        (link_folder, "collab", "time", ["edge_year"], True),
        (link_folder, "ppassoc", "throughput", [], True),
        (link_folder, "ddi", "target", [], True),
        (link_folder, "citation-v2", "time", ["node_year"], False),
    ],
)
def test_an_ogb_folder_gives_its_loaders_graph(lab, write, name, split, extra, add_inverse_edge):
    folder, graph = write(lab, name, split, extra)
    with warnings.catch_warnings():
        warnings.filterwarnings("error", ".*none of OGB's")
        found = Dataset.from_ogb(folder, lab.fresh("data"))
    loaded = Dataset.from_arrays(lab.fresh("data"), **as_loaded(graph, add_inverse_edge))
    assert found.meta == loaded.meta


@pytest.mark.parametrize("write", [node_folder, link_folder])
def test_an_option_settles_a_folder_that_is_not_ogbs_own(lab, write):
    folder, graph = write(lab, "mine", "mine")
    with pytest.warns(StratumWarning, match="`undirected=True` if .* else `undirected=False`"):
        assert Dataset.from_ogb(folder, lab.fresh("data")).num_edges == graph["edge_index"].shape[1]
    known = folder.with_name("ogbn_products" if write is node_folder else "ogbl_ddi")
    for place in (folder, known):
        folder = folder.rename(place)
        for undirected in (False, True):
            with warnings.catch_warnings():
                warnings.filterwarnings("error", ".*none of OGB's")
                found = Dataset.from_ogb(folder, lab.fresh("data"), undirected=undirected)
            plain = Dataset.from_arrays(lab.fresh("data"), **graph, undirected=undirected)
            assert found.meta == plain.meta


def small(is_hetero):
    """Its edges are by target and then by source, as `ToSparseTensor` leaves them."""
    data = HeteroData() if is_hetero else Data()
    targets = data["gene"] if is_hetero else data
    targets.x, targets.y = torch.ones(40, 2), torch.arange(40) % 3
    targets.train_mask = torch.arange(40) < 20
    if is_hetero:
        data["drug"].x = torch.ones(30, 3)
    edges = data["drug", "targets", "gene"] if is_hetero else data
    places = torch.tensor(np.sort(np.random.default_rng(1).choice(1200, 200, replace=False)))
    edges.edge_index = torch.stack([places % 30, places // 30])
    edges.edge_weight = torch.arange(1.0, 201.0)
    edges.edge_attr = torch.arange(400.0).reshape(200, 2)
    return data


def held_as(name, convert, keeps_order=True):
    def change(data):
        edges = (data := ToSparseTensor()(data)).edge_stores[0]
        edges[name] = convert(edges.pop("adj_t"))
        return data

    return change, keeps_order


def as_edge_index(data):
    data.edge_stores[0].edge_index = EdgeIndex(data.edge_stores[0].edge_index)
    return data


def by_scipy(adj_t):
    entries = adj_t.to_sparse_coo()
    return to_scipy_sparse_matrix(entries.indices(), entries.values(), 40).tocsr()


FORMS = {
    "CSR": (ToSparseTensor(), True),
    "COO": (ToSparseTensor(layout=torch.sparse_coo), True),
    "rows as values": (ToSparseTensor("edge_attr"), True),
    "beside edge_index": (ToSparseTensor(remove_edge_index=False), True),
    "EdgeIndex": (as_edge_index, True),
    "dense": held_as("adj_t", lambda it: it.to_dense()),
    "scipy": held_as("adj_t", by_scipy),
    "adj in CSC": held_as("adj", lambda it: it.t()),
    "adj in numpy": held_as("adj", lambda it: it.to_dense().T.numpy(), keeps_order=False),
}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("is_hetero", [False, True], ids=["Data", "HeteroData"])
def test_every_form_of_edges_gives_the_same_dataset(lab, is_hetero, form):
    (change, keeps_order), data = FORMS[form], small(is_hetero)
    if not keeps_order:
        del data.edge_stores[0].edge_attr
    plain = Dataset.from_pyg(data, lab.fresh("data"), keep_order=True)
    found = Dataset.from_pyg(change(data), lab.fresh("data"), keep_order=True)
    assert found.num_edges == 200 and found.meta == plain.meta


@pytest.mark.parametrize("is_hetero", [False, True], ids=["Data", "HeteroData"])
def test_a_matrix_whose_edges_cannot_be_told_is_refused(lab, is_hetero):
    for name, convert, words in (
        ("edge_index", lambda it: it, "call it `adj_t`"),
        ("adj", lambda it: it.to_dense()[None], "give one matrix"),
    ):
        with pytest.raises(BadInputError, match=words):
            Dataset.from_pyg(held_as(name, convert)[0](small(is_hetero)), lab.fresh("data"))


@pytest.mark.parametrize("name", ["adj_t", "adj"])
@pytest.mark.parametrize("is_hetero", [False, True], ids=["Data", "HeteroData"])
def test_a_matrix_that_is_not_coalesced_keeps_its_order_and_repeats(lab, is_hetero, name):
    edges = (data := small(is_hetero)).edge_stores[0]
    ends = edges.edge_index = edges.edge_index[:, np.random.default_rng(2).integers(200, size=200)]
    plain = Dataset.from_pyg(data, lab.fresh("data"), keep_order=True)
    del edges.edge_index
    ends = ends.flip(0) if name == "adj_t" else ends
    edges[name] = torch.sparse_coo_tensor(ends, edges.pop("edge_weight").requires_grad_())
    assert Dataset.from_pyg(data, lab.fresh("data"), keep_order=True).meta == plain.meta


@pytest.mark.parametrize(
    "in_blocks",
    [lambda it: it.to_dense().to_sparse_bsr((2, 2)), lambda it: by_scipy(it).tobsr((2, 2))],
    ids=["torch", "scipy"],
)
def test_the_zeros_that_fill_a_block_are_no_edges(lab, in_blocks):
    del (data := small(True)).edge_stores[0].edge_attr
    plain = Dataset.from_pyg(data, lab.fresh("data"))
    data = held_as("adj_t", in_blocks)[0](data)
    assert Dataset.from_pyg(data, lab.fresh("data")).meta == plain.meta


def test_no_edges_of_a_heterodata_are_turned_round_or_passed_over(lab):
    ends = small(True).edge_stores[0].edge_index % 30
    by_source = torch.sparse_coo_tensor(ends, torch.ones(200), (30, 40))
    for is_global, name, held, words in (
        (False, "adj_t", by_source, "call it `adj`"),
        (False, "adj", by_source.t(), "call it `adj_t`"),
        (False, "matrix", by_source, "call it `adj_t`"),
        (False, "edge_index", ends.T, "instead of"),
        (True, "edge_index", ends, "belongs to no type"),
        (True, "edge_index_dict", {("drug", "targets", "gene"): ends}, "belongs to no type"),
    ):
        (data := small(True)).edge_stores[0].clear()
        data.stores[0 if is_global else -1][name] = held
        with pytest.raises(BadInputError, match=words):
            Dataset.from_pyg(data, lab.fresh("data"))


def test_a_heterodata_may_have_unsigned_ids(lab):
    plain = Dataset.from_pyg(data := small(True), lab.fresh("data"))
    data.edge_stores[0].edge_index = data.edge_stores[0].edge_index.numpy().astype(np.uint64)
    assert Dataset.from_pyg(data, lab.fresh("data")).meta == plain.meta


def test_splits_in_one_file_come_first_as_in_ogbs_loader(lab):
    folder, _ = link_folder(lab, "ogbl_vessel", "spatial")
    plain, split = Dataset.from_ogb(folder, lab.fresh("data")), folder / "split/spatial"
    files = list(split.iterdir())
    parts = {it.stem: torch.load(it, weights_only=False) for it in files}
    torch.save(parts, split / "split_dict.pt")
    for file in files:
        file.unlink()
        assert Dataset.from_ogb(folder, lab.fresh("data")).meta == plain.meta
    assert "from_ogb" in lab.stratum("import", folder, "data", code=2).stderr


def test_a_knowledge_graph_can_be_kept_as_listed(lab):
    folder, graph = link_folder(lab, "ogbl_wikikg2", "time")
    for ours, theirs in {"train": "train", "val": "valid", "test": "test"}.items():
        head, tail = graph[f"{ours}_edge_index"].copy()
        graph[f"{ours}_edge_type"] = head % 2
        pairs = {"head": head, "tail": tail, "relation": head % 2}
        torch.save(pairs, folder / f"split/time/{theirs}.pt")
    del graph["edge_weight"], graph["edge_attr"]
    graph |= {"edge_index": graph["train_edge_index"], "edge_type": graph["train_edge_type"]}
    plain = Dataset.from_arrays(lab.fresh("data"), **graph)
    assert Dataset.from_ogb(folder, lab.fresh("data"), undirected=False).meta == plain.meta
    assert Dataset.from_ogb(folder, lab.fresh("data")).num_edges == 2 * plain.num_edges
