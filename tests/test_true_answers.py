"""A command that succeeds has given a whole and true answer."""

import json
import re
import shutil
import signal
import sys

import numpy as np
import pytest
from safetensors.numpy import load_file

import graphs
import stratum
from faults import Underway, status
from harness import grid, wait_until
from sites import Site
from stratum._command import Command, execute
from test_foreign_runs import edit_assignment
from test_report import figure
from test_report import page as page


@pytest.fixture
def job(lab):
    return lab.job(lab.dataset(graphs.messy()), **grid(1, 1))


def test_a_flipped_bit_in_the_log_invents_no_epoch(lab, job):
    log = lab.train(job).folder / "events.jsonl"
    damaged = log.read_text().replace('"epoch_saved","epoch":6', '"epoch_saved","epoch":7')
    log.write_text(re.sub("\t.*", "", damaged))
    assert "no store has its record" in lab.stratum("status", job.run, code=1).stderr
    log.write_text(damaged)
    assert status(lab, job.run)["epoch"] == 6
    lab.train(job.update(training={"epochs": 8}))
    with pytest.warns(stratum.StratumWarning, match="damaged line"):
        history = stratum.Run(job.run.folder, "", None).history
    assert [it.epoch for it in history] == list(range(1, 9))


def test_the_metrics_of_a_run_whose_log_is_behind_are_the_latest(lab, job):
    run = lab.reference(job)
    loss, log = run.events("epoch_saved")[-1]["loss"], run.folder / "events.jsonl"
    log.write_text(log.read_text().splitlines(keepends=True)[0])
    metrics = lab.stratum("report", run, "--metrics").stdout
    assert float(re.search(r"^stratum_epoch_loss\S* (\S+)", metrics, re.MULTILINE)[1]) == loss


def test_the_page_lists_no_score_under_another_metrics_name(lab, job):
    lab.train(job.update(training={"metric": "accuracy"}))
    lab.stratum("report", lab.train(job.update(training={"metric": "macro_f1", "epochs": 8})))
    page = (job.run.folder / "report.html").read_text()
    data = json.loads(re.search(r'id="data"[^>]*>(.*?)</script>', page, re.DOTALL)[1])
    assert [it["epoch"] for it in data["latest"] if it.get("val_score") is not None] == [8]


def test_a_terminal_that_is_closed_in_a_stall_ends_the_log(lab, job):
    lab.prefix = ["env", "--default-signal=HUP"]
    underway = Underway(lab, job)
    underway.save_more()
    underway.send(underway.pids("node"), signal.SIGSTOP)
    underway.wait_for("the stall", lambda: job.run.events("stalled"))
    underway.train.send_signal(signal.SIGHUP)
    underway.train.finish(code=1)
    assert job.run.events()[-1]["event"] == "stopped"


def test_a_ctrl_c_that_no_machine_hears_is_not_taken_for_a_stop(lab):
    site = Site(lab)
    site.underway.train.terminate()
    site.underway.train.finish(code=1)
    for agent in (agents := [it for it in lab.processes() if "agent" in it.cmdline()]):
        agent.suspend()
    attaching = lab.start("train", site.underway.job)
    attaching.join_address()
    attaching.send_signal(signal.SIGINT)
    assert "may go on training" in attaching.finish(code=1)
    for agent in agents:
        agent.resume()

    def stop_unheard(assignment: dict) -> None:
        assignment["spec"] |= {"id": assignment["spec"]["id"] + (1 << 30), "goal": "Rest"}

    edit_assignment(site.run, stop_unheard)

    def state() -> str:
        said = lab.start("status", site.run).finish(code=None)
        assert not said.startswith("stopped")
        return said

    wait_until("the machines' own word", lambda: state().startswith("training"))


def test_python_knows_how_a_command_ended_where_sigchld_is_ignored(lab):
    earlier = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        execute("generate", lab.folder / "small", "--vertices=500")
        with pytest.raises(stratum.BadInputError, match=r"join`$"):
            execute("status", lab.folder / "nothing")
        with Command("generate", lab.folder / "large", "--vertices=3000000") as command:
            command._process.kill()
            with pytest.raises(stratum.StratumError):
                command.output()
    finally:
        signal.signal(signal.SIGCHLD, earlier)


def test_python_reads_no_part_that_its_index_does_not_vouch_for(lab, job):
    run = stratum.Run(lab.train(job).folder, job.tables["dataset"], None)
    parts = run.predict_parts(lab.folder / "parts")
    [(_, rows)] = parts.read()
    np.save(lab.folder / "late.npy", -rows)
    shutil.move(lab.folder / "late.npy", lab.folder / "parts/parts/00000.npy")
    with pytest.raises(stratum.CorruptError):
        list(parts.read())


def test_parts_lack_no_tensor_whose_name_has_rotted_in_one_copy(lab, job):
    run = lab.train(job.update(model={"embeddings": "learned"}))
    names = lab.export(run).keys()
    for shard in run.folder.glob("machines/*/epochs/000006/*.safetensors"):
        sound = shard.read_bytes()
        shard.write_bytes(sound.replace(b"weights.0.convs.0.weight1", b"veights.0.convs.0.weight1"))
        lab.stratum("export", run, "--parts", parts := lab.fresh("parts"))
        assert (
            load_file(parts / "weights.safetensors") | stratum.Parts(parts).tables
        ).keys() == names
        shard.write_bytes(sound)


