"""The Ray launcher's lists of hosts, with bad input and at scale. Ray itself is stood in for."""

import dataclasses
import json
import os
import random
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

pytest.importorskip("ray")

from stratum import _ray

ANYTHING = _ray.Search(epochs=[(0, 2**64 - 1)])


class Head(dict):
    """Ray's table of keys, which counts those that it hands out."""

    handed_out = 0

    def _internal_kv_put(self, key: bytes, value: bytes) -> None:
        self[key] = value

    def _internal_kv_get(self, key: bytes) -> bytes | None:
        self.handed_out += 1
        return self.get(key)

    def _internal_kv_list(self, prefix: bytes) -> list[bytes]:
        keys = [key for key in self if key.startswith(prefix)]
        self.handed_out += len(keys)
        return keys


class Cluster:
    """One node that answers, with the store of a former `host`, and one host that is away."""

    def __init__(self, folder: Path, monkeypatch, host: str = "10.0.0.2", away: str = "10.0.0.3"):
        blank = dict.fromkeys(field.name for field in dataclasses.fields(_ray.Request))
        places = {"run_id": "run", "hosts": str(folder / "ray"), "scratch": str(folder / "scratch")}
        self.request, self.head = _ray.Request(**blank | places), Head()
        self.hosts, self.disk = folder / "ray", folder / "scratch" / host
        (self.hosts / host / "reservations/group").mkdir(parents=True)
        (self.disk / "run").mkdir(parents=True)
        (self.disk / "run/ledger").write_text("records")
        (self.disk / "group.hosts").write_text(
            "\n\n".join([host, f"{host}@01", away, f"{away}@02"])
        )
        node = {"NodeID": "n", "NodeManagerAddress": host, "Alive": True, "Resources": {"CPU": 1}}
        monkeypatch.setattr(_ray, "internal_kv", self.head)
        monkeypatch.setattr(_ray.ray, "nodes", lambda: [node])
        monkeypatch.setattr(_ray.ray, "get", lambda value, timeout: value)
        monkeypatch.setattr(_ray, "_on", lambda _, function: SimpleNamespace(remote=function))
        monkeypatch.setattr(_ray, "_answers", lambda asked, _: asked)

    def absent(self, *gone: str) -> list[str]:
        found = _ray._search(self.request, dataclasses.replace(ANYTHING, gone=gone), set())
        # The command waits for ever for an answer that is no UTF-8.
        json.dumps(found, ensure_ascii=False).encode()
        return found["hosts"]


def test_local_shards_are_fetched_too(tmp_path, monkeypatch):
    cluster, shard = Cluster(tmp_path, monkeypatch), "local/epochs/000007/stage-0.safetensors"
    (cluster.disk / "run" / shard).parent.mkdir(parents=True)
    (cluster.disk / "run" / shard).write_text("weights")
    cluster.absent()
    assert (cluster.hosts / "10.0.0.2" / shard).read_text() == "weights"


def test_a_store_that_cannot_be_listed_is_not_taken_for_an_empty_one(tmp_path, monkeypatch):
    cluster = Cluster(tmp_path, monkeypatch)
    (cluster.disk / "run/epochs").symlink_to("epochs")
    assert cluster.absent() == ["10.0.0.2", "10.0.0.3"]


@pytest.mark.parametrize("hosts", [("gpu-1.lab", "gpu_2"), ("::1", "FE80::2%eth0")])
def test_hosts_are_read_and_missed_whatever_ray_calls_them(tmp_path, monkeypatch, hosts):
    cluster = Cluster(tmp_path, monkeypatch, *hosts)
    assert cluster.absent() == [hosts[1]]
    assert (cluster.hosts / hosts[0] / "ledger").read_text() == "records"
    assert cluster.absent(hosts[1]) == cluster.absent() == []


def test_what_is_no_host_is_not_waited_for(tmp_path, monkeypatch):
    cluster = Cluster(tmp_path, monkeypatch)
    (cluster.hosts / "notes.txt").touch()
    for name in (".snapshot", os.fsdecode(b"\xff"), "a,b"):
        (cluster.hosts / name).mkdir()
    for entry in (b"\xff", b"..", b"", b"/"):
        cluster.head[cluster.request.host_key() + entry] = b"served"
    assert cluster.absent() == ["10.0.0.3"]


