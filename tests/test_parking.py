"""Stashes that wait in the stage before: the same bits, whatever befalls either node."""

import json
import shutil
import signal

import pytest

import graphs
from faults import Underway, named
from harness import RATES, Job, Lab, grid
from test_plans import plan_of, train_watched

# The file SWITCH names a fault for reads of another process's memory, and three processes.
# 0 refuses every read. The others strike once, as the first reads the second: -1 flips a bit,
# and any other number is a signal for the third.
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t process_vm_readv(pid_t owner, const struct iovec *ours, unsigned long n,
                         const struct iovec *theirs, unsigned long m, unsigned long flags) {
    int fault = 0, reader = 0, source = 0, victim = 0;
    FILE *file = fopen(getenv("SWITCH"), "r");
    int is_set = file && fscanf(file, "%d %d %d %d", &fault, &reader, &source, &victim) == 4;
    if (file) fclose(file);
    if (is_set && fault == 0) return errno = EPERM, -1;
    int strikes = is_set && reader == getpid() && source == owner && !unlink(getenv("SWITCH"));
    if (strikes && fault > 0) kill(victim, fault);
    ssize_t read = syscall(SYS_process_vm_readv, owner, ours, n, theirs, m, flags);
    if (strikes && fault < 0) *(char *)ours->iov_base ^= 1;
    return read;
}
"""
REFUSAL, FLIP = 0, -1

# Nodes of one partition. Hand-offs this small go through sockets, so only parking reads memory.
HOST, GUEST = 1, 2
WAYS = {"there": (HOST, GUEST), "back": (GUEST, HOST)}

needs_cc = pytest.mark.skipif(not shutil.which("cc"), reason="the shim needs a C compiler")


def parking_job(lab: Lab, **model: object) -> Job:
    tables = grid(2, 3, {"stash": "park", "delta_coding": True, "hub_degree": 40}, **RATES)
    model = {"kind": "gcnii", "num_layers": 7, "hidden_channels": 24} | model
    return lab.job(lab.dataset(graphs.messy()), model=model, **tables)


def with_shim(lab: Lab) -> None:
    (lab.folder / "reads.c").write_text(SHIM)
    lab.run("cc", "-shared", "-fPIC", "-o", "reads.so", "reads.c")
    lab.environment |= {
        "LD_PRELOAD": str(lab.folder / "reads.so"),
        "SWITCH": str(lab.folder / "switch"),
    }


def strike(underway: Underway, fault: int, way: str, victim: int) -> list[dict]:
    """Lets a fault strike while a stash is copied, and returns the stalls that follow."""
    pids = [underway.pids(node=node)[0] for node in (*WAYS[way], victim)]
    before, switch = len(underway.run.events()), underway.lab.folder / "switch"
    switch.with_suffix(".new").write_text(" ".join(map(str, [fault, *pids])))
    switch.with_suffix(".new").rename(switch)
    return underway.await_recovery(before)


@pytest.mark.parametrize("precision", ["float32", "int8"])
@pytest.mark.parametrize("kind", ["gcn", "sage", "gcnii"])
def test_parked_stashes_change_no_bit_and_pass_no_cap(lab, kind, precision):
    job = parking_job(lab, kind=kind, hidden_channels=64, dropout=0.3)
    job.update(training={"precision": precision, "batches_per_epoch": 2}, cluster={"memory": "1GB"})
    plan = plan_of(lab, job)
    assert [set(it["stash"]) for it in plan["by_stage"]] == [{"keep"}, {"park"}, {"park"}]
    job.update(cluster={"memory": plan["peak_node_bytes"]})
    assert train_watched(lab, job, kill_a_node=False)["spilled_bytes"] == 0
    assert job.run.history() == lab.reference(job).history()
    sent = [epoch["bytes_between_nodes"] for epoch in job.run.events("epoch_saved")]
    assert max(sent) <= plan["bytes_between_nodes"]
    lab.stratum("predict", job.run, lab.fresh("logits", ".npy"))


def test_stages_that_cannot_keep_all_park_unasked(lab):
    folder = lab.fresh("generated")
    lab.stratum("generate", folder, "--vertices=30000", "--edges=200000", "--features=16")
    model = {"kind": "gcnii", "num_layers": 12, "hidden_channels": 256}
    tables = grid(2, 3, {"threads": 1}, core_gflops=100, disk_rate="50MB/s", memory="1GB")
    job = lab.job(folder, model=model, training={"epochs": 2}, **tables)
    job.update(plan={"stash": "keep", "hub_degree": 10**9})
    job.update(cluster={"memory": plan_of(lab, job)["peak_node_bytes"] - 5_000_000})
    job.update(plan={"stash": None})
    assert train_watched(lab, job, kill_a_node=False)["spilled_bytes"] == 0
    stages = json.loads((job.run.folder / "plan.json").read_text())["by_stage"]
    assert [set(it["stash"]) for it in stages[1:]] == [{"keep", "park"}] * 2
    assert job.run.history() == lab.reference(job).history()


def test_parking_is_refused_with_staleness(lab):
    job = parking_job(lab).update(training={"staleness": 1})
    assert "only with staleness 0" in lab.stratum("train", job, code=2).stderr


@needs_cc
def test_a_host_that_forbids_reading_other_processes_parks_through_sockets(lab):
    with_shim(lab)
    (lab.folder / "switch").write_text(f"{REFUSAL} 0 0 0")
    job = parking_job(lab, hidden_channels=300)
    assert lab.train(job).history() == lab.reference(job).history()
    assert not job.run.events("stalled")


@needs_cc
@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_either_node_may_be_lost_while_a_stash_is_copied(lab, way, fault):
    with_shim(lab)
    underway = Underway(lab, parking_job(lab))
    underway.save_more()
    for victim in (HOST, GUEST):
        assert named(strike(underway, fault, way, victim)) == {victim}
    underway.conclude()


@needs_cc
@pytest.mark.parametrize("way", WAYS)
def test_a_bit_that_flips_in_a_parked_stash_is_found_by_its_owner(lab, way):
    with_shim(lab)
    underway = Underway(lab, parking_job(lab))
    underway.save_more()
    stalls = strike(underway, FLIP, way, GUEST)
    assert any("changed in memory" in stall["reason"] for stall in stalls)
    underway.conclude()
