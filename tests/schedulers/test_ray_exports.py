"""`export` reads the hosts that Ray has taken from a run."""

import pytest

from faults import Underway
from harness import wait_until
from schedulers.test_ray_former_hosts import FIRST, SECOND, switch_off, switch_on

pytest.importorskip("ray")


def test_an_epoch_is_exported_though_only_former_hosts_have_its_record(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.terminate()
    underway.train.finish(code=1)
    disks = {ip: switch_off(site, ip) for ip in FIRST}
    for ip in SECOND:
        site.add_worker(ip)
    wait_until("their agents", lambda: all(any(site.scratch.glob(f"{ip}/*/name")) for ip in SECOND))
    for ip, disk in disks.items():
        switch_on(site, ip, disk)
    lab.stratum("export", job.run, "--parts", "parts", "--epoch", 0)
    assert (lab.folder / "parts/weights.safetensors").exists()
