"""Trains a job over and over, flips a bit now and then, and judges each flip by what follows it.

Every epoch of every run is held against the reference. A wrong one is laid to the latest flip, and
ends that run. Each flip is a line of `flips.jsonl`.
"""

import contextlib
import json
import random
import shutil
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil

from harness import Background, Lab, Run, wait_until

from ..scenarios import Scenario
from ..strike import frozen
from ..subjects import prepare
from .targets import Memory, Missed, Word, spilled_word

NAMED, HARMLESS = "caught, its machine named", "harmless"
SHARED, MISNAMED, UNNAMED = "caught, another too", "caught, ANOTHER NAMED", "caught, NONE NAMED"
WRONG, FAILED = "WRONG EPOCH SAVED", "RUN FAILED"
OUTCOMES = (NAMED, SHARED, MISNAMED, UNNAMED, HARMLESS, WRONG, FAILED)
#: A node may be four epochs ahead of the saving, and what it does then counts eight batches later.
WATCHED_EPOCHS = 14
#: Those, and the ones that pass while a word is being chosen.
EPOCHS_PER_FLIP = 24
FLIPS_PER_SERIES = 10
ATTEMPTS = 10


class Experiment:
    def __init__(self, binary: Path, folder: Path, scenario: Scenario, seed: int, trials: int):
        self.binary, self.folder, self.seed, self.trials = binary, folder, seed, trials
        scenario = prepare(binary, folder / "dataset", scenario, seed)
        self.tables = scenario.tables(EPOCHS_PER_FLIP * (min(trials, FLIPS_PER_SERIES) + 1))
        lab = Lab(binary, folder)
        job = lab.job(folder / "dataset", **self.tables).update(training={"keep_epochs": "all"})
        reference = lab.reference(job)
        self.expected = reference.history()
        self.shards = sorted(reference.folder.rglob("*.safetensors"))

    def series(self, target: str, first: int) -> list[str]:
        """The outcomes of some flips, from number `first` on, in as few runs as will do."""
        wanted, outcomes = min(FLIPS_PER_SERIES, self.trials - first), list[str]()
        chance = random.Random(f"{self.seed} {target} {first}")
        for attempt in range(wanted + ATTEMPTS):
            lab = Lab(self.binary, self.folder / f"{target}-{first}-{attempt}")
            outcomes += self._run(lab, target, wanted - len(outcomes), chance)
            if len(outcomes) == wanted:
                return outcomes
        raise Missed(f"no bit could be flipped in {target}")

    def _run(self, lab: Lab, target: str, wanted: int, chance: random.Random) -> list[str]:
        """One run, whose folder is kept if it ends badly."""
        lab.folder.mkdir()
        job, outcomes = lab.job(self.folder / "dataset", **self.tables), list[str]()
        with contextlib.closing(lab):
            train = lab.start("train", job)
            train.wait_for("training", job.run.latest_epoch)
            while len(outcomes) < wanted and train.poll() is None and self._has_room(job.run):
                with contextlib.suppress(Missed, psutil.Error, OSError):
                    flip = self._flip(target, job.run, train, chance)
                    outcomes.append(self._judge(flip, job.run, train, len(outcomes) + 1 == wanted))
                if {WRONG, FAILED} & set(outcomes):
                    return outcomes
            assert self._is_right(job.run), f"a wrong epoch came late in {lab.folder}"
        shutil.rmtree(lab.folder)
        return outcomes

    def _has_room(self, run: Run) -> bool:
        return run.latest_epoch() + WATCHED_EPOCHS < len(self.expected)

    def _is_right(self, run: Run) -> bool:
        history = run.history()
        return history == self.expected[: len(history)]

    def _flip(self, target: str, run: Run, train: Background, chance: random.Random) -> dict:
        nodes = {event["node"]: event for event in run.events("node_started")}
        victim = nodes[chance.choice(sorted(nodes))]
        node = psutil.Process(victim["pid"])
        with frozen([node]):
            before = Memory(node.pid)
        _await_epoch(run, train, run.latest_epoch() + 2)
        time.sleep(chance.uniform(0, run.events("epoch_saved")[-1]["seconds"]))
        with frozen([node]):
            time.sleep(0.02)
            if not self._has_room(run):
                raise Missed
            epoch = run.latest_epoch()
            hit = self.pick(target, node.pid, before, epoch, chance).flip(chance.randrange(32))
            who = {"node": victim["node"], "machine": victim["machine"], "pid": node.pid}
            return {"time": time.time(), "target": target, "epoch": epoch} | who | hit

    def pick(self, target: str, pid: int, before: Memory, epoch: int, chance) -> Word:
        if target == "spill":
            return spilled_word(pid, chance)
        return Memory(pid).pick(target, before, self.shards[epoch : epoch + 12], chance)

    def _judge(self, flip: dict, run: Run, train: Background, is_last: bool) -> str:
        def since(kind: str) -> list[dict]:
            return [event for event in run.events(kind) if event["time"] > flip["time"]]

        def settled() -> bool:
            redone = [] if is_last else since("resumed")[-1:]
            ends = [flip["epoch"] + WATCHED_EPOCHS, *(event["epoch"] + 4 for event in redone)]
            return train.poll() is not None or run.latest_epoch() >= min(ends)

        wait_until("what comes of a flip", settled)
        stalls = since("stalled")
        outcome = _naming(flip["machine"], stalls) if stalls else HARMLESS
        outcome = WRONG if not self._is_right(run) else FAILED if train.poll() else outcome
        line = flip | {"run": str(run.folder), "stalls": stalls, "outcome": outcome}
        with (self.folder / "flips.jsonl").open("a") as record:
            record.write(json.dumps(line) + "\n")
        told = "".join(f" ({stall['reason']})" for stall in stalls[:1])
        print(f"{flip['target']} of node {flip['node']}{told}: {outcome}", flush=True)
        return outcome


def _await_epoch(run: Run, train: Background, epoch: int) -> None:
    wait_until(f"epoch {epoch}", lambda: train.poll() is not None or run.latest_epoch() >= epoch)


def _naming(machine: str, stalls: list[dict]) -> str:
    named = {name for stall in stalls for name in stall["machines"]}
    if machine in named:
        return NAMED if len(named) == 1 else SHARED
    return MISNAMED if named else UNNAMED


def report(experiment: Experiment, targets: list[str], at_once: int) -> int:
    """Prints the table, and returns the exit code: corrupted weights must be caught, and named."""
    firsts = range(0, experiment.trials, FLIPS_PER_SERIES)
    work = [(target, first) for first in firsts for target in targets]
    counts = {target: Counter[str]() for target in targets}
    with ProcessPoolExecutor(at_once) as pool:
        done = pool.map(experiment.series, *zip(*work, strict=True))
        for (target, _), outcomes in zip(work, done, strict=True):
            counts[target].update(outcomes)
    print(f"\n| flipped in | {' | '.join(OUTCOMES)} |\n|{'---|' * (len(OUTCOMES) + 1)}")
    for target, count in counts.items():
        print(f"| {target} | {' | '.join(str(count[outcome]) for outcome in OUTCOMES)} |")
    state = counts.get("weights", Counter()) + counts.get("moments", Counter())
    return int(not set(state) <= {NAMED, HARMLESS})
