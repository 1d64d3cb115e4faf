"""Holds a traced program against the user's real module, loss and optimizer, on a small graph.

No list of what to refuse is complete, and this catches what the list lacks. The engine takes a few
steps. Before each, torch is given the engine's weights, and its optimizer the engine's gradient, so
that no rounding grows from step to step. A result counts as different only if it is much further
from torch's than torch's own moves when its inputs change in their last digits.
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
from torch.nn import Module, functional

from stratum._command import PathLike
from stratum.errors import BadInputError, StratumError
from stratum.tracing import draws, piece
from stratum.tracing.inputs import GraphShape
from stratum.tracing.kinds import LABELS
from stratum.tracing.module import (
    Call,
    Offer,
    call_with,
    forget_caches,
    may_take_a_matrix,
    record,
    same_draws,
    state_of,
    tables_of,
)
from stratum.tracing.piece import Arrays
from stratum.tracing.prepared import OPTIONS, sparse_matrix, unprepare
from stratum.tracing.refusal import Unsupported, is_users, quoted
from stratum.tracing.state import borrowed, kept

STEPS = 3
# A graph that is small enough keeps its number of vertices, which a model may have written out.
VERTICES, MOST_VERTICES, MOST_WITH_A_TABLE = 509, 1024, 8192
# A large model gets fewer, since the check takes time for each weight and vertex.
_MANY_WEIGHTS, _FEW_VERTICES = 2_000_000, 131
# Results may differ by this share of their size, plus some times what a shaking moves them by.
TOLERANCE, SHAKING, SHAKES, TIMES_THE_SHAKING = 1e-4, 1e-6, 4, 10
# Trained weights were never meant for a made-up graph, on which they may round badly.
TOLERANCE_OF_A_COPY = 0.01
# A gradient that is zero but for rounding is measured by this share of the largest.
LEAST_SHARE = 0.03
# As it is after a small number is added, to keep a logarithm finite.
_LOG_OF_ONE = 1e-3

_OUTPUTS, _PREDICTIONS = "the outputs in training", "the outputs in evaluation"
_GRADIENT = "the gradient of "


@dataclass(frozen=True)
class Verdict:
    """With neither a `difference` nor a `doubt`, the two agree."""

    # The first result that differs, and the user's line at which torch first goes another way.
    difference: str = ""
    place: str = ""
    # Why nothing could be compared, and whether that is news to the user.
    doubt: str = ""
    is_news: bool = False
    # A result that differs in only a few of the steps, or in a copy by only a little.
    passing: str = ""
    # Whether the outputs for binary labels stay within 0 and 1, or under 0, whatever the weights.
    gives_probabilities: bool = False

    @property
    def is_of_gradients_alone(self) -> bool:
        return (self.difference or self.passing).startswith(_GRADIENT)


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


class Undecided(BaseException):
    """torch did something that the engine cannot be made to repeat."""


class _Twin:
    """The user's module in torch, on a piece. It draws and scores as the `program` does."""

    def __init__(
        self,
        module: Module,
        arrays: Arrays,
        graph: GraphShape,
        program: Mapping[str, Any],
        is_flat: bool = False,
    ) -> None:
        self.module, self.state, self.graph = module, state_of(module), graph
        dtype = next((it.dtype for it in self.state.values()), torch.float32)
        made = {name: torch.tensor(it) for name, it in arrays.items() if name != "num_nodes"}
        self.inputs = {k: it.to(dtype) if it.is_floating_point() else it for k, it in made.items()}
        self.y, self.mask = self.inputs["y"], self.inputs["train_mask"]
        self.y = self.y.flatten() if is_flat else self.y
        if graph.task == "links":
            *_, self.negative_shares = map(self.inputs.pop, (*LABELS, "negative_shares"))
        self.last_step_of_scores = program.get("scorer", [{}])[-1].get("op")
        self.draws = program, piece.places(arrays, bool(graph.kinds))
        self.keeps_ties = False
        self.offer: Offer | None = None
        self.each_pass: Callable[[], contextlib.AbstractContextManager[Any]]
        self.each_pass = contextlib.nullcontext
        self.ones = torch.ones(arrays["edge_index"].shape[1], dtype=dtype)

    def weights(self) -> Arrays:
        return {name: _array(it).astype("f4") for name, it in self.state.items()}

    def load(self, weights: Arrays, shake: Callable[[Any], Any] = lambda it: it) -> None:
        for name, tensor in self.state.items():
            tensor.grad, tensor.data = None, shake(torch.tensor(weights[name], dtype=tensor.dtype))

    def call(self, training: bool, shake: Callable[[Any], Any] = lambda it: it) -> torch.Tensor:
        inputs = {name: shake(it.clone()) for name, it in self.inputs.items()}
        if "edge_weight" in inputs:
            inputs["edge_weight"] = _alike(shake, self.inputs["edge_weight"])
        extras = {}
        if may_take_a_matrix(self.module):
            values = inputs.get("edge_weight", self.ones)
            extras["adj_t"] = sparse_matrix(inputs["edge_index"].flip(0), values, len(self.y))
        self.module.train(training)
        with torch.set_grad_enabled(training):
            return call_with(self.module, inputs, extras, self.offer, self.graph.kinds)

    def _compared(self, outputs: torch.Tensor) -> np.ndarray[Any, Any]:
        return _array(piece.shown(outputs.flatten()) if self.last_step_of_scores else outputs)

    def _shaker(self, seed: int) -> Callable[[torch.Tensor], torch.Tensor]:
        return functools.partial(_alike, _shaker(seed)) if self.keeps_ties else _shaker(seed)

    def predict(self, weights: Arrays, seed: int) -> Arrays:
        self.load(weights, self._shaker(seed))
        with self.each_pass():
            return {_PREDICTIONS: self._compared(self.call(False, self._shaker(seed and -seed)))}

    def train(self, weights: Arrays, loss: Any, learned: set[str], seed: int) -> Arrays:
        """In the order in which they are made. A `seed` other than 0 shakes all inputs."""
        self.load(weights, self._shaker(seed))
        with self.each_pass(), draws.Rehearsed(*self.draws), torch.enable_grad():
            outputs = self.call(True, self._shaker(seed and -seed))
            results = {_OUTPUTS: self._compared(outputs)}
            # `checkpoint` updates statistics again on the way back, and is ignored.
            results |= {f"`{k}`": _array(it) for k, it in self.state.items() if k not in learned}
            if self.last_step_of_scores:
                value = self.loss_of_pairs(outputs.flatten(), loss)
            elif self.graph.task == "links":
                value = self.usual_loss(outputs[self.mask], self.y[self.mask])
            else:
                value = (loss or self.usual_loss)(outputs[self.mask], self.y[self.mask]).mean()
            value.backward()
        gradients = {
            f"{_GRADIENT}`{name}`": np.zeros(it.shape) if it.grad is None else _array(it.grad)
            for name, it in reversed(self.state.items())
            if name in learned
        }
        self.reached = {name for name in learned if self.state[name].grad is not None}
        return results | {"the loss": _array(value)} | self.predict(weights, seed) | gradients

    def loss_of_pairs(self, scores: torch.Tensor, loss: Any) -> torch.Tensor:
        if loss:
            true, false = scores[: piece.PAIRS], scores[piece.PAIRS :]
            total: torch.Tensor = loss(true, torch.ones_like(true)).mean()
            for share in self.negative_shares.unique():
                some = false[self.negative_shares == share]
                total = total + loss(some, torch.zeros_like(some)).mean() * share * len(some)
            return total / 2
        logits = scores.logit() if self.last_step_of_scores == {"map": "sigmoid"} else scores
        true, false = -logits[: piece.PAIRS], logits[piece.PAIRS :]
        return functional.softplus(true).mean() + functional.softplus(false) @ self.negative_shares

    def usual_loss(self, outputs: torch.Tensor, y: torch.Tensor) -> torch.Tensor:
        if self.graph.task == "classes":
            return functional.cross_entropy(outputs.reshape(len(y), -1), y)
        is_binary = self.graph.task == "multi_label"
        loss = functional.binary_cross_entropy_with_logits if is_binary else functional.mse_loss
        return loss(outputs, y.to(outputs.dtype))

    def step(self, learning: Learning, weights: Arrays, gradient: Arrays) -> Arrays:
        self.load(weights)
        for name in self.reached:
            self.state[name].grad = torch.tensor(gradient[name], dtype=self.state[name].dtype)
        if learning.clip_grad_norm:
            torch.nn.utils.clip_grad_norm_(self.state.values(), learning.clip_grad_norm)
        learning.optimizer.step()
        if learning.scheduler is not None:
            learning.scheduler.step()
        return {name: _array(it) for name, it in self.state.items()}


