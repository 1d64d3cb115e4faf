"""Scored pairs, and the lines in which the command writes them."""

from pathlib import Path
from typing import NamedTuple

# How a tab within an id is written in a file of questions or answers.
TAB = "\N{SYMBOL FOR HORIZONTAL TABULATION}"


class Link(NamedTuple):
    """A pair that a model proposes, by the user's ids."""

    source: str
    target: str
    type: str | None
    score: float


def read_links(path: Path) -> list[Link]:
    """Each line has two ids, a type if pairs have any, and a score."""
    lines = path.read_text("utf-8").split("\n")[:-1]
    rows = ([it.replace(TAB, "\t") for it in line.split("\t")] for line in lines)
    return [Link(a, b, next(iter(kind), None), float(score)) for a, b, *kind, score in rows]
