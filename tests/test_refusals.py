"""Random jobs that cannot fit: nothing starts, and all that the refusal suggests does fit.

`STRATUM_RANDOM_JOBS=300 pytest tests/test_refusals.py -n 4` runs more.
"""

import json
import random
import re

import pytest

from harness import Job, Lab
from test_plans import RANDOM_JOBS, plan_of, random_job, train_watched, unusual_job


def suggested(lab: Lab, job: Job, refusal: str) -> list[Job]:
    """The job with each of the suggested changes, in a run of its own."""
    jobs = []
    for line in re.findall(r"^  (\S.*)$", refusal.partition("would fit:")[2], re.MULTILINE):
        tables = job.tables | {"run": str(job.path.parent / lab.fresh("run").name)}
        if line == "no [plan] table":
            del tables["plan"]
        else:
            table, settings = re.fullmatch(r"\[(\w+)\] (.+)", line).groups()
            pairs = (setting.split(" = ") for setting in settings.split(" and "))
            tables[table] = tables[table] | {key: json.loads(value) for key, value in pairs}
        jobs.append(Job(lab.fresh("job", ".toml"), tables))
    return jobs


@pytest.mark.parametrize("seed", range(RANDOM_JOBS // 7))
def test_a_random_refusal_starts_nothing_and_suggests_what_fits(lab, seed):
    draw = random.Random(seed)
    shape = draw.choice([None, None, None, "links", "hub", "deep"])
    job = unusual_job(lab, draw, shape) if shape else random_job(lab, draw)
    job.update(training={"epochs": 2}, optimizer={"predict_weights": draw.random() < 0.3})
    if draw.random() < 0.3:
        job.update(cluster={"machines": None})
    short = draw.choice(["memory", "memory", "machine_memory"])
    plan, size = plan_of(lab, job), None
    while plan:
        size = int((size or plan["peak_node_bytes"]) * draw.uniform(0.8, 0.99))
        plan = plan_of(lab, job.update(cluster={short: size}))
    refusal = lab.stratum("train", job, code=3).stderr
    assert not job.run.started() and not lab.processes()
    assert (jobs := suggested(lab, job, refusal)), refusal
    for changed in jobs:
        assert plan_of(lab, changed), (refusal, changed.tables)
    few = [it for it in jobs if it.tables["cluster"]["nodes"] <= 16]
    train_watched(lab, draw.choice(few), kill_a_node=False)
