"""The batch script's host has the command that tells of stalls, and can be lost as any other."""

import contextlib
import json
import re
import shutil
import signal
import time
from pathlib import Path

import psutil
import pytest

import graphs
from audit.machines import send
from faults import Underway, assert_no_epoch_inside_a_stall, status
from harness import grid, wait_until
from schedulers.slurm_site import SlurmSite
from test_standstills import drop_calls_to

pytestmark = pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs slurm-wlm and munge")


def words_of(process: psutil.Process) -> list[str]:
    """Some last only a moment, such as a watchdog's `squeue`."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.cmdline()
    return []


def steps_of(processes: list[psutil.Process]) -> list[psutil.Process]:
    steps = []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if (parent := process.parent()) and parent.name() == "slurmstepd":
                steps.append(parent)
    return steps


def blind_slurm(lab, request) -> list[psutil.Process]:
    """Holds its daemons, which would hear of no power cut. Returns what the job runs on m1."""
    hosts = {it: it.info["environ"].get("SLURMD_NODENAME") for it in lab.processes()}
    job = [process for process, host in hosts.items() if host]
    steps = steps_of(job)
    send(steps + [it for it in hosts if words_of(it)[:1] == ["slurmd"]], signal.SIGSTOP)
    # They have dropped the environment by which the lab would find them.
    request.addfinalizer(lambda: send(steps, signal.SIGKILL))
    return [process for process in job if hosts[process] == "m1"]


def lose_it(lab, folder, request, blow: signal.Signals) -> Underway:
    """Returns once the terminal and `status` have told of it, as they must before Slurm notices."""
    site = SlurmSite(lab, folder, machines=3)
    tables = grid(3, 1, machines=3, launcher="slurm", scratch="scratch")
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    own = blind_slurm(lab, request)
    before, struck = len(underway.train.log.read_text()), time.monotonic()
    send(own, signal.SIGSTOP)
    send(own, blow)

    def told() -> str:
        return underway.train.log.read_text()[before:].partition("stalled: ")[2]

    assert "m0" in wait_until("the stall", told, seconds=15)
    assert time.monotonic() - struck < 10
    assert status(lab, underway.run)["state"] == "stalled"
    assert site.ask("squeue", "-h", "-o%T") == "RUNNING"
    return underway


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "frozen"])
def test_its_loss_is_told_before_slurm_notices(isolated, short_folder, request, blow):
    lose_it(isolated, short_folder, request, blow)


def test_its_loss_is_in_the_log(isolated, short_folder, request):
    underway = lose_it(isolated, short_folder, request, signal.SIGKILL)
    assert underway.run.events()[-1]["event"] == "stalled"


def test_its_freeze_is_logged_in_time_after_a_late_line(isolated, short_folder, request):
    lab, _ = isolated, SlurmSite(isolated, short_folder, machines=3)
    tables = grid(3, 1, machines=3, launcher="slurm", scratch="scratch")
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    underway.train.kill()
    run, own = underway.run, blind_slurm(lab, request)
    before, struck = len(run.events("stalled")), time.time()
    send(own, signal.SIGSTOP)
    # It is dated as if it had come shortly before the machines first look.
    with (run.folder / "events.jsonl").open("a") as log:
        print(json.dumps(run.events("node_started")[-1] | {"time": struck + 4}), file=log)
    [stall] = wait_until("the stall", lambda: run.events("stalled")[before:], seconds=15)
    assert stall["time"] - struck < 10


def test_its_freeze_is_logged_with_nobody_attached_and_ended_when_it_thaws(
    isolated, short_folder, request
):
    lab, _ = isolated, SlurmSite(isolated, short_folder, machines=3)
    tables = grid(3, 1, machines=3, launcher="slurm", scratch="scratch")
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    underway.train.kill()
    run, own = underway.run, blind_slurm(lab, request)
    before, struck = len(run.events("stalled")), time.time()
    send(own, signal.SIGSTOP)
    [stall] = wait_until("the stall", lambda: run.events("stalled")[before:], seconds=15)
    assert stall["time"] - struck < 10 and "m0" in stall["machines"] and stall["witness"] != "m0"
    goal = run.latest_epoch() + 10
    send(own, signal.SIGCONT)
    wait_until("more epochs", lambda: run.latest_epoch() >= goal)
    assert stall in run.events("stalled")
    epochs = [event["epoch"] for event in run.events("epoch_saved")]
    assert epochs == list(range(1, len(epochs) + 1))
    assert_no_epoch_inside_a_stall(run)


FREEZE_IN_A_LINE = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    int freezes = getenv("SLURM_JOB_ID") && memmem(bytes, count, "epoch_saved", 11)
        && !unlink(getenv("FREEZE_SWITCH"));
    ssize_t written = syscall(SYS_pwrite64, file, bytes, freezes ? 20 : count, offset);
    if (freezes) raise(SIGSTOP);
    return written;
}
"""


