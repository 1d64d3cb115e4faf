"""Faults that make a run change its plan, and faults that strike it as it does."""

import signal
import time

from ..machines import send
from ..strike import NoTarget, Strike, frozen, powered_off, pulsing
from ..testbed import wait_for
from .kinds import fault
from .lasting import PATIENCE_SECONDS, await_epochs, has_a_spare

SLOWED_SECONDS = 45


def _await_new_plan(strike: Strike, before: dict, seconds: float) -> bool:
    return wait_for(lambda: strike.bed.latest("replanned") != before, seconds)


def _expect_new_plan(strike: Strike, before: dict, what: str) -> None:
    if not _await_new_plan(strike, before, PATIENCE_SECONDS):
        strike.bed.notebook.write("breach", promise="the plan follows the machines", what=what)


@fault(alone=True, aimed=True)
def slow_nodes_for_long(strike):
    """One machine's nodes run a tenth of the time, until the run moves work away from them."""
    machine, before = strike.worker(), strike.bed.latest("rebalanced", "replanned")
    strike.announce("never", machine, slows=True)
    nodes = machine.processes("node")
    with pulsing(lambda: frozen(nodes), 0.18, 0.02):
        wait_for(lambda: strike.bed.latest("rebalanced", "replanned") != before, SLOWED_SECONDS)
        yield


@fault(alone=True, aimed=True, kills_elders=True)
def crash_while_replanning(strike):
    """A machine is away until the run has shrunk. As it grows back, something crashes."""
    bed, machine = strike.bed, strike.worker()
    if has_a_spare(strike) or len(bed.machines) < 3:
        raise NoTarget
    before = bed.latest("replanned")
    strike.announce("must", machine)
    with machine.unplugged(strike.table):
        _expect_new_plan(strike, before, f"the run did not shrink without {machine.name}")
        await_epochs(strike)
        bed.notebook.write("replanned")
        yield
        before = bed.latest("replanned")
    _expect_new_plan(strike, before, f"the run did not grow back with {machine.name}")
    _crash_something(strike)


@fault(alone=True, aimed=True, kills_elders=True)
def crash_while_growing(strike):
    """More machines join, and as the run takes them on, something crashes."""
    bed, before = strike.bed, strike.bed.latest("replanned")
    if (room := bed.scenario.cluster.get("max_machines", 0) - len(bed.machines)) <= 0:
        raise NoTarget
    for newcomer in [bed.buy_machine() for _ in range(room)]:
        bed.start(newcomer)
    _expect_new_plan(strike, before, f"the run did not grow onto {room} more machines")
    strike.announce("may", *bed.machines)
    bed.notebook.write("replanned")
    _crash_something(strike)
    await_epochs(strike)
    yield


def _crash_something(strike: Strike) -> None:
    time.sleep(strike.random.uniform(0, 0.5))
    bed, other = strike.bed, strike.choose(strike.bed.machines)
    victims = strike.choose([[], [other], [bed.desk], [bed.desk, *bed.machines]])
    if not victims:
        send(other.processes("node")[:1], signal.SIGKILL)
    for victim in victims:
        bed.notebook.write("harm", what="power", machine=victim.name)
    with powered_off(strike, *victims):
        pass


@fault(alone=True, aimed=True)
def cut_while_rechecking(strike):
    """A machine is cut off just as `recompute_every` has an epoch trained again."""
    bed, machine = strike.bed, strike.worker()
    if not (every := bed.scenario.training.get("recompute_every")):
        raise NoTarget
    due = (bed.saved_epoch() // every + 1) * every
    wait_for(lambda: bed.saved_epoch() >= due, PATIENCE_SECONDS)
    strike.announce("must", machine)
    with machine.unplugged(strike.table):
        yield
