"""What the tests of faults share: a run that is under way, and the check of how it ends."""

import contextlib
import json
import signal

import psutil

from harness import Job, Lab, Run, freeze, wait_until

# Far more than any test waits for. `Underway.conclude` lowers it.
ENDLESS = 1_000_000


class Underway:
    """A `stratum train` in the background, with more epochs than it will be given time for."""

    def __init__(self, lab: Lab, job: Job, *flags: str):
        self.lab, self.job, self.run = lab, job.update(training={"epochs": ENDLESS}), job.run
        self.train = lab.start("train", job, *flags)

    def wait_for(self, what: str, probe):
        return self.train.wait_for(what, probe)

    def save_more(self, epochs: int = 3) -> None:
        goal = self.run.latest_epoch() + epochs
        self.wait_for(f"epoch {goal}", lambda: self.run.latest_epoch() >= goal)

    def pids(self, role: str | None = None, **fields) -> list[int]:
        """The latest process in each place that matches. The role `node` stands for any node."""
        places = {}
        for event in self.run.events():
            if "pid" in event and fields.items() <= event.items():
                part = event.get("role", "node")
                machine = None if part == "coordinator" else event["machine"]
                places[part, event.get("node", machine)] = event["pid"]
        return [pid for (part, _), pid in places.items() if role in (None, part)]

    def living(self, role: str | None = None, **fields) -> list[int]:
        """Those of `pids` that still live under `train`."""
        descendants = {it.pid for it in psutil.Process(self.train.pid).children(recursive=True)}
        return [pid for pid in self.pids(role, **fields) if pid in descendants]

    def send(self, pids: list[int], number: signal.Signals) -> None:
        """Signals those that still live under `train`. A dead one's number may be a stranger's."""
        assert pids
        descendants = psutil.Process(self.train.pid).children(recursive=True)
        living = {process.pid: process for process in descendants}
        for process in [living[pid] for pid in pids if pid in living]:
            with contextlib.suppress(psutil.NoSuchProcess):  # It went with its agent.
                process.send_signal(number)

    def freeze(self, pids: list[int]) -> None:
        """Once this returns, their files change no more."""
        descendants = psutil.Process(self.train.pid).children(recursive=True)
        freeze([process for process in descendants if process.pid in pids])

    def stall_after(self, pids: list[int], number: signal.Signals = signal.SIGKILL) -> list[dict]:
        """Signals the processes, waits until training resumes, and returns the stall's events."""
        before = len(self.run.events())
        self.send(pids, number)
        return self.await_recovery(before)

    def await_recovery(self, since: int) -> list[dict]:
        def later(kind: str) -> list[dict]:
            return [event for event in self.run.events()[since:] if event["event"] == kind]

        self.wait_for("the end of the stall", lambda: later("resumed"))
        self.save_more()
        return later("stalled")

    def interrupt(self) -> None:
        self.train.send_signal(signal.SIGINT)
        self.train.finish(code=1)

    def conclude(self) -> None:
        """Lets the run finish, and holds all of it to the reference."""
        if self.train.poll() is None:
            self.interrupt()
        # The log of a killed `train` may be a few epochs behind the machines.
        self.job.update(training={"epochs": self.run.latest_epoch() + 20})
        assert self.lab.train(self.job).history() == self.lab.reference(self.job).history()
        assert_no_epoch_inside_a_stall(self.run)
        self.lab.stratum("verify", self.run)


def named(stalls: list[dict]) -> set[int]:
    return {node for stall in stalls for node in stall["unreachable"]}


def status(lab: Lab, *place) -> dict:
    return json.loads(lab.stratum("status", *place, "--json").stdout)


def status_in_doubt(lab: Lab, run: Run) -> dict:
    """What `stratum status` still tells of a run whose latest epoch it cannot know."""
    done = lab.stratum("status", run, "--json", code=1)
    found = json.loads(done.stdout)
    assert found["doubt"] in done.stderr and "cannot be reached" in found["doubt"]
    return found


def await_status(lab: Lab, epoch: int, *place) -> None:
    """Waits until `stratum status` tells of `epoch`, for a run whose log nobody is writing."""
    wait_until(f"epoch {epoch}", lambda: status(lab, *place)["epoch"] >= epoch)


def assert_no_epoch_inside_a_stall(run: Run) -> None:
    stalled = False
    for event in run.events():
        stalled = {"stalled": True, "resumed": False}.get(event["event"], stalled)
        assert not (stalled and event["event"] in ("epoch_saved", "finished")), event
