"""Slurm and Ray start the workers of an import, and get their machines back."""

import signal

import pytest

from harness import wait_until
from schedulers.slurm_site import SlurmSite
from test_import_tasks import digests, made, reach

RECIPE = ["--vertices=150000", "--features=16"]


@pytest.mark.parametrize("launcher", ["slurm", "ray"])
def test_a_schedulers_workers_do_the_work_of_a_paused_leader(lab, short_folder, request, launcher):
    slurm = SlurmSite(lab, short_folder, machines=2) if launcher == "slurm" else None
    if not slurm:
        request.getfixturevalue("site")
    # One machine is asked for in vain.
    options = [f"--launcher={launcher}", "--machines=3", "--threads=1"]
    reach(leader := lab.start("generate", "data", *RECIPE, *options), "drawing")
    leader.send_signal(signal.SIGSTOP)
    tasks = lab.folder / ".data.importing/.import-tasks"
    wait_until("ten steps", lambda: len(list(tasks.glob("*/[0-9]/done"))) == 10)
    leader.send_signal(signal.SIGCONT)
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
