"""Slurm and Ray start the workers of an import, and get their machines back."""

import signal
import time

import pytest

from harness import wait_until
from schedulers.slurm_site import SlurmSite
from schedulers.test_slurm_batch_host import words_of
from test_import_tasks import digests, made, reach

RECIPE = ["--vertices=150000", "--features=16"]


def workers(lab) -> list:
    return [it for it in lab.processes() if words_of(it)[1:3] == ["generate", "--worker"]]


@pytest.mark.parametrize("launcher", ["slurm", "ray"])
def test_a_schedulers_workers_join_and_are_started_again(lab, short_folder, request, launcher):
    slurm = SlurmSite(lab, short_folder, machines=2) if launcher == "slurm" else None
    if not slurm:
        request.getfixturevalue("site")
    # One machine is asked for in vain.
    options = [f"--launcher={launcher}", "--machines=3", "--threads=1"]
    leader = lab.start("generate", "data", *RECIPE, *options)

    def has_heard(count: int) -> bool:
        """The leader is slowed meanwhile, or it would finish alone."""
        leader.send_signal(signal.SIGCONT)
        time.sleep(0.02)
        if not (found := leader.log.read_text().count("a worker has joined") >= count):
            leader.send_signal(signal.SIGSTOP)
            time.sleep(0.3)
        return found

    reach(leader, "drawing")
    leader.wait_for("a worker", lambda: has_heard(1))
    leader.send_signal(signal.SIGSTOP)
    before = leader.log.read_text().count("a worker has joined")
    for worker in (killed := workers(lab)):
        worker.kill()
    leader.wait_for("another", lambda: has_heard(before + 1) and set(workers(lab)) - set(killed))
    assert "warning" not in leader.finish()
    assert digests(lab.folder / "data") == made(lab, "generate", *RECIPE)
    if slurm:
        wait_until("an empty queue", lambda: not slurm.ask("squeue", "-h"))


def test_a_worker_gets_all_of_a_slurm_machines_memory(isolated, short_folder):
    settings = "SelectTypeParameters=CR_Memory", "DefMemPerNode=100"
    settings += ("NodeName=DEFAULT RealMemory=8000",)
    lab, slurm = isolated, SlurmSite(isolated, short_folder, machines=1, settings=settings)
    options = "--launcher=slurm", "--machines=1", "--threads=1"
    reach(leader := lab.start("generate", "data", *RECIPE, *options), "drawing")
    leader.send_signal(signal.SIGSTOP)
    given = wait_until("it", lambda: slurm.ask("squeue", "-h", "-tRUNNING", "-Otres-alloc:99"))
    assert "mem=8000M" in given
