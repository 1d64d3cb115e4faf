"""Tensors with a row for each edge, which are never made.

PyG gathers a row for every edge, works on those rows and scatters them back. Stratum sends only
sums between machines, so it keeps an edge's row as a formula of its two ends:

    Σ  f(u) · g(v) · [edge_weight] · [exp(leaky_relu(a(u) + b(v)) - m(v))]

`f` and `g` are computed once a vertex. Scattered to `v`, each term is `g(v)` times one of the
engine's aggregations of `f`. A step that leaves this form goes to `both_ends.py`. `f` may read the
edge's own features and type, and is then computed for each edge: see `edge_formulas.py`.

A difference of data between the two ends would lose its digits in that form, so a row that holds
one is kept in a second, exact form too.
"""

import functools
import operator
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any, Literal, NamedTuple

import numpy as np

from stratum.tracing import edge_formulas
from stratum.tracing.edge_formulas import NeedsBothEnds
from stratum.tracing.layers import needed
from stratum.tracing.operations import Columns, Flattening, Operations, Value, compact, repeats
from stratum.tracing.refusal import Unsupported

# `Attention::MOST_HEADS` in the engine.
MOST_HEADS = 256

Arrangement = Callable[[Columns], Columns]
Pair = tuple[Columns, Columns]

DROPS_TWO_LOOPS = (
    "it drops out self loops that were added beside the graph's own. "
    "Call `remove_self_loops` before `add_self_loops`"
)
NEEDS_BOTH_ENDS = "a message depends on both ends of its edge in a way that cannot be traced"


class EdgeSet(NamedTuple):
    """Some of the graph's edges, or with `added`, one new self loop for each vertex."""

    loops: Literal["keep", "drop", "only", "added"] = "keep"
    edge_type: int | None = None
    # If they were chosen by their values, the column that is true on them.
    kept: int | None = None

    @property
    def are_loops(self) -> bool:
        return self.loops in ("only", "added")


@dataclass(frozen=True, eq=False)
class Ends:
    """Vertex numbers. Each entry says which end it holds: 0 for the source, 1 for the target."""

    ends: Columns

    def arranged(self, arrange: Arrangement) -> "Ends":
        return Ends(arrange(self.ends))

    def end(self) -> int:
        if compact(self.ends).size > 1:
            raise Unsupported("it indexes by both rows of `edge_index` at once. Take one at a time")
        return int(self.ends.flat[0])


@dataclass(frozen=True)
class Types:
    """The dataset's `edge_type`."""

    def arranged(self, arrange: Arrangement) -> "Types":
        return self


@dataclass(frozen=True)
class Mask:
    """True on the edges of a set."""

    chosen: EdgeSet

    def arranged(self, arrange: Arrangement) -> "Mask":
        return self

    def within(self, edges: EdgeSet) -> EdgeSet | None:
        """Those of `edges` that it is true on, if there can be any."""
        loops, edge_type, _ = self.chosen
        are_loops = {"keep": None, "drop": False, "only": True, "added": True}
        if {are_loops[loops], are_loops[edges.loops]} == {False, True}:
            return None
        if None not in (edge_type, edges.edge_type) and edge_type != edges.edge_type:
            return None
        loops = loops if edges.loops == "keep" else edges.loops
        return EdgeSet(loops, edges.edge_type if edge_type is None else edge_type, edges.kept)


@dataclass(frozen=True, eq=False)
class Score:
    """`leaky_relu(a(u) + b(v), slope)` less a shift at each end, which gets no gradient."""

    ends: Pair
    slope: float
    shifts: Pair
    # If a difference went into it, the same with that taken edge by edge, for rows to either end.
    exact: tuple["Score", ...] = ()

    def arranged(self, arrange: Arrangement) -> "Score":
        exact = tuple(it.arranged(arrange) for it in self.exact)
        return Score(_both(arrange, self.ends), self.slope, _both(arrange, self.shifts), exact)


