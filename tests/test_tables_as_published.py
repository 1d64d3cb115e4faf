"""Made-up graphs in the layouts of public ones, which lack vertices, splits or a plain header."""

import gzip
import shutil

import numpy as np
import pytest

import stratum
from table_files import COUNT, EDGES, ROWS, VERTICES, cycled, headless, saved, tables, text_of
from test_import import imported, refused, warned
from test_tables_as_saved import content
from test_tables_in_parts import zipped

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


def made(lab, *arguments):
    lab.stratum("import", *arguments, path := lab.fresh("dataset"))
    return stratum.Dataset(path)


def complaint(lab, *arguments):
    return lab.stratum("import", *arguments, lab.fresh("dataset"), code=2).stderr


def ends(source, target):
    return [f"--source-column={source}", f"--target-column={target}"]


@pytest.fixture
def ring(lab):
    return made(lab, *tables(lab, {"id": ROWS})).fingerprint


@pytest.mark.parametrize("options", [[], ["--comment=#"]])
def test_snap_has_its_header_among_comments(lab, ring, options):
    text = "# Directed graph: a, b\n# Nodes: 30\n# FromNodeId\tToNodeId\n" + headless(EDGES, "\t")
    edges = ["--edges", saved(lab, text.replace("\n", "\r\n"), ".txt")]
    assert made(lab, *edges, *ends("FromNodeId", "ToNodeId"), *options).fingerprint == ring
    assert made(lab, *edges, "--no-header=edges", "--comment=#").fingerprint == ring
    assert "--comment" in complaint(lab, *edges, "--no-header=edges")
    assert "--no-header edges" in complaint(lab, *edges, *ends(0, 1), "--comment=#")


def test_biogrid_is_zipped_and_lacks_some_ends(lab, ring):
    names = [f"Entrez Gene Interactor {it}" for it in "AB"]
    columns = {"#BioGRID Interaction ID": ROWS} | dict(zip(names, EDGES.values(), strict=True))
    zipped(path := lab.fresh("all", ".tab3.zip"), text_of(columns, "\t") + "31\t4\t-\n")
    arguments = ["--edges", path, *ends(*names)]
    assert "--unknown-ends skip" in complaint(lab, *arguments)
    assert made(lab, *arguments, "--unknown-ends=skip").fingerprint == ring


def test_strings_links_are_split_and_none_that_is_held_out_stays_an_edge(lab):
    pairs = [(f"9606.P{a}", f"9606.P{b}") for a in ROWS for b in ROWS if a != b]
    text = "protein1 protein2 combined_score\n" + "".join(f"{a} {b} 900\n" for a, b in pairs)
    (path := lab.fresh("links", ".txt.gz")).write_bytes(gzip.compress(text.encode()))
    options = ["--edges", path, "--pairs", path.name, *ends("protein1", "protein2")]
    assert "--draw-split" in complaint(lab, *options)
    options += ["--weight-column=combined_score", "--draw-split=0.6,0.2,0.2"]
    assert "warning" not in lab.stratum("import", "dataset", *options).stderr
    meta = stratum.Dataset(lab.folder / "dataset").meta
    counts = np.array([meta[it] for it in ("train", "val", "test")])
    assert (meta["edges"], counts.sum(), meta["symmetric"]) == (counts[0], len(pairs), True)
    np.testing.assert_allclose(counts / len(pairs), [0.6, 0.2, 0.2], atol=0.07)


def test_hetionet_and_primekg_name_kinds_and_types_in_columns(lab):
    kinds, types = cycled("Gene", "Side Effect"), cycled("GiG", "Gr>G", "CcSE")
    ids = [f"{kind}::{at}" for at, kind in enumerate(kinds)]
    nodes = saved(lab, {"id": ids, "name": cycled("5' end, long"), "kind": kinds}, ".tsv")
    sif = {"source": ids, "metaedge": types, "target": [*ids[1:], ids[0]]}
    options = ["--kind-column=kind", "--type-column=metaedge", "--ignore-column=name"]
    hetionet = made(lab, nodes, "--edges", saved(lab, text_of(sif, "\t"), ".sif"), *options)
    assert (hetionet.node_types(), hetionet.edge_types()) == (kinds[:2], types[:3])
    kg = {
        "relation": types,
        "x_index": ROWS,
        "x_name": cycled('"a, b"'),
        "y_index": EDGES["target"],
    }
    options = [*ends("x_index", "y_index"), "--type-column=relation"]
    edges = ["--edges", saved(lab, kg), *options]
    assert made(lab, *edges).fingerprint == made(lab, saved(lab, {"id": ROWS}), *edges).fingerprint
    nodes = saved(lab, text_of({"node_index": ROWS, "node_type": kinds}, "\t"), ".tab")
    primekg = made(lab, nodes, *edges, "--id-column=node_index", "--kind-column=node_type")
    assert primekg.fingerprint == hetionet.fingerprint


def test_unknown_ends_are_skipped_with_all_of_their_rows(lab):
    edges = EDGES | {"type": cycled("a", "b"), "w": ROWS, "f": cycled(3, 4, 5)}
    options = ["--type-column=type", "--weight-column=w", "--edge-feature-column=f"]
    arguments = tables(lab, edges=text_of(edges).replace("\n", "\n99,1,b,7,7\n1,,c,7,7\n", 3))
    assert "--unknown-ends" in refused(lab, *arguments, *options)
    expected = content(lab, *tables(lab, edges=edges), *options)
    assert content(lab, *arguments, *options, "--unknown-ends=skip") == expected
    assert "skips 6 rows" in warned(lab, *arguments, *options, "--unknown-ends=skip")[1]


