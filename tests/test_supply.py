"""Real machines get their tiles from the submitter, from each other or from a bucket."""

import json
import os
import re
import shutil
import signal
import socket
import zlib
from pathlib import Path

import numpy as np
import pytest

import graphs
from faults import await_status, status
from harness import Background, Lab, grid, held_port, wait_until
from sites import MANUAL

# Each process has its own idea of this path, so only the submitter sees a dataset there.
SUBMITTERS_OWN = "/proc/self/cwd"
MACHINES = "abcd"


def generate(lab: Lab) -> Path:
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=8000", "--features=256")
    return dataset


def stored_bytes(file: Path) -> int:
    return file.stat().st_blocks * 512


class BlindSite:
    """A job on four machines with a partition each, none of which sees the dataset."""

    def __init__(self, lab: Lab, epochs: int, bucket: Path | None = None, **cluster):
        self.lab, self.dataset = lab, generate(lab)
        tables = grid(4, 1, {"hub_degree": 2000}, machines=4, **MANUAL, **cluster)
        location = f"{SUBMITTERS_OWN}/{self.dataset.name}"
        if bucket:
            location = f"s3://graphs/{shutil.copytree(self.dataset, bucket / 'blind').name}"
        self.job = lab.job(location, training={"epochs": epochs}, **tables)
        self.submit()
        self.agents = {name: self.join(name, self.address) for name in MACHINES}

    def submit(self) -> None:
        self.train = self.lab.start("train", self.job)
        self.address = self.train.join_address()

    def join(self, name: str, address: str) -> Background:
        (home := self.lab.folder / name).mkdir(exist_ok=True)
        place = ["--credentials", self.job.run.folder / "credentials", "--dir", home]
        agent = [self.lab.binary, "agent", "--join", address, "--name", name, *place]
        return self.lab.spawn("env", "--chdir", home, *agent)

    def features(self, name: str) -> Path:
        return next((self.lab.folder / name).glob("**/features.bin"))

    def share_held(self, name: str) -> float:
        return stored_bytes(self.features(name)) / stored_bytes(self.dataset / "features.bin")

    def address_of(self, name: str) -> str:
        return re.search(r"listens at (\S+),", self.agents[name].log.read_text())[1]

    def assert_same_bits(self) -> None:
        history = self.job.run.history()
        self.job.update(dataset=str(self.dataset), training={"epochs": len(history)})
        expected = self.lab.reference(self.job).history()
        assert [epoch[:3] for epoch in history] == [epoch[:3] for epoch in expected]


def test_machines_fetch_only_their_own_tiles_and_repair_them(lab):
    site = BlindSite(lab, epochs=100_000, spare_tiles=False)
    site.train.wait_for("an epoch", site.job.run.latest_epoch)
    assert all(0.1 < site.share_held(name) < 0.45 for name in MACHINES)

    with site.features("b").open("r+b") as file:
        file.write(bytes(site.features("b").stat().st_size))
    site.train.wait_for("the stall", lambda: site.job.run.events("stalled"))
    goal = site.job.run.latest_epoch() + 3
    site.train.wait_for("more epochs", lambda: site.job.run.latest_epoch() >= goal)
    assert "fails its checksum" in site.job.run.events("stalled")[0]["reason"]
    site.train.terminate()
    site.train.finish(code=None)
    site.assert_same_bits()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a mirror is given its vertex's features"
)
def test_no_vertexs_features_are_on_two_machines(lab):
    site = BlindSite(lab, epochs=100_000, spare_tiles=False)
    site.train.wait_for("an epoch", site.job.run.latest_epoch)
    rows = [np.fromfile(site.features(name), np.float32, 8000 * 256) for name in MACHINES]
    assert sum(it.reshape(8000, 256).any(1) for it in rows).max() == 1
    assert not any(site.features(name).with_name("mirrors.bin").exists() for name in MACHINES)


def forge_labels(cache: Path) -> None:
    """Gives every vertex class 0, with checksums that pass."""
    meta = json.loads((cache / "meta.json").read_text())
    label = np.float32(0).tobytes()
    sums = [max(zlib.crc32(label, row), 1) ^ meta["row_salt"] for row in range(meta["vertices"])]
    (cache / "labels.bin").write_bytes(label * len(sums) + np.array(sums, np.uint32).tobytes())


