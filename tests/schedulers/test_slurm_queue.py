"""A job that Slurm has queued again holds its run up, and nobody has stopped that."""

import json
import os
import re
import shutil
import signal
import time

import psutil
import pytest

import graphs
from audit.machines import send
from faults import Underway, assert_no_epoch_inside_a_stall, status
from harness import grid, wait_until
from schedulers.slurm_site import SlurmSite
from schedulers.test_slurm_batch_host import blind_slurm, hold, take_down, words_of

pytestmark = pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs slurm-wlm and munge")

NO_WRITER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no process of the run is left to log it in time"
)


def start(lab, folder, machines: int = 2, spares: int = 0) -> tuple[SlurmSite, Underway]:
    site = SlurmSite(lab, folder, machines=machines + spares)
    cluster = {"machines": machines, "spares": spares, "launcher": "slurm", "scratch": "scratch"}
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **grid(machines, 1, **cluster)))
    underway.save_more()
    return site, underway


def state_of_job(site: SlurmSite) -> str:
    return site.ask("squeue", "-h", "-o%T")


def open_stall(run) -> str:
    """The reason of the stall that the log ends in, if any."""
    news = [it for it in run.events() if it["event"] in ("stalled", "resumed", "stopped")]
    return news[-1].get("reason", "") if news else ""


def await_state(lab, run, state: str, words: str = "") -> None:
    """Slurm may be too slow to answer one call."""

    def is_so() -> bool:
        seen = status(lab, run)
        return seen["state"] == state and words in (seen["reason"] or "")

    wait_until(f"`status` to say {state}", is_so)


def lose_all_at_once(lab, site: SlurmSite, request) -> None:
    """Slurm queues the job again, and has no hosts to start it on."""
    held = [process for host in ("m1", "m2") for process in hold(lab, request, host)]
    for host in ("m1", "m2"):
        take_down(lab, site, host)
    send(held, signal.SIGKILL)
    wait_until("the requeue", lambda: state_of_job(site) == "PENDING")


def of_the_job(lab) -> list:
    return [it for it in lab.processes() if "SLURMD_NODENAME" in it.info["environ"]]


def end_every_step_unseen(lab, request) -> None:
    blind_slurm(lab, request)
    send(of_the_job(lab), signal.SIGSTOP)
    send(of_the_job(lab), signal.SIGKILL)


def test_a_run_is_stalled_until_its_job_starts_again_or_is_cancelled(isolated, short_folder):
    lab, (site, underway) = isolated, start(isolated, short_folder)
    run = underway.run
    site.ask("scontrol", "requeuehold", "1")
    wait_until("the requeue", lambda: state_of_job(site) == "PENDING")
    wait_until("the stall", lambda: open_stall(run))
    await_state(lab, run, "stalled", "queued job 1 again")

    before = len(run.events())
    site.ask("scontrol", "release", "1")
    underway.await_recovery(before)
    assert_no_epoch_inside_a_stall(run)

    site.ask("scontrol", "requeuehold", "1")
    wait_until("the requeue", lambda: state_of_job(site) == "PENDING")
    site.ask("scancel", "1")
    await_state(lab, run, "stopped")


def test_a_cancelled_wait_ends_the_log_and_the_next_job_of_that_id_is_a_stranger(
    isolated, short_folder
):
    lab, (site, underway) = isolated, start(isolated, short_folder)
    run = underway.run
    underway.wait_for("its word", lambda: "job 1 is running" in underway.train.log.read_text())
    site.ask("scontrol", "requeuehold", "1")
    wait_until("the requeue", lambda: state_of_job(site) == "PENDING")
    wait_until("the stall", lambda: "queued job 1" in open_stall(run))
    underway.interrupt()
    assert run.events()[-1]["event"] == "stopped"

    stranger = site.ask("sbatch", "--parsable", "--hold", "--wrap=true")
    note = run.folder / "slurm/trainer.json"
    note.write_text(json.dumps(json.loads(note.read_text()) | {"start": [stranger, "0"]}))
    assert status(lab, run)["state"] == "stopped"


def test_the_login_machine_logs_a_requeue_that_no_host_has_lived_to(
    isolated, short_folder, request
):
    lab, (site, underway) = isolated, start(isolated, short_folder)
    underway.wait_for("its word", lambda: "job 1 is running" in underway.train.log.read_text())
    lose_all_at_once(lab, site, request)
    wait_until("the stall", lambda: open_stall(underway.run))
    told = f"stalled: {open_stall(underway.run)}"
    wait_until("the terminal's word", lambda: told in underway.train.log.read_text(), seconds=10)
    await_state(lab, underway.run, "stalled", "queued job 1 again")


def test_the_login_machine_logs_the_stall_of_a_running_job_that_has_no_process_left(
    isolated, short_folder, request
):
    """A script's host that crashes may take every step with it."""
    lab, (site, underway) = isolated, start(isolated, short_folder)
    end_every_step_unseen(lab, request)
    wait_until("the stall", lambda: open_stall(underway.run))
    assert state_of_job(site) == "RUNNING"


