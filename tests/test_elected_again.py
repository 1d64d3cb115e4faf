"""Elections after the first one give a coordinator that lives, and can write."""

import signal
import time

import graphs
from faults import Underway
from harness import RATES, grid

# Longer than a lease.
LAPSE_SECONDS = 7


def elected(underway: Underway) -> str:
    started = underway.run.events("service_started")
    return [it["machine"] for it in started if it["role"] == "coordinator"][-1]


def test_a_restarted_agent_whose_lease_lapses_goes_on_saving(lab):
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **grid(3, 1, **RATES)))
    underway.save_more()
    underway.stall_after(underway.pids("agent", machine=elected(underway)))
    # With etcd frozen, every lease lapses. With the others frozen too, the same agent wins again.
    (winner,) = underway.pids("agent", machine=elected(underway))
    others, members = [it for it in underway.pids("agent") if it != winner], underway.pids("etcd")
    underway.send(others + members, signal.SIGSTOP)
    time.sleep(LAPSE_SECONDS)
    underway.send(members, signal.SIGCONT)
    time.sleep(LAPSE_SECONDS / 2)
    underway.send(others, signal.SIGCONT)
    underway.save_more(30)
    underway.conclude()


def test_a_coordinator_that_keeps_being_killed_moves_to_another_machine(lab):
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **grid(3, 1, **RATES)))
    underway.save_more()
    victim, killed = elected(underway), set()
    while elected(underway) == victim:
        assert len(killed) < 20, "its machine stays elected"
        underway.send(pids := underway.pids("coordinator", machine=victim), signal.SIGKILL)
        killed.update(pids)
        underway.wait_for("another", lambda: killed.isdisjoint(underway.pids("coordinator")))
    underway.save_more(10)
    underway.conclude()
