"""A run's phases and exchanges, from its timeline, and the parts that both tables of them share."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from statistics import mean, median, mode

import numpy as np


def quantile(values: Iterable[float], share: float) -> float:
    """The least value that so many of them do not exceed."""
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


@dataclass
class Span:
    name: str
    begin: float
    end: float


@dataclass
class Partition:
    """Its nodes take turns, since the tables are for staleness 0."""

    first_node: int
    # By stage.
    machines: list[str]
    pids: list[int]
    edges: int
    rows: int
    # By stage and batch.
    spans: dict[tuple[int, int], list[Span]]

    def last(self, name: str, stage: int, batch: int) -> Span:
        named = (span for span in self.spans[stage, batch] if span.name == name)
        return max(named, key=lambda span: span.end)


@dataclass
class Phase:
    """One epoch's. It begins when the last partition has finished the phase before."""

    name: str
    stage: int
    batch: int
    begin: float
    ends: list[float]


class Timeline:
    """Only the epochs of the last plan count, and the first of them only if it is alone."""

    def __init__(self, events: list[dict], plan: dict, trace: dict) -> None:
        self.plan, self.stages, self.events = plan, len(plan["layers"]), defaultdict(list)
        for event in events:
            self.events[event["event"]].append(event)
        self.saves = self.events["epoch_saved"]
        restarts = self.events["resumed"] + self.events["replanned"]
        self.first = max(
            (it["epoch"] for it in restarts if it["epoch"] < len(self.saves)), default=0
        )
        self.batches = range(min(self.first + 1, len(self.saves) - 1), len(self.saves))
        spans: dict[int, dict] = defaultdict(lambda: defaultdict(list))
        for it in trace["traceEvents"]:
            if it["ph"] == "X":
                span = Span(it["name"], it["ts"] / 1e6, (it["ts"] + it["dur"]) / 1e6)
                spans[it["pid"]][it["tid"], it["args"]["batch"]].append(span)
        started = {event["node"]: event for event in self.events["node_started"]}
        self.partitions = []
        for at, counts in enumerate(plan["counts"]):
            nodes = [started[at * self.stages + stage] for stage in range(self.stages)]
            edges = counts["forward"]["local_edges"] + counts["forward"]["remote_edges"]
            rows = 256 * counts["tiles"] + counts["mirrors"]
            machines, pids = ([node[key] for node in nodes] for key in ("machine", "pid"))
            self.partitions.append(
                Partition(nodes[0]["node"], machines, pids, edges, rows, spans[at])
            )

    def ends(self, name: str, stage: int, batch: int) -> list[float]:
        return [partition.last(name, stage, batch).end for partition in self.partitions]

    def begin(self, batch: int) -> float:
        if batch == self.first:
            return max(it.last("forward", 0, batch).begin for it in self.partitions)
        return max(self.ends("step", 0, batch - 1))

    def end(self, batch: int) -> float:
        return max(self.ends("step", 0, batch))

    def start(self, began: float) -> Phase:
        """It ends when a partition's nodes have all loaded their parts, and made their links."""
        ends = [
            max(min(it.begin for it in partition.spans[stage, 0]) for stage in range(self.stages))
            for partition in self.partitions
        ]
        return Phase("start", 0, 0, began, ends)

    def phases(self, batch: int) -> Iterator[Phase]:
        order = [("forward", stage) for stage in range(self.stages)]
        order += [("backward", stage) for stage in reversed(range(self.stages))]
        begin = self.begin(batch)
        for name, stage in [*order, ("step", 0)]:
            ends = self.ends(name, stage, batch)
            yield Phase(name, stage, batch, begin, ends)
            begin = max(ends)

    def every_phase(self) -> list[Phase]:
        return [phase for batch in self.batches for phase in self.phases(batch)]

    def rows(self) -> Iterator[tuple[str, list[Phase]]]:
        """A table's rows, each with its phases in all epochs."""
        for same in map(list, zip(*map(self.phases, self.batches), strict=True)):
            layers = self.plan["layers"][same[0].stage]
            name = f"{same[0].name} {layers['start']}-{layers['end'] - 1}"
            yield "reduction and step" if same[0].name == "step" else name, same
        yield "epoch", self.every_phase()

    def waits(self, phase: Phase, end: float) -> Counter:
        """The mean partition's seconds, by what its node's own timers say that it waited for."""
        causes = {"link": "peers", "disk": "spill", "save": "saving", "hand-off": "hand-off"}
        seconds: Counter = Counter()
        for span in (it for own in self.partitions for it in own.spans[phase.stage, phase.batch]):
            if cause := "stage" if span.name.startswith("wait") else causes.get(span.name):
                inside = max(0, min(span.end, end) - max(span.begin, phase.begin))
                seconds[cause] += inside / len(self.partitions)
        return seconds

    def why_last(self, phase: Phase, spent: list[dict[str, float]]) -> tuple[str, str]:
        """The last machine, and in what it spent most beyond the median one.

        `spent` has each partition's seconds of being "busy", and by any other cause.
        """
        at = phase.ends.index(end := max(phase.ends))
        last = self.partitions[at]
        if any(phase.begin < stall["time"] < end for stall in self.events["stalled"]):
            return last.machines[phase.stage], "a fault"
        beyond = {
            cause: own - median(it[cause] for it in spent) for cause, own in spent[at].items()
        }
        beyond["more work"] = median(it["busy"] for it in spent) * (self.work_of(last) - 1)
        beyond["slower cores"] = beyond.pop("busy") - beyond["more work"]
        return last.machines[phase.stage], max(beyond, key=beyond.__getitem__)

    def work_of(self, partition: Partition) -> float:
        """Its edges and rows over the median partition's, with equal weights."""
        edges = median(it.edges for it in self.partitions)
        return (
            partition.edges / edges + partition.rows / median(it.rows for it in self.partitions)
        ) / 2

    def exchanges(self, phase: Phase) -> list[list[tuple[str, Span]]]:
        """For each exchange, every machine's wait, which ends with it.

        A wait that was nil has no span, so a machine with an unusual number of them is left out.
        """
        waits = []
        for partition in self.partitions:
            whole = partition.last(phase.name, phase.stage, phase.batch)
            spans = [it for it in partition.spans[phase.stage, phase.batch] if it.name == "link"]
            inside = [it for it in spans if whole.begin < it.end <= whole.end + 1e-4]
            waits.append([(partition.machines[phase.stage], it) for it in inside])
        usual = mode(map(len, waits))
        return [list(each) for each in zip(*(it for it in waits if len(it) == usual), strict=True)]

    def request_seconds(self) -> dict[str, list[float]]:
        spans = [span for it in self.partitions for spans in it.spans.values() for span in spans]
        return {
            "save": [self.saves[it]["time"] - self.end(it) for it in self.batches],
            "exchange": [
                later.end - earlier.end
                for phase in self.every_phase()
                for pair in pairwise(self.exchanges(phase))
                for (_, earlier), (_, later) in zip(*pair, strict=True)
            ],
            "hand-off": [span.end - span.begin for span in spans if span.name == "hand-off"],
        }