@dataclass(frozen=True, eq=False)
class Term:
    """A factor from each end, perhaps times the edge's weight or the exponential of a score."""

    ends: Pair
    weighted: bool = False
    score: Score | None = None
    # The chance and key of dropout on the score's exponential, and which head each entry is.
    dropout: tuple[float, int] | None = None
    heads: Columns | None = None

    def arranged(self, arrange: Arrangement) -> "Term":
        return replace(
            self,
            ends=_both(arrange, self.ends),
            score=self.score and self.score.arranged(arrange),
            heads=None if self.heads is None else arrange(self.heads),
        )

    def with_end(self, end: int, factor: Columns) -> "Term":
        return replace(self, ends=(self.ends[0], factor) if end else (factor, self.ends[1]))

    @property
    def is_plain(self) -> bool:
        return not self.weighted and self.score is None

    @property
    def scalars(self) -> list[Columns]:
        score = [*self.score.ends, *self.score.shifts] if self.score else []
        return score + ([] if self.heads is None else [self.heads])

    def attends_like(self, other: "Term") -> bool:
        slopes = [term.score and term.score.slope for term in (self, other)]
        alike = slopes[0] == slopes[1] and self.dropout == other.dropout
        return alike and all(map(np.array_equal, self.scalars, other.scalars))


@dataclass(frozen=True, eq=False)
class Difference:
    """A linear function of `x(u) - x(v)`, where `x` is data, such as a position.

    Torch subtracts first, and exactly. Multiplied out, the digits of close positions would cancel.
    """

    x: Pair
    function: Arrangement

    def then(self, function: Arrangement) -> "Difference":
        return Difference(self.x, lambda x: function(self.function(x)))


@dataclass(frozen=True, eq=False)
class Sum:
    """A sum of terms: the usual content of an edge's row."""

    terms: tuple[Term, ...]
    # If there are any differences, these three are the same sum, in a better form. Those that are
    # `weighed`, each edge's by a factor of its own, or that are in a score, are subtracted edge by
    # edge. Such terms are listed for either end that they may go to, and read it at the other.
    differences: tuple[Difference, ...] = ()
    weighed: tuple[tuple[Term, ...], ...] = ((), ())
    rest: tuple[Term, ...] = ()

    @property
    def has_differences(self) -> bool:
        return bool(self.differences or self.weighed[0])

    @property
    def others(self) -> tuple[Term, ...]:
        """The terms that hold no difference."""
        return self.rest if self.has_differences else self.terms

    def mapped(self, on_terms: Callable[[Term], Term], on_rows: Arrangement) -> "Sum":
        """Applies a linear function, which is given for terms and for plain rows."""
        each = (tuple(map(on_terms, it)) for it in (self.terms, self.rest, *self.weighed))
        terms, rest, *weighed = each
        return Sum(terms, tuple(it.then(on_rows) for it in self.differences), tuple(weighed), rest)

    def arranged(self, arrange: Arrangement) -> "Sum":
        return self.mapped(lambda term: term.arranged(arrange), arrange)


Content = Ends | Types | Mask | Score | Sum


def _both(function: Arrangement, pair: Pair) -> Pair:
    return function(pair[0]), function(pair[1])