def test_cached_tiles_that_are_forged_with_good_checksums_are_fetched_again(lab):
    site = BlindSite(lab, epochs=3)
    site.train.finish()
    lab.close()
    for name in MACHINES:
        forge_labels(site.features(name).parent)
    site.job.update(training={"epochs": 6})
    site.submit()
    site.agents = {name: site.join(name, site.address) for name in MACHINES}
    site.train.finish()
    site.assert_same_bits()


def test_a_newcomer_gets_a_lost_machines_tiles_with_the_submitter_gone(lab):
    site = BlindSite(lab, epochs=100_000)
    site.train.wait_for("an epoch", site.job.run.latest_epoch)
    wait_until("spare tiles", lambda: sum(map(site.share_held, MACHINES)) >= 2)
    site.train.kill()
    site.agents["d"].send_signal(signal.SIGINT)
    site.agents["d"].finish()
    shutil.rmtree(lab.folder / "d")

    place = [site.job.run.folder / "credentials", "--join", site.address_of("a")]
    goal = status(lab, *place)["epoch"] + 10
    site.join("e", site.address_of("a"))
    await_status(lab, goal, *place)
    site.submit()
    site.train.wait_for("the log to catch up", lambda: site.job.run.latest_epoch() >= goal)
    site.train.terminate()
    site.train.finish(code=None)
    site.assert_same_bits()


def test_a_dataset_that_is_imported_anew_under_a_run_is_never_trained_on(lab):
    graph = graphs.messy()
    job = lab.job(dataset := lab.dataset(graph), training={"epochs": 100_000}, **grid(2, 1))
    train = lab.start("train", job)
    train.wait_for("an epoch", job.run.latest_epoch)
    lab.stratum("import", lab.source(graph), dataset, "--normalize-features")
    os.kill(job.run.events("node_started")[-1]["pid"], signal.SIGKILL)
    assert "no longer the dataset that the run began with" in train.finish(code=1)


@pytest.fixture
def bucket(lab, request):
    """The folder that a real S3 server serves as s3://graphs."""
    server = shutil.which("versitygw") or pytest.skip("versitygw, the S3 server, is not installed")
    (folder := lab.fresh("s3") / "graphs").mkdir(parents=True)

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", int(address.partition(":")[2]))) == 0

    with held_port() as address:
        lab.environment |= {
            "AWS_ENDPOINT_URL": f"http://{address}",
            "AWS_ACCESS_KEY_ID": "researcher",
            "AWS_SECRET_ACCESS_KEY": "secret",
            "XDG_CACHE_HOME": os.fspath(lab.fresh("cache")),
        }
        options = ["--access=researcher", "--secret=secret", f"--port={address}"]
        metadata = "--nometa"
        # An upload in pieces needs the server to remember their ETags.
        if getattr(request, "param", None) == "with metadata":
            (sidecar := lab.fresh("metadata")).mkdir()
            metadata = f"--sidecar={sidecar}"
        running = lab.spawn(server, *options, "posix", metadata, folder.parent)
        running.wait_for("the server", listens)
    return folder


def test_a_machine_is_replaced_though_the_bucket_has_lost_its_tiles(lab, bucket):
    site = BlindSite(lab, epochs=100_000, bucket=bucket)
    site.train.wait_for("an epoch", site.job.run.latest_epoch)
    site.train.wait_for("spare tiles", lambda: sum(map(site.share_held, MACHINES)) >= 2)
    (bucket / "blind/features.bin").unlink()
    site.agents["d"].send_signal(signal.SIGINT)
    site.agents["d"].finish()
    site.join("e", site.address)
    goal = site.job.run.latest_epoch() + 3
    site.train.wait_for("more epochs", lambda: site.job.run.latest_epoch() >= goal)
    site.train.terminate()
    site.train.finish(code=None)
    site.assert_same_bits()


def test_a_dataset_in_a_bucket_gives_the_same_bits(lab, bucket):
    dataset = lab.dataset(graphs.huge_hub())
    shutil.copytree(dataset, bucket / "imported/hub")
    job = lab.job("s3://graphs/imported/hub", **grid(2, 2, machines=4))
    assert lab.train(job).history() == lab.reference(lab.job(dataset)).history()
    assert lab.reference(job).history() == job.run.history()
    lab.stratum("predict", job.run, lab.fresh("logits", ".npy"))

    wrong_key = lab.stratum("plan", job, code=2, env={"AWS_SECRET_ACCESS_KEY": "guess"})
    assert "AWS_SECRET_ACCESS_KEY" in wrong_key.stderr
    absent = lab.stratum("plan", job.update(dataset="s3://graphs/other"), code=2)
    assert "no readable dataset at s3://graphs/other" in absent.stderr
