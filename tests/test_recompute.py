"""`stratum verify --recompute` and `recompute_every`: an epoch is trained again on another plan."""

import json
import os
import shutil
import signal
import time
from itertools import dropwhile

import pytest

import graphs
from faults import assert_no_epoch_inside_a_stall
from harness import Job, grid, rewrite, wait_until
from test_hung_files import hang_reads


def recomputed(lab, job: Job, epoch: int, *options, code: int = 0) -> dict:
    done = lab.stratum("verify", job.run, "--recompute", epoch, "--json", *options, code=code)
    return json.loads(done.stdout)


def forge(job: Job, **optimizer) -> None:
    """Makes the saved epochs wrong, with every checksum right, by changing what job they claim."""
    path = job.run.folder / "assignment.json"
    assignment = json.loads(path.read_text())
    assignment["subject"]["job"]["optimizer"] |= optimizer
    rewrite(path, json.dumps(assignment))
    job.update(optimizer=optimizer)


@pytest.mark.parametrize(("staleness", "partitions", "stages"), [(0, 3, 2), (2, 1, 3)])
def test_an_epoch_comes_out_the_same_and_the_run_goes_on(lab, staleness, partitions, stages):
    training = {"staleness": staleness, "batches_per_epoch": 2}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(partitions, stages))
    events = lab.train(job).events()
    for epoch in (1, 6):
        found = recomputed(lab, job, epoch)
        assert found["same"] and (found["partitions"], found["stages"]) != (partitions, stages)
    found = recomputed(lab, job, 5, "--partitions", partitions, "--stages", stages)
    assert found == {"epoch": 5, "base": 4, "same": True, "attempts": 1} | job.tables["plan"]
    for epoch, words in [(0, "epochs 1 to 6"), (7, "epochs 1 to 6"), (2, "no longer kept")]:
        assert words in lab.stratum("verify", job.run, "--recompute", epoch, code=2).stderr
    assert job.run.events() == events
    lab.stratum("verify", job.run)
    assert lab.train(job.update(training={"epochs": 8})).history() == lab.reference(job).history()


def test_epochs_that_were_not_saved_are_trained_again_too(lab):
    training = {"epochs": 10, "save_every": 4, "recompute_every": 5}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1))
    assert all(check["same"] for check in lab.train(job).events("recomputed"))
    assert job.run.events("recomputed")[-1].items() >= {"epoch": 10, "base": 8}.items()
    assert recomputed(lab, job, 8).items() >= {"base": 4, "same": True}.items()
    assert "save_every" in lab.stratum("verify", job.run, "--recompute", 7, code=2).stderr


def test_a_wrong_epoch_is_found_even_if_only_the_optimizers_state_is(lab):
    job = lab.job(lab.dataset(graphs.messy()), optimizer={"lr": 0.0}, **grid(2, 2))
    lab.train(job)
    forge(job, betas=[0.9, 0.998])
    assert recomputed(lab, job, 6, code=1).items() >= {"same": False, "attempts": 2}.items()


def test_a_run_checks_itself_and_survives_a_crash_in_the_check(lab):
    # With one batch an epoch, the check would be over before its nodes could be found and killed.
    training = {"epochs": 9, "batches_per_epoch": 300, "recompute_every": 3, "keep_epochs": "all"}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(3, 1))
    running = lab.start("train", job)
    running.wait_for("a check", lambda: "again, on" in running.log.read_text())
    others = running.wait_for("its nodes", lambda: job.run.events("node_started")[3:])
    os.kill(others[0]["pid"], signal.SIGKILL)
    running.finish()
    kinds = [event["event"] for event in job.run.events()]
    assert kinds.index("stalled") < kinds.index("recomputed"), "the crash missed the check"
    checks = job.run.events("recomputed")
    assert all(check["same"] and check["epoch"] % 3 == 0 for check in checks)
    assert checks[-1]["epoch"] == 9 and job.run.events("finished") == job.run.events()[-1:]
    assert job.run.history() == lab.reference(job).history()


