"""What `status` says in the moments after a thaw, with no `train` to remember the past."""

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from audit.machines import send
from sites import Site


@pytest.mark.parametrize("what", ["machine", "node"])
def test_what_has_just_thawed_is_not_called_a_cut(lab, what):
    site = Site(lab, replace_after_seconds=600)
    site.underway.train.kill()
    site.underway.train.wait()
    frozen = {
        "machine": psutil.Process(site.agents["c"].pid).children(recursive=True),
        "node": map(psutil.Process, site.underway.pids("node", machine="c")),
    }
    frozen = list(frozen[what])

    def reason(delay: float) -> str:
        time.sleep(delay)
        command = [lab.binary, "status", site.run, "--json"]
        printed = subprocess.run(command, capture_output=True, text=True).stdout
        return json.loads(printed or "{}").get("reason") or ""

    for process in frozen:
        process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(20) as pool:
        reasons = pool.map(reason, [7.5 + tenths / 10 for tenths in range(20)])
        time.sleep(8)
        send(frozen, signal.SIGCONT)  # The agent may end a child before that is woken.
        assert not [it for it in reasons if "network is cut" in it]
