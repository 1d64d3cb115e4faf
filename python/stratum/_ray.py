"""The Ray launcher: reserves machines of a Ray cluster, and keeps an agent running on each.

`stratum train` runs this module, with a `Request` as JSON in its one argument. Each line on stdin
is a `Search`, or else the last word, which says what becomes of the reservation. Nothing else
ever releases one. Each line on stdout is JSON for the command, or else a note for the user.

The reservation is a placement group with a bundle on each machine, and an actor in each bundle.
Those of a run that trains are detached, so they outlive the submitter, and Ray itself moves a lost
machine's to another. A `Collector` on the submitter's host stands in for a command that is gone.
"""

import contextlib
import ctypes
import functools
import json
import math
import os
import queue
import random
import re
import shutil
import signal
import socket
import stat
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

try:
    import ray
    from ray._private import state as ray_state
    from ray.experimental import internal_kv
    from ray.util import (
        get_placement_group,
        placement_group,
        placement_group_table,
        remove_placement_group,
    )
    from ray.util.scheduling_strategies import (
        NodeAffinitySchedulingStrategy,
        PlacementGroupSchedulingStrategy,
    )
except ImportError:
    sys.exit(f"{sys.executable} lacks Ray; install it with `pip install ray`")

NAMESPACE = "stratum"
HEAD = "node:__internal_head__"
# Ray kills workers on a machine that uses more of its memory than this.
MEMORY_THRESHOLD = 0.95
# Ray's workers otherwise give way to every other process, and what they start inherits that.
FULL_PRIORITY = {"env_vars": {"RAY_worker_niceness": "0"}}
PR_SET_PDEATHSIG = 1
ANSWER_SECONDS = 3
DISK_SECONDS = 30
PIECE_BYTES = 4 << 20
LOOK_SECONDS = 30
# A run stays on its machines for a minute, for a script that waits for its end and then uses them.
LOOKS_AT_THE_END = 3
LONGEST_NOTICE_SECONDS = 86_400
# A machine that comes back to a drained host leaves it this long before the end, or sooner.
LAST_NOTICE_SECONDS = 300
# Of the other machines, by one that restarts. All may do so at once.
MOST_ASKED = 32
MOST_LIST_BYTES = 16 << 20
# Ray knows a host by whatever address or name it was started with. That also names a folder.
HOST = re.compile(r"[\w:][\w.:%-]{0,252}", re.ASCII)
STORED_FILE = re.compile(r"ledger|(?:local/)?epochs/(\d+)/(manifest|record|stage-\d+\.safetensors)")