def row(*cells: object) -> None:
    print("|" + "|".join(map(str, cells)) + "|")


def heading(*columns: str) -> None:
    print()
    row(*columns)
    row(*["---"] * len(columns))


def marks(phases: list[Phase]) -> list[str]:
    """When half, 90% and all had finished, and the tail, in the mean epoch."""
    epochs = len({phase.batch for phase in phases})
    half, most, last = (
        sum(quantile(phase.ends, share) - phase.begin for phase in phases) / epochs
        for share in (0.5, 0.9, 1)
    )
    return [f"{seconds:.2f}" for seconds in (half, most, last, last - most)]


def waits_for(timeline: Timeline, phases: list[Phase]) -> str:
    """Percentages of the time up to the 90%."""
    waits: Counter = Counter()
    for phase in phases:
        waits.update(timeline.waits(phase, quantile(phase.ends, 0.9)))
    whole = sum(quantile(phase.ends, 0.9) - phase.begin for phase in phases)
    return ", ".join(
        f"{cause} {100 * it / whole:.0f}" for cause, it in waits.items() if it > whole / 200 > 0
    )


def tally(reasons: Iterable[tuple[str, str]]) -> str:
    names, causes = zip(*reasons, strict=True)
    text = ", ".join(f"{cause} {count}" for cause, count in Counter(causes).most_common())
    name, count = Counter(names).most_common(1)[0]
    return text + (f"; {name} {count} times" if count > 1 else "")


def print_requests(requests: dict[str, list[float]]) -> None:
    for name, seconds in requests.items():
        if seconds:
            typical, slow, worst = (1000 * quantile(seconds, share) for share in (0.5, 0.99, 1))
            print(f"{name}: {len(seconds)}, ms {typical:.0f}, 99% {slow:.0f}, most {worst:.0f}")


def print_awaited(timeline: Timeline) -> None:
    """Machines meet in every exchange, so a slow one shows there, as the one that waits least."""
    exchanges = [it for phase in timeline.every_phase() for it in timeline.exchanges(phase)]
    tails = means = leasts = 0.0
    awaited: Counter[str] = Counter()
    for exchange in exchanges:
        waits, ends = [it.end - it.begin for _, it in exchange], [it.end for _, it in exchange]
        tails += max(ends) - quantile(ends, 0.9)
        means, leasts = means + mean(waits), leasts + min(waits)
        awaited[exchange[np.argmin(waits)][0]] += 1
    count = len(timeline.batches)
    print(
        f"{len(exchanges)} exchanges, s an epoch: tails {tails / count:.2f}, mean wait "
        f"{means / count:.1f}, least {leasts / count:.1f}; least in",
        ", ".join(f"{name} {times}" for name, times in awaited.most_common(3)),
    )


def print_troubles(events: list[dict], began: float) -> None:
    for kind in ("stalled", "slow", "replanned"):
        for event in [it for it in events if it["event"] == kind][:2]:
            words = event.get("reason") or f"{event['machines']} {event['cause']}"
            print(f"{kind} at {event['time'] - began:.0f} s: {words[:150]}")