@pytest.mark.parametrize("thaws", [True, False], ids=["frozen", "dead"])
def test_its_loss_in_the_middle_of_a_line_is_logged_after_the_whole_line(
    isolated, short_folder, request, thaws
):
    lab, _ = isolated, SlurmSite(isolated, short_folder, machines=3)
    (lab.folder / "freeze.c").write_text(FREEZE_IN_A_LINE)
    lab.run("cc", "-shared", "-fPIC", "-o", "freeze.so", "freeze.c")
    switch = lab.fresh("switch")
    lab.environment |= {"LD_PRELOAD": str(lab.folder / "freeze.so"), "FREEZE_SWITCH": str(switch)}
    tables = grid(3, 1, machines=3, launcher="slurm", scratch="scratch")
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    underway.train.kill()
    run, own = underway.run, blind_slurm(lab, request)
    [command] = [it for it in own if words_of(it)[1:2] == ["train"]]
    before = len(run.events("stalled"))
    switch.touch()
    wait_until("the freeze", lambda: command.status() == psutil.STATUS_STOPPED)
    struck, logged = time.time(), run.latest_epoch()
    send(own, signal.SIGSTOP)
    if not thaws:
        send(own, signal.SIGKILL)
    [stall] = wait_until("the stall", lambda: run.events("stalled")[before:], seconds=15)
    assert stall["time"] - struck < 10 and run.latest_epoch() > logged
    if thaws:
        send(own, signal.SIGCONT)
        wait_until("more epochs", lambda: run.latest_epoch() >= logged + 20)
    assert stall in run.events("stalled")
    epochs = [event["epoch"] for event in run.events("epoch_saved")]
    assert epochs == list(range(1, len(epochs) + 1))
    assert_no_epoch_inside_a_stall(run)


def patient_run(lab, folder) -> tuple[Underway, psutil.Process]:
    """One that replaces no machine, and the command in its batch job."""
    SlurmSite(lab, folder, machines=3)
    cluster = {"launcher": "slurm", "scratch": "scratch", "replace_after_seconds": 600}
    underway = Underway(
        lab, lab.job(lab.dataset(graphs.messy()), **grid(3, 1, machines=3, **cluster))
    )
    underway.save_more()
    batch = [it for it in lab.processes() if "SLURM_JOB_ID" in it.info["environ"]]
    [command] = [it for it in batch if words_of(it)[1:2] == ["train"]]
    return underway, command


def witnessed(underway: Underway) -> list[str]:
    """What machines have logged of stalls."""
    told = [event["event"] for event in underway.run.events() if "witness" in event]
    return [kind for kind in told if kind != "epoch_saved"]


def stall_without(command: psutil.Process, underway: Underway) -> None:
    """Returns once machines have logged the stall and its end. The command stays frozen."""
    node = psutil.Process(underway.pids(node=2)[0])
    send([command, node], signal.SIGSTOP)
    wait_until("the stall", lambda: witnessed(underway), seconds=30)
    node.resume()
    wait_until("its end", lambda: witnessed(underway)[:2] == ["stalled", "resumed"], seconds=30)


def test_a_stall_that_a_machine_has_logged_is_ended_without_the_command(isolated, short_folder):
    underway, command = patient_run(isolated, short_folder)
    run = underway.run
    stall_without(command, underway)
    goal = status(isolated, run)["epoch"] + 10
    command.resume()
    wait_until("more epochs", lambda: run.latest_epoch() >= goal)
    assert witnessed(underway)[:2] == ["stalled", "resumed"]
    assert_no_epoch_inside_a_stall(run)


