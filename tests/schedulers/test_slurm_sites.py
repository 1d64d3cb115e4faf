"""Slurm as sites set it up: hidden partitions, a grace time, and disks that only one host sees."""

import os
import re
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

import graphs
from audit.machines import send
from harness import Lab, grid, wait_until
from schedulers.slurm_site import SlurmSite
from schedulers.test_slurm_batch_host import daemon_of, words_of

pytestmark = pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs slurm-wlm and munge")

NOBODY = 65534


@pytest.fixture
def site(isolated, short_folder):
    return SlurmSite(isolated, short_folder, machines=2)


def job_on(lab: Lab, site: SlurmSite, **tables):
    cluster = grid(2, 1, launcher="slurm", scratch=str(site.local / "scratch"))
    return lab.job(lab.dataset(graphs.messy()), **cluster, **tables)


def test_a_job_in_a_hidden_partition_is_found_again(lab, site, short_folder):
    """Root sees every partition, so another user trains."""
    site.ask("scontrol", "update", "PartitionName=usual", "Hidden=YES", "State=DOWN")
    short_folder.chmod(0o755)
    (home := short_folder / "home").mkdir()
    shutil.copy(lab.binary.with_name("stratum-etcd"), home)
    binary, job = shutil.copy(lab.binary, home), job_on(Lab(lab.binary, home), site)
    for path in [home, *home.rglob("*")]:
        os.chown(path, NOBODY, NOBODY)
    user = "setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", "env", "-C", home
    first = lab.spawn(*user, binary, "train", job)
    first.wait_for("the queue", lambda: "pending" in first.log.read_text())
    second = lab.spawn(*user, binary, "train", job.update(optimizer={"lr": 0.5}))
    wait_until("an answer", lambda: "Slurm job" in second.log.read_text())
    assert site.ask("squeue", "--all", "-h", "-o%i") == "1"
    assert "with another job" in second.finish(code=2)


def answer_to(lab: Lab, job, *options: str) -> str:
    """What a `train` first says of the run's job."""
    train = lab.start("train", job, *options)
    wait_until("an answer", lambda: re.search(r"Slurm job .*\n", train.log.read_text()))
    train.kill()
    return train.log.read_text()


def test_a_job_is_known_by_its_files_whichever_release_has_submitted_it(lab, site):
    job = job_on(lab, site).update(cluster={"sbatch": ["--hold"]})
    lab.stratum("export", lab.reference(job), weights := lab.folder / "first.safetensors")
    assert "job 1 is pending" in answer_to(lab, job.update(model={"initial_weights": str(weights)}))
    # Another release has another key.
    for key in job.run.folder.glob("slurm/*train.json*"):
        key.unlink()
    assert "job 1 already runs this" in answer_to(lab, job)
    assert "may lack this `--redo-lost-epochs`" in answer_to(lab, job, "--redo-lost-epochs")
    save_file({name: 2 * tensor for name, tensor in load_file(weights).items()}, weights)
    assert "`model.initial_weights` has changed" in answer_to(lab, job)
    assert "`optimizer.lr` was" in answer_to(lab, job.update(optimizer={"lr": 0.5}))
    assert site.ask("squeue", "-h", "-o%i") == "1"


def test_a_job_that_was_renamed_gets_no_second(lab, site):
    job = job_on(lab, site).update(cluster={"sbatch": ["--hold"]})
    assert "job 1 is pending" in answer_to(lab, job)
    site.ask("scontrol", "update", "JobId=1", "JobName=mine")
    assert "`scancel 1`" in answer_to(lab, job.update(optimizer={"lr": 0.5}))
    site.ask("scancel", "1")
    assert "job 2 is pending" in answer_to(lab, job)


BY_A_VARIABLE = pytest.param(
    "JOB={}; stratum train $JOB",
    marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a shell can tell"),
)


@pytest.mark.parametrize("line", ["exec stratum train {}", BY_A_VARIABLE])
def test_nor_does_one_of_the_users_own_script_that_has_never_started(lab, site, line):
    job, other = job_on(lab, site), job_on(lab, site)
    script = "--wrap=" + line.format(Path(job).name)
    site.ask("sbatch", "--hold", "--nodes=2", f"--chdir={Path(job).parent}", script)
    assert "job 1 is training" in answer_to(lab, job)
    local = lab.job(job.tables["dataset"], run=job.tables["run"])
    assert "job 1 is training" in lab.stratum("train", local, code=2).stderr
    assert "job 2 is" in answer_to(lab, other.update(cluster={"sbatch": ["--hold"]}))


