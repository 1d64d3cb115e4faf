"""The Ray launcher, against a real Ray cluster."""

import os
import sys

import numpy as np
import psutil
import pytest

import graphs
from faults import Underway, await_status, status
from harness import grid
from schedulers.ray_site import RaySite

pytest.importorskip("ray")

WORKERS = ["10.0.0.2", "10.0.0.3", "10.0.0.4"]


@pytest.fixture
def site(isolated, short_folder):
    return RaySite(isolated, short_folder)


def ray_job(site, machines: int, **cluster):
    tables = grid(3, 2, machines=machines, launcher="ray", scratch=str(site.scratch), **cluster)
    return site.lab.job(site.lab.dataset(graphs.messy()), **tables)


def test_ray_replaces_a_lost_machine_with_or_without_the_submitter(lab, site):
    for ip in WORKERS:
        site.add_worker(ip)
    job = ray_job(site, machines=3)
    underway = Underway(lab, job)
    underway.save_more()
    assert {event["address"].partition(":")[0] for event in job.run.started()} == set(WORKERS)

    before = len(job.run.events())
    site.destroy(WORKERS[0])
    site.add_worker("10.0.0.5")
    assert underway.await_recovery(before)
    assert any(event["address"].startswith("10.0.0.5:") for event in job.run.events("node_started"))

    underway.train.kill()
    site.destroy(WORKERS[1])
    goal = status(lab, job.run)["epoch"] + 20
    site.add_worker("10.0.0.6")
    await_status(lab, goal, job.run)

    underway = Underway(lab, job)
    underway.wait_for("it caught up", lambda: job.run.latest_epoch() >= goal)
    assert site.reserved_machines() == 3
    underway.conclude()
    assert site.reserved_machines() == 0
    lab.stratum("verify", underway.run, "--recompute", underway.run.latest_epoch())


def test_rays_machines_train_on_the_jobs_interface(lab, site):
    lab.run("ip", "address", "add", "fd20::1/64", "dev", "lo")
    for ip in WORKERS[:2]:
        site.add_worker(ip)
    run = lab.train(ray_job(site, machines=2, interface="fd20::/16"))
    assert {event["address"].rpartition(":")[0] for event in run.started()} == {"[fd20::1]"}


def test_a_spare_takes_over_from_a_host_that_ray_drains(lab, site):
    for ip in [*WORKERS, "10.0.0.5"]:
        site.add_worker(ip)
    job = ray_job(site, machines=3, spares=1, replace_after_seconds=600)
    underway = Underway(lab, job)
    underway.save_more()
    underway.wait_for("the spare", lambda: len(underway.pids("agent")) == 4)
    node, before = job.run.events("node_started")[0], len(job.run.events())
    site.drain(node["address"].partition(":")[0])
    assert underway.await_recovery(before)
    assert f"{node['machine']} has had notice" in str(job.run.events("stalled"))
    underway.save_more()


def test_a_host_that_ray_finds_dead_is_not_waited_for(lab, site):
    for ip in [*WORKERS, "10.0.0.5"]:
        site.add_worker(ip)
    underway = Underway(lab, ray_job(site, machines=3, spares=1, replace_after_seconds=3600))
    underway.save_more()
    node, before = underway.run.events("node_started")[0], len(underway.run.events())
    site.destroy(node["address"].partition(":")[0])
    underway.await_recovery(before)
    assert underway.run.events("node_started")[-1]["machine"] != node["machine"]


def test_a_stopped_run_goes_on_when_all_its_machines_are_gone(lab, site):
    underway = Underway(lab, ray_job(site, machines=2, ports="9000-9099"))
    underway.wait_for("a complaint", lambda: "waiting for Ray" in underway.train.log.read_text())
    for ip in WORKERS[:2]:
        site.add_worker(ip)
    underway.save_more()
    ports = {int(event["address"].rpartition(":")[2]) for event in underway.run.started()}
    assert ports <= set(range(9000, 9100))
    underway.interrupt()
    assert site.reserved_machines() == 0

    for old, new in zip(WORKERS, ["10.0.0.5", "10.0.0.6"], strict=False):
        site.destroy(old)
        site.add_worker(new)
    underway.conclude()
    lab.stratum("predict", underway.run, "logits.npy")
    assert np.load(lab.folder / "logits.npy").shape == (400, graphs.CLASSES)


def test_a_refused_job_holds_no_machines(lab, site):
    for ip in WORKERS[:2]:
        site.add_worker(ip)
    lab.stratum("train", ray_job(site, machines=2, memory="1MB"), code=3)
    assert site.reserved_machines() == 0


def test_no_credentials_go_into_a_scratch_folder_that_another_user_made_first(lab, site):
    for ip in WORKERS[:2]:
        site.add_worker(ip)
    site.scratch = lab.planted("scratch")
    assert "belongs to another user" in lab.stratum("train", ray_job(site, 2), code=1).stderr
    assert not any(site.scratch.iterdir())
    assert site.reserved_machines() == 0


def test_agents_get_the_large_machines_with_all_their_memory_and_priority(lab, site):
    for ip, cores in zip(WORKERS, (1, 2, 2), strict=True):
        site.add_worker(ip, f"--num-cpus={cores}", "--object-store-memory=1000000000")
    underway = Underway(lab, ray_job(site, machines=2, machine_memory="4.5GB"))
    underway.save_more()
    workers = [it for pid in underway.pids("agent") for it in psutil.Process(pid).parents()]
    assert max(it.nice() for it in workers) <= os.nice(0)
    script = "import ray; ray.init(); print(ray.available_resources()['CPU'])"
    assert lab.run(sys.executable, "-c", script).stdout.split()[-1] == "1.0"
    underway.interrupt()
