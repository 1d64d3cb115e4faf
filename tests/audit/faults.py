"""The faults. Each is a context manager: it strikes on entry, and is healed on exit.

A fault announces itself just before it strikes, with what the promises then demand: that a stall
`must` be reported, `may` be, or must `never` be.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass

import psutil

from . import copies, intruder
from .machines import Machine, send
from .strike import NoTarget, Strike, flip_a_bit, frozen, powered_off, pulsing

#: Time for several epochs, on a busy host too.
UNWATCHED_SECONDS = 10


@dataclass
class Kind:
    strike: Callable[[Strike], contextlib.AbstractContextManager]
    #: It destroys stored data. Two such at once could destroy both copies, where the promise ends.
    destroys: bool = False
    #: It needs the whole cluster, or must be seen to raise no stall.
    alone: bool = False
    #: It ends every process of some role, which would hide a leak.
    kills_elders: bool = False


KINDS: dict[str, Kind] = {}


def fault(**traits):
    def register(function):
        KINDS[function.__name__] = Kind(contextlib.contextmanager(function), **traits)

    return register


def _node(strike: Strike, to_kill: bool) -> psutil.Process:
    machine = strike.worker(to_kill)
    node, process = strike.choose(sorted(strike.bed.nodes(machine).items()))
    strike.announce("must", machine, nodes=[node])
    return process


def _coordinator(strike: Strike, to_kill: bool) -> psutil.Process:
    found = strike.bed.coordinator()
    if not found or found[0] not in strike.free(to_kill):
        raise NoTarget
    strike.announce("may", found[0])
    return found[1]


def _etcd(strike: Strike, count: int, to_kill: bool = False) -> list[psutil.Process]:
    hosts = [machine for machine in strike.free(to_kill) if machine.processes("etcd")]
    if not hosts:
        raise NoTarget
    hosts = strike.random.sample(hosts, min(count, len(hosts)))
    strike.announce("may", *hosts)
    return [process for host in hosts for process in host.processes("etcd")]


@fault()
def kill_node(strike):
    send([_node(strike, to_kill=True)], signal.SIGKILL)
    yield


@fault()
def freeze_node(strike):
    with frozen([_node(strike, to_kill=False)]):
        yield


@fault()
def kill_agent(strike):
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    send(machine.processes("agent"), signal.SIGKILL)
    yield


@fault()
def freeze_agent(strike):
    # Its supervisor kills an agent that stays frozen.
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    with frozen(machine.processes("agent")):
        yield


@fault()
def kill_coordinator(strike):
    send([_coordinator(strike, to_kill=True)], signal.SIGKILL)
    yield


@fault()
def freeze_coordinator(strike):
    with frozen([_coordinator(strike, to_kill=False)]):
        yield


@fault()
def kill_etcd_member(strike):
    send(_etcd(strike, 1, to_kill=True), signal.SIGKILL)
    yield


@fault()
def freeze_etcd_quorum(strike):
    with frozen(_etcd(strike, 2)):
        yield


@fault(alone=True, kills_elders=True)
def erase_etcd(strike):
    members = _etcd(strike, len(strike.bed.machines))
    with frozen(members):
        for machine in strike.bed.machines:
            for wal in machine.disk.files("member/wal/*.wal"):
                shutil.rmtree(wal.parents[2], ignore_errors=True)
        send(members, signal.SIGKILL)
    yield


@fault()
def kill_machine(strike):
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    machine.crash()
    yield
    strike.bed.start(machine)


@fault()
def freeze_machine(strike):
    machine = strike.worker()
    strike.announce("must", machine)
    with frozen(machine.processes()):
        yield


@fault()
def cut_machine(strike):
    machine = strike.worker()
    strike.announce("must", machine)
    with machine.unplugged(strike.table):
        yield


@fault()
def cut_one_way(strike):
    machine = strike.worker()
    rule = strike.choose([{"incoming": 'iifname "eth0" drop'}, {"outgoing": 'oifname "eth0" drop'}])
    strike.announce("must", machine)
    with machine.firewall(strike.table, **rule):
        yield


@fault()
def cut_link(strike):
    one = strike.worker()
    other = strike.choose([m for m in strike.free() if m is not one and strike.bed.nodes(m)])
    strike.announce("may", one, other)
    rules = (f"ip {end} {other.address} drop" for end in ("saddr", "daddr"))
    with one.firewall(strike.table, *rules):
        yield


def _nodes_firewalled(strike: Strike, machine: Machine) -> contextlib.AbstractContextManager:
    """Drops what the machine's nodes trade with others, while agents still hear each other."""
    started = (event for event in strike.bed.told if event["event"] == "node_started")
    addresses = {event["node"]: event["address"] for event in started}.values()
    ports = ", ".join(address.replace(":", " . ") for address in addresses)
    rules = "\n".join(
        f'iifname "eth0" ip {end}addr . tcp {end}port {{ {ports} }} drop' for end in "sd"
    )
    return machine.firewall(strike.table, rules, rules.replace("iifname", "oifname"))


@fault()
def firewall_nodes(strike):
    machine = strike.worker()
    strike.announce("may", machine)
    with _nodes_firewalled(strike, machine):
        yield


@fault()
def firewall_at_start(strike):
    """A node is killed behind the firewall, so that the next generation has to start through it."""
    machine = strike.worker(to_kill=True)
    victim = strike.choose(sorted(strike.bed.nodes(machine).items()))[1]
    strike.announce("may", machine)
    with _nodes_firewalled(strike, machine):
        send([victim], signal.SIGKILL)
        yield


