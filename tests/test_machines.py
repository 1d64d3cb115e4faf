"""Machines that are started by hand, share no folder with the submitter, and outlive it."""

import contextlib
import shutil
import signal
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import graphs
from faults import Underway, await_status, status
from harness import wait_until
from sites import Site


def await_more_epochs(lab, epochs: int, place: list) -> None:
    await_status(lab, status(lab, *place)["epoch"] + epochs, *place)


def last_holders(site: Site) -> list[str]:
    return site.run.events("epoch_saved")[-1]["machines"]


def test_the_run_goes_on_without_its_submitter_and_through_a_loss_of_power(lab):
    site = Site(lab, tls=True)
    site.underway.train.kill()
    elsewhere = [site.credentials, "--join", site.agent_address("b")]
    await_more_epochs(lab, 5, elsewhere)
    for agent in site.agents.values():
        agent.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    site.agents = {name: site.join(name, site.address) for name in site.agents}
    wait_until("the agents", lambda: status(lab, site.run)["state"] == "training")
    await_more_epochs(lab, 5, elsewhere)
    lab.stratum("export", site.credentials, lab.fresh("weights"), *elsewhere[1:])

    site.underway = Underway(lab, site.underway.job)
    site.underway.save_more()
    assert "already training" in site.underway.train.log.read_text()
    site.underway.interrupt()
    assert status(lab, *elsewhere)["state"] == "stopped"
    site.underway.conclude()
    assert status(lab, *elsewhere)["state"] == "finished"


def test_a_lone_machine_that_has_heard_nobody_does_not_say_how_far_the_run_is(lab):
    site = Site(lab)
    site.underway.train.kill()
    for agent in site.agents.values():
        agent.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    agent = site.join("b", site.address)
    wait_until("the agent", lambda: "listens at" in agent.log.read_text())
    alone = ["--join", site.agent_address("b")]
    assert "not caught up" in lab.stratum("status", site.credentials, *alone, code=1).stderr
    export = lab.stratum("export", site.credentials, lab.fresh("weights"), *alone, code=1)
    assert "not caught up" in export.stderr


@pytest.mark.parametrize("comes", ["during the wait", "after it"])
def test_a_newcomer_takes_the_place_of_a_lost_machine(lab, comes):
    # After the wait, two machines go on alone unless they are too few for the copies.
    is_late = comes == "after it"
    site = (
        Site(lab, replace_after_seconds=5, copies=3)
        if is_late
        else Site(lab, replace_after_seconds=20)
    )
    before = len(site.run.events())
    site.destroy("a")
    site.await_need("There is no spare" if is_late else "")
    assert status(lab, site.run)["state"] == "stalled"
    site.agents["d"] = site.join("d", site.agent_address("c"))
    site.underway.await_recovery(before)
    assert site.underway.pids("node", machine="d") and not site.run.events("replanned")
    site.underway.conclude()

    logits = lab.fresh("logits", ".npy")
    lab.stratum("predict", site.run, logits)
    assert np.load(logits).shape[0] == len(graphs.messy()["x"])
    for name in "bcd":
        site.destroy(name)
    lab.stratum("export", site.run, lab.fresh("weights"))


def test_a_machine_that_was_replaced_is_not_missed_after_a_blackout(lab):
    site = Site(lab, replace_after_seconds=5)
    before = len(site.run.events())
    site.agents["d"] = site.join("d", site.address)
    site.destroy("a")
    site.underway.await_recovery(before)
    for process in (site.underway.train, *(site.agents[name] for name in "bcd")):
        process.kill()
    wait_until("the power to be off", lambda: not lab.processes())

    # One machine alone elects no coordinator, so only its disk can tell of the replacement.
    before = len(site.run.events("stalled"))
    site.agents["b"] = site.join("b", site.address)
    site.underway = Underway(lab, site.underway.job)
    site.underway.wait_for("the stall", lambda: site.run.events("stalled")[before:])
    site.agents |= {name: site.join(name, site.agent_address("b")) for name in "cd"}
    site.underway.save_more()
    assert not any("a" in stall["machines"] for stall in site.run.events("stalled")[before:])


