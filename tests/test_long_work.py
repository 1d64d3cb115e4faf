"""Work that takes long and gets somewhere is no stall."""

import shutil

import pytest

import graphs
from harness import grid


@pytest.mark.skipif(not shutil.which("tc"), reason="a cap on a link needs tc")
def test_weights_that_come_at_20_kb_a_second_are_no_stall(isolated):
    """All of them take over 30 s, and each chunk takes longer than a standstill."""
    isolated.run("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1")
    for rule in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 320kbit",
        "qdisc add dev lo parent 1:1 pfifo limit 10",
        # Only the large packets of `stratum train`.
        "filter add dev lo parent 1: protocol ip u32 match ip sport 7000 0xffff"
        " match u16 0x400 0x400 at 2 flowid 1:1",
    ):
        isolated.run("tc", *rule.split())
    job = isolated.job(
        isolated.dataset(graphs.messy()),
        model={"num_layers": 2, "hidden_channels": 300},
        optimizer={"kind": "sgd"},
        training={"epochs": 1},
        **grid(2, 1, launcher="manual", listen="127.0.0.1:7000"),
    )
    train = isolated.start("train", job)
    address = train.join_address()
    for name in "ab":
        place = ["--credentials", job.run.folder / "credentials", "--dir", isolated.folder / name]
        isolated.start("agent", "--join", address, "--name", name, *place)
    train.finish()
    assert not job.run.events("stalled")
