"""Pipes, devices and lent files: what can be read is, and the rest is refused at once."""

import fcntl
import json
import os
import shutil
import signal
import stat
import subprocess

import pytest
import torch
from torch_geometric.nn import GCNConv

import graphs
from harness import RATES, grid, rewrite, wait_until
from test_fuzz import holder
from test_plans import traced_job


def pipe_in_place_of(path):
    path.unlink(missing_ok=True)
    os.mkfifo(path)


def test_no_pairs_may_come_from_dev_null(lab):
    run = lab.train(lab.job(lab.dataset(graphs.linked()), training={"epochs": 1}))
    (empty := lab.fresh("pairs")).touch()
    said = []
    for pairs in (empty, "/dev/null"):
        command = [lab.binary, "predict", run, lab.folder / "out.npy", "--pairs", pairs]
        done = subprocess.run(command, env=lab.environment, capture_output=True, text=True)
        said.append((done.returncode, done.stderr.splitlines()[-1].replace(str(pairs), "")))
    assert said[0] == said[1]


def test_a_traced_program_may_come_from_a_pipe(lab):
    graph = graphs.directed()
    torch.manual_seed(0)
    job = traced_job(lab, lab.dataset(graph), GCNConv(graph["x"].shape[1], 5))
    program = job.path.parent / job.tables["model"]["graph"]
    job.update(model={"graph": "/dev/stdin"}, cluster=RATES)
    lab.run("sh", "-c", '(sleep 1; cat "$1") | "$0" plan "$2"', lab.binary, program, job)


def test_an_array_that_a_file_server_has_lent_out_is_waited_for(lab):
    source = lab.source(graphs.directed())
    with (source / "x.npy").open("rb") as lent:
        fcntl.fcntl(lent, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(lent, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        command = lab.start("import", source, "dataset")
        wait_until("its recall", lambda: fcntl.fcntl(lent, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
    command.finish()


@pytest.mark.parametrize("weights", ["pipe", "/dev/zero"])
def test_initial_weights_that_never_end_are_refused(lab, weights):
    os.mkfifo(lab.folder / "pipe")
    job = lab.job(lab.dataset(graphs.directed()), model={"initial_weights": weights})
    for command in (["train", job], ["reference", job, "--run", "reference"]):
        assert "initial_weights" in lab.start(*command).finish(code=2)
    assert not job.run.folder.exists()


def test_a_pipe_in_place_of_a_runs_own_file_holds_no_command_up(lab):
    job = lab.job(lab.dataset(graphs.directed()), training={"epochs": 1}, cluster=RATES)
    good = lab.train(job).folder.rename(lab.fresh("good"))
    for names in ("events.jsonl", "*.json", "*.json*", "lock", ".training", "credentials/ca.pem"):
        shutil.copytree(good, run := job.run.folder)
        for path in list(run.glob(names)):
            pipe_in_place_of(path)
        for command in (["status", run], ["report", run], ["export", run, "out"], ["train", job]):
            assert "panicked" not in lab.start(*command).finish(None)
        shutil.rmtree(run)


def test_a_pipe_among_the_saved_epochs_holds_no_command_up(lab):
    run = lab.reference(lab.job(lab.dataset(graphs.directed()), training={"epochs": 1}))
    for shard in list(run.folder.glob("machines/*/epochs/*/*.safetensors")):
        pipe_in_place_of(shard)
    assert lab.start("export", run, "out").wait(15) == 1


def socket_in_place_of(path):
    path.unlink()
    os.mknod(path, stat.S_IFSOCK | 0o600)


@pytest.mark.parametrize("plant", [pipe_in_place_of, socket_in_place_of])
def test_a_store_of_special_files_is_damaged_and_is_mended(lab, plant):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    store = run.folder / "machines" / "m0"
    for path in [store / "ledger", *store.glob("epochs/000006/*"), store / "epochs/000000/record"]:
        plant(path)
    assert "epoch 6 is corrupt on m0" in lab.start("verify", run).finish(code=1)
    assert "wrote epoch 6" in lab.start("export", run, "out").finish()
    lab.start("train", job.update(training={"epochs": 7})).finish()
    assert run.history() == lab.reference(job).history()
    lab.stratum("verify", run)


def test_a_pipe_in_place_of_any_file_of_a_dataset_holds_no_command_up(lab):
    job = lab.job(dataset := lab.dataset(graphs.directed()), training={"epochs": 1}, cluster=RATES)
    for path in [it for it in dataset.rglob("*") if it.is_file()]:
        good = path.rename(lab.fresh("good"))
        os.mkfifo(path)
        for command in (["plan", job], ["reference", job, "--run", lab.fresh("reference")]):
            assert "panicked" not in lab.start(*command).finish(None)
        good.replace(path)


def test_a_plan_with_impossible_counts_starts_no_machines(lab):
    run = lab.train(lab.job(lab.dataset(graphs.messy()), training={"epochs": 1}, **grid(2, 1)))
    good, started = (run.folder / "assignment.json").read_text(), run.started()
    counts = ["local_edges", "remote_edges", "adopted_edges", "rows_out", "bits_in"]
    forgeries = {("counts", 0, "forward", count): 2**62 for count in counts}
    for path, value in (forgeries | {("cells", 0, "threads"): 0}).items():
        assignment = json.loads(good)
        holder(assignment["plan"], path)[path[-1]] = value
        rewrite(run.folder / "assignment.json", json.dumps(assignment))
        assert "assignment.json" in lab.stratum("predict", run, "out.npy", code=2).stderr
    assert run.started() == started


@pytest.mark.parametrize(
    "answer",
    ["true", "exit 1", r"printf 'a\0\n\377\n'", r"printf -- '--help\n\n$(x)\n'", "seq 1000000"],
)
def test_no_list_of_hosts_from_slurm_is_a_crash(lab, answer):
    (tools := lab.fresh("bin")).mkdir()
    for name, script in {"scontrol": answer, "srun": "exit 2"}.items():
        (tools / name).write_text(f"#!/bin/sh\n{script}\n")
        (tools / name).chmod(0o700)
    job = lab.job(lab.dataset(graphs.directed()), **grid(2, 1, launcher="slurm", scratch="scratch"))
    inside = {"SLURM_JOB_NODELIST": "a", "PATH": f"{tools}:{os.environ['PATH']}"}
    said = (train := lab.start("train", job, env=inside)).finish(None)
    assert train.returncode in (1, 2) and "panicked" not in said
