"""Stops a run whose `on_epoch` changes what is trained, since no machine would hear of it."""

import contextlib
import re
import time
from collections.abc import Callable, Iterator
from typing import Any

from stratum._command import warn
from stratum.errors import UnsupportedOperationError
from stratum.run import Run
from stratum.tracing import guard, loss, outside
from stratum.tracing.inputs import GraphShape
from stratum.tracing.layers import needed
from stratum.tracing.module import as_left_by, record
from stratum.tracing.refusal import Unsupported, definition
from stratum.tracing.state import changes, kept, listed, names_any, readings
from stratum.tracing.weights import Edit, Origins, Writes

# Epochs may be short, so after a look at the module it rests so many times as long.
_REST = 10
_PROGRESS = re.compile("optimizer|last_epoch|_last_lr|_step_count|T_cur|T_i")
_OTHER_WEIGHTS = "the module's weights to others than the run's"
_ADVICE = (
    "For a rate, use `Job(scheduler=)`; for anything else, end the run and begin another from "
    "`to_pyg()`"
)
_ADVICE_ON_WEIGHTS = "Constrain a weight in `forward`, and try out others in a copy from `to_pyg()`"


class _Watch:
    def __init__(
        self, on_epoch: Any, run: Run, graph: GraphShape, learning: guard.Learning
    ) -> None:
        self.on_epoch, self.module, self.graph, self.learning = on_epoch, run.model, graph, learning
        self.root, self.due, self.warnings = [self.module, learning.loss], 0.0, set[str]()
        # The tensors that training reads. Merely calling the module changes none of them.
        self.read: set[str] = set()
        self.statistics: set[str] = set()
        self.kept, self.computed = self._kept(), self._computed()
        self.origins = Origins(self.module, set(self.read), run)
        self.may_copy = names_any(on_epoch, {"copy_", "load_state_dict"})
        # The weights that the last call set to a linear function of themselves.
        self.computed_weights: set[str] = set()
        groups = getattr(learning.optimizer, "param_groups", ())
        stepped = {id(it) for group in groups for it in group["params"]}
        self.learned = {
            name
            for name, it in self.origins.state().items()
            if it.requires_grad and (id(it) in stepped or not groups)
        }

    def _kept(self) -> dict[str, Any]:
        flags = {"requires_grad": [it.requires_grad for it in self.module.parameters()]}
        own, its = readings(self.module, "self"), readings(self.learning.loss, "loss")
        return flags | {name: [own.get(name), its.get(name)] for name in own | its}

    def _computed(self) -> tuple[Any, Any]:
        """In training and in evaluation. The first is None if it is in no state to train."""
        own, ignore_state = self.learning.loss, self.learning.ignore_state
        with (
            contextlib.suppress(Exception, Unsupported),
            kept(self.root),
            outside.refused(self.module, own, ignore_state),
        ):
            training, evaluation = record(self.module, self.graph, set(), True, False)
            with as_left_by(training):
                program = own and loss.trace(own, self.graph, training.is_flat, ignore_state)
            self.read = {name for it in needed([training.result]) for name in it.parameters}
            self.statistics = {it.buffer for it in training.statistics}
            trained = training.outline(), training.reached, program
            return trained if training.reached else None, evaluation.outline()
        return None, None

    def _stepping(self) -> dict[tuple[int, str], str]:
        """The settings of each of the optimizer's groups, and of the scheduler."""
        groups = getattr(self.learning.optimizer, "param_groups", ())
        found = {(-1, "the optimizer's `param_groups`"): repr(len(groups))}
        for at, group in enumerate(groups):
            own = group | {"params": [id(it) for it in group["params"]]}
            found |= {(at, f"the optimizer's `{key}`"): repr(it) for key, it in own.items()}
        schedulers = [self.learning.scheduler]
        for at, scheduler in enumerate(schedulers):
            for key, it in getattr(scheduler, "__dict__", {}).items():
                if key == "_schedulers":
                    schedulers += it
                elif not _PROGRESS.match(key):
                    found[~at, f"the scheduler's `{key}`"] = repr(readings([it], key))
        return found

    def call(self, epoch: Any) -> None:
        before, step = self._stepping(), getattr(self.learning.scheduler, "last_epoch", None)
        with Writes(self.origins, self.statistics) as writes:
            self.on_epoch(epoch)
        for name in sorted(writes.edited(Edit.CONSTRAINT)):
            self._refuse(f"`{name}`", _ADVICE_ON_WEIGHTS)
        self.computed_weights = writes.edited(Edit.LINEAR)
        if self.computed_weights & self.statistics:
            self._warn(_OTHER_WEIGHTS, _ADVICE_ON_WEIGHTS)
        # The job's scheduler may well be stepped along, for its rates.
        is_stepped = step != getattr(self.learning.scheduler, "last_epoch", None)
        after = self._stepping()
        for (at, what), old in before.items():
            if old != after.get((at, what)) and not (is_stepped and what.endswith("`lr`")):
                self._refuse(what)

    def look(self, is_sure: bool) -> None:
        """One cannot be sure of a module that changes by merely being evaluated."""
        start = time.monotonic()
        self.kept, before = self._kept(), self.kept
        changed = changes(before, self.kept)
        is_changed = set(changed) - listed(changed, self.learning.ignore_state)
        if is_changed and (now := self._computed()) != self.computed:
            if is_sure and None not in (now[0], self.computed[0]) and now[0] != self.computed[0]:
                self._refuse("how the module or the loss trains")
            self._warn("the module", _ADVICE)
        buffers = dict(self.module.named_buffers())
        strangers = self.origins.strangers(self.computed_weights)
        # Whole weights may well be brought in to be evaluated, as an average of epochs is.
        is_most = len(self.learned & strangers.keys()) > max(len(self.learned) / 2, 1)
        is_whole = is_most and (self.may_copy or self.origins.has_exported)
        for name, is_loaded in strangers.items():
            if not is_whole and (is_sure if name in buffers else not is_loaded):
                self._refuse(f"`{name}`", _ADVICE_ON_WEIGHTS)
            self._warn(_OTHER_WEIGHTS, _ADVICE_ON_WEIGHTS)
        self.due = time.monotonic() + _REST * (time.monotonic() - start)

    def _warn(self, what: str, advice: str) -> None:
        if what not in self.warnings:
            self.warnings.add(what)
            warn(f"`on_epoch` has changed {what}, and the run goes on as it was. {advice}")

    def _refuse(self, what: str, advice: str = _ADVICE) -> None:
        raise UnsupportedOperationError(
            f"`on_epoch` has changed {what}, which cannot reach the machines. The run's epochs are "
            f"as without that, and the job as it began resumes it. {advice}"
            f"{definition(self.on_epoch)}"
        )


@contextlib.contextmanager
def watched(
    on_epoch: Callable[[Any], object],
    run: Run,
    graph: GraphShape,
    learning: guard.Learning,
    epochs: int,
    keeps_its_graph: bool,
) -> Iterator[Callable[[Any], None]]:
    """Gives `on_epoch` again. A call that ends the run may change anything, for the next run."""
    watch, is_unseen = _Watch(on_epoch, run, graph, learning), False

    def call(epoch: Any) -> None:
        nonlocal is_unseen
        is_unseen, was_unseen = False, is_unseen
        if epoch.epoch >= epochs:
            if was_unseen:
                watch.look(not keeps_its_graph)
            on_epoch(epoch)
            return
        watch.call(epoch)
        is_unseen = time.monotonic() < watch.due
        if not is_unseen:
            watch.look(not keeps_its_graph)

    with watch.origins.following():
        yield call
    if is_unseen:
        watch.look(not keeps_its_graph)