@dataclass
class Request:
    """What to reserve, and how to start an agent there."""

    run_id: str
    # With none, nothing is reserved, and the process ends after one order.
    machines: list[str]
    # Whether the machines will save epochs. If not, a new reservation goes with this process.
    lasting: bool
    cores: int | None
    memory_bytes: int | None
    binary: str
    version: str
    credentials: str
    # Has a folder for each host that has served the run, which names the reservations that it was
    # seen in, and takes what is fetched from it later.
    hosts: str
    scratch: str
    host: str | None
    port: int
    ports: str | None
    # The run's folder, if the machines are to be collected into it should this command go first.
    collect_into: str | None = None
    interface: str | None = None

    @property
    def submitter(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in str(self.host) else f"{self.host}:{self.port}"

    @property
    def reservation(self) -> str:
        return f"stratum-{self.run_id}"

    def host_key(self, ip: str = "") -> bytes:
        """Under which Ray's head remembers that a host has served, with or without a command."""
        return f"{self.reservation}/{ip}".encode()

    def key(self, topic: str) -> bytes:
        """Under which the head has a token that is drawn anew whenever `topic` changes."""
        return f"{self.reservation}:{topic}".encode()


@dataclass
class Search:
    """The epochs to look for on hosts that have left the run."""

    # The first and the last of each stretch of them. With none, nothing is fetched.
    epochs: Sequence[Sequence[int]]
    # The hosts that the user has just given up.
    gone: Sequence[str] = ()

    def wants(self, epoch: int) -> bool:
        return any(first <= epoch <= last for first, last in self.epochs)


class Drain:
    """When the machine on a host that Ray drains has notice.

    It hands over at once, as nobody knows how long that takes. But Ray moves a bundle only when its
    host has ended. So if that is far off, the machine serves again until a second, last notice.
    """

    def __init__(self) -> None:
        self.deadline: float | None = None
        self.began: float | None = None
        self.last_notice_seconds: float | None = None
        self.is_back = False

    def hear(self, deadline_ms: int | None) -> None:
        """Ray gives None for a host that it does not drain, and 0 for a drain with no deadline."""
        if deadline_ms is not None:
            self.deadline = deadline_ms / 1000 or math.inf

    def notice(self, now: float, has_agent: bool) -> float | None:
        """The seconds that the machine has left, if it is to be away."""
        if self.deadline is None:
            return None
        left, self.began = self.deadline - now, self.began or now
        if self.last_notice_seconds is None and not has_agent:
            self.last_notice_seconds = max(LAST_NOTICE_SECONDS, 4 * (now - self.began))
        if (last := self.last_notice_seconds) is not None:
            self.is_back = left > (last if self.is_back else 2 * last)
        return None if self.is_back else min(max(left, 0), LONGEST_NOTICE_SECONDS)


class Machine:
    """The actor that holds a machine, and keeps its agent running until that is dismissed.

    Ray never restarts an actor whose constructor has raised, so all that can fail is in a thread.
    """

    def __init__(self, request: Request, name: str, secrets: dict[str, bytes], group: str) -> None:
        self.request, self.name, self.secrets = request, name, secrets
        self.born, self.ip = time.time(), ray.util.get_node_ip_address()
        # By address, since several Ray nodes may share a host or the scratch folder.
        self.folder = Path(request.scratch, self.ip)
        # Tells this stay from any earlier one of the same host.
        self.stay = f"{self.ip}@{os.urandom(4).hex()}"
        self.replaces = self.is_reborn = ray.get_runtime_context().was_current_actor_reconstructed
        # Older versions of Ray do not tell.
        labels: Any = getattr(ray.get_runtime_context(), "get_node_labels", dict)
        self.rack = labels().get("rack")
        self.submitter = request.submitter
        self.command: str | None = None
        self.address: str | None = None
        self.trouble: str | None = None
        self.awaits_command = False
        # The agent removes it once the run has got going from its latest epoch.
        self.hold, self.was_held = self.folder / f"{request.run_id}.hold", False
        self.agent: subprocess.Popen[str] | None = None
        # The first is cleared by a dismissal, and the second by a drain.
        self.is_wanted, self.may_serve = threading.Event(), threading.Event()
        self.is_wanted.set()
        self.may_serve.set()
        threading.Thread(target=self._keep_agent, daemon=True).start()
        if request.lasting:
            threading.Thread(target=self._keep_hosts, args=(group,), daemon=True).start()
            threading.Thread(target=self._pass_on_warning, daemon=True).start()

    def introduce(self) -> dict[str, Any]:
        """When this machine began, and where its agent listens or why it has none."""
        began = {"born": self.born, "is_reborn": self.is_reborn, "ip": self.ip}
        agent = {"version": self.request.version, "address": self.address, "trouble": self.trouble}
        rest = {"scratch": self.request.scratch, "awaits_command": self.awaits_command}
        return began | agent | rest | {"is_held": self.was_held and self.hold.exists()}

    def attend(self, command: str, submitter: str) -> dict[str, Any]:
        """The same. A new command gets an agent, even if the last one has dismissed it."""
        if command != self.command:
            self.command, self.submitter = command, submitter
            self.is_wanted.set()
        return self.introduce()

    def _keep_hosts(self, group: str) -> None:
        """Keeps the head's list of hosts on this disk too, where each leads to those after it."""
        notes = HostNotes(self.request, self.folder / f"{group}.hosts")
        while True:
            with contextlib.suppress(Exception):  # The head or the disk may be away for a while.
                if self.address:
                    notes.update()
            time.sleep(1)

    def _pass_on_warning(self) -> None:
        """Gives the agent notice once Ray drains this host, as it does before a pre-emption."""
        here, drain = ray.get_runtime_context().get_node_id(), Drain()
        while True:
            with contextlib.suppress(Exception):  # The head may be away for a while.
                drain.hear(ray_state.state.get_draining_nodes().get(here))
            agent = self.agent if self.agent and self.agent.poll() is None else None
            if (seconds := drain.notice(time.time(), has_agent=bool(agent))) is None:
                self.may_serve.set()
            else:
                self.may_serve.clear()
                with contextlib.suppress(OSError):  # It has just ended.
                    if agent:
                        print(seconds, file=agent.stdin, flush=True)
            time.sleep(1)

    def _keep_agent(self) -> None:
        while self.is_wanted.wait():
            try:
                self.may_serve.wait()
                self._run_agent()
            except Exception as error:
                self.trouble = str(error)
                time.sleep(1)
            self.address, self.replaces = None, True

    def _await_word(self) -> None:
        """Starts no agent while Ray has moved all machines and no command is there.

        These hosts may have served the run before, and would train on from their old epochs. A
        command may end before it has told them better, so an agent that it starts is held.
        """
        request, seats = self.request, [f"host-of-{name}" for name in self.request.machines]
        hosts = (internal_kv._internal_kv_get(request.key(seat)) for seat in seats)
        if self.is_reborn and self.ip.encode() not in hosts:
            while not (has_guide := _has_free_agent(request, self.name)) and not self.command:
                self.awaits_command = True
                time.sleep(1)
            if has_guide:
                self.hold.unlink(missing_ok=True)
            else:
                _write_durably(self.hold, "")
        self.was_held = self.hold.exists()
        self.awaits_command = False
        internal_kv._internal_kv_put(request.key(f"host-of-{self.name}"), self.ip.encode())

    def _run_agent(self) -> None:
        request, folder = self.request, self.folder
        _create_private(folder)
        if request.lasting:
            self._await_word()
            _tell_head(request, self.stay, self.ip)
        with tempfile.TemporaryDirectory(dir=folder) as credentials:
            for file, secret in self.secrets.items():
                Path(credentials, file).touch(0o600)
                Path(credentials, file).write_bytes(secret)
            join = (self.replaces and _oldest_agent(request, self.name)) or self.submitter
            command = [
                _program(request.binary),
                *("agent", "--exit-when-done", "--join", join, "--name", self.name),
                *("--dir", str(folder), "--credentials", credentials),
                f"--interface={request.interface}"
                if request.interface
                else f"--advertise={self.ip}",
                "--notice-on-stdin",
                *(["--hold", str(self.hold)] if self.was_held else []),
                *(["--ports", request.ports] if request.ports else []),
                *(["--rack", self.rack] if self.rack else []),
            ]
            self.agent = agent = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
                errors="replace",
                preexec_fn=_die_with_parent,
            )
            line = ""
            for line in agent.stderr or ():
                with contextlib.suppress(OSError):  # The disk of Ray's logs may be full.
                    print(line, end="", file=sys.stderr)
                if found := re.search(r"listens at (\S+),", line):
                    self.address, self.trouble = found[1], None
                elif line.strip() == f"machine {self.name} is dismissed":
                    self.is_wanted.clear()
                elif self.address is None:
                    self.trouble = line.strip()
            if agent.wait() != 0:
                raise RuntimeError(line.strip() or f"the agent ended with {agent.returncode}")