@pytest.mark.parametrize("make", [os.mkdir, os.mkfifo, lambda it: os.symlink("/dev/zero", it)])
def test_a_list_that_is_no_file_hides_no_store(tmp_path, monkeypatch, make):
    cluster = Cluster(tmp_path, monkeypatch)
    (cluster.hosts / "10.0.0.3").mkdir()
    (cluster.disk / "group.hosts").unlink()
    make(cluster.disk / "group.hosts")
    assert cluster.absent() == ["10.0.0.3"]
    assert (cluster.hosts / "10.0.0.2/ledger").exists()


@pytest.mark.parametrize("make", [os.mkdir, os.mkfifo, lambda it: it.write_bytes(b"\xff")])
def test_a_damaged_record_of_gone_gives_no_host_up(tmp_path, monkeypatch, make):
    cluster = Cluster(tmp_path, monkeypatch)
    (cluster.hosts / "10.0.0.3").mkdir()
    make(cluster.hosts / "10.0.0.3/gone")
    assert cluster.absent() == ["10.0.0.3"]
    assert cluster.absent("10.0.0.3") == []


def test_a_damaged_byte_hides_no_host_and_the_advice_ends_any_wait(tmp_path, monkeypatch):
    cluster, draw = Cluster(tmp_path, monkeypatch), random.Random(0)
    good = (notes := cluster.disk / "group.hosts").read_bytes()
    monkeypatch.setattr(os, "fsync", lambda _: None)
    for count in [1, 1, 1, 5, 50] * 100:
        bad = bytearray(good)
        for _ in range(count):
            bad[draw.randrange(len(bad))] = draw.choice([draw.randrange(256), *b"./@\0\n"])
        notes.write_bytes(bad)
        absent = cluster.absent()
        assert count > 1 or "10.0.0.3" in absent, bad
        assert cluster.absent(*",".join(absent).split(",")) == [], bad
        for host in absent:
            shutil.rmtree(cluster.hosts / host)
    assert {it.name for it in tmp_path.iterdir()} == {"ray", "scratch"}


def test_a_host_asks_the_head_for_one_key_until_another_comes(tmp_path, monkeypatch):
    cluster = Cluster(tmp_path, monkeypatch)
    notes = _ray.HostNotes(cluster.request, cluster.disk / "group.hosts")
    _ray._tell_head(cluster.request, *(f"host{number}" for number in range(1000)))
    notes.update()
    cluster.head.handed_out = 0
    notes.update()
    assert cluster.head.handed_out == 1
    _ray._tell_head(cluster.request, "newcomer")
    notes.update()
    assert "newcomer" in cluster.absent()


def test_a_machine_that_restarts_asks_only_a_few_of_a_thousand(tmp_path, monkeypatch):
    cluster, asked = Cluster(tmp_path, monkeypatch), []

    def get_actor(name: str):
        asked.append(name)
        answer = {"born": 0, "address": "somewhere"}
        return SimpleNamespace(introduce=SimpleNamespace(remote=lambda: answer))

    names = [f"{cluster.request.reservation}-m{number}" for number in range(1000)]
    monkeypatch.setattr(_ray.ray.util, "list_named_actors", lambda: names)
    monkeypatch.setattr(_ray.ray, "get_actor", get_actor)
    assert _ray._oldest_agent(cluster.request, "m0") == "somewhere" and len(asked) < 50


def test_a_collector_leaves_another_run_in_its_folder_s_place_alone(tmp_path, monkeypatch):
    request = dataclasses.replace(Cluster(tmp_path, monkeypatch).request, credentials=str(tmp_path))
    (token := tmp_path / "token").write_text("ours")
    asked = []
    monkeypatch.setattr(
        _ray.ray, "get_runtime_context", lambda: SimpleNamespace(current_actor=None)
    )
    monkeypatch.setattr(_ray.Collector, "_watch", lambda *_: None)
    collector = _ray.Collector(request, None, b"", _ray._secrets(request))
    collector._stratum = lambda word, *_: asked.append(word) or b'{"state": "finished"}'
    for owner in ("theirs", "ours"):
        token.write_text(owner)
        for _ in range(_ray.LOOKS_AT_THE_END):
            collector.look()
    assert asked == ["status"] * _ray.LOOKS_AT_THE_END + ["collect"]
