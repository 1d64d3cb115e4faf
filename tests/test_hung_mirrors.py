"""Why a Slurm run saves nothing while the file system of its mirrors hangs."""

import os
import shutil
import time

import graphs
from faults import Underway
from harness import grid, wait_until
from sites import MANUAL


def test_a_job_that_is_preempted_while_its_mirrors_hang_loses_no_announced_epoch(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    underway = Underway(lab, job)
    credentials = job.run.folder / "credentials"
    join = ["--join", underway.train.join_address(), "--credentials", credentials]
    for name in "ab":
        place = ["--dir", lab.folder / name, "--mirror", job.run.folder / "machines" / name]
        lab.start("agent", *join, "--name", name, *place)
    underway.save_more()
    ledgers = {it: lab.fresh("ledger") for it in job.run.folder.glob("machines/*/ledger")}
    for ledger, aside in ledgers.items():
        aside.hardlink_to(ledger)
        os.mkfifo(fifo := lab.fresh("fifo"))
        fifo.replace(ledger)
    until = time.monotonic() + 10
    wait_until("a stall", lambda: job.run.events("stalled") or time.monotonic() > until)
    lab.close()
    for ledger, aside in ledgers.items():
        shutil.rmtree(lab.folder / ledger.parent.name)
        if ledger.is_fifo():
            aside.replace(ledger)
    lab.export(job.run, "--epoch", job.run.latest_epoch())
