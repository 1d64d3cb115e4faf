"""Machines that leave a finished run with notice are not missed when it is made longer."""

import graphs
from faults import Underway
from harness import grid
from sites import MANUAL
from test_passes import join


def test_workers_that_have_left_are_not_taken_for_the_other_side_of_a_cut(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    underway = Underway(lab, job)
    agents = dict(zip("abcde", join(lab, job, underway.train, "abcde"), strict=True))
    underway.wait_for("the spares", lambda: len(underway.pids("agent")) == len(agents))
    underway.save_more()
    underway.interrupt()
    lab.train(job.update(training={"epochs": (last := job.run.latest_epoch() + 3)}))
    for name in {event["machine"] for event in job.run.events("node_started")}:
        agents[name].terminate()
        assert "could not" not in agents[name].finish()
    train = lab.start("train", job.update(training={"epochs": last + 3}))
    train.wait_for(
        "an outcome",
        lambda: job.run.latest_epoch() > last or "beyond a cut" in train.log.read_text(),
    )
    assert "beyond a cut" not in train.log.read_text()
    train.finish()
    assert job.run.history()[last:] == lab.reference(job).history()[last:]
