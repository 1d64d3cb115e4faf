"""Ray gets its machines back only once the run has all that they hold, and then it does."""

import contextlib
import shutil
import signal
import sys
from pathlib import Path

import psutil
import pytest

from faults import Underway, status
from harness import wait_until
from schedulers.copies import (
    check_a_copy_keeps_its_epochs,
    check_a_copy_that_is_as_far_keeps_its_epochs,
)
from schedulers.ray_site import HEAD, WORKERS
from schedulers.test_slurm_batch_host import words_of
from test_from import successor

pytest.importorskip("ray")

OTHERS = ["10.0.0.5", "10.0.0.6"]


def finish_unattended(lab, job, epochs: int) -> None:
    train = lab.start("train", job.update(training={"epochs": epochs}))
    train.wait_for("an epoch", job.run.latest_epoch)
    train.kill()
    train.wait()
    wait_until("the end", lambda: status(lab, job.run)["state"] == "finished")


def exported_epoch(lab, job) -> int:
    words = lab.stratum("export", job.run, lab.fresh("weights")).stderr
    return int(words.partition("wrote epoch ")[2].split()[0])


def test_a_prediction_collects_two_copies_of_a_run_that_finished_unattended(lab, site, job):
    finish_unattended(lab, job, 300)
    lab.stratum("predict", job.run, "logits.npy")
    assert site.reserved_machines() == 0
    for old, new in zip(WORKERS, OTHERS, strict=True):
        site.destroy(old)
        site.add_worker(new)
    (job.run.folder / "kept/epochs/000300/stage-0.safetensors").write_text("rot")
    assert exported_epoch(lab, job) == 300
    lab.train(job.update(training={"epochs": 302}))
    assert job.run.history() == lab.reference(job).history()


def test_a_run_that_finishes_unattended_gives_its_machines_back(lab, site, job):
    finish_unattended(lab, job, 300)
    assert site.reserved_machines() == 2
    wait_until("the collection", lambda: job.run.events("finished"), seconds=180)
    wait_until("the release", lambda: site.reserved_machines() == 0)
    for ip in WORKERS:
        site.destroy(ip)
    assert len(list(job.run.folder.glob("kept/**/epochs/000300/manifest"))) == 2
    assert exported_epoch(lab, job) == 300 and status(lab, job.run)["state"] == "finished"
    assert job.run.history() == lab.reference(job).history()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the machines have the only copies, and nowhere to put them",
)
def test_a_run_whose_folder_is_out_of_reach_gives_its_machines_back(lab, site, job):
    finish_unattended(lab, job, 50)
    job.run.folder.rename(lab.fresh("away"))
    lab.stratum("collect", job.run)
    assert site.reserved_machines() == 0


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a backup has each epoch only once")
def test_so_does_one_that_has_a_whole_backup(lab, site, job):
    finish_unattended(lab, job.update(training={"backup": "backup"}), 50)
    job.run.folder.rename(lab.fresh("away"))
    wait_until("the backup", lambda: any(lab.folder.glob("backup/*/epochs/000050*/manifest.json")))
    lab.start("collect", job.run).finish(code=None)
    if site.reserved_machines():
        raise TimeoutError


def test_a_collector_leaves_a_run_that_trains_and_the_checks_that_are_due(lab, site, job):
    job.update(cluster={"replace_after_seconds": 600})
    train = lab.start("train", job.update(training={"recompute_every": 290, "epochs": 300}))
    train.wait_for("an epoch", job.run.latest_epoch)
    (node := psutil.Process(job.run.events("node_started")[-1]["pid"])).suspend()
    assert "another command" in lab.stratum("collect", job.run, code=1).stderr
    train.kill()
    train.wait()
    assert "has not ended" in lab.stratum("collect", job.run, code=1).stderr
    node.resume()
    wait_until("the end", lambda: status(lab, job.run)["state"] == "finished")
    lab.stratum("collect", job.run)
    assert site.reserved_machines() == 0 and not job.run.events("finished")
    assert "checks" in status(lab, job.run)["reason"]
    lab.train(job)
    assert [it["epoch"] for it in job.run.events("recomputed")] == [290]