def test_a_newcomer_and_the_log_catch_up_on_epochs_that_nobody_remembers(lab):
    site = Site(lab)
    site.underway.train.kill()
    elsewhere = [site.credentials, "--join", site.agent_address("b")]
    await_more_epochs(lab, 600, elsewhere)
    site.destroy("a")
    site.agents["d"] = site.join("d", site.agent_address("b"))
    await_more_epochs(lab, 10, elsewhere)
    site.underway = Underway(lab, site.underway.job)
    site.underway.save_more(610)
    site.underway.interrupt()
    assert "left running" not in site.underway.train.log.read_text()
    site.underway.conclude()
    kept = (site.run.folder / "kept" / "ledger").read_bytes()
    assert kept.count(b"\n") == site.run.latest_epoch() + 1
    assert next(lab.folder.glob("d/*/ledger")).read_bytes() == kept


def test_machines_that_are_gone_for_good_leave_no_threads_behind(lab):
    site = Site(lab)

    def threads_that_send() -> int:
        pids = [site.underway.train.pid, *site.underway.pids("coordinator")]
        pids += [pid for name in "abc" for pid in site.underway.pids("agent", machine=name)]
        names = (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/comm"))
        with contextlib.suppress(OSError):  # A thread has just ended.
            return sum(path.read_text() == "sender\n" for path in names)
        return threads_that_send()

    # The coordinator and `train` write to each machine, and each machine to those two.
    before, spares = 4 * 3, [f"spare{number}" for number in range(6)]
    site.agents |= {name: site.join(name, site.address) for name in spares}
    wait_until("the spares", lambda: threads_that_send() >= before + 2 * len(spares))
    for name in spares:
        site.destroy(name)
    wait_until("the threads to end", lambda: threads_that_send() <= before)
    site.underway.save_more()
    assert not site.run.events("stalled")


def test_a_kept_epoch_that_no_machine_has_is_told_of(lab):
    site = Site(lab)
    for name in "abc":
        shutil.rmtree(next(lab.folder.glob(f"{name}/*/epochs")) / "000000", ignore_errors=True)
    site.underway.interrupt()
    assert "older epochs: 0" in site.underway.train.log.read_text()


def test_an_epoch_whose_holders_are_away_is_not_called_corrupt(lab):
    site = Site(lab)
    holders = [name for name in "abc" if any(lab.folder.glob(f"{name}/*/epochs/000000"))]
    site.underway.train.kill()
    for name in holders:
        site.agents[name].send_signal(signal.SIGINT)
    for name in holders:
        site.agents[name].finish()
    failure = lab.stratum("export", site.run, lab.fresh("weights"), "--epoch", 0, code=1).stderr
    assert "try again" in failure
    assert "corrupt" not in failure


def test_with_no_newcomer_the_run_shrinks_onto_the_survivors(lab):
    site = Site(lab)
    before = len(site.run.events())
    site.destroy("c")
    site.underway.await_recovery(before)
    assert last_holders(site) == ["a", "b"]
    site.underway.conclude()


def test_a_run_that_shrank_grows_back_when_it_is_restarted(lab):
    site = Site(lab)
    before = len(site.run.events())
    site.destroy("c")
    site.underway.await_recovery(before)
    assert last_holders(site) == ["a", "b"]

    def started(key: str) -> set[str]:
        return {
            e["machine"] for e in site.run.events()[before:] if key in (e["event"], e.get("role"))
        }

    before = len(site.run.events())
    site.agents["c"] = site.join("c", site.address)
    site.underway.wait_for("the machine's return", lambda: "c" in started("agent"))
    site.underway.save_more(30)
    site.underway.interrupt()

    before = len(site.run.events())
    site.underway = Underway(lab, site.underway.job)
    site.underway.save_more()
    assert started("node_started") == set("abc")
    site.underway.conclude()


def test_with_most_of_etcd_gone_the_run_goes_on_only_by_the_command_that_it_gives(lab):
    site = Site(lab, copies=3, replace_after_seconds=4)
    site.destroy("a")
    site.destroy("b")
    stall = site.await_need("`stratum train --new-etcd`")
    assert stall["machines"] == ["a", "b"] and "--redo-lost-epochs" not in stall["reason"]
    site.agents |= {name: site.join(name, site.address) for name in "de"}
    before = len(site.run.events("resumed"))
    # Time enough for two replacements.
    time.sleep(25)
    assert len(site.run.events("resumed")) == before

    site.underway.train.terminate()
    site.underway.train.finish(code=1)
    saved = site.run.latest_epoch()
    site.underway = Underway(lab, site.underway.job, "--new-etcd")
    site.underway.save_more()
    assert site.run.events("resumed")[before]["epoch"] == saved
    site.underway.conclude()


def test_no_new_etcd_is_founded_while_enough_machines_may_be_training_beyond_a_cut(lab):
    site = Site(lab, copies=3, replace_after_seconds=4)
    site.agents |= {name: site.join(name, site.address) for name in "def"}
    wait_until("the spares", lambda: all(any(lab.folder.glob(f"{n}/*/assignment")) for n in "def"))
    site.underway.save_more(30)
    site.underway.train.terminate()
    site.underway.train.finish(code=1)
    # Two of etcd's three members and a spare, which could fill all slots.
    away = [psutil.Process(site.agents[name].pid) for name in "abf"]
    away += [child for supervisor in away for child in supervisor.children(recursive=True)]
    for process in away:
        process.suspend()
    refusal = lab.stratum("train", site.underway.job, "--new-etcd", code=2).stderr
    assert "`--gone a,b,f`" in refusal

    # The user is wrong about them. Once they can be heard again, they give their etcd up.
    site.underway = Underway(lab, site.underway.job, "--new-etcd", "--gone", "a,b,f")
    site.underway.wait_for("the spares", lambda: {"d", "e"} <= set(last_holders(site)))
    # A parent that woke first could end a child before that is woken.
    for process in reversed(away):
        process.resume()

    def followed() -> set[bytes]:
        return {path.read_bytes() for path in lab.folder.glob("[a-f]/*/assignment")}

    site.underway.wait_for("one assignment", lambda: len(followed()) == 1)
    site.underway.save_more()
    site.underway.conclude()


def test_a_finished_run_predicts_after_most_of_its_machines_were_replaced(lab):
    site = Site(lab, copies=3)
    site.underway.conclude()
    site.destroy("a")
    site.destroy("b")
    site.agents |= {name: site.join(name, site.agent_address("c")) for name in "de"}
    lab.stratum("predict", site.run, lab.fresh("logits", ".npy"))


def test_half_of_the_machines_go_on_with_the_submitter(lab):
    site = Site(lab)
    site.destroy("c")
    site.underway.await_recovery(len(site.run.events()))
    site.agents["d"] = site.join("d", site.address)
    site.destroy("a")
    site.underway.wait_for("the spare", lambda: last_holders(site) == ["b", "d"])
    site.underway.conclude()


def test_the_submitter_remembers_a_replacement_that_the_first_machine_to_return_does_not(lab):
    site = Site(lab, replace_after_seconds=5)
    before = len(site.run.events())
    site.agents["d"] = site.join("d", site.address)
    (assignment,) = (lab.folder / "b").glob("*/assignment")
    first_assignment = assignment.read_bytes()
    site.destroy("a")
    site.underway.await_recovery(before)
    for process in (site.underway.train, *(site.agents[name] for name in "bcd")):
        process.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    shutil.rmtree(lab.folder / "b")
    assignment.parent.mkdir(parents=True)
    assignment.write_bytes(first_assignment)

    before = len(site.run.events("stalled"))
    site.underway = Underway(lab, site.underway.job)
    site.agents["b"] = site.join("b", site.underway.train.join_address())
    site.underway.wait_for("the stall", lambda: site.run.events("stalled")[before:])
    site.agents |= {name: site.join(name, site.agent_address("b")) for name in "cd"}
    site.underway.save_more()
    assert not any("a" in stall["machines"] for stall in site.run.events("stalled")[before:])


def test_an_agent_with_other_credentials_is_not_let_in(lab):
    site = Site(lab)
    other = lab.train(lab.job(site.underway.job.tables["dataset"])).folder / "credentials"
    lab.stratum("status", other, "--join", site.agent_address("a"), code=1)
    site.credentials = other
    stranger = site.join("stranger", site.address)
    wait_until("the stranger to knock", lambda: "listens" in stranger.log.read_text())
    site.underway.save_more(50)
    assert "stranger" not in {event["machine"] for event in site.run.started()}
    stranger.send_signal(signal.SIGTERM)
    stranger.finish()


def test_a_run_predicts_again_and_again_on_agents_that_restart(lab):
    site = Site(lab)
    site.underway.conclude()
    predictions = []
    for _ in range(3):
        for agent in site.agents.values():
            agent.send_signal(signal.SIGINT)
            agent.finish()
        site.agents = {name: site.join(name, site.address) for name in site.agents}
        lab.stratum("predict", site.run, out := lab.fresh("logits", ".npy"))
        predictions.append(out.read_bytes())
    assert len(set(predictions)) == 1