class HostNotes:
    """A host's copy of the head's list of hosts."""

    def __init__(self, request: Request, path: Path) -> None:
        self.request, self.path = request, path
        self.noted: set[str] = set()
        self.token: bytes | None = b""

    def update(self) -> None:
        """Every host does this every second, so the list itself is asked for only if it is new."""
        token = internal_kv._internal_kv_get(self.request.key("hosts"))
        if token != self.token:
            hosts = self.noted | _hosts_at_head(self.request)
            if hosts != self.noted:
                # With two breaks between entries, no one damaged byte joins a host to its stay.
                _write_durably(self.path, "\n\n".join(sorted(hosts)))
            self.noted, self.token = hosts, token


class Collector:
    """The actor that stands in for a command that is gone: it has the run collected and released
    when that ends, and given a new etcd if Ray has moved it off the old one."""

    def __init__(
        self, request: Request, group: Any, command: bytes, secrets: dict[str, bytes]
    ) -> None:
        self.request, self.group, self.command, self.secrets = request, group, command, secrets
        # For how many looks in a row the run has been over, and stalled.
        self.ended = self.stalled = 0
        self.context = ray.get_runtime_context()
        threading.Thread(target=self._watch, args=[self.context.current_actor], daemon=True).start()

    def _watch(self, itself: Any) -> None:
        while True:
            time.sleep(LOOK_SECONDS)
            with contextlib.suppress(Exception):  # The head or the folder may be away for a while.
                if not self._is_wanted():
                    return ray.kill(itself)
                self.look()

    def look(self) -> None:
        """Runs `stratum collect` if that is due."""
        # Another run may have taken the place of a folder that was moved or removed.
        if _secrets(self.request) != self.secrets:
            return
        state = json.loads(self._stratum("status", "--json") or "{}").get("state", "stalled")
        self.ended = self.ended + 1 if state in ("finished", "stopped") else 0
        self.stalled = self.stalled + 1 if state == "stalled" and self._has_moved() else 0
        # Ever more rarely, since a collection that fails may have filled a disk, and machines do
        # not shrink while they hear a command.
        turns = self.ended / LOOKS_AT_THE_END, self.stalled / 2
        if any(it >= 1 and math.log2(it).is_integer() for it in turns):
            self._stratum("collect")

    def _has_moved(self) -> bool:
        """Whether every machine has an agent or is ready to, and Ray has started some anew."""
        asked = {name: it.introduce.remote() for name, it in _actors(self.request).items()}
        answers = _answers(asked, ANSWER_SECONDS).values()
        agents = [it for it in answers if it["address"] or it.get("awaits_command")]
        is_whole = len(agents) >= len(self.request.machines)
        return is_whole and any(it.get("is_reborn") for it in agents)

    def _is_wanted(self) -> bool:
        """A later command has a collector of its own, perhaps for another folder."""
        latest = internal_kv._internal_kv_get(self.request.key("collector"))
        state = placement_group_table(self.group).get("state", "REMOVED")
        return latest in (self.command, None) and state != "REMOVED"

    def _stratum(self, *words: str) -> bytes:
        return subprocess.run(
            [_program(self.request.binary), *words, str(self.request.collect_into)],
            env={"RAY_ADDRESS": self.context.gcs_address, "STRATUM_PYTHON": sys.executable}
            | os.environ,
            stdout=subprocess.PIPE,
            preexec_fn=_die_with_parent,
        ).stdout


