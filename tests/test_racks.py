"""Racks: what crosses between them is counted, and relays send less of it with the same bits."""

import json
import signal

import pytest

import graphs
from faults import Underway, named
from harness import RATES, grid, kill_with_descendants
from test_same_bits import assert_same_bits


def plan_of(job) -> dict:
    return json.loads((job.run.folder / "plan.json").read_text())


def counted_by_machine(run, rack_of) -> int:
    nodes = json.loads((run.folder / "nodes.json").read_text())
    return sum(
        count
        for node in nodes
        for to, count in node["bytes_sent"].items()
        if rack_of(to) != rack_of(node["machine"])
    )


@pytest.mark.parametrize(
    ("precision", "pins"),
    [("float32", {}), ("int16", {"hub_degree": 100}), ("int8", {"delta_coding": True})],
)
def test_relays_are_chosen_for_narrow_uplinks_and_send_less(lab, precision, pins):
    dataset, crossed = lab.fresh("dataset"), []
    lab.stratum("generate", dataset, "--vertices=20000", "--edges=300000", "--mixing=1")
    racks = {"machines": 8, "racks": 2, "link_rate": "1Gbit/s", "uplink_rate": "500Mbit/s"}
    for pin in [{}, {"relays": False}]:
        job = lab.job(
            dataset,
            model={"kind": "gcnii", "num_layers": 3, "hidden_channels": 64},
            training={"precision": precision, "epochs": 2},
            **grid(8, 1, pins | pin, **racks, **RATES),
        )
        assert_same_bits(lab, job)
        plan, last = plan_of(job), job.run.events("epoch_saved")[-1]
        assert plan["relays"] == (not pin)
        assert last["peak_node_bytes"] <= plan["peak_node_bytes"]
        for key in ("bytes_between_racks", "bytes_between_nodes"):
            assert plan[key] / 4 < last[key] <= plan[key]
        crossed.append(last["bytes_between_racks"])
        assert crossed[-1] == counted_by_machine(job.run, lambda name: int(name[1:]) // 4)
    assert crossed[0] < 0.6 * crossed[1]


def test_a_killed_relay_and_a_frozen_one_change_no_bit(lab):
    dataset, pins = lab.fresh("dataset"), {"relays": True}
    lab.stratum("generate", dataset, "--vertices=6000", "--edges=60000", "--mixing=1")
    tables = grid(5, 2, pins, machines=5, racks=2, uplink_rate="20Mbit/s", **RATES)
    job = lab.job(dataset, **tables)
    underway = Underway(lab, job)
    underway.save_more()
    assert plan_of(job)["relays"] and plan_of(job)["listed_vertices"] > 0
    assert named(underway.stall_after(underway.pids(node=2))) == {2}
    assert underway.stall_after(underway.pids(node=7), signal.SIGSTOP)
    underway.conclude()


def test_agents_name_their_racks_and_a_spare_counts_in_its_own(lab):
    tables = grid(3, 1, machines=3, launcher="manual", listen="127.0.0.1:0")
    tables["cluster"] |= {"replace_after_seconds": 1, "uplink_rate": "1GB/s"}
    job = lab.job(lab.dataset(graphs.messy()), **tables).update(training={"epochs": 10**6})
    train = lab.start("train", job)

    def join(name: str, *options: str, **env: str):
        place = ["--join", train.join_address(), "--dir", lab.fresh(name), "--name", name]
        credentials = job.run.folder / "credentials"
        return lab.start("agent", *place, "--credentials", credentials, *options, env=env)

    join("a", "--rack", "left")
    slurm = {"SLURM_TOPOLOGY_ADDR_PATTERN": "switch.switch.node"}
    join("b", **slurm, SLURM_TOPOLOGY_ADDR="top.left.b.example")
    leaving = join("c", "--rack", "right")
    first = train.wait_for("an epoch", lambda: job.run.events("epoch_saved"))[0]
    assert 0.5 < first["bytes_between_racks"] / first["bytes_between_nodes"] < 0.8
    join("d", "--rack", "left")
    kill_with_descendants(leaving.pid)

    def with_spare() -> list[dict]:
        return [it for it in job.run.events("epoch_saved") if "d" in it["machines"]]

    train.wait_for("the spare's epochs", lambda: len(with_spare()) > 3)
    assert with_spare()[-1]["bytes_between_racks"] == 0


def test_the_bound_holds_with_a_spare_from_another_rack(lab):
    tables = grid(3, 1, machines=3, launcher="manual", listen="127.0.0.1:0")
    tables["cluster"] |= {"replace_after_seconds": 1, "uplink_rate": "1GB/s"}
    job = lab.job(lab.dataset(graphs.messy()), **tables).update(training={"epochs": 10**6})
    train = lab.start("train", job)

    def join(name: str, rack: str):
        place = ["--join", train.join_address(), "--dir", lab.fresh(name), "--name", name]
        credentials = job.run.folder / "credentials"
        return lab.start("agent", *place, "--credentials", credentials, "--rack", rack)

    *_, leaving = (join(name, "left") for name in "abc")
    train.wait_for("an epoch", lambda: job.run.events("epoch_saved"))
    most = plan_of(job)["bytes_between_racks"]
    join("d", "right")
    kill_with_descendants(leaving.pid)

    def crossed() -> list[int]:
        return [it["bytes_between_racks"] for it in job.run.events("epoch_saved")]

    train.wait_for("the spare's epochs", lambda: any(crossed()))
    assert max(crossed()) <= most


def test_bad_racks_are_refused(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, machines=2, racks=3))
    assert "cluster.racks" in lab.stratum("plan", job, code=2).stderr
    assert "no spaces" in lab.stratum("agent", "--rack", "row 1", code=2).stderr


@pytest.mark.parametrize("precision", ["float32", "int16"])
def test_the_bound_holds_if_each_stage_has_a_rack(lab, precision):
    racks = {"machines": 8, "racks": 2, "uplink_rate": "50Mbit/s"}
    dataset = lab.fresh("dataset")
    lab.stratum("generate", dataset, "--vertices=20", "--edges=100", "--classes=2")
    job = lab.job(
        dataset,
        model={"kind": "gcn", "num_layers": 6, "hidden_channels": 1},
        training={"epochs": 2, "eval_every": 0, "precision": precision},
        optimizer={"clip_grad_norm": 0.5},
        **grid(4, 2, {"stash": "recompute"}, **racks, **RATES),
    )
    crossed = lab.train(job).events("epoch_saved")[-1]["bytes_between_racks"]
    assert 0 < crossed <= plan_of(job)["bytes_between_racks"]


@pytest.mark.parametrize(("clips", "precision"), [(False, "float32"), (True, "int8")])
def test_the_bound_between_nodes_holds_for_hand_offs_alone(lab, clips, precision):
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=4096", "--edges=20000")
    job = lab.job(
        dataset,
        model={"kind": "gcnii", "num_layers": 4, "hidden_channels": 64},
        training={"epochs": 2, "precision": precision, "staleness": 1},
        optimizer={"clip_grad_norm": 0.5} if clips else {},
        **grid(1, 3, machines=1, copies=1),
    )
    sent = max(it["bytes_between_nodes"] for it in lab.train(job).events("epoch_saved"))
    assert sent <= plan_of(job)["bytes_between_nodes"]