def test_unknown_ends_are_added_without_labels_or_features(lab):
    edges = text_of(EDGES) + "z,1\n2,y\ny,z\n"
    expected = content(lab, *tables(lab, text_of(VERTICES) + "z,,,0\ny,,,0\n", edges))
    assert content(lab, *tables(lab, edges=edges), "--unknown-ends=add") == expected
    two = saved(lab, "source,target\n1,1\n2,1\n")
    assert [*made(lab, f"--edges=drug:binds:gene={two}").ids()] == ["drug:1", "gene:1", "drug:2"]
    assert "are one number" in complaint(
        lab, "--edges", saved(lab, "source,target\n1,2.0\n2,1.0\n")
    )


def test_no_vertex_is_made_of_a_rounded_id_or_a_comment(lab):
    floats = {"source": np.float32([2**24 + 1]), "target": [1]}
    assert "rounded" in complaint(lab, "--edges", saved(lab, floats, ".parquet"))
    assert "rounded" in complaint(lab, "--edges", saved(lab, "source,target\n1,1.23E+11\n"))
    assert "--comment" in complaint(lab, "--edges", saved(lab, "source target\n1 2\n# end\n"))


def test_a_drawn_split_follows_the_ids_and_leaves_out_the_unlabelled(lab):
    def splits(ids, *options):
        columns = {"id": ids, "label": ["" if it % 4 == 0 else "ab"[it % 2] for it in ids]}
        dataset = made(
            lab, *tables(lab, columns), "--draw-split=.5,.3,.2", "--keep-order", *options
        )
        assert dataset.num_features == 0
        return np.fromfile(dataset.path / "vertices.bin", "<u4", 5 * len(ids))[4::5]

    drawn = splits(range(4000))
    assert not drawn[::4].any() and np.count_nonzero(drawn) == 3000
    np.testing.assert_allclose(np.bincount(drawn)[[1, 2, 4]] / 3000, [0.5, 0.3, 0.2], atol=0.03)
    assert (splits(range(4000)[::-1])[::-1] == drawn).all()
    assert (splits(range(4000), "--split-seed=1") != drawn).mean() > 0.4
    assert "has a split" in refused(lab, *tables(lab), "--draw-split=1,0,0")
    assert (
        imported(lab, *tables(lab), "--draw-split=1,0,0", "--ignore-column=split")["train"] == COUNT
    )
    assert "add up to 1" in complaint(lab, *tables(lab), "--draw-split=80,10,10")


def test_ogbn_mag_gives_what_its_heterodata_gives(lab):
    torch, pyg = pytest.importorskip("torch"), pytest.importorskip("torch_geometric.data")
    folder, data, random = lab.fresh("mag"), pyg.HeteroData(), np.random.default_rng(0)

    def write(name, rows):
        (path := folder / f"{name}.csv.gz").parent.mkdir(parents=True, exist_ok=True)
        np.savetxt(path, rows, "%s", ",")
        return rows

    counts = {"author": 7, "paper": 12, "venue": 3}
    relations = [
        ("author", "writes", "paper"),
        ("paper", "cites", "paper"),
        ("paper", "in", "venue"),
    ]
    write("raw/num-node-dict", [[*counts], [*counts.values()]])
    for kind, count in counts.items():
        data[kind].num_nodes = count
    for key in write("raw/triplet-type-list", relations):
        edges = random.integers([counts[key[0]], counts[key[2]]], size=(20, 2))
        data[key].edge_index = torch.tensor(write(f"raw/relations/{'___'.join(key)}/edge", edges).T)
    papers, rows = data["paper"], np.arange(12)
    papers.x = torch.tensor(write("raw/node-feat/paper/node-feat", random.random((12, 4))))
    papers.y = torch.tensor(write("raw/node-label/paper/node-label", rows % 4))
    write("raw/node-feat/paper/node_year", rows)
    for at, name in enumerate(["train", "valid", "test"]):
        write(f"split/time/paper/{name}", rows[at::3])
        papers[f"{name.removesuffix('id')}_mask"] = torch.tensor(rows % 3 == at)
    found, expected = made(lab, folder), stratum.Dataset.from_pyg(data, lab.fresh("dataset"))
    assert (found.fingerprint, [*found.ids()]) == (expected.fingerprint, [*expected.ids()])
    assert (found.node_types(), found.edge_types()) == (
        expected.node_types(),
        expected.edge_types(),
    )
    (split := folder / "split/saved").mkdir()
    lists = {name: {"paper": rows[at::3]} for at, name in enumerate(["train", "valid", "test"])}
    torch.save(lists, split / "split_dict.pt")
    from_torch = stratum.Dataset.from_ogb(folder, lab.fresh("dataset"), split="saved")
    assert from_torch.fingerprint == expected.fingerprint
    shutil.rmtree(split)
    assert "ignores node_year" in warned(lab, folder)[1]
    write("raw/relations/paper___in___venue/edge", [[0, 3]])
    assert "out of range" in refused(lab, folder)
    write("raw/graph-label", rows)
    assert "whole graphs" in refused(lab, folder)
