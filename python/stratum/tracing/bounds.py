"""The least and the most that a recorded value can hold, as far as its last few steps tell."""

import functools
import math
from collections.abc import Iterable

from stratum.tracing.operations import Value

Bounds = tuple[float, float]

ANY: Bounds = (-math.inf, math.inf)
_OF_FUNCTIONS = {"sigmoid": (0, 1), "tanh": (-1, 1), "erf": (-1, 1), "exp": (0, math.inf)}
_MOST_STEPS = 24


def bounds(values: Iterable[Value], label: Bounds = ANY) -> Bounds:
    """For all of `values` together, if a loss's `label` lies within those bounds."""

    @functools.cache
    def of(value: Value, steps: int) -> Bounds:
        kind, argument = value.kind, value.argument
        if kind in ("constant", "constants"):
            numbers = argument if kind == "constants" else [argument]
            return min(numbers), max(numbers)
        if kind in ("less", "equal", "given"):
            return (0, 1) if kind != "given" else label if argument == "label" else ANY
        if kind in ("kind", "pair_ends", "pair_type"):
            return 0, math.inf
        if not steps or not value.inputs:
            return ANY
        first, *others = inputs = [of(it, steps - 1) for it in value.inputs]
        if kind in ("slice", "concat", "spread", "detach", "group_max"):
            return _hull(inputs)
        if kind == "select":
            return _hull(chosen(value, steps - 1))
        if kind == "map" and isinstance(argument, str):
            return _OF_FUNCTIONS.get(argument, ANY)
        if kind == "map" and "shift" in argument:
            return first[0] + argument["shift"], first[1] + argument["shift"]
        if kind == "combine":
            terms = [_product(it, (f, f)) for it, f in zip(inputs, argument, strict=True)]
            return sum(it[0] for it in terms), sum(it[1] for it in terms)
        if kind == "group_sum":
            count = value.inputs[0].width // value.width
            return _product(first, (count, count))
        if kind == "gate" and not argument:
            return max(first[0], 0), max(first[1], 0)
        return _product(first, others[0]) if kind == "multiply" else ANY

    def chosen(value: Value, steps: int) -> Iterable[Bounds]:
        """Each side of a `where`, narrowed by its condition if that is a clamp's."""
        *sides, bits = value.inputs
        test = bits.inputs[0]
        for side, is_true in zip(sides, (True, False), strict=True):
            least, most = of(side, steps)
            if test.kind == "less":
                lower, upper = test.inputs if is_true else test.inputs[::-1]
                most = min(most, of(upper, steps)[1]) if side is lower else most
                least = max(least, of(lower, steps)[0]) if side is upper else least
            yield least, most

    return _hull(of(it, _MOST_STEPS) for it in values)


def _hull(each: Iterable[Bounds]) -> Bounds:
    least, most = zip(*each, strict=True)
    return min(least), max(most)


def _product(a: Bounds, b: Bounds) -> Bounds:
    corners = [x * y if x and y else 0 for x in a for y in b]
    return min(corners), max(corners)
