"""A URL is never taken for a local path."""

import shutil
from pathlib import Path

import pytest

import graphs
import stratum
from test_supply import bucket  # noqa: F401

URLS = ["s3://graphs/place", "s3:/graphs/place"]


@pytest.fixture(autouse=True)
def leaves_no_folder_of_that_name(lab, bucket, monkeypatch):  # noqa: F811
    monkeypatch.chdir(lab.folder)
    for name, value in lab.environment.items():
        monkeypatch.setenv(name, value)
    yield
    assert not list(lab.folder.rglob("s3:"))


@pytest.mark.parametrize("url", URLS)
def test_no_argument_of_a_command_takes_one(lab, url):
    source = lab.source(graphs.directed())
    job = lab.job(lab.dataset(graphs.directed()), training={"epochs": 1})
    run = lab.reference(job)
    for command in (
        ["import", url, "data"],
        ["import", source, "data", "--scratch", url],
        ["plan", url],
        ["train", job, "--salvage", url],
        ["reference", job, "--run", url],
        ["export", run, url],
        ["predict", run, url],
        ["predict", run, "out", "--pairs", url],
        ["status", url],
        ["verify", url],
        ["report", url],
    ):
        assert f"is the URL {url}" in lab.stratum(*command, code=2).stderr, command


@pytest.mark.parametrize("url", URLS)
def test_no_key_of_a_job_takes_one(lab, url):
    dataset = lab.dataset(graphs.directed())
    head = f'dataset = "{dataset}"\nrun = "run"\n[model]\nkind = "gcn"\n'
    etcd = "[cluster.etcd]\nendpoints = []\n"
    texts = {
        "run": head.replace('"run"', f'"{url}"'),
        "model.initial_weights": f'{head}initial_weights = "{url}"',
        "model.graph": f'{head}graph = "{url}"',
        "cluster.scratch": f'{head}[cluster]\nscratch = "{url}"',
    } | {f"cluster.etcd.{it}": f'{head}{etcd}{it} = "{url}"' for it in ("ca", "cert", "key")}
    for key, text in texts.items():
        Path("job.toml").write_text(text)
        assert f"`{key}` is the URL" in lab.stratum("train", "job.toml", code=2).stderr


@pytest.mark.parametrize("url", [URLS[0], Path(URLS[0])], ids=["str", "Path"])
def test_no_argument_in_python_takes_one(lab, url):
    dataset, model = lab.dataset(graph := graphs.directed()), stratum.GCN(1, 4)
    job = stratum.Job(dataset, "run", model, training=stratum.Training(epochs=1))
    run = job.reference("plain")
    for call in (
        lambda: stratum.Dataset(url),
        lambda: stratum.Dataset.from_arrays(url, **graph),
        lambda: stratum.Dataset.from_files(url, "data"),
        lambda: stratum.Dataset.from_files(lab.source(graph), url),
        lambda: stratum.Dataset.from_ogb(url, "data"),
        lambda: stratum.Dataset.from_tables("v.csv", "e.csv", url),
        lambda: stratum.Job(dataset, url, model).train(),
        lambda: stratum.Job(dataset, "run", stratum.GCN(1, 4, initial_weights=url)).plan(),
        lambda: stratum.Job(dataset, "run", model, cluster={"scratch": url}).plan(),
        lambda: job.save(url),
        lambda: job.reference(url),
        lambda: job.train(salvage=url),
        lambda: run.export(url),
        lambda: run.predict(url),
    ):
        with pytest.raises(stratum.BadInputError, match="is the URL"):
            call()


@pytest.mark.parametrize("url", URLS)
def test_tables_and_new_datasets_are_in_the_bucket(lab, bucket, url):  # noqa: F811
    lab.stratum("import", lab.source(graphs.directed()), f"{url}/imported")
    lab.stratum("generate", f"{url}/generated", "--vertices=100")
    assert len(list(bucket.glob("place/*/meta.json"))) == 2
    (bucket / "place/v.csv").write_text("id\na\nb\n")
    (bucket / "place/e.csv").write_text("source,target\ndrug:a,drug:b\n")
    made = stratum.Dataset.from_tables({"drug": f"{url}/v.csv"}, f"{url}/e.csv", "data")
    assert (made.num_nodes, made.num_edges) == (2, 1)


def test_a_bucket_that_has_become_a_path_is_still_read(lab, bucket):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    place, training = Path("s3://graphs/d"), stratum.Training(epochs=1)
    run = stratum.Job(place, "run", stratum.GCN(1, 4), training=training).train(progress=False)
    assert (run.predict(new_graph=place).values == run.predict().values).all()


def test_a_local_name_may_have_a_colon(lab):
    lab.stratum("import", lab.source(graphs.directed()), "sets/at 12:/12:30")
    assert stratum.Dataset("sets/at 12:/12:30").num_nodes


@pytest.mark.parametrize("url", URLS)
def test_a_cache_is_never_kept_under_one(lab, bucket, url):  # noqa: F811
    shutil.copytree(lab.dataset(graphs.directed()), bucket / "d")
    (home := lab.fresh("home")).mkdir()
    lab.stratum("plan", lab.job("s3://graphs/d"), env={"XDG_CACHE_HOME": url, "HOME": str(home)})
    assert list(home.glob(".cache/stratum/*/meta.json"))
