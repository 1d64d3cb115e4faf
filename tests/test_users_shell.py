"""What the user's shell and Python bring with them is met, or refused by name."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import graphs
import stratum
from faults import Underway
from harness import grid
from stratum._command import Command


def test_a_limit_on_address_space_is_met_or_named(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(1, 1, memory="300MB"))
    lab.prefix = ["prlimit", "--as=2000000000"]
    assert "ulimit -v" in lab.stratum("train", job, code=2).stderr
    lab.prefix = ["prlimit", "--as=4000000000"]
    assert lab.train(job).latest_epoch() == 6
    assert "ulimit -v" in lab.stratum("train", job.update(cluster={"memory": "5GB"}), code=3).stderr


def test_a_refusal_names_the_limit_that_is_the_nodes_cap(lab):
    job = lab.job(lab.dataset(graphs.messy()), model={"hidden_channels": 8192}, **grid(1, 1))
    lab.prefix = ["prlimit", "--data=1000000000"]
    said = lab.stratum("plan", job, code=3).stderr
    assert "does not fit" in said and "ulimit -d" in said and "would fit" not in said


def test_an_interrupt_as_a_command_starts_is_raised_and_stops_it(lab, monkeypatch):
    started, popen = [], subprocess.Popen

    def interrupted(*arguments, **options):
        assert "preexec_fn" not in options, "Python drops an interrupt in its hooks after a fork"
        started.append(popen(*arguments, **options))
        signal.raise_signal(signal.SIGINT)
        return started[0]

    monkeypatch.setattr(subprocess, "Popen", interrupted)
    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt), Command("generate", lab.folder / "graph"):
            pass
    finally:
        signal.signal(signal.SIGINT, earlier)
    assert started[0].returncode is not None


def test_a_run_past_a_link_or_at_home_is_read_where_it_was_trained(lab, monkeypatch):
    (lab.folder / "scratch/data").mkdir(parents=True)
    (lab.folder / "data").symlink_to("scratch/data")
    monkeypatch.setenv("HOME", str(lab.folder))
    dataset, training = lab.dataset(graphs.messy()), stratum.Training(epochs=2)
    job = stratum.Job(dataset, "~/data/../runs/a", stratum.GCN(1, 8), training=training)
    assert len(job.train(progress=False).history) == 2
    assert (lab.folder / "scratch/runs/a/events.jsonl").exists()


def test_python_finds_the_binary_wherever_pip_has_put_it(lab):
    site, binary = lab.folder / "lib/site", lab.folder / "bin/stratum"
    shutil.copytree(Path(stratum.__file__).parent, site / "stratum")
    (record := site / "stratum-1.dist-info").mkdir()
    (record / "RECORD").write_text("../../bin/stratum,,\n")
    binary.parent.mkdir()
    binary.touch(0o755)
    ask = "from stratum._command import binary; print(binary())"
    env = {"PYTHONPATH": str(site), "STRATUM_BIN": ""}
    assert lab.run(sys.executable, "-c", ask, env=env).stdout.strip() == os.path.realpath(binary)


def test_pip_can_tell_this_release_from_the_earlier_ones(lab):
    version = lab.stratum("--version").stdout.split()[1]
    assert tuple(map(int, version.split("."))) > (0, 1, 0)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability")
def test_a_node_starts_after_a_renice(lab):
    lab.prefix = ["setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"]
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **grid(1, 1)))
    underway.save_more()
    for thread in [thread for process in lab.processes() for thread in process.threads()]:
        with contextlib.suppress(ProcessLookupError):
            os.setpriority(os.PRIO_PROCESS, thread.id, 19)
    underway.stall_after(underway.pids("node"))
    assert len(underway.run.events("node_started")) > 1
