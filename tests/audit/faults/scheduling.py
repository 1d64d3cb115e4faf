"""Faults of Ray and Slurm themselves."""

import psutil

from ..machines import sh
from ..strike import frozen, powered_off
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
