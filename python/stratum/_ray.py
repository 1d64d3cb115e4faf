"""The Ray launcher: reserves machines of a Ray cluster, and keeps an agent running on each.

`stratum train` runs this module, with a `Request` as JSON in its one argument, and shows the user
each line that it prints. A line on stdin ends it, and says what becomes of the reservation.

The reservation is a placement group with a bundle on each machine, and an actor in each bundle.
All are detached, so they outlive the submitter, and Ray itself moves a lost machine's to another.
"""

import contextlib
import ctypes
import json
import os
import re
import select
import shutil
import signal
import socket
import stat
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

try:
    import ray
    from ray.util import get_placement_group, placement_group, remove_placement_group
    from ray.util.scheduling_strategies import PlacementGroupSchedulingStrategy
except ImportError:
    sys.exit(f"{sys.executable} lacks Ray; install it with `pip install ray`")

NAMESPACE = "stratum"
PR_SET_PDEATHSIG = 1
ANSWER_SECONDS = 3


@dataclass
class Request:
    """What to reserve, and how to start an agent there."""

    reservation: str
    machines: list[str]
    restoring: list[str]
    cores: int | None
    memory_bytes: int | None
    binary: str
    credentials: str
    scratch: str
    host: str | None
    port: int
    ports: str | None


class Machine:
    """The actor that holds a machine for as long as its agent lives."""

    def __init__(self, request: Request, name: str, secrets: dict[str, bytes]) -> None:
        self.born = time.time()
        ip = ray.util.get_node_ip_address()
        # By address, since several Ray nodes may share a host or the scratch folder.
        folder = Path(request.scratch, ip)
        _create_private(folder)
        self.credentials = tempfile.TemporaryDirectory(dir=folder)
        for file, secret in secrets.items():
            Path(self.credentials.name, file).touch(0o600)
            Path(self.credentials.name, file).write_bytes(secret)

        replaces = ray.get_runtime_context().was_current_actor_reconstructed
        join = (replaces and _oldest_agent(request, name)) or f"{request.host}:{request.port}"
        command = [
            shutil.which(request.binary) or "stratum",
            *("agent", "--exit-when-done", "--join", join, "--name", name, "--dir", str(folder)),
            *("--credentials", self.credentials.name, "--advertise", ip),
            *(["--ports", request.ports] if request.ports else []),
            *(["--inherit"] if name in request.restoring and not replaces else []),
        ]
        self.agent = subprocess.Popen(
            command, stderr=subprocess.PIPE, text=True, preexec_fn=_die_with_parent
        )
        self.address: str | None = None
        self.last_line = ""
        self.has_spoken = threading.Event()
        threading.Thread(target=self._follow_agent, daemon=True).start()

    def introduce(self) -> tuple[float, str]:
        """When this machine's agent began, and where it listens."""
        self.has_spoken.wait()
        if self.address is None:
            raise RuntimeError(self.last_line)
        return self.born, self.address

    def _follow_agent(self) -> None:
        for line in self.agent.stderr or ():
            self.last_line = line
            print(line, end="", file=sys.stderr)
            if found := re.search(r"listens at (\S+),", line):
                self.address = found[1]
            self.has_spoken.set()
        dismissed = self.agent.wait() == 0
        self.credentials.cleanup()
        if not dismissed:
            time.sleep(1)
            os._exit(1)  # Ray then starts the actor again.


def _create_private(folder: Path) -> None:
    """Credentials go there before the agent can check the folder, so it is checked here too."""
    for step in [*reversed(folder.parents), folder]:
        with contextlib.suppress(FileExistsError):
            step.mkdir(0o700)
        owner, parent = step.lstat().st_uid, step.parent.stat()
        is_planted = parent.st_mode & stat.S_IWOTH and owner != parent.st_uid
        if owner not in (0, os.geteuid()) and (is_planted or step == folder):
            raise PermissionError(f"{step} belongs to another user; name a `scratch` of your own")


def _die_with_parent() -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGTERM)


