"""Flips single bits in a live node's memory, and counts what comes of it.

The node is read from outside, through /proc/PID/mem, so its memory is told apart by content:

| target | the words that |
|---|---|
| weights, moments | equal one of the reference's values, wherever and however they are laid out |
| stash | change as training goes, in pages of floats: activations and their gradients |
| sums | change as training goes, in other pages: partial sums and the rows quantised for them |
| graph | never change, in large arrays: edges, degrees and their scales |
"""

import contextlib
import os
import random
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import load_file

from harness import Lab, Run, wait_until

from .scenarios import Scenario
from .strike import frozen
from .testbed import generate

TARGETS = ("weights", "moments", "stash", "sums", "graph")
OUTCOMES = ("caught, machine named", "caught, not named", "harmless", "WRONG EPOCH SAVED", "FAILED")
PREFIXES = {"weights": "weights.", "moments": "moment."}
EPOCHS, LAST_EPOCH_TO_FLIP = 30, 16
ATTEMPTS = 10
PAGE_WORDS = 1024


class Missed(Exception):
    """Nothing was flipped: the run was nearly over, or the node held no such word just then."""


class Memory:
    """The resident, writable pages of a frozen process."""

    def __init__(self, pid: int):
        self.path = f"/proc/{pid}/mem"
        self.pages: dict[int, np.ndarray] = {}
        with open(self.path, "rb", buffering=0) as memory:
            for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
                span, access, *rest = line.split()
                if access.startswith("rw") and rest[3:] in ([], ["[heap]"]):
                    start, end = (int(bound, 16) for bound in span.split("-"))
                    words = np.frombuffer(os.pread(memory.fileno(), end - start, start), np.uint32)
                    for number, page in enumerate(words.reshape(-1, PAGE_WORDS)):
                        if page.any():
                            self.pages[start + 4 * PAGE_WORDS * number] = page

    def flip(self, address: int, bit: int) -> None:
        with open(self.path, "r+b", buffering=0) as memory:
            word = int.from_bytes(os.pread(memory.fileno(), 4, address), "little")
            os.pwrite(memory.fileno(), (word ^ 1 << bit).to_bytes(4, "little"), address)


