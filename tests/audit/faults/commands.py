"""Faults that take `stratum train` away, and leave the clients to ask without it."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from ..backups import check_backup
from ..clients import CALL_SECONDS, BedWithClients
from ..machines import send
from ..stalls import EPOCHS_THAT_PROVE_RECOVERY
from ..strike import NoTarget, frozen, powered_off
from ..testbed import wait_for
from .kinds import fault

ASKING_SECONDS = 15


def _end_train(bed: BedWithClients, number: signal.Signals) -> None:
    """Ends the command alone. The desk's other clients go on."""
    bed.stop_predicting()
    bed.notebook.write("train", running=False, signal=number.name)
    bed.desk.main.send_signal(number)
    if not wait_for(lambda: bed.desk.main.poll() is not None, CALL_SECONDS):
        bed.notebook.write(
            "breach", promise="commands answer rightly", what=f"{number.name} did not end train"
        )
    bed.desk.crash()
    # Epochs of the last instant were told after the first note.
    time.sleep(0.2)
    bed.notebook.write("train", running=False)


@fault(alone=True, kills_elders=True, needs_clients=True)
def no_train_and_lost_machine(strike):
    """With `train` gone, only `status` can tell of a stall. No `predict` may take the machines."""
    bed, machine = strike.bed, strike.worker()
    _end_train(bed, strike.choose([signal.SIGKILL, signal.SIGTERM]))
    strike.announce("may", machine)
    bed.clients.call(bed.desk, "predict")
    with strike.choose([machine.unplugged(strike.table), frozen(machine.processes())]):
        bed.notebook.write("held", id=strike.id, machine=machine.name)
        time.sleep(15)
        yield
    time.sleep(3)
    bed.start(bed.desk)


@fault(alone=True, kills_elders=True, needs_clients=True)
def predict_under_faults(strike):
    """Ctrl-C, and then predictions while processes are killed and machines are cut or off."""
    bed, chance = strike.bed, strike.random
    _end_train(bed, signal.SIGINT)
    strike.announce("may", *bed.machines)
    epochs = set()
    for _ in range(3):
        machine, asked = chance.choice(bed.machines), chance.choice([None, None, 0])
        call = ThreadPoolExecutor(1).submit(bed.clients.call, bed.desk, "predict", epoch=asked)
        wait_for(
            lambda call=call: call.done() or any(m.processes("node") for m in bed.machines), 15
        )
        time.sleep(chance.uniform(0, 0.6))
        harm = chance.choice(["node", "agent", "coordinator", "power", "empty disk", "cut"])
        bed.notebook.write("harm", what=harm, machine=machine.name)
        if harm in ("power", "empty disk"):
            with powered_off(strike, machine):
                if harm == "empty disk":
                    machine.disk.format()
                time.sleep(chance.uniform(0, 6))
        elif harm == "cut":
            with machine.unplugged(strike.table):
                time.sleep(chance.uniform(1, 12))
        else:
            send(
                [process for m in bed.machines for process in m.processes(harm)][:1], signal.SIGKILL
            )
        if "epoch" in (answer := call.result()):
            epochs.add(answer["epoch"])
        if harm == "empty disk":
            break
    for epoch in epochs:
        bed.clients.note_expected_prediction(epoch)
    bed.start(bed.desk)
    yield


@fault(alone=True, aimed=True, kills_elders=True, needs_clients=True)
def restart_train_in_a_fault(strike):
    """`train` is killed, detached or stopped, and typed again, while a machine is in trouble."""
    bed, machine, chance = strike.bed, strike.worker(), strike.random
    troubles = {
        "cut": lambda: machine.unplugged(strike.table),
        "frozen": lambda: frozen(machine.processes()),
        "no power": lambda: powered_off(strike, machine),
        "hung disk": machine.disk.blocked,
    }
    trouble = chance.choice(sorted(troubles))
    # The audit believes the cause `disk` only after a fault of that name.
    strike.kind += f":{trouble.replace(' ', '_')}"
    strike.announce("may", machine)
    with troubles[trouble]():
        _end_train(
            bed, chance.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGINT])
        )
        bed.start(bed.desk)
        yield


@fault(alone=True, aimed=True, kills_elders=True, needs_clients=True)
def old_desk(strike):
    """The machine that runs `train` comes back with its disk as it was some time ago."""
    bed = strike.bed
    strike.announce("may", bed.desk)
    with powered_off(strike, bed.desk):
        bed.desk.disk.swap_with_backup()
        yield


@fault(alone=True, kills_elders=True, needs_clients=True)
def desk_back_without_train(strike):
    """After a power cut nobody types `train`, so only the run's folder can lead to the machines."""
    bed = strike.bed
    bed.stop_predicting()
    strike.announce("never", bed.desk)
    with powered_off(strike, bed.desk, restarts=False):
        yield
    bed.clients.off.discard(bed.desk)
    bed.export()
    bed.expect("status with no train", True, "status", bed.run)
    time.sleep(ASKING_SECONDS)
    bed.start(bed.desk)


@fault(alone=True, aimed=True, needs_clients=True)
def freeze_etcd_and_cut_machine(strike):
    """All machines but one can tell the latest epoch without etcd, whichever of them is asked."""
    bed, victim = strike.bed, strike.worker()
    strike.announce("may", *bed.machines)
    members = [process for m in (bed.desk, *bed.machines) for process in m.processes("etcd")]
    with frozen(members), victim.unplugged(strike.table):
        for machine in (machine for machine in bed.machines if machine is not victim):
            call = bed.clients.call(bed.clients.laptop, "export", join=machine)
            if call["code"] != 0:
                what = f"{machine.name} gave no latest epoch: {call['stderr']!r}"
                bed.notebook.write("breach", promise="all but one know without etcd", what=what)
        yield


@fault(alone=True, aimed=True, kills_elders=True, needs_clients=True)
def no_train_for_the_backup(strike):
    """The machines keep the backup up while `train` is away."""
    bed = strike.bed
    if "backup" not in bed.scenario.training:
        raise NoTarget
    strike.announce("never", bed.desk)
    _end_train(bed, strike.choose([signal.SIGKILL, signal.SIGTERM]))
    check_backup(bed, ahead=EPOCHS_THAT_PROVE_RECOVERY)
    yield
    bed.start(bed.desk)