def _array(tensor: torch.Tensor) -> np.ndarray[Any, Any]:
    return np.array(tensor.detach().to_dense().double().numpy())


def _shaker(seed: int) -> Callable[[torch.Tensor], torch.Tensor]:
    generator = torch.Generator().manual_seed(seed)

    def shake(x: torch.Tensor) -> torch.Tensor:
        if not seed or not x.is_floating_point():
            return x
        return x * (1 + SHAKING * torch.randn(x.shape, generator=generator, dtype=x.dtype))

    return shake


def _alike(shake: Callable[[Any], Any], x: torch.Tensor) -> Any:
    """Equal numbers stay equal, or the shaking would explain away their ties for a maximum."""
    distinct, each = x.unique(return_inverse=True)
    return shake(distinct)[each]


def _size(x: Any) -> float:
    # The threads of BLAS would spin for each other.
    flat = np.ravel(x)
    return float(np.sqrt(np.einsum("i,i", flat, flat, dtype="f8")))


def _differences(ours: Arrays, in_torch: Callable[[int], Arrays]) -> dict[str, float]:
    """Those results that differ, each with its distance as a share of its size."""
    theirs = in_torch(0)
    if not all(np.isfinite(it).all() for each in (ours, theirs) for it in each.values()):
        raise Undecided("its numbers are not finite there")
    sizes = {name: _size(it) for name, it in theirs.items()}
    largest = max((it for name, it in sizes.items() if name.startswith(_GRADIENT)), default=0)
    gaps = {}
    for name, it in theirs.items():
        size = max(sizes[name], LEAST_SHARE * largest * name.startswith(_GRADIENT), 1e-30)
        if (gap := _size(ours[name].ravel() - it.ravel())) > TOLERANCE * size:
            gaps[name] = gap - TOLERANCE * size, gap / size
    for seed in range(1, SHAKES + 1):
        shaken = in_torch(seed) if gaps else {}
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
def _on_a_piece(module: Module, graph: GraphShape, *others: Any) -> Iterator[int]:
    """Lends the module and `others` for a graph of as many vertices as this gives."""
    if any(it.is_inference() or not it.is_leaf for it in state_of(module).values()):
        raise Undecided("its tensors cannot be borrowed")
    tables = tables_of(module, graph)
    is_small = graph.vertices <= (MOST_WITH_A_TABLE if tables else MOST_VERTICES)
    weights = sum(it.numel() for it in module.parameters() if id(it) not in tables)
    most = VERTICES if weights < _MANY_WEIGHTS else _FEW_VERTICES
    sizes = graph.kinds.sizes if graph.kinds else [graph.vertices]
    fewer = (
        graph.kinds.fewer(piece.KINDS_VERTICES) if graph.kinds else sizes if is_small else [most]
    )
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
        yield sum(fewer)


