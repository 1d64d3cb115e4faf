"""Someone else's run folder names nothing that is read or called, and takes no results."""

import os
import select
import shutil
import socket

import pytest

import graphs
from faults import status
from harness import grid
from test_foreign_runs import edit_assignment
from test_supply import bucket as bucket


@pytest.fixture
def run(lab):
    return lab.train(lab.job(lab.dataset(graphs.messy()), training={"epochs": 1}, **grid(1, 1)))


def test_no_address_or_path_is_taken_from_a_copy(lab, run):
    (token := lab.folder / "token").write_text("secret\n")
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"

        def plant(assignment: dict) -> None:
            job = assignment["subject"]["job"]
            job["cluster"]["etcd"] = {"endpoints": [url], "user": "a", "password_file": str(token)}
            job["dataset"], assignment["spec"]["site_etcd"] = f"{url}/data", True

        edit_assignment(run, plant)
        copy = shutil.copytree(run.folder, lab.fresh("downloaded"))
        [dataset] = lab.folder.glob("dataset-*")

        def said(*arguments, code: int = 0) -> str:
            command = lab.start(*arguments)
            while command.poll() is None:
                assert not select.select([server], [], [], 0.1)[0], "the address was called"
            return command.finish(code)

        assert "`cluster.etcd`" in said("predict", copy, "a.npy", "--dataset", dataset)
        assert "`cluster.etcd`" in said("verify", run, "--recompute=1", "--dataset", dataset)
        assert "`cluster.etcd`" in said("predict", copy, "a.npy", "--new-graph", dataset)
        assert "--dataset" in said("predict", copy, "a.npy", code=2)


@pytest.mark.skipif(os.geteuid() != 0, reason="giving a folder away takes root")
def test_parts_follow_the_umask_and_go_to_no_strangers_folder(lab, run):
    theirs = lab.planted("scores")
    assert "another user" in lab.stratum("export", run, "--parts", theirs, code=2).stderr
    assert not any(theirs.iterdir())
    lab.run("sh", "-c", 'umask 002; exec "$@"', "-", lab.binary, "predict", run, "--parts=ours")
    made = [lab.folder / "ours", *lab.folder.glob("ours/**/*")]
    assert {it.stat().st_mode & 0o777 for it in made} == {0o775, 0o664}


def test_a_backup_is_trusted_no_more_than_a_copy(lab, bucket):
    lab.stratum("import", lab.source(graphs.messy()), "s3://graphs/theirs")
    job = lab.job("s3://graphs/theirs", training={"epochs": 1, "backup": "backup"}, **grid(1, 1))
    author, reader = ({"XDG_STATE_HOME": str(lab.fresh("state"))} for _ in range(2))
    lab.train(job, env=author)
    predict = ["predict", (lab.folder / "backup").rename(lab.fresh("given")), "a.npy", "--epoch=1"]
    assert "--dataset" in lab.stratum(*predict, code=2, env=reader).stderr
    lab.stratum(*predict, env=author)


def test_a_copy_at_the_very_path_is_not_trusted_and_the_original_needs_no_home(lab, bucket):
    lab.stratum("import", lab.source(graphs.messy()), "s3://graphs/theirs")
    training = {"epochs": 1, "backup": "s3://graphs/backup"}
    job = lab.job("s3://graphs/theirs", training=training, **grid(1, 1, tls=False))
    run = lab.train(job, env={"XDG_STATE_HOME": "/proc/none"})
    lab.environment["XDG_STATE_HOME"] = str(lab.fresh("state"))
    assert "not taken" not in lab.stratum("predict", run, "a.npy").stderr
    assert not status(lab, run)["backup"]["error"]

    shutil.copytree(run.folder.rename(lab.fresh("theirs")), run)
    for place in ([run], [training["backup"], "--backup", "--epoch=1"]):
        assert "--dataset" in lab.stratum("predict", *place, "a.npy", code=2).stderr
    said = lab.stratum("predict", run, "a.npy", "--dataset=s3://graphs/theirs").stderr
    assert "`training.backup`, `cluster.tls`" in said
    assert "is not asked" in status(lab, run)["backup"]["error"]