def _secrets(request: Request) -> dict[str, bytes]:
    files = Path(request.credentials).iterdir()
    return {file.name: file.read_bytes() for file in files if file.is_file()}


def _is_planted(step: Path) -> bool:
    """Whether another user has put it where anyone may write."""
    owner, parent = step.lstat().st_uid, step.parent.stat()
    return bool(parent.st_mode & stat.S_IWOTH) and owner not in (0, os.geteuid(), parent.st_uid)


def _program(binary: str) -> str:
    """The submitter's path, unless this host has nothing there, or what another user has put."""
    steps = [*reversed(Path(binary).parents), Path(binary)]
    with contextlib.suppress(OSError):
        if not any(map(_is_planted, steps)) and shutil.which(binary):
            return binary
    return "stratum"


def _create_private(folder: Path) -> None:
    """Credentials go there before the agent can check the folder, so it is checked here too."""
    for step in [*reversed(folder.parents), folder]:
        with contextlib.suppress(FileExistsError):
            step.mkdir(0o700)
        if _is_planted(step) or (step == folder and step.lstat().st_uid not in (0, os.geteuid())):
            raise PermissionError(f"{step} belongs to another user; name a `scratch` of your own")


def _write_durably(path: Path, text: str) -> None:
    with (draft := path.with_suffix(".new")).open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def _tell_head(request: Request, *entries: str) -> None:
    for entry in entries:
        internal_kv._internal_kv_put(request.host_key(entry), b"served")
    internal_kv._internal_kv_put(request.key("hosts"), os.urandom(8))


def _hosts_at_head(request: Request) -> set[str]:
    keys = internal_kv._internal_kv_list(request.host_key())
    return _entries(b" ".join(key.partition(b"/")[2] for key in keys))


def _entries(text: bytes) -> set[str]:
    """The hosts and stays in a list. What damage has made neither is left out."""
    words = re.findall(rb"[\w.:%@-]+", text)
    return {it for it in map(bytes.decode, words) if HOST.fullmatch(it.partition("@")[0])}


def _read_list(path: Path) -> set[str]:
    """Whatever is there that is no file lists nothing, and is not waited for."""
    if not stat.S_ISREG(path.lstat().st_mode):
        return set()
    with path.open("rb") as file:
        return _entries(file.read(MOST_LIST_BYTES))


