"""A dataset that is imported again may keep its fingerprint, and yet say other things."""

import shutil
from pathlib import Path

import pytest
import torch
from torch_geometric.data import HeteroData
from torch_geometric.transforms import ToUndirected

import stratum
from harness import Lab, grid, held_port
from oracle.test_weights_by_name import as_the_release_wrote_it
from sites import MANUAL
from table_files import import_with_ids
from test_foreign_runs import forge_assignment
from test_forged_descriptions import redescribe
from test_passes import end, join
from test_seals import strip

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


@pytest.fixture
def imports(lab: Lab, monkeypatch) -> tuple[Path, Path]:
    """A graph with `rev_` types, as an earlier release imported it and as this one does."""
    monkeypatch.setenv("STRATUM_BIN", str(lab.binary))
    torch.manual_seed(0)
    graph = HeteroData(gene={"x": torch.randn(30, 4)}, drug={"x": torch.randn(3, 4)})
    pairs = torch.triu_indices(30, 30, 1)[:, torch.randperm(435)[:330]].split([300, 30], 1)
    graph["gene", "binds", "gene"].edge_index = pairs[0]
    graph["drug", "hits", "gene"].edge_index = torch.arange(3).repeat(2, 1)
    graph = ToUndirected()(graph)
    graph["binds"].train_edge_index, graph["binds"].val_edge_index = pairs
    new = stratum.Dataset.from_pyg(graph, lab.fresh("data")).path
    strip(old := shutil.copytree(new, lab.fresh("data")))
    redescribe(old, lambda it: it["pairs"].pop("symmetric_but_for_types"))
    return old, new


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only import looks for them")
def test_an_older_dataset_scores_links_beside_rev_types_as_a_new_one(lab: Lab, imports) -> None:
    runs = [lab.reference(lab.job(it, training={"epochs": 1, "eval_every": 1})) for it in imports]
    old, new = (run.events("epoch_saved")[-1]["val_score"] for run in runs)
    assert old <= new
    if old < new:
        pytest.fail("known reverses are ranked as rivals")


def test_a_run_learns_of_rev_types_whichever_copy_its_nodes_read(lab: Lab, imports) -> None:
    old, new = imports
    job = lab.job(old, training={"eval_every": 1}, **grid(2, 1))
    for epochs, dataset in enumerate([old, new, old], 1):
        lab.train(job.update(dataset=str(dataset), training={"epochs": epochs}))
    resumed, fresh = (
        [(it["val_score"], it.get("metric_revision")) for it in run.events("epoch_saved")]
        for run in (job.run, lab.reference(job.update(dataset=str(new))))
    )
    assert resumed[0][0] < fresh[0][0] and resumed[1:] == fresh[1:]


def forget_names(assignment: dict) -> None:
    del assignment["subject"]["name_digests"]


LOST = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its folder had the names")


@pytest.mark.parametrize("release", ["this", pytest.param("earlier", marks=LOST)])
def test_a_new_folder_does_not_attach_under_other_ids(lab: Lab, release: str) -> None:
    import_with_ids(lab, "P")
    with held_port() as address:
        job = lab.job("data", **grid(2, 1)).update(cluster=MANUAL | {"listen": address})
        agents = join(lab, job, train := lab.start("train", job), "ab")
        train.finish()
        if release == "earlier":
            end(*agents)
            for name in "ab":
                forge_assignment(lab, name, forget_names)
        history, lost = job.run.history(), job.run.folder.rename(lab.fresh("lost"))
        shutil.copytree(lost / "credentials", job.run.folder / "credentials")
        # Only now, as an agent reads those credentials when it starts.
        if release == "earlier":
            for agent in agents:
                lab.spawn(*agent.args)
        import_with_ids(lab, "Q")
        for _ in range(2):
            assert "has another ids.txt" in lab.stratum("train", job, code=2).stderr
        import_with_ids(lab, "P")
        assert lab.train(job).history() == history


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it takes the run for new")
def test_a_new_folder_attaches_to_a_run_that_began_from_an_export_without_names(lab: Lab) -> None:
    import_with_ids(lab, "P")
    model, weights = {"embeddings": "learned"}, lab.fresh("weights")
    lab.stratum("export", first := lab.reference(lab.job("data", model=model)), weights)
    with held_port() as address:
        job = lab.job("data", model=model | {"initial_weights": str(weights)}, **grid(2, 1))
        train = lab.start("train", job.update(cluster=MANUAL | {"listen": address}))
        join(lab, job, train, "ab")
        train.finish()
        shutil.rmtree(first)
        as_the_release_wrote_it(weights)
        keys = (job.run.folder / "credentials").rename(lab.fresh("keys"))
        shutil.rmtree(job.run)
        shutil.copytree(keys, job.run.folder / "credentials")
        said = (train := lab.start("train", job)).finish(code=None)
    if "set `weights_by_position`" in said:
        pytest.fail(said)
    assert train.returncode == 0
