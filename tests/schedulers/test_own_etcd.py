"""A run that uses the site's own etcd in place of the bundled one."""

import json
import shutil

import graphs
from faults import Underway
from harness import grid

URL = "https://127.0.0.1:2379"


def test_runs_share_the_sites_etcd_and_outlive_the_loss_of_its_data(isolated):
    lab = isolated
    dataset = lab.dataset(graphs.messy())
    # Any authority will do for the site's, and an earlier run has made one.
    pems = lab.train(lab.job(dataset)).folder / "credentials"
    files = {name: str(pems / f"{name}.pem") for name in ("ca", "cert", "key")}

    def start_etcd():
        return lab.spawn(
            lab.binary.with_name("stratum-etcd"),
            *("--data-dir=etcd", f"--listen-client-urls={URL}", f"--advertise-client-urls={URL}"),
            *("--client-cert-auth", f"--trusted-ca-file={files['ca']}"),
            *(f"--cert-file={files['cert']}", f"--key-file={files['key']}"),
        )

    etcd = start_etcd()
    tables = grid(2, 2, etcd={"endpoints": [URL], **files})
    runs = [Underway(lab, lab.job(dataset, training={"seed": seed}, **tables)) for seed in (0, 1)]
    for underway in runs:
        underway.save_more()
        assert "etcd" not in {event.get("role") for event in underway.run.started()}

    marks = [len(underway.run.events()) for underway in runs]
    etcd.kill()
    etcd.wait()
    for underway, mark in zip(runs, marks, strict=True):
        underway.wait_for("the stall", lambda run=underway.run, mark=mark: blames_etcd(run, mark))
    shutil.rmtree(lab.folder / "etcd")
    marks = [len(underway.run.events()) for underway in runs]
    start_etcd()
    for underway, mark in zip(runs, marks, strict=True):
        underway.await_recovery(mark)
        underway.conclude()


def test_an_etcd_with_authentication_is_used_or_its_refusal_is_told(isolated):
    lab, url = isolated, URL.replace("https", "http")
    dataset = lab.dataset(graphs.messy())
    pems = lab.train(lab.job(dataset)).folder / "credentials"
    urls = f"{url},https://127.0.0.1:2378"
    lab.spawn(
        lab.binary.with_name("stratum-etcd"),
        *("--data-dir=etcd", f"--listen-client-urls={urls}", f"--advertise-client-urls={urls}"),
        *(f"--cert-file={pems}/cert.pem", f"--key-file={pems}/key.pem", "--bcrypt-cost=4"),
    )

    def call(method: str, token: str = "", **request) -> dict:
        options = "--fail", "--noproxy", "*", "--retry", "9", "--retry-connrefused"
        said = "-H", f"Authorization: {token}", "-d", json.dumps(request)
        return json.loads(lab.run("curl", *options, *said, f"{url}/v3/auth/{method}").stdout)

    def job(**etcd):
        return lab.job(dataset, **grid(2, 1, etcd={"endpoints": [url]} | etcd))

    root = {"name": "root", "password": "open sesame"}
    call("user/add", **root)
    call("role/add", name="root")
    call("user/grant", user="root", role="root")
    call("enable")
    (password := lab.folder / "password").write_text("wrong")
    login = {"user": "root", "password_file": str(password)}
    for words, etcd in [
        ("as `ca`", {"endpoints": ["https://127.0.0.1:2378"]}),
        ("user name is empty", {}),
        ("invalid user ID or password", login),
    ]:
        assert words in lab.stratum("train", job(**etcd).path, code=2).stderr

    password.write_text("open sesame\n")
    underway = Underway(lab, job(**login))
    underway.save_more()
    # That voids all of the user's tokens.
    call("user/changepw", call("authenticate", **root)["token"], **root)
    underway.save_more()
    underway.conclude()


def blames_etcd(run, since: int) -> bool:
    return any(event.get("cause") == "etcd" for event in run.events()[since:])
