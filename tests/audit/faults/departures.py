"""Machines that hold checkpoints go for good, with their disks: after a notice, or with none."""

import contextlib
import itertools
import signal
import time
from collections.abc import Iterator

from .. import advice, copies
from ..departures import NOTICE_SECONDS
from ..machines import Machine, send
from ..stalls import REPORT_SECONDS
from ..strike import NoTarget, Strike, destroyed, powered_off
from ..testbed import Testbed, wait_for
from .kinds import fault
from .lasting import await_epochs


def _holders(bed: Testbed, epoch: int | None = None) -> list[Machine]:
    """Those of an epoch's copies or shares, or those that the log names for the latest."""
    if epoch is None:
        return [m for m in bed.machines if m.name in bed.latest("epoch_saved")["machines"]]
    return [
        machine
        for machine in bed.machines
        if epoch in {*copies.whole_epochs(machine), *copies.spread_copies([machine])}
    ]


def _give_notice(strike: Strike, leavers: list[Machine]) -> dict[Machine, dict]:
    """To the command that the user started, or to every process, as a service manager does."""
    given = {}
    for machine in leavers:
        given[machine] = {"given": time.time(), "has_nodes": bool(strike.bed.nodes(machine))}
        send(machine.processes(strike.choose(["supervisor", None])), signal.SIGTERM)
        time.sleep(strike.random.uniform(0, 0.2))
    return given


def _await_exits(bed: Testbed, given: dict[Machine, dict]) -> None:
    """Waits for their agents to exit, and notes what is then on all disks."""
    ended = {}

    def have_left() -> bool:
        ended.update(
            {m: time.time() for m in given if m not in ended and m.main.poll() is not None}
        )
        return len(ended) == len(given)

    wait_for(have_left, NOTICE_SECONDS)
    leavers = {
        machine.name: notice | {"left": ended.get(machine), "code": machine.main.returncode}
        for machine, notice in given.items()
    }
    held = {machine.name: sorted(copies.whole_epochs(machine)) for machine in bed.machines}
    spread = copies.spread_copies([machine for machine in bed.machines if machine not in given])
    bed.notebook.write("notice", leavers=leavers, held=held, spread=spread)


@contextlib.contextmanager
def _taken_away(strike: Strike, given: dict[Machine, dict]) -> Iterator[None]:
    """Destroys them once they have left."""
    _await_exits(strike.bed, given)
    with destroyed(strike, *given):
        yield


def _with_notice(strike: Strike, leavers: list[Machine]) -> Iterator[None]:
    strike.announce("may", *leavers)
    with _taken_away(strike, _give_notice(strike, leavers)):
        yield


def _both_holders(strike: Strike) -> list[Machine]:
    """Of the latest epoch or of the first. Two machines must stay, or there is no etcd."""
    leavers = _holders(strike.bed, strike.choose([None, 0]))[:2]
    if len(strike.bed.machines) < len(leavers) + 2:
        raise NoTarget
    return leavers


@fault(destroys=True, aimed=True)
def lose_machine_with_notice(strike):
    holders = _holders(strike.bed, strike.choose([None, 0]))
    yield from _with_notice(strike, [strike.choose([m for m in holders if m in strike.free()])])


@fault(alone=True, aimed=True)
def lose_machines_with_notice(strike):
    yield from _with_notice(strike, _both_holders(strike))


@fault(alone=True, aimed=True)
def lose_machine_of_coordinator_with_notice(strike):
    if not (found := strike.bed.coordinator()):
        raise NoTarget
    yield from _with_notice(strike, [found[0]])


@fault(alone=True, aimed=True)
def lose_machines_with_notice_and_coordinator(strike):
    """The coordinator is killed while it has their epochs handed over."""
    leavers, found = _both_holders(strike), strike.bed.coordinator()
    if not found:
        raise NoTarget
    strike.announce("may", *{*leavers, found[0]})
    given = _give_notice(strike, leavers)
    send([found[1]], signal.SIGKILL)
    with _taken_away(strike, given):
        yield


@fault(alone=True, aimed=True, kills_elders=True)
def lose_machines_with_notice_and_blackout(strike):
    """The others lose power once they have left, so what was handed over must have been synced."""
    bed, leavers = strike.bed, _both_holders(strike)
    strike.announce("may", bed.desk, *bed.machines)
    with _taken_away(strike, _give_notice(strike, leavers)):
        with powered_off(strike, bed.desk, *bed.machines):
            copies.inspect(bed)
        yield


@fault(alone=True, aimed=True, kills_elders=True)
def lose_machines_in_turn(strike):
    """All are replaced. Each has notice as soon as the newcomer for the one before is there."""
    bed = strike.bed
    veterans = strike.random.sample(bed.machines, len(bed.machines))
    strike.announce("may", *veterans)
    for machine in veterans:
        with _taken_away(strike, _give_notice(strike, [machine])):
            pass
        newcomer = bed.machines[-1].name
        bed.notebook.write("harm", what="joins", machine=newcomer)
        wait_for(lambda name=newcomer: any(e.get("machine") == name for e in bed.told), 10)
    await_epochs(strike)
    yield


@fault(alone=True, aimed=True)
def lose_machines_that_hold(strike):
    """Both holders of the latest epoch, with no notice, or two that share most of its shards.

    Only the loss of most of etcd may need the user, and nothing may need leave to go back.
    """
    bed, lost = strike.bed, _holders(strike.bed)
    if copies.spread_copies(lost):
        if len(lost) < 3:
            raise NoTarget
        names = {machine: {it.parts[-2:] for it in copies.shards(machine)} for machine in lost}
        lost = max(itertools.combinations(lost, 2), key=lambda it: len(names[it[0]] & names[it[1]]))
    members = [machine for machine in bed.machines if machine.processes("etcd")]
    keeps_quorum = 2 * len({*members} - {*lost}) > len(members)
    strike.announce("must" if any(map(bed.nodes, lost)) else "may", *lost)
    held = {machine: copies.whole_epochs(machine) for machine in bed.machines}
    spread, left = map(copies.spread_copies, (bed.machines, [*{*bed.machines} - {*lost}]))
    with destroyed(strike, *lost):
        # Those that only the two had may be gone, but for the latest and the best.
        gone = set().union(*held.values()) - set().union(*(held[m] for m in bed.machines))
        gone |= {epoch for epoch in spread if not left.get(epoch)}
        bed.destroyed_epochs |= gone - {bed.saved_epoch(), bed.best_epoch()}
        bed.notebook.write("destroyed", epochs=sorted(bed.destroyed_epochs))
        time.sleep(REPORT_SECONDS)
    if not keeps_quorum:
        advice.found_new_etcd(bed)
    yield


@fault(alone=True, aimed=True, kills_elders=True)
def restart_agents_in_turn(strike):
    """As for an upgrade: each has notice, and is started again as soon as it has exited."""
    bed = strike.bed
    strike.announce("may", *bed.machines)
    for machine in bed.machines:
        _await_exits(bed, _give_notice(strike, [machine]))
        bed.crash(machine)
        bed.start(machine)
        await_epochs(strike)
    yield


@fault(alone=True, aimed=True, kills_elders=True)
def lose_machines_of_a_rack(strike):
    """With no notice. Nobody may have to type anything, and no kept epoch may be lost."""
    lost = strike.rack()
    strike.announce("must", *lost)
    with destroyed(strike, *lost):
        await_epochs(strike)
        yield
