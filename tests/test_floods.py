"""Strangers who begin TLS handshakes without end hold nobody up, since the run's calls knock."""

import contextlib
import hmac
import os
import re
import resource
import signal
import socket
import ssl
import time
from pathlib import Path

import psutil

import graphs
from crowds import Crowd
from harness import grid

# Where a hello has its random bytes.
RANDOM = slice(11, 43)


def a_hello() -> bytes:
    tls, hello = ssl.create_default_context(), ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="stratum").do_handshake()
    return hello.read()


def knock(key: bytes, nonce: bytes) -> bytes:
    return nonce + hmac.digest(key, nonce, "sha256")[:16]


def knocking(hello: bytes, random: bytes) -> bytes:
    return hello[: RANDOM.start] + random + hello[RANDOM.stop :]


def pids(run, role):
    return [it["pid"] for it in run.events("service_started") if it["role"] == role]


def ports_in(command, side=r"\w+"):
    found = re.findall(rf"--listen-{side}-urls=https://([\d.]+):(\d+)", command)
    return [(host, int(port)) for host, port in found]


def three_members(lab):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    training = {"epochs": 10**6, "save_every": 10}
    job = lab.job(lab.dataset(graphs.directed()), training=training, **grid(3, 1, machines=3))
    train, run = lab.start("train", job), job.run
    train.wait_for("three members", lambda: run.latest_epoch() and len(pids(run, "etcd")) >= 3)
    return train, run


def test_etcd_answers_all_who_knock_and_few_of_the_others(lab):
    _, run = three_members(lab)
    member, hello = pids(run, "etcd")[-1], a_hello()
    key = psutil.Process(member).environ()["STRATUM_KNOCK"].encode()

    def call(crowd, address, hellos) -> list[socket.socket]:
        links = []
        for words in hellos:
            links.append(crowd.enter_context(socket.create_connection(address, 60)))
            links[-1].sendall(words)
        return links

    def is_answered(link) -> bool:
        link.setblocking(False)
        with contextlib.suppress(BlockingIOError, ConnectionResetError):
            return bool(link.recv(1))
        return False

    for address in ports_in(Path(f"/proc/{member}/cmdline").read_text()):
        knocks = [knocking(hello, knock(key, os.urandom(16))) for _ in range(600)]
        with contextlib.ExitStack() as crowd:
            for link in call(crowd, address, knocks):
                random = link.recv(RANDOM.stop, socket.MSG_WAITALL)[RANDOM]
                # Nobody may learn a knock from an answer.
                assert len(random) == 32 and random != knock(key, random[:16])
        for hellos in (knocks, [hello] * 600):
            with contextlib.ExitStack() as crowd:
                began, links = time.monotonic(), call(crowd, address, hellos)
                time.sleep(1)
                assert sum(map(is_answered, links)) <= 2 + 50 * (time.monotonic() - began)


def test_etcd_waits_for_a_crowd_of_machines_that_are_slow_to_knock(lab):
    _, run = three_members(lab)
    member, hello = psutil.Process(pids(run, "etcd")[-1]), a_hello()
    key = member.environ()["STRATUM_KNOCK"].encode()
    [address] = ports_in(" ".join(member.cmdline()), "client")
    with contextlib.ExitStack() as crowd:
        links = [crowd.enter_context(socket.create_connection(address, 60)) for _ in range(400)]
        time.sleep(0.5)
        for link in links:
            link.sendall(knocking(hello, knock(key, os.urandom(16))))
        assert all(link.recv(1) for link in links)


def first_knock(listener) -> bytes:
    listener.settimeout(60)
    while True:
        with listener.accept()[0] as link:
            if hello := link.recv(RANDOM.stop, socket.MSG_WAITALL):
                return hello[RANDOM]


def test_machines_and_members_knock(lab):
    """The test stands in for a member, and then for its peer."""
    told, stand_in = lab.fresh("told"), lab.fresh("etcd")
    stand_in.write_text(f'#!/bin/sh\necho "$STRATUM_KNOCK $*" > {told}\nsleep 600\n')
    stand_in.chmod(0o700)
    job = lab.job(lab.dataset(graphs.directed()), **grid(1, 1, machines=1, copies=1))
    train = lab.start("train", job, env={"STRATUM_ETCD": str(stand_in)})
    words = train.wait_for("a member", lambda: told.exists() and told.read_text())
    key, *flags = words.split()
    with socket.create_server(*ports_in(words, "client"), reuse_port=True) as member:
        random = first_knock(member)
        assert random == knock(key.encode(), random[:16])
    lab.close()

    with socket.create_server(("127.0.0.1", 0)) as peer:
        other = f",other=https://127.0.0.1:{peer.getsockname()[1]}"
        flags = [it + other * it.startswith("--initial-cluster=") for it in flags]
        lab.spawn(lab.binary.with_name("stratum-etcd"), *flags, env={"STRATUM_KNOCK": key})
        random = first_knock(peer)
        assert random == knock(key.encode(), random[:16])


def test_a_run_recovers_in_a_flood_of_hellos_at_all_of_its_ports(lab):
    train, run = three_members(lab)
    links = (link for it in lab.processes() for link in it.net_connections("tcp4"))
    ports, hello = {it.laddr for it in links if it.status == psutil.CONN_LISTEN}, a_hello()
    assert len(ports) > 12

    with contextlib.closing(Crowd(hello)) as crowd:

        def flood_until(is_over):
            crowd.press_on()
            return is_over()

        def keep_flooding(what, is_over):
            train.wait_for(what, lambda: any(flood_until(is_over) for _ in range(20)))

        for address in [*ports] * 600:
            crowd.dial(address)
        for role in ("coordinator", "etcd"):
            before = pids(run, role)
            os.kill(before[-1], signal.SIGKILL)
            keep_flooding(f"another {role}", lambda: pids(run, role) != before)  # noqa: B023
            goal = run.latest_epoch() + 100
            keep_flooding("more epochs", lambda: run.latest_epoch() > goal)  # noqa: B023
