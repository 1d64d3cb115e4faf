"""Faults that kill or freeze processes."""

import shutil
import signal

import psutil

from .. import advice
from ..machines import ETCD_FILES, send
from ..strike import NoTarget, Strike, frozen
from .kinds import fault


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
    """Nothing is saved until the user founds a new etcd, and that gives no leave to go back."""
    members = _etcd(strike, len(strike.bed.machines))
    with frozen(members):
        for machine in strike.bed.machines:
            for path in machine.etcd_files() + machine.disk.files(ETCD_FILES):
                shutil.rmtree(path.parents[2], ignore_errors=True)
        send(members, signal.SIGKILL)
    advice.found_new_etcd(strike.bed)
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