@fault()
def corrupt_frames(strike):
    machine = strike.worker()
    strike.announce("may", machine)
    # A virtual link never verifies TCP's checksum, so the damage reaches the program.
    bit = 8 * strike.random.randrange(32, 200)
    rule = f'oifname "eth0" meta length > 250 numgen random mod 100 0 @th,{bit},8 set 0xa5'
    with machine.firewall(strike.table, outgoing=rule):
        yield


@fault()
def power_loss(strike):
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    with powered_off(strike, machine):
        yield


@fault(alone=True, kills_elders=True)
def blackout(strike):
    bed = strike.bed
    strike.announce("may", bed.desk, *bed.machines)
    with powered_off(strike, bed.desk, *bed.machines):
        copies.inspect(bed)
        yield


@fault(alone=True, kills_elders=True)
def blackout_and_disk_loss(strike):
    """One of the latest epoch's two holders comes back from it with an empty or an old disk."""
    bed = strike.bed
    strike.announce("may", bed.desk, *bed.machines)
    with powered_off(strike, bed.desk, *bed.machines):
        holders = bed.latest("epoch_saved")["machines"]
        disk = strike.choose([machine.disk for machine in bed.machines if machine.name in holders])
        strike.choose([disk.format, disk.swap_with_backup])()
        yield


@fault(destroys=True)
def empty_disk(strike):
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    with powered_off(strike, machine):
        machine.disk.format()
        yield


@fault(destroys=True)
def old_disk(strike):
    machine = strike.choose([m for m in strike.free(to_kill=True) if m.disk.old_image.exists()])
    strike.announce("must" if strike.bed.nodes(machine) else "may", machine)
    with powered_off(strike, machine):
        machine.disk.swap_with_backup()
        yield


@fault(destroys=True)
def lose_machine(strike):
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    with powered_off(strike, machine):
        strike.bed.machines.remove(machine)
        machine.disk.image.unlink()
        machine.disk.old_image.unlink(missing_ok=True)
        yield
    machine.remove()
    newcomer = strike.bed.buy_machine()
    newcomer.disk.back_up()
    strike.bed.start(newcomer)


@fault(destroys=True)
def corrupt_copies(strike):
    """Damages all that one machine stores, and kills a node there so that it is needed."""
    holders = strike.bed.latest("epoch_saved")["machines"]
    machine = strike.choose([m for m in strike.free(to_kill=True) if m.name in holders])
    victims = sorted(strike.bed.nodes(machine).items())[:1]
    strike.announce("must" if victims else "may", machine)
    with frozen(machine.processes()):
        damaged = {path: flip_a_bit(path, strike.random) for path in copies.shards(machine)}
        send([process for _, process in victims], signal.SIGKILL)
    began = time.time()
    yield
    copies.await_repair(strike.bed, damaged, began)


@fault()
def full_disk(strike):
    machine = strike.worker()
    strike.announce("may", machine)
    path = machine.disk.folder / "filler"
    with path.open("wb") as filler:
        for step_bytes in (1 << 26, 1 << 20, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), path.stat().st_size, step_bytes)
    yield
    path.unlink()


@fault(alone=True)
def hung_disk(strike):
    """Writes neither fail nor end."""
    machine = strike.worker()
    strike.announce("may", machine)
    with machine.disk.blocked():
        yield


@fault(alone=True)
def hung_disk_at_start(strike):
    """A machine crashes, and its agent is started again on a disk that hangs."""
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    machine.crash()
    with machine.disk.blocked():
        strike.bed.start(machine)
        yield


@fault(alone=True)
def slow_disk(strike):
    machine = strike.worker()
    strike.announce("never", machine, slows=True)
    with pulsing(machine.disk.blocked, 0.3, 0.05):
        yield


@fault(alone=True)
def slow_machine(strike):
    """Everything on one machine runs a tenth of the time."""
    machine = strike.worker()
    processes = machine.processes()
    strike.announce("never", machine, slows=True)
    with pulsing(lambda: frozen(processes), 0.18, 0.02):
        yield


@fault(alone=True)
def crawling_node(strike):
    """One node runs for a moment every two seconds, so that no epoch ends."""
    machine = strike.worker()
    node = strike.choose(sorted(strike.bed.nodes(machine).items()))[1]
    strike.announce("never", machine, slows=True)
    with pulsing(lambda: frozen([node]), 2, 0.02):
        yield


@fault(alone=True)
def saturate_cpu(strike):
    """Crowds one machine onto a single core, with eight busy loops."""
    machine, cores = strike.worker(), sorted(os.sched_getaffinity(0))
    core = str(strike.choose(cores))

    def pin(allowed: str) -> None:
        for process in machine.processes():
            subprocess.run(["taskset", "-apc", allowed, str(process.pid)], capture_output=True)

    strike.announce("never", machine, slows=True)
    spin = ["taskset", "-c", core, "sh", "-c", "while :; do :; done"]
    loops = [subprocess.Popen(spin, start_new_session=True) for _ in range(8)]
    pin(core)
    yield
    for loop in loops:
        loop.kill()
        loop.wait()
    pin(",".join(map(str, cores)))


@fault(alone=True)
def second_train(strike):
    strike.announce("never")
    strike.bed.expect("second train", False, "train", strike.bed.job)
    yield


@fault(alone=True)
def strangers(strike):
    strike.announce("never")
    for machine in (strike.bed.desk, *strike.bed.machines):
        for what in intruder.ways_in(machine, strike.random):
            strike.bed.notebook.write("breach", promise="no stranger gets in", what=what)
    yield


@fault(alone=True, kills_elders=True)
def lose_desk(strike):
    """The run goes on without the machine that submitted it."""
    bed, worker = strike.bed, strike.worker()
    strike.announce("never", bed.desk)
    with powered_off(strike, bed.desk):
        yield
        time.sleep(UNWATCHED_SECONDS)
        bed.export(at_least=bed.saved_epoch() + 2, at=worker)
