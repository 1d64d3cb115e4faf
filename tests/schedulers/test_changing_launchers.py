"""A run takes all its kept epochs from any launcher to any other."""

import shutil
import signal

import pytest

import graphs
from faults import Underway, status
from harness import grid
from schedulers.ray_site import RaySite
from schedulers.slurm_site import SlurmSite
from schedulers.test_ray_giving_back import KILLED_AT_THE_ROSTER
from test_other_machines import start_agents

pytest.importorskip("ray")
pytestmark = pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs slurm-wlm and munge")


@pytest.fixture
def site(isolated, short_folder):
    SlurmSite(isolated, short_folder, machines=2)
    site = RaySite(isolated, short_folder)
    for ip in ("10.0.0.2", "10.0.0.3"):
        site.add_worker(ip)
    return site


@pytest.fixture
def job(lab):
    return lab.job(lab.dataset(graphs.messy()), **grid(2, 1))


def under(job, site, launcher: str):
    scratch = str(site.scratch) if launcher in ("ray", "slurm") else None
    listen = "127.0.0.1:0" if launcher == "manual" else None
    return job.update(cluster={"launcher": launcher, "scratch": scratch, "listen": listen})


def train_more(lab, job, epochs: int) -> None:
    train, agents = lab.start("train", job.update(training={"epochs": epochs})), []
    if job.tables["cluster"]["launcher"] == "manual":
        agents = start_agents(lab, job, train.join_address(), "ab", "--exit-when-done")
    for command in [train, *agents]:
        command.finish()


def test_every_change_of_launcher_goes_on_from_the_latest_epoch(lab, site, job):
    tour = "local ray slurm manual ray local slurm ray manual slurm local manual local"
    for count, launcher in enumerate(tour.split(), 1):
        train_more(lab, under(job, site, launcher), 6 * count)
        assert count == 1 or job.run.events("resumed")[-1]["epoch"] >= 6 * count - 6, launcher
        lab.stratum("verify", job.run)
        lab.export(job.run, "--epoch", 0)
    assert job.run.history() == lab.reference(job).history()
    assert site.reserved_machines() == 0


def crash_while_leaving_ray(lab, site, job, crash: str, launcher: str) -> None:
    """Kills the command at the roster's removal, and goes on under `launcher`."""
    (source := lab.fresh("shim", ".c")).write_text(KILLED_AT_THE_ROSTER)
    lab.run("cc", "-shared", "-fPIC", "-o", shim := source.with_suffix(".so"), source)
    underway = Underway(lab, under(job, site, "ray"))
    underway.save_more()
    underway.train.kill()
    underway.train.wait()
    announced = status(lab, job.run)["epoch"]
    environment = {"LD_PRELOAD": str(shim), "CRASH": crash}
    lab.stratum("train", under(job, site, "local"), env=environment, code=-signal.SIGKILL)
    latest = status(lab, job.run)["epoch"]
    train_more(lab, under(job, site, launcher), latest + 4)
    assert job.run.events("resumed")[-1]["epoch"] >= latest >= announced
    assert job.run.history() == lab.reference(job).history()


def test_a_crash_before_ray_is_left_loses_no_epoch_and_no_machine(lab, site, job):
    crash_while_leaving_ray(lab, site, job, "before", "slurm")
    assert site.reserved_machines() == 0


def test_a_crash_after_ray_is_left_loses_no_epoch_and_no_machine(lab, site, job):
    crash_while_leaving_ray(lab, site, job, "after", "local")
    assert site.reserved_machines() == 0


def test_a_run_whose_roster_is_lost_is_still_collected_from_ray(lab, site, job):
    underway = Underway(lab, under(job, site, "ray"))
    underway.save_more()
    underway.train.kill()
    underway.train.wait()
    for roster in job.run.folder.glob("*roster.json*"):
        roster.unlink()
    underway = Underway(lab, under(job, site, "local"))
    underway.save_more()
    underway.conclude()
    assert site.reserved_machines() == 0
