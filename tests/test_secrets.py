"""Weights, embeddings and tokens are shown only where the user has asked for that."""

import contextlib
import shutil
import socket
import ssl
import time
import urllib.request
from pathlib import Path
from urllib.parse import urlsplit

import pytest

import graphs
from harness import Lab, grid


def open_to_others(folder: Path) -> set[Path]:
    """The folders that another user can enter below this one, and the bytes that one can read."""
    found = set()
    for path in folder.iterdir():
        with contextlib.suppress(FileNotFoundError):
            if (stat := path.lstat()).st_mode & 0o077 and stat.st_size:
                found |= {path} | (open_to_others(path) if path.is_dir() else set())
    return found


def test_only_what_the_user_names_follows_the_umask(lab):
    dataset, public = lab.dataset(graphs.directed()), lab.fresh("public")
    for folder in (public, public / "tmp", public / "made"):
        folder.mkdir(0o755)
    training = {"epochs": 3, "recompute_every": 1}
    job = lab.job(dataset, run=str(public / "made"), training=training, **grid(2, 1, machines=2))
    seen, run = set(), public / "made"

    def watch(started):
        while started.poll() is None:
            seen.update(open_to_others(public))
            time.sleep(0.001)
        started.finish()

    lab.prefix = ["sh", "-c", 'umask 022; exec "$@"', "-"]
    env = {"TMPDIR": str(public / "tmp"), "XDG_CACHE_HOME": str(public / "tmp")}
    for command in (
        ["train", job],
        ["verify", run, "--recompute", 2],
        ["export", run, public / "weights"],
        ["predict", run, public / "rows", "--new-graph", dataset],
    ):
        watch(lab.start(*command, env=env))
    # The user has opened the run's folder, and with it the log and what describes the run.
    told = ("made/*.json", "made/.*.json.spare", "made/events.jsonl", "made/.training")
    told += ("made/tensorboard", "tensorboard/*")
    names = {str(it.relative_to(public)) for it in seen if not any(map(it.match, told))}
    assert names == {"tmp", "made", "weights", "rows"}


def test_the_report_keeps_its_token_from_the_network(lab):
    run = lab.train(lab.job(lab.dataset(graphs.directed()), training={"epochs": 1}))
    ca, cert, key = (run.folder / f"credentials/{it}.pem" for it in ("ca", "cert", "key"))
    lab.stratum("report", run, "--serve", "--cert", ca, "--key", key, code=2)
    server = lab.start("report", run, "--serve", "--cert", cert, "--key", key)
    server.wait_for("its URL", lambda: server.log.read_text().endswith("\n"))
    url, tls = server.log.read_text().strip(), ssl.create_default_context(cafile=ca)
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    fetch = urllib.request.build_opener(*handlers).open
    # A handshake that never ends holds up no other.
    with socket.create_connection(("127.0.0.1", urlsplit(url).port)):
        assert url.startswith("https://") and b"</html>" in fetch(url, timeout=60).read()
    with pytest.raises(OSError, match="401"):
        fetch(url.partition("?")[0], timeout=60)


def test_credentials_that_were_replaced_open_nothing(lab):
    job = lab.job(lab.dataset(graphs.directed()), training={"epochs": 1})
    credentials = lab.train(job).folder / "credentials"
    shutil.move(credentials, leaked := lab.fresh("leaked"))
    train = lab.start("train", job.update(training={"epochs": 10**6, "save_every": 100}))
    train.wait_for("more epochs", lambda: job.run.latest_epoch() > 1)
    agents = [it for it in job.run.events("service_started") if it["role"] == "agent"]
    ask = "status", "--join", agents[-1]["address"]
    lab.stratum(*ask, job.run)
    shutil.copytree(leaked, (copy := lab.fresh("copy")) / "credentials")
    assert lab.start(*ask, copy).wait(60) != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing renews them in a live run")
def test_a_runs_credentials_expire_within_ten_years(lab: Lab) -> None:
    run = lab.train(lab.job(lab.dataset(graphs.directed()), training={"epochs": 0}, **grid(1, 1)))
    (authority,) = ssl.create_default_context(
        cafile=run.folder / "credentials/ca.pem"
    ).get_ca_certs()
    years = (ssl.cert_time_to_seconds(authority["notAfter"]) - time.time()) / (365 * 24 * 3600)
    assert years < 10