def test_a_stall_is_told_while_a_check_waits_for_a_checkpoint(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"keep_epochs": "all"}, **grid(2, 1))
    folder = lab.train(job).folder
    # The first copy of epoch 5 that the check tries does not come until it is let go.
    shutil.copytree(folder / "machines" / "m0", folder / "kept")
    shard = folder / "kept" / "epochs" / "000005" / "stage-0.safetensors"
    shard.write_bytes(b"")
    (switch := hang_reads(lab, str(shard))).touch()
    running = lab.start("train", job.update(training={"epochs": 8, "recompute_every": 5}))
    running.wait_for("the fetch", lambda: list(folder.glob(".weights-*/incoming")))
    agents = [event for event in job.run.events("service_started") if event["role"] == "agent"]
    before = len(job.run.events("stalled"))
    os.kill(agents[-1]["pid"], signal.SIGSTOP)
    stalls = wait_until("the stall", lambda: job.run.events("stalled")[before:], seconds=10)
    assert stalls[0]["machines"] == [agents[-1]["machine"]]
    os.kill(agents[-1]["pid"], signal.SIGCONT)
    switch.unlink()
    running.finish()
    assert [check["same"] for check in job.run.events("recomputed")] == [True]
    assert_no_epoch_inside_a_stall(job.run)
    assert job.run.history() == lab.reference(job).history()


@pytest.mark.parametrize("victim", ["m0", "m2"], ids=["unused by the check", "used by it"])
def test_a_machine_that_is_away_as_a_check_starts_is_told_of_truly(lab, victim):
    training = {"epochs": 3, "batches_per_epoch": 300, "recompute_every": 2}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **grid(3, 1, machines=3))
    running = lab.start("train", job)
    running.wait_for("a check", lambda: "again, on" in running.log.read_text())
    services = job.run.events("service_started")
    (agent,) = [it["pid"] for it in services if (it["role"], it["machine"]) == ("agent", victim)]
    os.kill(agent, signal.SIGSTOP)
    wait_until("the stall", lambda: job.run.events("stalled"), seconds=10)
    time.sleep(6)
    news = [event for event in job.run.events() if event["event"] in ("stalled", "resumed")]
    os.kill(agent, signal.SIGCONT)
    running.finish()
    assert "resumed" not in dropwhile("resumed".__eq__, (event["event"] for event in news))
    hosts = {}
    for event in job.run.events():
        if event["event"] == "node_started":
            assert event["node"] >= 3 or event["machine"] == f"m{event['node']}"
            hosts[event["node"]] = event["machine"]
        elif event in news and event["event"] == "stalled":
            assert {hosts[node] for node in event["unreachable"]} == {victim}
    assert job.run.history() == lab.reference(job).history()


def test_a_run_ends_for_good_at_a_wrong_epoch(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"keep_epochs": "all"}, **grid(2, 1))
    lab.train(job)
    forge(job, lr=0.0100001)
    job.update(training={"epochs": 8, "recompute_every": 5})
    for _ in ("found", "remembered"):
        assert "epoch 5 DIFFERS" in lab.stratum("train", job, code=1).stderr
    assert [check["same"] for check in job.run.events("recomputed")] == [False]
    assert job.run.events()[-1]["event"] == "failed"


def test_separate_machines_recompute_during_a_run_and_after_it(lab):
    tables = grid(3, 1, machines=3, launcher="manual", listen="127.0.0.1:0")
    training = {"epochs": 40, "recompute_every": 15}
    job = lab.job(lab.dataset(graphs.messy()), training=training, **tables)
    running = lab.start("train", job)
    for name in "abc":
        place = ["--credentials", job.run.folder / "credentials", "--dir", name, "--name", name]
        lab.start("agent", "--join", running.join_address(), *place)
    running.finish()
    checks = job.run.events("recomputed")
    assert checks[-1]["epoch"] >= 30 and all(check["same"] for check in checks)
    assert recomputed(lab, job, 40)["same"]
    assert lab.train(job.update(training={"epochs": 42})).history() == lab.reference(job).history()
    assert json.loads((job.run.folder / "plan.json").read_text())["partitions"] == 3


def test_a_mark_goes_once_its_epoch_comes_out_as_it_was_saved(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    forge(job, lr=0.05)
    assert "DIFFERS" in lab.stratum("verify", run, "--recompute", 6, code=1).stderr
    forge(job, lr=0.01)
    lab.stratum("export", run, lab.fresh("weights"), code=1)
    lab.stratum("verify", run, "--recompute", 6)
    job.update(training={"epochs": 8})
    assert lab.train(job).history() == lab.reference(job).history()
