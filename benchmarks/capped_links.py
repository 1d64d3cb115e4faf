"""Runs on_machines.py on one host, in network namespaces with capped links and uneven cores.

    .venv/bin/python benchmarks/capped_links.py DATASET --layers 8 [--machines 8 --rate 85]
        [--pauses drawn] [--racks 2 --oversubscription 4]
        [--rival old=OLD/stratum --rival new=NEW/stratum --turns 3]

It needs root and iproute2. The machines divide the cores that it may use, or share them if they
are too few. Each has one link to its rack's bridge, and each rack one uplink, capped each way.
`--unevenness` draws every link's rate anew several times a second, and pauses.py explains
`--pauses`. With `--delay-ms` a machine's packets pass through a process (tunnel.c, which needs
`cc`), which is paused with the machine. Each machine has one partition in one stage, unless the
plan is `--unpinned`.
Further options are those of on_machines.py. It prints the tables of where_time_goes.py, in which
a paused machine counts as idle.
"""

import argparse
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from io import FileIO
from itertools import product
from pathlib import Path

import pauses
from machines_table import print_records
from on_machines import add_turn_options, machine_name, rack_of
from runs import BINARY, write_job

SWITCH = "192.0.2.254"
TUNNEL = "/run/tunnel"
REDRAW_SECONDS = 0.25
OWN_PROCESSES = ["unshare", "--pid", "--mount-proc", "--kill-child"]


def sh(command: str) -> None:
    subprocess.run(command.split(), check=True)


@dataclass
class Machine:
    name: str
    address: str
    cores: list[int]
    rack: str
    tunnel: subprocess.Popen | None = None

    def plug_in(self, mtu: int, delay_ms: float | None) -> None:
        name = self.name
        sh(f"ip netns add {name}")
        if delay_ms is None:
            sh(f"ip link add {name} type veth peer name eth0 netns {name}")
        else:
            # A packet passes through both machines' tunnels.
            command = [TUNNEL, name, str(round(500 * delay_ms))]
            self.tunnel = subprocess.Popen(command, stdout=subprocess.PIPE)
            if not (self.tunnel.stdout and self.tunnel.stdout.readline()):
                sys.exit(1)
        sh(f"ip link set {name} mtu {mtu} master {self.rack} up")
        for step in (f"addr add {self.address}/24 dev eth0", f"link set eth0 mtu {mtu} up"):
            sh(f"ip -n {name} {step}")
        sh(f"ip -n {name} link set lo up")

    def start(self, command: list[str]) -> subprocess.Popen:
        """The command sees only its own processes, as on a machine of its own."""
        pinned = ["taskset", "-c", ",".join(map(str, self.cores)), *command]
        return subprocess.Popen(["ip", "netns", "exec", self.name, *OWN_PROCESSES, *pinned])


def lay_network(count: int, racks: int, mtu: int, delay_ms: float | None) -> list[Machine]:
    sh("mount -t tmpfs tmpfs /run")
    if delay_ms is not None:
        source = Path(__file__).with_name("tunnel.c")
        subprocess.run(["cc", "-O2", "-o", TUNNEL, source], check=True)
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
            machine_name(at + 1),
            f"192.0.2.{at + 1}",
            cores[at * each :][:each] or cores,
            rack_of(at + 1, count, racks),
        )
        for at in range(count)
    ]
    for machine in machines:
        machine.plug_in(mtu, delay_ms)
    return machines


def shaping(device: str, rate: float, queue: str) -> str:
    limits = f"rate {round(8000 * rate)}kbit burst 256kb {queue}"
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


def make_credentials(binary: str, folder: Path) -> Path:
    """Any run's will do, so a tiny one is trained."""
    job = {"dataset": "tiny", "model": {"kind": "gcnii", "num_layers": 1, "hidden_channels": 16}}
    path = write_job(folder, "tiny-run", job | {"training": {"epochs": 1}})
    for command in (["generate", folder / "tiny", "--vertices", "1000"], ["train", path]):
        subprocess.run([binary, *command], check=True, capture_output=True)
    return folder / "tiny-run/credentials"


