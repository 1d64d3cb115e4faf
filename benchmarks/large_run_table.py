"""Prints where the time of large_run.py went.

    python3 benchmarks/large_run_table.py RECORDS...

Each folder has one host's records, and the submitter's comes first. A phase lasts until 90% of the
machines have ended it, and the next begins there. In an import, a machine has ended one when it
names a later step. Shares are percentages of the cores of all those hosts.
"""

import argparse
import json
import re
from pathlib import Path

import numpy as np

from core_use import KINDS
from runs import events
from timeline import heading, row

#: Each phase of the import, and the steps that begin the next.
IMPORT = {
    "numbering ids": "reading edges",
    "reading edges": "looking for reverses|checking",
    "checking and counting them": "weighing",
    "weighing them": "finding",
    "finding communities": "ordering",
    "ordering communities": "sorting edges",
    "sorting and writing edges": "summing up",
    "the summary and the tables": "joining",
}
#: Workers do not say when they have ended these.
BY_THE_LEADER = {"joining files in the bucket": "copying", "ids and manifest": "made in"}


class Host:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        lines = (folder / "load.jsonl").read_text().split("\n")[:-1]
        self.times, *self.columns = np.array([json.loads(it) for it in lines]).T
        # After `--only`, Stratum's seconds count from 0 again, and the earlier ones as others'.
        for at in np.flatnonzero(np.diff(sum(self.columns[:3])) < -1):
            for column in self.columns[:4]:
                column[at + 1 :] -= column[at + 1] - column[at]

    def said(self, log: str, pattern: str) -> float:
        """When a command first said that, or infinity."""
        lines = (self.folder / f"{log}.log").read_text().splitlines()
        return next((float(it.split()[0]) for it in lines if re.search(pattern, it)), np.inf)

    def spent(self, begin: float, end: float) -> np.ndarray:
        """Core-seconds in Stratum, others, disk, stolen and idle. Then bytes sent and written."""
        grown = [np.diff(np.interp([begin, end], self.times, it))[0] for it in self.columns]
        return np.array([sum(grown[:3]), *grown[3 : len(KINDS) + 2]])

    def peaks(self, begin: float, end: float) -> np.ndarray:
        """Bytes on disk, beyond those at the start, and of memory."""
        within = (self.times >= begin) & (self.times <= end)
        disk, memory = self.columns[-2:]
        return np.array([it[within].max(initial=0) for it in (disk - disk[0], memory)])


def shares(spent: np.ndarray) -> list[str]:
    return [f"{100 * max(it, 0) / max(spent[:5].sum(), 1e-9):.0f}" for it in spent[:5]]


def print_phase(name: str, hosts: list[Host], begin: float, ends: dict[Host, float]) -> float:
    half, most, last = np.quantile(list(ends.values()), [0.5, 0.9, 1], method="higher")
    spent = sum(host.spent(begin, most) for host in hosts)
    marks = ", ".join(f"{it - begin:.0f}" for it in (half, most, last)) if len(ends) > 1 else ""
    fullest = np.max([host.peaks(begin, most) for host in hosts], axis=0)
    gigabytes = [f"{it / 1e9:.0f}" for it in (*spent[5:], *fullest)]
    slowest = max(ends, key=ends.__getitem__)
    own = f"{slowest.folder.name}: {', '.join(shares(slowest.spent(begin, last)))}"
    row(name, f"{most - begin:.0f}", marks, *shares(spent), *gigabytes, own * bool(marks))
    return most


def print_import(hosts: list[Host]) -> None:
    leader, starts = hosts[0], list(IMPORT.values())
    begin = began = leader.said("import", "began")
    for at, name in enumerate(IMPORT):
        # Whoever comes late does not name the steps that are done.
        later = "|".join([*starts[at:], "exit code"])
        begin = print_phase(name, hosts, begin, {it: it.said("import", later) for it in hosts})
    for name, said in BY_THE_LEADER.items():
        begin = print_phase(name, hosts, begin, {leader: leader.said("import", said)})
    print_phase("the import", hosts, began, {leader: leader.said("import", "made in")})


def print_training(hosts: list[Host]) -> None:
    submitter, started = hosts[0], {}
    begin = submitter.said("train", "began")
    named = {f"m{position}": host for position, host in enumerate(hosts)}
    planned = events(submitter.folder, "service_started")[0]["time"]
    begin = print_phase("planning", hosts, begin, {submitter: planned})
    for event in events(submitter.folder):
        kind, ended = event["event"], {submitter: event["time"]}
        if kind == "node_started":
            started[named[event["machine"]]] = event["time"]
        elif kind in ("epoch_saved", "stalled", "recomputed"):
            if started:
                print_phase("fetching and loading", hosts, begin, started)
                begin, started = max(started.values()), {}
            begin = print_phase(f"until {kind} {event.get('epoch', '')}", hosts, begin, ended)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("records", type=Path, nargs="+", help="in the order of their positions")
    hosts = [Host(it) for it in parser.parse_args().records]
    columns = ["Stratum", "other", "disk", "stolen", "idle", "GB sent", "GB written"]
    columns += ["the fullest disk, GB", "the fullest memory, GB", "the last one's shares"]
    heading("phase", "seconds", "half, 90%, last", *columns)
    print_import(hosts)
    if events(hosts[0].folder):
        print_training(hosts)


if __name__ == "__main__":
    main()
