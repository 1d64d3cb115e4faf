"""The record of an audit: all that the checker ever sees.

A record is a folder, of which only the first two files are needed. `audit.remote` makes one of a
run on real machines.

    events.jsonl      the run's own log, as it was at the end
    reference.jsonl   the log of `stratum reference` on the same job
    notes.jsonl       what was done and seen from outside, each line with `time` and `note`
    calls.jsonl       what clients asked and were told

| note | fields |
|---|---|
| `setup` | `seed`, `staleness`, `cap_bytes`, `spill_bytes`, and how many `machines` |
| | and perhaps `save_every`, `has_long_epochs` and `launcher` |
| `fault` | `id`, `kind`, `machines`, `nodes`, `stall` (must, may, never), `slows` |
| `harm` | `what` the present fault goes on to do to a `machine` that it had not announced |
| `flip` | the `node` and `machine`, and the `place`, `word` and `bit` of its memory |
| `struck` | `id`: the fault, which was announced just before, has taken hold |
| `healed` | `id` |
| `lifted` | `id`: the healing, which began at `healed`, is done |
| `recovered` | `ok`: whether new epochs came in time, once all faults were healed |
| `replanned` | none: a machine was kept away, with no spare, until the others trained without it |
| `split` | `sides`: two lists of machines that cannot hear each other, until the next `healed` |
| `leave` | the user gave the `flag` that the `last_word` asked for; a disk still held `floor` |
| `new_etcd` | the user founded a new etcd, having had the run's `last_word` |
| `ledger` | `machine`, and the `lines` new on its disk: epoch, checksum and holders |
| | and perhaps when the last was `written`, and when each new epoch was `copied` |
| `bought` | a new `machine`, whose agent is about to be started |
| `train` | `running` |
| `seen` | `event`: a line of the log, when it first could be read |
| `terminal` | `line` that `stratum train` printed |
| `status` | `asked`, and the `reply` |
| `answer` | the `reply` of a `machine` that came back after epoch `saved` was announced |
| `processes` | `all`: `pid`, `role`, `machine`, perhaps `born` or `started`, and its figures |
| `cores` | `idle_percent` of those that the audit may use, since the last such note |
| `disks` | `used_bytes` by machine, and `etcd_bytes` of them |
| `copies` | `epoch` last announced; `hashes`: by machine, what its disk held after power loss |
| | and `states`: for each of those, the hash of all its tensors if it has moments |
| | `spread`: each such epoch's `hash`, if it `has_moments`, and its rarest shard's `copies` |
| `notice` | `leavers`: by machine, when notice was `given`, if it `has_nodes`, when it `left` |
| | and its `code`; `held`: by machine, the epochs of which it then had a whole copy |
| | `spread`: by epoch, on how many machines that stay its rarest shard then was |
| `destroyed` | `epochs`, neither latest nor best, whose holders were all destroyed unwarned |
| `repaired` | `ok`, and the `seconds` by which bad copies were seen to be gone |
| `command` | `name`, `code`, `expected`, `output` |
| `export` | `epoch`, `weights_sha256` |
| `kept` | the same, for an old epoch that was asked for by number |
| `backed_up` | `epoch` that was just exported from the backup |
| `initial` | the `weights_sha256` of the reference's epoch 0 |
| `prediction` | `epoch`, its `weights`, and the `sha256` of what a run with no fault predicts |
| `held` | `id`: from now on the fault keeps a worker away |
| `charted` | `steps` that TensorBoard reads at the end |
| `breach` | `promise`, `what`: seen directly, such as a process that ended by itself |
"""

import json
import re
import threading
import time
from bisect import bisect
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median

REPLACE_AFTER_SECONDS = 20
#: A machine is unreliable once so many faults have left it owing that wait. It owes so many waits
#: at most, and is forgiven one part in so many of the time that passes.
LEAST_FAULTS, MOST_WAITS, FORGIVEN = 3, 3, 20


def read_lines(path: Path) -> list[dict]:
    """The whole lines of a JSON-lines file, or none if there is no such file."""
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in lines]


class Notebook:
    """Writes `notes.jsonl`, from any thread."""

    def __init__(self, folder: Path):
        self._file = (folder / "notes.jsonl").open("a", buffering=1)
        self._lock = threading.Lock()

    def write(self, note: str, **fields) -> None:
        with self._lock:
            self._file.write(json.dumps({"time": time.time(), "note": note} | fields) + "\n")


@dataclass
class Fault:
    """One fault, with the times that bound it."""

    id: int
    kind: str
    machines: list[str]
    nodes: list[int]
    stall: str
    slows: bool
    began: float
    healed: float
    #: When the run was next seen to be healthy.
    over: float

    def __str__(self) -> str:
        return f"fault {self.id} ({self.kind} {' '.join(self.machines)} at {self.began:.1f})"


