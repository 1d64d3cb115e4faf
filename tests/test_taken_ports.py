"""Another program may listen where a dead agent did."""

import json
import socket

from faults import Underway, status, status_in_doubt
from harness import rewrite, wait_until
from sites import Site


def test_a_stranger_on_a_dead_agents_port_hides_no_stall_that_is_certain(lab):
    site = Site(lab)
    roster = site.run.folder / "roster.json"
    wait_until("the roster", lambda: all(f'"{name}"' in roster.read_text() for name in "abc"))
    for process in (site.underway.train, *site.agents.values()):
        process.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    with socket.socket() as a, socket.socket() as b, socket.socket() as c:
        # The agents' own ports may be taken by now. These refuse calls until they listen.
        contacts = json.loads(roster.read_text())
        for name, port in zip("abc", (a, b, c), strict=True):
            port.bind(("127.0.0.1", 0))
            contacts[name]["address"] = f"127.0.0.1:{port.getsockname()[1]}"
        rewrite(roster, json.dumps(contacts))
        a.listen()
        earlier = len(site.run.events("stalled"))
        underway = Underway(lab, site.underway.job)
        underway.wait_for("the stall", lambda: site.run.events("stalled")[earlier:])
        assert status(lab, site.run).items() >= {"state": "stalled", "epoch": None}.items()

        # Two of three could be agents that have found a spare.
        b.listen()
        assert status_in_doubt(lab, site.run)["state"] == "stalled"
