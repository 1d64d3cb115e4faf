"""One run as its user has it: `stratum train` at a desk, and an agent on each machine."""

import hashlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import psutil
import tomli_w
from safetensors.numpy import load_file
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from .machines import Machine, lay_network, sh
from .record import Notebook
from .scenarios import Scenario

ENDLESS_EPOCHS = 1_000_000
PORT = 7400
COMMAND_SECONDS = 120


def wait_for(probe: Callable[[], object], seconds: float) -> bool:
    """Whether `probe` came true in time."""
    deadline = time.monotonic() + seconds
    while not probe():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def weights_sha256(tensors: dict) -> str:
    """An event's `weights_sha256`, computed without Stratum."""
    in_order = (tensors[name].astype("<f4").tobytes() for name in sorted(tensors))
    return hashlib.sha256(b"".join(in_order)).hexdigest()


class Testbed:
    launcher, host_prefix, extra_machines = "manual", "m", 0
    #: The kinds of fault that make no sense under this launcher.
    unsuited: tuple[str, ...] = ()

    def __init__(self, binary: Path, folder: Path, scenario: Scenario, environment: dict):
        self.binary, self.folder, self.scenario = binary, folder, scenario
        self.environment = os.environ | environment
        self.notebook = Notebook(folder)
        lay_network()
        self.desk = Machine("desk", 1, folder, scenario.link_mbit)
        self.run = self.desk.disk.folder / "run"
        self.job = folder / "job.toml"
        self.credentials = folder / "credentials"
        self.machines: list[Machine] = []
        self._bought = 0
        self.racks: dict[str, str] = {}
        #: Epochs of which a fault destroyed every copy, which is where the promises end.
        self.destroyed_epochs: set[int] = set()
        #: What the user has been told so far, kept up by the observer.
        self.told: list[dict] = []

    def write_job(self, epochs: int = ENDLESS_EPOCHS, **cluster) -> None:
        tables = self.scenario.tables(epochs)
        tables["cluster"] |= self._placement() | cluster
        self.job.write_text(tomli_w.dumps({"dataset": "dataset", "run": str(self.run)} | tables))

    def _placement(self) -> dict:
        return {"launcher": self.launcher, "listen": f"{self.desk.address}:{PORT}"}

    def planned_peak_bytes(self) -> int:
        return json.loads(sh(self.binary, "plan", self.job, "--json"))["peak_node_bytes"]

    def launch(self) -> None:
        """Starts the run, hands out its credentials and starts the agents."""
        self._start_run()
        self._buy_machines()

    def _start_run(self) -> None:
        self.start(self.desk)
        assert wait_for((self.run / "credentials").exists, COMMAND_SECONDS), "no credentials"
        time.sleep(0.5)
        shutil.copytree(self.run / "credentials", self.credentials)

    def _buy_machines(self) -> None:
        for _ in range(self.scenario.machines + self.scenario.spares + self.extra_machines):
            self.start(self.buy_machine())

    def buy_machine(self) -> Machine:
        self._bought += 1
        host = f"{self.host_prefix}{self._bought - 1}"
        self.notebook.write("bought", machine=host)
        filled = [self.racks.get(machine.host) for machine in self.machines]
        racks = (f"r{number}" for number in range(self.scenario.racks or 1))
        self.racks[host] = min(racks, key=filled.count)
        self.machines.append(Machine(host, self._bought + 1, self.folder, self.scenario.link_mbit))
        return self.machines[-1]

    def start(self, machine: Machine, *options: str) -> None:
        """Types the one command that this machine is there for."""
        if machine is self.desk:
            self.notebook.write("train", running=True)
            arguments = ["train", self.job]
        else:
            arguments = ["agent", "--join", f"{self.desk.address}:{PORT}", "--name", machine.name]
            arguments += ["--credentials", self.credentials, "--dir", machine.disk.folder / "agent"]
            arguments += ["--rack", self.racks[machine.name]] if self.scenario.racks else []
        machine.start(self.binary, *arguments, *options, environment=self.environment)

    def crash(self, machine: Machine) -> None:
        if machine is self.desk:
            self.notebook.write("train", running=False)
        machine.crash()

    def stratum(self, *arguments, at: Machine | None = None) -> subprocess.CompletedProcess:
        """Runs a command, at the desk unless told otherwise."""
        limited = ("timeout", "-sKILL", COMMAND_SECONDS, self.binary, *arguments)
        command = (at or self.desk).inside(*limited)
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def expect(self, name: str, succeeds: bool, *arguments, at: Machine | None = None) -> bool:
        """Runs a command, notes how it ended, and returns whether it succeeded."""
        asked, done = time.time(), self.stratum(*arguments, at=at)
        outcome = {"code": done.returncode, "output": (done.stdout + done.stderr)[-2000:]}
        expected = [0] if succeeds else [1, 2]
        self.notebook.write("command", name=name, asked=asked, expected=expected, **outcome)
        return done.returncode == 0

    def export(self, at_least: int = 0, at: Machine | None = None) -> None:
        """Exports the latest epoch. Away from the desk, only the credentials are at hand."""
        path, at_least = self.folder / "export.safetensors", max(at_least, self.saved_epoch())
        run = [self.credentials, "--join", self._agent_address(at)] if at else [self.run]
        if self.expect("export", True, "export", *run, path, at=at):
            found = weights_sha256(load_file(path))
            self.notebook.write("export", epoch=at_least, weights_sha256=found)

    def verify(self) -> None:
        """Every kept epoch must have its copies, unless a fault destroyed all of some."""
        if not self.destroyed_epochs:
            self.expect("verify", True, "verify", self.run)

    def export_kept(self, epoch: int) -> None:
        """Exports an old epoch that is promised to stay."""
        if epoch in self.destroyed_epochs:
            return
        path = self.folder / "export.safetensors"
        if self.expect(
            f"export of epoch {epoch}", True, "export", self.run, path, "--epoch", epoch
        ):
            self.notebook.write("kept", epoch=epoch, weights_sha256=weights_sha256(load_file(path)))

    def read_charts(self) -> None:
        """Writes the run's page, and notes what TensorBoard finds."""
        self.expect("report", True, "report", self.run)
        board = EventAccumulator(str(self.run / "tensorboard"), {"scalars": 0}).Reload()
        self.notebook.write("charted", steps=[point.step for point in board.Scalars("loss/train")])

    def _agent_address(self, machine: Machine) -> str:
        agents = (event for event in reversed(self.told) if event.get("role") == "agent")
        return next(event["address"] for event in agents if event["machine"] == machine.name)

    def hear(self, event: dict) -> None:
        self.told.append(event)

    def latest(self, *kinds: str) -> dict:
        return next((event for event in reversed(self.told) if event["event"] in kinds), {})

    def saved_epoch(self) -> int:
        """The highest epoch ever announced."""
        return max((e["epoch"] for e in self.told if e["event"] == "epoch_saved"), default=0)

    def best_epoch(self) -> int:
        """The announced one with the least validation loss."""
        return min(
            ((e["val_loss"], e["epoch"]) for e in self.told if "val_loss" in e), default=(0, 0)
        )[1]

    def nodes(self, machine: Machine) -> dict[int, psutil.Process]:
        """The machine's live processes that the log last named as nodes, by node."""
        pids = {e["node"]: e["pid"] for e in self.told if e["event"] == "node_started"}
        alive = {process.pid: process for process in machine.processes("node")}
        return {node: alive[pid] for node, pid in pids.items() if pid in alive}

    def coordinator(self) -> tuple[Machine, psutil.Process] | None:
        pids = [event["pid"] for event in self.told if event.get("role") == "coordinator"]
        for machine in self.machines:
            for process in machine.processes():
                if process.pid in pids[-1:]:
                    return machine, process
        return None
