"""Faults on emulated machines: each is reported, recovered from, and changes no bit."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import time
import tomllib
from pathlib import Path

import pytest

import graphs
from faults import Underway, named, status
from harness import RATES, Lab, grid, wait_until


@pytest.fixture
def job(lab: Lab):
    return lab.job(lab.dataset(graphs.messy()), **grid(3, 2, machines=3))


@pytest.fixture
def underway(lab: Lab, job):
    underway = Underway(lab, job)
    underway.save_more()
    return underway


def nodes_on(underway: Underway, machine: str) -> set[int]:
    started = underway.run.events("node_started")
    return {event["node"] for event in started if event["machine"] == machine}


def copies(run, epoch: int) -> list[Path]:
    return sorted(run.folder.glob(f"machines/*/epochs/{epoch:06}/stage-0.safetensors"))


def member_answers(underway: Underway, machine: str) -> bool:
    """Whether the machine's etcd member serves a linearizable read."""
    address = underway.run.address_of("etcd", machine)
    credentials = underway.run.folder / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    connection = http.client.HTTPSConnection(address, timeout=2, context=context)
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request("POST", "/v3/kv/range", '{"key": "AA=="}')
        return connection.getresponse().status == 200
    return False


def flip_a_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def test_a_killed_node_is_named_and_only_it_starts_again(underway):
    others = set(underway.pids()) - set(underway.pids(node=4))
    assert named(underway.stall_after(underway.pids(node=4))) == {4}
    assert others < set(underway.pids())
    underway.conclude()


def test_a_new_node_is_sent_the_edges_that_it_sums_for_others(lab):
    tables = grid(5, 1, {"random_tiles": 1}, machines=5, link_rate="100Mbit/s", **RATES)
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    assert json.loads((underway.run.folder / "plan.json").read_text())["listed_vertices"] > 0
    assert named(underway.stall_after(underway.pids(node=3))) == {3}
    underway.conclude()


def test_faults_among_the_nodes_that_sort_the_scores_change_no_area(lab, job):
    job.update(training={"eval_every": 1, "metrics": ["roc_auc", "average_precision"]})
    underway = Underway(lab, job)
    underway.save_more()
    assert underway.stall_after(underway.pids(node=3))
    assert underway.stall_after(underway.pids(node=5), signal.SIGSTOP)
    underway.conclude()
    assert len(underway.run.events("epoch_saved")[-1]["val_scores"]) == 3


@pytest.mark.parametrize("precision", ["int8", "int16"])
def test_a_killed_node_and_a_frozen_one_change_no_bit_of_rounded_rows(lab, job, precision):
    job.update(model={"hidden_channels": 48}, training={"precision": precision})
    underway = Underway(lab, job)
    underway.save_more()
    assert underway.stall_after(underway.pids(node=4))
    assert underway.stall_after(underway.pids(node=1), signal.SIGSTOP)
    underway.conclude()


def test_a_traced_models_running_statistics_survive_a_killed_machine(lab, job):
    from torch_geometric.nn import GAT

    import stratum

    module = GAT(graphs.FEATURES, 8, 3, graphs.CLASSES, heads=2, dropout=0.2, norm="batch_norm")
    dataset = job.path.parent / job.tables["dataset"]
    traced = stratum.Job(dataset, "unused", module).save(lab.folder / "traced.toml")
    model = dict.fromkeys(job.tables["model"]) | tomllib.loads(traced.read_text())["model"]
    underway = Underway(lab, job.update(model=model, training={"staleness": 1}))
    underway.save_more()
    assert underway.stall_after(underway.pids(machine="m1"))
    underway.conclude()


@pytest.mark.parametrize("role", ["coordinator", "etcd", "agent"])
def test_killing_every_process_of_a_kind_costs_only_time(underway, role):
    assert underway.stall_after(underway.pids(role))
    underway.conclude()


@pytest.mark.parametrize("fields", [{"node": 1}, {"role": "coordinator"}, {"machine": "m0"}])
def test_what_is_frozen_is_reported_and_replaced(underway, fields):
    frozen = underway.pids(**fields)
    stalls = underway.stall_after(frozen, signal.SIGSTOP)
    underway.send(frozen, signal.SIGCONT)
    expected = {"node": {1}, "role": set(), "machine": nodes_on(underway, "m0")}
    assert stalls and named(stalls) == expected[next(iter(fields))]
    underway.conclude()


