"""The audit's clients, and proof that the checks of their calls and of the disks can fail."""

import json
import random
from pathlib import Path
from types import SimpleNamespace

import pytest

from audit.checker import breaches
from audit.faults import splits
from audit.record import Record
from test_audit import FREEZE, RESUME, STALL, breaches_of, committed, resumed, saved

SETUP = {"time": 0, "note": "setup", "machines": 2}


def call(time: float, command: str = "export", **changes) -> dict:
    fields = {"command": command, "at": "m0", "join": None, "asked": None, "code": 0, "stderr": ""}
    return fields | {"called": time, "returned": time + 0.1, "lost_power": False} | changes


def export(time: float, epoch: int, **changes) -> dict:
    return call(time, epoch=epoch, sha256=f"hash {epoch}") | changes


def status(time: float, epoch: int | None, state: str = "stalled", **reply) -> dict:
    return call(time, "status", epoch=epoch, reply={"state": state} | reply)


def doubting(time: float, state: str = "stalled", **reply) -> dict:
    return call(time, "status", code=1, reply={"state": state, "epoch": 1, "doubt": "m1"} | reply)


def broken_by(folder: Path, calls: list[dict], notes: list[dict] = FREEZE) -> set[str]:
    (folder / "calls.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in calls))
    notes = [{"time": -25, "note": "train", "running": True}, *notes]
    notes = sorted([SETUP, *notes, *committed(2, 21.2, "m0", "m1")], key=lambda it: it["time"])
    return set(breaches_of(folder, [STALL, RESUME, saved(2, 22)], notes))


#: What clients may be told while machine m1 is frozen and after, and the promise that it breaks.
ANSWERS = {
    "as promised": ([export(5, 1), status(15, 1), export(23, 2)], None),
    "a refusal": ([call(5, code=1, stderr="error: m1 cannot be reached")], None),
    "a healthy machine called silent": (
        [call(5, code=1, stderr="error: m1 and m2 cannot be reached")],
        "only struck machines are silent",
    ),
    "a healthy agent that does not answer": (
        [call(5, code=1, join="m2", stderr="error: nobody with this run's credentials answers")],
        "only struck machines are silent",
    ),
    "a freeze called a cut": (
        [status(5, 1, reason="the network is cut between m0 and m1")],
        "status tells the true reason",
    ),
    "an old epoch": ([export(23, 1)], "never older than an announced epoch"),
    "one epoch back": ([export(21.3, 2), export(21.6, 1)], "never older than an earlier answer"),
    "one back, in doubt": ([export(21.3, 2), doubting(21.6)], None),
    "one back, in doubt, with exit code 0": (
        [export(21.3, 2), status(21.6, 1, doubt="m1 is silent")],
        "never older than an earlier answer",
    ),
    "no epoch, in doubt, beside an old `train`": (
        [status(5, None, doubt="m1 is silent")],
        "never older than an announced epoch",
    ),
    "no epoch, and no doubt": ([status(5, None)], "never older than an announced epoch"),
    "no epoch, no fault": ([status(-2, None, "training", doubt="?")], "a healthy run answers"),
    "a false state, in doubt": ([doubting(5, "stopped")], "status tells the true state"),
    "a false reason, in doubt": (
        [doubting(5, reason="the network is cut between m0 and m1")],
        "status tells the true reason",
    ),
    "an unsaved epoch": ([export(5, 2)], "only saved epochs"),
    "other bits": ([export(5, 1, sha256="")], "clients get the reference's bits"),
    "a hang": ([call(5, code=-9, hung=True)], "no hang and no crash"),
    "a denial": ([call(5, code=2, stderr="epoch 1 is not saved")], "a saved epoch is not denied"),
    "silence called corrupt": (
        [call(5, "verify", code=1, stderr="error (corrupt): m1 is silent")],
        "only harmed data is called corrupt",
    ),
    "silence called a loss": (
        [status(5, 1, reason="run `stratum train --redo-lost-epochs`")],
        "only lost epochs are called lost",
    ),
    "a stale verdict": (
        [call(23, "verify", reply={"findings": [{"epoch": 0, "good": ["m0", "m1"]}]})],
        "verify vouches for the latest epoch",
    ),
    "a hidden stall": ([status(15, 1, "training")], "status tells the true state"),
}


@pytest.mark.parametrize(("calls", "promise"), ANSWERS.values(), ids=ANSWERS)
def test_the_checker_tells_answers_apart(tmp_path, calls, promise):
    assert broken_by(tmp_path, calls) == ({promise} if promise else set())


@pytest.mark.parametrize("code", [0, 1])
@pytest.mark.parametrize(
    ("is_typed", "changes", "is_sound"),
    [
        (True, {}, True),
        (False, {}, False),
        (True, {"doubt": None}, False),
        (True, {"state": "training"}, False),
        (True, {"best": {"epoch": 1}}, False),
    ],
)
def test_status_gives_no_epoch_only_of_a_stall_beside_a_train(
    tmp_path, code, is_typed, changes, is_sound
):
    reply = {"state": "stalled", "epoch": None, "doubt": "m1 is silent"} | changes
    blank = call(5, "status", code=code, reply=reply) | ({} if code else {"epoch": None})
    notes = [*FREEZE, {"time": 4, "note": "train", "running": is_typed}]
    found = broken_by(tmp_path, [blank], notes)
    assert found == (set() if is_sound else {"never older than an announced epoch"})


@pytest.mark.parametrize(
    ("machine", "bought_at", "is_excused"),
    [("m2", 4.8, True), ("m2", -1, False), ("m3", 4.8, False)],
)
def test_only_a_machine_that_was_just_bought_may_not_listen_yet(
    tmp_path, machine, bought_at, is_excused
):
    calls = [call(5, code=1, join="m2", stderr="error: nobody with this run's credentials answers")]
    notes = [*FREEZE, {"time": bought_at, "note": "bought", "machine": machine}]
    assert (not broken_by(tmp_path, calls, notes)) == is_excused


@pytest.mark.parametrize(("harmed_at", "is_excused"), [(4, True), (1, False), (6, False)])
def test_a_machine_may_be_silent_once_the_fault_has_reached_it(tmp_path, harmed_at, is_excused):
    calls = [call(5, code=1, stderr="error: m1 and m2 cannot be reached")]
    notes = [*FREEZE, {"time": harmed_at, "note": "harm", "what": "power", "machine": "m2"}]
    assert (not broken_by(tmp_path, calls, notes)) == is_excused


@pytest.mark.parametrize(("silent", "is_excused"), [("m2", True), ("m3", False)])
def test_only_the_machines_of_a_lost_rack_may_stay_silent(tmp_path, silent, is_excused):
    calls = [call(5, code=1, stderr=f"error: m1 and {silent} cannot be reached")]
    loss = [note | {"id": 0, "time": note["time"] - 60} for note in FREEZE]
    loss[0] |= {"kind": "lose_machines_of_a_rack", "machines": ["m2"], "nodes": [], "stall": "may"}
    assert (not broken_by(tmp_path, calls, [*loss, *FREEZE])) == is_excused


@pytest.mark.parametrize(("at", "is_true"), [(5, True), (15, False)])
def test_machines_that_were_lost_behind_a_cut_are_no_cut(tmp_path, at, is_true):
    harm = {"time": 4, "note": "harm", "what": "power", "machine": "m1"}
    notes = [FREEZE[0] | {"kind": "lose_most_machines_unseen"}, harm, *FREEZE[1:]]
    calls = [status(at, 1, reason="the network is cut between m0 and m1")]
    assert ("status tells the true reason" not in broken_by(tmp_path, calls, notes)) == is_true


@pytest.mark.parametrize(("finished_at", "is_silent"), [(22.1, False), (33, True)])
def test_a_run_that_has_finished_is_not_silent(tmp_path, finished_at, is_silent):
    history = [STALL, RESUME, saved(2, 22), {"time": finished_at, "event": "finished"}]
    found = breaches_of(
        tmp_path, history, [*FREEZE, {"time": 39, "note": "train", "running": False}]
    )
    assert ("no silent stall" in found) == is_silent


@pytest.mark.parametrize(("typed_at", "is_silent"), [(-5, False), (-40, True)])
def test_a_new_train_must_tell_something(tmp_path, typed_at, is_silent):
    notes = [{"time": typed_at, "note": "train", "running": True}, *FREEZE]
    assert ("no silent stall" in breaches_of(tmp_path, [STALL, RESUME], notes)) == is_silent


@pytest.mark.parametrize(
    ("launcher", "kind", "asked", "earlier", "is_excused"),
    [
        ("slurm", "kill_machine", "m1", 26.5, True),
        pytest.param("slurm", "kill_machine", "m1", 40, False, id="before this start of the job"),
        ("slurm", "kill_machine", "m2", 26.5, False),
        ("slurm", "kill_agent", "m1", 26.5, False),
        ("ray", "kill_machine", "m1", 26.5, False),
    ],
)
def test_slurm_starts_no_agent_again_on_a_machine_that_went_down(
    tmp_path, launcher, kind, asked, earlier, is_excused
):
    setup = SETUP | {"time": -1, "launcher": launcher}
    refusal = call(9, code=1, join=asked, stderr="nobody with this run's credentials answers")
    past = [note | {"time": note["time"] - earlier} for note in FREEZE]
    found = broken_by(tmp_path, [refusal], [setup, past[0] | {"kind": kind}, *past[1:]])
    assert ("a healthy run answers" not in found) == is_excused


@pytest.mark.parametrize(("stall", "is_excused"), [("may", True), ("never", False)])
def test_ordinary_slowness_excuses_no_refusal(tmp_path, stall, is_excused):
    notes = [FREEZE[0] | {"stall": stall}, *FREEZE[1:]]
    found = broken_by(tmp_path, [call(5, code=1, stderr="error: m1 cannot be reached")], notes)
    assert ("a healthy run answers" not in found) == is_excused


@pytest.mark.parametrize(
    ("fault", "code", "reply", "is_excused"),
    [
        ({"machines": ["m0", "m1"]}, 1, {}, True),
        ({"machines": ["desk"]}, 1, {}, True),
        ({"machines": ["m1"]}, 1, {}, False),
        ({"machines": ["m0", "m1"], "stall": "never"}, 1, {}, False),
        ({"machines": ["desk"]}, -9, {}, False),
        ({"machines": ["desk"]}, 1, {"state": None}, False),
        ({"machines": ["desk"]}, 1, {"doubt": None}, False),
        ({"machines": ["desk"]}, 1, {"epoch": 0}, False),
    ],
)
def test_status_may_fail_only_where_it_cannot_know(tmp_path, fault, code, reply, is_excused):
    reply = {"state": "stalled", "epoch": 1, "doubt": "who knows", "error": "who knows"} | reply
    asked = {"time": 9.1, "note": "status", "asked": 9, "code": code, "reply": reply}
    found = broken_by(tmp_path, [], [FREEZE[0] | fault, *FREEZE[1:], asked])
    assert ("commands answer rightly" not in found) == is_excused


@pytest.mark.parametrize(("kind", "is_true"), [("corrupt_files", True), ("empty_disk", False)])
def test_a_copy_that_is_only_missing_is_not_corrupt(tmp_path, kind, is_true):
    calls = [call(5, "verify", code=1, stderr="error (corrupt): epoch 1 has one good copy")]
    found = broken_by(tmp_path, calls, [FREEZE[0] | {"kind": kind}, *FREEZE[1:]])
    assert ("only harmed data is called corrupt" not in found) == is_true


@pytest.mark.parametrize(("typed_at", "is_true"), [(10, True), (35, False)])
def test_a_run_that_goes_on_without_train_is_not_stopped(tmp_path, typed_at, is_true):
    trains = [{"time": 3, "running": False}, {"time": typed_at, "running": True}]
    notes = FREEZE + [note | {"note": "train"} for note in trains]
    found = broken_by(tmp_path, [status(5, 1, "stopped")], notes)
    assert ("status tells the true state" not in found) == is_true


@pytest.mark.parametrize(
    ("at", "broken"),
    [
        (2.4, set()),
        (6, {"nothing committed without a node"}),
        (15, {"nothing committed without a node", "nothing committed in a stall"}),
    ],
)
def test_one_epoch_committed_into_a_freeze_is_found(tmp_path, at, broken):
    notes = [SETUP, *FREEZE, *committed(2, at, "m0", "m2")]
    assert set(breaches_of(tmp_path, [STALL, RESUME, saved(2, 22)], notes)) == broken


@pytest.mark.parametrize(("written", "is_late"), [(2.4, False), (3.5, True)])
def test_a_commit_is_timed_by_its_writing_and_from_when_the_fault_took_hold(
    tmp_path, written, is_late
):
    notes = [SETUP, *FREEZE, {"time": 2.1, "note": "struck", "id": 1}]
    notes += [note | {"written": written} for note in committed(2, 4.5, "m0", "m2")]
    found = breaches_of(tmp_path, [STALL, RESUME, saved(2, 22)], notes)
    assert ("nothing committed without a node" in found) == is_late


def copied_and_committed(copied: dict[int, float], at: float) -> list[dict]:
    """A freeze that took hold at 2.1, and epochs that were copied at these times."""
    notes = [SETUP, *FREEZE, {"time": 2.1, "note": "struck", "id": 1}]
    for epoch, time in copied.items():
        notes += [it | {"copied": [[epoch, time]]} for it in committed(epoch, at, "m0", "m2")]
    return notes


@pytest.mark.parametrize(
    ("copied", "announced_at", "is_sound"),
    [
        pytest.param({2: 2.0}, 22, True, id="under way"),
        pytest.param({2: 1.9, 3: 2.0}, 22, True, id="two in one transaction"),
        pytest.param({2: 2.2}, 22, False, id="copied after the fault"),
        pytest.param({2: 2.0, 3: 2.2}, 22, False, id="and one more"),
        pytest.param({2: 2.0}, 7.9, False, id="and announced"),
    ],
)
def test_a_commit_that_was_under_way_may_end_but_not_be_saved(
    tmp_path, copied, announced_at, is_sound
):
    history = sorted([STALL, RESUME, saved(2, announced_at)], key=lambda it: it["time"])
    found = breaches_of(tmp_path, history, copied_and_committed(copied, 7.5))
    assert ("nothing committed without a node" not in found) == is_sound


@pytest.mark.parametrize(
    ("host", "copied_at", "is_sound"),
    [
        pytest.param("m1", 2.0, True, id="left by the struck coordinator"),
        pytest.param("m0", 2.0, False, id="the coordinator was not struck"),
        pytest.param("m1", 2.2, False, id="the successor's own"),
    ],
)
def test_a_new_coordinator_may_hand_on_a_record_in_a_stall(tmp_path, host, copied_at, is_sound):
    start = {"event": "service_started", "role": "coordinator"}
    history = [start | {"time": 1, "machine": host}, STALL, start | {"time": 12, "machine": "m2"}]
    notes = copied_and_committed({2: copied_at}, 12.5)
    found = breaches_of(tmp_path, [*history, RESUME, saved(2, 22)], notes)
    assert ("nothing committed in a stall" not in found) == is_sound


@pytest.mark.parametrize(
    ("kind", "copied_at", "calls", "broken"),
    [
        ("slow_disks", 7, [], set()),
        ("slow_disks", 9, [], {"nothing committed in a stall"}),
        ("cut_link", 7, [], {"nothing committed in a stall"}),
        ("slow_disks", 7, [export(16, 2)], {"no epoch is given in a stall"}),
    ],
)
def test_a_commit_that_a_slow_etcd_holds_may_end_in_a_stall(
    tmp_path, kind, copied_at, calls, broken
):
    notes = [FREEZE[0] | {"kind": kind, "stall": "may"}, *FREEZE[1:]]
    notes += [it | {"copied": [[2, copied_at]]} for it in committed(2, 15, "m0", "m2")]
    assert {it for it in broken_by(tmp_path, calls, notes) if "in a stall" in it} == broken


@pytest.mark.parametrize(
    ("at", "epoch", "is_sound"), [(16, 1, True), (16, 2, False), (23, 2, True)]
)
@pytest.mark.parametrize(
    ("kind", "stall", "promise"),
    [
        ("slow_disks", "may", "nothing committed in a stall"),
        ("freeze_machine", "must", "nothing committed without a node"),
    ],
)
def test_a_late_commit_is_not_given_by_status(tmp_path, kind, stall, promise, at, epoch, is_sound):
    notes = [FREEZE[0] | {"kind": kind, "stall": stall}, *FREEZE[1:]]
    notes += [it | {"copied": [[2, 1]]} for it in committed(2, 15, "m0", "m2")]
    reply = {"state": "stalled", "epoch": epoch}
    notes += [{"time": at, "note": "status", "asked": at - 0.1, "code": 0, "reply": reply}]
    assert (promise not in broken_by(tmp_path, [], notes)) == is_sound


def test_a_record_that_was_handed_on_is_given_to_no_client(tmp_path):
    notes = [*FREEZE, *committed(2, 7.5, "m0", "m2")]
    assert "no epoch is given without a node" in broken_by(tmp_path, [export(9, 2)], notes)


@pytest.mark.parametrize(
    ("began_at", "between", "is_a_pause"),
    [(-5, [], True), (1.4, [], False), (-5, [{"time": 0, "event": "node_started"}], False)],
    ids=["a slow host", "a quick one", "a restart"],
)
def test_a_pause_is_measured_by_the_pace_just_before_it(tmp_path, began_at, between, is_a_pause):
    history = [saved(2, began_at, seconds=1), *between, saved(3, 1.9, seconds=1)]
    history += [STALL, resumed(3, 21)]
    history += [saved(4, 27, seconds=25), *(saved(n, 23 + n, seconds=1) for n in (5, 6))]
    found = breaches_of(tmp_path, history, FREEZE)
    assert ("a pause costs only its length" not in found) == is_a_pause


def test_a_frozen_machine_is_not_a_cut_network(tmp_path):
    found = breaches_of(tmp_path, [STALL | {"cause": "network"}, RESUME], FREEZE)
    assert "a stall's cause is true" in found


@pytest.mark.parametrize("flaw", [{}, {"copies": 1}, {"has_moments": False}, {"hash": "other"}])
def test_a_blackout_must_leave_every_shard_of_a_spread_epoch_twice(tmp_path, flaw):
    spread = [{"hash": "hash 1", "has_moments": True, "copies": 2} | flaw]
    note = {"time": 2, "note": "copies", "epoch": 1, "hashes": {}, "spread": spread}
    assert ("two durable copies" in breaches_of(tmp_path, [], [note])) == bool(flaw)


@pytest.mark.parametrize(
    ("second", "holds"), [({"hash 1": "a"}, True), ({"hash 1": "b"}, False), ({}, False)]
)
def test_a_blackout_must_leave_the_optimizers_state_twice(tmp_path, second, holds):
    note = {"time": 2, "note": "copies", "epoch": 1, "hashes": {"m0": ["hash 1"], "m1": ["hash 1"]}}
    note["states"] = {"m0": {"hash 1": "a"}, "m1": second}
    assert ("two durable copies" not in breaches_of(tmp_path, [], [note])) == holds


def test_every_sample_of_a_spill_file_counts(tmp_path):
    node = {"pid": 1, "role": "node", "machine": "m0", "limit_bytes": 9, "peak_bytes": 1}
    node |= {"resident_bytes": 1, "descriptors": 1, "threads": 1}
    notes = [SETUP | {"cap_bytes": 9, "spill_bytes": 5}]
    notes += [{"time": 1, "note": "processes", "all": [node | {"spill_bytes": n}]} for n in (6, 0)]
    (tmp_path / "notes.jsonl").write_text("".join(f"{json.dumps(note)}\n" for note in notes))
    assert "memory caps" in breaches(Record(tmp_path))


def test_a_fault_that_meets_a_change_of_plan_waits_for_the_new_nodes():
    machines, looks = ["m0", "m1", "m2"], iter([{}] * 3)
    bed = SimpleNamespace(machines=machines, nodes=lambda machine: next(looks, {0: "a process"}))
    assert len(splits._most(SimpleNamespace(bed=bed, random=random.Random(1)))) == 2


@pytest.mark.parametrize(
    ("stderr", "asked", "is_excused"),
    [
        ("epoch 0 has 0 of the 2 good copies that it needs", None, True),
        ("no machine has a good copy of epoch 0; see `stratum verify`", 0, True),
        ("no machine has a good copy of epoch 0; see `stratum verify`", None, False),
        ("epoch 0 has 0 of the 2 good copies; the commit log on m0 is corrupt", None, False),
        ("epoch 0 is corrupt on m0, and good on m1", None, False),
    ],
)
def test_a_destroyed_epoch_excuses_only_its_own_absence(tmp_path, stderr, asked, is_excused):
    notes = [*FREEZE, {"time": -10, "note": "destroyed", "epochs": [0]}]
    broken = broken_by(tmp_path, [call(-2, code=1, stderr=stderr, asked=asked)], notes)
    assert ("a healthy run answers" not in broken) == is_excused


@pytest.mark.parametrize(("behind", "is_true"), [(0, True), (1, True), (None, True), (2, False)])
def test_a_backup_is_not_said_to_lack_an_epoch_that_was_read_from_it(
    tmp_path: Path, behind: int | None, is_true: bool
) -> None:
    notes = [*FREEZE, {"time": -50, "note": "backed_up", "epoch": 1}]
    told = status(23, 2, "training", backup={"epochs_behind": behind})
    expected = set() if is_true else {"status tells the backup's lag"}
    assert broken_by(tmp_path, [told], notes) == expected