@pytest.mark.parametrize(("command", "out"), [("collect", []), ("predict", ["logits.npy"])])
def test_a_collector_completes_the_backup(lab, site, job, command, out):
    train = lab.start("train", job.update(training={"epochs": 300, "backup": "backup"}))
    train.wait_for("a copy", lambda: any(lab.folder.glob("backup/*/epochs/*/manifest.json")))
    (node := psutil.Process(job.run.events("node_started")[-1]["pid"])).suspend()
    train.kill()
    train.wait()
    # The machines cannot get any further with it, as only the command will see it again.
    away = (lab.folder / "backup").rename(lab.fresh("away"))
    node.resume()
    wait_until("the end", lambda: status(lab, job.run)["state"] == "finished")
    script = f'mkdir -p backup && mount --bind {away} backup && exec "$@"'
    lab.run("unshare", "--mount", "sh", "-c", script, "-", lab.binary, command, job.run, *out)
    assert site.reserved_machines() == 0
    lab.stratum("export", away, "weights", "--epoch", 300)


def test_a_copy_whose_original_has_moved_keeps_its_epochs(lab, site, job):
    check_a_copy_keeps_its_epochs(lab, job, doubts_its_latest=True)
    assert site.reserved_machines() == 0


@pytest.mark.parametrize(("epochs", "fewer"), [(12, {"keep_epochs": 1}), (14, {"save_every": 6})])
def test_so_does_one_that_has_trained_as_far(lab, site, job, epochs, fewer):
    check_a_copy_that_is_as_far_keeps_its_epochs(lab, job, epochs, **fewer)
    assert site.reserved_machines() == 0


def test_a_prediction_leaves_the_backup_to_the_folder_that_has_gone_on(lab, site, job):
    first = Underway(lab, job.update(training={"backup": "backup"}))
    first.save_more()
    first.train.kill()
    first.train.wait()
    later = successor(lab, job)
    shutil.copytree(job.run.folder / "credentials", later.run.folder / "credentials")
    second, owner = Underway(lab, later), lab.folder / "backup/stratum-backup.json"
    second.wait_for("its claim", lambda: str(later.run.folder) in owner.read_text())
    second.save_more()
    second.interrupt()
    lab.stratum("predict", job.run, "scores.npy", "--epoch", 0)
    assert str(later.run.folder) in owner.read_text()
    Underway(lab, later).save_more()


def test_an_address_that_is_no_host_cannot_be_given_up(lab, site, job):
    lab.train(job)
    refused = lab.stratum("train", job, "--gone", f"{WORKERS[0]},10.0.0.99", code=2)
    assert "--gone names 10.0.0.99, but" in refused.stderr
    assert site.reserved_machines() == 0


def test_a_collector_gives_way_to_the_user(lab, site, job):
    finish_unattended(lab, job, 300)
    (python := lab.fresh("python")).write_text(f"#!/bin/sh\ntouch {python}.ran\nexec sleep 1000\n")
    python.chmod(0o700)
    agents = [it for it in lab.processes() if "--supervised" in words_of(it)]
    for agent in agents:
        agent.suspend()
    collector = lab.start("collect", job.run, env={"STRATUM_PYTHON": str(python)})
    collector.wait_for("its launcher", Path(f"{python}.ran").exists)
    train = lab.start("train", job.update(training={"epochs": 302}))
    collector.finish(code=1)
    for agent in agents:
        with contextlib.suppress(psutil.NoSuchProcess):
            agent.resume()
    train.finish()
    assert job.run.history() == lab.reference(job).history()