@pytest.mark.parametrize("fields", [{"node": 1}, {"machine": "m0"}, {"role": "etcd"}])
def test_what_thaws_in_time_goes_on_from_where_it_was(underway, fields):
    before, frozen, nodes = (
        len(underway.run.events()),
        underway.pids(**fields),
        underway.pids("node"),
    )
    underway.send(frozen, signal.SIGSTOP)
    underway.wait_for("the stall", lambda: underway.run.events("stalled"))
    underway.send(frozen, signal.SIGCONT)
    underway.await_recovery(before)
    underway.save_more(6)
    assert underway.pids("node") == nodes
    # An epoch's seconds are counted afresh when its nodes start again.
    assert max(event["seconds"] for event in underway.run.events("epoch_saved")) > 3
    underway.conclude()


def test_an_etcd_member_rejoins_without_a_stall(underway):
    for machine in ["m0", "m1", "m2"]:
        killed = underway.pids("etcd", machine=machine)
        underway.send(killed, signal.SIGKILL)
        underway.wait_for("a new member", lambda: killed[0] not in underway.pids())  # noqa: B023
        underway.wait_for("it to catch up", lambda: member_answers(underway, machine))  # noqa: B023
        underway.save_more(20)
    assert not underway.run.events("stalled")
    underway.conclude()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_machine_that_comes_back_with_another_disk_catches_up(lab, underway, disk):
    folder, spare_disk = underway.run.folder / "machines" / "m1", lab.fresh("disk")
    if disk == "old":
        underway.freeze(underway.pids(machine="m1"))
        shutil.copytree(folder, spare_disk)
        underway.send(underway.pids(machine="m1"), signal.SIGCONT)
        underway.save_more(20)
    before, processes = len(underway.run.events()), underway.pids(machine="m1")
    underway.freeze(processes)
    shutil.rmtree(folder)
    if disk == "old":
        spare_disk.rename(folder)
    underway.send(processes, signal.SIGKILL)
    assert named(underway.await_recovery(before)) >= nodes_on(underway, "m1")
    underway.conclude()


def test_killing_train_takes_every_process_with_it(lab, underway):
    underway.train.kill()
    underway.train.finish(code=-signal.SIGKILL)  # Its last thread may outlive its children.
    wait_until("the processes to go", lambda: not lab.processes())
    assert status(lab, underway.run)["state"] == "stopped"
    underway.conclude()


def test_a_spare_takes_the_place_of_a_machine_that_cannot_come_back(lab, job):
    underway = Underway(lab, job.update(cluster={"spares": 1, "replace_after_seconds": 2}))
    underway.save_more()
    before, folder = len(underway.run.events()), underway.run.folder / "machines" / "m2"
    underway.freeze(underway.pids(machine="m2"))
    shutil.rmtree(folder)
    folder.symlink_to("/dev/null")
    underway.send(underway.pids(machine="m2"), signal.SIGKILL)
    underway.await_recovery(before)
    assert nodes_on(underway, "m3") == nodes_on(underway, "m2")
    underway.interrupt()
    folder.unlink()
    underway.conclude()


def test_a_disk_that_hangs_is_reported_and_a_spare_takes_over(lab, job):
    underway = Underway(lab, job.update(cluster={"spares": 1, "replace_after_seconds": 2}))
    underway.save_more()
    before, pipe = len(underway.run.events()), lab.fresh("pipe")
    os.mkfifo(pipe)  # Writing to a pipe that nobody reads never ends, and never fails.
    pulse = pipe.replace(underway.run.folder / "machines" / "m1" / "pulse")
    stall = underway.await_recovery(before)[0]
    assert (stall["cause"], stall["machines"]) == ("disk", ["m1"])
    assert nodes_on(underway, "m3") == nodes_on(underway, "m1")
    assert "m1" not in underway.run.events("epoch_saved")[-1]["machines"]
    pulse.unlink()
    underway.conclude()


