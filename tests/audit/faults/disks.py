"""Faults of power and of disks."""

import signal
import time

from .. import copies
from ..machines import send, sh
from ..strike import NoTarget, destroyed, flip_a_bit, frozen, powered_off
from .kinds import fault


@fault()
def power_loss(strike):
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    with powered_off(strike, machine):
        yield


@fault(alone=True, kills_elders=True)
def blackout(strike):
    bed = strike.bed
    strike.announce("may", bed.desk, *bed.machines)
    with powered_off(strike, bed.desk, *bed.machines):
        copies.inspect(bed)
        yield


@fault(alone=True, kills_elders=True)
def blackout_and_disk_loss(strike):
    """One of the latest epoch's two holders comes back from it with an empty or an old disk."""
    bed = strike.bed
    strike.announce("may", bed.desk, *bed.machines)
    with powered_off(strike, bed.desk, *bed.machines):
        holders = bed.latest("epoch_saved")["machines"]
        disk = strike.choose([machine.disk for machine in bed.machines if machine.name in holders])
        strike.choose([disk.format, disk.swap_with_backup])()
        yield


@fault(destroys=True)
def empty_disk(strike):
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    with powered_off(strike, machine):
        machine.disk.format()
        yield


@fault(destroys=True)
def old_disk(strike):
    machine = strike.choose([m for m in strike.free(to_kill=True) if m.disk.old_image.exists()])
    strike.announce("must" if strike.bed.nodes(machine) else "may", machine)
    with powered_off(strike, machine):
        machine.disk.swap_with_backup()
        yield


@fault(destroys=True)
def lose_machine(strike):
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    with destroyed(strike, machine):
        yield


@fault(destroys=True)
def corrupt_copies(strike):
    """Damages all that one machine stores, and kills a node there so that it is needed."""
    holders = strike.bed.latest("epoch_saved")["machines"]
    machine = strike.choose([m for m in strike.free(to_kill=True) if m.name in holders])
    victims = sorted(strike.bed.nodes(machine).items())[:1]
    strike.announce("must" if victims else "may", machine)
    with frozen(machine.processes()):
        damaged = {path: flip_a_bit(path, strike.random) for path in copies.shards(machine)}
        send([process for _, process in victims], signal.SIGKILL)
    began = time.time()
    yield
    copies.await_repair(strike.bed, damaged, began)


@fault(destroys=True, harsh=True)
def corrupt_files(strike):
    """A machine comes back with a bit flipped in some of its files: ledger, tiles or any other."""
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    machine.crash()
    for path in machine.disk.files():
        if strike.random.random() < 0.5:
            flip_a_bit(path, strike.random)
    yield
    strike.bed.start(machine)


@fault()
def full_disk(strike):
    machine = strike.worker()
    strike.announce("may", machine)
    with machine.disk.filled():
        yield


@fault(alone=True)
def hung_disk(strike):
    """Writes neither fail nor end."""
    machine = strike.worker()
    strike.announce("may", machine)
    with machine.disk.blocked():
        yield


@fault(alone=True)
def hung_disk_at_start(strike):
    """A machine crashes, and its agent is started again on a disk that hangs."""
    machine = strike.worker(to_kill=True)
    strike.announce("must", machine)
    machine.crash()
    with machine.disk.blocked():
        strike.bed.start(machine)
        yield


@fault(aimed=True)
def read_only_backup(strike):
    backup = strike.bed.folder / "backup"
    if not backup.exists() or backup in strike.taken:
        raise NoTarget
    strike.announce("never")
    strike.taken.append(backup)
    sh("mount", "--bind", "-o", "ro", backup, backup)
    try:
        yield
    finally:
        sh("umount", "--lazy", backup)
