"""Machines that can be unplugged: each is a network namespace and an ext4 disk of its own.

All of it lives in namespaces that the audit makes for itself, and is gone when the audit ends.
"""

import contextlib
import fcntl
import os
import re
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

SWITCH = "192.0.2.254"
DISK_BYTES = 1 << 30
RELEASE_SECONDS = 10
# Nothing reaches the device unless a program asks for it, for as long as the kernel allows.
MOUNT_OPTIONS = "loop,data=writeback,noauto_da_alloc,commit=600"
# Slow links stay full, so faults land mid-exchange, and the reference can keep up with the run.
LINK_MBIT = 150
LINK_QUEUE = ("burst", "128kb", "latency", "50ms")
ETCD_FILES = "member/*/*"
#: The first words of a command of Ray's or Slurm's.
SCHEDULER = re.compile(
    r"ray::|slurm|\S*\bsrun |\S*/raylet |\S*python\S* (-\w )*(\S*/ray\b|\S*\._ray)"
)
QUEUE = ("burst", "32kb", "latency", "130ms")
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


def sh(*command, stdin: str | None = None) -> str:
    """Runs a command that must succeed, and returns its output."""
    done = subprocess.run(list(map(str, command)), input=stdin, capture_output=True, text=True)
    assert done.returncode == 0, f"{command}: {done.stderr}"
    return done.stdout


