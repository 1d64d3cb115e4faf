"""Someone with no credentials reads nothing, and holds nobody up."""

import contextlib
import http.client
import os
import re
import resource
import shutil
import signal
import socket
import ssl
import time
from pathlib import Path
from urllib.parse import urlsplit

import graphs
from crowds import Crowd
from harness import grid


def test_idle_connections_do_not_take_the_metrics_away(lab):
    run = lab.reference(lab.job(lab.dataset(graphs.directed())))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    lab.prefix = ["prlimit", "--nofile=1024:"]
    server = lab.start("report", run, "--serve")
    server.wait_for("its URL", lambda: server.log.read_text().endswith("\n"))
    url = urlsplit(server.log.read_text().strip())

    def scrape(link: http.client.HTTPConnection) -> int:
        link.request("GET", f"/metrics?{url.query}")
        (response := link.getresponse()).read()
        return response.status

    with contextlib.ExitStack() as links:
        early, late = (http.client.HTTPConnection(url.netloc, timeout=60) for _ in range(2))
        assert scrape(early) == 200
        for number in range(1100):
            stranger = links.enter_context(socket.create_connection((url.hostname, url.port), 60))
            stranger.sendall(b"GET /metrics HTTP/1.1\r\nHost:"[: number % 30])
        assert (scrape(early), scrape(late)) == (200, 200)


def test_scoring_pairs_shows_the_weights_to_nobody(lab):
    graph = graphs.directed()
    edges = graph["edge_index"]
    pairs = {"edge_index": edges, "x": graph["x"], "train_edge_index": edges[:, :500]}
    run = lab.train(lab.job(lab.dataset(pairs)))
    (public := lab.fresh("public")).mkdir()
    (asked := lab.fresh("pairs", ".tsv")).write_text("1\t2\n")
    command, modes = lab.start("predict", run, public / "scores.tsv", "--pairs", asked), set()
    while command.poll() is None:
        with contextlib.suppress(FileNotFoundError):
            modes |= {it.stat().st_mode & 0o777 for it in public.iterdir() if it.is_dir()}
        time.sleep(0.005)
    command.finish()
    assert modes == {0o700}
    (public / "scores.tsv").chmod(0o600)
    lab.stratum("predict", run, public / "scores.tsv", "--pairs", asked)
    assert (public / "scores.tsv").stat().st_mode & 0o777 == 0o600


def test_an_export_leaves_a_closed_file_closed(lab):
    run = lab.reference(lab.job(lab.dataset(graphs.directed())))
    (out := lab.fresh("weights")).touch(0o600)
    lab.stratum("export", run, out)
    assert out.stat().st_size and out.stat().st_mode & 0o777 == 0o600


def test_a_stopped_run_goes_on_under_new_credentials(lab):
    job = lab.job(lab.dataset(graphs.directed()), training={"epochs": 2}, **grid(2, 1))
    credentials = lab.train(job).folder / "credentials"
    leaked = (credentials / "token").read_text()
    shutil.rmtree(credentials)
    job.update(training={"epochs": 4})
    history = lab.train(job).history()
    assert (credentials / "token").read_text() != leaked
    assert [it[:3] for it in history] == [it[:3] for it in lab.reference(job).history()]


def test_idle_connections_keep_nobody_from_etcd(lab):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    lab.prefix = ["prlimit", "--nofile=1024"]
    job = lab.job(lab.dataset(graphs.directed()), training={"epochs": 10**6, "save_every": 100})
    lab.start("train", job).wait_for("an epoch", job.run.latest_epoch)
    members = [it for it in job.run.events("service_started") if it["role"] == "etcd"]
    host, port = members[-1]["address"].split(":")
    credentials = job.run.folder / "credentials"
    tls = ssl.create_default_context(cafile=credentials / "ca.pem")
    tls.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")

    def call() -> None:
        with socket.create_connection((host, int(port)), 5) as link:
            tls.wrap_socket(link, server_hostname="stratum").close()

    call()
    with contextlib.ExitStack() as links:
        # They queue for four times as many places as etcd has.
        for _ in range(3600):
            links.enter_context(socket.create_connection((host, int(port)), 60))
        call()