def test_a_stall_that_ends_before_the_login_machine_looks_is_told_there(isolated, short_folder):
    underway, command = patient_run(isolated, short_folder)
    terminal = underway.train.log
    wait_until("the job's state", lambda: " is running" in terminal.read_text())
    [follower] = [
        it
        for it in isolated.processes()
        if words_of(it)[1:2] == ["train"] and "SLURM_JOB_ID" not in it.info["environ"]
    ]
    follower.suspend()
    before = len(terminal.read_text())
    stall_without(command, underway)
    follower.resume()
    wait_until("the stall's line", lambda: "stalled: " in terminal.read_text()[before:], seconds=10)
    assert_no_epoch_inside_a_stall(underway.run)


def test_epochs_are_logged_without_the_command(isolated, short_folder):
    underway, command = patient_run(isolated, short_folder)
    run = underway.run
    command.suspend()
    goal = status(isolated, run)["epoch"] + 10
    wait_until("more epochs", lambda: status(isolated, run)["epoch"] >= goal)
    wait_until("their lines", lambda: run.latest_epoch() >= goal, seconds=10)
    wait_until("the terminal", lambda: f"saved epoch {goal}\n" in underway.train.log.read_text())
    command.resume()
    underway.wait_for("its own lines", lambda: "witness" not in run.events("epoch_saved")[-1])
    underway.conclude()


@pytest.mark.skipif(not shutil.which("nft"), reason="a firewall needs nftables")
def test_a_command_that_is_cut_off_tells_a_stall_only_when_there_is_one(isolated, short_folder):
    underway, _ = patient_run(lab := isolated, short_folder)
    run, agents = underway.run, [it for it in lab.processes() if words_of(it)[1:2] == ["agent"]]
    words = next(words for words in map(words_of, agents) if "--join" in words)
    drop_calls_to(lab, words[words.index("--join") + 1])
    before, struck = len(run.events("stalled")), time.time()
    wait_until("later epochs", lambda: run.events("epoch_saved")[-1]["time"] > struck + 8)
    assert not run.events("stalled")[before:]
    send(agents, signal.SIGSTOP)
    wait_until("the stall", lambda: run.events("stalled")[before:], seconds=10)
    send(agents, signal.SIGCONT)
    lab.run("nft", "delete table inet cut")
    underway.wait_for("its own lines", lambda: "witness" not in run.events("epoch_saved")[-1])
    epochs = [event["epoch"] for event in run.events("epoch_saved")]
    assert epochs == list(range(1, len(epochs) + 1))
    assert_no_epoch_inside_a_stall(run)


def watchdogs(lab) -> dict[psutil.Process, str]:
    """The agents that still watch, with the host that each does."""
    found = {}
    for process in lab.processes():
        with contextlib.suppress(psutil.NoSuchProcess, OSError):
            host = re.search(r"--batch-host=(\S+)", " ".join(process.cmdline()))
            threads = Path(f"/proc/{process.pid}/task").glob("*/comm")
            if host and any(it.read_text() == "watchdog\n" for it in threads):
                found[process] = host[1]
    return found


def untrack(watchdog: psutil.Process) -> None:
    """Slurm may lose track of a step, whose `srun` or whose host's daemon is lost."""
    send([it for it in watchdog.parents() if it.name() == "slurmstepd"], signal.SIGKILL)


def daemon_of(lab, host: str) -> list[psutil.Process]:
    return [it for it in lab.processes() if words_of(it)[-2:] == ["-N", host]]


def hold(lab, request, host: str) -> list[psutil.Process]:
    """Stops what runs there. The end of a connection would tell what no power cut does."""
    own = [it for it in lab.processes() if it.info["environ"].get("SLURMD_NODENAME") == host]
    steps = steps_of(own)
    request.addfinalizer(lambda: send(steps, signal.SIGKILL))
    send(steps + own, signal.SIGSTOP)
    return steps + own


def take_down(lab, site: SlurmSite, host: str) -> None:
    send(daemon_of(lab, host), signal.SIGKILL)
    site.ask("scontrol", "update", f"nodename={host}", "state=down", "reason=test")


