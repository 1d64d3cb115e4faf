"""Reads saved epochs straight from the machines' disks, without Stratum's help."""

import contextlib
import itertools
import json
import shutil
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
    """The epochs that have a copy, or local shards of every stage."""
    held, stages = set(), defaultdict(set)
    for path in (path for machine in machines for path in machine.disk.files("epochs/*/manifest")):
        if not is_local(path):
            held |= {int(path.parent.name)} if path.parent.name.isdigit() else set()
            continue
        with contextlib.suppress(OSError, ValueError, KeyError):  # It may be removed, or damaged.
            local = json.loads(path.read_text().partition(" ")[2])
            stages[local["epoch"], local["stages"]].update(local["shards"])
    return held | {epoch for (epoch, count), found in stages.items() if len(found) == count}


def is_local(path: Path) -> bool:
    """Whether a file of an epoch's folder belongs to local shards, and not to a whole copy."""
    return path.match("local/epochs/*/*")


def remove_local_shards(machine: Machine) -> None:
    """Takes them off a disk that has lost power and is not mounted."""
    machine.disk.mount()
    for folder in {path.parent for path in filter(is_local, machine.disk.files())}:
        shutil.rmtree(folder)
    machine.disk.unmount()


def whole_epochs(machine: Machine) -> set[int]:
    """The epochs of which it has a whole copy."""
    paths = itertools.filterfalse(is_local, machine.disk.files("epochs/*/manifest"))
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
    """The tensors of one set in each whole copy, by their parameters' names."""
    epochs, parts = defaultdict(dict), defaultdict(list)
    for path in itertools.filterfalse(is_local, shards(machine)):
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
