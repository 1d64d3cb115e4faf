"""An agent holds large buffers only for as long as it works with them."""

import re
from pathlib import Path

import graphs
from harness import grid


def heap_bytes(pid: int) -> int:
    return 1024 * int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def test_an_agent_keeps_none_of_the_pieces_that_it_has_passed_on(lab):
    """A checkpoint travels in pieces of 4 MB."""
    job = lab.job(
        lab.dataset(graphs.messy()), **grid(2, 1, launcher="manual", listen="127.0.0.1:0")
    )
    job.update(
        cluster={
            "link_rate": "10Gbit/s",
            "link_round_trip_ms": 0.1,
            "link_core_seconds_per_gb": 0.1,
        }
    )
    train = lab.start("train", job.update(model={"hidden_channels": 700}, training={"epochs": 8}))
    place = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
    for name in "ab":
        lab.start("agent", *place, "--dir", name, "--name", name)
    train.finish()
    agents = {it["pid"] for it in job.run.events("service_started") if it["role"] == "agent"}
    # The least of some readings, since an agent goes on reading its copies back.
    assert max(min(heap_bytes(pid) for _ in range(2000)) for pid in agents) < 6e6