@NO_WRITER
def test_such_a_requeue_is_logged_with_nobody_attached(isolated, short_folder, request):
    lab, (site, underway) = isolated, start(isolated, short_folder)
    underway.train.kill()
    underway.train.wait()
    lose_all_at_once(lab, site, request)
    wait_until("the stall", lambda: "queued job 1" in open_stall(underway.run), seconds=10)


@NO_WRITER
def test_so_is_the_end_of_every_step(isolated, short_folder, request):
    lab, (_, underway) = isolated, start(isolated, short_folder)
    underway.train.kill()
    underway.train.wait()
    end_every_step_unseen(lab, request)
    wait_until("the stall", lambda: "job 1 is running" in open_stall(underway.run), seconds=10)


@NO_WRITER
def test_so_is_the_cancelling_of_a_job_that_waits(isolated, short_folder):
    lab, (site, underway) = isolated, start(isolated, short_folder)
    underway.train.kill()
    underway.train.wait()
    site.ask("scontrol", "requeuehold", "1")
    wait_until("the requeue", lambda: state_of_job(site) == "PENDING")
    wait_until("the stall", lambda: "queued job 1" in open_stall(underway.run))
    site.ask("scancel", "1")
    await_state(lab, underway.run, "stopped")
    assert underway.run.events()[-1]["event"] == "stopped"


def test_stalled_seconds_grow_while_a_job_waits_and_do_not_fall_when_it_ends_unseen(
    isolated, short_folder
):
    lab, (site, underway) = isolated, start(isolated, short_folder)

    def stalled_seconds() -> float:
        metrics = lab.start("report", underway.run, "--metrics").finish(code=None)
        found = re.search(r"^stratum_stalled_seconds_total\S* (\S+)", metrics, re.MULTILINE)
        return float(found[1]) if found else 0

    site.ask("scontrol", "requeuehold", "1")
    wait_until("the requeue", lambda: state_of_job(site) == "PENDING")
    wait_until("the stall", lambda: "queued job 1" in open_stall(underway.run))
    before = wait_until("a count", stalled_seconds)
    wait_until("a higher count", lambda: stalled_seconds() > before + 1)
    underway.train.kill()
    underway.train.wait()
    during = wait_until("a count", stalled_seconds)
    site.ask("scancel", "1")
    await_state(lab, underway.run, "stopped")
    assert wait_until("a count", stalled_seconds) >= during


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the limit is the site's to lift")
def test_a_run_goes_on_though_slurm_holds_its_job_for_too_many_requeues(isolated, short_folder):
    """It takes five lost hosts, so `squeue` gives that reason for an administrator's hold."""
    sed = "sed 's/job requeued in held state/JobHoldMaxRequeue/'"
    script = f'#!/bin/sh\n{shutil.which("squeue")} "$@" | {sed}\n'
    (squeue := short_folder / "squeue").write_text(script)
    squeue.chmod(0o755)
    isolated.environment["PATH"] = f"{short_folder}:{os.environ['PATH']}"
    lab, (site, underway) = isolated, start(isolated, short_folder)
    site.ask("scontrol", "requeuehold", "1")
    await_state(lab, underway.run, "stalled", "Have it released")
    try:
        wait_until("a job that runs", lambda: state_of_job(site) == "RUNNING", seconds=5)
    except AssertionError as error:
        raise TimeoutError from error


@pytest.mark.parametrize("comer", ["job", "train"])
def test_a_requeue_that_nobody_saw_is_logged_by_whoever_comes_next(
    isolated, short_folder, request, comer
):
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=4)
    tables = grid(2, 1, launcher="slurm", scratch="scratch")
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    underway.train.kill()
    site.ask("scontrol", "update", "PartitionName=usual", "State=DOWN")
    lose_all_at_once(lab, site, request)
    run, before = underway.run, len(underway.run.events())
    if comer == "job":
        site.ask("scontrol", "update", "PartitionName=usual", "State=UP")
        first = wait_until("its first line", lambda: run.events()[before:])[0]
        assert first["event"] == "stalled" and "last Slurm job ended" in first["reason"]
        goal = run.latest_epoch() + 20
        wait_until("more epochs", lambda: run.latest_epoch() >= goal)
        assert_no_epoch_inside_a_stall(run)
    else:
        train = lab.start("train", underway.job)
        wait_until("the stall", lambda: "queued job 1" in open_stall(run), seconds=30)
        train.kill()
        train.wait()
        site.ask("scancel", "1")
        train = lab.start("train", underway.job)
        train.wait_for("the next job", lambda: "job 2 is pending" in train.log.read_text())
        assert run.events()[-1]["event"] == "stopped"