class Messages:
    """Arithmetic on the contents of edges' rows. Operands have the same shape."""

    def __init__(self, operations: Operations) -> None:
        self.ops = operations
        # For each dropout of edges, the end that its rows have gone to.
        self._dropped_towards: dict[tuple[int, int], int] = {}
        # Selections that equal their first input wherever an edge reads them.
        self.tamed: set[Value] = set()

    def _filled(self, number: float, like: Columns) -> Columns:
        return np.broadcast_to(self.ops.constant(number), like.shape)

    def gathered(self, x: Columns, end: int = 0, weighted: bool = False) -> Sum:
        """The row of `x` at one end of each edge."""
        one = self._filled(1, x)
        return Sum((Term((one, one), weighted).with_end(end, x),))

    def of_edge(self, what: str, width: int = 1) -> Columns:
        """An edge's own `attr`, `weight` or `type`."""
        return self.ops.record("edge", what, [], width).columns

    def at_end(self, content: Content, end: int) -> Columns | None:
        """The content as a function of one end alone, if it is one."""
        if not isinstance(content, Sum) or len(content.terms) > 1:
            return None
        (term,) = content.terms
        if not term.is_plain or self.ops.by_vertex(term.ends[1 - end]):
            return None
        return self.ops.multiply(*term.ends)

    def _terms(self, content: Content) -> tuple[Term, ...]:
        return self._sum(content).terms

    def _sum(self, content: Content) -> Sum:
        if isinstance(content, Score):
            raise NeedsBothEnds(NEEDS_BOTH_ENDS)
        if not isinstance(content, Sum):
            raise Unsupported(
                "it computes with vertex numbers, edge types or a mask of edges. They can choose "
                "edges, as in `edge_index[:, edge_type == 1]`, and gather and scatter rows"
            )
        return content

    def _addends(self, content: Content) -> Pair:
        """`a` and `b`, for a content of the form `a(u) + b(v)`."""
        terms = self._terms(content)
        addends = [self._filled(0, terms[0].ends[0])] * 2
        for term in terms:
            end = int(self.ops.by_vertex(term.ends[1]))
            if (x := self.at_end(Sum((term,)), end)) is None:
                raise NeedsBothEnds(NEEDS_BOTH_ENDS)
            addends[end] = self.ops.add(addends[end], x)
        return addends[0], addends[1]

    def refuse(self, *contents: Content) -> Content:
        """For a function that only works on one end."""
        for content in contents:
            self._terms(content)
        raise NeedsBothEnds(NEEDS_BOTH_ENDS)

    def add(self, a: Content, b: Content) -> Content:
        if isinstance(b, Score):
            a, b = b, a
        if isinstance(a, Score):
            more = _both(lambda x: self.ops.scale(x, -1), self._addends(b))
            if any(map(self.ops.is_learned, more)):
                raise NeedsBothEnds(NEEDS_BOTH_ENDS)
            at_source, at_target = map(self.ops.add, a.shifts, more)
            shifts = at_source, at_target
            return replace(
                a, shifts=shifts, exact=tuple(replace(it, shifts=shifts) for it in a.exact)
            )
        first, second = self._sum(a), self._sum(b)
        terms = self._merged(first.terms, second.terms)
        if first.has_differences or second.has_differences:
            weighed = tuple(map(operator.add, first.weighed, second.weighed))
            rest = self._merged(first.others, second.others)
            return Sum(terms, first.differences + second.differences, weighed, rest)
        return Sum(terms, self._difference(first, second) or self._difference(second, first))

    def _difference(self, plus: Sum, minus: Sum) -> tuple[Difference, ...]:
        """If one is data at an end, and the other is less the same at the other end."""
        ops = self.ops
        for end in (0, 1):
            rows = [it.terms[0].ends[at] for it, at in ((plus, end), (minus, 1 - end))]
            if not all(map(self._is_data, rows)):
                continue
            own, other = self.at_end(plus, end), self.at_end(minus, 1 - end)
            if own is None or other is None or (other := self._negated(other)) is None:
                continue
            if np.array_equal(self._untamed(own), self._untamed(other)):
                ends = (other, own) if end else (own, other)
                return (Difference(ends, functools.partial(ops.scale, factor=1 - 2 * end)),)
        return ()

    def _is_data(self, x: Columns) -> bool:
        """What weights have gone into is rounded in torch too, as much as multiplying out does."""
        if self.ops.by_edge(x) or not self.ops.by_vertex(x):
            return False
        return not any(value.parameters for value in needed(self.ops.owners(x)))

    def _negated(self, x: Columns) -> Columns | None:
        """What `x` is the negative of, if it was made so."""
        value, *others = self.ops.owners(x)
        if others or (value.kind, value.argument) != ("combine", [-1]):
            return None
        return value.inputs[0].columns[x - value.first_column]

    def _untamed(self, x: Columns) -> Columns:
        """The columns that `x` stands for, as an operation would be given them."""
        value, *others = self.ops.owners(x)
        if not others and value in self.tamed:
            x = value.inputs[0].columns[x - value.first_column]
        return self.ops.each(lambda it: it, x)

    def _merged(self, old_terms: Sequence[Term], new_terms: Sequence[Term]) -> tuple[Term, ...]:
        terms = list(old_terms)
        for new in new_terms:
            alike = (
                (at, end)
                for at, old in enumerate(terms)
                for end in (0, 1)
                if old.weighted == new.weighted and old.attends_like(new)
                if np.array_equal(old.ends[1 - end], new.ends[1 - end])
            )
            if (found := next(alike, None)) is None:
                terms.append(new)
            else:
                at, end = found
                terms[at] = new.with_end(end, self.ops.add(terms[at].ends[end], new.ends[end]))
        return tuple(terms)

    def multiply(self, a: Content, b: Content) -> Content:
        smaller, larger = sorted(
            map(self._sum, (a, b)), key=lambda it: (it.has_differences, len(it.terms))
        )
        few, many = smaller.terms, larger.terms
        # Multiplied out, `(x_i - x_j) ** 2` would lose its digits in a difference of large sums.
        if len(few) > 1 and all(
            any(self.ops.by_vertex(x) for term in it for x in term.ends) for it in (few, many)
        ):
            raise NeedsBothEnds(NEEDS_BOTH_ENDS)
        factor = few[0]
        if len(few) == 1 and factor.is_plain and not any(map(self.ops.by_vertex, factor.ends)):
            return larger.mapped(
                functools.partial(self._product, factor),
                lambda x: self.ops.multiply(x, self.ops.multiply(*factor.ends)),
            )

        def times(some: Sequence[Term], others: Sequence[Term]) -> tuple[Term, ...]:
            return tuple(self._product(one, other) for one in some for other in others)

        def weighed(end: int) -> tuple[Term, ...]:
            some, others = (self._by_edge(it, end) for it in (smaller, larger))
            return times(smaller.others + some, others) + times(some, larger.others)

        if not larger.has_differences:
            return Sum(times(few, many))
        terms = times(few, many)
        return Sum(terms, (), (weighed(0), weighed(1)), times(smaller.others, larger.rest))

    def _by_edge(self, row: Sum, end: int) -> tuple[Term, ...]:
        """The terms that hold its differences, for rows that go to that `end`."""
        ops, terms = self.ops, row.weighed[end]
        for it in row.differences:
            x = [
                edge_formulas.read_at_target(ops, it.x[at]) if at == end else it.x[at]
                for at in (0, 1)
            ]
            terms += self.gathered(it.function(ops.add(x[0], ops.scale(x[1], -1))), 1 - end).terms
        return terms

    def exact_terms(self, content: Content, edges: EdgeSet) -> tuple[Term, ...]:
        """With any difference taken edge by edge, for rows that go to the target."""
        row = self._sum(content)
        return row.terms if edges.are_loops else row.others + self._by_edge(row, 1)

    def _product(self, a: Term, b: Term) -> Term:
        if not (a.is_plain or b.is_plain):
            raise NeedsBothEnds(NEEDS_BOTH_ENDS)
        first, second = map(self.ops.multiply, a.ends, b.ends)
        return replace(b if a.is_plain else a, ends=(first, second))

    def leaky_relu(self, content: Content, slope: float) -> Score:
        ends = self._addends(content)
        if slope < 0:
            raise Unsupported("attention's `negative_slope` is below 0. Use 0 or more")
        score, row = Score(ends, slope, (self._filled(0, ends[0]),) * 2), self._sum(content)
        each = (Sum(row.rest + self._by_edge(row, end)) for end in (0, 1) if row.has_differences)
        return replace(score, exact=tuple(replace(score, ends=self._addends(it)) for it in each))

    def exp(self, content: Content) -> Sum:
        score = content if isinstance(content, Score) else self.leaky_relu(content, 1.0)
        one = self._filled(1, score.ends[0])
        terms, *weighed = (
            (Term((one, one), score=it),) for it in (replace(score, exact=()), *score.exact)
        )
        return Sum(terms, weighed=tuple(weighed)) if weighed else Sum(terms)

    def detach(self, content: Content) -> Content:
        if isinstance(content, Sum):

            def on_term(it: Term) -> Term:
                return replace(replace(it, heads=None).arranged(self.ops.detach), heads=it.heads)

            return content.mapped(on_term, self.ops.detach)
        return content.arranged(self.ops.detach) if isinstance(content, Score) else content

    def dropout(self, content: Content, chance: float, key: int) -> Sum:
        """Only attention drops edges, so a message without any gets scores of zero."""
        term, *others = self._terms(content)
        shape, zeros = term.ends[0].shape, (self._filled(0, term.ends[0]),) * 2
        if others or term.weighted or term.dropout or term.ends[0].size > MOST_HEADS:
            raise NeedsBothEnds(DROPS_TWO_LOOPS)
        heads, level = np.arange(term.ends[0].size).reshape(shape), Score(zeros, 1.0, zeros)
        return self._sum(content).mapped(
            lambda it: replace(it, score=it.score or level, dropout=(chance, key), heads=heads),
            lambda x: x,
        )

    def on_last_loop(self, content: Content, edges: EdgeSet) -> Sum:
        """For rows of loops, with the weight of the vertex's last one in place of their own."""
        ops, last = self.ops, argument_of(edges, 1, True) | {"loops": "last"}
        weight = ops.each(lambda x: ops.record("aggregate", last, [x]), ops.constant(1))

        def on_term(it: Term) -> Term:
            it = it.with_end(0, edge_formulas.on_loop(ops, it.ends[0], ops.owner(int(weight))))
            near = ops.multiply(it.ends[1], weight)
            return replace(it.with_end(1, near), weighted=False) if it.weighted else it

        return self._sum(content).mapped(on_term, lambda x: x)

    def linear(self, content: Content, function: Arrangement, dim: int) -> Sum:
        """Applies a linear `function` that mixes the entries along `dim`."""

        def on_term(term: Term) -> Term:
            varies = [compact(x).shape[dim] > 1 for x in (*term.ends, *term.scalars)]
            end = int(varies[1])
            if sum(varies) > varies[end]:
                raise NeedsBothEnds(NEEDS_BOTH_ENDS)
            mixed = function(term.ends[end])
            rest = term.arranged(lambda x, to=mixed.shape: np.broadcast_to(x.take([0], dim), to))  # type: ignore[misc]
            return rest.with_end(end, mixed)

        return self._sum(content).mapped(on_term, function)

    def concatenate(self, contents: Sequence[Content], dim: int) -> Content:
        """Joins contents along a dimension that is not the edges'."""
        if all(isinstance(it, Ends) for it in contents):
            return Ends(np.concatenate([it.ends for it in contents if isinstance(it, Ends)], dim))
        zeros = [self._filled(0, self._terms(it)[0].ends[0]) for it in contents]
        padded: list[Content] = []
        for at, content in enumerate(contents):

            def pad(x: Columns, at: int = at) -> Columns:
                return np.concatenate([*zeros[:at], x, *zeros[at + 1 :]], dim)

            padded.append(self.linear(content, pad, dim))
        return functools.reduce(self.add, padded[1:], padded[0])

    # Scattering. `end` is the end of each edge that its row goes to.

    def count(self, edges: EdgeSet, end: int, weighted: bool = False) -> Columns:
        """How many of the edges, or how much weight, each vertex is that end of."""
        ops = self.ops
        if edges.loops == "added":
            return ops.constant(1)
        if weighted or edges.edge_type is not None:
            argument = argument_of(edges, end, weighted)
            return ops.each(lambda x: ops.record("aggregate", argument, [x]), ops.constant(1))
        every, loops = (ops.source("degree", it) for it in ("in" if end else "out", "loops"))
        others = ops.add(every, ops.scale(loops, -1))
        return {"keep": every, "drop": others, "only": loops}[edges.loops]

    def scatter_sum(self, parts: Sequence[tuple[EdgeSet, Content, int]]) -> Columns:
        sums = []
        for edges, content, end, looped in self._with_loops(parts):
            row = self._sum(content)
            sums += [it.function(self._differences(it.x, edges, end)) for it in row.differences]
            for term in row.weighed[end]:
                sums += self._exact_sums(term, edges, end, looped)
            sums += [self._sum_of(term, edges, end, looped) for term in row.others]
        return functools.reduce(self.ops.add, sums or [self._filled(0, row.terms[0].ends[0])])

    def _exact_sums(self, term: Term, edges: EdgeSet, end: int, looped: bool) -> list[Columns]:
        """Of a term that holds a difference: over edges, and over loops, on which that is zero."""
        ops, are_loops = self.ops, edges.loops in ("only", "added")
        sums = [] if are_loops else [self._send(term, edges, end, is_exact=True)]
        if (looped or are_loops) and term.score and ops.by_edge(*term.score.ends):
            own = replace(term, heads=None).arranged(functools.partial(edge_formulas.on_loop, ops))
            own = replace(own, dropout=None)
            total = self._sum_of(own, EdgeSet("added") if looped else edges, end, False)
            sums.append(ops.multiply(total, self.mask(term, end, is_loop=True)))
        return sums

    def _differences(self, x: Pair, edges: EdgeSet, end: int) -> Columns:
        """The sum of `x(u) - x(v)`.

        `x` is cut into three parts of 8 bits, whose sums over up to 65,536 edges are exact.
        """
        ops = self.ops

        def less(a: Value, b: Value) -> Value:
            return ops.record("combine", [1.0, -1.0], [a, b])

        def leading_bits(x: Value) -> Value:  # Veltkamp's splitting
            scaled = ops.record("combine", [2.0**16 + 1], [x])
            return less(scaled, less(scaled, x))

        def parts(x: Columns) -> Columns:
            high = ops.each(leading_bits, x)
            middle = ops.each(leading_bits, rest := ops.each(less, x, high))
            return np.stack([high, middle, ops.each(less, rest, middle)])

        (term,) = self.gathered(parts(x[1 - end]), 1 - end).terms
        far = self._sum_of(term, edges, end, False)
        near = ops.multiply(parts(x[end]), self.count(edges, end))
        return functools.reduce(ops.add, ops.each(less, *((far, near) if end else (near, far))))

    def _with_loops(
        self, parts: Sequence[tuple[EdgeSet, Content, int]]
    ) -> list[tuple[EdgeSet, Content, int, bool]]:
        """Joins edges to their added loops where it can, as the engine adds those as it sums."""
        if [edges.loops for edges, _, _ in parts] == ["drop", "added"]:
            (edges, content, end), (_, on_loops, loop_end) = parts
            if end == loop_end and _same_but_for_weight(content, on_loops):
                return [(edges, content, end, True)]
        return [(*part, False) for part in parts]

    def _sum_of(self, term: Term, edges: EdgeSet, end: int, looped: bool) -> Columns:
        ops, far, near = self.ops, term.ends[1 - end], term.ends[end]
        if ops.by_edge(*term.ends, *(term.score.ends if term.score else ())):
            if looped or term.dropout or not end:
                raise NeedsBothEnds(edge_formulas.NEEDS_THE_TARGET)
            return self._send(term, edges, end)
        if edges.loops in ("only", "added") or not ops.by_vertex(far):
            far, near = self._filled(1, far), ops.multiply(far, near)
        argument = argument_of(edges, end, term.weighted, looped)
        if term.score and edges.loops in ("only", "added"):
            if term.dropout:
                raise NeedsBothEnds(DROPS_TWO_LOOPS)
            weight = ops.map("exp", self.value_of(term.score))
            total = ops.multiply(weight, self.count(edges, end))
        elif term.score:
            total = self._attend(term, term.score, far, end, argument)
        elif ops.number(far) == 1:
            total = ops.add(self.count(edges, end, term.weighted), ops.constant(looped))
        else:
            total = ops.each(lambda x: ops.record("aggregate", argument, [x]), far)
        return ops.multiply(total, near)

    def _send(self, term: Term, edges: EdgeSet, end: int, is_exact: bool = False) -> Columns:
        """The sum of a term that reads its edge. An exact one may learn at both ends."""
        ops, message, near = self.ops, term.ends[1 - end], term.ends[end]

        def total(message: Columns) -> Columns:
            argument = argument_of(edges, end, False)
            return ops.each(lambda x: edge_formulas.send(ops, x, argument), message)

        if ops.by_edge(near):
            raise NeedsBothEnds(edge_formulas.NEEDS_THE_TARGET)
        if term.weighted:
            message = ops.multiply(message, self.of_edge("weight"))
        if not (score := term.score):
            return ops.multiply(total(message), near)
        read = edge_formulas.read_at_target if is_exact else edge_formulas.at_target
        ends, shifts = ((it[1 - end], read(ops, it[end])) for it in (score.ends, score.shifts))
        weight = ops.map("exp", self.value_of(Score(ends, score.slope, shifts)))
        message = ops.multiply(message, ops.multiply(weight, self.mask(term, end)))
        result, own = total(message), score.ends[end]
        if ops.is_learned(own) and ops.by_vertex(own):
            # A formula gives its target no gradient, so the derivative is summed for it.
            slopes = ops.where(ops.add(*ends), ops.constant(1), ops.constant(score.slope))
            bent = result if score.slope == 1 else total(ops.detach(ops.multiply(message, slopes)))
            result = ops.with_gradient(result, own, bent)
        return ops.multiply(result, near)

    def _draw(self, key: int, end: int) -> Columns:
        """Each vertex's share in a dropout of the edges whose rows go to that `end`."""
        if self._dropped_towards.setdefault((self.ops.call, key), end) != end:
            raise Unsupported(
                "it sends rows that were dropped out once to both ends of their edges, and "
                "each way would get a mask of its own. Call `F.dropout` for each"
            )
        return self.ops.source("draw", key)

    def mask(self, term: Term, end: int, is_loop: bool = False) -> Columns:
        """What dropout multiplies the term by, just as the engine's attention does."""
        ops = self.ops
        if term.dropout is None or term.heads is None:
            return ops.constant(1)
        far = self._draw(term.dropout[1], end)
        near = far if is_loop else edge_formulas.read_at_target(ops, far)
        draws = [ops.side_by_side(it.ravel()) for it in (far, near)]
        mask = ops.record("mask", {"chance": term.dropout[0]}, draws, int(term.heads.max()) + 1)
        return np.asarray(mask.columns[term.heads])

    def value_of(self, score: Score) -> Columns:
        ops = self.ops
        total = ops.add(*score.ends)
        is_straight = score.slope == 1 and ops.by_edge(total)
        bent = total if is_straight else ops.leaky_relu(total, score.slope)
        return ops.add(bent, ops.scale(ops.add(*score.shifts), -1))

    def _attend(self, term: Term, score: Score, x: Columns, end: int, edges: Any) -> Columns:
        ops = self.ops
        if ops.by_vertex(score.shifts[1 - end]):
            raise NeedsBothEnds(NEEDS_BOTH_ENDS)
        scalars = [score.ends[1 - end], score.ends[end], ops.add(*score.shifts)]
        layout = Flattening(x, *scalars, *([] if term.heads is None else [term.heads]))
        rows, *by_column = layout.flat
        group = int(np.gcd.reduce([repeats(flat) for flat in by_column]))
        a, b, shift, *heads = (flat[::group] for flat in by_column)
        chance, draws = 0.0, []
        if term.dropout:
            if not np.array_equal(heads[0], np.arange(len(a))):
                raise Unsupported("it rearranges attention's heads after dropout. Do so before")
            chance, draws = term.dropout[0], [self._draw(term.dropout[1], end)]
        argument = {"edges": edges, "slope": score.slope, "dropout": chance}
        sums = []
        for first in range(0, len(a), MOST_HEADS):
            some = slice(first, first + MOST_HEADS)
            inputs = [rows[group * some.start : group * some.stop]]
            inputs += [np.hstack([a[some], *draws]), np.hstack([b[some], shift[some], *draws])]
            sums.append(ops.record("attend", argument, list(map(ops.side_by_side, inputs))).columns)
        return layout.restore(np.concatenate(sums))

    def scatter_max(self, parts: Sequence[tuple[EdgeSet, Content, int]], empty: Columns) -> Columns:
        """A vertex with no edges gets its row of `empty`."""
        ops, exact = self.ops, [(at, self._subtracted(it, at, end), end) for at, it, end in parts]
        is_exact = any(new[1] is not old[1] for new, old in zip(exact, parts, strict=True))
        far = (self._far(it, end) for _, it, end in parts)
        is_exact |= any(it is not None and ops.by_edge(it) and ops.is_learned(it) for it in far)
        # Given `adj_t`, torch itself gives all of the gradient to one winner.
        if is_exact or (ops.shares_ties and ops.module not in ops.given_a_matrix):
            each = [self._max_of(it, at, end, False, shares=True) for at, it, end in exact]
            if is_exact or any(ops.is_learned(top) for top, _ in each):
                return self._shared_among(
                    each, [self.count(at, end) for at, _, end in parts], empty
                )
        return self._max_of_all(self._with_loops(parts), empty)

    def _subtracted(self, content: Content, edges: EdgeSet, end: int) -> Content:
        """With its differences taken edge by edge."""
        exact: Content
        if isinstance(content, Score) and content.exact:
            exact = content.exact[end]
        elif isinstance(content, Sum) and content.has_differences:
            exact = Sum(self._merged(content.rest, self._by_edge(content, end)))
        else:
            return content
        if edges.loops in ("only", "added"):
            return exact.arranged(functools.partial(edge_formulas.on_loop, self.ops))
        return exact

    def _max_of_all(
        self, parts: Sequence[tuple[EdgeSet, Content, int, bool]], empty: Columns
    ) -> Columns:
        """One winner gets the whole gradient."""
        ops, best, seen = self.ops, empty, None
        for edges, content, end, looped in parts:
            count = self.count(edges, end) if len(parts) > 1 and not looped else None
            top, _ = self._max_of(content, edges, end, looped, shares=False)
            is_zero_if_none = (
                edges.loops not in ("only", "added") and self._far(content, end) is not None
            )
            if seen is not None:
                top = ops.where(ops.multiply(seen, ops.binary("less", top, best)), best, top)
            if looped or (is_zero_if_none and ops.number(best) == 0):
                best = top
            else:
                best = ops.where(self.count(edges, end), top, best)
            if count is not None:
                seen = count if seen is None else ops.add(seen, count)
        return best

    def _shared_among(self, each: Sequence[Pair], counts: list[Columns], empty: Columns) -> Columns:
        """The greatest of the maxima of some sets of edges. Each comes with the number that tie.

        torch gives a share of the gradient to `empty` too, if that ties.
        """
        ops = self.ops
        best, seen = ops.detach(each[0][0]), counts[0]
        for (top, _), count in zip(each[1:], counts[1:], strict=True):
            level = ops.detach(top)
            level = ops.where(ops.multiply(seen, ops.binary("less", level, best)), best, level)
            best, seen = ops.where(count, level, best), ops.add(seen, count)
        ties = [ops.multiply(it, ops.binary("equal", top, best)) for top, it in each]
        all_ties = functools.reduce(ops.add, ties, ops.binary("equal", best, empty))
        for (top, _), tied in zip(each, ties, strict=True):
            best = ops.with_gradient(best, top, ops.multiply(tied, ops.reciprocal_or_one(all_ties)))
        return ops.where(seen, best, empty)

    def _far(self, content: Content, end: int) -> Columns | None:
        """The content but for the edge's weight, if that depends on the other end alone."""
        if isinstance(content, Score):
            return None
        term, *others = self._terms(content)
        return None if others else self.at_end(Sum((replace(term, weighted=False),)), 1 - end)

    def _max_of(
        self, content: Content, edges: EdgeSet, end: int, looped: bool, shares: bool
    ) -> Pair:
        """The maximum, and how many edges share its gradient."""
        ops, on_loops, one = self.ops, edges.loops in ("only", "added"), self.ops.constant(1)

        def greatest(x: Columns, weighted: bool = False) -> Pair:
            def maximum(x: Value) -> Value:
                names = ops.record("name", None, [], 1)
                argument = argument_of(edges, end, weighted, looped)
                and_winners = ops.record("maximum", argument, [x, names], 2 * x.width)
                return ops.record("slice", 0, [and_winners], x.width)

            if ops.by_edge(x) or (shares and weighted):
                x = ops.multiply(x, self.of_edge("weight")) if weighted else x
                argument = argument_of(edges, end, False, looped)
                if shares:
                    return edge_formulas.shared_maximum(ops, x, argument)
                return ops.each(
                    lambda x: edge_formulas.send(ops, x, argument, greatest=True), x
                ), one
            if on_loops:
                return x, self.count(edges, end) if shares else one
            if shares:
                return self._shared(x, ops.each(maximum, ops.detach(x)), edges, end)
            return ops.each(maximum, x), one

        if not isinstance(content, Score):
            x, weighted = self._far(content, end), self._terms(content)[0].weighted
            if x is not None and not (on_loops and weighted):
                return greatest(x, weighted)
            content = self.leaky_relu(content, 1.0)
        if ops.by_vertex(content.shifts[1 - end]) or ops.by_edge(
            content.ends[end], *content.shifts
        ):
            raise NeedsBothEnds(NEEDS_BOTH_ENDS)
        top, ties = greatest(content.ends[1 - end])
        return self.value_of(replace(content, ends=(top, content.ends[end]))), ties

    def _shared(self, x: Columns, top: Columns, edges: EdgeSet, end: int) -> Pair:
        """`top`, whose gradient is shared by the edges on which `x` equals it, and their number.

        They are those that a softmax keeps whose scores are scaled beyond all rounding.
        """
        ops, one, zero = self.ops, self._filled(1, x), self._filled(0, x)
        way = 1 if end else -1
        ends = ops.scale(ops.detach(x), 2.0**64), ops.scale(top, -(2.0**64))
        ties = Term((one, one), score=Score((ends[::way][0], ends[::way][1]), 1.0, (zero, zero)))
        total, count = (
            self._sum_of(it, edges, end, False) for it in (ties.with_end(1 - end, x), ties)
        )
        return ops.with_gradient(top, total, ops.reciprocal_or_one(count)), count


def argument_of(edges: EdgeSet, end: int, weighted: bool, looped: bool = False) -> dict[str, Any]:
    """The engine's `Edges`."""
    loops = "one" if looped else edges.loops
    return {"reversed": not end, "loops": loops, "weighted": weighted, "edge_type": edges.edge_type}


def _same_but_for_weight(on_edges: Content, on_loops: Content) -> bool:
    """Whether a loop's content is what an edge of weight 1 would have."""
    if isinstance(on_edges, Score) and isinstance(on_loops, Score):
        on_edges, on_loops = (Sum((Term(it.ends, score=it),)) for it in (on_edges, on_loops))
    if not (isinstance(on_edges, Sum) and isinstance(on_loops, Sum)):
        return False
    return len(on_edges.terms) == len(on_loops.terms) and all(
        a.attends_like(b) and all(map(np.array_equal, a.ends, b.ends))
        for a, b in zip(on_edges.terms, on_loops.terms, strict=True)
    )