def _judged(compare: Callable[[], Verdict], graph: GraphShape) -> Verdict:
    try:
        return compare()
    except (Undecided, BadInputError) as error:
        # What is wrong with the job itself, the command that gets it will say.
        return Verdict(doubt=str(error))
    except (Exception, Unsupported) as error:
        # What fails in torch on a graph of the real size has no result there to be held against.
        is_news = isinstance(error, StratumError | OSError) or graph.vertices > MOST_VERTICES
        return Verdict(doubt=f"{type(error).__name__}: {error}", is_news=is_news)


def _task(graph: GraphShape) -> str:
    """Unless the module scores pairs itself, its embeddings are drawn towards random targets."""
    return "regression" if graph.task == "links" else graph.task


def check_training(
    module: Module,
    dataset: PathLike,
    meta: Mapping[str, Any],
    learning: Learning,
    learned: set[str],
    calls: tuple[Call, Call],
    program_for: Callable[[int], Mapping[str, Any]],
    provokes_ties: bool = False,
) -> Verdict:
    """`calls` train and evaluate, and `program_for` writes them for a number of vertices."""
    graph, (training, _) = GraphShape.of(meta), calls
    task, others = _task(graph), (learning.loss, learning.optimizer, learning.scheduler)

    def compare() -> Verdict:
        with _on_a_piece(module, graph, *others) as vertices:
            unprepare(module)
            arrays = (
                piece.made_up(meta, vertices)
                if graph.kinds
                else piece.sampled(dataset, meta, vertices)
            )
            width, simple = training.output.width, may_take_a_matrix(module)
            arrays = piece.coarse(arrays) if provokes_ties else arrays
            arrays = piece.finished(arrays, meta, task, width, simple)
            options, program = {"task": task.replace("_", "-")}, program_for(vertices)
            if graph.task == "links" and not training.score:
                program = {**program, "loss": None}
            twin = _Twin(module, arrays, graph, program, training.is_flat)
            twin.keeps_ties = provokes_ties
            if learning.ignore_state:
                # A count stays where a trace has seen it, so it sets off no saving of these rows.
                twin.each_pass = lambda: kept([module, learning.loss])
            # Steps are then only taken to leave the first weights, which may be zeros.
            table = learning.table if learning.optimizer else {"kind": "adam", "lr": 0.01}
            told = piece.rehearsed(program, twin.weights(), arrays, options, table, STEPS)
            with kept(module):
                if task == "multi_label" and _gives_probabilities(
                    twin, told[0]["weights"], learned
                ):
                    return Verdict(gives_probabilities=True)
            with kept(module):
                difference, is_lasting = _first_difference(twin, learning, learned, told)
            if provokes_ties or not is_lasting:
                return Verdict(passing=difference)
            small = _shape_of(arrays, graph)
            again = record(module, small, learned, True, False, shares_ties=training.shares_ties)
            if [it.outline() for it in again] != [it.outline() for it in calls]:
                raise Undecided("it computes something else on a small graph")
            return Verdict(difference, _parting(twin, small, _PREDICTIONS not in difference))

    return _judged(compare, graph)


