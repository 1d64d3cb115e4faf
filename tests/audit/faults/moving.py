"""A fault that makes tiles move, and strikes the run as they do."""

import contextlib
import dataclasses
import time
from collections.abc import Callable

import psutil

from ..machines import Machine
from ..strike import NoTarget, Strike, frozen, pulsing
from ..testbed import wait_for
from .kinds import KINDS, fault
from .lasting import PATIENCE_SECONDS

BLOWS = (
    *("kill_node", "freeze_node", "kill_agent", "freeze_agent", "kill_coordinator"),
    *("cut_machine", "cut_link", "power_loss", "lose_desk"),
)
#: A move is decided on after two seconds of epochs, and its tiles are then fetched.
FETCHING_SECONDS = (2, 4)
#: A node's address space falls by more than this only when it frees its rows.
FREED_BYTES = 1_000_000


def _watch_for_freed_rows(nodes: list[psutil.Process]) -> Callable[[], bool]:
    """A probe that holds once one of the nodes has freed its rows, to load the new ones."""
    sizes = {node: node.memory_info().vms for node in nodes}
    return lambda: any(node.memory_info().vms < size - FREED_BYTES for node, size in sizes.items())


def _worker_with_its_tiles(strike: Strike) -> Machine:
    """One that has given tiles up may hold so few that the others have no room for another.

    The fullest then takes its place, with no second draw, so that a seed fixes the step and blow.
    """
    shares, drawn = strike.bed.latest("rebalanced").get("shares", {}), strike.worker()
    if shares.get(drawn.name, 1) >= 1:
        return drawn
    workers = [machine for machine in strike.free() if strike.bed.nodes(machine)]
    return max(workers, key=lambda machine: shares.get(machine.name, 1))


def _await_step(strike: Strike, step: str, nodes: list[psutil.Process]) -> None:
    bed, before = strike.bed, strike.bed.latest("rebalanced", "replanned")
    if step == "fetching":
        time.sleep(strike.random.uniform(*FETCHING_SECONDS))
        return
    # A new plan, which gives a spare the machine's place, ends its nodes.
    with contextlib.suppress(psutil.NoSuchProcess):
        is_loading = _watch_for_freed_rows(nodes if step == "loading" else [])

        def has_come() -> bool:
            return is_loading() or bed.latest("rebalanced", "replanned") != before

        if not wait_for(has_come, PATIENCE_SECONDS):
            what = f"no tile left a slow machine in {PATIENCE_SECONDS} s"
            bed.notebook.write("breach", promise="tiles follow the machines' speeds", what=what)


@fault(alone=True, aimed=True, kills_elders=True)
def strike_while_moving(strike: Strike):
    """One machine's nodes run a tenth of the time, and an ordinary fault hits a step of the move.

    That fault is announced under its own name, so the checker asks of it what it always does.
    """
    scenario, machine = strike.bed.scenario, _worker_with_its_tiles(strike)
    if scenario.staleness or scenario.predicts_links or scenario.tight or scenario.partitions < 2:
        raise NoTarget
    step = strike.choose(["fetching", "loading", "loading", "moved"])
    blow = strike.choose([kind for kind in BLOWS if kind not in strike.bed.unsuited])
    strike.announce("never", machine, slows=True)
    nodes = machine.processes("node")
    with pulsing(lambda: frozen(nodes), 0.18, 0.02):
        _await_step(strike, step, nodes)
    with KINDS[blow].strike(dataclasses.replace(strike, kind=blow, taken=[])):
        yield
