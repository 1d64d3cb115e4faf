"""With no `train` attached and no spare, the survivors take the nodes of a machine that is lost."""

import contextlib
import shutil
import signal

import psutil

import graphs
from faults import Underway, await_status, status, status_in_doubt
from harness import grid, wait_until
from sites import MANUAL
from test_passes import end, join


def four_machines(lab, **cluster):
    dataset = lab.dataset(graphs.messy())
    underway = Underway(lab, lab.job(dataset, **grid(4, 2, machines=4, **MANUAL | cluster)))
    agents = dict(zip("abcd", join(lab, underway.job, underway.train, "abcd"), strict=True))
    underway.save_more(20)
    return underway, agents, dataset


def lose(lab, run, agents, name: str) -> None:
    """Destroys a machine, and waits until the others have gone on."""
    end(agents[name])
    shutil.rmtree(lab.folder / name)
    wait_until("the stall", lambda: status(lab, run)["state"] == "stalled", 30)
    goal = status(lab, run)["epoch"] + 5
    wait_until("epochs on three machines", lambda: status(lab, run)["epoch"] >= goal, 90)


def test_a_detached_run_shrinks_without_the_dataset_and_a_later_train_grows_it(lab):
    underway, agents, dataset = four_machines(lab)
    underway.train.kill()
    hidden = dataset.rename(lab.fresh("hidden"))
    lose(lab, underway.run, agents, "b")
    hidden.rename(dataset)

    underway = Underway(lab, underway.job)
    underway.wait_for("its word", lambda: underway.run.events("replanned"))
    assert "onto 3 machines" in underway.run.events("replanned")[0]["reason"]
    underway.save_more()
    told = [it["event"] for it in underway.run.events()]
    assert "resumed" in told[told.index("replanned") :]
    join(lab, underway.job, underway.train, "e")
    underway.wait_for("nodes on e", lambda: underway.pids("node", machine="e"))
    underway.save_more()
    underway.conclude()


def test_it_grows_back_too_and_a_train_that_was_suspended_meanwhile_goes_on(lab):
    def has_grown() -> bool:
        return any("onto 4 machines" in agent.log.read_text() for agent in agents.values())

    underway, agents, _ = four_machines(lab)
    place = ["--join", underway.run.address_of("agent", "a"), "--dir", "e", "--name", "e"]
    underway.train.send_signal(signal.SIGSTOP)
    lose(lab, underway.run, agents, "d")
    lab.start("agent", *place, "--credentials", underway.run.folder / "credentials")
    wait_until("the whole plan", has_grown, 120)
    goal = status(lab, underway.run)["epoch"] + 10
    await_status(lab, goal, underway.run)
    underway.train.send_signal(signal.SIGCONT)
    underway.wait_for("nodes on e", lambda: underway.pids("node", machine="e"))
    underway.wait_for("its log", lambda: underway.run.latest_epoch() >= goal)
    underway.save_more()
    underway.conclude()


def test_a_run_that_has_shrunk_can_be_given_more_epochs_to_keep(lab):
    underway, agents, _ = four_machines(lab)
    underway.train.kill()
    lose(lab, underway.run, agents, "b")
    underway = Underway(lab, underway.job.update(training={"keep_epochs": 8}))
    underway.save_more(20)
    assert "onto 3 machines" in underway.run.events("replanned")[0]["reason"]
    underway.conclude()


def test_status_tells_the_stall_while_the_silent_cannot_have_shrunk(lab):
    underway, agents, _ = four_machines(lab, replace_after_seconds=600)
    underway.train.kill()
    for supervisor in (psutil.Process(agents[name].pid) for name in "bcd"):
        for process in (supervisor, *supervisor.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
    wait_until("etcd to be missed", lambda: lab.start("status", underway.run).wait())
    assert status_in_doubt(lab, underway.run)["state"] == "stalled"


def test_a_stopped_run_goes_on_with_new_machines_for_most(lab):
    underway, agents, _ = four_machines(lab)
    underway.interrupt()
    end(*agents.values())
    for name, successor in zip("bcd", "efg", strict=True):
        (lab.folder / name).rename(lab.folder / successor)
    underway = Underway(lab, underway.job)
    join(lab, underway.job, underway.train, "aefg")
    underway.save_more()
    underway.conclude()
