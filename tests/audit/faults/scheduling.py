"""Faults of Ray and Slurm themselves."""

import time

import psutil

from ..copies import whole_epochs
from ..departures import NOTICE_SECONDS
from ..machines import sh
from ..strike import destroyed, frozen, powered_off
from .kinds import fault
from .lasting import await_epochs


@fault(alone=True, needs_scheduler=True)
def freeze_scheduler(strike):
    """A run that has its machines needs nothing from the head."""
    head = psutil.Process(strike.bed.head.pid)
    strike.announce("never")
    with frozen([head, *head.children(recursive=True)]):
        yield


@fault(alone=True, kills_elders=True, needs_scheduler=True)
def preempt_job(strike):
    """An urgent job takes a machine, and Slurm queues the run's job again."""
    machine = strike.worker()
    strike.announce("may", *strike.bed.machines)
    urgent = ("--partition=urgent", f"--nodelist={machine.host}", "--output=/dev/null")
    job = sh("sbatch", "--parsable", *urgent, "--wrap=sleep 3600").strip()
    yield
    sh("scancel", job)


@fault(alone=True, aimed=True, kills_elders=True, needs_scheduler=True)
def lose_batch_host(strike):
    """The machine on which Slurm runs `train` has no power until the run goes on without it."""
    host = strike.choose([m for m in strike.bed.machines if m.processes("train")])
    strike.announce("must", host)
    with powered_off(strike, host):
        await_epochs(strike)
        yield


@fault(alone=True, aimed=True, needs_scheduler=True)
def lose_machines_that_ray_drains(strike):
    """Both holders of epoch 0, which is exported at the end, go when their notice runs out."""
    leavers = [machine for machine in strike.bed.machines if 0 in whole_epochs(machine)][:2]
    strike.announce("may", *leavers)
    for machine in leavers:
        strike.bed.drain(machine, NOTICE_SECONDS)
    time.sleep(NOTICE_SECONDS)
    with destroyed(strike, *leavers):
        yield
