"""A run's life as its user sees it: events, exports, interrupts, resuming, and who may connect."""

import hashlib
import itertools
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

import graphs
from faults import Underway, status
from harness import grid


@pytest.fixture
def job(lab):
    return lab.job(lab.dataset(graphs.messy()), **grid(2, 2, machines=3))


def test_events_status_and_exports_agree(lab, job):
    run = lab.train(job.update(training={"keep_epochs": "all"}, cluster={"memory": "500MB"}))
    assert not lab.processes()
    assert {event["node"] for event in run.events("node_started")} == {0, 1, 2, 3}
    assert {e["role"] for e in run.events("service_started")} == {"agent", "coordinator", "etcd"}
    assert not run.events("stalled")
    assert run.events()[-1].items() >= {"event": "finished", "epoch": 6}.items()
    assert (
        status(lab, job.run).items() >= {"state": "finished", "epoch": 6, "unreachable": []}.items()
    )
    for saved in run.events("epoch_saved"):
        assert len(set(saved["machines"])) >= 2
        assert saved["bytes_between_nodes"] > 0 and 0 < saved["peak_node_bytes"] <= 500e6
        assert ("test_score" in saved) == (saved["epoch"] % 2 == 0)
        tensors = lab.export(run, "--epoch", saved["epoch"])
        joined = b"".join(tensors[name].tobytes() for name in sorted(tensors))
        assert hashlib.sha256(joined).hexdigest() == saved["weights_sha256"]
    lab.stratum("verify", run)


def test_only_a_local_cluster_is_called_emulated(lab, job):
    assert status(lab, lab.train(job))["emulated"]
    assert not status(lab, lab.reference(job))["emulated"]


def test_an_export_is_as_readable_as_any_other_file(lab, job):
    lab.stratum("export", lab.reference(job), weights := lab.fresh("weights"))
    assert weights.stat().st_mode == job.path.stat().st_mode


def test_an_export_and_then_its_name_are_synced(lab, job):
    source, spy = lab.fresh("spy", ".c"), lab.fresh("spy", ".so")
    source.write_text("""
        #include <stdio.h>
        #include <sys/stat.h>
        int fsync(int file) {
            struct stat found;
            return fstat(file, &found) || dprintf(2, "synced %lu\\n", found.st_ino) < 0;
        }""")
    lab.run("cc", "-shared", "-fPIC", "-o", spy, source)
    weights = lab.fresh("weights")
    told = lab.stratum("export", lab.reference(job), weights.name, env={"LD_PRELOAD": spy}).stderr
    synced = [int(inode) for inode in re.findall(r"synced (\d+)", told)]
    assert synced[-2:] == [weights.stat().st_ino, lab.folder.stat().st_ino]


def test_a_reader_that_has_gone_fails_no_command(lab, job):
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing) as gone:
        for command in (["generate", "graph", "--vertices=9"], ["train", job], ["verify", job.run]):
            subprocess.run(
                [lab.binary, *command], cwd=lab.folder, stdout=gone, stderr=gone, check=True
            )


@pytest.mark.parametrize("staleness", [0, 2])
def test_more_epochs_on_another_grid_continue_the_same_history(lab, job, staleness):
    lab.train(job.update(training={"staleness": staleness}))
    lab.train(job)
    assert job.run.latest_epoch() == 6
    lab.train(job.update(training={"epochs": 12}, **grid(1, 3, machines=3)))
    assert job.run.events("resumed")[-1]["epoch"] == 6
    assert job.run.history() == lab.reference(job).history()


def test_a_changed_job_is_refused_by_name(lab, job):
    history = lab.train(job).history()
    changes = {
        "hidden_channels": {"model": {"hidden_channels": 32}},
        "seed": {"training": {"seed": 1}},
        "dataset": {"dataset": str(lab.dataset(graphs.undirected()))},
    }
    original = dict(job.tables)
    for name, change in changes.items():
        job.tables = dict(original)
        assert name in lab.stratum("train", job.update(**change), code=2).stderr
    assert job.run.history() == history


def test_predictions_follow_a_dataset_that_has_moved(lab, job):
    first = shutil.copytree(job.tables["dataset"], lab.fresh("dataset"))
    run = lab.train(job.update(dataset=str(first)))
    lab.stratum("predict", run, before := lab.fresh("logits", ".npy"))
    first.rename(lab.folder / "moved")
    after = lab.fresh("logits", ".npy")
    for wrong in ([], ["--dataset", lab.dataset(graphs.undirected())]):
        assert "--dataset" in lab.stratum("predict", run, after, *wrong, code=2).stderr
    lab.stratum("predict", run, after, "--dataset", "moved")
    assert after.read_bytes() == before.read_bytes()


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupt_leaves_no_process_and_loses_nothing(lab, job, stop):
    underway = Underway(lab, job)
    underway.save_more()
    # A terminal signals the whole foreground group.
    os.killpg(underway.train.pid, stop)
    underway.train.finish(code=None)
    assert not lab.processes()
    latest = job.run.latest_epoch()
    assert status(lab, job.run).items() >= {"state": "stopped", "epoch": latest}.items()
    underway.conclude()


def test_a_second_train_is_turned_away(lab, job):
    first = Underway(lab, job)
    first.save_more()
    second = lab.start("train", job)
    second.finish(code=None)
    assert second.returncode != 0 and first.train.poll() is None
    assert status(lab, job.run)["state"] == "training"


def answers(address, *requests: bytes) -> list[bytes]:
    """What a port says to each request, in the clear and over TLS without a certificate."""
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.check_hostname, anonymous.verify_mode = False, ssl.CERT_NONE
    heard = []
    for request in requests:
        for wrap in (lambda plain: plain, anonymous.wrap_socket):
            try:
                with wrap(socket.create_connection(address, timeout=1)) as connection:
                    connection.sendall(request)
                    heard.append(connection.recv(4096))
            except OSError:
                heard.append(b"")
    return heard


def test_strangers_get_nothing_at_any_port_and_disturb_nothing(lab, job):
    underway = Underway(lab, job)
    underway.save_more()
    sockets = [each for process in lab.processes() for each in process.net_connections()]
    ports = [each.laddr for each in sockets if each.status == psutil.CONN_LISTEN]
    assert len(ports) >= 4 + 3 + 3 * 2, "nodes, agents, and etcd's clients and peers"
    assert all(port.ip.startswith("127.") for port in ports)
    page = b"GET /version HTTP/1.1\r\nHost: stratum\r\nConnection: close\r\n\r\n"
    lingering = [socket.create_connection(port) for port in ports]
    with ThreadPoolExecutor(len(ports)) as pool:
        heard = pool.map(lambda port: answers(port, page, random.Random(0).randbytes(999)), ports)
    for answer in itertools.chain(*heard):
        # Nothing, a TLS alert, or Go's remark that this is a TLS port.
        assert answer == b"" or answer[0] == 0x15 or answer.startswith(b"HTTP/1.0 400")
    underway.save_more()
    assert not job.run.events("stalled")
    for connection in lingering:
        connection.close()

    # Unlike `rglob`, this walks on when an old epoch's folder is removed under it.
    files = [Path(folder, name) for folder, _, names in os.walk(job.run.folder) for name in names]
    secrets = [path for path in files if path.name == "token" or path.name.endswith("key.pem")]
    assert secrets and all(path.stat().st_mode & 0o077 == 0 for path in secrets)