def send(processes: list[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def lay_network() -> None:
    """Makes the switch that all machines plug into."""
    sh("mount", "-t", "tmpfs", "tmpfs", "/run")
    sh("ip", "link", "set", "lo", "up")
    sh("ip", "link", "add", "switch", "up", "type", "bridge")
    sh("ip", "address", "add", f"{SWITCH}/24", "dev", "switch")


class Disk:
    """A file system that really loses what was not synced."""

    def __init__(self, folder: Path):
        self.folder, self.image = folder, folder.with_suffix(".img")
        self.old_image = folder.with_suffix(".old")
        folder.mkdir(parents=True)
        self.format()
        self.mount()

    def format(self) -> None:
        with self.image.open("wb") as image:
            image.truncate(DISK_BYTES)
        lazily = "lazy_itable_init=1,lazy_journal_init=1"
        sh("mkfs.ext4", "-qF", "-m0", "-N8192", "-E", lazily, self.image)

    def mount(self) -> None:
        sh("mount", "-o", MOUNT_OPTIONS, self.image, self.folder)

    def is_present(self) -> bool:
        return self.folder.is_mount()

    def lose_power(self) -> None:
        """From now on, nothing more reaches the device."""
        descriptor = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        finally:
            os.close(descriptor)

    def unmount(self) -> None:
        # An observer may be looking at it just now.
        while subprocess.run(["umount", self.folder], capture_output=True).returncode:
            time.sleep(0.05)
        # Until a dying namespace lets go of it, a mount would bring back the one that is shut down.
        deadline = time.monotonic() + RELEASE_SECONDS
        while sh("losetup", "--associated", self.image) and time.monotonic() < deadline:
            time.sleep(0.05)

    @contextlib.contextmanager
    def blocked(self) -> Iterator[None]:
        """Holds up every write."""
        sh("fsfreeze", "--freeze", self.folder)
        try:
            yield
        finally:
            sh("fsfreeze", "--unfreeze", self.folder)

    @contextlib.contextmanager
    def filled(self) -> Iterator[None]:
        path = self.folder / "filler"
        with path.open("wb") as filler:
            for step_bytes in (1 << 26, 1 << 20, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), path.stat().st_size, step_bytes)
        yield
        path.unlink()

    def back_up(self) -> None:
        with self.blocked():
            sh("cp", "--sparse=always", self.image, self.old_image)

    def swap_with_backup(self) -> None:
        sh("mv", self.image, self.folder.with_suffix(".swap"))
        sh("mv", self.old_image, self.image)
        sh("mv", self.folder.with_suffix(".swap"), self.old_image)

    def files(self, pattern: str = "*") -> list[Path]:
        walk = os.walk(self.folder)
        paths = (Path(folder, name) for folder, _, names in walk for name in names)
        return sorted(path for path in paths if path.match(pattern))

    def used_bytes(self) -> int:
        usage = os.statvfs(self.folder)
        return (usage.f_blocks - usage.f_bfree) * usage.f_frsize


class Machine:
    """A host with one address and one disk."""

    def __init__(self, name: str, number: int, folder: Path, link_mbit: int = LINK_MBIT):
        self.host, self.address = name, f"192.0.2.{number}"
        #: What the run calls it, which a scheduler may change.
        self.name = name
        self.disk = Disk(folder / "disks" / name)
        self.log = folder / f"{name}.log"
        #: The command that the user started here, while it is meant to run.
        self.main: subprocess.Popen | None = None
        sh("ip", "netns", "add", name)
        sh("ip", "link", "add", name, "type", "veth", "peer", "name", "eth0", "netns", name)
        sh("ip", "link", "set", name, "master", "switch", "up")
        inside = f"addr add {self.address}/24 dev eth0\nlink set eth0 up\nlink set lo up"
        sh("ip", "-n", name, "-batch", "-", stdin=inside)
        link = ("tbf", "rate", f"{link_mbit}mbit", *LINK_QUEUE)
        sh("tc", "-n", name, "qdisc", "add", "dev", "eth0", "root", *link)
        self._namespace = os.stat(f"/run/netns/{name}").st_ino

    def remove(self) -> None:
        sh("ip", "link", "delete", self.host)

    def inside(self, *command) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.host}", *map(str, command)]

    def start(self, *command, environment: dict) -> None:
        with self.log.open("a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            self.main = subprocess.Popen(
                self.inside(*command), env=environment, start_new_session=True, **streams
            )

    def processes(self, role: str | None = None) -> list[psutil.Process]:
        found = []
        for process in map(_process, psutil.pids()):
            with contextlib.suppress(OSError, psutil.Error):
                here = process and os.stat(f"/proc/{process.pid}/ns/net").st_ino == self._namespace
                own = here and (role_of(process) or _has_own_mounts(process))
                if own and role in (None, role_of(process)):
                    found.append(process)
        return found

    def agent_ports(self) -> set[int]:
        owners = [f"pid={agent.pid}," for agent in self.processes("agent")]
        lines = sh(*self.inside("ss", "-Hltnp")).splitlines()
        ours = (line for line in lines if any(owner in line for owner in owners))
        return {int(line.split()[3].rpartition(":")[2]) for line in ours}

    def etcd_files(self) -> list[Path]:
        """Those of its live member, which may be on a file system that only the member sees."""
        folders = (Path(f"/proc/{member.pid}/cwd/data") for member in self.processes("etcd"))
        return [path for folder in folders for path in folder.glob(ETCD_FILES)]

    def crash(self) -> None:
        """Kills every process."""
        main, self.main = self.main, None
        if main:
            main.kill()
        while processes := self.processes():
            send(processes, signal.SIGKILL)
            time.sleep(0.01)
        if main:
            main.wait()

    @contextlib.contextmanager
    def firewall(self, table: str, incoming: str = "", outgoing: str = "") -> Iterator[None]:
        """Applies nftables rules to what the machine receives and sends."""
        chains = (
            f"chain {hook} {{ type filter hook {hook} priority 0; {rule}\n}}\n"
            for hook, rule in (("prerouting", incoming), ("postrouting", outgoing))
        )
        sh(*self.inside("nft", "-f", "-"), stdin=f"table ip {table} {{\n{''.join(chains)}}}")
        try:
            yield
        finally:
            sh(*self.inside("nft", "delete", "table", "ip", table))

    @contextlib.contextmanager
    def capped(self, rate_mbit: int) -> Iterator[None]:
        """Narrows the way in, at the switch, where senders learn of it only by their losses."""
        limit = ("tbf", "rate", f"{rate_mbit}mbit", *QUEUE)
        sh("tc", "qdisc", "add", "dev", self.host, "root", *limit)
        yield
        sh("tc", "qdisc", "delete", "dev", self.host, "root")

    def unplugged(self, table: str) -> contextlib.AbstractContextManager:
        return self.firewall(table, 'iifname "eth0" drop', 'oifname "eth0" drop')

    def cut_from(self, other: "Machine", table: str) -> contextlib.AbstractContextManager:
        return self.firewall(table, *(f"ip {end}addr {other.address} drop" for end in "sd"))


def role_of(process: psutil.Process) -> str | None:
    """What a process is to the run, or None for the audit's own tools."""
    words = process.cmdline()
    program, command, option = (words + ["", "", ""])[:3]
    if SCHEDULER.match(" ".join(words)):
        return "scheduler"
    if command == "agent" and option != "--supervised":
        return "supervisor"
    if program.endswith("etcd"):
        return "etcd"
    return command if command in ("train", "agent", "coordinator", "planner", "node") else None


def _has_own_mounts(process: psutil.Process) -> bool:
    """As has all that a machine's daemon starts, such as a batch job's shell, and none of ours."""
    return os.readlink(f"/proc/{process.pid}/ns/mnt") != os.readlink("/proc/self/ns/mnt")


def _process(pid: int) -> psutil.Process | None:
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid)
    return None
