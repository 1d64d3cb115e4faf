"""Faults that are not healed until the run has found a way to go on in spite of them."""

from ..stalls import EPOCHS_THAT_PROVE_RECOVERY
from ..strike import NoTarget, Strike
from ..testbed import wait_for
from .kinds import fault

#: A lost machine is waited for 20 s, and a newcomer up to twice that again, before a new plan.
PATIENCE_SECONDS = 120


def await_epochs(strike: Strike, saves: int = EPOCHS_THAT_PROVE_RECOVERY) -> None:
    goal = strike.bed.saved_epoch() + saves * strike.bed.scenario.save_every
    if not wait_for(lambda: strike.bed.saved_epoch() >= goal, PATIENCE_SECONDS):
        what = f"{strike.kind} was not got round in {PATIENCE_SECONDS} s"
        strike.bed.notebook.write("breach", promise="carries on by itself", what=what)


def has_a_spare(strike: Strike) -> bool:
    return not all(map(strike.bed.nodes, strike.bed.machines))


def _need_a_spare(strike: Strike) -> None:
    if not has_a_spare(strike):
        raise NoTarget


@fault(alone=True, harsh=True)
def cut_machine_for_good(strike):
    """A spare takes over, or else the survivors share the work, if two are left for the copies."""
    machine, keeps_its_plan = strike.worker(), has_a_spare(strike)
    if len(strike.bed.machines) < 3:
        raise NoTarget
    strike.announce("must", machine)
    with machine.unplugged(strike.table):
        await_epochs(strike)
        if not keeps_its_plan:
            strike.bed.notebook.write("replanned")
        yield


@fault(alone=True, harsh=True)
def cut_link_for_good(strike):
    _need_a_spare(strike)
    one, other = strike.two_workers()
    strike.announce("may", one, other)
    with one.cut_from(other, strike.table):
        await_epochs(strike)
        yield


def _bad_disk_for_good(strike: Strike, spoil):
    _need_a_spare(strike)
    machine = strike.worker()
    strike.announce("may", machine)
    with spoil(machine.disk):
        await_epochs(strike)
        yield


@fault(alone=True, harsh=True)
def full_disk_for_good(strike):
    yield from _bad_disk_for_good(strike, lambda disk: disk.filled())


@fault(alone=True, harsh=True)
def hung_disk_for_good(strike):
    yield from _bad_disk_for_good(strike, lambda disk: disk.blocked())