def spared_job(lab, **cluster):
    tables = grid(2, 1, spares=1, launcher="slurm", scratch="scratch", **cluster)
    return lab.job(lab.dataset(graphs.messy()), **tables)


def test_a_spare_that_has_taken_over_logs_its_loss(isolated, short_folder, request):
    lab, _ = isolated, SlurmSite(isolated, short_folder, machines=3)
    # The last to come is the spare. Slurm's m3 is the run's m2.
    send(late := daemon_of(lab, "m3"), signal.SIGSTOP)
    underway = Underway(lab, spared_job(lab, replace_after_seconds=2))
    run = underway.run
    underway.wait_for("the plan", (run.folder / "assignment.json").exists)
    send(late, signal.SIGCONT)
    underway.wait_for("the spare", lambda: underway.pids("agent", machine="m2"))
    underway.save_more()
    underway.train.kill()
    hold(lab, request, "m2")
    wait_until("its epochs", lambda: "m2" in run.events("epoch_saved")[-1]["machines"])
    before = len(run.events("stalled"))
    hold(lab, request, "m1")
    [stall] = wait_until("the stall", lambda: run.events("stalled")[before:], seconds=15)
    assert stall["witness"] == "m2"


def test_a_job_with_a_spare_is_queued_again_without_it(isolated, short_folder, request):
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=4)
    underway = Underway(lab, spared_job(lab))
    underway.save_more()
    underway.train.kill()
    watchdog = next(iter(wait_until("the watchdog", lambda: watchdogs(lab))))
    held = hold(lab, request, "m1")
    untrack(watchdog)
    take_down(lab, site, "m1")
    wait_until("the requeue", lambda: "Restarts=1" in site.ask("scontrol", "show", "job", "1"), 60)
    send(held, signal.SIGKILL)
    underway = Underway(lab, underway.job)
    underway.save_more(20)
    # The step that asked for it is gone, and so cannot do the same to a later start.
    wait_until("one watchdog", lambda: set(watchdogs(lab).values()) == {"m2"}, 30)
    assert "Restarts=1" in site.ask("scontrol", "show", "job", "1")
    underway.conclude()


def test_a_job_is_queued_again_without_it_and_its_neighbour(isolated, short_folder, request):
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=3)
    Underway(lab, spared_job(lab)).save_more()
    wait_until("the watchdog", lambda: watchdogs(lab))
    for host in ("m1", "m2"):
        hold(lab, request, host)
    for host in ("m1", "m2"):
        take_down(lab, site, host)
    wait_until("the requeue", lambda: "Restarts=1" in site.ask("scontrol", "show", "job", "1"), 60)


def test_a_job_that_has_lost_more_hosts_than_it_can_bear_is_queued_again(isolated, short_folder):
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=5)
    underway = Underway(lab, spared_job(lab, replace_after_seconds=2))
    underway.save_more()
    site.ask("scontrol", "update", "nodename=m[2-3]", "state=down", "reason=test")
    wait_until("the requeue", lambda: "Restarts=1" in site.ask("scontrol", "show", "job", "1"), 90)
    wait_until("new hosts", lambda: site.ask("squeue", "-h", "-o%N") == "m[1,4-5]", 90)
    underway.save_more(20)
    underway.conclude()


def test_a_job_that_may_not_be_queued_again_ends_without_it(isolated, short_folder, request):
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=3)
    underway = Underway(lab, spared_job(lab, sbatch=["--no-requeue"]))
    underway.save_more()
    wait_until("the watchdog", lambda: watchdogs(lab))
    hold(lab, request, "m1")
    take_down(lab, site, "m1")
    wait_until("its end", lambda: site.ask("squeue", "-h", "-o%T") != "RUNNING", 60)


def test_a_cancelled_job_is_not_queued_again(isolated, short_folder):
    """While a job ends, Slurm lists only those of its hosts that have yet to say that it has."""
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=3)
    Underway(lab, spared_job(lab)).save_more()
    watchdog = next(iter(wait_until("the watchdog", lambda: watchdogs(lab))))
    host = watchdog.environ()["SLURMD_NODENAME"]
    send(daemon_of(lab, host), signal.SIGSTOP)
    untrack(watchdog)
    site.ask("scancel", "1")
    wait_until("the others' end", lambda: site.ask("squeue", "-h", "-o%N") == host, 60)
    wait_until("the watchdog's end", lambda: not watchdogs(lab), 60)
    assert "Restarts=0" in site.ask("scontrol", "show", "job", "1")


