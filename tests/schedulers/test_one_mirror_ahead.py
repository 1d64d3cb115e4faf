"""A record that only a silent machine has written to the run's folder counts for `--join` too."""

import json
import re
import shutil
import signal
import zlib
from pathlib import Path

import psutil
import pytest

import graphs
from audit.machines import send
from faults import Underway, status
from harness import grid, wait_until
from schedulers.slurm_site import SlurmSite


def renumbered(line: str, epoch: int) -> str:
    """A line of a store's, as that of another epoch."""
    text = json.dumps(json.loads(line.partition(" ")[2]) | {"epoch": epoch})
    return f"{zlib.crc32(text.encode()):08x} {text}\n"


def last_record(store: Path) -> tuple[int, str]:
    line = (store / "ledger").read_text().splitlines()[-1]
    return json.loads(line.partition(" ")[2])["epoch"], line


@pytest.mark.parametrize("launcher", ["local", "slurm"])
def test_join_is_not_behind_the_folder(isolated, short_folder, launcher):
    lab, cluster = isolated, {"machines": 3, "replace_after_seconds": 600}
    if launcher == "slurm":
        if not shutil.which("slurmctld"):
            pytest.skip("needs slurm-wlm and munge")
        SlurmSite(lab, short_folder, machines=3)
        cluster |= {"launcher": "slurm", "scratch": "scratch"}
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **grid(3, 1, **cluster)))
    underway.save_more()
    run, stores = underway.run, sorted(underway.run.folder.glob("machines/*"))
    # No coordinator is heard or elected any more, and m2 is silent.
    held = underway.pids("coordinator") + underway.pids("etcd")
    send(map(psutil.Process, held + underway.pids("agent", machine="m2")), signal.SIGSTOP)
    wait_until("the stall", lambda: status(lab, run)["state"] == "stalled")

    # It had committed one more epoch, which has its copies.
    last, line = max(map(last_record, stores))
    with (stores[2] / "ledger").open("a") as ledger:
        ledger.write(renumbered(line, last + 1))
    for copy in lab.folder.rglob(f"epochs/{last:06}"):
        shutil.rmtree(later := copy.with_name(f"{last + 1:06}"), ignore_errors=True)
        shutil.copytree(copy, later, ignore=shutil.ignore_patterns("record"))
        (later / "manifest").write_text(renumbered((copy / "manifest").read_text(), last + 1))

    credentials = shutil.copytree(run.folder / "credentials", lab.fresh("credentials"))
    joined = ["--join", run.address_of("agent", "m1")]
    assert status(lab, run)["epoch"] == last + 1
    assert status(lab, credentials, *joined)["epoch"] == last + 1
    told = lab.stratum("export", credentials, "out", *joined).stderr
    assert re.search(rf"wrote epoch {last + 1}\b", told)