def _gives_probabilities(twin: _Twin, weights: Arrays, learned: set[str]) -> bool:
    """Or their logarithms. In the later tries, each tensor is moved with a sign of its own."""
    dice, least, most = np.random.default_rng(0), np.inf, -np.inf
    for sizes in ([0], [1], [-1], [30], [-30], *[[30, 1, 0, -1, -30]] * 12):
        moved = {
            it: weights[it] + dice.choice(sizes) * dice.random(weights[it].shape)
            for it in sorted(learned)
        }
        outputs = twin.predict(weights | moved, 0)[_PREDICTIONS]
        outputs = outputs[~np.isnan(outputs)]
        least, most = outputs.min(initial=least), outputs.max(initial=most)
        if most > (1 + SHAKING if least >= -SHAKING else _LOG_OF_ONE):
            return False
    return bool(most > 0.5 if least >= -SHAKING else least < np.log(0.5) < most)


def _shape_of(arrays: Arrays, graph: GraphShape) -> GraphShape:
    vertices, edges = len(arrays["y"]), arrays["edge_index"].shape[1]
    kinds = graph.kinds and replace(graph.kinds, sizes=np.bincount(arrays["node_type"]).tolist())
    return replace(graph, vertices=vertices, table_rows=vertices, edges=edges, kinds=kinds)


def _first_difference(
    twin: _Twin, learning: Learning, learned: set[str], told: list[dict[str, Any]]
) -> tuple[str, bool]:
    """And whether most steps have one. In just one, a rounding may have crossed a kink."""
    each: list[dict[str, float]] = []
    for now, after in itertools.pairwise(told):
        weights = now["weights"]
        ours = {_OUTPUTS: now["outputs"], _PREDICTIONS: now["predictions"], "the loss": now["loss"]}
        ours |= {f"`{name}`": it for name, it in after["weights"].items() if name not in learned}
        ours |= {f"{_GRADIENT}`{name}`": now["gradient"][name] for name in learned}
        try:
            found = _differences(
                ours, functools.partial(twin.train, weights, learning.loss, learned)
            )
        except Undecided:
            break
        if learning.optimizer is not None:
            stepped = twin.step(learning, weights, now["gradient"])
            stepped = {name: it for name, it in stepped.items() if name in learned}
            found |= _step_differences(weights, after["weights"], stepped)
        each.append(found)
    if not each:
        raise Undecided("its numbers are not finite there")
    if not any(each):
        return "", False
    step, found = next((at, it) for at, it in enumerate(each, 1) if it)
    name = next(iter(found))
    return f"{name} {_by(found[name])} in step {step}", sum(map(bool, each)) > len(each) / 2


