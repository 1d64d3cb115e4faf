"""Trains in network namespaces with capped links, and compares an epoch with its floors.

    .venv/bin/python benchmarks/capped_links.py DATASET --layers 8 [--machines 6 --rate 85]
        [--racks 2 --oversubscription 4]
        [--rival old=OLD/stratum --rival new=NEW/stratum,training.precision=int8 --turns 3]

It needs root and iproute2. The machines divide the cores that it may use, or share them if they
are too few. Each has one link to its rack's bridge, and each rack one uplink, capped each way.
An epoch has two floors: the seconds that bare TCP takes for the busiest
machine's bytes, and the busiest machine's processor seconds for each core. With racks, the first
is what the links or the uplinks take at their caps. `--unevenness` draws
every link's rate anew several times a second. The results are a line of JSON each.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise, product
from pathlib import Path

import psutil

from across_machines import Rival
from main_job import add_job_options, job_for
from real_machines import link_bytes
from runs import BINARY, recorded, saved_epochs, seconds_by_work, write_job

SWITCH, PORT = "192.0.2.254", 9000
REDRAW_SECONDS = 0.25
BARE_SECONDS = 2


def sh(command: str) -> None:
    subprocess.run(command.split(), check=True)


@dataclass
class Machine:
    name: str
    address: str
    cores: list[int]
    rack: str

    def plug_in(self, mtu: int) -> None:
        name = self.name
        sh(f"ip netns add {name}")
        sh(f"ip link add {name} mtu {mtu} type veth peer name eth0 mtu {mtu} netns {name}")
        sh(f"ip link set {name} master {self.rack} up")
        for step in (f"addr add {self.address}/24 dev eth0", "link set eth0 up", "link set lo up"):
            sh(f"ip -n {name} {step}")

    def start(self, *command, **streams) -> subprocess.Popen:
        pinned = ["taskset", "-c", ",".join(map(str, self.cores)), *map(str, command)]
        return subprocess.Popen(["ip", "netns", "exec", self.name, *pinned], **streams)


def lay_network(count: int, racks: int, mtu: int) -> list[Machine]:
    sh("mount -t tmpfs tmpfs /run")
    sh("ip link set lo up")
    sh(f"ip link add switch up mtu {mtu} type bridge")
    sh(f"ip address add {SWITCH}/24 dev switch")
    for rack in (f"r{at}" for at in range(racks)):
        sh(f"ip link add {rack} up mtu {mtu} type bridge")
        sh(f"ip link add {rack}up mtu {mtu} type veth peer name {rack}down mtu {mtu}")
        sh(f"ip link set {rack}up master {rack} up")
        sh(f"ip link set {rack}down master switch up")
    cores = sorted(os.sched_getaffinity(0))
    each = len(cores) // count
    machines = [
        Machine(
            f"m{at}",
            f"192.0.2.{at + 1}",
            cores[at * each :][:each] or cores,
            f"r{at * racks // count}",
        )
        for at in range(count)
    ]
    for machine in machines:
        machine.plug_in(mtu)
    return machines


def shaping(device: str, rate: float, queue: str) -> str:
    limits = f"rate {round(8000 * rate)}kbit burst 256kb limit {queue}"
    return f"qdisc replace dev {device} root tbf {limits}"


def cap_links(machines: list[Machine], rate: float, unevenness: float, queue: str) -> None:
    """Keeps each way of every link within `unevenness` of `rate` MB/s, for good."""

    def tc(*options: str) -> subprocess.Popen:
        command = ["tc", *options, "-batch", "-"]
        return subprocess.Popen(command, stdin=subprocess.PIPE, text=True, bufsize=1)

    switch, dice = tc(), random.Random(0)
    ends = [end for it in machines for end in ((tc("-n", it.name), "eth0"), (switch, it.name))]
    while True:
        for shaper, device in ends:
            drawn = rate * dice.uniform(1 - unevenness, 1 + unevenness)
            print(shaping(device, drawn, queue), file=shaper.stdin)
        time.sleep(REDRAW_SECONDS)


def bare_rate(machines: list[Machine], rate: float) -> float:
    """The bytes a second that plain TCP carries to each machine, when all send to all."""
    script, hosts = Path(__file__).with_name("bare_link.py"), [it.address for it in machines]
    rest = [PORT - 1, *hosts, "--megabytes", round(BARE_SECONDS * rate)]
    senders = [
        machine.start(sys.executable, script, at, *rest, stdout=subprocess.PIPE)
        for at, machine in enumerate(machines)
    ]
    return 1e6 * statistics.mean(float(it.communicate()[0].split()[0]) for it in senders)


def busy_seconds(agent: subprocess.Popen) -> float:
    """The processor time so far of an agent and all that it has started, in the kernel too."""
    family = psutil.Process(agent.pid).children(recursive=True)
    return sum(sum(process.cpu_times()[:2]) for process in family)


def train(rival: Rival, job: Path, machines: list[Machine], epochs: int) -> float:
    """Returns the busiest machine's processor seconds for each core in an epoch."""
    run, log, busy = job.with_suffix(""), job.with_suffix(".log"), []
    with log.open("w") as output:
        submitter = subprocess.Popen([rival.binary, "train", job], stdout=output, stderr=output)
        while submitter.poll() is None and "--join" not in log.read_text():
            time.sleep(0.05)
        join = [rival.binary, "agent", "--join", f"{SWITCH}:{PORT}", "--exit-when-done"]
        join += ["--credentials", run / "credentials"]
        agents, usage = [], subprocess.check_output([rival.binary, "agent", "--help"], text=True)
        for it in machines:
            place = ["--name", it.name, "--dir", run.with_name(it.name)]
            rack = ["--rack", it.rack] if "--rack" in usage else []
            agents.append(it.start(*join, *place, *rack, stderr=output))
    # Nodes end with the last save, so it is no mark.
    for mark in (1, epochs - 1):
        while submitter.poll() is None and len(saved_epochs(run)) < mark:
            time.sleep(0.02)
        busy.append([busy_seconds(agent) for agent in agents])
    if submitter.wait() != 0:
        sys.exit(log.read_text())
    for agent in agents:
        agent.wait()
    by_cores = Counter()
    for machine, first, last in zip(machines, *busy, strict=True):
        by_cores[tuple(machine.cores)] += last - first
    return max(by_cores.values()) / (epochs - 2) / len(machines[0].cores)