def test_a_waiting_job_never_trains_a_run_that_has_gone_to_another_launcher(lab, site):
    job = job_on(lab, site).update(cluster={"sbatch": ["--hold"]}, training={"epochs": 12})
    assert "job 1 is pending" in answer_to(lab, job)
    job.update(cluster={"launcher": "local", "sbatch": None, "scratch": None})
    job.update(training={"epochs": 3})
    assert "`scancel 1`" in lab.stratum("train", job, code=2).stderr
    copy = shutil.copytree(job.run, lab.fresh("copy"))
    lab.train(lab.job(job.tables["dataset"], run=copy.name))
    lab.run("env", f"PATH={site.local}", lab.binary, "train", job)
    site.ask("scontrol", "release", "1")
    wait_until("its end", lambda: not site.ask("squeue", "-h"))
    assert job.run.latest_epoch() == 3


def test_a_host_that_gets_another_name_frees_its_former_store(isolated, short_folder):
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=3)
    lab.train(job := job_on(lab, site).update(cluster={"sbatch": ["--nodelist=m1,m2"]}))
    former = "disk-m2/scratch/m1/*/epochs/*"
    assert any(short_folder.glob(former))
    lab.train(job.update(cluster={"sbatch": ["--nodelist=m2,m3"]}, training={"epochs": 8}))
    assert not any(short_folder.glob(former))
    assert job.run.history() == lab.reference(job).history()


def test_an_agent_that_cannot_start_says_why(lab, site, short_folder):
    lab.train(job := job_on(lab, site))
    [store] = short_folder.glob("disk-m2/scratch/m1/*")
    shutil.rmtree(store)
    store.touch()
    train = lab.start("train", job.update(training={"epochs": 8}))
    train.wait_for("its words", lambda: "machine m1 on m2: the agent" in train.log.read_text())


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_a_notice_lasts_for_the_grace_time(lab, site, is_acknowledged):
    site.ask("scontrol", "update", "PartitionName=usual", "GraceTime=600")
    train = lab.start("train", job := job_on(lab, site).update(cluster={"launcher": "manual"}))
    agent = f"{lab.binary} agent --join {train.join_address()} --dir disk --mirror mirror"
    script = f"srun {agent} --credentials {job.run.folder}/credentials"
    (said := lab.fresh("said")).touch()
    site.ask("sbatch", f"--error={said}", "--time=60", "--wrap", script)
    wait_until("the agent", lambda: "listens at" in said.read_text())
    if not is_acknowledged:
        send(daemon_of(lab, "m1") + daemon_of(lab, "m2"), signal.SIGSTOP)
    site.ask("sbatch", "--partition=urgent", "--nodes=2", "--wrap=true")
    if not is_acknowledged:
        wait_until("its signals", lambda: site.ask("squeue", "-h", "-j1", "-o%T") == "SIGNALING")
        agents = [it for it in lab.processes() if words_of(it)[1:3] == ["agent", "--join"]]
        send(agents, signal.SIGTERM)
    seconds = wait_until("its notice", lambda: re.search(r"ends within (\d+) s", said.read_text()))
    assert 500 < int(seconds[1]) <= 595


def test_a_runs_folder_that_only_the_login_machine_sees_is_named(lab, site):
    job = job_on(lab, site, run=str(site.local / "run"))
    assert "that the compute machines share" in lab.stratum("train", job, code=2).stderr


def test_so_is_a_backup(lab, site):
    job = job_on(lab, site, training={"backup": str(site.local / "backup")})
    assert "that the compute machines share" in lab.stratum("train", job, code=2).stderr
    assert not job.run.events("epoch_saved") and not list(site.local.parent.glob("disk-*/backup"))


def test_results_reach_the_login_machines_own_disk(lab, site):
    run = lab.train(job_on(lab, site, training={"backup": "backup"}))
    lab.stratum("predict", run, "--parts", parts := site.local / "scores")
    assert sum(len(np.load(it)) for it in parts.glob("parts/*.npy")) == 400
    assert sorted(it.name for it in parts.iterdir()) == ["parts", "parts.json"]
    assert not [*site.local.parent.glob("disk-*/scores"), *run.folder.rglob("*.npy")]
    lab.stratum("predict", "backup", site.local / "logits.npy", "--epoch", 6)
    assert np.load(site.local / "logits.npy").shape == (400, graphs.CLASSES)
    copy = shutil.copytree(lab.folder / "backup", site.local / "copy")
    lab.stratum("predict", copy, "logits.npy", "--epoch", 6)

    # No login machine waits for the user's own job, whatever that is called.
    script = f"--wrap={lab.binary} predict {run.folder} --parts own"
    site.ask("sbatch", "--wait", "--nodes=2", "--job-name=stratum-predict-own", script)
    assert (lab.folder / "own/parts.json").exists()