@pytest.mark.skipif(not shutil.which("nft"), reason="needs nftables")
def test_a_firewall_on_a_node_is_reported_while_the_mesh_is_joined(isolated, underway):
    [address] = [e["address"] for e in underway.run.events("node_started") if e["node"] == 5]
    rule = f"tcp dport {address.split(':')[1]} tcp flags syn drop"
    chain = f"chain inward {{ type filter hook input priority 0; {rule}; }}"
    isolated.run("nft", f"table inet wall {{ {chain}; }}")
    underway.send(underway.pids(node=0), signal.SIGKILL)

    def link_stalls() -> list[dict]:
        return [stall for stall in underway.run.events("stalled") if 5 in stall["unreachable"]]

    stall = underway.wait_for("the stall", link_stalls)[0]
    assert f"{address} cannot be reached" in stall["reason"]
    time.sleep(2)  # The nodes are started again meanwhile.
    assert status(isolated, underway.run)["state"] == "stalled"
    isolated.run("nft", "delete table inet wall")
    underway.save_more()
    underway.conclude()


def test_a_copy_that_rots_during_training_is_restored(underway):
    wait_until("surplus copies to go", lambda: len(copies(underway.run, 0)) == 2)
    rotten, good = copies(underway.run, 0)
    flip_a_bit(rotten)

    def restored() -> bool:
        try:
            return [path.read_bytes() for path in copies(underway.run, 0)] == [
                good.read_bytes()
            ] * 2
        except FileNotFoundError:
            return False

    underway.wait_for("the repair", restored)
    [told] = underway.wait_for("word of it", lambda: underway.run.events("copy_repaired"))
    assert (told["epoch"], told["machine"]) == (0, rotten.parents[2].name)
    assert not underway.run.events("stalled")
    underway.conclude()


def test_export_and_verify_keep_up_with_a_run_that_removes_epochs_at_once(lab, job):
    underway = Underway(lab, job.update(training={"keep_epochs": 1}))
    underway.save_more(100)
    for _ in range(5):
        lab.stratum("export", underway.run, lab.fresh("weights"))
        lab.stratum("verify", underway.run)


def test_verify_finds_a_bad_copy_and_train_restores_it(lab, job):
    run = lab.train(job)
    flip_a_bit(copies(run, 6)[0])
    assert "epoch 6 is corrupt on m" in lab.stratum("verify", run, code=1).stderr
    lab.stratum("export", run, lab.fresh("weights"))
    lab.stratum("verify", lab.train(job))


def test_losing_every_copy_of_the_latest_epoch_stops_the_run_until_the_user_decides(lab, job):
    run = lab.train(job)
    for copy in run.folder.glob("machines/**/epochs/000006/stage-0.safetensors"):
        flip_a_bit(copy)
    job.update(training={"epochs": 10})
    assert "every copy of saved epoch 6" in lab.stratum("train", job, code=1).stderr
    assert "epoch 6" in lab.stratum("export", run, lab.fresh("weights"), code=1).stderr
    assert run.latest_epoch() == 6

    lab.stratum("train", job, "--redo-lost-epochs")
    assert run.events("resumed")[-1]["epoch"] == 5
    assert run.history() == lab.reference(job).history()


def test_with_no_log_the_latest_recorded_epoch_is_exported(lab, job):
    run = lab.train(job)
    latest = lab.export(run)
    (run.folder / "events.jsonl").unlink()
    assert all((latest[name] == tensor).all() for name, tensor in lab.export(run).items())


def test_a_run_can_go_back_further_than_its_processes_remember(lab, job):
    run = lab.train(job.update(training={"epochs": 300, "eval_every": 0}))
    for kept in list(run.folder.glob("machines/**/epochs/*")):
        if int(kept.name) > 1:
            shutil.rmtree(kept)
    assert "no longer kept" in lab.stratum("export", run, "x", "--epoch", 2, code=2).stderr
    lab.stratum("train", job.update(training={"epochs": 305}), "--redo-lost-epochs")
    assert run.history()[-1] == lab.reference(job).history()[-1]


def test_with_no_checkpoint_left_a_run_can_go_back_to_its_initial_weights(lab, job):
    run = lab.train(job)
    for epochs in list(run.folder.glob("machines/**/epochs")):
        shutil.rmtree(epochs)
    lab.stratum("train", job.update(training={"epochs": 10}), "--redo-lost-epochs")
    assert run.events("resumed")[-1]["epoch"] == 0
    assert run.history() == lab.reference(job).history()


def test_losing_every_machine_is_not_taken_for_a_new_run(lab, job):
    run = lab.train(job)
    shutil.rmtree(run.folder / "machines")
    job.update(training={"epochs": 10})
    assert "saved epoch 6" in lab.stratum("train", job, code=1).stderr
