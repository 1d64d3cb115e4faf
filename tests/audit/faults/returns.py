"""Machines that come back knowing too little, and must catch up before they vote or answer."""

import contextlib
import json
import time

from safetensors.numpy import load_file

from .. import copies
from ..machines import Machine
from ..strike import Strike, powered_off
from ..testbed import weights_sha256
from .kinds import fault

ASKING_SECONDS = 8
#: Time for the others to find a quorum, and to give a missing machine's slot to a spare.
ABSENT_SECONDS = 40


def _forget(strike: Strike, machine: Machine) -> None:
    strike.choose([machine.disk.format, machine.disk.swap_with_backup])()


def _ask(strike: Strike, machine: Machine, saved: int) -> None:
    """It may refuse, but what it gives as the latest epoch must not be below `saved`."""
    bed, path = strike.bed, strike.bed.folder / "export.safetensors"
    for port in machine.agent_ports():
        run = (bed.credentials, "--join", f"{machine.address}:{port}")
        if bed.stratum("export", *run, path, at=machine).returncode == 0:
            found = weights_sha256(load_file(path))
            bed.notebook.write("export", epoch=saved, weights_sha256=found)
        status = bed.stratum("status", *run, "--json", at=machine)
        reply = json.loads(status.stdout) if status.returncode == 0 else {"error": status.stderr}
        kept = {key: reply.get(key) for key in ("state", "epoch", "error")}
        bed.notebook.write("answer", machine=machine.name, saved=saved, reply=kept)


def _asked_on_return(strike: Strike, is_cut_off: bool):
    machine, saved = strike.worker(to_kill=True), strike.bed.saved_epoch()
    strike.announce("must", machine)
    with contextlib.ExitStack() as cut:
        with powered_off(strike, machine):
            _forget(strike, machine)
            if is_cut_off:
                cut.enter_context(machine.unplugged(f"{strike.table}more"))
            yield
        deadline = time.time() + ASKING_SECONDS
        while time.time() < deadline:
            _ask(strike, machine, saved)
            time.sleep(0.05)


@fault(alone=True, aimed=True)
def old_disk_asked(strike):
    """A machine is asked for the latest epoch from the moment it listens again."""
    yield from _asked_on_return(strike, is_cut_off=False)


@fault(alone=True, aimed=True)
def old_disk_asked_alone(strike):
    """The same, while it hears nobody who could correct it."""
    yield from _asked_on_return(strike, is_cut_off=True)


@fault(alone=True, aimed=True, kills_elders=True)
def blackout_of_machines(strike):
    """The desk keeps its power, and so must tell of it."""
    strike.announce("must", *strike.bed.machines)
    with powered_off(strike, *strike.bed.machines):
        yield


@fault(alone=True, aimed=True, kills_elders=True)
def blackout_and_late_holder(strike):
    """All but one holder of the latest epoch forget it. That and the desk come back much later."""
    bed = strike.bed
    holders = [m for m in bed.machines if m.name in bed.latest("epoch_saved")["machines"]]
    forgetful, late = strike.random.sample(holders, 2)
    strike.announce("may", bed.desk, *bed.machines)
    with powered_off(strike, bed.desk, late):
        with powered_off(strike, *(machine for machine in bed.machines if machine is not late)):
            for machine in (machine for machine in bed.machines if machine not in holders):
                copies.remove_local_shards(machine)
            _forget(strike, forgetful)
        time.sleep(ABSENT_SECONDS)
        yield
