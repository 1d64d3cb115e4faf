"""After a blackout any disk may be old, and only the run's log shows that they are not."""

import re
import shutil
import tempfile
import time
from pathlib import Path

import pytest

from faults import Underway, status
from harness import Background, Job, Lab, wait_until
from sites import Site
from test_etcd_recovery import await_spares
from test_passes import end, job_by_hand, join


def test_a_machine_that_a_blackout_took_is_waited_for_until_train_is_back(lab):
    site = Site(lab)
    await_spares(site, "d", site.address)
    site.underway.save_more(10)
    lab.close()
    for name in "abd":
        site.join(name, site.address)

    def is_told() -> bool:
        told = lab.start("status", site.run).finish(code=None)
        return "waiting for c. Only if they are gone for good: `stratum train` goes on" in told

    wait_until("the advice", is_told)
    underway = Underway(lab, site.underway.job)
    underway.save_more(10)
    underway.conclude()


def told_epoch(lab, run) -> int:
    told = lab.start("status", run, "--json").finish(code=None)
    return max(map(int, re.findall(r'"epoch": ?(\d+)', told)), default=0)


@pytest.fixture
def site(lab):
    """Three machines and a spare after a blackout. The run's folder is on another disk."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as elsewhere:
        site = Site(lab, run=Path(elsewhere) / "run")
        await_spares(site, "d", site.address)
        site.underway.save_more(10)
        lab.close()
        yield site
        lab.close()


def test_machines_that_see_the_log_on_another_disk_need_no_command(lab, site):
    for name in "abd":
        site.join(name, site.address)
    goal = site.run.latest_epoch() + 50
    wait_until("more epochs", lambda: told_epoch(lab, site.run) >= goal, 90)
    underway = Underway(lab, site.underway.job)
    underway.wait_for("its log", lambda: site.run.latest_epoch() >= goal)
    underway.conclude()


def test_a_log_does_not_vouch_for_disks_that_were_backed_up_when_train_left(lab, site):
    for name in "abd":
        shutil.copytree(lab.folder / name, lab.folder / f"old-{name}")
    for name in "abcd":
        site.join(name, site.address)
    goal = site.run.latest_epoch() + 20
    wait_until("more epochs", lambda: told_epoch(lab, site.run) >= goal, 90)
    time.sleep(10)
    lab.close()
    for name in "abd":
        shutil.rmtree(lab.folder / name)
        (lab.folder / f"old-{name}").rename(lab.folder / name)
        site.join(name, site.address)

    def told() -> str:
        return lab.start("status", site.run, "--json").finish(code=None)

    wait_until("the advice", lambda: "`stratum train` goes on from" in told(), 60)
    time.sleep(15)
    assert "waiting for c" in told()


def restart(lab: Lab, job: Job, agents: list[Background]) -> None:
    for agent, name in zip(agents, "abc", strict=True):
        lab.spawn(*agent.args, "--port", job.run.address_of("agent", name).rpartition(":")[2])


def test_predict_takes_a_run_that_has_finished_while_detached_as_its_machines_come_back(lab):
    job = job_by_hand(lab, 3, epochs=40, batches_per_epoch=10)
    train = lab.start("train", job)
    agents = join(lab, job, train, "abc")
    train.wait_for("the last nodes", lambda: len(job.run.events("node_started")) == 3)
    train.kill()
    wait_until("the end", lambda: "finished" in lab.start("status", job.run).finish(code=None))
    end(*agents)
    restart(lab, job, agents)
    lab.stratum("predict", job.run, lab.fresh("predictions", ".npy"))
    assert status(lab, job.run).items() >= {"state": "finished", "epoch": 40}.items()


@pytest.mark.parametrize("is_collected", [True, False])
def test_an_older_epoch_is_predicted_from_disks_that_lack_the_later_ones(lab, is_collected):
    job = job_by_hand(lab, 3, keep_epochs="all")
    for epochs in (6, 12):
        train = lab.start("train", job.update(training={"epochs": epochs}))
        agents = join(lab, job, train, "abc")
        train.finish()
        end(*agents)
        for name in "abc":
            shutil.copytree(lab.folder / name, lab.folder / f"{name}-{epochs}")
    for name in "abc":
        shutil.rmtree(lab.folder / name)
        (lab.folder / f"{name}-6").rename(lab.folder / name)
    if not is_collected:
        shutil.rmtree(job.run.folder / "kept")
    restart(lab, job, agents)
    export = ["export", job.run, lab.fresh("weights"), "--epoch", 5]
    wait_until("the machines", lambda: "wrote" in lab.start(*export).finish(code=None))
    predict = lab.start("predict", job.run, out := lab.fresh("rows", ".npy"), "--epoch", 5)
    predict.wait_for("its end", lambda: predict.poll() is not None)
    predict.finish()
    assert out.stat().st_size


def test_machines_that_lose_their_epochs_after_a_predict_vouch_for_no_earlier_one(lab):
    job = job_by_hand(lab, 3)
    train = lab.start("train", job)
    agents = join(lab, job, train, "abc")
    train.finish()
    lab.stratum("predict", job.run, lab.fresh("predictions", ".npy"))
    end(*agents)
    for path in lab.folder.glob("[abc]/*/*"):
        if not any(kept in path.name for kept in ("assignment", "name", "roster")):
            lab.run("rm", "-r", path)
    restart(lab, job, agents)
    (laptop := lab.fresh("laptop")).mkdir(mode=0o700)
    shutil.copytree(job.run.folder / "credentials", laptop / "credentials")
    place = [laptop, "--join", job.run.address_of("agent", "a")]

    def answer() -> re.Match | None:
        asking = lab.start("status", *place, "--json")
        return re.search(r'"epoch": ?(\d+)', asking.finish(code=None))

    assert int(wait_until("an answer", answer)[1]) == 6


def test_machines_that_come_back_to_their_old_etcd_still_ask_the_machine_that_they_join(lab):
    underway = Underway(lab, job := job_by_hand(lab))
    old = join(lab, job, underway.train, "ab")
    underway.save_more()
    underway.interrupt()
    end(*old)
    underway = Underway(lab, job, "--gone", "a,b")
    new = join(lab, job, underway.train, "cd")
    underway.save_more(30)
    underway.train.kill()
    end(*new)

    def has_coordinator() -> bool:
        return any(
            "coordinator" in (it.as_dict(["cmdline"])["cmdline"] or []) for it in lab.processes()
        )

    def start(name: str) -> None:
        place = ["--credentials", job.run.folder / "credentials", "--dir", name, "--name", name]
        port = job.run.address_of("agent", name).rpartition(":")[2]
        lab.start("agent", "--join", job.run.address_of("agent", "c"), *place, "--port", port)

    wait_until("the end of the last coordinator", lambda: not has_coordinator())
    for name in "ab":
        start(name)
    wait_until("their own coordinator", has_coordinator)
    time.sleep(3)
    for name in "cd":
        start(name)

    def records(name: str) -> int:
        return len(next(lab.folder.glob(f"{name}/*/ledger")).read_bytes().splitlines())

    goal = records("c")
    wait_until("their catching up", lambda: min(map(records, "ab")) >= goal)