class Experiment:
    def __init__(self, binary: Path, folder: Path, scenario: Scenario, seed: int):
        self.binary, self.folder, self.seed = binary, folder, seed
        self.tables = scenario.tables(EPOCHS)
        self.tables["training"]["keep_epochs"] = "all"
        generate(binary, folder / "dataset", scenario.vertices, seed)
        lab = Lab(binary, folder)
        reference = lab.reference(lab.job(folder / "dataset", **self.tables))
        self.expected = reference.history()
        self.shards = [load_file(path) for path in sorted(reference.folder.rglob("*.safetensors"))]

    def trial(self, target: str, number: int) -> str:
        """One fresh run, with one bit flipped. Its folder is kept if that ends badly."""
        lab = Lab(self.binary, self.folder / f"{target}-{number}")
        lab.folder.mkdir()
        for _ in range(ATTEMPTS):
            job = lab.job(self.folder / "dataset", **self.tables)
            chance = random.Random(f"{self.seed} {target} {number}")
            with contextlib.closing(lab), contextlib.suppress(Missed, psutil.Error, OSError):
                train = lab.start("train", job)
                train.wait_for("training", job.run.latest_epoch)
                nodes = sorted(job.run.events("node_started"), key=itemgetter("node"))
                victim = chance.choice(nodes)
                flipped = self._flip(target, psutil.Process(victim["pid"]), job.run, chance)
                train.finish(code=None)
                break
        else:
            raise Missed(f"no bit could be flipped in {lab.folder}")
        outcome = self._judge(job.run, victim)
        told = "".join(f" ({stall['reason']})" for stall in job.run.events("stalled")[:1])
        print(f"{lab.folder.name}: node {victim['node']}, {flipped}{told}: {outcome}", flush=True)
        if outcome in OUTCOMES[:3]:
            shutil.rmtree(lab.folder)
        return outcome

    def _flip(self, target: str, node: psutil.Process, run: Run, chance: random.Random) -> str:
        with frozen([node]):
            before = Memory(node.pid)
        later = min(run.latest_epoch() + 2, EPOCHS)
        wait_until("two more epochs", lambda: run.latest_epoch() >= later)
        time.sleep(chance.uniform(0, run.events("epoch_saved")[-1]["seconds"]))
        with frozen([node]):
            time.sleep(0.02)
            now, epoch = Memory(node.pid), run.latest_epoch()
            if epoch > LAST_EPOCH_TO_FLIP:
                raise Missed
            addresses = self._addresses(target, before, now, epoch)
            if not addresses.size:
                raise Missed
            address, bit = int(chance.choice(addresses)), chance.randrange(32)
            now.flip(address, bit)
        return f"bit {bit} at {address:#x} after epoch {epoch}"

    def _addresses(self, target: str, before: Memory, now: Memory, epoch: int) -> np.ndarray:
        starts, pages = np.array(list(now.pages)), np.stack(list(now.pages.values()))
        blank = np.zeros(PAGE_WORDS, np.uint32)
        changed = pages != np.stack([before.pages.get(start, blank) for start in now.pages])
        state = {kind: _pages_of(pages, self._values(kind, epoch)) for kind in PREFIXES}
        exponents = pages >> 23 & 0xFF
        plausible = ((exponents > 70) & (exponents < 140)).sum(axis=1)
        floats = (plausible > 0.95 * (pages != 0).sum(axis=1))[:, None]
        busy = changed.mean(axis=1, keepdims=True)
        other = ~(state["weights"] | state["moments"]).any(axis=1, keepdims=True)
        dense = (pages != 0).mean(axis=1, keepdims=True) > 0.9
        chosen = state | {
            "stash": changed & (busy > 0.2) & floats & other,
            "sums": changed & (busy > 0.2) & ~floats & other,
            "graph": (busy == 0) & dense & other & (pages != 0),
        }
        page, word = np.nonzero(chosen[target])
        return starts[page] + 4 * word

    def _values(self, target: str, epoch: int) -> np.ndarray:
        """The node may be some epochs ahead of the one that was last saved."""
        tensors = (item for shard in self.shards[epoch : epoch + 12] for item in shard.items())
        flat = [tensor.ravel() for name, tensor in tensors if name.startswith(PREFIXES[target])]
        values = np.concatenate(flat)
        return values[values != 0].view(np.uint32)

    def _judge(self, run: Run, victim: dict) -> str:
        history, stalls = run.history(), run.events("stalled")
        if history != self.expected[: len(history)]:
            return OUTCOMES[3]
        if len(history) < EPOCHS:
            return OUTCOMES[4]
        if not stalls:
            return OUTCOMES[2]
        return OUTCOMES[0 if any(victim["node"] in s["unreachable"] for s in stalls) else 1]


def _pages_of(pages: np.ndarray, values: np.ndarray) -> np.ndarray:
    """Marks the words that are among `values`, but for chance matches in other data."""
    found = np.isin(pages, values)
    return found & (found.sum(axis=1, keepdims=True) > 32)


def report(experiment: Experiment, targets: list[str], trials: int, at_once: int) -> int:
    """Prints the table, and returns the exit code: corrupted weights must never be saved."""
    with ThreadPoolExecutor(at_once) as pool:
        counts = {
            target: Counter(pool.map(experiment.trial, [target] * trials, range(trials)))
            for target in targets
        }
    print(f"\n| flipped in | {' | '.join(OUTCOMES)} |\n|{'---|' * (len(OUTCOMES) + 1)}")
    for target, count in counts.items():
        print(f"| {target} | {' | '.join(str(count[outcome]) for outcome in OUTCOMES)} |")
    return int(any(counts.get("weights", {}).get(outcome) for outcome in OUTCOMES[3:]))
