"""A deep pipeline: 8 batches in flight, a stash that cannot grow, and a trace of who waited."""

import json
import re
from collections import Counter

import graphs
from harness import grid
from throttle import throttled

STAGES, STALENESS, BATCHES = 10, 7, 100


def deep_job(lab, **cluster):
    dataset = lab.fresh("dataset")
    lab.stratum("generate", dataset, "--vertices", 6000, "--edges", 40_000, "--features", 16)
    return lab.job(
        dataset,
        model={"num_layers": STAGES, "hidden_channels": 32},
        optimizer={"lr": 0.001},
        training={"epochs": BATCHES // 4, "batches_per_epoch": 4, "staleness": STALENESS},
        **grid(2, STAGES, {"stash": "keep", "threads": 1}, **cluster),
    )


def test_a_slow_stage_grows_no_stash_and_changes_no_bit(lab):
    job = deep_job(lab)
    planned = json.loads(lab.stratum("plan", job, "--json").stdout)["peak_node_bytes"]
    train = lab.start("train", job.update(cluster={"memory": f"{planned}B"}))
    train.wait_for("the pipeline to fill", lambda: job.run.latest_epoch() >= 3)
    slow = [e["pid"] for e in job.run.events("node_started") if e["node"] % STAGES == STAGES - 2]
    with throttled(slow):
        train.finish()

    epochs = job.run.events("epoch_saved")
    assert job.run.history() == lab.reference(job).history()
    assert job.run.events("stalled") == []
    assert [epoch["staleness_seen"] for epoch in epochs] == [3] + [STALENESS] * (len(epochs) - 1)
    # A stashed batch takes about 400 kB, and the first stages could run 80 batches ahead.
    assert epochs[-1]["peak_node_bytes"] <= min(planned, epochs[4]["peak_node_bytes"] + 700_000)


def test_a_stash_that_cannot_fit_is_refused_and_less_staleness_is_offered(lab):
    job = deep_job(lab).update(model={"hidden_channels": 512})
    job.update(plan={"layers_per_stage": [1] * STAGES})
    planned = json.loads(lab.stratum("plan", job, "--json").stdout)["peak_node_bytes"]
    job.update(cluster={"memory": f"{planned * 4 // 5}B"})
    offer = re.search(r"staleness = (\d+)", lab.stratum("train", job, code=3).stderr)
    assert offer and not job.run.folder.exists()
    lab.stratum("plan", job.update(training={"staleness": int(offer[1])}))


def test_the_trace_shows_batches_in_flight_and_who_waited_for_whom(lab):
    training = {"epochs": 12, "staleness": 2, "trace": True, "eval_every": 0}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 4))
    run = lab.train(job.update(optimizer={"lr": 1e-7}))
    # An epoch's bytes are its own, also while the pipeline fills and drains.
    # They follow the weights, which at this rate hardly change.
    moved = [epoch["bytes_between_nodes"] for epoch in run.events("epoch_saved")]
    assert max(moved) <= 1.05 * min(moved)

    events = json.loads((run.folder / "trace.json").read_text())["traceEvents"]
    spans = sorted((event for event in events if event["ph"] == "X"), key=lambda span: span["ts"])

    waits = {(span["tid"], span["name"]) for span in spans if span["cat"] == "wait"}
    pairs = [(one, other) for one in range(4) for other in range(4) if abs(one - other) == 1]
    assert waits == {(one, f"wait for stage {other}") for one, other in pairs}
    ends = [Counter(s["bind_id"] for s in spans if end in s) for end in ("flow_out", "flow_in")]
    assert ends[0] == ends[1] and len(ends[0]) == 2 * len(pairs) * 12

    for stage, in_flight in enumerate([3, 3, 2, 1]):
        begun, ended, most = set(), set(), 0
        for span in spans:
            if (span["pid"], span["tid"]) == (0, stage) and span["cat"] in ("forward", "backward"):
                (begun if span["cat"] == "forward" else ended).add(span["args"]["batch"])
                most = max(most, len(begun - ended))
        assert most == in_flight
