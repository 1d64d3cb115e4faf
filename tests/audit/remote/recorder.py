"""Runs Stratum's command on one machine, and notes what can be seen there."""

import contextlib
import os
import random
import shutil
import signal
import socket
import tempfile
import threading
import time
from pathlib import Path

from .. import copies
from ..flips.targets import Memory, Missed
from ..observer import Observer
from ..record import Notebook
from ..scenarios import SPILL_BYTES, THRIFTY, Scenario
from ..schedule import USUAL, Audit
from ..stalls import EPOCHS_THAT_PROVE_RECOVERY
from ..strike import frozen
from .host import Host, Post

VERTICES = 20_000
JOBS = {
    "grid": Scenario(4, 2, machines=4, vertices=VERTICES, tls=True),
    "spill": Scenario(2, 2, machines=2, vertices=VERTICES, kind="sage", plan={"stash": "spill"}),
    "pipeline": Scenario(2, 4, machines=4, vertices=VERTICES, staleness=7),
    "gcn": Scenario(4, 3, machines=3, vertices=VERTICES, kind="gcn", staleness=7, tls=True),
    "thrifty": Scenario(4, 2, machines=4, tls=True, **THRIFTY),
    "int8": Scenario(5, 2, machines=5, precision="int8", tls=True, **THRIFTY),
    "traced": Scenario(4, 2, machines=4, layers=4, is_traced=True, tls=True),
    "links": Scenario(5, 2, machines=5, layers=4, predicts_links=True, tls=True),
    "large": Scenario(50, 20, machines=50, vertices=50_000, layers=25),
    "deep": Scenario(
        32, 32, machines=32, vertices=VERTICES, layers=32, staleness=7, cap_bytes=70_000_000
    ),
}
#: For a recovery, and for the last twenty epochs, as on one host.
PATIENCE_SECONDS = 120
#: Time for a flipped weight to be read again, also at staleness 7.
FLIP_SECONDS = 4


def desk(folder: Path, directory: Path, job: str, listen: str, binary: Path) -> None:
    """Trains until SIGTERM, and then finishes on another grid. SIGHUP stops and resumes the run."""
    post = Post(binary, folder, Host("desk", folder, directory))
    post.prepare(JOBS[job], listen=listen)
    limits = {"cap_bytes": post.scenario.cap_bytes, "spill_bytes": SPILL_BYTES}
    post.notebook.write("setup", staleness=post.scenario.staleness, **limits)
    observer, clocks, ending = Observer(post), _udp(), threading.Event()
    clocks.bind(("", _address(listen)[1]))
    observer.every(0, lambda: _note_clock(post.notebook, clocks))
    observer.watch_run()
    observer.watch_machines([])
    signal.signal(signal.SIGTERM, lambda *_: ending.set())
    audit, stopping = Audit(post, 0, [], USUAL, PATIENCE_SECONDS), threading.Event()
    signal.signal(signal.SIGHUP, lambda *_: stopping.set())
    post.start(post.desk)
    exported_after = post.latest("resumed")
    while not ending.wait(0.1) and _is_running(post):
        if stopping.is_set():
            stopping.clear()
            audit.stop()
            post.start(post.desk)
        word = post.latest("stalled", "resumed")
        is_fresh = word.get("event") == "resumed" and word != exported_after
        if is_fresh and post.saved_epoch() >= word["epoch"] + EPOCHS_THAT_PROVE_RECOVERY:
            exported_after = word
            post.export()
    try:
        post.notebook.write("finishing")
        audit.finish({"listen": listen})
    finally:
        shutil.copy(post.run / "events.jsonl", folder)


def machine(
    folder: Path, directory: Path, name: str, join: str, credentials: Path, binary: Path
) -> None:
    """Runs an agent."""
    post = Post(binary, folder, Host(name, folder, directory))
    agent = ["agent", "--join", join, "--name", name, "--credentials", credentials]
    post.desk.start(binary, *agent, "--dir", directory / "agent", environment=post.environment)
    observer, clock = Observer(post), _udp()
    observer.watch_machines([post.desk])
    observer.every(1, lambda: clock.sendto(f"{name} {time.time()}".encode(), _address(join)))
    while _is_running(post):
        time.sleep(0.1)


def reference(folder: Path, job: str, binary: Path) -> None:
    """Trains the same job in one process, without end."""
    post = Post(binary, folder, Host("reference", folder, folder))
    post.prepare(JOBS[job])
    os.execv(binary, [binary, "reference", post.job, "--run", post.run])


def inspect(folder: Path, directory: Path) -> None:
    """Notes which epochs are on this machine's disk."""
    hashes = copies.hashes(Host("", folder, directory))
    Notebook(folder).write("held", hashes=hashes)


def flip(folder: Path, directory: Path, name: str) -> None:
    """Flips a bit in a node's weights, which are found by the copies that this machine holds."""
    host, chance = Host(name, folder, directory), random.Random()
    if not (nodes := host.processes("node")):
        raise Missed("this machine runs no node")
    node = chance.choice(nodes)
    with frozen([node]):
        memory = Memory(node.pid)
    with tempfile.TemporaryDirectory() as kept:
        # The node is ahead of the saving, and old epochs are soon removed.
        for _ in range(20):
            for path in copies.shards(host):
                with contextlib.suppress(FileNotFoundError):
                    shutil.copy(path, Path(kept, path.parent.name + path.name))
            time.sleep(0.1)
        if not (shards := list(Path(kept).iterdir())):
            raise Missed("this machine holds no epoch")
        word = memory.pick("weights", memory, shards, chance)
    with (folder / "dealt.txt").open("a", buffering=1) as dealt:
        with frozen([node]):
            print(time.time(), "corrupt_weights", f"{name}:{node.pid}", file=dealt)
            word.flip(chance.randrange(32))
        time.sleep(FLIP_SECONDS)
        print(time.time(), "healed corrupt_weights", file=dealt)


def _is_running(post: Post) -> bool:
    assert post.desk.main
    if (code := post.desk.main.poll()) is not None:
        what = f"{post.desk.name}'s command ended by itself with {code}"
        post.notebook.write("breach", promise="carries on by itself", what=what)
    return code is None


def _note_clock(notebook: Notebook, clocks: socket.socket) -> None:
    name, reading = clocks.recv(200).decode().split()
    notebook.write("clock", machine=name, reading=float(reading))


def _udp() -> socket.socket:
    return socket.socket(socket.AF_INET, socket.SOCK_DGRAM)


def _address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)
