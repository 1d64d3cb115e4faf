"""One graph as tables, week after week. All that is known of a vertex follows from its number."""

import random
from collections.abc import Iterable

from table_files import saved

CLASSES = ("nucleus", "membrane", "Golgi", "cytosol")
RELATIONS = ("binds", "inhibits", "activates", "cleaves")
SPLITS = ("train", "train", "train", "val", "test")


def shuffled(rows: list[dict], seed: int) -> dict[str, list]:
    random.Random(seed).shuffle(rows)
    return {name: [row[name] for row in rows] for name in rows[0]}


def vertices(numbers: Iterable[int], seed: int = 0, classes=CLASSES[:3], **more) -> dict:
    """`more` gives other columns as functions of the number, or leaves one out with None."""
    columns = {
        "id": lambda it: f"P{it}",
        "label": lambda it: classes[it % len(classes)],
        "split": lambda it: SPLITS[it % 5],
        "mass": lambda it: it % 3 + it % 7 / 8,
    } | more
    return shuffled([{name: of(it) for name, of in columns.items() if of} for it in numbers], seed)


def edges(numbers: Iterable[int], seed: int = 0, relations=RELATIONS[:3]) -> dict:
    there = {*numbers}
    rows = [
        {"source": f"P{it}", "target": f"P{it + 3 * step}", "type": relation}
        for it in sorted(there)
        for step, relation in enumerate(relations, 1)
        if it + 3 * step in there
    ]
    return shuffled(rows, seed)


def with_labels(lab, numbers, seed=0, relations=RELATIONS[:3], **columns) -> list:
    """The arguments of `stratum import`, but for the dataset."""
    tables = vertices(numbers, seed, **columns), edges(numbers, seed, relations)
    return [saved(lab, tables[0]), "--edges", saved(lab, tables[1]), "--type-column=type"]


def with_pairs(lab, numbers, seed=0, relations=RELATIONS[:3], split="--fold=1/5") -> list:
    table = saved(lab, edges(numbers, seed, relations))
    return ["--edges", table, "--pairs", table, "--type-column=type", split]


def with_kinds(lab, drugs, proteins, seed=0, order=("drug", "protein")) -> list:
    numbers = {"drug": drugs, "protein": proteins}
    plain = {"label": None, "split": None, "mass": None}
    kinds = [f"{it}={saved(lab, vertices(numbers[it], seed, **plain))}" for it in order]
    rows = [
        {"source": f"P{a}", "target": f"P{b}"} for a in drugs for b in proteins if a * b % 7 == 1
    ]
    table = f"drug:targets:protein={saved(lab, shuffled(rows, seed))}"
    return [*kinds, "--edges", table, "--pairs", table, "--fold=1/5"]


def imported(lab, arguments: list, *options):
    lab.stratum("import", *arguments, dataset := lab.fresh("dataset"), *options)
    return dataset
