"""Draws journal/speed.png from the first table of journal/speed.md. It needs matplotlib."""

import re
from pathlib import Path

import matplotlib.pyplot as plt

ROOT = Path(__file__).parents[1]
ROW = re.compile(r"\| (.*? (\d+) x \d+) \| [^|]+ \| ([\d.]+) s \| (?:([\d.]+) s|does not fit) \|")


def main() -> None:
    rows = ROW.findall((ROOT / "journal/speed.md").read_text())
    figure, axes = plt.subplots(figsize=(7.5, 3), layout="constrained")
    for place, (_, layers, ours, theirs) in enumerate(rows):
        for shift, seconds, colour in [(-0.2, ours, "#1f6feb"), (0.2, theirs, "#9aa4af")]:
            each = float(seconds or 0) / int(layers)
            bar = axes.barh(place + shift, each, 0.38, color=colour)
            axes.bar_label(bar, [f"{each:.2f}" if seconds else "does not fit"], padding=3)
    axes.set_yticks(range(len(rows)), [row[0] for row in rows])
    axes.invert_yaxis()
    axes.set_xlabel("seconds a layer, on the same 32 cores (less is better)")
    axes.legend(["Stratum: 2 GB a node, saving", "PyG: no cap, not saving"], frameon=False)
    axes.spines[["top", "right"]].set_visible(False)
    axes.margins(x=0.12)
    figure.savefig(ROOT / "journal/speed.png", dpi=130)


if __name__ == "__main__":
    main()
