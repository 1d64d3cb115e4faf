"""Holds a traced program against the user's real module, loss and optimizer, on a small graph.

No list of what to refuse is complete, and this catches what the list lacks. The engine takes a few
steps. Before each, torch is given the engine's weights, and its optimizer the engine's gradient, so
that no rounding grows from step to step. A result counts as different only if it is much further
from torch's than torch's own moves when its inputs change in their last digits.

Where nothing can be compared on a small piece, a larger one is tried. What is still in doubt then
is refused.
"""

import contextlib
import functools
import itertools
import sys
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import torch
from torch.nn import Module

from stratum._command import PathLike
from stratum._paths import is_url
from stratum.errors import BadInputError, StratumError
from stratum.tracing import guesses, piece
from stratum.tracing.inputs import GraphShape
from stratum.tracing.layers import needed
from stratum.tracing.loop import Offer
from stratum.tracing.module import (
    Call,
    forget_caches,
    may_take_a_matrix,
    record,
    same_draws,
    state_of,
    tables_of,
)
from stratum.tracing.piece import Arrays, Undecided
from stratum.tracing.prepared import OPTIONS, unprepare
from stratum.tracing.refusal import Unsupported, is_users, quoted
from stratum.tracing.state import borrowed, kept
from stratum.tracing.twin import GRADIENT, OUTPUTS, PREDICTIONS, SHAKING, Twin

STEPS = 3
# A graph that is small enough keeps its number of vertices, which a model may have written out.
VERTICES, MOST_VERTICES, MOST_WITH_A_TABLE = 509, 1024, 8192
# A large model gets fewer, since the check takes time for each weight and vertex.
_MANY_WEIGHTS, _FEW_VERTICES = 2_000_000, 131
# The larger piece has so many times the vertices, and all the edges of a graph that has few.
_TIMES_LARGER, _FEW_EDGES = 16, 500_000
# Weights that all stay below this hide what they multiply.
_ASLEEP = 1e-3
# Results may differ by this share of their size, plus some times what a shaking moves them by.
TOLERANCE, SHAKES, TIMES_THE_SHAKING = 1e-4, 4, 10
# Trained weights were never meant for a made-up graph, on which they may round badly.
TOLERANCE_OF_A_COPY = 0.01
# A gradient that is zero but for rounding is measured by this share of the largest.
LEAST_SHARE = 0.03
# As it is after a small number is added, to keep a logarithm finite.
_LOG_OF_ONE = 1e-3


@dataclass(frozen=True)
class Verdict:
    """With neither a `difference` nor a `doubt`, the two agree."""

    # The first result that differs, and the user's line at which torch first goes another way.
    difference: str = ""
    place: str = ""
    # What explains that, if it is known.
    why: str = ""
    # Why nothing could be compared.
    doubt: str = ""
    # A result that differs in only a few of the steps, or in a copy by only a little.
    passing: str = ""
    # Whether the outputs or scores stay within 0 and 1, or under 0, whatever the weights.
    gives_probabilities: bool = False

    @property
    def is_of_gradients_alone(self) -> bool:
        return (self.difference or self.passing).startswith(GRADIENT)


@dataclass(frozen=True)
class Learning:
    """How a job trains its module. Without torch's `optimizer`, steps are not compared."""

    table: dict[str, Any]
    loss: Callable[..., Any] | None = None
    optimizer: Any = None
    scheduler: Any = None
    clip_grad_norm: float | None = None
    names_its_decoder: bool = False
    batches: int = 1
    ignore_state: Sequence[str] = ()
    allow_unchecked: bool = False
    share_ties: bool = False
    # Whether a metric ranks vertices by the softmax of their outputs.
    takes_areas: bool = False
    # Whether it resumes a run or goes on from one, whose module can no longer be changed.
    has_begun: bool = False
    allows_probabilities: bool = False
    # The job's `precision` and `layer_precision`, if it has other ones than float32.
    precisions: Mapping[str, Any] | None = None


def _size(x: Any) -> float:
    # The threads of BLAS would spin for each other.
    flat = np.ravel(x)
    return float(np.sqrt(np.einsum("i,i", flat, flat, dtype="f8")))