def _by(share: float) -> str:
    return f"by {100 * share:.2g}%" if share < 0.995 else "entirely"


def _parting(twin: _Twin, graph: GraphShape, training: bool) -> str:
    """The user's line after which their code goes one way in torch, and another in a trace."""
    with kept(twin.module):
        real = _steps_of(lambda: twin.call(training))
    traced = _steps_of(lambda: record(twin.module, graph, set(), training))
    shared = {it[0] for it in real} & {it[0] for it in traced}
    real, traced = ([it for it in steps if it[0] in shared] for steps in (real, traced))
    unlike = (at for at, (a, b) in enumerate(zip(real, traced, strict=False)) if a != b)
    at = next(unlike, 0)
    return quoted(*real[at - 1][:2]) if at else ""


def _steps_of(run: Callable[[], Any]) -> list[tuple[Any, int, int]]:
    steps = []

    def listen(frame: Any, event: str, _: Any) -> Any:
        if event == "opcode" and frame.f_lineno:
            steps.append((frame.f_code, frame.f_lineno, frame.f_lasti))
        frame.f_trace_opcodes = is_users(frame)
        return listen if frame.f_trace_opcodes else None

    before = sys.gettrace()
    sys.settrace(listen)
    try:
        run()
    finally:
        sys.settrace(before)
    return steps


def would_use(module: Module, meta: Mapping[str, Any], offer: Offer) -> bool:
    """Whether the module gives other rows with it. What fails with it was not meant for it."""
    graph = GraphShape.of(meta)
    with (
        contextlib.suppress(Exception, Undecided, Unsupported),
        _on_a_piece(module, graph) as vertices,
    ):
        made = piece.made_up(meta, vertices)
        arrays = piece.finished(made, meta, _task(graph), graph.outputs, may_take_a_matrix(module))
        twin, results = _Twin(module, arrays, graph, {"nodes": []}), []
        twin.inputs |= {} if graph.kinds else {"node_type": torch.arange(vertices) % 2}
        for twin.offer in (None, offer):
            with kept(module), same_draws():
                results.append(twin.call(True))
        plain, given = results
        if isinstance(given, torch.Tensor) and given.shape == plain.shape:
            return not torch.allclose(plain, given, 0, 0, equal_nan=True)
        # For links that is the score of a pair, which `decoders.py` judges.
        return graph.task != "links"
    return False


def check_copy(module: Module, meta: Mapping[str, Any], program: Mapping[str, Any]) -> Verdict:
    """Whether what `to_pyg` returns predicts as the run's `program` does.

    The graph is made up, since the run's may be out of reach by now.
    """
    graph = GraphShape.of(meta)

    def outline(shape: GraphShape) -> Any:
        with contextlib.suppress(Exception, Unsupported):
            return record(module, shape, set(), False)[0].outline()

    def compare() -> Verdict:
        with _on_a_piece(module, graph) as vertices:
            width, simple = program["nodes"][-1]["width"], may_take_a_matrix(module)
            task = _task(graph)
            arrays = piece.finished(piece.made_up(meta, vertices), meta, task, width, simple)
            twin, done = _Twin(module, arrays, graph, program), meta.get("preparation", {})
            options = {"task": task.replace("_", "-")} | {it: done.get(it) for it in OPTIONS}
            weights = twin.weights()
            if weights.keys() != {it["name"] for it in program["parameters"]}:
                raise Undecided("the record of the run's operations is another module's")
            (told,) = piece.rehearsed({**program, "loss": None}, weights, arrays, options, {}, 0)
            ours = {_PREDICTIONS: told["predictions"]}
            found = _differences(ours, functools.partial(twin.predict, weights))
            what = " ".join(f"{name} {_by(it)}" for name, it in found.items())
            is_clear = found.get(_PREDICTIONS, 0) > TOLERANCE_OF_A_COPY
            on_the_piece = is_clear and outline(_shape_of(arrays, graph))
        if on_the_piece and on_the_piece != outline(graph):
            raise Undecided("it computes something else on a small graph")
        return Verdict(what) if is_clear else Verdict(passing=what)

    return _judged(compare, graph)
