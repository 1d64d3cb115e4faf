"""A notice that comes while something else is amiss."""

import contextlib
import signal
import time

import psutil

import graphs
from faults import Underway
from harness import grid, wait_until
from sites import Site
from test_notices import holders_of_epoch_0, with_spares

WARNING = "may have copies that the run needs"


def send(site: Site, name: str, number: signal.Signals) -> None:
    """To all of a machine's processes."""
    supervisor = psutil.Process(site.agents[name].pid)
    for process in [supervisor, *supervisor.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def both_holders(site: Site) -> list[str]:
    wait_until("two holders", lambda: len(holders_of_epoch_0(site)) == 2)
    return holders_of_epoch_0(site)


def assert_handed_over(site: Site, leavers: list[str]) -> None:
    outputs = [site.agents[name].finish() for name in leavers]
    assert set(holders_of_epoch_0(site)) - set(leavers), outputs
    assert not any(WARNING in output for output in outputs)


def test_an_emulated_machine_comes_back_after_sigterm_to_its_agent(lab):
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **grid(2, 2, machines=2)))
    underway.save_more()
    underway.stall_after(underway.pids("agent")[:1], signal.SIGTERM)
    underway.conclude()


def test_leavers_wait_for_an_heir_that_is_paused(lab):
    site = Site(lab, replace_after_seconds=60)
    leavers = both_holders(site)
    (heir,) = set(site.agents) - set(leavers)
    send(site, heir, signal.SIGSTOP)
    site.underway.wait_for("the stall", lambda: site.run.events("stalled"))
    time.sleep(2)
    for name in leavers:
        site.agents[name].terminate()
    time.sleep(3)
    send(site, heir, signal.SIGCONT)
    assert_handed_over(site, leavers)


def test_agents_that_die_as_their_notice_comes_still_hand_over(lab):
    site = with_spares(lab, "de")
    leavers = both_holders(site)
    for name in leavers:
        (agent,) = psutil.Process(site.agents[name].pid).children()
        agent.suspend()
        site.agents[name].terminate()
        time.sleep(0.5)
        agent.kill()
    assert_handed_over(site, leavers)


def test_an_agent_that_is_frozen_through_its_notice_is_said_to_be_needed(lab):
    site = Site(lab, replace_after_seconds=60)
    leaver = site.agents[both_holders(site)[0]]
    psutil.Process(leaver.pid).children()[0].suspend()
    leaver.terminate()
    assert WARNING in leaver.finish()


def test_the_holders_of_a_stopped_run_hand_over(lab):
    site = with_spares(lab, "de")
    site.underway.interrupt()
    time.sleep(10)
    leavers = both_holders(site)
    for name in leavers:
        site.agents[name].terminate()
    assert_handed_over(site, leavers)