def _differences(ours: Arrays, in_torch: Callable[[int], Arrays]) -> dict[str, float]:
    """Those results that differ, each with its distance as a share of its size."""
    theirs = in_torch(0)
    # Both may rule a class out with an infinite logit, or have no result for a vertex.
    blank = {
        name: ~np.isfinite(it) & np.isclose(it, ours[name].reshape(it.shape), equal_nan=True)
        for name, it in theirs.items()
        if name != "the loss" and not name.startswith(GRADIENT)
    }

    def filled(each: Arrays) -> Arrays:
        return each | {k: np.where(it, 0, each[k].reshape(it.shape)) for k, it in blank.items()}

    ours, theirs = filled(ours), filled(theirs)
    for whose, each in (("torch", theirs), ("Stratum", ours)):
        for name, it in each.items():
            if not np.isfinite(it).all() or (name in (OUTPUTS, PREDICTIONS) and blank[name].all()):
                raise Undecided(f"in {whose}, not all numbers are finite in {name}")
    sizes = {name: _size(it) for name, it in theirs.items()}
    largest = max((it for name, it in sizes.items() if name.startswith(GRADIENT)), default=0)
    gaps = {}
    for name, it in theirs.items():
        size = max(sizes[name], LEAST_SHARE * largest * name.startswith(GRADIENT), 1e-30)
        if (gap := _size(ours[name].ravel() - it.ravel())) > TOLERANCE * size:
            gaps[name] = gap - TOLERANCE * size, gap / size
    for seed in range(1, SHAKES + 1):
        shaken = filled(in_torch(seed)) if gaps else {}
        moves = {name: _size(shaken[name] - theirs[name]) for name in gaps}
        gaps = {name: it for name, it in gaps.items() if it[0] > TIMES_THE_SHAKING * moves[name]}
    return {name: share for name, (_, share) in gaps.items()}


def _step_differences(before: Arrays, ours: Arrays, theirs: Arrays) -> dict[str, float]:
    found = {}
    for name, it in theirs.items():
        gap, move = _size(ours[name] - it), _size(it - before[name])
        if gap > 10 * TOLERANCE * move + SHAKING * _size(it):
            found[f"the optimizer's step of `{name}`"] = gap / max(move, gap)
    return found


@contextlib.contextmanager
def _on_one_thread() -> Iterator[None]:
    """Torch's threads spin for each other at every small operation, for minutes on a busy host."""
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        yield
    finally:
        torch.set_num_threads(threads)


@contextlib.contextmanager
def _on_a_piece(
    module: Module, graph: GraphShape, *others: Any, times: int = 1
) -> Iterator[list[int]]:
    """Lends the module and `others` for a graph with as many vertices as this gives, by kind."""
    if any(it.is_inference() or not it.is_leaf for it in state_of(module).values()):
        raise Undecided("some of its tensors were made under `inference_mode`, or computed")
    tables = tables_of(module, graph)
    weights = sum(it.numel() for it in module.parameters() if id(it) not in tables)
    most = times * (VERTICES if weights < _MANY_WEIGHTS else _FEW_VERTICES)
    is_small = graph.vertices <= max(2 * most, MOST_WITH_A_TABLE if tables else MOST_VERTICES)
    sizes = graph.kinds.sizes if graph.kinds else [graph.vertices]
    fewer = sizes if is_small else graph.kinds.fewer(most) if graph.kinds else [most]
    resized = dict(zip(sizes, fewer, strict=True)) if tables else {}
    own = {it.data_ptr() for it in module.parameters() if id(it) in tables}

    def copy(tensor: torch.Tensor) -> torch.Tensor:
        if (
            tensor.dim()
            and len(tensor) in resized
            and (not graph.kinds or tensor.data_ptr() in own)
        ):
            tensor = tensor[torch.arange(resized[len(tensor)]) % len(tensor)]
        tensor = tensor.to("cpu", copy=True)
        return tensor.float() if tensor.dtype in (torch.float16, torch.bfloat16) else tensor

    with (
        torch.inference_mode(False),
        same_draws(),
        _on_one_thread(),
        warnings.catch_warnings(),
        np.errstate(all="ignore"),
        kept(module),
        kept(others),
        borrowed([module, *others], copy),
    ):
        warnings.simplefilter("ignore")
        forget_caches(module, graph)
        for part in module.modules() if tables else ():
            counts = {k: resized.get(it, it) for k, it in vars(part).items() if type(it) is int}
            vars(part).update(counts)
        yield fewer


