"""A run whose agents have been dismissed is read from its folder, whichever command did that."""

import psutil

import graphs
from faults import status
from harness import grid, wait_until
from sites import MANUAL
from test_passes import join


def test_a_prediction_leaves_a_run_that_finished_unattended_readable(lab):
    tables = grid(3, 1, machines=3, **MANUAL | {"replace_after_seconds": 600})
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 150}, **tables)
    train = lab.start("train", job)
    agents = join(lab, job, train, "abc", "--exit-when-done")
    train.wait_for("an epoch", job.run.latest_epoch)
    (node := psutil.Process(job.run.events("node_started")[-1]["pid"])).suspend()
    train.terminate()
    train.finish(code=1)
    node.resume()
    wait_until("the end", lambda: status(lab, job.run)["state"] == "finished")
    lab.stratum("predict", job.run, "logits.npy")
    for agent in agents:
        agent.finish()
    told = status(lab, job.run)
    assert (told["state"], told["epoch"]) == ("finished", 150)
    assert lab.export(job.run)
    lab.stratum("verify", job.run)
