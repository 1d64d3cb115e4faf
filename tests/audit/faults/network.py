"""Faults that drop or damage packets."""

import contextlib
import signal

from ..machines import Machine, send
from ..strike import Strike
from .kinds import fault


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
    one, other = strike.two_workers()
    strike.announce("may", one, other)
    with one.cut_from(other, strike.table):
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
