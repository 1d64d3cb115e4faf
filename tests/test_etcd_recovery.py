"""The bundled etcd comes back with no command, and a new one never trains beside the old."""

import os
import signal

import graphs
from faults import Underway
from harness import grid, wait_until
from sites import MANUAL, Site


def test_members_are_started_again_when_most_of_them_are_frozen(lab):
    site = Site(lab)
    before = len(site.run.events())
    for pid in site.underway.pids("etcd")[:2]:
        os.kill(pid, signal.SIGSTOP)
    site.underway.await_recovery(before)
    site.underway.conclude()


def test_a_blackout_while_etcd_is_founded_needs_no_command(lab):
    (never := lab.fresh("etcd")).write_text("#!/bin/sh\nexec sleep 1000\n")
    never.chmod(0o700)
    underway = Underway(
        lab, lab.job(lab.dataset(graphs.messy()), **grid(3, 1, machines=3, **MANUAL))
    )
    address = underway.train.join_address()

    def join(name: str, **environment):
        place = ["--credentials", underway.run.folder / "credentials", "--dir", lab.folder / name]
        return lab.start("agent", "--join", address, "--name", name, *place, env=environment)

    agents = [join(name, STRATUM_ETCD=str(never)) for name in "abc"]
    underway.wait_for("the founders", lambda: len(underway.pids("etcd")) == 3)
    for agent in agents:
        agent.kill()
    wait_until("the power to be off", lambda: len(lab.processes()) == 1)
    for name in "abc":
        join(name)
    underway.save_more()
    underway.conclude()
