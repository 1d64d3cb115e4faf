"""A run that uses the site's own etcd in place of the bundled one."""

import json
import shutil

import graphs
from faults import Underway
from harness import grid

URL = "https://127.0.0.1:2379"
PLAIN_URL = URL.replace("https", "http")
ROOT = {"name": "root", "password": "open sesame"}


def call(lab, method: str, token: str = "", **request) -> dict:
    options = "--fail", "--noproxy", "*", "--retry", "9", "--retry-connrefused"
    said = "-H", f"Authorization: {token}", "-d", json.dumps(request)
    return json.loads(lab.run("curl", *options, *said, f"{PLAIN_URL}/v3/auth/{method}").stdout)


def require_logins(lab) -> None:
    call(lab, "user/add", **ROOT)
    call(lab, "role/add", name="root")
    call(lab, "user/grant", user="root", role="root")
    call(lab, "enable")


def test_runs_share_the_sites_etcd_and_outlive_the_loss_of_its_data(isolated):
    lab = isolated
    dataset = lab.dataset(graphs.messy())
    # Any authority will do for the site's, and an earlier run has made one.
    pems = lab.train(lab.job(dataset)).folder / "credentials"
    files = {name: str(pems / f"{name}.pem") for name in ("ca", "cert", "key")}

    etcd = start_etcd(lab, files)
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
    start_etcd(lab, files)
    for underway, mark in zip(runs, marks, strict=True):
        underway.await_recovery(mark)
        underway.conclude()


def test_an_etcd_with_authentication_is_used_or_its_refusal_is_told(isolated):
    lab, url = isolated, PLAIN_URL
    dataset = lab.dataset(graphs.messy())
    pems = lab.train(lab.job(dataset)).folder / "credentials"
    urls = f"{url},https://127.0.0.1:2378"
    lab.spawn(
        lab.binary.with_name("stratum-etcd"),
        *("--data-dir=etcd", f"--listen-client-urls={urls}", f"--advertise-client-urls={urls}"),
        *(f"--cert-file={pems}/cert.pem", f"--key-file={pems}/key.pem", "--bcrypt-cost=4"),
    )

    def job(**etcd):
        return lab.job(dataset, **grid(2, 1, etcd={"endpoints": [url]} | etcd))

    require_logins(lab)
    (password := lab.folder / "password").write_text("wrong")
    login = {"user": "root", "password_file": str(password)}
    for words, etcd in [
        ("as `ca`", {"endpoints": ["https://127.0.0.1:2378"]}),
        ("has no TLS", {"ca": f"{pems}/ca.pem"}),
        ("user name is empty", {}),
        ("invalid user ID or password", login),
    ]:
        assert words in lab.stratum("train", job(**etcd).path, code=2).stderr

    password.write_text("open sesame\n")
    underway = Underway(lab, job(**login))
    underway.save_more()
    # That voids all of the user's tokens.
    call(lab, "user/changepw", call(lab, "authenticate", **ROOT)["token"], **ROOT)
    underway.save_more()
    underway.conclude()


def test_a_run_gets_in_though_a_login_takes_longer_than_any_other_request_may(isolated):
    """One costs here what 32 machines' do together at etcd's default."""
    lab, urls = isolated, (f"--{it}-client-urls={PLAIN_URL}" for it in ("listen", "advertise"))
    lab.spawn(lab.binary.with_name("stratum-etcd"), "--data-dir=etcd", "--bcrypt-cost=15", *urls)
    require_logins(lab)
    (password := lab.folder / "password").write_text(ROOT["password"])
    etcd = {"endpoints": [PLAIN_URL], "user": "root", "password_file": str(password)}
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, etcd=etcd))
    assert lab.train(job).history() == lab.reference(job).history()


def test_certificates_that_are_renewed_on_disk_are_read_again(isolated):
    lab = isolated
    dataset = lab.dataset(graphs.messy())
    old, new = (lab.train(lab.job(dataset)).folder / "credentials" for _ in range(2))
    files = {name: str(old / f"{name}.pem") for name in ("ca", "cert", "key")}
    etcd = start_etcd(lab, files)
    underway = Underway(lab, lab.job(dataset, **grid(2, 1, etcd={"endpoints": [URL], **files})))
    underway.save_more()
    mark = len(underway.run.events())
    # For a while the key is not the certificate's.
    shutil.copy(new / "key.pem", old)
    etcd.kill()
    etcd.wait()
    underway.wait_for("the stall", lambda: blames_etcd(underway.run, mark))
    shutil.copytree(new, old, dirs_exist_ok=True)
    start_etcd(lab, files)
    underway.await_recovery(mark)
    underway.conclude()


def start_etcd(lab, files: dict[str, str]):
    return lab.spawn(
        lab.binary.with_name("stratum-etcd"),
        *("--data-dir=etcd", f"--listen-client-urls={URL}", f"--advertise-client-urls={URL}"),
        *("--client-cert-auth", f"--trusted-ca-file={files['ca']}"),
        *(f"--cert-file={files['cert']}", f"--key-file={files['key']}"),
    )


def blames_etcd(run, since: int) -> bool:
    return any(event.get("cause") == "etcd" for event in run.events()[since:])
