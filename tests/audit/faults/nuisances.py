"""Troubles that must cost no work, and but for the most extreme must raise no stall."""

import contextlib
import os
import subprocess
import time

from .. import intruder
from ..strike import frozen, powered_off, pulsing
from .kinds import fault

#: Time for several epochs, on a busy host too.
UNWATCHED_SECONDS = 10
#: The least is a job's share of the 25 Mbit/s at which four jobs stalled on real machines.
CROWDED_MBIT = (6, 12, 25)
CROWDED_SECONDS = 15


@fault(alone=True)
def slow_disk(strike):
    machine = strike.worker()
    strike.announce("never", machine, slows=True)
    with pulsing(machine.disk.blocked, 0.3, 0.05):
        yield


@fault(alone=True)
def slow_disks(strike):
    """Every disk blocks for seconds at a time, each at its own pace, so that one is always busy.

    Slowness this extreme may be reported. It is a pause like any other, and must redo no work.
    """
    strike.announce("may", *strike.bed.machines, slows=True)
    with contextlib.ExitStack() as pulses:
        for machine in strike.bed.machines:
            pulses.enter_context(pulsing(machine.disk.blocked, strike.random.uniform(3, 5), 0.3))
        yield


@fault(alone=True)
def crowded_links(strike):
    """The switch passes little to one machine, or to all, and drops what it cannot queue."""
    machines = strike.choose([[strike.worker()], strike.bed.machines, strike.bed.machines])
    rate_mbit = strike.choose(CROWDED_MBIT)
    strike.announce("never", *machines, slows=True)
    with contextlib.ExitStack() as caps:
        for machine in machines:
            caps.enter_context(machine.capped(rate_mbit))
        time.sleep(CROWDED_SECONDS)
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
    """One node runs for a moment every two seconds, so that no epoch ends.

    On a busy host it misses some of those moments, and is then silent for four seconds or more.
    """
    machine = strike.worker()
    node = strike.choose(sorted(strike.bed.nodes(machine).items()))[1]
    strike.announce("may", machine, slows=True)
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
