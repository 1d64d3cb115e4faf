"""Planning a model that is very deep."""

import graphs
from harness import grid


def deep_job(lab, layers: int):
    model = {"kind": "gcnii", "num_layers": layers, "hidden_channels": 16}
    job = lab.job(lab.dataset(graphs.messy()), model=model, **grid(2, 1))
    return job.update(training={"epochs": 0, "eval_every": 0})


def test_it_is_no_stall(lab):
    job = deep_job(lab, 1000).update(cluster={"memory": "2GB"})
    assert not lab.train(job).events("stalled")
