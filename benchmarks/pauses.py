"""Makes processes as uneven as shared virtual machines are, by stopping and continuing them.

A trace is a CSV file with the columns `machine,second,user_cores,kernel_cores,stolen_cores`, and a
row for each machine every two seconds, from machines that all did the same work. The time that
a machine's host stole is dealt as pauses of random length. The processor time that it needed
beyond the fast machines is dealt as many short pauses, which act like slow cores.
"""

import os
import random
import signal
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

ROW_SECONDS = 2
SHORT_PAUSE_SECONDS = 0.003
#: Machines whose processor time is at this quantile, or below, count as having fast cores.
FAST_QUANTILE = 0.25


@dataclass
class Losses:
    """The shares of its time that a machine loses, for each `ROW_SECONDS`."""

    stolen: np.ndarray
    slow: np.ndarray


def spread_over(stolen: np.ndarray, cost: np.ndarray, count: int) -> list[Losses]:
    """Picks machines evenly from the slowest to the fastest, so that a few are like the many."""
    slow = np.clip(1 - np.quantile(cost, FAST_QUANTILE, axis=0) / cost, 0, 0.9)
    ranked = np.argsort(((1 - stolen) * (1 - slow)).mean(axis=1))
    picked = ranked[((np.arange(count) + 0.5) * len(ranked) / count).astype(int)]
    picked = np.random.default_rng(0).permutation(picked)
    return [Losses(np.minimum(stolen[at], 0.9), slow[at]) for at in picked]


def traced(path: Path, count: int) -> list[Losses]:
    rows = np.loadtxt(path, delimiter=",", skiprows=1)
    user, kernel, stolen = rows.reshape(len(set(rows[:, 0])), -1, 5).transpose(2, 0, 1)[2:]
    cost = np.maximum(user + kernel, 0.01)
    return spread_over(stolen / (cost + stolen), cost, count)


def drawn(count: int) -> list[Losses]:
    """Like 128 shared virtual machines of 4 cores. journal/measuring-on-machines.md has the fit."""
    dice, machines, rows = np.random.default_rng(0), 128, 300

    def wandering(between: float, within: float) -> np.ndarray:
        """Each machine has a level of its own, around which it drifts over about ten seconds."""
        drift = dice.standard_normal((rows, machines))
        for at in range(1, rows):
            drift[at] = 0.8 * drift[at - 1] + 0.6 * drift[at]
        return (between * dice.standard_normal(machines) + within * drift).T

    stolen = 1 / (1 + np.exp(2.15 - wandering(1.1, 0.7)))
    return spread_over(stolen, np.exp(wandering(0.1, 0.11)), count)


class Dealer(threading.Thread):
    """Deals a machine's losses to a process and all that it starts, until that process ends."""

    def __init__(self, pid: int, losses: Losses, pause_seconds: float, seed: int) -> None:
        super().__init__(daemon=True)
        self.root, self.losses, self.pause_seconds = psutil.Process(pid), losses, pause_seconds
        self.dice, self.began = random.Random(seed), time.monotonic()
        self.due_seconds = self.stopped_seconds = 0.0
        # Unlike a number, a descriptor never signals a stranger who has taken a dead one's pid.
        self.family: list[int] = []

    def find_family(self) -> None:
        while self.family:
            os.close(self.family.pop())
        for process in self.root.children(recursive=True):
            with suppress(ProcessLookupError):
                self.family.append(os.pidfd_open(process.pid))

    def send(self, order: signal.Signals) -> None:
        for member in self.family:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(member, order)

    def deal(self, stolen: float, slow: float, end: float) -> None:
        """Pauses of both lengths come at random, so many for each second of running."""
        long_rate = stolen / (1 - stolen) / (1 - slow) / self.pause_seconds
        rate = long_rate + slow / (1 - slow) / SHORT_PAUSE_SECONDS
        self.due_seconds += (end - time.monotonic()) * (1 - (1 - stolen) * (1 - slow))
        while (run := self.dice.expovariate(rate + 1e-9)) < end - time.monotonic():
            time.sleep(run)
            is_long = self.dice.random() < long_rate / rate
            pause = self.dice.expovariate(1 / self.pause_seconds) if is_long else None
            began = time.monotonic()
            self.send(signal.SIGSTOP)
            time.sleep(pause or SHORT_PAUSE_SECONDS)
            self.send(signal.SIGCONT)
            self.stopped_seconds += time.monotonic() - began
        time.sleep(max(0, end - time.monotonic()))

    def run(self) -> None:
        # A dealer that waited for a core would lengthen its pauses.
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -20)
        with suppress(psutil.NoSuchProcess):
            while True:
                self.find_family()
                row = int((time.monotonic() - self.began) / ROW_SECONDS)
                at, end = row % len(self.losses.slow), self.began + (row + 1) * ROW_SECONDS
                self.deal(self.losses.stolen[at], self.losses.slow[at], end)
