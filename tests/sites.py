"""A run on machines that are started by hand, so that nothing restarts them but the test."""

import shutil
import signal
from pathlib import Path

import graphs
from faults import Underway
from harness import Background, Job, Lab, grid

MANUAL = {"launcher": "manual", "listen": "127.0.0.1:0", "replace_after_seconds": 2}


class Site:
    """A job under way on three machines, each with its own folder and copy of the credentials."""

    def __init__(
        self,
        lab: Lab,
        model: dict | None = None,
        run: Path | None = None,
        graph: dict | None = None,
        **cluster,
    ):
        tables = grid(3, 2, machines=3, **MANUAL | cluster)
        job = lab.job(lab.dataset(graph or graphs.messy()), model=model or {}, **tables)
        if run:
            job = Job(job.path, job.tables | {"run": str(run)})
        self.lab, self.underway, self.run = lab, Underway(lab, job), job.run
        self.address = self.underway.train.join_address()
        self.credentials = shutil.copytree(job.run.folder / "credentials", lab.fresh("credentials"))
        self.agents = {name: self.join(name, self.address) for name in "abc"}
        self.underway.save_more()

    def join(self, name: str, address: str) -> Background:
        place = ["--credentials", self.credentials, "--dir", self.lab.folder / name]
        return self.lab.start("agent", "--join", address, "--name", name, *place)

    def agent_address(self, name: str) -> str:
        return self.run.address_of("agent", name)

    def destroy(self, name: str) -> None:
        """With no notice."""
        self.agents[name].send_signal(signal.SIGINT)
        self.agents[name].finish()
        shutil.rmtree(self.lab.folder / name)

    def await_need(self, words: str = "There is no spare") -> dict:
        """The first stall that gives this advice."""

        def told():
            return [stall for stall in self.run.events("stalled") if words in stall["reason"]]

        return self.underway.wait_for("the advice", told)[0]
