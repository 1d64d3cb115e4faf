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
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from io import FileIO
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
    """Deals a machine's losses to its family of processes."""

    def __init__(self, losses: Losses, pause_seconds: float, seed: int) -> None:
        super().__init__(daemon=True)
        self.losses, self.pause_seconds = losses, pause_seconds
        self.dice, self.began = random.Random(seed), time.monotonic()
        self.due_seconds = self.stopped_seconds = self.excess_seconds = 0.0
        # Unlike a number, a descriptor never signals a stranger who has taken a dead one's pid.
        self.family: list[FileIO] = []
        #: Processes that stop with the family.
        self.others: list[FileIO] = []

    def pause(self, seconds: float) -> None:
        """Sleeps last too long. If those of pauses do so by more, some pauses are left out."""
        if self.excess_seconds >= seconds:
            self.excess_seconds -= seconds
            return
        family, began = self.family + self.others, time.monotonic()
        for order, wait in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)):
            for member in family:
                with suppress(ProcessLookupError):
                    signal.pidfd_send_signal(member.fileno(), order)
            time.sleep(wait)
        lasted = time.monotonic() - began
        self.stopped_seconds += lasted
        self.excess_seconds += lasted - seconds

    def deal(self, stolen: float, slow: float, end: float) -> None:
        """Pauses of both lengths come at random, so many for each second of running."""
        long_rate = stolen / (1 - stolen) / (1 - slow) / self.pause_seconds
        rate = long_rate + slow / (1 - slow) / SHORT_PAUSE_SECONDS
        lost = 1 - (1 - stolen) * (1 - slow)
        self.due_seconds += (end - time.monotonic()) * lost
        while (run := self.dice.expovariate(rate + 1e-9)) < end - time.monotonic():
            due = time.monotonic() + run
            time.sleep(run)
            self.excess_seconds -= (time.monotonic() - due) * lost / (1 - lost)
            is_long = self.dice.random() < long_rate / rate
            self.pause(
                self.dice.expovariate(1 / self.pause_seconds) if is_long else SHORT_PAUSE_SECONDS
            )
        time.sleep(max(0, end - time.monotonic()))

    def dealt(self) -> str:
        percent = 100 / (time.monotonic() - self.began)
        return f"{self.stopped_seconds * percent:.0f} ({self.due_seconds * percent:.0f})"

    def run(self) -> None:
        # A dealer that waited for a core would lengthen its pauses.
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -20)
        while True:
            row = int((time.monotonic() - self.began) / ROW_SECONDS)
            at, end = row % len(self.losses.slow), self.began + (row + 1) * ROW_SECONDS
            self.deal(self.losses.stolen[at], self.losses.slow[at], end)


def find_families(dealers: dict[int, Dealer]) -> None:
    """Gives each dealer all that has been started by the child of this process with its pid."""
    roots, families = {pid: pid for pid in dealers}, defaultdict(list)
    # Parents come before their children.
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.NoSuchProcess, ProcessLookupError):
            if root := roots.get(process.ppid()):
                roots[process.pid] = root
                families[root].append(FileIO(os.pidfd_open(process.pid)))
    for pid, dealer in dealers.items():
        dealer.family = families[pid]