def _judged(compare: Callable[[], Verdict]) -> Verdict:
    try:
        return compare()
    except (Undecided, BadInputError) as error:
        return Verdict(doubt=str(error))
    except (Exception, Unsupported) as error:
        return Verdict(doubt=f"{type(error).__name__}: {error}")


def _task(graph: GraphShape) -> str:
    """Unless the module scores pairs itself, its embeddings are drawn towards random targets."""
    return "regression" if graph.task == "links" else graph.task


def check_training(trial: "Trial") -> Verdict:
    verdict = _judged(trial.run)
    if verdict.doubt and not trial.provokes_ties:
        return _judged(replace(trial, times=_TIMES_LARGER).run)
    return verdict


def without_unset(weights: Arrays, calls: Sequence[Call]) -> Arrays:
    """A tensor that nothing reads may hold whatever `torch.empty` found, as `RGATConv`'s do."""
    read = {name for it in needed(call.result for call in calls) for name in it.parameters}
    unread = {name: it for name, it in weights.items() if name not in read}
    return weights | {
        name: np.where(np.isfinite(it), it, 0).astype("f4") for name, it in unread.items()
    }


@dataclass(frozen=True)
class Trial:
    """A check on a piece that is some `times` as large as usual.

    `calls` train and evaluate, and `program_for` writes such for a number of vertices.
    """

    module: Module
    dataset: PathLike
    meta: Mapping[str, Any]
    learning: Learning
    learned: set[str]
    calls: Sequence[Call]
    program_for: Callable[[Sequence[Call], int], Mapping[str, Any]]
    provokes_ties: bool = False
    times: int = 1

    def reads(self, kind: str) -> bool:
        return any(it.kind == kind for it in needed(call.result for call in self.calls))

    def arrays(self, graph: GraphShape, sizes: list[int]) -> Arrays:
        is_larger = self.times > 1
        # Searching a bucket for its kinds would fetch all of its edges.
        options: dict[str, Any] = {
            "every_kind": self.reads("kind") and (is_larger or not is_url(self.dataset))
        }
        if is_larger:
            options |= {
                "edges": _FEW_EDGES if graph.edges <= _FEW_EDGES else 16,
                "large_tiles": True,
            }
        arrays = piece.sampled(self.dataset, self.meta, sizes, options)
        is_partial = arrays["edge_index"].shape[1] < graph.edges
        if is_larger and is_partial and self.meta["symmetric"] and not graph.kinds:
            arrays = piece.with_reverses(arrays)
        arrays = piece.coarse(arrays) if self.provokes_ties else arrays
        width, simple = self.calls[0].output.width, may_take_a_matrix(self.module)
        return piece.finished(arrays, self.meta, _task(graph), width, simple)

    def run(self) -> Verdict:
        module, learning, graph = self.module, self.learning, GraphShape.of(self.meta)
        others = learning.loss, learning.optimizer, learning.scheduler
        trace = functools.partial(record, shares_ties=self.calls[0].shares_ties)
        with _on_a_piece(module, graph, *others, times=self.times) as sizes:
            unprepare(module)
            arrays, program = self.arrays(graph, sizes), self.program_for(self.calls, sum(sizes))
            needs_scores = graph.task == "links" and "scorer" not in program and bool(learning.loss)
            program = piece.with_dot_product(program) if needs_scores else program
            twin = Twin(module, arrays, graph, program, self.calls[0].is_flat)
            twin.keeps_ties, twin.takes_products = self.provokes_ties, needs_scores
            if learning.ignore_state:
                # A count stays where a trace has seen it, so it sets off no saving of these rows.
                twin.each_pass = lambda: kept([module, learning.loss])
            verdict = self.compare(twin, arrays, program)
            if verdict.why or not verdict.difference:
                return verdict
            small = _shape_of(arrays, graph)
            again, steps = _steps_of(lambda: trace(module, small, self.learned, True, False))
            if [it.outline() for it in again] == [it.outline() for it in self.calls]:
                place = _parting(twin, small, PREDICTIONS not in verdict.difference)
                return replace(verdict, place=place)
        # If only numbers differ, such as a mean degree, the piece's own trace stands for the job's.
        if {*steps} != {*_steps_of(lambda: trace(module, graph, self.learned, True, False))[1]}:
            raise Undecided("its code goes another way on a small graph")
        return replace(self, calls=again).run()

    def error_of_rounding(self) -> float:
        """How far the job's precisions move the first outputs, as a share of their size.

        It is 0 if the engine does not take that step. The job itself will say why.
        """
        module, graph = self.module, GraphShape.of(self.meta)
        with contextlib.suppress(Undecided, StratumError), _on_a_piece(module, graph) as sizes:
            arrays, program = self.arrays(graph, sizes), self.program_for(self.calls, sum(sizes))
            weights = without_unset(Twin(module, arrays, graph, program).weights(), self.calls)
            options, width = {"task": _task(graph).replace("_", "-")}, self.calls[0].output.width
            exact, rounded = (
                piece.rehearsed({**program, "loss": None}, weights, arrays, options, {}, 1, it)[0]
                for it in (None, self.learning.precisions)
            )
            if "loss" in exact and "loss" in rounded:
                both = np.stack([it["outputs"] for it in (exact, rounded)])
                is_finite = np.isfinite(both[0])
                if graph.task == "classes":
                    # What a row's logits have in common counts for nothing.
                    rows = np.where(is_finite, both, np.nan).reshape(2, -1, width)
                    both = (rows - np.nanmean(rows, 2, keepdims=True)).reshape(2, -1)
                both = both[:, is_finite]
                return _size(both[1] - both[0]) / max(_size(both[0]), 1e-30)
        return 0

    def compare(self, twin: Twin, arrays: Arrays, program: Mapping[str, Any]) -> Verdict:
        module, learning, learned = self.module, self.learning, self.learned
        options = {"task": _task(twin.graph).replace("_", "-")}
        # These steps are only taken to leave the first weights, which may be zeros.
        brisk = replace(learning, table={"kind": "adam", "lr": 0.01}, optimizer=None)

        def rehearsed(how: Learning, weights: Arrays) -> list[dict[str, Any]]:
            return piece.rehearsed(program, weights, arrays, options, how.table, STEPS)

        weights = without_unset(twin.weights(), self.calls)
        told = rehearsed(learning if learning.optimizer else brisk, weights)
        is_binary = twin.graph.task == "multi_label"
        is_ranked = twin.graph.task == "classes" and learning.takes_areas
        takes_logits = (
            is_binary or is_ranked or (_may_hide_a_sigmoid(program) and not learning.loss)
        )
        if takes_logits and not learning.allows_probabilities:
            steps = [it["op"] for it in program.get("scorer", ())]
            or_logarithms = is_binary or any({"map": it} in steps for it in ("log", "log1p"))
            with kept(module):
                if _gives_probabilities(twin, told[0]["weights"], learned, or_logarithms):
                    return Verdict(gives_probabilities=True)
        with kept(module):
            difference, is_lasting = _first_difference(twin, learning, learned, told)
        if self.provokes_ties:
            return Verdict(passing=difference)
        if why := guesses.one_that_matters(twin, weights, learned, self.reads("known_label")):
            return Verdict(difference or "the outputs", why=why)
        if is_lasting:
            return Verdict(difference)
        if twin.drawn > self.calls[0].draws:
            return Verdict(f"their random draws, {twin.drawn} in torch for {self.calls[0].draws}")
        asleep = _asleep(told[1]["weights"], learned & self.calls[0].reached)
        # Rounding at a kink or a tie explains a passing difference in a gradient, but no other.
        if asleep or (difference and not difference.startswith(GRADIENT)):
            told = rehearsed(brisk, told[-1]["weights"] | asleep)
            with kept(module), contextlib.suppress(Undecided):
                later, is_lasting = _first_difference(twin, brisk, learned, told)
        return Verdict(later) if is_lasting else Verdict(passing=difference)