def _die_with_parent() -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGTERM)


def _actors(request: Request, most: int | None = None) -> dict[str, Any]:
    """The reservation's living actors by their machines' names, or so many of them by lot."""
    prefix, actors = f"{request.reservation}-", {}
    names = [name for name in ray.util.list_named_actors() if name.startswith(prefix)]
    if most and most < len(names):
        names = random.SystemRandom().sample(names, most)
    for name in names:
        with contextlib.suppress(ValueError):  # It has just died.
            actors[name.removeprefix(prefix)] = ray.get_actor(name)
    return actors


def _answers(asked: dict[str, Any], seconds: float) -> dict[str, Any]:
    """The results of those calls that succeed in time."""
    calls, answers = list(asked.values()), {}
    ready = set(ray.wait(calls, num_returns=len(calls), timeout=seconds)[0]) if calls else set()
    for key, call in asked.items():
        with contextlib.suppress(ray.exceptions.RayError):
            if call in ready:
                answers[key] = ray.get(call, timeout=seconds)
    return answers


def _other_agents(request: Request, newcomer: str) -> list[dict[str, Any]]:
    actors = _actors(request, MOST_ASKED)
    asked = {name: it.introduce.remote() for name, it in actors.items() if name != newcomer}
    return [it for it in _answers(asked, ANSWER_SECONDS).values() if it["address"]]


def _has_free_agent(request: Request, newcomer: str) -> bool:
    """Whether one runs whose disk is not from an earlier stay."""
    return any(not it.get("is_held") for it in _other_agents(request, newcomer))


def _oldest_agent(request: Request, newcomer: str) -> str | None:
    """Whom a replacement joins, since the submitter may be gone or at another address by now."""
    living = _other_agents(request, newcomer)
    return min(living, key=lambda it: it["born"])["address"] if living else None


def _look_here(request: Request, groups: set[str]) -> tuple[dict[str, list[str] | None], set[str]]:
    """The files of the run's stores on this host, by the address under which each was made, and the
    hosts that are noted here as having served in those reservations. A store that cannot be read
    has None."""

    def own(pattern: str) -> list[Path]:
        found = Path(request.scratch).glob(f"*/{pattern}")
        return [it for it in found if it.lstat().st_uid == it.parent.lstat().st_uid == os.geteuid()]

    stores: dict[str, list[str] | None] = {}
    for store in own(request.run_id):
        try:
            stores[store.parent.name] = [str(file.relative_to(store)) for file in _files_in(store)]
        except OSError:
            stores[store.parent.name] = None
    return stores, set[str]().union(*(_read_list(it) for it in own("*.hosts") if it.stem in groups))


def _files_in(store: Path) -> list[Path]:
    """Unlike `glob`, it does not take a folder that cannot be read for an empty one."""

    def entries(folder: Path) -> list[Path]:
        try:
            return list(folder.iterdir())
        except (FileNotFoundError, NotADirectoryError):
            return []

    epochs = entries(store / "epochs") + entries(store / "local/epochs")
    return entries(store) + [file for epoch in epochs for file in entries(epoch)]