def test_coming_back_to_a_run_whose_first_actor_is_dead_and_roster_lost_keeps_it(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.kill()
    (survivor,) = underway.pids("agent", machine="m1")
    script = (
        "import ray; ray.init(namespace='stratum');"
        "ray.kill(ray.get_actor(min(ray.util.list_named_actors())))"
    )
    lab.run(sys.executable, "-c", script)
    for roster in job.run.folder.glob("*roster.json*"):
        roster.unlink()
    underway = Underway(lab, job)
    underway.save_more(30)
    assert survivor in {process.pid for process in lab.processes()}
    underway.conclude()


def test_a_run_that_trains_moves_to_another_scratch_folder(lab, site, job):
    lab.environment["XDG_STATE_HOME"] = str(lab.fresh("state"))
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.kill()
    underway.train.wait()
    job.update(cluster={"scratch": str(new := lab.fresh("scratch"))})
    # As after an earlier release, nothing shows that the user chose the first.
    for notes in job.run.folder.glob(".places*"):
        notes.unlink()
    refused = lab.stratum("train", job, env={"XDG_STATE_HOME": str(lab.fresh("state"))}, code=2)
    assert f"epochs in {site.scratch}" in refused.stderr
    underway = Underway(lab, job)
    underway.wait_for("epochs there", lambda: any(new.glob("*/*/epochs/*")))
    underway.save_more()
    underway.conclude()


def test_so_does_one_that_has_lost_its_roster_and_gives_a_host_up(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more(10)
    underway.train.kill()
    underway.train.wait()
    site.destroy(WORKERS[1])
    site.add_worker(OTHERS[0])
    for roster in job.run.folder.glob("*roster.json*"):
        roster.unlink()
    job.update(cluster={"scratch": str(new := lab.fresh("scratch"))})
    underway = Underway(lab, job, "--gone", WORKERS[1])
    underway.wait_for("epochs there", lambda: any(new.glob("*/*/epochs/*")))
    underway.save_more()
    underway.conclude()


def test_so_does_one_that_ray_has_given_other_hosts(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more(10)
    underway.train.kill()
    underway.train.wait()
    for ip in [*WORKERS, HEAD]:
        site.cut_power(ip)
    disks = {ip: (site.scratch / ip).rename(lab.fresh("disk")) for ip in WORKERS}
    logged = job.run.latest_epoch()
    site.start_head()
    for ip in OTHERS:
        site.add_worker(ip)
    job.update(cluster={"scratch": str(new := lab.fresh("scratch"))})
    underway = Underway(lab, job)
    said = underway.train.log.read_text
    underway.wait_for("the wait", lambda: f"--gone {','.join(WORKERS)}" in said())
    for ip, disk in disks.items():
        disk.rename(site.scratch / ip)
        site.add_worker(ip)
    underway.wait_for("epochs there", lambda: any(new.glob("*/*/epochs/*")))
    underway.wait_for("later ones", lambda: job.run.latest_epoch() > logged)
    underway.save_more()
    underway.conclude()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="agents must start there")
def test_so_does_one_whose_scratch_has_become_read_only(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.kill()
    for ip in [*WORKERS, HEAD]:
        site.cut_power(ip)
    site.start_head()
    script, prefix = f'mount --bind -o ro {site.scratch} {site.scratch} && exec "$@"', lab.prefix
    lab.prefix = [*prefix, "unshare", "--mount", "sh", "-c", script, "-"]
    for ip in WORKERS:
        site.add_worker(ip)
    lab.prefix = prefix
    job.update(cluster={"scratch": str(lab.fresh("scratch"))}, training={"epochs": 1})
    if "Read-only file system" in (said := lab.start("train", job).finish(code=None)):
        pytest.fail(said)


def test_train_outlives_its_client_of_ray_and_still_gives_the_machines_back(lab, site, job):
    """Ray ends that client once it has been without the head for a minute."""

    def clients() -> set[psutil.Process]:
        return {it for it in lab.processes() if "stratum._ray" in words_of(it)}

    underway = Underway(lab, job)
    underway.save_more()
    underway.wait_for("its word", lambda: "has reserved" in underway.train.log.read_text())
    for client in (first := clients()):
        client.kill()
    underway.wait_for("another", lambda: clients() - first)
    underway.save_more()
    underway.conclude()
    assert site.reserved_machines() == 0


def test_holders_that_restart_after_ray_has_replaced_them_are_waited_for_and_read(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more(20)
    underway.train.kill()
    disks = {ip: (site.scratch / ip).rename(lab.fresh("disk")) for ip in WORKERS}
    for old, new in zip(WORKERS, OTHERS, strict=True):
        site.destroy(old)
        site.add_worker(new)
    underway = Underway(lab, job, "--new-etcd")
    waiting = f"waiting for {', '.join(WORKERS)}"
    underway.wait_for(
        "the wait", lambda: waiting in underway.train.log.read_text().replace(" and", ",")
    )
    for ip, disk in disks.items():
        shutil.rmtree(site.scratch / ip, ignore_errors=True)
        disk.rename(site.scratch / ip)
        site.add_worker(ip)
    underway.save_more()
    underway.conclude()
    lab.export(job.run, "--epoch", 0)


def test_a_run_does_not_end_for_an_epoch_that_a_former_host_has(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more(20)
    agents = [psutil.Process(pid) for pid in underway.pids("agent")]
    for agent in agents:
        agent.suspend()
    # etcd lives on, as it does when two holders among many machines are replaced.
    for number, store in enumerate([it.parent for it in site.scratch.glob("*/*/ledger")]):
        (former := site.scratch / f"10.0.1.{number}" / store.name).mkdir(parents=True)
        shutil.copy(store / "ledger", former)
        (store / "epochs").rename(former / "epochs")
    for agent in agents:
        agent.kill()
    underway.save_more(10)
    underway.conclude()


def test_former_hosts_are_waited_for_if_they_may_have_trained_on_unattended(lab, site, job):
    log = (lab.train(job).folder / "events.jsonl").read_bytes()
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.kill()
    underway.train.wait()
    (job.run.folder / "events.jsonl").write_bytes(log)
    for old, new in zip(WORKERS, OTHERS, strict=True):
        site.destroy(old)
        site.add_worker(new)
    train = lab.start("train", job.update(training={"epochs": 8}), "--new-etcd")
    train.wait_for("the wait", lambda: "out of reach" in train.log.read_text())
    train.terminate()
    train.finish(code=1)
    lab.stratum("train", job, "--new-etcd", "--gone", ",".join(WORKERS))


def test_a_prediction_that_is_killed_holds_no_machines(lab, site, job):
    lab.train(job)
    for options in (["--new-graph", job.tables["dataset"]], []):
        predict = lab.start("predict", job.run, "new.npy", *options)
        predict.wait_for("its machines", lambda: "has reserved" in predict.log.read_text())  # noqa: B023
        predict.kill()
        wait_until("the release", lambda: site.reserved_machines() == 0, seconds=100)
    lab.stratum("predict", job.run, "logits.npy")


KILLED_AT_THE_ROSTER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
int unlink(const char *path) {
    int (*real)(const char *) = dlsym(RTLD_NEXT, "unlink");
    if (!strstr(path, "/roster.json")) return real(path);
    if (!strcmp(getenv("CRASH"), "after")) real(path);
    return raise(SIGKILL);
}
"""

KILLED_AT_THE_RESERVATION = """#!{python}
import os, runpy, sys, ray.util
when, name = os.environ["CRASH"].split()
module = ray if name == "kill" else ray.util
real = getattr(module, name)
def crash(*arguments):
    if when == "after":
        real(*arguments)
    os.kill(os.getppid(), 9)
    os.kill(os.getpid(), 9)
setattr(module, name, crash)
sys.argv[1:] = sys.argv[-1:]
runpy.run_module("stratum._ray", run_name="__main__")
"""


def shim_of(lab, text: str) -> str:
    (source := lab.fresh("shim", ".c")).write_text(text)
    lab.run("cc", "-shared", "-fPIC", "-o", shim := source.with_suffix(".so"), source)
    return str(shim)


SLOW_BACKUP = """
#include <unistd.h>
int rename(const char *from, const char *to) {
    int (*real)(const char *, const char *) = dlsym(RTLD_NEXT, "rename");
    if (strstr(to, "/backup/") && strstr(to, "/manifest.json")) sleep(1);
    return real(from, to);
}
"""


def test_train_completes_the_backup_first_and_a_collector_takes_over_from_it(lab, site, job):
    crash = {"LD_PRELOAD": shim_of(lab, KILLED_AT_THE_ROSTER + SLOW_BACKUP), "CRASH": "before"}
    job.update(training={"epochs": 3, "backup": "backup"})
    lab.stratum("train", job, env=crash, code=-signal.SIGKILL)
    for epoch in range(4):
        lab.stratum("export", "backup", lab.fresh("weights"), "--epoch", epoch)
    lab.stratum("collect", job.run)
    assert site.reserved_machines() == 0 and len(job.run.events("finished")) == 1
    assert exported_epoch(lab, job) == 3


def test_a_crash_at_any_step_of_giving_back_loses_no_epoch_and_no_machine(lab, site, job):
    shim = shim_of(lab, KILLED_AT_THE_ROSTER)
    (python := lab.fresh("python")).write_text(
        KILLED_AT_THE_RESERVATION.format(python=sys.executable)
    )
    python.chmod(0o700)
    crashes = [{"LD_PRELOAD": shim, "CRASH": when} for when in ("before", "after")]
    steps = [
        "before kill",
        "after kill",
        "before remove_placement_group",
        "after remove_placement_group",
    ]
    crashes += [{"STRATUM_PYTHON": str(python), "CRASH": step} for step in steps]
    for epochs, crash in enumerate(crashes, 2):
        job.update(training={"epochs": 2 * epochs})
        lab.stratum("train", job, env=crash, code=-signal.SIGKILL)
        assert exported_epoch(lab, job) == 2 * epochs, crash
        assert len(list(job.run.folder.glob(f"kept/**/epochs/{2 * epochs:06}/manifest"))) == 2
    assert site.reserved_machines() == 0
    assert job.run.history() == lab.reference(job).history()


def test_no_module_is_taken_from_the_current_directory(lab, site, job):
    for name in ("ray", "ctypes", "queue", "dataclasses", "tempfile"):
        (lab.folder / f"{name}.py").write_text(f"open({str(lab.folder / 'ran')!r}, 'w')")
    lab.train(job)
    assert not (lab.folder / "ran").exists()
