"""One file hangs on a disk that is otherwise sound, and other causes that are hard to see."""

import shutil
import time

import pytest

import graphs
from faults import Underway, status
from harness import Lab, grid, wait_until
from sites import Site
from test_standstills import drop_calls_to, with_dead_mount

needs_a_firewall = pytest.mark.skipif(not shutil.which("nft"), reason="a firewall needs nftables")

SHIM = r"""
#define _GNU_SOURCE
#include <linux/fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_spared;

__attribute__((constructor)) static void start(int count, char **arguments) {
    is_spared = getenv("HANG_ONLY") && (count < 2 || strcmp(arguments[1], getenv("HANG_ONLY")));
}

static void hang(int file) {
    char link[64], path[4096] = {0};
    if (is_spared || access(getenv("HANG_WHILE"), F_OK)) return;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("HANG_ON"))) return;
    while (!access(getenv("HANG_WHILE"), F_OK))
        if (!getenv("HANG_SPINS")) usleep(200000);
    while (getenv("HANG_FOR_GOOD") && strstr(path, getenv("HANG_FOR_GOOD"))) pause();
}

int open64(const char *path, int flags, int mode) {
    int file = syscall(SYS_openat, AT_FDCWD, path, flags, mode);
    if (file >= 0 && (flags & O_ACCMODE) == O_RDONLY) hang(file);
    return file;
}

ssize_t read(int file, void *into, size_t bytes) {
    hang(file);
    return syscall(SYS_read, file, into, bytes);
}

ssize_t pread64(int file, void *into, size_t bytes, off64_t offset) {
    hang(file);
    return syscall(SYS_pread64, file, into, bytes, offset);
}
"""
# Spill files have no name.
SPILL = "(deleted)"


def hang_reads(lab: Lab, word: str, **more: str):
    """Returns a path. While that exists, opening or reading a file with `word` in it hangs."""
    if not shutil.which("cc"):
        pytest.skip("the shim needs a C compiler")
    (lab.folder / "hang.c").write_text(SHIM)
    lab.run("cc", "-shared", "-fPIC", "-o", "hang.so", "hang.c")
    switch, shim = lab.folder / "hangs", lab.folder / "hang.so"
    lab.environment |= {"LD_PRELOAD": str(shim), "HANG_ON": word, "HANG_WHILE": str(switch)} | more
    return switch


def spilling(lab: Lab) -> Underway:
    tables = grid(2, 1, {"stash": "spill"}, replace_after_seconds=600)
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    return underway


def standstills(run) -> list[dict]:
    return [stall for stall in run.events("stalled") if "no work moves" in stall["reason"]]


def test_reads_of_a_spill_file_that_hang_are_told(lab):
    switch = hang_reads(lab, SPILL)
    underway = spilling(lab)
    before = len(underway.run.events())
    switch.touch()
    stall = underway.wait_for("the stall", lambda: standstills(underway.run))[-1]
    assert stall["time"] - underway.run.events("epoch_saved")[-1]["time"] < 10
    switch.unlink()
    underway.await_recovery(before)
    underway.conclude()