def _asleep(weights: Arrays, learned: set[str]) -> Arrays:
    """Other numbers for those that begin at zero, and that a warm-up has left there."""
    dice, names = np.random.default_rng(0), (it for it in sorted(learned) if "bias" not in it)
    found = (it for it in names if np.abs(weights[it]).max() < _ASLEEP)
    return {it: dice.uniform(0.01, 0.1, weights[it].shape).astype("f4") for it in found}


def _may_hide_a_sigmoid(program: Mapping[str, Any]) -> bool:
    """The engine takes a decoder's scores for logits unless its very last step is a sigmoid."""
    steps = [it["op"] for it in program.get("scorer", ())]
    maps = ("sigmoid", "exp", "expm1", "tanh", "erf", *({"shift": it} for it in (0.5, 1, 3)))
    # A last `select` is a clamp. A cosine of positive rows has none of these, and is a sound logit.
    has_one = (
        any({"map": it} in steps for it in maps) or "power" in steps or steps[-1:] == ["select"]
    )
    return has_one and steps[-1] != {"map": "sigmoid"}


def _gives_probabilities(
    twin: Twin, weights: Arrays, learned: set[str], or_logarithms: bool
) -> bool:
    """In the later tries, each tensor is moved with a sign of its own."""
    dice, least, most = np.random.default_rng(0), np.inf, -np.inf
    for sizes in ([0], [1], [-1], [30], [-30], *[[30, 1, 0, -1, -30]] * 12):
        moved = {
            it: weights[it] + dice.choice(sizes) * dice.random(weights[it].shape)
            for it in sorted(learned)
        }
        outputs = twin.predict(weights | moved, 0)[PREDICTIONS]
        outputs = outputs[~np.isnan(outputs)]
        least, most = outputs.min(initial=least), outputs.max(initial=most)
        if most > (1 + SHAKING if least >= -SHAKING else _LOG_OF_ONE):
            return False
    return bool(most > 0.5 if least >= -SHAKING else or_logarithms and least < np.log(0.5) < most)


