"""Draws the figure of docs/scaling.md and prints its tables. It needs matplotlib.

    .venv/bin/python benchmarks/scaling.py

scaling.json holds figures from separate machines, by precision and by the machines offered.
"""

import json
from pathlib import Path

import matplotlib.pyplot as plt

RESULTS = Path(__file__).with_suffix(".json")
FIGURE = Path(__file__).parents[1] / "docs/scaling.png"


def draw(axes, title: str, points: dict[int, dict]) -> None:
    machines = list(points)
    first = points[machines[0]]["epoch_seconds"]
    ideal = [first * machines[0] / count for count in machines]
    measured, predicted = (
        [point[key] for point in points.values()] for key in ("epoch_seconds", "predicted_seconds")
    )
    axes.plot(machines, measured, "o-", color="#2f6fde", label="measured")
    axes.plot(machines, predicted, "s--", color="#e08a1e", fillstyle="none", label="predicted")
    axes.plot(machines, ideal, ":", color="grey", label="perfect scaling")
    axes.set(title=title, xlabel="machines", xscale="log", ylim=0)
    axes.set_xticks(machines, machines)
    axes.minorticks_off()
    axes.spines[["top", "right"]].set_visible(False)


def print_table(points: dict[int, dict]) -> None:
    print("| machines | grid | epoch | predicted | error | efficiency | GB a link | cut allows |")
    print("|---" * 8 + "|")
    fewest, first = next(iter(points.items()))
    for machines, point in points.items():
        seconds, predicted = point["epoch_seconds"], point["predicted_seconds"]
        work = fewest / machines
        allowed = work * first["busiest_link_bytes"] / point["busiest_link_bytes"]
        print(
            f"| {machines} | {point['grid']} | {seconds:.1f} s | {predicted:.1f} s "
            f"| {predicted / seconds - 1:+.0%} | {work * first['epoch_seconds'] / seconds:.0%} "
            f"| {point['busiest_link_bytes'] / 1e9:.1f} | {allowed:.0%} |"
        )


def main() -> None:
    curves = json.loads(RESULTS.read_text())
    figure, panels = plt.subplots(1, len(curves), figsize=(9, 3.6), layout="constrained")
    for curve, axes in zip(curves, panels, strict=True):
        points = {int(machines): point for machines, point in curve["points"].items()}
        draw(axes, curve["title"], points)
        print(f"\n{curve['title']}\n")
        print_table(points)
    panels[0].set_ylabel("seconds an epoch")
    panels[0].legend(frameon=False)
    figure.savefig(FIGURE, dpi=110)


if __name__ == "__main__":
    main()
