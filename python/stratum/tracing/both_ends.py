"""Rows of edges that are any function of both ends, for when no cheaper form holds them.

`messages.py` keeps a row as a sum of products while it can, since those are computed once a vertex.
A step that leaves that form raises `NeedsBothEnds`, and is taken again on the row as it is here:
one formula for each edge, which reads the target's part through `target`.
"""

import functools
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from stratum.tracing import edge_formulas
from stratum.tracing.edge_formulas import NeedsBothEnds
from stratum.tracing.editions import Edition
from stratum.tracing.layers import needed
from stratum.tracing.messages import (
    DROPS_TWO_LOOPS,
    Content,
    EdgeSet,
    Messages,
    Score,
    Sum,
    Term,
    argument_of,
)
from stratum.tracing.operations import Columns, Value

Part = tuple[EdgeSet, Content, int]


def _tosses(edition: int) -> tuple[int, float]:
    """How many tosses of a coin make an edge's random number, and what keeps that above 0."""
    return (23, 2.0**-24) if edition >= Edition.NEWEST else (16, 0.0)


def greatest_draw(edition: int) -> float:
    tosses, least = _tosses(edition)
    return 1 - 2.0**-tosses + least


class BothEnds:
    """Does what `Messages` cannot."""

    def __init__(self, messages: Messages) -> None:
        self.messages, self.ops = messages, messages.ops

    def _at_target(self, x: Columns, edges: EdgeSet) -> Columns:
        if edges.are_loops or not self.ops.by_vertex(x) or self.ops.by_edge(x):
            return x
        return self.ops.each(lambda it: self.ops.record("target", None, [it]), x)

    def _score(self, score: Score, edges: EdgeSet) -> Columns:
        score = score.exact[1] if score.exact and not edges.are_loops else score
        ends, shifts = ((it[0], self._at_target(it[1], edges)) for it in (score.ends, score.shifts))
        return self.messages.value_of(Score(ends, score.slope, shifts))

    def _term(self, term: Term, edges: EdgeSet) -> Columns:
        factors = [
            self._at_target(term.ends[1], edges),
            self.messages.mask(term, 1, edges.are_loops),
        ]
        factors += [self.messages.of_edge("weight")] if term.weighted else []
        factors += [self.ops.map("exp", self._score(term.score, edges))] if term.score else []
        return functools.reduce(self.ops.multiply, [*factors, term.ends[0]])

    def _row(self, content: Content, edges: EdgeSet) -> Columns:
        if isinstance(content, Score):
            return self._score(content, edges)
        terms = self.messages.exact_terms(content, edges)
        return functools.reduce(self.ops.add, (self._term(it, edges) for it in terms))

    def flattened(self, content: Content, edges: EdgeSet) -> Content:
        """The same numbers, in the form that any function can be applied to."""
        is_numbers = isinstance(content, Sum | Score)
        return self.messages.gathered(self._row(content, edges)) if is_numbers else content

    def dropout(self, content: Content, edges: EdgeSet, chance: float, key: int) -> Sum:
        (term,) = self.messages.gathered(row := self._row(content, edges)).terms
        term = replace(term, dropout=(chance, key), heads=np.arange(row.size).reshape(row.shape))
        return self.messages.gathered(self._term(term, edges))

    def uniform(self, shape: Sequence[int], edges: EdgeSet, key: int) -> Sum:
        """Random numbers below 1. As with dropout, repeated edges get the same."""
        ops, (count, least) = self.ops, _tosses(self.ops.edition)
        ones = self.messages.gathered(np.broadcast_to(ops.constant(1), (*shape, count)))
        tosses = self._row(self.dropout(ones, edges, 0.5, key), edges)
        bits = ops.where(tosses, ops.constant(0.5 / 2 ** np.arange(count)), ops.constant(0))
        total = ops.reduce("sum", bits, len(shape))[..., 0]
        return self.messages.gathered(ops.map({"shift": least}, total) if least else total)

    def tamed(self, content: Content, edges: EdgeSet, if_mapped: bool = False) -> Content:
        """With 1 on the edges that are left out, where a gradient of 0 may meet an infinity.

        With `if_mapped`, only if a function such as `log` has gone into it.
        """
        ops, is_numbers = self.ops, isinstance(content, Sum | Score)
        if edges.kept is None or not is_numbers or ops.edition < Edition.NEWEST:
            return content
        row = self._row(content, edges)
        maps = (it.kind in ("map", "power") for it in needed(ops.owners(row)))
        if not ops.by_vertex(row) or not (any(maps) if if_mapped else ops.by_edge(row)):
            return content
        return self.messages.gathered(self._unless_left_out(row, edges, 1))

    def chosen(self, edges: EdgeSet, mask: Content) -> EdgeSet:
        """Those of `edges` on which a computed `mask` is true."""
        kept = self._row(mask, edges)
        kept = kept if edges.kept is None else self.ops.multiply(kept, np.array(edges.kept))
        return edges._replace(kept=int(kept.flat[0]))

    def scatter_sum(self, parts: Sequence[Part]) -> Columns:
        if all(edges.kept is None for edges, _, _ in parts):
            try:
                return self.messages.scatter_sum(parts)
            except NeedsBothEnds as refusal:
                # A loop that was added would be dropped together with the graph's own.
                if refusal.args == (DROPS_TWO_LOOPS,) and any(
                    it.loops == "keep" for it, _, _ in parts
                ):
                    raise
        if len(parts) > 1:
            return functools.reduce(self.ops.add, (self.scatter_sum([it]) for it in parts))
        ((edges, content, end),) = parts
        row = self._unless_left_out(self._row(content, edges), edges, 0)
        if edges.are_loops and not self.ops.by_edge(row):
            return self.ops.multiply(row, self.messages.count(edges._replace(kept=None), end))
        send = functools.partial(edge_formulas.send, self.ops, edges=argument_of(edges, end, False))
        return self.ops.each(send, self._towards(row, end))

    def count(self, edges: EdgeSet, end: int) -> Columns:
        """How many of the edges each vertex is that end of."""
        if edges.kept is None:
            return self.messages.count(edges, end)
        ones = self.messages.gathered(self.ops.constant([1]))
        return self.scatter_sum([(edges, ones, end)]).reshape(())

    def scatter_max(self, parts: Sequence[Part], empty: Columns) -> Columns:
        is_whole = all(edges.kept is None for edges, _, _ in parts)
        if is_whole:
            try:
                return self.messages.scatter_max(parts, empty)
            except NeedsBothEnds:
                pass
        plain: list[Part] = []
        for edges, content, end in parts:
            row = self._unless_left_out(self._row(content, edges), edges, np.finfo("f4").min)
            row = row if edges.are_loops else self._towards(row, end)
            plain.append((edges._replace(kept=None), self.messages.gathered(row, 1 - end), end))
        top = self.messages.scatter_max(plain, empty)
        if is_whole:
            return top
        count = functools.reduce(self.ops.add, (self.count(it, end) for it, _, end in parts))
        return self.ops.where(count, top, empty)

    def _unless_left_out(self, row: Columns, edges: EdgeSet, other: float | np.float32) -> Columns:
        if edges.kept is None:
            return row
        return self.ops.where(np.array(edges.kept), row, self.ops.constant(other))

    def _towards(self, row: Columns, end: int) -> Columns:
        """A formula calls the end that its rows go to the target."""

        @functools.cache
        def turned(value: Value) -> Value:
            if value.kind == "target_by_type":
                raise NeedsBothEnds(edge_formulas.NEEDS_THE_TARGET)
            if value.kind == "target":
                return value.inputs[0]
            if not value.by_edge:
                return self.ops.record("target", None, [value]) if value.by_vertex else value
            return self.ops.record(
                value.kind, value.argument, [*map(turned, value.inputs)], value.width
            )

        return row if end else self.ops.each(turned, row)