def test_a_job_that_waits_is_not_called_stopped_if_renamed_or_without_slurm(isolated, short_folder):
    lab, (site, underway) = isolated, start(isolated, short_folder)
    site.ask("scontrol", "requeuehold", "1")
    wait_until("the requeue", lambda: state_of_job(site) == "PENDING")
    wait_until("its processes to end", lambda: not of_the_job(lab))
    await_state(lab, underway.run, "stalled")
    site.ask("scontrol", "update", "JobId=1", "JobName=mine")
    assert status(lab, underway.run)["state"] == "stalled"
    lab.prefix = [*lab.prefix, "env", f"PATH={short_folder}"]
    told = lab.stratum("status", underway.run, code=1)
    assert told.stdout.startswith("unknown") and "only Slurm can tell" in told.stderr


def test_a_new_run_is_stalled_while_its_first_job_waits(isolated, short_folder):
    lab, _ = isolated, SlurmSite(isolated, short_folder, machines=2)
    tables = grid(2, 1, launcher="slurm", scratch="scratch", sbatch=["--hold"])
    job = lab.job(lab.dataset(graphs.messy()), **tables)
    train = lab.start("train", job)
    train.wait_for("the queue", lambda: "is pending" in train.log.read_text())

    def is_told() -> bool:
        said = lab.start("status", job.run).finish(code=None)
        return "stalled" in said and "job 1 is pending" in said

    wait_until("the stall", is_told)


def test_a_snapshot_with_the_folders_inode_waits_for_no_job(isolated, short_folder):
    lab, _ = isolated, SlurmSite(isolated, short_folder, machines=2)
    tables = grid(2, 1, launcher="slurm", scratch="scratch", sbatch=["--hold"])
    job = lab.job(lab.dataset(graphs.messy()), **tables)
    for folder in (job.run.folder, snapshot := lab.fresh("snapshot")):
        folder.mkdir()
    # The roots of two new file systems have the same inode.
    script = """
        for it in $2 $3; do mount -t tmpfs -o mode=700 x $it; done
        $0 train $1 >said 2>&1 &
        until $0 status $2 2>&1 | grep -q 'job 1 is pending'; do sleep 0.1; done
        kill -KILL $!; wait
        cp -a $2/. $3
        for it in $2 $3; do $0 status $it 2>&1 | grep -c 'job 1 is pending' || true; done
    """
    told = lab.run("unshare", "--mount", "sh", "-ec", script, lab.binary, job, job.run, snapshot)
    assert told.stdout.split() == ["1", "0"]


def test_a_suspended_job_is_a_stall_with_nobody_attached(isolated, short_folder):
    lab, (site, underway) = isolated, start(isolated, short_folder)
    underway.train.kill()
    site.ask("scontrol", "suspend", "1")
    await_state(lab, underway.run, "stalled")
    site.ask("scontrol", "resume", "1")
    await_state(lab, underway.run, "training")
    wait_until("its line", lambda: underway.run.events("stalled"), seconds=10)


def test_a_suspension_is_logged_once_it_is_over(isolated, short_folder):
    lab, (site, underway) = isolated, start(isolated, short_folder)
    underway.train.kill()
    [command] = [it for it in of_the_job(lab) if words_of(it)[1:2] == ["train"]]
    site.ask("scontrol", "suspend", "1")
    wait_until("the suspension", lambda: command.status() == psutil.STATUS_STOPPED)
    # After a longer one, the command may happen to wake first, and miss the machines.
    time.sleep(3)
    site.ask("scontrol", "resume", "1")
    wait_until("its line", lambda: underway.run.events("stalled"), seconds=20)
    wait_until("its end", lambda: not open_stall(underway.run))
    assert_no_epoch_inside_a_stall(underway.run)


def test_the_last_of_six_hosts_logs_the_stall_and_has_the_job_queued_again(
    isolated, short_folder, request
):
    lab, (site, underway) = isolated, start(isolated, short_folder, machines=5, spares=1)
    underway.train.kill()

    def with_steps_that_watch() -> set[str] | None:
        found = [it for it in lab.processes() if "--watch-every=10" in words_of(it)]
        hosts = {it.info["environ"].get("SLURMD_NODENAME") for it in found} - {"m1", None}
        return hosts if len(hosts) == 3 else None

    watching = wait_until("the three watchdogs", with_steps_that_watch)
    # Slurm's m1 is the run's m0.
    working = {f"m{int(it['machine'][1:]) + 1}" for it in underway.run.events("node_started")}
    left = min(working - watching - {"m1"})
    lost = sorted({f"m{number}" for number in range(1, 7)} - {left})
    for host in lost:
        hold(lab, request, host)
    wait_until("the stall", lambda: open_stall(underway.run))
    for host in lost:
        take_down(lab, site, host)
    wait_until("the requeue", lambda: "Restarts=1" in site.ask("scontrol", "show", "job", "1"))
