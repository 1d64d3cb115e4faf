"""Bits that flip anywhere in a node's memory. `audit flip` aims them, and needs short epochs."""

import contextlib
import time

from ..flips.targets import Memory, Missed
from ..strike import frozen
from .kinds import fault
from .lasting import await_epochs

FLIPS = 8


@fault(alone=True, aimed=True)
def corrupt_memory(strike):
    """One bit in each of several epochs, in any word of a machine's nodes that is not zero."""
    bed, machine, chance = strike.bed, strike.worker(), strike.random
    strike.announce("may", machine)
    for _ in range(FLIPS):
        # A spare may have taken over.
        if not (nodes := sorted(bed.nodes(machine).items())):
            break
        node, process = chance.choice(nodes)
        with contextlib.suppress(Missed, OSError):
            memory = Memory(process.pid)
            word = memory.choose(memory.pages != 0, chance)
            time.sleep(chance.uniform(0, bed.latest("epoch_saved")["seconds"]))
            with frozen([process]):
                time.sleep(0.02)
                hit = word.flip(chance.randrange(32))
            bed.notebook.write("flip", node=node, machine=machine.name, **hit)
        await_epochs(strike, 1)
    yield
