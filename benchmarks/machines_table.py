"""The tables of where the time goes on separate machines, from the records of on_machines.py."""

import gzip
import json
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import mean

import numpy as np

from bare_link import link_rates, mean_rate, own_rates
from core_use import KINDS
from on_machines import READING_SECONDS, machine_name
from runs import link_bytes
from timeline import (
    Phase,
    Timeline,
    heading,
    marks,
    print_awaited,
    print_requests,
    print_troubles,
    quantile,
    row,
    tally,
    waits_for,
)

#: Two tests of bare TCP on shared machines differ by less than this factor for no reason.
CLEARLY = 1.25


def percentages(seconds: np.ndarray) -> list[str]:
    return [f"{100 * it / seconds.sum():.0f}" for it in np.maximum(seconds, 0)]


class Run:
    """One rival's turn."""

    def __init__(self, name: str, record: dict) -> None:
        self.name, self.record, self.sent = name, record, link_bytes(record["nodes"])
        self.saves = [it for it in record["events"] if it["event"] == "epoch_saved"]
        self.seconds = [later["time"] - it["time"] for it, later in pairwise(self.saves)]
        self.readings = {name: np.array(it).T for name, it in record["cores"].items()}
        self.sharing = sorted({node["machine"] for node in record["nodes"]})
        self.rates = [mean_rate(it) for it in record["bare"] if len(it) == len(self.sharing)]

    def spent(self, machines: list[str], begin: float, end: float) -> np.ndarray:
        """Core-seconds, by `KINDS`."""
        seconds = np.zeros(len(KINDS))
        for times, *columns in (self.readings[name] for name in machines):
            seconds += [np.diff(np.interp([begin, end], times, it))[0] for it in columns]
        return seconds

    def shares(self, phases: list[Phase]) -> list[str]:
        """Percentages of the cores of the machines with a share, up to the 90%."""
        spans = [(phase.begin, quantile(phase.ends, 0.9)) for phase in phases]
        epochs = len({phase.batch for phase in phases})
        if sum(end - begin for begin, end in spans) < epochs * READING_SECONDS:
            return [""] * len(KINDS)
        return percentages(np.sum([self.spent(self.sharing, *span) for span in spans], axis=0))

    def reason(self, timeline: Timeline, phase: Phase) -> tuple[str, str]:
        spent = []
        for partition, end in zip(timeline.partitions, phase.ends, strict=True):
            machine = partition.machines[phase.stage]
            *busy, disk, stolen, idle = self.spent([machine], phase.begin, end)
            spent.append({"busy": sum(busy), "disk": disk, "stolen cores": stolen, "waiting": idle})
        return timeline.why_last(phase, spent)

    def print_phases(self) -> None:
        record = self.record
        timeline = Timeline(record["events"], record["plan"], record["trace"])
        batches = timeline.batches
        title = f"{self.name}, epochs {batches[0] + 1} to {batches[-1] + 1}"
        heading(title, "half", "90%", "last", "tail", *KINDS, "waits for", "why last")
        if timeline.first == 0:
            start = [timeline.start(record["began"])]
            row("start", *marks(start), *self.shares(start), "", "")
        for name, same in timeline.rows():
            reasons = tally(self.reason(timeline, phase) for phase in same)
            row(name, *marks(same), *self.shares(same), waits_for(timeline, same), reasons)
        print()
        print_requests(timeline.request_seconds())
        print_awaited(timeline)
        self.print_machines(timeline.begin(batches[0]), timeline.end(batches[-1]))

    def print_machines(self, begin: float, end: float) -> None:
        """The three that idled least, the median one and the idlest."""
        spent = {name: self.spent([name], begin, end) for name in self.sharing}
        ranked = sorted(spent, key=lambda name: spent[name][-1] / spent[name].sum())
        heading("machine", *KINDS, "GB sent")
        for name in dict.fromkeys([*ranked[:3], ranked[len(ranked) // 2], ranked[-1]]):
            row(name, *percentages(spent[name]), f"{self.sent[name] / 1e9:.2f}")

    def summary(self) -> list[str]:
        plan, sent = self.record["prediction"], list(self.sent.values())
        limit = mean(sent) / mean(self.rates) if self.rates else np.nan
        # The bytes are the last epoch's, so that the limit is for the epochs of the last plan.
        changes = [it["epoch"] for it in self.record["events"] if it["event"] == "replanned"]
        settled = self.seconds[max(changes, default=0) :]
        return [
            self.name,
            f"{plan['partitions']} x {plan['stages']}",
            f"{len(self.sharing)} of {len(self.readings)}",
            f"{self.saves[0]['time'] - self.record['began']:.0f}",
            ", ".join(f"{it:.2f}" for it in self.seconds),
            f"{plan['epoch_seconds']:.1f}",
            f"{sum(sent) / 1e9:.1f}, {max(sent) / 1e9:.2f}",
            ", ".join(f"{it / 1e6:.0f}" for it in self.rates),
            f"{limit:.2f}",
            f"{mean(settled or [np.nan]) / limit:.2f}",
            f"{self.saves[-1]['epoch']}: {self.saves[-1]['weights_sha256'][:8]}",
        ]


def print_survey(tests: dict[str, list[dict]]) -> None:
    def spread(rates: dict) -> str:
        return ", ".join(f"{it / 1e6:.3g}" for it in np.quantile(list(rates.values()), quantiles))

    quantiles = (0, 0.1, 0.5, 0.9, 1)
    columns = ("a machine: least, 10%, median, 90%, most", "a link: the same")
    cores = ("% busy", "% stolen", "% idle", "the least idle")
    heading("bare TCP, MB/s", "machines", "mean", *columns, *cores)
    shares = {}
    for name, test in tests.items():
        seconds = np.array([it["cores"] for it in test])
        shares[name] = 100 * seconds[:, -2:] / seconds.sum(axis=1, keepdims=True)
        stolen, idle = shares[name].mean(axis=0)
        load = (f"{it:.0f}" for it in (100 - stolen - idle, stolen, idle, shares[name][:, 1].min()))
        rates = spread(own_rates(test)), spread(link_rates(test))
        row(name, len(test), f"{mean_rate(test) / 1e6:.0f}", *rates, *load)
    free = own_rates(tests["free"])
    load = dict(zip((it["position"] for it in tests["free"]), shares["free"], strict=True))
    print("\nthe slowest when free (MB/s, % stolen, % idle):", end=" ")
    for at in sorted(free, key=free.__getitem__)[:6]:
        print(
            f"{machine_name(at)} ({free[at] / 1e6:.0f}, {load[at][0]:.0f}, {load[at][1]:.0f})",
            end=" ",
        )
    *_, slow, fast, pairs, few = map(mean_rate, tests.values())
    causes = {
        "the slowest machines (without them, over without the fastest)": fast / slow,
        "the number of peers (pairs, over all of those)": pairs / fast,
        "the shared network (an eighth, over the better of those two)": few / max(pairs, fast),
    }
    print("\nwhat holds the rate down:")
    for cause, factor in causes.items():
        print(f"- {cause}: {factor:.2f}, so {'yes' if factor > CLEARLY else 'not clearly'}")


def require_same_bits(runs: list[Run]) -> None:
    """Runs that differ only in how and how long they train must agree in every epoch."""
    hashes = defaultdict(set)
    for run in runs:
        job = run.record["job"]
        learning = {
            key: it for key, it in job["training"].items() if key not in ("epochs", "trace")
        }
        kind = json.dumps([job["model"], job["optimizer"], learning], sort_keys=True)
        for save in run.saves:
            hashes[kind, save["epoch"]].add(save["weights_sha256"])
    if differing := [epoch for (_, epoch), found in hashes.items() if len(found) > 1]:
        sys.exit(f"runs of the same job do NOT have the same bits, from epoch {min(differing)} on")
    print("runs of the same job have the same bits in every epoch")


def print_rivals(runs: list[Run]) -> None:
    columns = ["run", "plan", "machines with a share", "s to the first save", "s, by later epoch"]
    columns += ["promised", "GB: all, busiest", "bare MB/s", "limit", "over it", "weights"]
    heading(*columns)
    turns = defaultdict(list)
    for run in runs:
        row(*run.summary())
        if run.seconds:
            turns[run.record["rival"]].append(mean(run.seconds))
    print()
    for rival, seconds in turns.items():
        first, extremes = next(iter(turns)), f"{min(seconds):.2f} to {max(seconds):.2f}"
        ratio = f", {mean(turns[first]) / mean(seconds):.2f} times as fast as {first}"
        print(f"{rival}: {mean(seconds):.3f} s an epoch ({extremes}){ratio * (rival != first)}")
    require_same_bits(runs)


def print_records(folder: Path) -> None:
    """The comparison of the rivals comes last."""
    records = {
        path.name.removesuffix(".json.gz"): json.loads(gzip.decompress(path.read_bytes()))
        for path in folder.glob("*.json.gz")
    }
    if not records:
        sys.exit(f"{folder} is no dataset, and has no records of on_machines.py")
    survey = records.pop("survey", None)
    runs = sorted((Run(*it) for it in records.items()), key=lambda it: it.record["began"])
    for run in runs:
        events = [it["event"] for it in run.record["events"]]
        after_the_last_save = events[len(events) - events[::-1].index("epoch_saved") :]
        if "replanned" in after_the_last_save:
            print(f"\n{run.name} has no phases, as its last plan trained no epoch")
        elif run.record["trace"] and not run.record["job"]["training"].get("staleness"):
            run.print_phases()
        print_troubles(run.record["events"], run.record["began"])
    if survey:
        print_survey(survey)
    if runs:
        print_rivals(runs)