def _shape_of(arrays: Arrays, graph: GraphShape) -> GraphShape:
    vertices, edges = len(arrays["y"]), arrays["edge_index"].shape[1]
    sizes = np.bincount(arrays["node_type"]).tolist() if graph.kinds else []
    kinds = graph.kinds and replace(graph.kinds, sizes=sizes, counts=sizes)
    return replace(graph, vertices=vertices, table_rows=vertices, edges=edges, kinds=kinds)


def _first_difference(
    twin: Twin, learning: Learning, learned: set[str], told: list[dict[str, Any]]
) -> tuple[str, bool]:
    """And whether most steps have one. In just one, a rounding may have crossed a kink."""
    each: list[dict[str, float]] = []
    for now, after in itertools.pairwise(told):
        weights = now["weights"]
        ours = {OUTPUTS: now["outputs"], PREDICTIONS: now["predictions"], "the loss": now["loss"]}
        ours |= {f"`{name}`": it for name, it in after["weights"].items() if name not in learned}
        ours |= {f"{GRADIENT}`{name}`": now["gradient"][name] for name in learned}
        try:
            found = _differences(
                ours, functools.partial(twin.train, weights, learning.loss, learned)
            )
        except Undecided:
            if not each:
                raise
            break
        if learning.optimizer is not None:
            stepped = twin.step(learning, weights, now["gradient"])
            stepped = {name: it for name, it in stepped.items() if name in learned}
            found |= _step_differences(weights, after["weights"], stepped)
        each.append(found)
    if not each:
        raise Undecided("its loss or a gradient is not finite")
    if not any(each):
        return "", False
    step, found = next((at, it) for at, it in enumerate(each, 1) if it)
    name = next(iter(found))
    return f"{name} {_by(found[name])} in step {step}", sum(map(bool, each)) > len(each) / 2


def _by(share: float) -> str:
    return f"by {100 * share:.2g}%" if share < 0.995 else "entirely"


