"""Reads saved epochs straight from the machines' disks, without Stratum's help."""

import contextlib
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import load_file

from .machines import Machine
from .testbed import Testbed, wait_for, weights_sha256

#: What a shard calls the newest version of a parameter.
NEWEST = "weights.0."
#: The same for the optimizer's state. Every audited job uses Adam.
MOMENTS = ("moment.1.", "moment.2.")
#: What comes before either in rows of learned embeddings, and the list of their vertices.
ROWS, IDS = "rows.", "__ids__"
REPAIR_SECONDS = 60


def shards(machine: Machine) -> list[Path]:
    return machine.disk.files("epochs/*/*.safetensors")


def epochs_held(machines: list[Machine]) -> set[int]:
    paths = (path for machine in machines for path in machine.disk.files("epochs/*/manifest"))
    return {int(path.parent.name) for path in paths if path.parent.name.isdigit()}


def inspect(bed: Testbed) -> None:
    """Notes what really is on the disks, which have lost power and are not mounted."""
    held, whole = {}, {}
    for machine in bed.machines:
        machine.disk.mount()
        held[machine.name], whole[machine.name] = hashes(machine), states(machine)
        machine.disk.unmount()
    bed.notebook.write("copies", epoch=bed.saved_epoch(), hashes=held, states=whole)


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
    return [weights_sha256(tensors) for tensors in _tensors(machine, NEWEST).values()]


def states(machine: Machine) -> dict[str, str]:
    """By the hash of each epoch's weights, that of its moments, unless some are missing."""
    found, moments = {}, {prefix: _tensors(machine, prefix) for prefix in MOMENTS}
    for epoch, weights in _tensors(machine, NEWEST).items():
        if all(own[epoch].keys() == weights.keys() for own in moments.values()):
            hashed = (weights_sha256(own[epoch]) for own in moments.values())
            found[weights_sha256(weights)] = " ".join(hashed)
    return found


def _tensors(machine: Machine, prefix: str) -> dict[Path, dict]:
    """The tensors of one set in each epoch's folder, by their parameters' names."""
    epochs, parts = defaultdict(dict), defaultdict(list)
    for path in shards(machine):
        with contextlib.suppress(SafetensorError):
            shard = load_file(path)
            for name, tensor in shard.items():
                if name.startswith(prefix):
                    epochs[path.parent][name.removeprefix(prefix)] = tensor
                elif name.startswith(ROWS + prefix) and IDS in shard:
                    parts[path.parent, name.removeprefix(ROWS + prefix)].append(
                        (shard[IDS], tensor)
                    )
    for (epoch, name), table in parts.items():
        with contextlib.suppress(ValueError, IndexError):  # A damaged header may give any shapes.
            ids, rows = map(np.concatenate, zip(*table, strict=True))
            if np.array_equal(np.sort(ids), np.arange(len(rows))):
                epochs[epoch][name] = rows[np.argsort(ids)]
    return epochs
