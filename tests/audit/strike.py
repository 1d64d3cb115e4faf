"""What faults are made of: choosing a victim, announcing it, and the ways to harm it."""

import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from throttle import meanwhile

from .machines import Machine, send
from .testbed import Testbed


class NoTarget(Exception):
    """There is nothing that this fault could strike just now."""


@dataclass
class Strike:
    """What one fault has to work with."""

    bed: Testbed
    random: random.Random
    id: int
    kind: str
    #: Machines that another fault is holding.
    taken: list[Machine]

    @property
    def table(self) -> str:
        return f"fault{self.id}"

    def choose(self, candidates: list):
        if not candidates:
            raise NoTarget
        return self.random.choice(candidates)

    def free(self, to_kill: bool = False) -> list[Machine]:
        spared = self.bed.machines[:1] if to_kill and self.bed.scenario.keeps_elders else []
        return [machine for machine in self.bed.machines if machine not in self.taken + spared]

    def worker(self, to_kill: bool = False) -> Machine:
        return self.choose([machine for machine in self.free(to_kill) if self.bed.nodes(machine)])

    def two_workers(self) -> tuple[Machine, Machine]:
        one = self.worker()
        return one, self.choose([m for m in self.free() if m is not one and self.bed.nodes(m)])

    def rack(self) -> list[Machine]:
        """The machines of one in which nodes run. The desk is in none."""
        bed = self.bed
        if bed.scenario.racks < 2:
            raise NoTarget
        rack = bed.racks[self.worker().host]
        return [machine for machine in bed.machines if bed.racks[machine.host] == rack]

    def announce(self, stall: str, *machines: Machine, nodes=None, slows=False) -> None:
        self.taken.extend(machines)
        everyone = [node for machine in machines for node in self.bed.nodes(machine)]
        self.bed.notebook.write(
            "fault",
            id=self.id,
            kind=self.kind,
            machines=[machine.name for machine in machines],
            nodes=everyone if nodes is None else nodes,
            stall=stall,
            slows=slows,
        )


@contextlib.contextmanager
def frozen(processes: list[psutil.Process]) -> Iterator[None]:
    send(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        send(processes, signal.SIGCONT)


@contextlib.contextmanager
def pulsing(hindrance: Callable, on_seconds: float, off_seconds: float) -> Iterator[None]:
    """Applies and lifts a hindrance, over and over."""

    def pulse(done: threading.Event) -> None:
        while not done.wait(off_seconds):
            with hindrance():
                time.sleep(on_seconds)

    with meanwhile(pulse):
        yield


@contextlib.contextmanager
def powered_off(strike: Strike, *machines: Machine, restarts: bool = True) -> Iterator[None]:
    """No goodbye on the network, no unsynced write on the disk, which is left unmounted."""
    with contextlib.ExitStack() as cables:
        send([process for m in machines for process in m.processes()], signal.SIGSTOP)
        for machine in machines:
            machine.disk.lose_power()
            cables.enter_context(machine.unplugged(strike.table))
        for machine in machines:
            strike.bed.crash(machine)
        for machine in machines:
            machine.disk.unmount()
        yield
    for machine in machines:
        if machine in (strike.bed.desk, *strike.bed.machines):
            machine.disk.mount()
            if restarts:
                strike.bed.start(machine)


@contextlib.contextmanager
def destroyed(strike: Strike, *machines: Machine) -> Iterator[None]:
    """They never return. Afterwards as many newcomers join."""
    bed = strike.bed
    with powered_off(strike, *machines):
        for machine in machines:
            bed.machines.remove(machine)
            machine.disk.image.unlink()
            machine.disk.old_image.unlink(missing_ok=True)
        yield
    for machine in machines:
        machine.remove()
        newcomer = bed.buy_machine()
        newcomer.disk.back_up()
        bed.start(newcomer)


def flip_a_bit(path: Path, chance: random.Random) -> bytes | None:
    """Returns what the file then holds, unless it is gone."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        offset = chance.randrange(max(1, os.fstat(file.fileno()).st_size))
        byte = os.pread(file.fileno(), 1, offset) or b"\0"
        os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << chance.randrange(8)]), offset)
        return file.read()
    return None
