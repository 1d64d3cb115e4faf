"""Clients that keep asking throughout the faults. `calls` judges what they were told.

They sit at the desk, on every machine, and on a laptop that no split touches, and call `status`,
`export`, `verify` and `predict`. `calls.jsonl` gets each call's start, end and answer.
"""

import hashlib
import itertools
import json
import random
import re
import shutil
import subprocess
import threading
import time
import tomllib
from pathlib import Path

import tomli_w
from safetensors.numpy import load_file

from .machines import Machine
from .scenarios import Scenario
from .testbed import Testbed, weights_sha256

AGENT_PORT = 7401
#: By then `stratum train` has the run's lock, or a `predict` has given up waiting for it.
LOCK_SECONDS = 5
#: A call that takes longer is killed, and counts as a hang.
CALL_SECONDS = 100
REST_SECONDS = (0.2, 1.2)


class Clients:
    """Makes calls, and writes each down without judging it."""

    def __init__(self, bed: "BedWithClients", seed: int):
        self.bed, self.seed, self.done = bed, seed, threading.Event()
        self.laptop = Machine("laptop", 200, bed.folder)
        self.answers = bed.folder / "answers"
        self.answers.mkdir()
        self._file = (bed.folder / "calls.jsonl").open("a", buffering=1)
        self._lock, self._numbers = threading.Lock(), itertools.count()
        self._running: dict[subprocess.Popen, Machine] = {}
        self._threads: list[threading.Thread] = []
        #: Machines that have no power, and so no client.
        self.off: set[Machine] = set()
        self.may_predict = True

    def start(self) -> None:
        count = len(self.bed.machines)
        places = [lambda: self.bed.desk] * 2 + [lambda: self.laptop]
        places += [
            lambda slot=slot: (self.bed.machines[slot:] or [None])[0] for slot in range(count)
        ]
        for number, place in enumerate(places):
            self._threads.append(
                threading.Thread(target=self._loop, args=(number, place), daemon=True)
            )
            self._threads[-1].start()

    def stop(self) -> None:
        self.done.set()
        for thread in self._threads:
            thread.join()

    def lose_power(self, machine: Machine) -> None:
        with self._lock:
            self.off.add(machine)
            for process in [process for process, at in self._running.items() if at is machine]:
                del self._running[process]
                process.kill()

    def _loop(self, number: int, place) -> None:
        bed, chance = self.bed, random.Random(f"{self.seed} client {number}")
        while not self.done.wait(chance.uniform(*REST_SECONDS)):
            if (at := place()) is None or at in self.off or not bed.machines:
                continue
            own = at in bed.machines and chance.random() < 0.7
            join = at if own else None if at is bed.desk else chance.choice(bed.machines)
            command = chance.choice(["status"] * 4 + ["export"] * 4 + ["verify", "predict"])
            predicts = number == 1 and self.may_predict and bed.train_is_steady()
            if command == "predict" and not predicts:
                command = "status"
            epoch = None
            if command == "export" and chance.random() < 0.5:
                saved, step = bed.saved_epoch(), bed.scenario.save_every
                epoch = chance.choice(
                    [0, saved, saved, saved + step, saved + 3 * step, chance.randint(0, saved)]
                )
            self.call(at, command, join, epoch)

    def call(
        self, at: Machine, command: str, join: Machine | None = None, epoch: int | None = None
    ) -> dict:
        bed, out = self.bed, self.answers / str(next(self._numbers))
        arguments = [command, *(bed.joining(join) if join else [bed.run])]
        arguments += [out] if command in ("export", "predict") else ["--json"]
        arguments += [] if epoch is None else ["--epoch", epoch]
        call = {"command": command, "at": at.name, "join": join and join.name, "asked": epoch}
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        with self._lock:
            if at in self.off:
                return {}
            call["called"] = time.time()
            process = subprocess.Popen(at.inside(bed.binary, *arguments), text=True, **pipes)
            self._running[process] = at
        try:
            stdout, stderr = process.communicate(timeout=CALL_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
            (stdout, stderr), call["hung"] = process.communicate(), True
        call |= {"returned": time.time(), "code": process.returncode, "stderr": stderr[-2000:]}
        with self._lock:
            call["lost_power"] = self._running.pop(process, None) is None
        try:
            call |= self._answer(command, stdout, stderr, out, process.returncode)
        except Exception as error:
            call["unreadable"] = repr(error)
        out.unlink(missing_ok=True)
        with self._lock:
            self._file.write(json.dumps(call) + "\n")
        return call

    @staticmethod
    def _answer(command: str, stdout: str, stderr: str, out: Path, code: int) -> dict:
        # A `status` that cannot know the latest epoch fails, and may still tell the state.
        if command == "verify" or (command == "status" and code != 0):
            return {"reply": json.loads(stdout)} if stdout else {}
        if code != 0:
            return {"left_a_file": out.exists()}
        if command == "status":
            return {"reply": (reply := json.loads(stdout)), "epoch": reply["epoch"]}
        epoch = int(re.findall(r"wrote .*epoch (\d+)", stderr)[-1])
        if command == "export":
            return {"epoch": epoch, "sha256": weights_sha256(load_file(out))}
        return {"epoch": epoch, "sha256": hashlib.sha256(out.read_bytes()).hexdigest()}

    def note_expected_prediction(self, epoch: int) -> None:
        """Notes what a new local run with no fault predicts from that epoch's weights."""
        bed, folder = self.bed, self.bed.folder / "twin"
        folder.mkdir()
        weights, rows, job = (
            folder / "weights.safetensors",
            folder / "rows.npy",
            folder / "job.toml",
        )
        tables = tomllib.loads(bed.job.read_text())
        tables |= {
            "dataset": str(bed.folder / "dataset"),
            "run": str(folder / "run"),
            "cluster": {},
            "plan": {},
        }
        tables["model"]["initial_weights"] = str(weights)
        tables["training"] |= {"epochs": 1, "recompute_every": 0}
        if graph := tables["model"].get("graph"):
            tables["model"]["graph"] = str(bed.folder / graph)
        job.write_text(tomli_w.dumps(tables))
        steps = [bed.stratum("export", bed.run, weights, "--epoch", epoch)]
        steps += [bed.stratum("train", job, at=self.laptop)]
        steps += [bed.stratum("predict", folder / "run", rows, "--epoch", 0, at=self.laptop)]
        if errors := [step.stderr[-300:] for step in steps if step.returncode]:
            bed.notebook.write("prediction", epoch=epoch, error=errors[0])
        else:
            found = {"sha256": hashlib.sha256(rows.read_bytes()).hexdigest()}
            bed.notebook.write(
                "prediction", epoch=epoch, weights=weights_sha256(load_file(weights)), **found
            )
        shutil.rmtree(folder)


class BedWithClients(Testbed):
    """Every agent is on a known port, and a machine that loses power takes its clients with it."""

    def __init__(
        self, binary: Path, folder: Path, scenario: Scenario, environment: dict, seed: int
    ):
        super().__init__(binary, folder, scenario, environment)
        self.clients = Clients(self, seed)
        self._train_started = float("inf")

    def start(self, machine: Machine, *options: str) -> None:
        if machine is self.desk:
            self._train_started = time.time()
        else:
            options += ("--port", str(AGENT_PORT))
        super().start(machine, *options)
        self.clients.off.discard(machine)

    def crash(self, machine: Machine) -> None:
        self.clients.lose_power(machine)
        super().crash(machine)

    def joining(self, machine: Machine) -> list:
        return [self.credentials, "--join", f"{machine.address}:{AGENT_PORT}"]

    def train_is_steady(self) -> bool:
        """Whether `stratum train` surely has the run's lock, so that no `predict` can take it."""
        return bool(self.desk.main) and time.time() > self._train_started + LOCK_SECONDS

    def stop_predicting(self) -> None:
        """Until `stratum train` is next typed."""
        self._train_started = float("inf")
        time.sleep(LOCK_SECONDS)
