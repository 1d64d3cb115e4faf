"""What a fingerprint leaves out is held to the dataset's seal, and then to the run's own record."""

import hashlib
import json
import shutil

import pytest

import graphs
import stratum
from harness import Lab
from test_forged_descriptions import held_up, redescribe
from test_names import COUNT, labelled, paired, trained
from test_planted_data import FORGED
from test_supply import bucket  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore:import ignores")

SHORT = {"epochs": 1}


def relist(dataset, change):
    listed = json.loads((dataset / "names.json").read_text())
    change(listed)
    (dataset / "names.json").write_text(json.dumps(listed))


def strip(dataset):
    """Makes it a dataset from before there were seals."""
    relist(dataset, lambda it: it.pop("seal", None))
    redescribe(dataset, lambda it: it.pop("needs_seal", None))


def rename(dataset, file, names):
    (dataset / file).write_text(text := "".join(f"{it}\n" for it in names))
    digest = hashlib.sha256(text.encode()).hexdigest()
    relist(dataset, lambda it: it["sha256"].update({file: digest}))


def say_undirected(dataset):
    """Puts it where the checksum has it, before the fingerprint."""

    def change(meta):
        meta["preparation"] = {"normalize_features": False, "undirected": True}
        meta["fingerprint"] = meta.pop("fingerprint")

    redescribe(dataset, change)


FORGERIES = {
    "ids": lambda it: rename(it, "ids.txt", range(400, 0, -1)),
    "planted": lambda it: (it / "ids.txt").write_text("1\n0\n"),
    "preparation": say_undirected,
    "disjoint": lambda it: redescribe(it, lambda it: it["pairs"].update(disjoint=True)),
    "sizes": lambda it: redescribe(it, lambda it: it["pairs"].update(most_tile_partners=1)),
}


@pytest.mark.parametrize("forgery", FORGERIES)
def test_no_run_begins_on_a_dataset_that_is_not_what_its_seal_says(lab, forgery):
    FORGERIES[forgery](dataset := lab.dataset(graphs.linked(types=0)))
    refusal = lab.stratum("train", lab.job(dataset, training=SHORT), code=2).stderr
    assert ("ids.txt" if forgery == "planted" else FORGED) in refusal


def test_a_bucket_is_held_to_its_seal(lab, bucket):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    say_undirected(bucket / "d")
    assert "names.json" in lab.stratum("train", lab.job("s3://graphs/d"), code=2).stderr


def test_import_prints_a_seal_that_tells_apart_datasets_with_one_fingerprint(lab):
    printed = lab.stratum("import", lab.source(graphs.directed()), "data").stdout
    assert f"seal {json.loads((lab.folder / 'data/names.json').read_text())['seal']}" in printed
    datasets = [labelled(lab, columns=it) for it in ("abc", "abc", "xyz")]
    seals = [json.loads((it.path / "names.json").read_text())["seal"] for it in datasets]
    assert len({it.fingerprint for it in datasets}) == 1 and seals[0] == seals[1] != seals[2]


@pytest.mark.parametrize("file", ["ids.txt", "pair_types.txt"])
def test_a_run_answers_by_no_other_names_though_the_seal_is_gone(lab, file):
    dataset = paired(lab, range(1, COUNT + 1)).path
    run, asked = lab.train(lab.job(dataset, training=SHORT)), lab.folder / "pairs.tsv"
    asked.write_text("1\t2\n")
    strip(dataset)
    lab.stratum("predict", run, "scores", "--pairs", asked)
    rename(dataset, file, range(COUNT, 0, -1))
    ask = "predict", run, "scores", "--pairs", asked
    assert f"another {file}" in lab.stratum(*ask, code=2).stderr
    for record in ("names.json", ".names.json.spare"):
        (run.folder / record).unlink()
    lab.stratum(*ask)


def test_partners_go_by_no_names_that_are_forged_after_the_check(lab):
    dataset = paired(lab, range(1, COUNT + 1)).path
    run, asked = lab.train(lab.job(dataset, training=SHORT)), lab.folder / "asked"
    asked.write_text("1\n")
    command, lease = held_up(lab, asked, "predict", run, "partners.tsv", "--partners", asked)
    with lease:
        strip(dataset)
        rename(dataset, "ids.txt", range(COUNT, 0, -1))
    assert "ids.txt" in command.finish(2)


def test_predictions_go_by_no_other_classes(lab):
    run = trained(lab, dataset := labelled(lab))
    assert run.predict().dataset.classes() == ["no", "yes"]
    strip(dataset.path)
    rename(dataset.path, "classes.txt", ["yes", "no"])
    with pytest.raises(stratum.BadInputError, match=r"another classes\.txt"):
        run.predict().dataset.classes()


