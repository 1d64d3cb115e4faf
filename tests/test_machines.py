"""Machines that are started by hand, share no folder with the submitter, and outlive it."""

import signal

import numpy as np

import graphs
from faults import Underway, status
from harness import wait_until
from sites import Site


def test_the_run_goes_on_without_its_submitter_and_through_a_loss_of_power(lab):
    site = Site(lab, tls=True)
    site.underway.train.kill()
    elsewhere = [site.credentials, "--join", site.agent_address("b")]

    def saves_more():
        goal = status(lab, *elsewhere)["epoch"] + 5
        wait_until("more epochs", lambda: status(lab, *elsewhere)["epoch"] >= goal)

    saves_more()
    for agent in site.agents.values():
        agent.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    site.agents = {name: site.join(name, site.address) for name in site.agents}
    wait_until("the agents", lambda: status(lab, site.run)["state"] == "training")
    saves_more()
    lab.stratum("export", site.credentials, lab.fresh("weights"), *elsewhere[1:])

    site.underway = Underway(lab, site.underway.job)
    site.underway.save_more()
    assert "already training" in site.underway.train.log.read_text()
    site.underway.interrupt()
    assert status(lab, *elsewhere)["state"] == "stopped"
    site.underway.conclude()
    assert status(lab, *elsewhere)["state"] == "finished"


def test_a_newcomer_takes_the_place_of_a_lost_machine(lab):
    site = Site(lab, replace_after_seconds=5)
    before = len(site.run.events())
    site.destroy("a")
    site.await_need()
    assert status(lab, site.run)["state"] == "stalled"
    site.agents["d"] = site.join("d", site.agent_address("c"))
    site.underway.await_recovery(before)
    site.underway.conclude()

    logits = lab.fresh("logits", ".npy")
    lab.stratum("predict", site.run, logits)
    assert np.load(logits).shape[0] == len(graphs.messy()["x"])
    for name in "bcd":
        site.destroy(name)
    lab.stratum("export", site.run, lab.fresh("weights"))


def test_with_no_newcomer_the_run_shrinks_onto_the_survivors(lab):
    site = Site(lab)
    before = len(site.run.events())
    site.destroy("c")
    site.underway.await_recovery(before)
    assert site.run.events("epoch_saved")[-1]["machines"] == ["a", "b"]
    site.underway.conclude()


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
