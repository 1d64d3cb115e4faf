"""The report and the metrics call each number by its true name."""

import json
import re

from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

import graphs


def test_a_change_of_metric_joins_no_two_metrics_in_one_curve(lab):
    training = {"epochs": 4, "metric": "accuracy", "metrics": ["macro_f1"]}
    job = lab.job(lab.dataset(graphs.messy()), training=training)
    lab.train(job)
    run = lab.train(
        job.update(training={"epochs": 8, "metric": "macro_f1", "metrics": ["accuracy"]})
    )
    lab.stratum("report", run)
    page = (run.folder / "report.html").read_text()
    data = json.JSONDecoder().raw_decode(page, re.search(r'\{"(curves|live)":', page).start())[0]
    true = [event.get("val_scores", {}).get("macro_f1") for event in run.events("epoch_saved")]
    assert data["curves"]["val_score"] == true
    assert data["headline"]["val_score"] == true[data["headline"]["epoch"] - 1]
    board = EventAccumulator(str(run.folder / "tensorboard")).Reload()
    steps = [
        [point.step for point in board.Scalars(tag)] for tag in ("score/val", "score/val/macro_f1")
    ]
    assert steps == [[2, 4], [6, 8]]


def test_the_count_of_saved_epochs_leaves_out_those_that_save_every_skips(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 10, "save_every": 4})
    metrics = lab.stratum("report", lab.reference(job), "--metrics").stdout
    found = dict(re.findall(r"^stratum_(\w+)\{.*\} (\S+)$", metrics, re.MULTILINE))
    assert (found["saved_epochs_total"], found["latest_saved_epoch"]) == ("3", "10")
