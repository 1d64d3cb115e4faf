"""Follows a long command: its progress bar, and the user's callbacks."""

import re
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from tqdm.auto import tqdm

from stratum._command import Command, PathLike
from stratum.errors import StopTraining
from stratum.events import Epoch, Event, EventLog, Stall

_POLL_SECONDS = 0.1
# An import or a search that ends sooner shows nothing.
_QUIET_SECONDS = 2
_IMPORT_STEP = re.compile(r"^ *\d+\.\d s  (.*)", re.MULTILINE)
_LIKENESS = re.compile(r"^like .*\n", re.MULTILINE)
_CARRYING = re.compile(r"^carrying over: .*", re.MULTILINE)
_SEARCHED = re.compile(r"^partners: (\d+)/(\d+) questions", re.MULTILINE)


def follow_search(*arguments: PathLike, show: bool) -> None:
    """Runs a `stratum predict` that lists partners, and shows how many questions have theirs."""
    bar = tqdm(desc="partners", unit=" questions", delay=_QUIET_SECONDS, disable=not show)
    with bar, Command("predict", *arguments) as command:
        ended = False
        while not ended:
            ended = command.ends_within(_POLL_SECONDS)
            done = bar.n
            for counts in _SEARCHED.findall(command.new_lines("progress")):
                done, bar.total = map(int, counts)
            bar.update(done - bar.n)
        command.output()


def follow_import(*arguments: PathLike) -> str:
    """Runs `stratum import`, shows the step that it is at, and returns what it has decided."""
    line = tqdm(bar_format="{elapsed} {desc}", delay=_QUIET_SECONDS, leave=False)
    with line, Command("import", *arguments) as command:
        decided, ended = [], False
        while not ended:
            ended = command.ends_within(_POLL_SECONDS)
            decided += _LIKENESS.findall(said := command.new_lines("progress"))
            for step in _IMPORT_STEP.findall(said):
                line.set_description_str(step, refresh=False)
            line.update()
        return "".join(decided) + command.output()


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
                    for step in _CARRYING.findall(command.new_lines("progress")):
                        bar.set_description(step)
                    on_poll()
                    for event in log.new_events():
                        self._handle(event, bar)
            except StopTraining:
                return
            command.output()

    def _handle(self, event: Event, bar: tqdm) -> None:
        match event["event"]:
            case "sampled_steps":
                done = f"{event['step']}/{event['steps']}"
                bar.set_postfix({"sampled step": done, "loss": event["loss"]})
            case "epoch_saved":
                epoch = Epoch.from_event(event)
                self._shown["loss"] = epoch.loss
                if epoch.val_score is not None:
                    self._shown["val_score"] = epoch.val_score
                if _CARRYING.match(getattr(bar, "desc", "")):
                    bar.set_description("", refresh=False)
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
