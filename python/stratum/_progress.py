"""Follows a training command: its progress bar, and the user's callbacks."""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from tqdm.auto import tqdm

from stratum._command import Command, PathLike
from stratum.errors import StopTraining
from stratum.events import Epoch, Event, EventLog, Stall

_POLL_SECONDS = 0.1


@dataclass
class Watcher:
    """What to do with a run's events as they come."""

    epochs: int
    progress: bool
    on_epoch: Callable[[Epoch], object] | None
    on_stall: Callable[[Stall], object] | None
    _shown: dict[str, float] = field(default_factory=dict)

    def follow(self, run: Path, on_poll: Callable[[], None], *arguments: PathLike) -> None:
        """Runs a command that writes to `run`, until it ends or a callback stops it."""
        log = EventLog(run)
        saved = [event["epoch"] for event in log.new_events() if event["event"] == "epoch_saved"]
        bar = tqdm(
            total=self.epochs,
            initial=max(saved, default=0),
            unit="epoch",
            disable=not self.progress,
        )
        with bar, Command(*arguments) as command:
            try:
                ended = False
                while not ended:
                    ended = command.ends_within(_POLL_SECONDS)
                    command.pass_on_warnings()
                    on_poll()
                    for event in log.new_events():
                        self._handle(event, bar)
            except StopTraining:
                return
            command.output()

    def _handle(self, event: Event, bar: tqdm) -> None:
        match event["event"]:
            case "epoch_saved":
                epoch = Epoch.from_event(event)
                self._shown["loss"] = epoch.loss
                if epoch.val_score is not None:
                    self._shown["val_score"] = epoch.val_score
                bar.set_postfix(self._shown, refresh=False)
                bar.update(epoch.epoch - bar.n)
                if self.on_epoch:
                    self.on_epoch(epoch)
            case "stalled":
                stall = Stall.from_event(event)
                bar.set_description(f"stalled ({stall.reason})")
                if self.on_stall:
                    self.on_stall(stall)
            case "resumed":
                bar.set_description("")
