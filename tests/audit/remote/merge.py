"""Makes one record of what each machine noted, with every time on the desk's clock."""

import json
import shutil
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

from ..observer import SAMPLE_SECONDS
from ..record import read_lines
from ..stalls import EPOCHS_THAT_PROVE_RECOVERY
from .recorder import PATIENCE_SECONDS

#: How the kinds begin that only slow a run, and so must raise no stall.
SLOWING = ("slow_", "crowded_", "crawling_", "saturate_")
#: Words in the kinds that need not stall a run. Any other must, if it strikes a node.
SPARING = (
    *("blackout", "cut_link", "firewall", "full_disk", "hung_disk"),
    *("coordinator", "etcd", "corrupt_frames", "corrupt_weights", "before_the_desk"),
)
#: A clock is set by the reading that travelled fastest, of those this near in time.
CLOCK_WINDOW_SECONDS = 60
#: A look misses a process that closes a file just then.
REMEMBERED_LOOKS = 3
#: Notes that only the merge reads, or that it makes anew.
RAW = ("clock", "dealt", "held", "finishing", "setup", "processes", "disks")

#: Each machine's notes, by kind.
Notes = dict[str, dict[str, list[dict]]]


def merge(gathered: Path, record: Path) -> None:
    """Makes the record that `python -m audit check` reads."""
    notes = _on_one_clock(gathered)
    desk, faults = notes["desk"], list(_faults(notes))
    as_noted = {kind for own in notes.values() for kind in own} - {*RAW}
    merged = [
        *(note for kind in as_noted for note in _all(notes, kind)),
        desk["setup"][0] | {"machines": len(_machines(notes))},
        *faults,
        *_splits(notes, faults),
        *_recoveries(desk, faults),
        *_copies(notes, faults),
        *_samples(notes),
        *_outages(desk),
    ]
    record.mkdir(parents=True, exist_ok=True)
    lines = (json.dumps(note) + "\n" for note in sorted(merged, key=_time))
    (record / "notes.jsonl").write_text("".join(lines))
    shutil.copy(gathered / "desk/events.jsonl", record)
    shutil.copy(gathered / "reference/run/events.jsonl", record / "reference.jsonl")


def _time(note: dict) -> float:
    return note["time"]


def _all(notes: Notes, kind: str) -> list[dict]:
    return sorted((note for own in notes.values() for note in own[kind]), key=_time)


def _machines(notes: Notes) -> set[str]:
    return {name for name, own in notes.items() if own["processes"]} - {"desk"}


def _on_one_clock(gathered: Path) -> Notes:
    clocks = [note for note in read_lines(gathered / "desk/notes.jsonl") if note["note"] == "clock"]
    notes: Notes = defaultdict(lambda: defaultdict(list))
    for folder in gathered.iterdir():
        readings = [clock for clock in clocks if clock["machine"] == folder.name]
        for note in (*read_lines(folder / "notes.jsonl"), *_dealt(folder / "dealt.txt")):
            lag = 0 if folder.name == "desk" else _lag(readings, note["time"])
            notes[folder.name][note["note"]].append(note | {"time": note["time"] + lag})
    return notes


def _dealt(path: Path) -> Iterator[dict]:
    for line in path.read_text().splitlines() if path.exists() else []:
        time, *words = line.split()
        yield {"time": float(time), "note": "dealt", "words": words}


def _lag(readings: list[dict], time: float) -> float:
    """How far a machine's clock was behind the desk's, when it showed `time`."""
    reach = CLOCK_WINDOW_SECONDS + min(abs(clock["reading"] - time) for clock in readings)
    near = (clock for clock in readings if abs(clock["reading"] - time) <= reach)
    return min(clock["time"] - clock["reading"] for clock in near)


def _faults(notes: Notes) -> Iterator[dict]:
    """The `fault` and `healed` notes. A healing ends every fault of the kind that it names."""
    standing = defaultdict(list)
    for number, line in enumerate(_all(notes, "dealt"), start=1):
        time, (kind, *victims) = line["time"], line["words"]
        if kind == "healed":
            for healed in standing.pop(victims[0]):
                yield {"time": time, "note": "healed", "id": healed}
            continue
        standing[kind].append(number)
        machines = [victim.split(":")[0] for victim in victims]
        struck = victims if kind.endswith("_node") or kind == "corrupt_weights" else machines
        nodes = [node for node, names in _homes(notes, time).items() if names & {*struck}]
        slows, spares = kind.startswith(SLOWING), any(word in kind for word in SPARING)
        stall = (
            "never" if slows or kind == "lose_desk" else "must" if nodes and not spares else "may"
        )
        what = {"kind": kind, "machines": machines, "nodes": nodes, "stall": stall, "slows": slows}
        yield {"time": time, "note": "fault", "id": number} | what


