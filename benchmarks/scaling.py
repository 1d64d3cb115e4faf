"""Writes the figure and the table of docs/scaling.md, and the README's times. It needs matplotlib.

    python benchmarks/scaling.py                                   # from scaling.json
    python benchmarks/scaling.py RECORDS/*-new.json.gz MORE/*-new.json.gz

Given records of on_machines.py, it first replaces all of scaling.json with those runs, so that the
page never mixes builds. Name every run of the build, on every number of machines.
"""

import argparse
import gzip
import json
import re
import sys
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean

import matplotlib.pyplot as plt
from matplotlib.ticker import LogLocator

from bare_link import mean_rate
from runs import link_bytes

ROOT = Path(__file__).parents[1]
RESULTS = ROOT / "benchmarks/scaling.json"
COLUMNS = (
    "machines",
    "precision",
    "runs",
    "seconds an epoch (range)",
    "predicted",
    "efficiency",
    "GB an epoch",
    "bare TCP, MB/s",
)


@dataclass
class Run:
    machines: int
    precision: str
    #: Of each epoch after the first.
    seconds: list[float]
    predicted_seconds: float
    bytes_between_machines: int
    #: A machine's bytes a second when all send to all, before the run and after it.
    bare_rates: list[int]
    second_epoch_sha256: str

    @classmethod
    def read(cls, path: Path) -> "Run":
        record = json.loads(gzip.decompress(path.read_bytes()))
        saves = [it for it in record["events"] if it["event"] == "epoch_saved"]
        if len(saves) < 2:
            sys.exit(f"{path} has no epoch after the first")
        return cls(
            machines=record["job"]["cluster"]["machines"],
            precision=record["job"]["training"].get("precision", "float32"),
            seconds=[round(later["time"] - it["time"], 2) for it, later in pairwise(saves)],
            predicted_seconds=round(record["prediction"]["epoch_seconds"], 2),
            bytes_between_machines=sum(link_bytes(record["nodes"]).values()),
            bare_rates=[round(mean_rate(test)) for test in record["bare"]],
            second_epoch_sha256=saves[1]["weights_sha256"],
        )


#: One precision's runs, by their machines in rising order.
Curve = dict[int, list[Run]]


def curves(runs: list[Run]) -> dict[str, Curve]:
    found: dict[str, Curve] = defaultdict(dict)
    for run in sorted(runs, key=lambda it: (it.precision, it.machines)):
        found[run.precision].setdefault(run.machines, []).append(run)
    return found


def epoch_seconds(runs: list[Run]) -> float:
    return mean(mean(run.seconds) for run in runs)


def perfect_seconds(curve: Curve, machines: int) -> float:
    return epoch_seconds(curve[min(curve)]) * min(curve) / machines


def span(values: Iterable[float]) -> str:
    rounded = sorted({round(it) for it in values})
    return f"{rounded[0]} to {rounded[-1]}" if len(rounded) > 1 else str(rounded[0])


def time_and_range(runs: list[Run]) -> str:
    return f"{epoch_seconds(runs):.0f} ({span(it for run in runs for it in run.seconds)})"


def table(found: dict[str, Curve]) -> str:
    rows = [COLUMNS]
    for precision, curve in found.items():
        for machines, runs in curve.items():
            efficiency = perfect_seconds(curve, machines) / epoch_seconds(runs)
            rows.append(
                (
                    str(machines),
                    precision,
                    str(len(runs)),
                    time_and_range(runs),
                    span(run.predicted_seconds for run in runs),
                    f"{efficiency:.0%}" if len(curve) > 1 else "",
                    f"{mean(run.bytes_between_machines for run in runs) / 1e9:.0f}",
                    span(rate / 1e6 for run in runs for rate in run.bare_rates),
                )
            )
    head, *body = (f"| {' | '.join(row)} |\n" for row in rows)
    return "".join([head, "|---" * len(COLUMNS) + "|\n", *body])


def draw(found: dict[str, Curve]) -> None:
    figure, axes = plt.subplots(figsize=(7, 3.8), layout="constrained")
    for precision, curve in found.items():
        counts, times = list(curve), [epoch_seconds(runs) for runs in curve.values()]
        (line,) = axes.plot(counts, times, "o-", label=precision)
        colour = line.get_color()
        epochs = [(n, it) for n, runs in curve.items() for run in runs for it in run.seconds]
        axes.scatter(*zip(*epochs, strict=True), marker="_", color=colour, alpha=0.6)
        if len(curve) > 1:
            perfect = [perfect_seconds(curve, n) for n in counts]
            axes.plot(counts, perfect, ":", color=colour, label=f"{precision}, perfect scaling")
    counts = sorted({n for curve in found.values() for n in curve})
    axes.set(xlabel="machines", ylabel="seconds an epoch", xscale="log", yscale="log")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 3, 5, 7)))
    axes.yaxis.set_major_formatter("{x:g}")
    axes.set_xticks(counts, map(str, counts))
    axes.minorticks_off()
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    figure.savefig(ROOT / "docs/scaling.png", dpi=110)


def rewritten(page: Path, pattern: str, replacement: str) -> str:
    text, count = re.subn(pattern, replacement, page.read_text(), flags=re.MULTILINE)
    if count == 0:
        sys.exit(f"{page} has nothing like {pattern}")
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("records", type=Path, nargs="*", help="files of on_machines.py")
    if records := parser.parse_args().records:
        runs = [Run.read(path) for path in records]
        if len({(it.precision, it.second_epoch_sha256) for it in runs}) > len(curves(runs)):
            sys.exit("runs of one precision have different weights; are they of one job?")
        lines = [json.dumps(asdict(run)) for run in runs]
        RESULTS.write_text("[\n " + ",\n ".join(lines) + "\n]\n")
    found = curves([Run(**it) for it in json.loads(RESULTS.read_text())])
    draw(found)

    page, readme = ROOT / "docs/scaling.md", ROOT / "README.md"
    page.write_text(rewritten(page, r"^\| machines \| precision \|.*\n(\|.*\n)*", table(found)))
    rows = "".join(
        f"| {machines} shared virtual machines of 4 cores | {time_and_range(runs)} "
        f"| [`benchmarks/on_machines.py`](docs/scaling.md), mean of its runs |\n"
        for machines, runs in found["float32"].items()
    )
    readme.write_text(rewritten(readme, r"^(\| \d+ .*machines.*\n)+", rows))
    print(table(found))


if __name__ == "__main__":
    main()