def _parting(twin: Twin, graph: GraphShape, training: bool) -> str:
    """The user's line after which their code goes one way in torch, and another in a trace."""
    with kept(twin.module):
        _, real = _steps_of(lambda: twin.call(training))
    _, traced = _steps_of(lambda: record(twin.module, graph, set(), training))
    shared = {it[0] for it in real} & {it[0] for it in traced}
    real, traced = ([it for it in steps if it[0] in shared] for steps in (real, traced))
    unlike = (at for at, (a, b) in enumerate(zip(real, traced, strict=False)) if a != b)
    at = next(unlike, 0)
    return quoted(*real[at - 1][:2]) if at else ""


def _steps_of(run: Callable[[], Any]) -> tuple[Any, list[tuple[Any, int, int]]]:
    """Its result, and the instructions of the user's code that it went through."""
    steps = []

    def listen(frame: Any, event: str, _: Any) -> Any:
        if event == "opcode" and frame.f_lineno:
            steps.append((frame.f_code, frame.f_lineno, frame.f_lasti))
        frame.f_trace_opcodes = is_users(frame)
        return listen if frame.f_trace_opcodes else None

    before = sys.gettrace()
    sys.settrace(listen)
    try:
        return run(), steps
    finally:
        sys.settrace(before)


def would_use(module: Module, dataset: PathLike, meta: Mapping[str, Any], offer: Offer) -> bool:
    """Whether the module gives other rows with it. What fails with it was not meant for it."""
    graph = GraphShape.of(meta)
    with (
        contextlib.suppress(Exception, Undecided, Unsupported),
        _on_a_piece(module, graph) as sizes,
    ):
        made = piece.sampled(dataset, meta, sizes, {})
        arrays = piece.finished(made, meta, _task(graph), graph.outputs, may_take_a_matrix(module))
        twin, results = Twin(module, arrays, graph, {"nodes": []}), []
        twin.inputs |= {} if graph.kinds else {"node_type": torch.arange(sum(sizes)) % 2}
        for twin.offer in (None, offer):
            with kept(module), same_draws():
                results.append(twin.call(True))
        plain, given = results
        if isinstance(given, torch.Tensor) and given.shape == plain.shape:
            return not torch.allclose(plain, given, 0, 0, equal_nan=True)
        # For links that is the score of a pair, which `decoders.py` judges.
        return graph.task != "links"
    return False


def parts_when_tiny(module: Module, meta: Mapping[str, Any]) -> bool:
    """Whether the user's code goes another way for kinds that are smaller than any in a trace."""
    graph = GraphShape.of(meta)

    def steps(sizes: list[int]) -> Any:
        made = piece.made_up(meta, sizes)
        arrays = piece.finished(made, meta, _task(graph), graph.outputs, False)
        twin = Twin(module, arrays, graph, {"nodes": []})
        with kept(module):
            return _steps_of(lambda: twin.call(False))[1]

    with (
        contextlib.suppress(Exception, Undecided, Unsupported),
        _on_a_piece(module, graph) as sizes,
    ):
        return bool(steps(sizes) != steps([1] * len(sizes)))
    return False


def takes_relations_by_name(module: Module, meta: Mapping[str, Any]) -> bool:
    """Whether it gives the very same numbers when the dictionaries list relations in other orders.

    A swap and a rotation make every order between them.
    """
    graph = GraphShape.of(meta)
    if not (kinds := graph.kinds):
        return False
    usual = [*range(len(kinds.relations))]

    def outputs(sizes: list[int], order: list[int]) -> list[torch.Tensor]:
        arrays = piece.finished(
            piece.made_up(meta, sizes), meta, _task(graph), graph.outputs, False
        )
        arrays["edge_type"] = np.argsort(order)[arrays["edge_type"]]
        twin = Twin(module, arrays, graph, {"nodes": []})
        twin.kinds = replace(kinds, relations=[kinds.relations[it] for it in order])
        with kept(module), borrowed(module, torch.clone), same_draws():
            return [twin.call(training).detach() for training in (False, True)]

    with (
        contextlib.suppress(Exception, Undecided, Unsupported),
        _on_a_piece(module, graph) as sizes,
    ):
        first = outputs(sizes, usual)
        others = (outputs(sizes, it) for it in (usual[1::-1] + usual[2:], usual[1:] + usual[:1]))
        is_telling = all(len(it.unique()) > 2 for it in first)
        return is_telling and all(all(map(torch.equal, first, it)) for it in others)
    return False


