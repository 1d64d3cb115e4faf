"""Slurm and Ray start the workers of an import, and get their machines back."""

import signal
import time
from collections import Counter
from collections.abc import Callable

import pytest

from harness import wait_until
from schedulers.slurm_site import SlurmSite
from schedulers.test_slurm_batch_host import words_of
from test_import_tasks import digests, made, reach
from test_import_workers import outputs

RECIPE = ["--vertices=150000", "--features=16"]


def workers(lab) -> list:
    return [it for it in lab.processes() if words_of(it)[1:3] == ["generate", "--worker"]]


@pytest.mark.parametrize("launcher", ["slurm", "ray"])
def test_a_schedulers_workers_do_tasks_and_are_started_again(lab, short_folder, request, launcher):
    slurm = SlurmSite(lab, short_folder, machines=2) if launcher == "slurm" else None
    if not slurm:
        request.getfixturevalue("site")
    # One machine is asked for in vain.
    options = [f"--launcher={launcher}", "--machines=3", "--threads=1", "--scratch=scratch"]
    (scratch := lab.folder / "scratch").mkdir()
    leader = lab.start("generate", "data", *RECIPE, *options)

    def slowly(look: Callable[[], object]) -> object:
        """The leader is slowed meanwhile, or it would finish alone."""
        leader.send_signal(signal.SIGCONT)
        time.sleep(0.02)
        if not (found := look()):
            leader.send_signal(signal.SIGSTOP)
            time.sleep(0.3)
        return found

    def has_heard(count: int) -> object:
        return slowly(lambda: leader.log.read_text().count("a worker has joined") >= count)

    def copies() -> Counter:
        whole = (it for it in outputs(scratch) if it.name.isdigit())
        return Counter(str(it).split(".import-tasks")[1] for it in whole)

    def by_workers() -> set[str]:
        """Only what a worker has made gets a second copy."""
        return {name for name, count in copies().items() if count > 1}

    reach(leader, "drawing")
    leader.wait_for("a worker", lambda: has_heard(1))
    leader.wait_for("a worker's task", lambda: slowly(by_workers))
    leader.send_signal(signal.SIGSTOP)
    before = leader.log.read_text().count("a worker has joined")
    for worker in (killed := workers(lab)):
        worker.kill()
    earlier = copies().keys()
    leader.wait_for("another", lambda: has_heard(before + 1) and set(workers(lab)) - set(killed))
    leader.wait_for("another's task", lambda: slowly(lambda: by_workers() - earlier))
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
