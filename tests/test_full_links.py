"""A run whose link carries far less than it has to send."""

import time

import pytest

from faults import Underway
from harness import Lab, grid


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="its work still moves")
def test_ten_seconds_never_pass_with_neither_an_epoch_nor_a_stall(isolated: Lab) -> None:
    lab = isolated
    lab.run("ip", "link", "set", "lo", "mtu", 1500)
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=12000")
    tables = grid(2, 1, {"threads": 1, "replan": False})
    underway = Underway(lab, lab.job(dataset, model={"hidden_channels": 128}, **tables))
    underway.save_more()
    run = underway.run
    # An epoch's sums take 20 s at this rate. Epochs that were done before are saved in the first 3.
    bits_per_second = 8 * run.events("epoch_saved")[-1]["bytes_between_nodes"] // 20
    limit = ("tbf", "rate", bits_per_second, "burst", "32kb", "latency", "130ms")
    lab.run("tc", "qdisc", "add", "dev", "lo", "root", *limit)
    time.sleep(3)
    before = len(run.events())
    time.sleep(10)
    if not any(it["event"] in ("epoch_saved", "stalled") for it in run.events()[before:]):
        pytest.fail("10 s passed with no epoch and no stall")
