"""A cluster of network namespaces on one host, to which a benchmark deals faults."""

import contextlib
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import psutil
import tomli_w

from runs import BINARY

SUBNET, PORT = "192.0.2", 7400
#: Faults begin once this epoch is saved.
WARM = 2
#: A run that saves nothing for this long is taken to need a person.
PATIENCE = 150


def sh(*command: object) -> None:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert done.returncode == 0, f"{command}: {done.stderr}"


def wait_for(probe: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not probe():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def send(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def sandboxed(*arguments: object) -> list[str]:
    """A command whose end takes all its processes and links with it."""
    unshare = ["unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
    return [*unshare, "bash", "-c", '"$@"; exit $?', "trial", sys.executable, *map(str, arguments)]


class Cluster:
    """`stratum train` on a host called desk, and agents that are started by hand."""

    def __init__(
        self,
        folder: Path,
        job: dict,
        link_mbit: float | None = None,
        has_own_cores: bool = False,
        caps_both_ways: bool = False,
        racks: int = 0,
    ) -> None:
        self.caps_both_ways, self.racks = caps_both_ways, racks
        self.folder, self.link_mbit, self.has_own_cores = folder, link_mbit, has_own_cores
        self.run, self.credentials = folder / "run", folder / "credentials"
        self.job = job | {"run": str(self.run)}
        self.job["cluster"] |= {"launcher": "manual", "listen": f"{SUBNET}.1:{PORT}"}
        self.hosts, self.mains, self.result = [], {}, {"notes": [], "person": []}
        self.environment = os.environ | {"XDG_CACHE_HOME": str(folder / "cache")}
        sh("mount", "-t", "tmpfs", "tmpfs", "/run")
        sh("ip", "link", "add", "switch", "up", "type", "bridge")

    def launch(self, spares: int = 0) -> None:
        self.plug_in("desk")
        self.train()
        assert wait_for((self.run / "credentials").exists, 60), "no credentials"
        time.sleep(0.5)
        shutil.copytree(self.run / "credentials", self.credentials)
        for _ in range(self.job["cluster"]["machines"]):
            self.add_machine()
        assert wait_for(lambda: self.events("node_started"), 120), "no node started"
        for _ in range(spares):
            self.add_machine()

    def plug_in(self, host: str) -> None:
        self.hosts.append(host)
        sh("ip", "netns", "add", host)
        sh("ip", "link", "add", host, "type", "veth", "peer", "name", "eth0", "netns", host)
        sh("ip", "link", "set", host, "master", "switch", "up")
        sh("ip", "-n", host, "address", "add", f"{self.address(host)}/24", "dev", "eth0")
        for device in ("eth0", "lo"):
            sh("ip", "-n", host, "link", "set", device, "up")

    def cap_link(self, host: str, mbit: float) -> None:
        limit = ("rate", f"{mbit:.2f}mbit", "burst", f"{max(64, int(mbit))}kb", "latency", "40ms")
        sh("tc", "-n", host, "qdisc", "replace", "dev", "eth0", "root", "tbf", *limit)
        if self.caps_both_ways:
            sh("tc", "qdisc", "replace", "dev", host, "root", "tbf", *limit)

    def address(self, host: str) -> str:
        return f"{SUBNET}.{self.hosts.index(host) + 1}"

    def add_machine(self) -> str:
        name = f"m{len(self.hosts) - 1:02}"
        self.plug_in(name)
        if self.link_mbit:
            self.cap_link(name, self.link_mbit)
        self.boot(name)
        return name

    def on(self, host: str, *arguments: object) -> list[str]:
        command = ["nsenter", f"--net=/run/netns/{host}", str(BINARY), *map(str, arguments)]
        if self.has_own_cores and host != "desk":
            cores = sorted(os.sched_getaffinity(0))
            return ["taskset", "-c", str(cores[int(host[1:]) % len(cores)]), *command]
        return command

    def start(self, host: str, *arguments: object) -> None:
        with (self.folder / f"{host}.log").open("a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            self.mains[host] = subprocess.Popen(
                self.on(host, *arguments), env=self.environment, start_new_session=True, **streams
            )

    def ask(self, *arguments: object, at: str = "desk") -> subprocess.CompletedProcess:
        command = ["timeout", "-sKILL", "60", *self.on(at, *arguments)]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True)

    def boot(self, name: str) -> None:
        place = ("--name", name, "--port", PORT, "--dir", self.folder / name)
        joining = ("--join", f"{SUBNET}.1:{PORT}", "--credentials", self.credentials)
        rack = ("--rack", self.rack_of(name)) if self.racks else ()
        self.start(name, "agent", *joining, *place, *rack)

    def rack_of(self, name: str) -> str:
        """The job's machines fill the racks in order, and later ones are dealt round."""
        number, machines = int(name[1:]), self.job["cluster"]["machines"]
        return f"r{number * self.racks // machines if number < machines else number % self.racks}"

    def train(self, *options: str) -> None:
        self.detach()
        (self.folder / "job.toml").write_text(tomli_w.dumps(self.job))
        self.start("desk", "train", self.folder / "job.toml", *options)

    def detach(self) -> None:
        if main := self.mains.pop("desk", None):
            main.terminate()
            main.wait()

    def processes(self, host: str, role: str | None = None) -> list[psutil.Process]:
        namespace, found = os.stat(f"/run/netns/{host}").st_ino, []
        for pid in psutil.pids():
            with contextlib.suppress(OSError, psutil.Error, IndexError):
                if os.stat(f"/proc/{pid}/ns/net").st_ino == namespace:
                    words = (process := psutil.Process(pid)).cmdline()
                    if role in (None, "etcd" if words[0].endswith("etcd") else words[1]):
                        found.append(process)
        return found

    def running(self, role: str) -> list[str]:
        return [host for host in self.hosts if self.processes(host, role)]

    def crash(self, *hosts: str) -> None:
        while processes := [it for host in hosts for it in self.processes(host)]:
            send(processes, signal.SIGKILL)
            time.sleep(0.01)

    def set_links(self, state: bool, *hosts: str) -> None:
        for host in hosts:
            sh("ip", "link", "set", host, *(("master", "switch") if state else ("nomaster",)))

    def power_off(self, *hosts: str) -> None:
        self.set_links(False, *hosts)
        self.crash(*hosts)

    def power_on(self, *hosts: str) -> None:
        self.set_links(True, *hosts)
        for host in hosts:
            self.boot(host)

    def destroy(self, *hosts: str) -> None:
        self.power_off(*hosts)
        for host in hosts:
            shutil.rmtree(self.run if host == "desk" else self.folder / host)

    def events(self, *kinds: str) -> list[dict]:
        try:
            lines = (self.run / "events.jsonl").read_text().split("\n")[:-1]
        except FileNotFoundError:
            return []
        return [it for it in map(json.loads, lines) if not kinds or it["event"] in kinds]

    def saved(self) -> int:
        return max((it["epoch"] for it in self.events("epoch_saved")), default=0)

    def saves(self, count: int, patience: float = PATIENCE) -> bool:
        """Whether so many more epochs are saved, each within `patience`."""
        goals = range(self.saved() + 1, self.saved() + 1 + count)
        return all(wait_for(lambda goal=goal: self.saved() >= goal, patience) for goal in goals)

    def epoch_seconds(self) -> float:
        return statistics.mean(it["seconds"] for it in self.events("epoch_saved")[:WARM])

    def reach(self, share: float) -> None:
        """Waits until this share of the present epoch is done. It began as the last was copied."""
        shards = self.folder.glob(f"m*/*/epochs/{self.saved():06}/*.safetensors")
        due = min(it.stat().st_mtime for it in shards) - 1 + share * self.epoch_seconds()
        time.sleep(max(0, due - time.time()))

    def note(self, text: str) -> None:
        self.result["notes"].append({"time": time.time(), "text": text})

    def person(self, *options: str) -> None:
        self.result["person"].append(" ".join(("stratum train", *options)))
        self.note(f"a person types: {self.result['person'][-1]}")
        self.train(*options)

    def recover(self, gone: Sequence[str] = (), epochs: int = 2) -> None:
        """Waits for the run to mend itself. If it does not, does what its messages ask for."""
        options, patience = [], PATIENCE
        for _ in range(4):
            if self.saves(1, patience):
                assert self.saves(epochs - 1), "the run stalled again"
                return
            told = self.events("stalled", "failed")[-1]["reason"]
            if self.mains["desk"].poll() is not None:
                told = (self.folder / "desk.log").read_text().rpartition("error: ")[2]
            self.note(f"stuck: {told}")
            asked = re.findall("--new-etcd|--redo-lost-epochs", told)
            options = sorted({*asked, *(it for it in options if it == "--redo-lost-epochs")})
            self.person(*options, *(("--gone", ",".join(gone)) if gone else ()))
            patience = 130
        raise AssertionError("the run never went on")

    @contextlib.contextmanager
    def slowed(
        self,
        choose: Callable[[], str],
        every: float = 3,
        share: float = 1 / 3,
        role: str | None = "node",
    ) -> Iterator[None]:
        """The processes in `role` on the machine that `choose` names get `share` of their time."""
        done, awake = threading.Event(), 0.02
        turns = ((signal.SIGSTOP, awake / share - awake), (signal.SIGCONT, awake))

        def cycle() -> None:
            while not done.is_set():
                processes, until = self.processes(choose(), role), time.monotonic() + every
                while time.monotonic() < until and not done.is_set():
                    for number, seconds in turns:
                        send(processes, number)
                        time.sleep(seconds)

        (thread := threading.Thread(target=cycle)).start()
        self.note("slowness begins")
        try:
            yield
        finally:
            done.set()
            thread.join()
