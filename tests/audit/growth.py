"""The promise that a long run does not grow in memory, descriptors, threads or disk.

The median over the last quarter of a life is compared with that over the second, which leaves the
first for warming up. An agent needs pipes and threads for each process that it runs, so its own
life is compared like with like: once for each set of duties, and in the whole life's quarters for
its commonest duties, if they are the same in both. The largest agent is compared whatever it runs.

A member of etcd fills out for its first five minutes, and faults keep replacing it. So the largest
is also compared once for each class of age, and its memory is compared whole only if the oldest
member is of the same class in both quarters.

`train` starts with threads that it lets go within seconds, and some faults keep restarting it. So
in the same two quarters, the threads of a starting one and of a settled one are compared apart.
"""

from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from statistics import median, mode

from .record import Record

SHORTEST_LIFE_SECONDS = 900
#: In a quarter. Fewer are the moments in which an agent's duties change.
FEWEST_SAMPLES = 10
TOLERANCE = 1.1
#: Noise that no ratio covers. On disk, etcd's log comes and goes in files of 64 MB.
SLACK = {
    "resident_bytes": 2e6,
    "descriptors": 4,
    "threads": 4,
    "disk_bytes": 2e6,
    "etcd_bytes": 7e7,
}
#: A run's history is part of its result, so each epoch may leave this much on a disk.
HISTORY_BYTES_PER_EPOCH = 1000
#: Where each class of age begins.
ETCD_AGES_SECONDS = (0, 30, 60, 120, 300)
LARGEST_ETCD = "the largest etcd"
TRAIN_START_SECONDS = 15
#: Who is compared like with like in this figure, and never whole.
TRAINS_THREADS = ("the largest train", "threads")

#: Who, what, for how many seconds it was watched, and each time with its value and duties.
Series = tuple[str, str, float, list[tuple[float, float, str]]]


def none(record: Record) -> Iterator[str]:
    history_bytes = HISTORY_BYTES_PER_EPOCH * len(record.events("epoch_saved")) / 2
    for who, what, early, late in _trends(record):
        if late > early * TOLERANCE + SLACK[what] + history_bytes * (what == "disk_bytes"):
            yield f"{who}: {what} went from {early:.0f} to {late:.0f}"


def summary(record: Record) -> Iterator[str]:
    changes = defaultdict(list)
    for who, what, early, late in _trends(record):
        changes[who].append(f"{what} {early:.0f} -> {late:.0f}")
    for who, parts in changes.items():
        yield f"{who}: {', '.join(parts)}"


def _trends(record: Record) -> Iterator[tuple[str, str, float, float]]:
    for who, what, life_seconds, points in (*_of_processes(record), *_of_disks(record)):
        quarter = len(points) // 4
        if life_seconds >= SHORTEST_LIFE_SECONDS and quarter >= FEWEST_SAMPLES:
            quarters = points[quarter : 2 * quarter], points[-quarter:]
            for like in _comparable(quarters, each=(who, what) == TRAINS_THREADS):
                early, late = ([v for _, v, duties in q if duties == like] for q in quarters)
                if min(len(early), len(late)) >= FEWEST_SAMPLES:
                    name = f"{who} ({life_seconds / 60:.0f} min)"
                    name += f", {like}" * ((who, what) == TRAINS_THREADS)
                    yield name, what, median(early), median(late)


def _comparable(quarters: tuple[list, list], each: bool) -> list[str]:
    """Each set of duties, or the commonest if that is the same in both quarters."""
    early, late = ([duties for _, _, duties in quarter] for quarter in quarters)
    return sorted(set(early)) if each else [mode(early)] * (mode(early) == mode(late))


def _of_processes(record: Record) -> Iterator[Series]:
    series = defaultdict(list)
    for time, rows in _samples(record):
        for (who, duties), group in _groups(rows).items():
            for what in ("resident_bytes", "descriptors", "threads"):
                by_age = (who, what) == (LARGEST_ETCD, "resident_bytes")
                like = _age_class(group) if by_age else duties
                if (who, what) == TRAINS_THREADS:
                    like = (
                        "starting" if group[0]["age_seconds"] < TRAIN_START_SECONDS else "settled"
                    )
                series[who, what].append((time, max(row[what] for row in group), like))
    for (who, what), points in series.items():
        life = series[LARGEST_ETCD, what] if who.startswith(LARGEST_ETCD) else points
        yield who, what, life[-1][0] - life[0][0], points


def _of_disks(record: Record) -> Iterator[Series]:
    series, notes = defaultdict(list), record.notes["disks"]
    # The observer looks on after the run's end, for as long as the reference needs to catch up.
    ended = max((event["time"] for event in record.events("finished")), default=float("inf"))
    for note in (note for note in notes if note["time"] <= ended):
        # A spare's disk fills when it is put to work, so machines are not followed one by one.
        etcd = note["etcd_bytes"]
        own = {machine: used - etcd[machine] for machine, used in note["used_bytes"].items()}
        series["the desk", "disk_bytes"].append((note["time"], own.pop("desk", 0), ""))
        for what, sizes in (("disk_bytes", own), ("etcd_bytes", etcd)):
            fullest = max([0, *sizes.values()])
            series["the fullest machine", what].append((note["time"], fullest, ""))
    for (who, what), points in series.items():
        yield who, what, notes[-1]["time"] - notes[0]["time"], points


def _samples(record: Record) -> Iterator[tuple[float, list[dict]]]:
    """The processes at each time, with their ages."""
    # Fewer machines have larger nodes, so only the last plan's processes are compared.
    planned = max((note["time"] for note in record.notes["replanned"]), default=0)
    born: dict[tuple[int, str], float] = {}
    for note in record.notes["processes"]:
        now, rows = note["time"], {(row["pid"], row["machine"]): row for row in note["all"]}
        born = {key: row.get("born", born.get(key, now)) for key, row in rows.items()}
        if now >= planned:
            yield now, [row | {"age_seconds": max(0, now - born[key])} for key, row in rows.items()]


def _groups(rows: list[dict]) -> dict[tuple[str, str], list[dict]]:
    """Each process alone, and each role together, which goes on when its processes are replaced."""
    groups = defaultdict(list)
    for row in rows:
        who, duties = f"{row['role']} {row['pid']} on {row['machine']}", ""
        if row["role"] == "agent":
            roles = Counter(other["role"] for other in rows if other["machine"] == row["machine"])
            duties = ", ".join(f"{roles[role]} {role}" for role in ("node", "etcd", "coordinator"))
            groups[f"{who} with {duties}", duties].append(row)
        if row["role"] == "etcd":
            groups[f"{LARGEST_ETCD} {_age_class([row])}", ""].append(row)
        groups[who, duties].append(row)
        groups[f"the largest {row['role']}", ""].append(row)
    return groups


def _age_class(rows: list[dict]) -> str:
    oldest = max(row["age_seconds"] for row in rows)
    return f"aged {ETCD_AGES_SECONDS[bisect(ETCD_AGES_SECONDS, oldest) - 1]} s and up"
