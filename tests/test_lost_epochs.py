"""What a run does about epochs that are lost or out of reach, and copies that share a fate."""

import json
import shutil
import time

import pytest

import graphs
from faults import Underway, status
from harness import grid, rewrite, wait_until
from sites import MANUAL, Site

REDO = "--redo-lost-epochs"


def small_job(lab, training: dict, **cluster):
    return lab.job(lab.dataset(graphs.messy()), training=training, **grid(2, 1, **cluster))


def join(lab, job, train, name: str, folder: str | None = None, env: dict | None = None):
    place = [
        "--credentials",
        job.run.folder / "credentials",
        "--dir",
        lab.folder / (folder or name),
    ]
    return lab.start("agent", "--join", train.join_address(), "--name", name, *place, env=env)


def stop(*processes) -> None:
    for process in processes:
        process.terminate()
    for process in processes:
        process.finish(code=None)


def without_its_last_epoch(lab):
    job = small_job(lab, {"epochs": 6})
    for copy in lab.train(job).folder.glob("machines/*/epochs/000006"):
        shutil.rmtree(copy)
    return job


def only_on_stopped_machines(lab):
    """A job whose six epochs are on `a` and `b`, and not in the run's folder."""
    job = small_job(lab, {"epochs": 6}, **MANUAL)
    train = lab.start("train", job)
    old = [join(lab, job, train, name) for name in "ab"]
    train.finish()
    stop(*old)
    shutil.rmtree(job.run.folder / "kept")
    return job


def await_stall(train, run, words: str) -> dict:
    def told():
        return [stall for stall in run.events("stalled") if words in stall["reason"]]

    return train.wait_for(words, told)[0]


def test_a_record_that_has_rotted_in_every_log_costs_no_epoch(lab):
    job = small_job(lab, {"epochs": 6})
    run = lab.train(job)
    for ledger in run.folder.glob("machines/*/ledger"):
        data = bytearray(ledger.read_bytes())
        for epoch in (5, 6):
            data[data.index(b'{"epoch":%d,' % epoch) + 60] ^= 1
        ledger.write_bytes(data)
    for epoch in (5, 6):
        lab.stratum("export", run, lab.fresh("weights"), "--epoch", epoch)
    lab.stratum("verify", lab.train(job.update(training={"epochs": 7})))
    manifests = run.folder.glob("machines/*/epochs/*/manifest")
    assert len({json.loads(path.read_text().partition(" ")[2])["job"] for path in manifests}) == 1


NO_COPY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no copy of it is left")


@pytest.mark.parametrize("backup", ["backup", pytest.param(None, marks=NO_COPY)])
def test_the_log_skips_no_epoch_whose_old_record_has_rotted_on_every_machine(lab, backup):
    job = small_job(lab, {"epochs": 12, "keep_epochs": 1, "eval_every": 0, "backup": backup})
    history = lab.train(job).history()
    (job.run.folder / "events.jsonl").unlink()
    for ledger in job.run.folder.glob("machines/*/ledger"):
        ledger.write_bytes(ledger.read_bytes().replace(b'{"epoch":3,', b'{"epoch":4,'))
    assert lab.train(job).history() == history


def test_a_redo_with_too_few_epochs_is_refused(lab):
    job = without_its_last_epoch(lab)
    refusal = lab.stratum("train", job.update(training={"epochs": 5}), REDO, code=1).stderr
    assert "set `epochs` to at least 6" in refusal
    lab.stratum("train", job.update(training={"epochs": 6}), REDO)


def test_a_redo_keeps_no_more_epochs_than_training_does(lab):
    job = small_job(lab, {"epochs": 150, "eval_every": 0})
    for copy in lab.train(job).folder.glob("machines/*/epochs/0001??"):
        shutil.rmtree(copy)
    train, most = lab.start("train", job, REDO), 0
    while train.poll() is None:
        most = max(most, len(list(job.run.folder.glob("machines/m0/epochs/*"))))
        time.sleep(0.02)
    train.finish()
    assert most < 50


def test_a_batch_job_that_is_run_again_has_no_leave_for_a_later_loss(lab):
    job = without_its_last_epoch(lab)
    assert "every copy" in lab.stratum("train", job, REDO, "--redo-up-to=5", code=1).stderr
    lab.stratum("train", job, REDO, "--redo-up-to=6")


def test_new_machines_wait_for_those_that_went_on_unseen(lab):
    job = small_job(lab, {"epochs": 40, "batches_per_epoch": 30}, **MANUAL)
    train, run = lab.start("train", job), job.run
    old = [join(lab, job, train, name) for name in "ab"]
    train.wait_for("the nodes", lambda: any(lab.folder.glob("a/*/ledger")))
    stop(train)
    # The log knows of no epoch, however far the command had got.
    log = run.folder / "events.jsonl"
    log.write_text(
        "".join(it for it in log.read_text().splitlines(True) if "epoch_saved" not in it)
    )
    wait_until("the end", lambda: status(lab, run)["state"] == "finished")
    stop(*old)

    job.update(cluster={"launcher": "local", "listen": None})
    assert "`--gone a,b`" in lab.stratum("train", job, code=2).stderr

    train = lab.start("train", job.update(cluster=MANUAL, training={"epochs": 42}))
    for name in "cd":
        join(lab, job, train, name)
    assert await_stall(train, run, "--gone a,b")["machines"] == ["a", "b"]
    assert run.latest_epoch() == 0
    for name in "ab":
        join(lab, job, train, name)
    train.finish()
    assert run.history() == lab.reference(job).history()


