"""Reads saved epochs straight from the machines' disks, without Stratum's help."""

import contextlib
import itertools
import json
import shutil
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import load

from .machines import Machine
from .testbed import Testbed, wait_for, weights_sha256

#: What a shard calls the newest version of a parameter.
NEWEST = "weights.0."
#: The same for the optimizer's state. Every audited job uses Adam.
MOMENTS = ("moment.1.", "moment.2.")
#: What comes before either in rows of learned embeddings, and the list of their vertices.
ROWS, IDS = "rows.", "__ids__"
REPAIR_SECONDS = 60


class Layout(NamedTuple):
    """How one plan has cut an epoch into shards."""

    epoch: int
    shards: int
    crc32: int


def shards(machine: Machine) -> list[Path]:
    return machine.disk.files("epochs/*/*.safetensors")


def epochs_held(machines: list[Machine]) -> set[int]:
    """The epochs that have a copy, shares of every shard, or local shards of every stage."""
    held = {epoch for epoch, count in spread_copies(machines).items() if count}
    held, stages = held.union(*map(whole_epochs, machines)), defaultdict(set)
    for path in (path for machine in machines for path in machine.disk.files("epochs/*/manifest")):
        with contextlib.suppress(KeyError):
            local = _manifest(path)
            stages[local["epoch"], local["stages"]].update(local["shards"])
    return held | {epoch for (epoch, count), found in stages.items() if len(found) == count}


def _manifest(path: Path) -> dict:
    with contextlib.suppress(OSError, ValueError):  # It may be removed, or damaged.
        return json.loads(path.read_text().partition(" ")[2])
    return {}


def _shares(machine: Machine) -> Iterator[tuple[Layout, Path]]:
    """Each shard that it has of an epoch which is spread over the machines."""
    for path in machine.disk.files("epochs/*/manifest"):
        with contextlib.suppress(KeyError):
            share = _manifest(path)["share"]
            layout = Layout(
                int(path.parent.name), share["layout"]["shards"], share["layout"]["crc32"]
            )
            files = (path.with_name(f"stage-{shard}.safetensors") for shard in share["shards"])
            yield from ((layout, file) for file in files if file.exists())


def spread_copies(machines: list[Machine]) -> dict[int, int]:
    """For each spread epoch, how many of the machines have the shard that the fewest have."""
    layouts: dict[Layout, Counter] = defaultdict(Counter)
    for layout, file in itertools.chain(*map(_shares, machines)):
        layouts[layout][file.name] += 1
    counts = [(it.epoch, min(n.values()) * (len(n) == it.shards)) for it, n in layouts.items()]
    return dict(sorted(counts))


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
    whole = (path.parent.name for path in paths if "share" not in _manifest(path))
    return {int(name) for name in whole if name.isdigit()}


def inspect(bed: Testbed) -> None:
    """Notes what really is on the disks, which have lost power and are not mounted."""
    held, whole, layouts = {}, {}, defaultdict(lambda: defaultdict(list))
    for machine in bed.machines:
        machine.disk.mount()
        found = [_identify(copy) for copy in _whole_copies(machine)]
        held[machine.name] = [weights for weights, _ in found]
        whole[machine.name] = {weights: moments for weights, moments in found if moments}
        for layout, file in _shares(machine):
            layouts[layout][file.name].append((machine, file.read_bytes()))
        machine.disk.unmount()
    spread = [_describe(bed, list(shards.values())) for shards in layouts.values()]
    bed.notebook.write("copies", epoch=bed.saved_epoch(), hashes=held, states=whole, spread=spread)


def _describe(bed: Testbed, shards: list[list[tuple[Machine, bytes]]]) -> dict:
    """A spread epoch, from the bytes that most holders of each of its shards have."""
    usual = [Counter(data for _, data in holders).most_common(1)[0][0] for holders in shards]
    domains = [
        {
            bed.racks[it.host] if bed.scenario.racks else it.host
            for it, data in holders
            if data == same
        }
        for holders, same in zip(shards, usual, strict=True)
    ]
    weights, moments = _identify(usual)
    return {"hash": weights, "has_moments": bool(moments), "copies": min(map(len, domains))}


def await_repair(bed: Testbed, damaged: dict[Path, bytes | None], since: float) -> None:
    """Asks Stratum nothing, and notes how long it takes to replace or remove the bad files."""

    def still_bad(path: Path) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return path.read_bytes() == damaged[path]
        return False

    ok = wait_for(lambda: not any(map(still_bad, damaged)), since + REPAIR_SECONDS - time.time())
    bed.notebook.write("repaired", ok=ok, seconds=time.time() - since)


def hashes(machine: Machine) -> list[str]:
    """The hash of the weights in each whole copy."""
    return [_identify(copy)[0] for copy in _whole_copies(machine)]


def _whole_copies(machine: Machine) -> Iterator[list[bytes]]:
    for folder in {path.parent for path in itertools.filterfalse(is_local, shards(machine))}:
        if "share" not in _manifest(folder / "manifest"):
            yield [path.read_bytes() for path in folder.glob("*.safetensors")]


def _identify(files: list[bytes]) -> tuple[str, str | None]:
    """The hash of the weights in an epoch's shards, and its moments' unless some are missing."""
    loaded = []
    for file in files:
        with contextlib.suppress(SafetensorError):
            loaded.append(load(file))
    weights, *moments = (_tensors(loaded, prefix) for prefix in (NEWEST, *MOMENTS))
    is_whole = all(own.keys() == weights.keys() for own in moments)
    return weights_sha256(weights), " ".join(map(weights_sha256, moments)) if is_whole else None


def _tensors(loaded: list[dict], prefix: str) -> dict:
    """The tensors of one set, by their parameters' names."""
    tensors, parts = {}, defaultdict(list)
    for shard in loaded:
        for name, tensor in shard.items():
            if name.startswith(prefix):
                tensors[name.removeprefix(prefix)] = tensor
            elif name.startswith(ROWS + prefix) and IDS in shard:
                parts[name.removeprefix(ROWS + prefix)].append((shard[IDS], tensor))
    for name, table in parts.items():
        with contextlib.suppress(ValueError, IndexError):  # A damaged header may give any shapes.
            ids, rows = map(np.concatenate, zip(*table, strict=True))
            if np.array_equal(np.sort(ids), np.arange(len(rows))):
                tensors[name] = rows[np.argsort(ids)]
    return tensors
