"""Tells the user whose `on_epoch` changes the module, the loss or the optimizer, to no effect."""

import contextlib
import re
from collections.abc import Callable, Iterator
from typing import Any

from torch.nn import Module

from stratum._command import warn
from stratum.tracing import guard, loss
from stratum.tracing.module import GraphShape, as_left_by, record
from stratum.tracing.refusal import Unsupported
from stratum.tracing.state import settings, words

_MOST_EPOCHS_UNSEEN = 64
_STATISTIC = re.compile("running_|num_batches_tracked")


class _Watch:
    def __init__(self, module: Module, graph: GraphShape, learning: guard.Learning) -> None:
        self.module, self.graph, self.learning = module, graph, learning
        self.calls, self.is_on = 0, True
        self.kept, self.computed, self.options = self._kept(), self._computed(), self._options()

    def _kept(self) -> Any:
        root = [self.module, self.learning.loss]
        return settings(root), words(root)

    def _computed(self) -> Any:
        with contextlib.suppress(Exception, Unsupported):
            calls, own = record(self.module, self.graph, set(), True, False), self.learning.loss
            with as_left_by(calls[0]):
                program = own and loss.trace(own, self.graph, calls[0].is_flat)[0]
            return [it.outline() for it in calls], program

    def _options(self) -> Any:
        """A scheduler that the job was given may well be stepped along, for its rates."""
        skipped = ("params", "lr") if self.learning.scheduler else ("params",)
        groups = getattr(self.learning.optimizer, "param_groups", ())
        options = [{k: repr(it) for k, it in each.items() if k not in skipped} for each in groups]
        # Loading the run's weights changes no buffer but for the statistics.
        buffers = (it for name, it in self.module.named_buffers() if not _STATISTIC.search(name))
        numbers = [repr(it.item()) for it in buffers if it.numel() == 1]
        return options, numbers, [it.requires_grad for it in self.module.parameters()]

    def look(self) -> None:
        if not self.is_on:
            return
        self.kept, before = self._kept(), self.kept
        is_retraced = self.kept != before and self._computed() != self.computed
        if is_retraced or self._options() != self.options:
            self.is_on = False
            warn(
                "`on_epoch` has changed the module, the loss or the optimizer, and the run goes on "
                "with them as they were when it began. For a rate, use `Job(scheduler=)`; for "
                "anything else, end the run and begin another from `to_pyg()`"
            )


@contextlib.contextmanager
def watched(
    on_epoch: Callable[[Any], object], module: Module, graph: GraphShape, learning: guard.Learning
) -> Iterator[Callable[[Any], None]]:
    """Gives `on_epoch` again. Epochs may be short, so it looks only now and then."""
    watch = _Watch(module, graph, learning)

    def call(epoch: Any) -> None:
        # One that ends the run may have changed something for the next.
        watch.is_on, was_on = False, watch.is_on
        on_epoch(epoch)
        watch.is_on = was_on
        watch.calls += 1
        if watch.calls.bit_count() == 1 or watch.calls % _MOST_EPOCHS_UNSEEN == 0:
            watch.look()

    yield call
    watch.look()