def test_leave_to_go_back_is_only_for_machines_that_the_user_was_shown(lab):
    job = only_on_stopped_machines(lab)
    run = job.run

    train = lab.start("train", job.update(training={"epochs": 8}), REDO)
    for name in "cd":
        join(lab, job, train, name)
    assert await_stall(train, run, REDO)["machines"] == ["a", "b"]
    assert not any(lab.folder.glob("c/*/epochs/*"))
    stop(train)
    lab.stratum("train", job, REDO)
    assert run.history()[-1] == lab.reference(job).history()[-1]


def test_machines_that_are_named_as_gone_are_not_waited_for(lab):
    job = only_on_stopped_machines(lab)
    train = lab.start("train", job.update(training={"epochs": 8}), "--gone", "a,b")
    for name in "cd":
        join(lab, job, train, name)
    assert "every copy of saved epoch 6 is lost" in train.finish(code=1)


def test_nor_by_a_later_command_that_does_not_name_them(lab):
    job = only_on_stopped_machines(lab).update(training={"epochs": 8})
    for flags in (["--gone", "a,b"], []):
        train = lab.start("train", job, *flags)
        agents = [join(lab, job, train, name) for name in "cd"]
        told = train.finish(code=1)
        assert "every copy of saved epoch 6 is lost" in told and "may be on" not in told
        stop(*agents)


def test_a_run_whose_machines_share_a_host_says_so(lab):
    assert Site(lab).underway.train.log.read_text().count("share one host") == 1


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_a_folder_that_two_hosts_share_serves_one_machine(lab):
    (lab.folder / "locks.c").write_text("int flock(int file, int operation) { return 0; }")
    lab.run("cc", "-shared", "-fPIC", "-o", "locks.so", "locks.c")
    own_locks = {"LD_PRELOAD": str(lab.folder / "locks.so")}
    job = small_job(lab, {}, **MANUAL)
    train = Underway(lab, job).train
    agents = [join(lab, job, train, name, "shared", own_locks) for name in "ab"]
    [refused] = wait_until("a refusal", lambda: [it for it in agents if it.poll() is not None])
    assert "would share one disk" in refused.finish(code=2)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="nothing is left of an epoch whose copies share one disk",
)
def test_an_emulated_run_outlives_the_disk_of_its_machines(lab):
    run = lab.train(small_job(lab, {"epochs": 2}))
    shutil.rmtree(run.folder / "machines")
    lab.stratum("export", run, lab.fresh("weights"))


def test_no_agent_answers_for_another_machine_whose_calls_reach_it(lab):
    job = small_job(lab, {"epochs": 2}, **MANUAL)
    train = lab.start("train", job)
    agents = [join(lab, job, train, name) for name in "ab"]
    train.finish()
    stop(agents[1])
    path = job.run.folder / "roster.json"
    roster = json.loads(path.read_text())
    roster["b"] = roster["a"] | {"started": roster["b"]["started"] + 1}
    rewrite(path, json.dumps(roster))
    assert "b cannot be read" in lab.start("verify", job.run).finish(code=1)


def test_a_machine_whose_disk_cannot_be_read_can_be_named_as_gone(lab):
    job = only_on_stopped_machines(lab)
    # A link to itself gives an error of reading, which is no verdict.
    for manifest in lab.folder.glob("[ab]/*/epochs/000006/manifest"):
        manifest.unlink()
        manifest.symlink_to(manifest.name)
    train = lab.start("train", job.update(training={"epochs": 8}), "--gone", "a,b")
    for name in "ab":
        join(lab, job, train, name)
    assert "every copy of saved epoch 6 is lost" in train.finish(code=1)


DIES_AT_A_REMOVAL = """
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int unlinkat(int folder, const char *name, int flags) {
    static int calls;
    if (++calls == atoi(getenv("FATAL_CALL"))) raise(SIGKILL);
    return syscall(SYS_unlinkat, folder, name, flags);
}
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize("call", [1, 2, 8])
def test_a_reference_that_dies_while_it_replaces_another_takes_none_of_its_weights(lab, call):
    (lab.folder / "dies.c").write_text(DIES_AT_A_REMOVAL)
    lab.run("cc", "-shared", "-fPIC", "-o", "dies.so", "dies.c")
    job = small_job(lab, {"epochs": 3})
    run = lab.reference(job)
    earlier = json.loads((run.folder / "job.json").read_text())
    job.update(training={"seed": 77})
    dies = {"LD_PRELOAD": str(lab.folder / "dies.so"), "FATAL_CALL": str(call)}
    lab.stratum("reference", job, "--run", run, code=-9, env=dies)
    assert json.loads((run.folder / "job.json").read_text()) == earlier
    lab.stratum("reference", job, "--run", run)
    assert run.history() == lab.reference(job).history()


def test_a_run_that_has_lost_its_epochs_redoes_them_under_another_launcher(lab) -> None:
    job = small_job(lab, {"epochs": 3}, machines=2, **MANUAL)
    train = lab.start("train", job)
    for name in "ab":
        join(lab, job, train, name)
    train.finish()
    for copies in [*lab.folder.glob("[ab]/*/epochs/*"), *job.run.folder.glob("kept")]:
        shutil.rmtree(copies)
    job.update(cluster={"launcher": "local"}, training={"epochs": 5})
    assert REDO in lab.stratum("train", job, code=1).stderr
    lab.stratum("train", job, REDO)
    assert job.run.history()[-1] == lab.reference(job).history()[-1]
