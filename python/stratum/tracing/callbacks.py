"""Stops a run whose `on_epoch` changes what is trained, since no machine would hear of it."""

import contextlib
import time
from collections.abc import Callable, Iterator
from typing import Any

from torch.nn import Module

from stratum._command import warn
from stratum.errors import UnsupportedOperationError
from stratum.tracing import guard, loss
from stratum.tracing.hush import quietly
from stratum.tracing.layers import needed
from stratum.tracing.module import GraphShape, as_left_by, record
from stratum.tracing.refusal import Unsupported, definition
from stratum.tracing.state import settings, words

# Epochs may be short, so after a look at the module it rests so many times as long.
_REST = 10
_ADVICE = (
    "For a rate, use `Job(scheduler=)`; for anything else, end the run and begin another from "
    "`to_pyg()`"
)


class _Watch:
    def __init__(
        self, on_epoch: Any, module: Module, graph: GraphShape, learning: guard.Learning
    ) -> None:
        self.on_epoch, self.module, self.graph, self.learning = on_epoch, module, graph, learning
        self.root, self.due, self.has_warned = [module, learning.loss], 0.0, False
        self.kept, self.computed = self._kept(), self._computed()

    def _kept(self) -> Any:
        flags = [it.requires_grad for it in self.module.parameters()]
        return settings(self.root), words(self.root), flags

    def _computed(self) -> tuple[Any, Any]:
        """In training and in evaluation. The first is None if it is in no state to train."""
        with contextlib.suppress(Exception, Unsupported), quietly(self.root):
            training, evaluation = record(self.module, self.graph, set(), True, False)
            with as_left_by(training):
                own = self.learning.loss
                program = own and loss.trace(own, self.graph, training.is_flat)[0]
            # Loading the run's weights changes no buffer that training reads.
            read = {name for it in needed([training.output]) for name in it.parameters}
            buffers = (it for name, it in self.module.named_buffers() if name in read)
            numbers = [it.detach().float().cpu().numpy().tobytes() for it in buffers]
            trained = training.outline(), training.reached, numbers, program
            return trained if training.reached else None, evaluation.outline()
        return None, None

    def call(self, epoch: Any) -> None:
        groups = getattr(self.learning.optimizer, "param_groups", ())
        before = [{k: repr(it) for k, it in each.items() if k != "params"} for each in groups]
        step = getattr(self.learning.scheduler, "last_epoch", None)
        self.on_epoch(epoch)
        # The job's scheduler may well be stepped along, for its rates.
        is_stepped = step != getattr(self.learning.scheduler, "last_epoch", None)
        for old, new in zip(before, groups, strict=False):
            for key in old.keys() - ({"lr"} if is_stepped else set()):
                if old[key] != repr(new.get(key)):
                    self._refuse(f"the optimizer's `{key}`")

    def look(self, is_sure: bool) -> None:
        """One cannot be sure of a module that changes by merely being evaluated."""
        start = time.monotonic()
        self.kept, before = self._kept(), self.kept
        if self.kept != before and (now := self._computed()) != self.computed:
            if is_sure and None not in (now[0], self.computed[0]) and now[0] != self.computed[0]:
                self._refuse("how the module or the loss trains")
            if not self.has_warned:
                self.has_warned = True
                warn(f"`on_epoch` has changed the module, and the run goes on as it was. {_ADVICE}")
        self.due = time.monotonic() + _REST * (time.monotonic() - start)

    def _refuse(self, what: str) -> None:
        raise UnsupportedOperationError(
            f"`on_epoch` has changed {what}, which cannot reach the machines. The run's epochs are "
            f"as without that, and the job as it began resumes it. {_ADVICE}"
            f"{definition(self.on_epoch)}"
        )


@contextlib.contextmanager
def watched(
    on_epoch: Callable[[Any], object],
    module: Module,
    graph: GraphShape,
    learning: guard.Learning,
    epochs: int,
    keeps_its_graph: bool,
) -> Iterator[Callable[[Any], None]]:
    """Gives `on_epoch` again. A call that ends the run may change anything, for the next run."""
    watch, is_unseen = _Watch(on_epoch, module, graph, learning), False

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

    yield call
    if is_unseen:
        watch.look(not keeps_its_graph)
