"""The machines list the partners that a plain search finds, on any plan and through faults."""

import contextlib
import json
import shutil
import time

import numpy as np
import psutil
import pytest

import graphs
import stratum
from harness import grid, peaks_until_done
from sites import MANUAL
from table_files import saved
from test_passes import join
from test_supply import bucket  # noqa: F401
from weeks import RELATIONS, edges, imported, vertices, with_kinds

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

SHORT = {"epochs": 2}


def six_tiles(types: int = 3) -> dict:
    """Two kinds of vertex, and a few vertices with many edges."""
    graph, numbers = graphs.directed(1500, 9000), np.arange(9000)
    ends = {"edge_index": graph["edge_index"], "train_edge_index": graph["edge_index"][::-1, ::5]}
    typed = {"edge_type": numbers % 3, "train_edge_type": numbers[:1800] % 3} if types else {}
    return {"x": graph["x"], "node_type": numbers[:1500] % 7 // 5, **ends, **typed}


def opened(run, dataset) -> stratum.Run:
    return stratum.Run(run.folder, dataset, None)


def listed(lab, run, *options) -> str:
    lab.stratum("predict", run, out := lab.fresh("partners"), *options)
    return out.read_text()


def assert_as_in_float64(links, graph, z, relations, top, asked, among=None):
    """Scores are right, and no candidate is left out that beats a listed one by over rounding."""
    kinds, lists = graph.get("node_type", np.zeros(len(z), int)), {}
    for it in links:
        lists.setdefault((int(it.source), int(it.type or 0)), []).append(it)
    assert list(lists) == asked
    names = [it for it in graph if it.endswith("edge_index")]
    ends = np.hstack([graph[it] for it in names])
    types = np.hstack([graph.get(it.replace("index", "type"), graph[it][0] * 0) for it in names])
    for (vertex, kind), found in lists.items():
        scores = z.astype(np.float64) @ (z[vertex].astype(np.float64) * relations[kind])
        rounding = 1e-5 * np.abs(scores).max()
        of_type = (types == kind) | ("train_edge_type" not in graph)
        scores[ends[:, of_type & (ends == vertex).any(0)]] = scores[vertex] = -np.inf
        scores[kinds != (kinds if among is None else among)] = -np.inf
        targets, given = [int(it.target) for it in found], [it.score for it in found]
        np.testing.assert_allclose(given, scores[targets], atol=rounding, rtol=0)
        np.testing.assert_allclose(given, np.sort(scores)[::-1][:top], atol=rounding, rtol=0)
        assert len(set(targets)) == top and given == sorted(given, reverse=True)


def test_the_lists_are_a_plain_searchs_and_the_same_on_every_plan(lab):
    graph = six_tiles()
    dataset, texts = lab.dataset(graph), []
    tables = {"model": {"embeddings": "learned"}, "training": SHORT | {"precision": "int8"}}
    for plan in ({}, grid(3, 2)):
        run = lab.train(lab.job(dataset, **tables, **plan))
        texts.append(listed(lab, run, "--partners-of=1", "--top=7"))
    assert texts[0] == texts[1]
    run = opened(run, dataset)
    z, relations = run.predict().values, run.weights()["decoder.weight"]
    asked = [(it, kind) for it in np.flatnonzero(graph["node_type"]) for kind in range(3)]
    assert_as_in_float64(run.partners(of=1, top=7), graph, z, relations, 7, asked)
    asked = [(9, 2), (0, 0), (8, 1), (0, 1)]
    assert_as_in_float64(run.partners(asked, top=40, among=0), graph, z, relations, 40, asked, 0)


def test_ties_go_to_the_vertex_that_comes_first_on_every_plan(lab):
    """Most vertices have no edges, and one of three rows of features."""
    x, ends = np.eye(3, dtype=np.float32)[np.arange(1500) % 3], np.arange(40).reshape(2, -1)
    dataset = lab.dataset({"x": x, "edge_index": ends, "train_edge_index": ends})
    (asked := lab.fresh("asked")).write_text("1499\r\n700\r\n1499\r\n", "utf-8-sig")
    runs = [lab.train(lab.job(dataset, training=SHORT, **it)) for it in ({}, grid(4, 1))]
    first, second = (listed(lab, it, "--partners", asked, "--top=300") for it in runs)
    lines = [it.split("\t") for it in first.splitlines()]
    assert first == second and lines[:300] == lines[600:]
    for rows in (lines[:300], lines[300:600]):
        ranks = [(-float(score), int(partner)) for _, partner, score in rows]
        assert ranks == sorted(ranks) and len({it[0] for it in ranks}) < 45
        last = [partner for score, partner in ranks if score == ranks[-1][0]]
        assert last[0] < 43 and len(last) > 200


def test_kinds_go_by_name_into_a_file_or_into_parts(lab, bucket, monkeypatch):  # noqa: F811
    source = imported(lab, with_kinds(lab, range(30), range(300)))
    shutil.copytree(source, bucket / "data")
    for name, value in lab.environment.items():
        monkeypatch.setenv(name, value)
    dataset = "s3://graphs/data"
    job = lab.job(dataset, model={"embeddings": "learned"}, training=SHORT, **grid(2, 1))
    run = opened(lab.train(job), dataset)
    links = run.partners(of="drug", among="protein", top=4)
    assert [it.source for it in links[::4]] == list(stratum.Dataset(source).ids())[:30]
    assert all(it.target.startswith("protein:") for it in links)
    parts = run.partners_parts(lab.folder / "parts", of="drug", top=4)
    assert list(parts.links()) == links
    run.partners_parts("s3://graphs/lists", of="drug", top=4)
    assert list(stratum.Parts(bucket / "lists").links()) == links
    with pytest.raises(stratum.BadInputError, match=r"links\(\)"):
        next(parts.read())

    mixed = [links[0].source, links[0].target]
    with pytest.warns(stratum.StratumWarning, match="1 of the 2 questions have no partners"):
        assert run.partners(mixed, among="protein", top=4) == links[:4]
    for options, words in [
        ({"of": "gene"}, 'no kind of vertex "gene"; name one of ."drug", "protein".'),
        ({"of": "drug", "among": "Protein"}, 'no kind of vertex "Protein"'),
        ({"of": "drug", "among": "drug"}, 'joins the kind "drug" to the kind "drug"'),
        ({"queries": ["drug:P99"]}, 'unknown vertex "drug:P99"'),
        ({"queries": mixed, "of": "drug"}, "either"),
    ]:
        with pytest.raises(stratum.BadInputError, match=words):
            run.partners(**options)


def test_a_new_graphs_types_go_by_name_and_its_own_links_are_left_out(lab):
    def week(numbers, seed, relations, pairs=True):
        table, rows = saved(lab, edges(numbers, seed, relations)), vertices(numbers, seed)
        rows = saved(lab, {name: rows[name] for name in ("id", "mass")})
        typed = ["--pairs", table, "--draw-split=1,0,0"] * pairs
        return imported(
            lab,
            [
                rows,
                "--edges",
                saved(lab, edges(numbers, seed, ["near"])),
                "--type-column=type",
                *typed,
            ],
        )

    old = week(range(300), 0, RELATIONS[:3])
    run = opened(lab.train(lab.job(old, training=SHORT)), old)
    new = week(range(100, 450), 2, RELATIONS[::-1])
    types = stratum.Dataset(old).pair_types()
    assert stratum.Dataset(new).pair_types()[:3] != types
    z, relations = run.predict(new_graph=new), run.weights()["decoder.weight"]
    links = run.partners(of=0, top=400, new_graph=new)
    assert {it.type for it in links} == set(types)
    found = {it.target: it.score for it in links if (it.source, it.type) == ("P400", "binds")}
    query = z["P400"] * relations[types.index("binds")]
    others = {*range(100, 450)} - {388, 397, 400, 403, 412}
    assert found == pytest.approx({f"P{it}": query @ z[f"P{it}"] for it in others}, abs=1e-5)
    with pytest.raises(stratum.BadInputError, match="no training pair has the type"):
        run.partners([("P400", "cleaves")], new_graph=new)
    with pytest.raises(stratum.BadInputError, match="has no pairs"):
        run.partners(of=0, new_graph=week(range(100, 450), 2, RELATIONS, pairs=False))


def test_a_directed_decoder_refuses_a_graph_that_pairs_the_kinds_in_reverse(lab, bucket):  # noqa: F811
    graph, ends = six_tiles(types=0), np.stack([np.arange(0, 700, 7), np.arange(5, 705, 7)])
    old, same, turned = (
        lab.dataset(graph | {"train_edge_index": it}) for it in (ends, ends[:, 9:], ends[::-1])
    )
    run = lab.train(lab.job(old, model={"decoder": "distmult_reciprocal"}, training=SHORT))
    assert listed(lab, run, "--partners-of=0", "--new-graph", same)
    shutil.copytree(turned, bucket / "turned")
    for place in (turned, "s3://graphs/turned"):
        ask = "predict", run, "out", "--partners-of=1", "--new-graph", place
        assert 'from the kind "1" to "0"' in lab.stratum(*ask, code=2).stderr
    run = lab.train(lab.job(old, model={"decoder": "distmult"}, training=SHORT))
    expected = listed(lab, run, "--partners-of=1")
    assert listed(lab, run, "--partners-of=1", "--new-graph", turned) == expected


def test_a_plain_new_graph_needs_no_pairs(lab):
    graph = graphs.linked(types=0, kinds=1)
    dataset = lab.dataset(graph)
    run = opened(lab.train(lab.job(dataset, training=SHORT)), dataset)
    new = lab.dataset(graph := {"x": graph["x"][::-1], "edge_index": graph["edge_index"][:, ::2]})
    links = run.partners_parts(lab.folder / "parts", [5, 0], new_graph=new).links()
    z = run.predict(new_graph=new).values
    assert_as_in_float64(links, graph, z, [1.0], 10, [(5, 0), (0, 0)])


def test_a_search_keeps_to_the_least_cap_of_its_job(lab):
    job = lab.job(lab.dataset(six_tiles()), training=SHORT, **grid(2, 1))
    roomy = listed(lab, lab.train(job), "--partners-of=0", "--top=100")
    cap = json.loads(lab.stratum("plan", job, "--json").stdout)["peak_node_bytes"]
    tight = lab.job(job.tables["dataset"], training=SHORT, **grid(2, 1, memory=f"{cap}B"))
    search = lab.start("predict", lab.train(tight), "tight", "--partners-of=0", "--top=100")
    assert peaks_until_done(lab, search).get("searcher", 0) <= cap
    assert "failed" not in search.finish() and (lab.folder / "tight").read_text() == roomy


def searchers(parent: int) -> list[psutil.Process]:
    found = []
    for process in psutil.Process(parent).children(recursive=True):
        with contextlib.suppress(psutil.Error):
            found += [process] * (process.cmdline()[1:] == ["searcher"])
    return found


def test_a_slow_search_is_no_stall_and_a_frozen_one_names_its_machine(lab):
    graph = graphs.directed(60_000, 60_000)
    graph = {"x": graph["x"], "edge_index": graph["edge_index"]}
    dataset = lab.dataset(graph | {"train_edge_index": graph["edge_index"][:, :100]})
    model = {"kind": "gcn", "num_layers": 1, "hidden_channels": 512}
    job = lab.job(dataset, model=model, training={"epochs": 0}, **grid(1, 1, {"threads": 1}))
    search = lab.start("predict", lab.train(job), "partners", "--partners-of=0")

    def long_searcher() -> psutil.Process | None:
        """Those that only find vertices end sooner."""
        with contextlib.suppress(psutil.Error):
            return next((it for it in searchers(search.pid) if it.cpu_times().user > 0.2), None)

    searcher = search.wait_for("a batch", long_searcher)
    for _ in range(12):
        goal = searcher.cpu_times().user + 0.02
        searcher.resume()
        while searcher.cpu_times().user < goal:
            time.sleep(0.005)
        searcher.suspend()
        time.sleep(1)
    assert "stalled" not in search.log.read_text()
    search.wait_for("a stall", lambda: "stalled" in search.log.read_text())
    assert "stalled: no work moves in the search for partners on m" in search.log.read_text()


def test_faults_cost_only_time(lab):
    tables = grid(3, 1, machines=3, **MANUAL)
    job = lab.job(lab.dataset(six_tiles(types=0)), training=SHORT, **tables)
    agents = join(lab, job, train := lab.start("train", job), "abc")
    train.finish()
    options = "--partners-of=0", "--top=1500"
    expected = listed(lab, job.run, *options)

    def flip_a_bit():
        with next(lab.folder.glob("b/*/outbox/predictions-*")).open("r+b") as file:
            file.seek(10)
            byte = file.read(1)[0]
            file.seek(10)
            file.write(bytes([byte ^ 1]))

    def kill_a_searcher():
        def has_killed():
            for process in searchers(agents[0].pid):
                with contextlib.suppress(psutil.Error):
                    process.kill()
            return "has failed" in search.log.read_text()

        while not has_killed():
            assert search.poll() is None

    for fault in (flip_a_bit, kill_a_searcher, agents[2].kill):
        search = lab.start("predict", job.run, out := lab.fresh("partners"), *options)
        search.wait_for("the search", lambda log=search.log: "partners: 0/" in log.read_text())
        fault()
        assert "the search goes on" in search.finish()
        assert out.read_text() == expected
