"""Gives a softmax's denominator the inputs of its numerator, so that `layers.py` makes them one.

Each score is then computed once for both, in one exchange.
"""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

from stratum.tracing.edge_formulas import Node, leading_to
from stratum.tracing.operations import Operations, Value

_ENDS = ("source", "target")


@dataclass(frozen=True)
class Sum:
    """A sum of messages. A node that reads an end has that end and the value for its `op`."""

    old: Value
    nodes: list[Node]
    # What it is to be given at either end.
    given: tuple[tuple[str, Value], ...] = ()
    # What each vertex multiplies it by afterwards.
    factor: Value | None = None

    @classmethod
    def of(cls, old: Value) -> "Sum | None":
        """There is none unless it reads its inputs' parts whole."""
        parts: dict[tuple[object, object, int], Value] = {}
        for end, whole in zip(_ENDS, old.inputs, strict=False):
            for each in ([whole], whole.inputs if whole.kind == "concat" else []):
                starts = itertools.accumulate((it.width for it in each), initial=0)
                parts |= {(end, at, it.width): it for at, it in zip(starts, each, strict=False)}
        nodes = []
        for node in old.argument["nodes"]:
            match node["op"]:
                case {"edge": {**read}} if "table" not in read:
                    ((side, start),) = read.items()
                    if (side, start, node["width"]) not in parts:
                        return None
                    node = node | {"op": (side, parts[side, start, node["width"]])}
            nodes.append(node)
        return cls(old, nodes)._divided_afterwards()

    def _divided_afterwards(self) -> "Sum":
        """`x * (share * weight)` without the `share`, if that is the target's `1 / (sum + ε)`."""
        *nodes, last = self.nodes
        if last["op"] != "multiply" or (inner := nodes[last["inputs"][1]])["op"] != "multiply":
            return self
        for share, weight in (inner["inputs"], inner["inputs"][::-1]):
            match nodes[share]["op"]:
                case "target", Value("map", "reciprocal", [Value("map", {"shift": _})]) as factor:
                    if nodes[weight]["width"] == inner["width"]:
                        nodes.append(last | {"inputs": [last["inputs"][0], weight]})
                        return replace(self, nodes=leading_to(nodes, len(nodes) - 1), factor=factor)
        return self

    @property
    def reads(self) -> tuple[tuple[str, Value], ...]:
        return tuple(dict.fromkeys(it["op"] for it in self.nodes if isinstance(it["op"], tuple)))

    def record(self, ops: Operations, made: Mapping[Value, Value]) -> Value:
        starts, inputs = {}, []
        for end in _ENDS:
            parts, width = [it for at, it in self.given if at == end], 0
            for it in parts:
                starts[end, it], width = {"edge": {end: width}}, width + it.width
            new = [made[it] for it in parts]
            inputs += [ops.record("concat", None, new, width)] if len(new) > 1 else new
        nodes = [
            it | {"op": starts[it["op"]]} if isinstance(it["op"], tuple) else it
            for it in self.nodes
        ]
        total = ops.record("messages", self.old.argument | {"nodes": nodes}, inputs, self.old.width)
        return ops.record("multiply", None, [total, made[self.factor]]) if self.factor else total


def pairs(values: Sequence[Value]) -> dict[Value, Sum]:
    """Each sum of exponentials, and the next sum along its edges that reads all that it does."""
    found: dict[Value, Sum] = {}
    waiting: dict[tuple[str, str], Sum] = {}
    for value in values:
        if value.kind != "messages" or value.argument["greatest"] or not (new := Sum.of(value)):
            continue
        key = value.module, repr(value.argument["edges"])
        if new.nodes[-1]["op"] == {"map": "exp"}:
            waiting[key] = new
        elif (first := waiting.pop(key, None)) and _can_join(first, new):
            found |= {it.old: replace(it, given=new.reads) for it in (first, new)}
    return found


def _can_join(first: Sum, second: Sum) -> bool:
    return (
        first.old.inputs != second.old.inputs
        and (first.old.learned, first.old.call) == (second.old.learned, second.old.call)
        and {*first.reads} <= {*second.reads}
        and any(end == "source" for end, _ in second.reads)
        and first.old not in _since(first.old, [it for _, it in second.reads])
    )


def _since(first: Value, roots: list[Value]) -> list[Value]:
    """What `roots` depend on from the `first` on, as it was recorded."""
    found = set()
    while roots:
        if (value := roots.pop()) not in found and value.first_column >= first.first_column:
            found.add(value)
            roots += value.inputs
    return sorted(found, key=lambda it: it.first_column)


def in_order(values: Sequence[Value], sums: Mapping[Value, Sum]) -> Iterator[Value]:
    """`values`, with what each of the `sums` is given before it."""
    each = (
        _since(it, [x for _, x in sums[it].given]) + [it] if it in sums else [it] for it in values
    )
    return iter(dict.fromkeys(itertools.chain.from_iterable(each)))