def measure(
    rival: Rival, options: argparse.Namespace, machines: list[Machine], bare: float
) -> dict:
    """Epochs count from one save to the next, so the first is left out."""
    cluster = {"launcher": "manual", "listen": f"{SWITCH}:{PORT}", "machines": len(machines)}
    job = job_for(options.dataset.resolve(), options, cluster)
    job["plan"] = {"partitions": len(machines), "stages": 1} | job["plan"]
    for table, key, value in rival.settings:
        job[table][key] = value
    job["cluster"]["nodes"] = job["plan"]["partitions"] * job["plan"]["stages"]
    with tempfile.TemporaryDirectory() as folder:
        run = Path(folder, "run")
        cores = train(rival, write_job(run.parent, run.name, job), machines, options.epochs)
        epochs, links, work = (
            saved_epochs(run),
            link_bytes(recorded(run, "nodes")),
            seconds_by_work(run),
        )
        plan, rack_of = recorded(run, "plan"), {it.name: it.rack for it in machines}
        crossed = sum(
            count
            for node in recorded(run, "nodes")
            for to, count in node["bytes_sent"].items()
            if rack_of[to] != rack_of[node["machine"]]
        )
    seconds = [later["time"] - earlier["time"] for earlier, later in pairwise(epochs)]
    epoch, link = statistics.mean(seconds), max(links) / bare
    if options.racks > 1:
        uplinks = options.rate * len(machines) / options.oversubscription
        link = max(max(links) / options.rate, crossed / uplinks) / 1e6
    figures = {"epoch": epoch, "link_floor": link, "core_floor": cores}
    return {
        "rival": rival.name,
        **{f"{name}_seconds": round(value, 3) for name, value in figures.items()},
        "over_floor": round(epoch / max(link, cores), 3),
        "bare_bytes_a_second": round(bare),
        "mean_link_bytes": round(statistics.mean(links)),
        "bytes_between_racks": crossed,
        "plan": {
            key: plan.get(key)
            for key in ("epoch_seconds", "relays", "uplink_bytes_per_second", "delta_coded_share")
        },
        "seconds_by_work": {kind: round(spent, 2) for kind, spent in work.items() if spent > 0.005},
        "weights_sha256": epochs[-1]["weights_sha256"][:12],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--rate", type=float, default=85, help="each link's MB/s")
    parser.add_argument("--unevenness", type=float, default=0.3, help="as a share of the rate")
    parser.add_argument("--mtu", type=int, default=60_000)
    parser.add_argument("--queue", default="16mb", help="of each link; slow ones need less")
    parser.add_argument("--racks", type=int, default=1)
    parser.add_argument("--oversubscription", type=float, default=4, help="of each rack's uplink")
    parser.add_argument("--rival", type=Rival.parse, action="append")
    parser.add_argument("--turns", type=int, default=1)
    add_job_options(parser)
    options = parser.parse_args()
    if options.epochs < 3:
        parser.error("it takes at least 3 epochs")
    if os.getpid() != 1:
        # Namespaces of its own end with it, and so does every process in them.
        apart = ["unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*apart, sys.executable, *sys.argv])

    machines = lay_network(options.machines, options.racks, options.mtu)
    uplink = options.rate * options.machines / options.racks / options.oversubscription
    for rack, way in product(range(options.racks if options.racks > 1 else 0), ("up", "down")):
        sh("tc " + shaping(f"r{rack}{way}", uplink, options.queue))
    caps = (machines, options.rate, options.unevenness, options.queue)
    threading.Thread(target=cap_links, args=caps, daemon=True).start()
    for _ in range(options.turns):
        bare = bare_rate(machines, options.rate)
        for rival in options.rival or [Rival("stratum", str(BINARY), [])]:
            print(json.dumps(measure(rival, options, machines, bare)), flush=True)


if __name__ == "__main__":
    main()
