"""Writes the made-up tables of docs/study.md into this folder: two weeks of a protein network.

Proteins interact within their complex. In week 2 a few have gone, and more have come.
"""

import csv
import random
from pathlib import Path

COMPLEXES, PARTNERS = 30, 6


def write(path: str, header: list[str], rows: list[tuple]) -> None:
    Path(path).parent.mkdir(exist_ok=True)
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])


draw = random.Random(0)
proteins = {it: (f"P{it}", draw.gauss(0, 1), draw.gauss(0, 1)) for it in range(930)}
drawn = (
    (a, b) for a in proteins for b in draw.sample(range(a % COMPLEXES, 930, COMPLEXES), PARTNERS)
)
pairs = sorted({(min(it), max(it)) for it in drawn if it[0] != it[1]})
for week, known in [("week1", range(900)), ("week2", range(10, 930))]:
    listed = [proteins[it] for it in draw.sample(known, len(known))]
    write(f"{week}/proteins.csv", ["id", "mass", "charge"], listed)
    linked = [(f"P{a}", f"P{b}") for a, b in pairs if a in known and b in known]
    write(f"{week}/interactions.csv", ["source", "target"], linked)
