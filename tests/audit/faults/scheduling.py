"""Faults of Ray and Slurm themselves."""

import time

import psutil

from ..copies import whole_epochs
from ..departures import NOTICE_SECONDS
from ..machines import Machine, sh
from ..stalls import EPOCHS_THAT_PROVE_RECOVERY, REPORT_SECONDS
from ..strike import Strike, destroyed, frozen, powered_off
from ..testbed import wait_for
from .kinds import fault
from .lasting import PATIENCE_SECONDS, await_epochs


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
    host = _batch_host(strike, has_nodes=True)
    strike.announce("must", host)
    with powered_off(strike, host):
        await_epochs(strike)
        yield


@fault(alone=True, aimed=True, needs_scheduler=True)
def freeze_agent_of_batch_host(strike):
    """Until a spare has its nodes, which leaves the host idle for the next two faults."""
    host = _batch_host(strike, has_nodes=True)
    strike.announce("must", host)
    with frozen(host.processes("supervisor") + host.processes("agent")):
        await_epochs(strike, 2 * EPOCHS_THAT_PROVE_RECOVERY)
    yield


@fault(alone=True, aimed=True, kills_elders=True, needs_scheduler=True)
def lose_idle_batch_host(strike):
    """The others train on, and must log that, until Slurm queues the job again."""
    host = _batch_host(strike, has_nodes=False)
    before = strike.bed.latest("node_started")
    strike.announce("may", host)
    with powered_off(strike, host):
        wait_for(lambda: strike.bed.latest("node_started") != before, PATIENCE_SECONDS)
        await_epochs(strike)
    yield


@fault(alone=True, aimed=True, needs_scheduler=True)
def cut_machine_that_only_logs(strike):
    """The idle batch host, for less time than Slurm waits. Only a coordinator there is missed."""
    host, coordinator = _batch_host(strike, has_nodes=False), strike.bed.coordinator()
    strike.announce("never" if coordinator and coordinator[0] is not host else "may", host)
    with host.unplugged(strike.table):
        time.sleep(1.5 * REPORT_SECONDS)
    yield


def _batch_host(strike: Strike, has_nodes: bool) -> Machine:
    hosts = (machine for machine in strike.bed.machines if machine.processes("train"))
    return strike.choose([host for host in hosts if bool(strike.bed.nodes(host)) == has_nodes])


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