def _piece(path: Path, offset: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(PIECE_BYTES)


@functools.cache
def _on(node: str, function: Any) -> Any:
    """A task for one node, which needs none of its processors to be free."""
    place = NodeAffinitySchedulingStrategy(node, soft=False)
    return ray.remote(function).options(num_cpus=0, max_retries=0, scheduling_strategy=place)


def _folder_in(root: Path, *names: str) -> Path:
    """Creates it if need be. A run's folder may be from elsewhere, so no link is followed."""
    for folder in (root.joinpath(*names[:count]) for count in range(len(names) + 1)):
        folder.mkdir(0o700, exist_ok=True)
        if folder.is_symlink():
            raise PermissionError(f"{folder} is a link")
    return folder


def _fetch(request: Request, search: Search, node: str, host: str, files: list[str]) -> None:
    """Copies a store's commit log and wanted epochs. The command checks them, as any other copy."""
    found = [match for file in files if (match := STORED_FILE.fullmatch(file))]
    for file in [Path(it[0]) for it in found if it[1] is None or search.wants(int(it[1]))]:
        source = Path(request.scratch, host, request.run_id, file)
        folder = _folder_in(Path(request.hosts), host, *file.parent.parts)
        with tempfile.TemporaryDirectory(dir=folder) as drafts:
            with Path(drafts, file.name).open("wb") as draft:
                read, piece = _on(node, _piece).remote, None
                while piece is None or len(piece) == PIECE_BYTES:
                    draft.write(piece := ray.get(read(source, draft.tell()), timeout=DISK_SECONDS))
            Path(drafts, file.name).replace(folder / file.name)


def _is_given_up(request: Request, search: Search, host: str, entries: set[str]) -> bool:
    """Whether the user has named `host` as gone, to any command since it last served."""
    stays = {entry for entry in entries if entry.startswith(f"{host}@")}
    with contextlib.suppress(OSError):
        if host in search.gone:
            _write_durably(_folder_in(Path(request.hosts), host) / "gone", "\n".join(sorted(stays)))
        if (record := Path(request.hosts, host, "gone")).is_file():
            return stays <= _read_list(record)
    return host in search.gone


def _search(request: Request, search: Search, members: set[str]) -> dict[str, list[str]]:
    """Fetches from the hosts that have left the run. Returns those that could not be read, those
    of them that the head has forgotten, perhaps with others, and all hosts that are known."""
    nodes = {
        node["NodeID"]: node["NodeManagerAddress"]
        for node in ray.nodes()
        if node["Alive"] and node["Resources"].get("CPU")
    }
    served = {folder.name for folder in Path(request.hosts).glob("*/")}
    groups = {folder.name for folder in Path(request.hosts).glob("*/reservations/*")}
    asked = {node: _on(node, _look_here).remote(request, groups) for node in nodes}
    answers, read, unread = _answers(asked, DISK_SECONDS), set(members), set()
    entries = set[str]()
    for node, (stores, noted) in answers.items():
        entries |= noted
        for host in filter(HOST.fullmatch, stores.keys() - read):
            unread.add(host)
            with contextlib.suppress(OSError, ray.exceptions.RayError):
                if search.epochs and (files := stores[host]) is not None:
                    _fetch(request, search, node, host, files)
                    read.add(host)
    entries |= (remembered := _hosts_at_head(request))
    served = set(filter(HOST.fullmatch, served | {it.partition("@")[0] for it in entries}))
    absent = (served - {nodes[node] for node in answers} | unread) - read
    absent = {host for host in absent if not _is_given_up(request, search, host, entries)}
    known = served | read | unread | {node["NodeManagerAddress"] for node in ray.nodes()}
    forgotten = absent - remembered
    return {"hosts": sorted(absent), "forgotten": sorted(forgotten), "known": sorted(known)}


def _bundle(request: Request) -> dict[str, float]:
    """What the job says that a machine has, or else as many cores as enough machines have.

    Ray sets a share of each machine's memory aside for its object store, which Stratum leaves
    empty. So where only that is lacking, all the rest is reserved.
    """
    nodes = [it["Resources"] for it in ray.nodes() if it["Alive"] and it["Resources"].get("CPU")]
    count, wanted = len(request.machines), request.memory_bytes or 0
    able = [
        it
        for it in nodes
        if it["CPU"] >= (request.cores or 0)
        and wanted <= MEMORY_THRESHOLD * (it.get("memory", 0) + it.get("object_store_memory", 0))
    ]
    if len(able) < count:  # The machines that are yet to come will not be like the head.
        able = [it for it in able if HEAD not in it] or able
    chosen = sorted(able, key=lambda it: (it["CPU"], it.get("memory", 0)))[-count:]
    bundle = {"CPU": request.cores or min((it["CPU"] for it in chosen), default=1)}
    return bundle | ({"memory": min([wanted, *(it["memory"] for it in chosen)])} if wanted else {})


def _own_host() -> str:
    """This host's address as Ray's machines see it. No packet is sent."""
    family, kind, *_, address = min(
        socket.getaddrinfo(ray.nodes()[0]["NodeManagerAddress"], 1, type=socket.SOCK_DGRAM)
    )
    with socket.socket(family, kind) as probe:
        probe.connect(address)
        return probe.getsockname()[0]


class Reservation:
    """The run's machines, for as long as one command uses them."""

    def __init__(self, request: Request) -> None:
        self.request, self.command = request, os.urandom(8).hex()
        self.members: dict[str, dict[str, Any]] = {}
        # Where each machine last answered, until Ray finds that host dead.
        self.hosts: dict[str, str] = {}
        self.said: dict[str, str] = {}
        self.noted: set[str] = set()
        # An actor that is not detached lives only as long as the handle that made it.
        self.handles: dict[str, Any] = {}
        self._find_or_reserve()

    def _find_or_reserve(self) -> None:
        request = self.request
        self.lifetime: str | None = "detached"
        self.since, self.has_started = time.monotonic(), False
        try:
            self.group = get_placement_group(request.reservation)
            actors = _actors(request)
            # One that never had a machine holds nothing.
            self.is_new = not actors and not Path(request.hosts).exists()
            if not all(hasattr(actor, "attend") for actor in actors.values()):
                sys.exit("an earlier Stratum holds the run's machines; stop the run with that one")
        except ValueError:
            self.is_new, self.lifetime = True, "detached" if request.lasting else None
            bundles = [_bundle(request)] * len(request.machines)
            self.group = placement_group(
                bundles, "STRICT_SPREAD", request.reservation, lifetime=self.lifetime
            )
        if (count := self.group.bundle_count) < len(request.machines):
            sys.exit(f"the run holds {count} machines; stop it before asking for more")
        if request.collect_into:
            self._start_collector()

    def _start_collector(self) -> None:
        """It is bound to this host's address, and so comes back when the host does."""
        here, command = ray.get_runtime_context().get_node_id(), self.command.encode()
        (ip,) = (node["NodeManagerAddress"] for node in ray.nodes() if node["NodeID"] == here)
        internal_kv._internal_kv_put(self.request.key("collector"), command)
        actor = ray.remote(Collector).options(
            lifetime="detached", max_restarts=-1, num_cpus=0, resources={f"node:{ip}": 0.0001}
        )
        actor.remote(self.request, self.group, command, _secrets(self.request))

    def say(self, topic: str, line: str) -> None:
        """Prints what is news."""
        if self.said.get(topic) != line:
            self.said[topic] = line
            _print(line)

    def tend(self) -> None:
        """Starts the actors that are missing, and tells how the machines are."""
        request, state = self.request, placement_group_table(self.group)["state"]
        actors, count, group = _actors(request), len(request.machines), self.group.id.hex()
        if state == "REMOVED":  # It was an earlier command's, and has gone with that.
            if not actors:
                self._find_or_reserve()
            return
        if state == "CREATED":
            for index, name in enumerate(request.machines):
                actors[name] = actors.get(name) or self._start_actor(index, name)
        elif not actors and time.monotonic() > self.since + ANSWER_SECONDS:
            free = self.group.bundle_specs[0]
            self.say("wait", f"waiting for Ray to find {count} machines, each with {free} free")
        submitter = request.submitter
        asked = {name: it.attend.remote(self.command, submitter) for name, it in actors.items()}
        self.members = _answers(asked, 1)
        for name in [
            name for name, it in self.members.items() if it.get("version") != request.version
        ]:
            self._replace(actors[name])
            del self.members[name]
        for name, member in list(self.members.items()):
            if request.collect_into and member.get("scratch", request.scratch) != request.scratch:
                self._leave_scratch(actors[name], self.members.pop(name))
        agents = {name: it["address"] for name, it in self.members.items() if it["address"]}
        self.say("agents", json.dumps({"agents": agents}, sort_keys=True))
        self._tell_of_dead_hosts()
        for name, member in self.members.items():
            if self.lifetime and member["ip"] not in self.noted:
                with contextlib.suppress(OSError):
                    _folder_in(Path(request.hosts), member["ip"], "reservations", group)
                    Path(request.hosts, member["ip"], "gone").unlink(missing_ok=True)
                    self.noted.add(member["ip"])
            if trouble := member["trouble"]:
                why = f"machine {name} cannot start an agent on {member['ip']}: {trouble}"
                is_fatal = self.is_new and not self.has_started
                self.say(name, json.dumps({"failure": why}) if is_fatal else why)
        if len(agents) >= count and not self.has_started:
            self.has_started = True
            if self.is_new:
                _print(f"Ray has reserved {count} machines as {request.reservation}")

    def _tell_of_dead_hosts(self) -> None:
        self.hosts |= {name: member["ip"] for name, member in self.members.items()}
        if silent := self.hosts.keys() - self.members.keys():
            alive = {node["NodeManagerAddress"] for node in ray.nodes() if node["Alive"]}
            for name in sorted(name for name in silent if self.hosts[name] not in alive):
                del self.hosts[name]
                _print(json.dumps({"dead": name}))

    def _replace(self, actor: Any) -> None:
        """Ends an actor of another version. The next starts on its host, and so with its disk."""
        why = "the run's machines have agents of another version of Stratum"
        if self.request.collect_into:
            self.say("version", f"{why}, which are started again")
            ray.kill(actor)
        else:
            advice = "first run `stratum train` with the launcher and `scratch` that they have"
            self.say("version", json.dumps({"failure": f"{why}; {advice}"}))

    def _leave_scratch(self, actor: Any, member: dict[str, Any]) -> None:
        """A command that knows of the change has collected the run first, if any agent works."""
        if member["address"]:
            why = f"the run's machines have their epochs in {member['scratch']}"
            self.say("scratch", json.dumps({"failure": f"{why}; name that as `scratch`"}))
        elif member["trouble"]:
            ray.kill(actor)

    def _start_actor(self, index: int, name: str) -> Any:
        request = self.request
        actor = ray.remote(Machine).options(
            name=f"{request.reservation}-{name}",
            get_if_exists=True,
            lifetime=self.lifetime,
            max_restarts=-1,
            num_cpus=0,
            runtime_env=FULL_PRIORITY,
            scheduling_strategy=PlacementGroupSchedulingStrategy(self.group, index),
        )
        self.handles[name] = actor.remote(request, name, _secrets(request), self.group.id.hex())
        return self.handles[name]

    def serve(self, searches: "queue.Queue[Search]") -> None:
        """Answers one search after another."""
        while search := searches.get():
            try:
                members = {it["ip"] for it in self.members.values() if it["address"]}
                # A command lasts for days, and a host that it was told is gone may have come back.
                search.gone = [host for host in search.gone if host not in self.noted]
                absent = _search(self.request, search, members)
            except Exception as error:
                absent = {"hosts": [f"Ray ({error})"], "forgotten": []}
            _print(json.dumps({"absent": absent}))

    def settle(self, word: str) -> None:
        """Releases the machines if all that they hold has been collected, or they hold nothing."""
        if word == "done" or (self.is_new and (word == "unused" or not self.request.lasting)):
            _release(self.request, self.group)


def _release(request: Request, group: Any) -> None:
    # Ray would keep trying to restart actors whose group is gone, under their names.
    for actor in _actors(request).values():
        ray.kill(actor)
    for prefix in (request.host_key(), request.key("")):
        internal_kv._internal_kv_del(prefix, del_by_prefix=True)
    remove_placement_group(group)


def _obey_once(request: Request, order: Any) -> None:
    if order == "done":
        with contextlib.suppress(ValueError):  # It is released already.
            _release(request, get_placement_group(request.reservation))
    else:
        _print(json.dumps({"absent": _search(request, Search(**order), set())}))


def _print(line: str) -> None:
    """In one write, as two threads print."""
    sys.stdout.write(f"{line}\n")


def _read_orders(searches: "queue.Queue[Search]", last_word: "queue.Queue[str]") -> None:
    for order in map(json.loads, sys.stdin):
        if isinstance(order, str):
            return last_word.put(order)
        searches.put(Search(**order))
    return last_word.put("leave")


def main(request: Request) -> None:
    ray.init(
        os.environ.get("RAY_ADDRESS", "auto"),
        namespace=NAMESPACE,
        log_to_driver=False,
        logging_level="ERROR",
    )
    if not request.machines:
        return _obey_once(request, json.loads(input()))
    request.host = request.host or _own_host()
    reservation = Reservation(request)
    searches: queue.Queue[Search] = queue.Queue()
    last_word: queue.Queue[str] = queue.Queue()
    threading.Thread(target=_read_orders, args=(searches, last_word), daemon=True).start()
    threading.Thread(target=reservation.serve, args=(searches,), daemon=True).start()
    while True:
        with contextlib.suppress(queue.Empty):
            return reservation.settle(last_word.get(timeout=2 if reservation.has_started else 0.2))
        # Ray's own trouble must not end a command whose machines are training.
        with contextlib.suppress(ray.exceptions.RayError):
            reservation.tend()


if __name__ == "__main__":
    main(Request(**json.loads(sys.argv[1])))