def check_new_graph(
    module: Module,
    meta: Mapping[str, Any],
    program: Mapping[str, Any],
    dataset: PathLike,
    other: Mapping[str, Any],
    program_for: Callable[[Sequence[Call], int], Mapping[str, Any]],
) -> Verdict:
    """Whether the run's `program` still predicts as torch does, on a piece of the `other` graph.

    A trace makes up larger counts than the true ones, and a piece has smaller ones. So this finds
    a limit on a count, however the module has come by that.
    """
    graph = GraphShape.of(meta).on(other)
    sized = replace(graph, kinds=graph.kinds and replace(graph.kinds, sizes=graph.kinds.counts))
    learned = {it["name"] for it in program["parameters"] if it["role"] == "learned"}

    def compare() -> Verdict:
        with _on_a_piece(module, sized) as sizes:
            unprepare(module)
            width, task = program["nodes"][-1]["width"], _task(graph)
            made = piece.sampled(dataset, other, sizes, {})
            made.pop("y", None)
            arrays = piece.finished(made, meta, task, width, may_take_a_matrix(module))
            twin = Twin(module, arrays, graph, program)
            weights = {name: np.nan_to_num(it) for name, it in twin.weights().items()}
            weights |= _asleep(weights, learned)
            given = weights, arrays, {"task": task.replace("_", "-")}
            if not (verdict := _predicted(twin, program, *given)).difference:
                return verdict
            # A branch that a trace follows is told by the signature, so the piece may take its own.
            with contextlib.suppress(Exception, Unsupported):
                calls = record(module, _shape_of(arrays, graph), learned, True, False)
                return _predicted(twin, program_for(calls, sum(sizes)), *given)
            return verdict

    return _judged(compare)


def _outline(module: Module, graph: GraphShape) -> Any:
    with contextlib.suppress(Exception, Unsupported):
        return record(module, graph, set(), False)[0].outline()


def _predicted(
    twin: Twin, program: Mapping[str, Any], weights: Arrays, arrays: Arrays, options: dict[str, Any]
) -> Verdict:
    (told,) = piece.rehearsed({**program, "loss": None}, weights, arrays, options, {}, 0)
    ours = {PREDICTIONS: told["predictions"]}
    found = _differences(ours, functools.partial(twin.predict, weights))
    what = " ".join(f"{name} {_by(it)}" for name, it in found.items())
    is_clear = found.get(PREDICTIONS, 0) > TOLERANCE_OF_A_COPY
    return Verdict(what) if is_clear else Verdict(passing=what)


def check_copy(module: Module, meta: Mapping[str, Any], program: Mapping[str, Any]) -> Verdict:
    """Whether what `to_pyg` returns predicts as the run's `program` does.

    The graph is made up, since the run's may be out of reach by now.
    """
    graph = GraphShape.of(meta)

    def compare() -> Verdict:
        with _on_a_piece(module, graph) as sizes:
            width, simple = program["nodes"][-1]["width"], may_take_a_matrix(module)
            task = _task(graph)
            arrays = piece.finished(piece.made_up(meta, sizes), meta, task, width, simple)
            twin, done = Twin(module, arrays, graph, program), meta.get("preparation", {})
            options = {"task": task.replace("_", "-")} | {it: done.get(it) for it in OPTIONS}
            weights = twin.weights()
            if weights.keys() != {it["name"] for it in program["parameters"]}:
                raise Undecided("the record of the run's operations is another module's")
            verdict = _predicted(twin, program, weights, arrays, options)
            on_the_piece = verdict.difference and _outline(module, _shape_of(arrays, graph))
        if on_the_piece and on_the_piece != _outline(module, graph):
            raise Undecided("it computes something else on a small graph")
        return verdict

    return _judged(compare)