def _homes(notes: Notes, time: float) -> dict[int, set[str]]:
    """The machine and process of each node that the log had named, unless /proc showed it gone."""
    told = (note for note in notes["desk"]["seen"] if note["time"] < time)
    starts = {n["event"]["node"]: n for n in told if n["event"]["event"] == "node_started"}
    homes = {}
    for node, start in starts.items():
        machine, pid = start["event"]["machine"], start["event"]["pid"]
        since = [n for n in notes[machine]["processes"] if start["time"] < n["time"] < time]
        if not since or any(row["pid"] == pid for row in since[-1]["all"]):
            homes[node] = {machine, f"{machine}:{pid}"}
    return homes


def _splits(notes: Notes, faults: list[dict]) -> Iterator[dict]:
    for fault in (fault for fault in faults if fault.get("kind", "").startswith("split_")):
        sides = [fault["machines"], sorted(_machines(notes) - {*fault["machines"]})]
        yield {"time": fault["time"], "note": "split", "sides": sides}


def _recoveries(desk: dict[str, list[dict]], faults: list[dict]) -> Iterator[dict]:
    """A verdict on each spell without faults, unless the next fault cut it short."""
    kinds = ("epoch_saved", "stalled", "resumed")
    news = [note for note in desk["seen"] if note["event"]["event"] in kinds]
    end, standing = desk["finishing"][-1] | {"note": "fault"}, 0
    for mark, following in pairwise([*faults, end]):
        standing += 1 if mark["note"] == "fault" else -1
        if standing == 0:
            until = min(following["time"], mark["time"] + PATIENCE_SECONDS)
            proved = _proof([note for note in news if mark["time"] < note["time"] < until])
            if proved or until < following["time"] or following is end:
                yield {"time": proved or until, "note": "recovered", "ok": bool(proved)}


def _proof(news: list[dict]) -> float | None:
    """When enough epochs had been saved in a row."""
    in_a_row = 0
    for note in news:
        in_a_row = in_a_row + 1 if note["event"]["event"] == "epoch_saved" else 0
        if in_a_row == EPOCHS_THAT_PROVE_RECOVERY:
            return note["time"]
    return None


def _copies(notes: Notes, faults: list[dict]) -> Iterator[dict]:
    saves = [note for note in notes["desk"]["seen"] if note["event"]["event"] == "epoch_saved"]
    for fault in (fault for fault in faults if fault.get("kind", "").startswith("blackout")):
        healed = next(n["time"] for n in faults if (n["note"], n["id"]) == ("healed", fault["id"]))
        hashes = {
            machine: note["hashes"]
            for machine, own in notes.items()
            for note in own["held"]
            if fault["time"] < note["time"] < healed
        }
        epoch = max(save["event"]["epoch"] for save in saves if save["time"] < healed)
        yield {"time": healed, "note": "copies", "epoch": epoch, "hashes": hashes}


def _samples(notes: Notes) -> Iterator[dict]:
    """At each of the desk's looks at the kernel, every machine's nearest look."""

    def nearest(kind: str, time: float) -> Iterator[dict]:
        for own in notes.values():
            if near := [note for note in own[kind] if abs(note["time"] - time) < SAMPLE_SECONDS]:
                yield min(near, key=lambda note: abs(note["time"] - time))

    for own in notes.values():
        _date_births(own["processes"])
    for look in notes["desk"]["processes"]:
        rows = (row for note in nearest("processes", look["time"]) for row in note["all"])
        yield look | {"all": [row | {"pid": f"{row['machine']}:{row['pid']}"} for row in rows]}
    for look in notes["desk"]["disks"]:
        looks = list(nearest("disks", look["time"]))
        sizes = ("used_bytes", "etcd_bytes")
        yield look | {
            size: {m: n for each in looks for m, n in each[size].items()} for size in sizes
        }


def _date_births(looks: list[dict]) -> None:
    """A process ages while the desk is down or its machine frozen, and if a look misses it."""
    for at, look in enumerate(looks):
        recent = (row for each in looks[max(0, at - REMEMBERED_LOOKS) : at] for row in each["all"])
        born = {(row["pid"], row["role"]): row["born"] for row in recent}
        for row in look["all"]:
            row["born"] = born.get((row["pid"], row["role"]), look["time"])


def _outages(desk: dict[str, list[dict]]) -> Iterator[dict]:
    """A desk cannot note that it lost power, so its recorder's last word marks the time."""
    times = [note["time"] for kind in desk.keys() - {"dealt", "held"} for note in desk[kind]]
    for start in desk["setup"][1:]:
        last = max(time for time in times if time < start["time"])
        yield {"time": last, "note": "train", "running": False}
