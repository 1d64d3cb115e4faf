"""Faults of Ray and Slurm themselves."""

import psutil

from ..machines import sh
from ..strike import frozen
from .kinds import fault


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
