"""Reads saved epochs straight from the machines' disks, without Stratum's help."""

import contextlib
import time
from collections import defaultdict
from pathlib import Path

from safetensors import SafetensorError
from safetensors.numpy import load_file

from .machines import Machine
from .testbed import Testbed, wait_for, weights_sha256

#: What a shard calls the newest version of a parameter.
NEWEST = "weights.0."
REPAIR_SECONDS = 60


def shards(machine: Machine) -> list[Path]:
    return machine.disk.files("epochs/*/*.safetensors")


def epochs_held(machines: list[Machine]) -> set[int]:
    paths = (path for machine in machines for path in machine.disk.files("epochs/*/manifest"))
    return {int(path.parent.name) for path in paths if path.parent.name.isdigit()}


def inspect(bed: Testbed) -> None:
    """Notes what really is on the disks, which have lost power and are not mounted."""
    held = {}
    for machine in bed.machines:
        machine.disk.mount()
        held[machine.name] = hashes(machine)
        machine.disk.unmount()
    bed.notebook.write("copies", epoch=bed.saved_epoch(), hashes=held)


def await_repair(bed: Testbed, damaged: dict[Path, bytes | None], since: float) -> None:
    """Asks Stratum nothing, and notes how long it takes to replace or remove the bad files."""

    def still_bad(path: Path) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return path.read_bytes() == damaged[path]
        return False

    ok = wait_for(lambda: not any(map(still_bad, damaged)), since + REPAIR_SECONDS - time.time())
    bed.notebook.write("repaired", ok=ok, seconds=time.time() - since)


def hashes(machine: Machine) -> list[str]:
    """The hash of the weights in each epoch's folder."""
    epochs = defaultdict(dict)
    for path in shards(machine):
        with contextlib.suppress(SafetensorError):
            for name, tensor in load_file(path).items():
                if name.startswith(NEWEST):
                    epochs[path.parent][name.removeprefix(NEWEST)] = tensor
    return [weights_sha256(tensors) for tensors in epochs.values()]
