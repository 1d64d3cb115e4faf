"""Orders a recording for the engine, and cuts it into layers, between which stages may be cut.

A layer is one round of sums over neighbours. It ends where the fewest columns would have to be
handed on. All uses of a parameter fall in one layer, since only one stage holds it.
"""

import functools
import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from stratum.tracing.operations import EXCHANGES, Value


def needed(roots: Iterable[Value]) -> list[Value]:
    """The values that `roots` depend on, as they were recorded."""
    found, waiting = set(), list(roots)
    while waiting:
        if (value := waiting.pop()) not in found:
            found.add(value)
            waiting += value.inputs
    return sorted(found, key=lambda value: value.first_column)


def from_data_alone(values: Iterable[Value]) -> set[Value]:
    """Those that a vertex's own data gives, with no weights. Inputs must come before their uses."""
    found: set[Value] = set()
    for value in values:
        is_cheap = value.kind not in (*EXCHANGES, "mean") and not value.parameters
        if is_cheap and found.issuperset(value.inputs):
            found.add(value)
    return found


def written(value: Value, inputs: list[int], push: Callable[[Any, list[int], int], int]) -> int:
    """Gives `push` the engine's operations for a value, and returns the last one's number."""
    if value.kind == "parameter":
        return push(
            {"bias": value.argument}, [push({"constant": 0.0}, [], value.width)], value.width
        )
    op = {"edge": value.op()} if value.kind == "table" else value.op()
    return push(op, inputs, value.width)


def _joined(formulas: Sequence[Value]) -> dict[str, Any]:
    """One formula whose message is those of several, side by side. What they share is done once."""
    nodes: list[dict[str, Any]] = []
    results = []
    for formula in formulas:
        numbers: list[int] = []
        for node in formula.argument["nodes"]:
            node = node | {"inputs": [numbers[it] for it in node["inputs"]]}
            nodes += [node] * (node not in nodes)
            numbers.append(nodes.index(node))
        results.append(numbers[-1])
    nodes.append({"op": "concat", "inputs": results, "width": sum(it.width for it in formulas)})
    return {"messages": formulas[0].argument | {"nodes": nodes}}


def placed(node: dict[str, Any], layer: int, params: Mapping[str, int]) -> dict[str, Any]:
    """A node in its layer, with its tensors by number."""
    match op := node["op"]:
        case {"bias": name} | {"gain": name} | {"embedding": name}:
            op = dict.fromkeys(op, params[name])
        case {"edge": {"table": name}}:
            op = {"edge": {"table": params[name]}}
        case {"edge": {"transformed": product}}:
            op = {"edge": {"transformed": product | {"weight": params[product["weight"]]}}}
        case {"mat_mul": product}:
            op = {"mat_mul": product | {"weight": params[product["weight"]]}}
            node = node | ({"part": op["mat_mul"].pop("part")} if "part" in product else {})
        case {"messages": {"edges": edges, "greatest": greatest, "nodes": inner}}:
            inner = [placed(it, layer, params) for it in inner]
            op = {"messages": {"edges": edges, "greatest": greatest, "nodes": inner}}
    return node | {"op": op, "layer": layer}