class Record:
    """A record, read back."""

    def __init__(self, folder: Path):
        self.folder = folder
        self.log = read_lines(folder / "events.jsonl")
        self.reference = {
            event["epoch"]: event
            for event in read_lines(folder / "reference.jsonl")
            if event["event"] == "epoch_saved"
        }
        self._epochs = {event["weights_sha256"]: epoch for epoch, event in self.reference.items()}
        self.notes: dict[str, list[dict]] = defaultdict(list)
        for note in read_lines(folder / "notes.jsonl"):
            self.notes[note["note"]].append(note)
        self.setup = (self.notes["setup"] or [{}])[0]
        self.save_every = self.setup.get("save_every", 1)
        self.faults = [self._fault(note) for note in self.notes["fault"]]

    def epoch_of(self, weights_sha256: str) -> int | None:
        """The epoch at which the reference had these weights."""
        return self._epochs.get(weights_sha256)

    def events(self, *kinds: str) -> list[dict]:
        """The final log's events of these kinds."""
        return [event for event in self.log if event["event"] in kinds]

    def seen(self, *kinds: str) -> list[dict]:
        """Like `events`, but timed by when a reader got them, if anyone was reading."""
        if not self.notes["seen"]:
            return self.events(*kinds)
        told = (note["event"] | {"time": note["time"]} for note in self.notes["seen"])
        return [event for event in told if event["event"] in kinds]

    def usual_seconds(self) -> float:
        """From one saved epoch to the next, in the median."""
        seconds = [event["seconds"] for event in self.events("epoch_saved") if "seconds" in event]
        return self.save_every * median(seconds or [0])

    def load(self, since: float, until: float) -> str:
        """Words that help to tell a standstill from a starved run. They excuse neither."""
        idle = [n["idle_percent"] for n in self.notes["cores"] if since < n["time"] <= until]
        return f" (the audit's cores were {median(idle):.0f}% idle)" if idle else ""

    def until_moved(self, fault: Fault) -> float:
        """The fault's `over`, or an earlier time at which a saving run chose to change its plan.

        That starts nodes again whatever the fault, and so do a check by `recompute_every` and a
        machine that gives way. A move that follows a stall is not by choice.
        """
        until = min([fault.over] + [since for since, end in self.rechecks() if end > fault.began])
        later = (it for it in self.events("stalled", "replanned") if it["time"] > fault.healed)
        until = min([until] + [stall["time"] for stall in later if self.gives_way(stall)])
        news = self.seen("epoch_saved", "stalled", "resumed", "replanned")
        for before, event in pairwise(e for e in news if fault.began < e["time"] < until):
            if (before["event"], event["event"]) == ("epoch_saved", "replanned"):
                return event["time"]
        return until

    def gives_way(self, stall: dict) -> bool:
        """Whether it tells of giving up a machine that the run may call unreliable."""
        named = re.search(r"machine (\S+) keeps freezing or dying", stall["reason"])
        return bool(named) and self._may_be_unreliable(named[1], stall["time"])

    def _may_be_unreliable(self, machine: str, now: float) -> bool:
        """The rule of docs/recovery.md, with each fault charged the most that it can have cost.

        That is all from the save before it until it was lifted and the run had saved again.
        """
        saves = [event["time"] for event in self.seen("epoch_saved")]
        plans = [event["time"] for event in self.seen("replanned") if event["time"] < now - 1]
        lifted = {note["id"]: note["time"] for note in self.notes["lifted"]}
        most = MOST_WAITS * max(REPLACE_AFTER_SECONDS, self.usual_seconds())
        debt, faults, is_unreliable, until = 0.0, 0, False, max(plans, default=0.0)
        for fault in [f for f in self.faults if machine in f.machines and f.began < now]:
            ended = lifted.get(fault.id, fault.healed)
            end = min([now, fault.over, *(time for time in saves if time > ended)])
            if end < until:
                continue
            start = max([until, *(time for time in saves if time <= fault.began)])
            if (debt := debt - max(0, fault.began - until) / FORGIVEN) <= 0:
                debt, faults, is_unreliable = 0, 0, False
            debt, faults, until = min(most, debt + end - start), faults + 1, end
            is_unreliable |= faults >= LEAST_FAULTS and debt >= REPLACE_AFTER_SECONDS
        return is_unreliable and debt > (now - until) / FORGIVEN

    def rechecks(self) -> list[tuple[float, float]]:
        """When the epochs before and after each check by `recompute_every` were saved."""
        saves = [0.0, *(event["time"] for event in self.seen("epoch_saved")), float("inf")]
        places = (bisect(saves, event["time"]) for event in self.seen("recomputed"))
        return [(saves[place - 1], saves[place]) for place in places]

    def destroyed_epochs(self, until: float) -> set[int]:
        """Older epochs whose two holders had been destroyed by then. No promise covers them."""
        return {
            e for note in self.notes["destroyed"] if note["time"] < until for e in note["epochs"]
        }

    def had_leave(self, epoch: int, since: float, until: float) -> bool:
        """Whether, between those times, the user let the run go back as far as that epoch."""
        return any(since < n["time"] <= until and n["floor"] <= epoch for n in self.notes["leave"])

    def _fault(self, note: dict) -> Fault:
        never = float("inf")
        heals = (heal["time"] for heal in self.notes["healed"] if heal["id"] == note["id"])
        healed = next(heals, never)
        ends = (end["time"] for end in self.notes["recovered"] if end["time"] >= healed)
        return Fault(
            id=note["id"],
            kind=note["kind"],
            machines=note["machines"],
            nodes=note.get("nodes", []),
            stall=note["stall"],
            slows=note.get("slows", False),
            began=note["time"],
            healed=healed,
            over=next(ends, never),
        )
