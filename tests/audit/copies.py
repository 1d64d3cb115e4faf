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
#: The same for its rows of learned embeddings, and the list of their vertices.
NEWEST_ROWS, IDS = "rows.weights.0.", "__ids__"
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
    epochs, parts = defaultdict(dict), defaultdict(list)
    for path in shards(machine):
        with contextlib.suppress(SafetensorError):
            shard = load_file(path)
            for name, tensor in shard.items():
                if name.startswith(NEWEST):
                    epochs[path.parent][name.removeprefix(NEWEST)] = tensor
                elif name.startswith(NEWEST_ROWS) and IDS in shard:
                    parts[path.parent, name.removeprefix(NEWEST_ROWS)].append((shard[IDS], tensor))
    for (epoch, name), table in parts.items():
        with contextlib.suppress(ValueError, IndexError):  # A damaged header may give any shapes.
            ids, rows = map(np.concatenate, zip(*table, strict=True))
            if np.array_equal(np.sort(ids), np.arange(len(rows))):
                epochs[epoch][name] = rows[np.argsort(ids)]
    return [weights_sha256(tensors) for tensors in epochs.values()]