def test_a_coordinator_is_replaced_while_strangers_crowd_all_of_etcds_ports(lab):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    lab.prefix = ["prlimit", "--nofile=1024"]
    training = {"epochs": 10**6, "save_every": 10}
    job = lab.job(lab.dataset(graphs.directed()), training=training, **grid(3, 1, machines=3))
    train = lab.start("train", job)

    def pids(role):
        return [it["pid"] for it in job.run.events("service_started") if it["role"] == role]

    train.wait_for("three members", lambda: job.run.latest_epoch() and len(pids("etcd")) >= 3)
    commands = "".join(Path(f"/proc/{pid}/cmdline").read_text() for pid in pids("etcd")[-3:])
    ports = re.findall(r"--listen-\w+-urls=https://([\d.]+):(\d+)", commands)
    assert len(ports) == 6

    with contextlib.closing(Crowd()) as crowd:

        def hold_on_until(epoch):
            crowd.press_on()
            return job.run.latest_epoch() > epoch

        for host, port in ports * 2000:
            crowd.dial((host, int(port)))
        os.kill(pids("coordinator")[-1], signal.SIGKILL)
        goal = job.run.latest_epoch() + 100
        train.wait_for("more epochs", lambda: hold_on_until(goal))


def member_of_a_run(lab, side: str, limit: int | None = None):
    """Starts a run. Returns it, a member's process, and that member's port for this `side`."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    lab.prefix = ["prlimit", f"--nofile={limit}"] if limit else []
    job = lab.job(lab.dataset(graphs.directed()), training={"epochs": 10**6, "save_every": 1000})
    lab.start("train", job).wait_for("an epoch", job.run.latest_epoch)
    pid = [it["pid"] for it in job.run.events("service_started") if it["role"] == "etcd"][-1]
    command = Path(f"/proc/{pid}/cmdline").read_text()
    (address,) = re.findall(rf"--listen-{side}-urls=https://([\d.]+):(\d+)", command)
    return job.run, pid, address


def test_handshakes_that_trickle_do_not_pile_up_at_etcds_port_for_peers(lab):
    limit, links = 256, []
    _, _, address = member_of_a_run(lab, "peer", limit)

    def is_open(link) -> bool:
        with contextlib.suppress(OSError):
            return bool(link.send(b"\0"))
        return False

    with contextlib.ExitStack() as crowd:
        # Each wave has outlived the time for a handshake when the next one comes.
        for seconds in (12, 12, 2):
            for _ in range(limit // 4):
                links.append(crowd.enter_context(socket.create_connection(address, 60)))
                links[-1].send(b"\x16\x03\x01\x3f\x00")
            for _ in range(seconds):
                time.sleep(1)
                links = list(filter(is_open, links))
        assert len(links) <= limit // 2


def test_long_hellos_that_never_end_take_little_of_etcds_memory(lab):
    _, pid, address = member_of_a_run(lab, "peer")
    record = b"\x16\x03\x01\x3e\x80" + b"\x01\x00\xff\xff".ljust(16_000, b"\0")
    with contextlib.ExitStack() as crowd:
        for _ in range(3000):
            link = crowd.enter_context(socket.create_connection(address, 60))
            with contextlib.suppress(ConnectionError):
                link.sendall(4 * record)
        time.sleep(3)
        (peak,) = re.findall(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
        assert int(peak) < 280_000


def test_strangers_who_say_hello_keep_nobody_from_etcd(lab):
    run, _, address = member_of_a_run(lab, "client", 256)
    credentials, hello = run.folder / "credentials", ssl.MemoryBIO()
    tls = ssl.create_default_context(cafile=credentials / "ca.pem")
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="stratum").do_handshake()
    tls.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    with contextlib.ExitStack() as crowd:
        for words in [hello.read()] * 3600:
            crowd.enter_context(socket.create_connection(address, 60)).send(words)
        # Machines give a member a second.
        with socket.create_connection(address, 1) as link:
            tls.wrap_socket(link, server_hostname="stratum").close()