def test_predict_tells_of_a_result_that_hangs(lab):
    switch = hang_reads(lab, "/predictions-")
    run = lab.train(lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    switch.touch()
    predict = lab.start("predict", run, "out.npy")
    wait_until("the stall", lambda: "no work moves in this" in predict.log.read_text(), 90)
    switch.unlink()
    predict.finish()


def test_training_goes_on_when_the_result_of_a_check_hangs(lab):
    switch = hang_reads(lab, "/predictions-")
    switch.touch()
    tables = grid(2, 1, replace_after_seconds=5) | {"training": {"recompute_every": 2}}
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    wait_until("the check to be put off", lambda: underway.run.events("not_recomputed"), 120)
    assert standstills(underway.run)
    switch.unlink()
    underway.save_more()
    underway.wait_for("a check", lambda: underway.run.events("recomputed"))
    underway.interrupt()
    underway.job.update(training={"recompute_every": 0})
    underway.conclude()


def test_a_thread_that_spins_is_told(lab):
    switch = hang_reads(lab, SPILL, HANG_SPINS="1")
    underway = spilling(lab)
    switch.touch()
    wait_until("the stall", lambda: standstills(underway.run), 12)


def test_a_long_step_of_the_optimizer_is_no_spin(lab):
    lab.environment["STRATUM_ISA"] = "portable"
    job = lab.job(
        lab.dataset(graphs.messy()),
        model={"num_layers": 3, "hidden_channels": 1024},
        optimizer={"kind": "muon", "ns_steps": 50},
        training={"epochs": 1},
        **grid(2, 1),
    )
    lab.start("train", job)
    wait_until("the nodes", lambda: len(job.run.events("node_started")) == 2)
    time.sleep(15)
    assert not standstills(job.run)


def test_agents_that_hang_as_they_are_launched_are_told_in_ten_seconds(lab):
    switch = hang_reads(lab, "/credentials/", HANG_ONLY="agent")
    switch.touch()
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    lab.start("train", job)
    wait_until("the stall", lambda: job.run.events("stalled"), 12)


def test_status_tells_of_a_resume_that_hangs_on_its_dataset(lab):
    dataset = lab.dataset(graphs.messy())
    job = lab.job(dataset, **grid(2, 1))
    lab.train(job)
    job.update(training={"epochs": 12})
    train = lab.spawn(*with_dead_mount(dataset), lab.binary, "train", job)
    train.wait_for("the stall", lambda: "stalled" in train.log.read_text())
    time.sleep(1)
    assert status(lab, job.run)["state"] == "stalled"


def test_a_new_run_that_hangs_on_its_dataset_is_told_by_status_and_goes_on(lab):
    dataset = lab.dataset(graphs.messy())
    job = lab.job(dataset, **grid(2, 1))
    reference = lab.reference(job)
    switch = hang_reads(lab, str(dataset), HANG_ONLY="train")
    switch.touch()
    train = lab.start("train", job)
    train.wait_for("the stall", lambda: job.run.events("stalled"))
    assert status(lab, job.run)["state"] == "stalled"
    switch.unlink()
    train.finish()
    assert job.run.events("resumed") and job.run.history() == reference.history()


def test_a_command_that_spins_is_told(lab):
    dataset = lab.dataset(graphs.messy())
    job = lab.job(dataset, **grid(2, 1))
    hang_reads(lab, str(dataset), HANG_ONLY="train", HANG_SPINS="1").touch()
    lab.start("train", job).wait_for("the stall", lambda: job.run.events("stalled"))


@needs_a_firewall
def test_a_machine_that_cannot_be_called_is_named_while_its_peers_are_lost(isolated):
    site = Site(isolated, replace_after_seconds=600)
    nodes = [it for it in site.run.events("node_started") if it["machine"] == "c"]
    for name in "ab":
        site.agents[name].kill()
    for node in nodes:
        drop_calls_to(isolated, node["address"])
    time.sleep(10)
    assert nodes[0]["node"] in site.run.events("stalled")[-1]["unreachable"]


@needs_a_firewall
def test_a_firewall_on_one_of_two_machines_is_not_blamed_on_the_other(isolated):
    job = isolated.job(isolated.dataset(graphs.messy()), **grid(2, 1, replace_after_seconds=600))
    underway = Underway(isolated, job)
    underway.save_more()
    node = min(job.run.events("node_started"), key=lambda it: it["node"])
    drop_calls_to(isolated, node["address"])
    stall = wait_until("the stall", lambda: job.run.events("stalled"), 30)[-1]
    assert stall["machines"] == [node["machine"]]


def test_an_export_passes_a_copy_that_hangs_by(lab):
    run = lab.train(lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    lab.stratum("export", run, expected := lab.fresh("weights"))
    (switch := hang_reads(lab, "m0/epochs/000006/stage")).touch()
    assert lab.start("export", run, found := lab.fresh("weights")).wait(30) == 0
    assert found.read_bytes() == expected.read_bytes()

    shutil.rmtree(run.folder / "machines" / "m1" / "epochs" / "000006")
    export = lab.start("export", run, found := lab.fresh("weights"))
    export.wait_for("the warning", lambda: "the disk of m0, which hangs" in export.log.read_text())
    switch.unlink()
    export.finish()
    assert found.read_bytes() == expected.read_bytes()


def test_an_export_goes_back_to_a_slow_copy_if_the_next_hangs_for_good(lab):
    run = lab.train(lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    lab.stratum("export", run, expected := lab.fresh("weights"))
    (switch := hang_reads(lab, "epochs/000006/stage", HANG_FOR_GOOD="/m1/")).touch()
    export = lab.start("export", run, found := lab.fresh("weights"))
    export.wait_for("the warning", lambda: "which hangs" in export.log.read_text())
    switch.unlink()
    assert export.wait(30) == 0
    assert found.read_bytes() == expected.read_bytes()
