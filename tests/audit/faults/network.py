"""Faults that drop or damage packets."""

import contextlib
import signal
import time

from ..machines import Machine, send
from ..stalls import REPORT_SECONDS
from ..strike import Strike
from ..testbed import wait_for
from .kinds import fault

#: Too short for a missed heartbeat, and long enough for TCP to back off.
SHORT_CUT_SECONDS = (1, 4)
RESUME_SECONDS = 15
TCP_HEADER_BYTES, IP_HEADER_BYTES = 32, 20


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


def _rules_for_nodes(strike: Strike, way: str, action: str) -> str:
    """Rules for the packets between nodes, which leave agents and etcd alone."""
    started = (event for event in strike.bed.told if event["event"] == "node_started")
    addresses = {event["node"]: event["address"] for event in started}.values()
    ports = ", ".join(address.replace(":", " . ") for address in addresses)
    return "\n".join(
        f'{way} "eth0" ip {end}addr . tcp {end}port {{ {ports} }} {action}' for end in "sd"
    )


def _nodes_firewalled(strike: Strike, machine: Machine) -> contextlib.AbstractContextManager:
    """Drops what the machine's nodes trade with others, while agents still hear each other."""
    rules = (_rules_for_nodes(strike, way, "drop") for way in ("iifname", "oifname"))
    return machine.firewall(strike.table, *rules)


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


@fault(alone=True, aimed=True)
def firewall_that_trickles(strike):
    """Small packets reach a machine's nodes, but of large ones only one in four seconds."""
    machine = strike.worker()
    strike.announce("may", machine)
    drop = "meta length > 500 limit rate over 15/minute burst 2 packets drop"
    with machine.firewall(strike.table, _rules_for_nodes(strike, "iifname", drop)):
        time.sleep(REPORT_SECONDS)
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


@fault(alone=True, aimed=True)
def corrupt_frames_at_start(strike):
    """Nodes' packets are damaged so often that generations keep starting, and calls are hit."""
    machine, byte = strike.worker(), TCP_HEADER_BYTES + strike.random.randrange(24)
    strike.announce("may", machine)
    has_that_byte = f"tcp doff {TCP_HEADER_BYTES // 4} meta length > {IP_HEADER_BYTES + byte}"
    damage = f"{has_that_byte} numgen random mod 12 0 @th,{8 * byte},8 set 0xa5"
    with machine.firewall(strike.table, outgoing=_rules_for_nodes(strike, "oifname", damage)):
        yield


@fault(alone=True, aimed=True)
def corrupt_frames_in_length(strike):
    """Short records of TLS claim to be long, so that their reader waits for the rest."""
    machine, payload_bit = strike.worker(), 8 * TCP_HEADER_BYTES
    strike.announce("may", machine)
    length = f"@th,{payload_bit + 24},8"
    is_short = f"tcp doff {TCP_HEADER_BYTES // 4} @th,{payload_bit},24 0x170303 {length} < 0x3f"
    damage = f"{is_short} numgen random mod {strike.choose([10, 100])} 0 {length} set 0x3f"
    rules = [_rules_for_nodes(strike, "oifname", damage), f'oifname "eth0" {damage}']
    with machine.firewall(strike.table, outgoing=strike.choose(rules)):
        yield


@fault(alone=True, aimed=True)
def cut_link_at_start(strike):
    """A node is killed, and a link is cut for a moment in the next generation's first epoch."""
    bed, (one, other) = strike.bed, strike.two_workers()
    victim, before = strike.choose(sorted(bed.nodes(one).items()))[1], bed.latest("resumed")
    strike.announce("may", one, other)
    send([victim], signal.SIGKILL)
    wait_for(lambda: bed.latest("resumed") != before, RESUME_SECONDS)
    with one.cut_from(other, strike.table):
        time.sleep(strike.random.uniform(*SHORT_CUT_SECONDS))
    yield


@fault(alone=True, aimed=True)
def hung_disk_after_cut(strike):
    """A cut too short to be a stall hands over to the fault that is slowest to be found."""
    (one, other), last = strike.two_workers(), strike.worker()
    strike.announce("may", *dict.fromkeys([one, other, last]))
    with strike.choose([one.cut_from(other, strike.table), one.unplugged(strike.table)]):
        time.sleep(strike.random.uniform(*SHORT_CUT_SECONDS))
    with last.disk.blocked():
        yield


def _agent_firewalled(strike: Strike, machine: Machine) -> contextlib.AbstractContextManager:
    """Nobody can call its agent, whose own calls go through. A one-way cut would stop both."""
    ports = (f'iifname "eth0" tcp dport {port} drop' for port in machine.agent_ports())
    return machine.firewall(strike.table, "\n".join(ports))


@fault(alone=True, aimed=True)
def firewall_agent(strike):
    machine = strike.worker()
    strike.announce("may", machine)
    with _agent_firewalled(strike, machine):
        time.sleep(REPORT_SECONDS)
        yield


@fault(alone=True, aimed=True)
def firewall_spares_after_hung_disk(strike):
    """A spare takes copies in the place of a hung disk, and is then heard but cannot be called."""
    worker, spares = strike.worker(), [m for m in strike.free() if not strike.bed.nodes(m)]
    strike.announce("may", worker, *spares)
    with contextlib.ExitStack() as firewalls:
        with worker.disk.blocked():
            time.sleep(REPORT_SECONDS)
            for spare in spares:
                firewalls.enter_context(_agent_firewalled(strike, spare))
        time.sleep(REPORT_SECONDS)
        yield