def test_a_run_takes_no_other_account_of_its_pairs_though_the_seal_is_gone(lab):
    graph = graphs.linked(types=0)
    dataset = lab.dataset(graph | {"edge_attr": graph["edge_index"].T.astype("f4")})
    run = lab.train(job := lab.job(dataset, training=SHORT))
    strip(dataset)
    redescribe(dataset, lambda it: it["pairs"].update(symmetric_but_for_features=True))
    job.update(training={"epochs": 2})
    assert "symmetric_but_for_features" in lab.stratum("train", job, code=2).stderr
    assert "not the dataset" in lab.stratum("predict", run, "out", code=2).stderr


def test_a_run_from_before_seals_resumes_on_a_new_import_and_keeps_what_import_did(lab):
    source, dataset = lab.source(graphs.directed()), lab.fresh("data")
    lab.stratum("import", source, dataset)
    strip(dataset)
    run = lab.train(job := lab.job(dataset, training=SHORT))
    began = json.loads((run.folder / "dataset.json").read_text())
    lab.stratum("import", source, dataset)
    lab.train(job.update(training={"epochs": 2}))
    strip(dataset)
    say_undirected(dataset)
    assert "other options" in lab.stratum("train", job.update(training={"epochs": 3})).stderr
    assert json.loads((run.folder / "dataset.json").read_text()) == began
    lab.stratum("predict", run, "out", "--new-graph", lab.dataset(graphs.directed()))


def test_a_run_of_an_early_version_does_not_adopt_other_ids_by_resuming(lab):
    dataset = paired(lab, range(1, COUNT + 1)).path
    run, asked = lab.train(job := lab.job(dataset, training=SHORT)), lab.folder / "pairs.tsv"
    asked.write_text("1\t2\n")
    relist(run.folder, lambda it: [it.pop(key) for key in ("columns", "sha256")])
    (run.folder / ".names.json.spare").unlink()
    strip(dataset)
    rename(dataset, "ids.txt", range(COUNT, 0, -1))
    resumed = lab.stratum("train", job.update(training={"epochs": 2}), code=2)
    assert "another ids.txt" in resumed.stderr
    refusal = lab.stratum("predict", run, "scores", "--pairs", asked, code=2).stderr
    assert "another ids.txt" in refusal


def test_no_run_begins_on_other_names_whose_seal_was_removed(lab):
    dataset = paired(lab, range(1, COUNT + 1)).path
    relist(dataset, lambda it: it.pop("seal"))
    rename(dataset, "ids.txt", range(COUNT, 0, -1))
    assert "names.json" in lab.stratum("train", lab.job(dataset, training=SHORT), code=2).stderr
    with pytest.raises(stratum.BadInputError, match=r"names\.json"):
        stratum.Dataset(dataset).ids()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its writer can rewrite all of it")
def test_nor_on_other_names_that_pass_for_those_of_an_early_dataset(lab: Lab) -> None:
    strip(dataset := paired(lab, range(1, COUNT + 1)).path)
    rename(dataset, "ids.txt", range(COUNT, 0, -1))
    lab.stratum("reference", lab.job(dataset, training=SHORT), "--run", "plain", code=2)


@pytest.mark.parametrize("forgery", ["passed off as an early one", "sealed anew"])
@pytest.mark.parametrize("place", ["folder", "bucket"])
def test_a_job_that_pins_the_seal_takes_no_other_names(lab, bucket, place, forgery):  # noqa: F811
    true = paired(lab, range(1, COUNT + 1))
    shutil.copytree(true, dataset := bucket / "d")
    job = lab.job(dataset if place == "folder" else "s3://graphs/d", training=SHORT)
    lab.stratum("plan", job.update(dataset_seal=true.seal))
    rename(dataset, "ids.txt", range(COUNT, 0, -1))
    if forgery == "sealed anew":
        listed = json.loads((dataset / "names.json").read_text())["sha256"]
        prepared = {"normalize_features": False, "undirected": False}
        covered = [true.fingerprint, true.meta["pairs"], prepared, listed]
        seal = hashlib.sha256(json.dumps(covered, separators=(",", ":")).encode()).hexdigest()
        relist(dataset, lambda it: it.update(seal=seal))
    else:
        strip(dataset)
    for command, *more in (["train"], ["plan"], ["reference", "--run", "plain"]):
        assert "`dataset_seal` is" in lab.stratum(command, job, *more, code=2).stderr
    assert not job.run.folder.exists()


def test_python_pins_a_seal(lab):
    ours, other = labelled(lab, columns="abc"), labelled(lab, columns="xyz")
    assert len(trained(lab, ours, dataset_seal=ours.seal).history) == 2
    for seal in (ours.seal, "abc"):
        with pytest.raises(stratum.BadInputError, match="dataset_seal"):
            trained(lab, other, dataset_seal=seal)


@pytest.mark.parametrize("seal", [None, "0" * 64])
def test_no_plan_or_reference_takes_a_folder_without_its_seal(lab, seal):
    relist(dataset := lab.dataset(graphs.directed()), lambda it: it.update(seal=seal))
    job = lab.job(dataset, training=SHORT)
    for command, *more in (["plan"], ["reference", "--run", "plain"]):
        assert "again" in lab.stratum(command, job, *more, code=2).stderr