def _oldest_agent(request: Request, newcomer: str) -> str | None:
    """Whom a replacement joins, since the submitter may be gone or at another address by now."""
    others = {f"{request.reservation}-{name}" for name in request.machines if name != newcomer}
    names = others.intersection(ray.util.list_named_actors())
    asked = [ray.get_actor(name).introduce.remote() for name in names]
    if not asked:
        return None
    answers = []
    for answer in ray.wait(asked, num_returns=len(asked), timeout=ANSWER_SECONDS)[0]:
        with contextlib.suppress(ray.exceptions.RayError):
            answers.append(ray.get(answer))
    return min(answers)[1] if answers else None


def _bundle(request: Request) -> dict[str, float]:
    """What the job says that a machine has, or else all cores of the smallest one."""
    cores = [node["Resources"].get("CPU") for node in ray.nodes() if node["Alive"]]
    bundle = {"CPU": request.cores or min(filter(None, cores), default=1)}
    return bundle | ({"memory": request.memory_bytes} if request.memory_bytes else {})


def _own_host() -> str:
    """This host's address as Ray's machines see it. No packet is sent."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((ray.nodes()[0]["NodeManagerAddress"], 1))
        return probe.getsockname()[0]


def _release(request: Request, group: Any) -> None:
    # Ray would keep trying to restart actors whose group is gone, and their names would stay taken.
    for name in ray.util.list_named_actors():
        if name.startswith(request.reservation):
            ray.kill(ray.get_actor(name))
    remove_placement_group(group)


def _running_reservation(request: Request) -> Any:
    """The run's reservation from an earlier command, unless it is of no use to this one."""
    try:
        group = get_placement_group(request.reservation)
    except ValueError:
        return None
    if f"{request.reservation}-{request.machines[0]}" not in ray.util.list_named_actors():
        _release(request, group)
        return None
    if group.bundle_count < len(request.machines):
        sys.exit(f"the run holds {group.bundle_count} machines; stop it before asking for more")
    return group


def _start_agents(request: Request, group: Any) -> None:
    request.host = request.host or _own_host()
    secrets = {file.name: file.read_bytes() for file in Path(request.credentials).iterdir()}
    actors = [
        ray.remote(Machine)
        .options(
            name=f"{request.reservation}-{name}",
            lifetime="detached",
            max_restarts=-1,
            max_task_retries=-1,
            num_cpus=0,
            scheduling_strategy=PlacementGroupSchedulingStrategy(group, index),
        )
        .remote(request, name, secrets)
        for index, name in enumerate(request.machines)
    ]
    # Raises if a machine cannot start an agent at all.
    ray.get([actor.introduce.remote() for actor in actors])


def _await_machines(group: Any, count: int) -> bool:
    """Whether Ray has granted them before the submitter has lost interest."""
    if not group.wait(ANSWER_SECONDS):
        print(f"waiting for Ray to find {count} machines, each with {group.bundle_specs[0]} free")
    while not group.wait(1):
        if select.select([sys.stdin], [], [], 0)[0]:
            return False
    return True


def main(request: Request) -> None:
    ray.init(
        os.environ.get("RAY_ADDRESS", "auto"),
        namespace=NAMESPACE,
        log_to_driver=False,
        logging_level="ERROR",
    )
    group, releasing_words = _running_reservation(request), {"done"}
    if group is None:
        bundles = [_bundle(request)] * len(request.machines)
        group = placement_group(bundles, "STRICT_SPREAD", request.reservation, lifetime="detached")
        releasing_words.add("unused")
        started = False
        try:
            if not _await_machines(group, len(bundles)):
                return
            _start_agents(request, group)
            started = True
        finally:
            if not started:
                _release(request, group)
        print(f"Ray has reserved {len(bundles)} machines as {request.reservation}")
    if sys.stdin.readline().strip('"\n') in releasing_words:
        _release(request, group)


if __name__ == "__main__":
    main(Request(**json.loads(sys.argv[1])))
