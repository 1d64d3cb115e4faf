"""A notice lasts as long as Ray gives, and a machine whose host stays comes back."""

import math
import re
import signal
import sys

import pytest

from faults import Underway, status
from harness import wait_until
from schedulers.ray_site import WORKERS
from schedulers.test_slurm_batch_host import words_of
from test_foreign_runs import edit_assignment

pytest.importorskip("ray")

from stratum import _ray

NOW = 1_000_000


def drained(seconds: float) -> _ray.Drain:
    drain = _ray.Drain()
    assert drain.notice(NOW - 1, has_agent=True) is None
    drain.hear(0 if seconds == math.inf else int(1000 * (NOW + seconds)))
    return drain


def test_a_notice_lasts_until_rays_deadline():
    drain = drained(150)
    assert drain.notice(NOW, has_agent=True) == 150
    assert drain.notice(NOW + 60, has_agent=False) == 90


@pytest.mark.parametrize(("took", "last_notice"), [(5, 300), (200, 800)])
def test_a_machine_serves_again_until_it_has_just_ample_time_to_leave(took, last_notice):
    drain, end = drained(3600), NOW + 3600
    assert drain.notice(NOW, has_agent=True) == 3600
    assert drain.notice(NOW + took, has_agent=False) is None
    assert drain.notice(end - last_notice - 1, has_agent=True) is None
    assert drain.notice(end - last_notice, has_agent=True) == last_notice
    assert drain.notice(end - 100, has_agent=False) == 100


def test_a_drain_may_get_its_deadline_later():
    drain = drained(math.inf)
    assert drain.notice(NOW, has_agent=True) == _ray.LONGEST_NOTICE_SECONDS
    assert drain.notice(NOW + 5, has_agent=False) is None
    drain.hear(1000 * (NOW + 40))
    assert drain.notice(NOW + 10, has_agent=True) == 30


def test_an_agent_comes_back_after_sigterm_and_after_a_long_drain(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more()
    before = len(job.run.events())
    [agent] = [it for it in lab.processes() if {"agent", "--join", "m1"} <= set(words_of(it))]
    agent.send_signal(signal.SIGTERM)
    assert underway.await_recovery(before)

    def long_notices() -> list[str]:
        said = "".join(it.read_text() for it in site.folder.glob("session_latest/logs/*.err"))
        return re.findall(r"ends within 3\d\d\d s", said)

    before = len(job.run.events())
    site.drain(WORKERS[0], seconds=3600)
    wait_until("the notice", long_notices)
    assert underway.await_recovery(before)


AS_ANOTHER_VERSION = """#!{python}
import json, os, sys
request = json.dumps(json.loads(sys.argv[-1]) | {{"version": "0.0.1"}})
os.execv(sys.executable, [sys.executable, *sys.argv[1:-1], request])
"""


def test_train_replaces_the_agents_of_another_version(lab, site, job):
    (python := lab.fresh("python")).write_text(AS_ANOTHER_VERSION.format(python=sys.executable))
    python.chmod(0o700)
    lab.environment["STRATUM_PYTHON"] = str(python)
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.terminate()
    underway.train.wait()
    old_agents = set(underway.pids("agent"))
    lab.environment["STRATUM_PYTHON"] = sys.executable
    moved = lab.stratum("train", job.update(cluster={"scratch": "elsewhere"}), code=1)
    assert "`scratch` that they have" in moved.stderr
    underway = Underway(lab, job.update(cluster={"scratch": str(site.scratch)}))
    underway.wait_for("new agents", lambda: not old_agents & set(underway.pids("agent")))
    underway.save_more()
    assert "another version" in underway.train.log.read_text()
    underway.conclude()


def test_a_run_that_only_another_version_can_train_is_stopped_and_collected(lab, site, job):
    (python := lab.fresh("python")).write_text(AS_ANOTHER_VERSION.format(python=sys.executable))
    python.chmod(0o700)
    lab.environment["STRATUM_PYTHON"] = str(python)
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.terminate()
    underway.train.wait()
    lab.environment["STRATUM_PYTHON"] = sys.executable
    edit_assignment(job.run, lambda it: it["subject"]["arithmetic"].update(weights_sha256="other"))
    assert "computes this job otherwise" in lab.stratum("train", job, code=2).stderr
    assert status(lab, job.run)["state"] == "stopped"
    assert not (job.run.folder / "roster.json").exists()
    lab.stratum("verify", job.run)
