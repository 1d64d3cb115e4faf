"""The machine that a recorder runs on, in the shape that the observer knows."""

import contextlib
import os
import time
from pathlib import Path

import psutil

from ..machines import Disk, Machine, role_of
from ..record import Notebook, read_lines
from ..scenarios import Scenario
from ..subjects import prepare
from ..testbed import ENDLESS_EPOCHS, Testbed


class Directory(Disk):
    """One job's share of a real disk."""

    def __init__(self, folder: Path):
        self.folder = folder

    def is_present(self) -> bool:
        return self.folder.exists()

    def used_bytes(self) -> int:
        total = 0
        for path in self.files():
            with contextlib.suppress(FileNotFoundError):
                total += 512 * path.stat().st_blocks
        return total


class Host(Machine):
    """Jobs may share it. One job's processes are told by the folder in which they were started."""

    def __init__(self, name: str, folder: Path, directory: Path):
        folder.mkdir(parents=True, exist_ok=True)
        os.chdir(folder)
        self.name, self.host, self.address, self.main = name, name, "localhost", None
        self.disk = Directory(directory)
        self.log = folder / f"terminal-{time.time():.0f}.log"

    def inside(self, *command) -> list[str]:
        return list(map(str, command))

    def processes(self, role: str | None = None) -> list[psutil.Process]:
        found = []
        for pid in psutil.pids():
            with contextlib.suppress(OSError, psutil.Error):
                process = psutil.Process(pid)
                if role_of(process) and role in (None, role_of(process)):
                    # A member of etcd moves to a folder of its own.
                    family = (process, psutil.Process(process.ppid()))
                    if any(member.cwd() == os.getcwd() for member in family):
                        found.append(process)
        return found


class Post(Testbed):
    """What can be seen from one host, which takes the place of the desk."""

    def __init__(self, binary: Path, folder: Path, host: Host):
        self.binary, self.folder, self.desk, self.machines = binary, folder, host, []
        self.environment, self.destroyed_epochs = dict(os.environ), set()
        self.run, self.job = host.disk.folder / "run", folder / "job.toml"
        earlier = read_lines(folder / "notes.jsonl")
        self.told = [note["event"] for note in earlier if note["note"] == "seen"]
        self.notebook = Notebook(folder)

    def prepare(self, scenario: Scenario, **cluster) -> None:
        self.scenario = prepare(self.binary, self.folder / "dataset", scenario, seed=1)
        if not self.job.exists():
            self.write_job(ENDLESS_EPOCHS, **cluster)