def run_everywhere(machines: list[Machine], shared: list[str], options: argparse.Namespace) -> None:
    script = [sys.executable, str(Path(__file__).with_name("on_machines.py"))]
    rest = [SWITCH, *(it.address for it in machines), *shared]
    submitter = subprocess.Popen([*script, "0", *rest])
    processes = [it.start([*script, str(at), *rest]) for at, it in enumerate(machines, 1)]
    losses = []
    if options.pauses == "drawn":
        losses = pauses.drawn(len(machines))
    elif options.pauses:
        losses = pauses.traced(Path(options.pauses), len(machines))
    dealers = {
        process.pid: pauses.Dealer(own, options.pause_ms / 1000, seed)
        for seed, (process, own) in enumerate(zip(processes, losses, strict=False))
    }
    for machine, dealer in zip(machines, dealers.values(), strict=False):
        if machine.tunnel:
            dealer.others.append(FileIO(os.pidfd_open(machine.tunnel.pid)))
        dealer.start()
    while submitter.poll() is None:
        pauses.find_families(dealers)
        time.sleep(1)
    if submitter.returncode:
        sys.exit(1)
    if dealers:
        shares = (it.dealt() for it in dealers.values())
        print("% of its time that each machine was paused (and was to be):", *shares)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0], allow_abbrev=False)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--rate", type=float, default=85, help="each link's MB/s")
    parser.add_argument("--unevenness", type=float, default=0.3, help="as a share of the rate")
    parser.add_argument("--mtu", type=int, default=60_000)
    parser.add_argument("--delay-ms", type=float, help="of a packet from one machine to another")
    parser.add_argument("--packet-bytes", type=int, default=0, help="that each packet counts more")
    parser.add_argument("--queue", default="16mb", help="of each link; slow ones need less")
    parser.add_argument("--oversubscription", type=float, default=4, help="of each rack's uplink")
    parser.add_argument("--pauses", metavar="TRACE", help="a CSV file, or `drawn`")
    parser.add_argument("--pause-ms", type=float, default=20, help="the mean long pause")
    parser.add_argument("--unpinned", action="store_true", help="leaves the plan to the planner")
    parser.add_argument("--records", type=Path, metavar="FOLDER", help="keeps them there")
    passed_on = parser.parse_known_args()[1]
    add_turn_options(parser)
    options = parser.parse_args()
    if os.getpid() != 1:
        # Namespaces of its own end with it, and so does every process in them.
        os.execvp("unshare", [*OWN_PROCESSES, "--net", sys.executable, *sys.argv])

    machines = lay_network(options.machines, options.racks, options.mtu, options.delay_ms)
    uplink = options.rate * options.machines / options.racks / options.oversubscription
    queue = f"limit {options.queue} overhead {options.packet_bytes}"
    for rack, way in product(range(options.racks if options.racks > 1 else 0), ("up", "down")):
        sh("tc " + shaping(f"r{rack}{way}", uplink, queue))
    caps = (machines, options.rate, options.unevenness, queue)
    threading.Thread(target=cap_links, args=caps, daemon=True).start()
    with tempfile.TemporaryDirectory() as name:
        folder, first = Path(name), options.rival[0].binary if options.rival else str(BINARY)
        records = options.records or folder / "records"
        shared = [f"--dataset={options.dataset}", f"--scratch={folder}", f"--records={records}"]
        shared += [f"--credentials={make_credentials(first, folder)}"]
        if not options.rival:
            shared += [f"--rival=stratum={BINARY}"]
        if not options.unpinned:
            shared += [
                f"--set={key}={len(machines)}" for key in ("cluster.nodes", "plan.partitions")
            ]
            shared += ["--set=plan.stages=1"]
        run_everywhere(machines, shared + passed_on, options)
        print_records(records)


if __name__ == "__main__":
    main()