def test_an_export_takes_each_shard_from_a_copy_in_which_it_is_good(lab, job):
    run = lab.train(job.update(model={"embeddings": "learned"}, **grid(2, 1)))
    weights = lab.export(run)
    for number in range(2):
        (run.folder / f"machines/m{number}/epochs/000006/stage-{number}.safetensors").write_text("")
    np.testing.assert_equal(lab.export(run), weights)


def test_runs_of_one_name_are_told_apart_on_the_page(lab, job):
    for parent in "ab":
        lab.stratum("reference", job, "--run", f"{parent}/seed0")
    lab.stratum("report", "a/seed0", "--compare", "b/seed0")
    assert '"name":"b/seed0"' in (lab.folder / "a/seed0/report.html").read_text()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each report sees one run")
def test_runs_of_one_name_are_told_apart_in_the_metrics(lab, job):
    series = set()
    for run in ("a/seed0", "b/seed0"):
        lab.stratum("reference", job, "--run", run)
        metrics = lab.stratum("report", run, "--metrics").stdout
        series.add(re.search(r"^stratum_target_epochs\S*", metrics, re.MULTILINE)[0])
    if len(series) < 2:
        pytest.fail("they have the same labels")


def test_a_schedulers_settings_are_not_ignored_in_silence(lab, job):
    said = lab.stratum("train", job.update(cluster={"sbatch": ["--time=1"]})).stderr
    assert "warning: `cluster.sbatch` is not used" in said


def test_epochs_that_were_logged_at_once_do_not_flatter_the_pace(lab, job, page):
    run = lab.reference(job)
    lines = [json.dumps(it | {"seconds": 60}) + "\n" for it in run.events("epoch_saved")]
    (run.folder / "events.jsonl").write_text("".join(lines))
    page.goto("file://" + lab.stratum("report", run).stdout.strip())
    assert float(figure(page, "Epochs an hour").inner_text()) == 60


def test_python_passes_on_the_warnings_of_a_command_that_it_stops(lab, monkeypatch):
    script = """
import signal, sys
signal.signal(signal.SIGINT, lambda *_: sys.exit("warning: the backup is empty"))
open(sys.argv[1], "w")
while True:
    pass
"""
    monkeypatch.setenv("STRATUM_BIN", sys.executable)
    ready = lab.folder / "ready"
    with pytest.warns(stratum.StratumWarning, match="backup"), Command("-c", script, ready):
        wait_until("the command", ready.exists)


def test_layers_that_add_up_only_by_overflowing_are_refused(lab, job):
    sizes = [2**63 - 1, 2**63 - 1, 6]
    job.update(**grid(1, 3, {"layers_per_stage": sizes}))
    assert "must share" in lab.stratum("plan", job, code=2).stderr


def test_stalled_seconds_do_not_go_back_when_train_is_killed(lab, job):
    def stalled_seconds() -> float:
        metrics = lab.stratum("report", job.run, "--metrics").stdout
        return float(
            re.search(r"^stratum_stalled_seconds_total\S* (\S+)", metrics, re.MULTILINE)[1]
        )

    underway = Underway(lab, job.update(cluster={"replace_after_seconds": 600}))
    underway.save_more()
    underway.send(underway.pids("node"), signal.SIGSTOP)
    during = wait_until("the stall", stalled_seconds)
    underway.train.kill()
    lab.close()
    if stalled_seconds() < during:
        pytest.fail("the counter has gone back")
    stopped, lines = stalled_seconds(), len(job.run.events())
    lab.train(job.update(training={"epochs": job.run.latest_epoch() + 20}))
    later = [it["time"] for it in job.run.events()[lines:] if it["event"] == "resumed"]
    assert stopped <= stalled_seconds() <= stopped + (later[-1] - later[0])


def test_a_name_that_no_machine_had_is_not_given_up(lab, job):
    lab.train(job)
    assert "--gone names m7," in lab.stratum("train", job, "--gone=m0,m7", code=2).stderr
    assert "--gone names 10.0.0.7," in lab.stratum("train", job, "--gone=10.0.0.7", code=2).stderr


def test_a_senseless_listen_is_refused_with_any_launcher(lab, job):
    job.update(cluster={"listen": "somewhere"})
    assert "`cluster.listen`" in lab.stratum("train", job, code=2).stderr


def test_agents_that_a_run_has_left_vouch_for_no_epoch(lab):
    site = Site(lab)
    site.underway.interrupt()
    place = [site.credentials, "--join", site.agent_address("a")]
    cluster, epochs = {"launcher": "local", "listen": None}, site.run.latest_epoch() + 2
    lab.train(site.underway.job.update(cluster=cluster, training={"epochs": epochs}))
    assert "has left these machines" in lab.stratum("status", *place, code=1).stderr


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="no copy of the record is left"
)
def test_a_log_is_completed_though_an_old_record_has_rotted_everywhere(lab, job):
    run = lab.train(job.update(training={"epochs": 6, "keep_epochs": 1, "eval_every": 0}))
    (run.folder / "events.jsonl").unlink()
    for ledger in run.folder.rglob("ledger"):
        sound = ledger.read_bytes()
        assert b'"epoch":2,' in sound
        ledger.write_bytes(sound.replace(b'"epoch":2,', b'"epoch":0,'))
    logged = [it[0] for it in lab.train(job).history()]
    assert {1, 3, 4, 5, 6} <= set(logged)
    if 2 not in logged:
        pytest.fail("the log skips epoch 2")