def test_a_command_that_outlives_its_job_makes_way_for_the_next(isolated, short_folder):
    """Slurm cannot reach its host, which still reaches the run's folder."""
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=4)
    underway = Underway(lab, spared_job(lab))
    underway.save_more()
    underway.train.kill()
    own = [it for it in lab.processes() if it.info["environ"].get("SLURMD_NODENAME") == "m1"]
    [command] = [it for it in own if words_of(it)[1:2] == ["train"]]
    send(daemon_of(lab, "m1"), signal.SIGKILL)
    site.ask("scancel", "1")
    take_down(lab, site, "m1")
    wait_until("its end", lambda: not site.ask("squeue", "-h"), 60)
    assert command.is_running()
    underway = Underway(lab, underway.job)
    underway.save_more(20)
    underway.conclude()


def test_an_agent_that_outlives_its_job_is_not_started_again(isolated, short_folder, request):
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=4)
    underway = Underway(lab, spared_job(lab))
    underway.save_more()
    underway.train.kill()
    agents = [it for it in hold(lab, request, "m2") if words_of(it)[1:2] == ["agent"]]
    [supervisor] = [it for it in agents if "--supervised" not in words_of(it)]
    take_down(lab, site, "m2")
    site.ask("scancel", "1")
    wait_until("its end", lambda: not site.ask("squeue", "-h"), 60)
    underway = Underway(lab, underway.job)
    underway.save_more()
    send([it for it in agents if it != supervisor], signal.SIGKILL)
    supervisor.resume()
    wait_until("the supervisor's end", lambda: supervisor.status() == psutil.STATUS_ZOMBIE, 30)
    underway.conclude()


def test_agents_that_outlive_their_job_do_not_train_beside_the_next(
    isolated, short_folder, request
):
    """Slurm cannot reach their hosts, which still reach the mirrors, and the command is lost."""
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=4)
    tables = grid(2, 1, launcher="slurm", scratch=str(site.local / "scratch"))
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    job = [it for it in lab.processes() if "SLURMD_NODENAME" in it.info["environ"]]
    agents = [it for it in job if words_of(it)[1:2] == ["agent"]]
    command = [it for it in job if words_of(it)[1:2] == ["train"] or words_of(it)[:1] == ["srun"]]
    blind_slurm(lab, request)
    send(command, signal.SIGSTOP)
    send(command, signal.SIGKILL)
    send(daemon_of(lab, "m3") + daemon_of(lab, "m4"), signal.SIGCONT)
    for host in ("m1", "m2"):
        take_down(lab, site, host)

    def agents_of_next_job() -> list[psutil.Process]:
        found = (it for it in lab.processes() if "SLURM_RESTART_COUNT" in it.info["environ"])
        return [it for it in found if words_of(it)[1:2] == ["agent"]]

    wait_until("the next job", agents_of_next_job, seconds=90)
    assert not any(map(words_of, agents))
    underway.save_more(20)
    underway.conclude()


def test_the_rest_of_a_job_array_is_left_alone(isolated, short_folder, request):
    """The last task of an array has the id by which Slurm's commands know the whole of it."""
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=6)
    job = spared_job(lab)
    job.update(training={"epochs": 1_000_000})
    script = f'[ "$SLURM_JOB_ID" = 1 ] || exec sleep 3600; exec {lab.binary} train {job.path}'
    site.ask("sbatch", "--array=0-1", "--nodes=3", "--no-kill", "-o/dev/null", "--wrap", script)
    wait_until("an epoch", job.run.latest_epoch)
    host = next(iter(wait_until("the watchdog", lambda: watchdogs(lab)).values()))
    hold(lab, request, host)
    take_down(lab, site, host)

    def restarts(task: str) -> str:
        return site.ask("squeue", "-h", "--states=all", "-ORestartCnt", "--job", task)

    wait_until("the requeue", lambda: restarts("1_1") == "1", 60)
    assert restarts("1_0") == "0"