class Line:
    """Operations in the order in which they run. The output comes last, or a copy of it."""

    def __init__(
        self, output: Value, means: Mapping[Value, Sequence[str]], head_input: Value | None
    ) -> None:
        """`means` are also computed, for the running buffers that are named.

        So is `head_input`: see `embeddings.py`.
        """
        self.head_input = head_input
        self.position: dict[Value, int] = {}
        # What is the same for all vertices waits for its first use.
        for value in needed([output, *means, *filter(None, [head_input])]):
            is_own = value.by_vertex and value.kind != "embedding"
            if is_own or value.kind == "mean" or value is output:
                self._place(value)
        self.values, self.output = list(self.position), output
        self.spans: dict[str, tuple[int, int]] = {}
        for at, value in enumerate(self.values):
            for name in [*value.parameters, *means.get(value, [])]:
                self.spans[name] = self.spans.get(name, (at, at))[0], at
        self.from_data_alone = from_data_alone(self.values)
        self.rounds = self._rounds()
        self.handed_on = self._handed_on()

    def _place(self, value: Value) -> None:
        for earlier in value.inputs:
            if earlier not in self.position:
                self._place(earlier)
        self.position.setdefault(value, len(self.position))

    def _rounds(self) -> list[tuple[int, int]]:
        """The first and last exchange of each round. A round sums what the one before made."""
        rounds: list[tuple[int, int]] = []
        depth: dict[Value, int] = {}
        for at, value in enumerate(self.values):
            depth[value] = max((depth[it] for it in value.inputs), default=0)
            is_degree = value.kind == "aggregate" and value.width == 1 and not value.by_batch
            if value.kind in EXCHANGES and not is_degree:
                # Attention's sums of weights belong with the maximum that they are shifted by.
                read = value.inputs[: 2 if value.kind == "attend" else 1]
                if max(depth[it] for it in read) == len(rounds):
                    rounds.append((at, at))
                rounds[-1], depth[value] = (rounds[-1][0], at), len(rounds)
        return rounds

    def _handed_on(self) -> list[float]:
        """For a cut before each position, the columns that cross it. A split parameter bars it."""
        change, barred = np.zeros((2, len(self.values) + 2))
        last_use = {it: at for at, value in enumerate(self.values) for it in value.inputs}
        for value, end in (last_use | {self.output: len(self.values)}).items():
            if value not in self.from_data_alone:
                change[[self.position[value] + 1, end + 1]] += value.width, -value.width
        for first, last in self.spans.values():
            barred[first + 1] += 1
            barred[last + 1] -= 1
        return list(np.where(barred.cumsum(), np.inf, change.cumsum())[:-1])

    def best_cut(self, places: Iterable[int]) -> int | None:
        """The cheapest place, outside a message-passing module if it can be, and then the earliest.

        An early cut leaves a normalisation in the layer of the product that it feeds, where the
        engine saves one matrix for both.
        """
        allowed = (at for at in places if self.handed_on[at] < np.inf)
        return min(allowed, key=lambda at: (self.handed_on[at], self._is_inside(at)), default=None)

    def _is_inside(self, at: int) -> bool:
        return at < len(self.values) and "" != self.values[at].module == self.values[at - 1].module

    def cuts(self) -> list[int]:
        """Where each layer but the first begins. The first and the last follow no edges."""
        end, rounds = len(self.values), self.rounds
        products = [at for at, value in enumerate(self.values) if value.kind == "mat_mul"]
        own = [at for at in products if not self.values[at].module] or [end, 0]
        if not rounds:
            return [self.best_cut(range(own[0] + 1, own[-1] + 1)) or end]
        encoders = [at for at in own if 0 < at < rounds[0][0]]
        between = [range(a[1] + 1, b[0] + 1) for a, b in itertools.pairwise(rounds)]
        encoder = encoders and self.best_cut(range(encoders[-1] + 1, rounds[0][0] + 1))
        head = self.best_cut(range(rounds[-1][1] + 1, own[-1] + 1))
        first = encoder or self.best_cut(range(1, min(rounds[0][0], 1) + 1))
        return [at for at in (first, *map(self.best_cut, between), head or end) if at]

    def matching_cut(self, other: "Line", cut: int, earliest: int) -> int | None:
        """A cut that has the same parameters on each side as `other` has at `cut`."""
        before = {name: last < cut for name, (_, last) in other.spans.items() if name in self.spans}
        first = max([earliest, *(self.spans[it][1] + 1 for it in before if before[it])])
        last = min([len(self.values), *(self.spans[it][0] for it in before if not before[it])])
        wanted = sum(start < cut for start, _ in other.rounds)
        places = [at for at in range(first, last + 1) if self.handed_on[at] < np.inf]
        miss = {at: abs(sum(start < at for start, _ in self.rounds) - wanted) for at in places}
        least = min(miss.values(), default=0)
        return self.best_cut(at for at in places if miss[at] == least)

    def names(self, cuts: Sequence[int]) -> list[str]:
        """Each layer's name: that of its message-passing module."""
        names, seen = [], Counter[str]()
        for start, end in itertools.pairwise([0, *cuts, len(self.values) + 1]):
            modules = [self.values[at].module for at, _ in self.rounds if start <= at < end]
            name = (modules[0] or "propagate") if modules else "head" if start else "encoder"
            seen[name] += 1
            names.append(name if seen[name] == 1 else f"{name}#{seen[name]}")
        return names

    def embedding(self) -> Value:
        """What the last matrix of weights is applied to."""
        inputs = [value.inputs[0] for value in self.values if value.kind == "mat_mul"]
        is_hidden = inputs and inputs[-1] not in self.from_data_alone
        return self.head_input or (inputs[-1] if is_hidden else self.output)

    def _sibling_sums(self, cuts: Sequence[int]) -> list[list[Value]]:
        """Sums of messages that read the same rows along the same edges, and so can be made as one.

        A softmax's numerator and denominator are such. Their gradients nearly cancel, and must do
        so edge by edge, before they are summed.
        """
        groups: dict[Any, list[Value]] = {}
        for at, value in enumerate(self.values):
            if value.kind == "messages" and not any(
                map(value.argument.get, ("greatest", "stands_alone"))
            ):
                alike = np.searchsorted(cuts, at, "right"), value.inputs, value.learned
                groups.setdefault((*alike, repr(value.argument["edges"])), []).append(value)
        return [group for group in groups.values() if len(group) > 1]

    def nodes(
        self, cuts: Sequence[int], params: Mapping[str, int]
    ) -> tuple[list[Any], dict[Value, int]]:
        """The engine's nodes, and each value's number among them."""
        nodes: list[dict[str, Any]] = []
        numbers: dict[Value, int] = {}

        def push(at: int, op: Any, inputs: list[int], width: int) -> int:
            layer = int(np.searchsorted(cuts, at, "right"))
            nodes.append(placed({"op": op, "inputs": inputs, "width": width}, layer, params))
            return len(nodes) - 1

        siblings = {group[0]: group for group in self._sibling_sums(cuts)}
        for at, value in enumerate(self.values):
            inputs, group = [numbers[it] for it in value.inputs], siblings.get(value, [])
            if group:
                *starts, width = itertools.accumulate((it.width for it in group), initial=0)
                whole = push(at, _joined(group), inputs, width)
                for it, start in zip(group, starts, strict=True):
                    numbers[it] = push(at, {"slice": start}, [whole], it.width)
            elif value not in numbers:
                numbers[value] = written(value, inputs, functools.partial(push, at))
        if len(self.values) in cuts or self.output is not self.values[-1]:
            push(len(self.values), {"combine": [1.0]}, [numbers[self.output]], self.output.width)
        return nodes, numbers
