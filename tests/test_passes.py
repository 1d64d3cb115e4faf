"""A pass is an errand: the job and its goal outlive `predict` and recomputation, whoever dies."""

import signal

import pytest

import graphs
from faults import ENDLESS, Underway, status
from harness import Background, Job, Lab, grid, wait_until
from sites import MANUAL


def job_by_hand(lab: Lab, machines: int = 2, **training) -> Job:
    tables = grid(machines, 1, machines=machines, **MANUAL)
    return lab.job(lab.dataset(graphs.messy()), training=training, **tables)


def join(lab: Lab, job: Job, train: Background, names: str, *flags: str) -> list[Background]:
    place = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
    return [lab.start("agent", *place, "--dir", name, "--name", name, *flags) for name in names]


def end(*agents: Background) -> None:
    for agent in agents:
        agent.send_signal(signal.SIGINT)
        agent.finish()


@pytest.mark.parametrize("way", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "detached"])
def test_the_machines_train_on_if_train_goes_in_a_check(lab, way):
    job = job_by_hand(lab, 3, batches_per_epoch=40, recompute_every=4)
    underway = Underway(lab, job)
    join(lab, job, underway.train, "abc")
    underway.wait_for(
        "a check", lambda: [e for e in job.run.events("node_started") if e["node"] > 2]
    )
    underway.train.send_signal(way)
    underway.train.finish(code=None)
    goal = job.run.latest_epoch() + 6

    def has_trained_on() -> bool:
        found = status(lab, job.run)
        assert found["state"] in ("training", "stalled") and found["epochs"] == ENDLESS
        return found["epoch"] >= goal

    wait_until("more epochs", has_trained_on, 90)
    underway = Underway(lab, job)
    underway.wait_for("a later check", lambda: checked(job, "recomputed")[-1:] >= [goal - 3])
    assert "already training" in underway.train.log.read_text()
    assert 4 in checked(job, "recomputed")
    underway.interrupt()
    lab.stratum("verify", job.run, "--recompute", job.run.latest_epoch())
    assert status(lab, job.run).items() >= {"state": "stopped", "epochs": ENDLESS}.items()
    job.update(training={"recompute_every": 0})
    underway.conclude()


def checked(job: Job, kind: str) -> list[int]:
    return [event["epoch"] for event in job.run.events(kind)]


def test_checks_that_are_added_to_a_running_job_are_made_and_caught_up_with(lab):
    job = job_by_hand(lab, batches_per_epoch=40, keep_epochs=2000)
    underway = Underway(lab, job)
    join(lab, job, underway.train, "ab")
    underway.save_more()
    underway.train.terminate()
    underway.train.finish(code=1)
    underway = Underway(lab, job.update(training={"recompute_every": 10}))
    wait_until("a check", lambda: checked(job, "recomputed"), 90)
    underway.train.terminate()
    underway.train.finish(code=1)
    goal = checked(job, "recomputed")[-1] + 30
    wait_until("three more to fall due", lambda: status(lab, job.run)["epoch"] >= goal)
    underway = Underway(lab, job)
    underway.wait_for("those checks", lambda: goal in checked(job, "recomputed"))
    epochs = checked(job, "recomputed")
    assert epochs == list(range(epochs[0], epochs[-1] + 1, 10))


def test_checks_that_fall_due_without_train_are_all_made_when_it_is_back(lab):
    job = job_by_hand(lab, batches_per_epoch=40, keep_epochs=2, recompute_every=8, epochs=30)
    train = lab.start("train", job.update(training={"eval_every": 0}))
    join(lab, job, train, "ab")
    train.wait_for("an epoch", job.run.latest_epoch)
    train.kill()
    train.wait()
    wait_until("the end", lambda: status(lab, job.run)["state"] == "finished")
    remark = status(lab, job.run)["reason"]
    lab.stratum("verify", job.run)
    lab.train(job)
    assert checked(job, "recomputed") == [8, 16, 24] and not checked(job, "not_recomputed")
    assert "have not been made" in remark and status(lab, job.run)["reason"] is None
    lab.train(job.update(training={"epochs": 31}))
    held = {int(path.name) for path in lab.folder.glob("[ab]/*/epochs/*")}
    assert not held & set(range(1, 25))


def test_a_check_that_cannot_be_made_is_told_of_and_made_later(lab):
    job = job_by_hand(lab, batches_per_epoch=300, recompute_every=3, keep_epochs=2000)
    underway = Underway(lab, job)
    agents = dict(zip("ab", join(lab, job, underway.train, "ab"), strict=True))
    nodes = underway.wait_for("a check", lambda: job.run.events("node_started")[2:])
    agents[nodes[0]["machine"]].kill()
    underway.wait_for("the warning", lambda: "could not be made" in underway.train.log.read_text())
    join(lab, job, underway.train, nodes[0]["machine"])
    underway.wait_for("the next check", lambda: 6 in checked(job, "recomputed"))
    assert checked(job, "recomputed")[:2] == [3, 6] and checked(job, "not_recomputed")[0] == 3


def test_a_machine_that_last_served_a_prediction_does_not_take_the_run_over(lab):
    job = job_by_hand(lab)
    train = lab.start("train", job)
    old = join(lab, job, train, "ab")
    train.finish()
    for _ in range(2):
        lab.stratum("predict", job.run, lab.fresh("logits", ".npy"))
    assert status(lab, job.run)["state"] == "finished"
    end(*old)
    underway = Underway(lab, job)
    join(lab, job, underway.train, "cd", "--inherit")
    underway.save_more()
    earlier = [event for event in job.run.started() if event["machine"] == "a"]
    join(lab, job, underway.train, "a")
    underway.wait_for(
        "the old machine",
        lambda: sum(e["machine"] == "a" for e in job.run.started()) > len(earlier),
    )
    underway.save_more(20)


def test_the_sites_etcd_does_not_hold_a_prediction_against_the_next_command(isolated):
    lab, url = isolated, "https://127.0.0.1:2379"
    dataset = lab.dataset(graphs.messy())
    pems = lab.train(lab.job(dataset)).folder / "credentials"
    files = {name: str(pems / f"{name}.pem") for name in ("ca", "cert", "key")}
    lab.spawn(
        lab.binary.with_name("stratum-etcd"),
        *("--data-dir=etcd", f"--listen-client-urls={url}", f"--advertise-client-urls={url}"),
        *("--client-cert-auth", f"--trusted-ca-file={files['ca']}"),
        *(f"--cert-file={files['cert']}", f"--key-file={files['key']}"),
    )
    job = lab.job(dataset, **grid(2, 1, etcd={"endpoints": [url], **files}))
    lab.train(job)
    for epochs in (7, 8, 9):
        lab.stratum("predict", job.run, lab.fresh("logits", ".npy"))
        lab.train(job.update(training={"epochs": epochs}))
