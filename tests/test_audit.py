"""A short audit, and proof that its checker can fail. `make audit` runs the long one."""

import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import graphs
from audit.checker import breaches
from audit.record import Record
from audit.results import once_and_in_order
from audit.strike import flip_a_bit
from harness import grid

TOOLS = ("unshare", "nsenter", "ip", "nft", "mkfs.ext4", "fsfreeze", "cc")


def can_make_machines() -> bool:
    if not (all(map(shutil.which, TOOLS)) and os.access("/dev/loop-control", os.W_OK)):
        return False
    return subprocess.run(["unshare", "--mount", "--net", "true"]).returncode == 0


needs_machines = pytest.mark.skipif(
    not can_make_machines(), reason=f"needs root, loop devices and {', '.join(TOOLS)}"
)


def audit(lab, *arguments, code: int, scenario: str = "small") -> Path:
    folder, tests = lab.fresh("record"), {"PYTHONPATH": str(Path(__file__).parent)}
    common = ("--scenario", scenario, "--binary", lab.binary, folder)
    lab.spawn(sys.executable, "-m", "audit", *arguments, *common, env=tests).finish(code)
    return folder


@needs_machines
@pytest.mark.parametrize(
    "kinds",
    [("blackout", "corrupt_copies", "strangers"), ("cut_one_way", "old_disk", "freeze_machine")],
    ids="+".join,
)
def test_the_promises_hold_under_faults(lab, kinds):
    audit(lab, "run", "--seed", 1, "--rounds", len(kinds), "--faults", *kinds, code=0)


@needs_machines
def test_the_promises_hold_when_a_fault_strikes_a_move_of_tiles(lab):
    options = ("--seed", 8, "--rounds", 1, "--faults", "strike_while_moving")
    record = Record(audit(lab, "run", *options, code=0, scenario="moving"))
    assert len(record.faults) == 2


@needs_machines
@pytest.mark.parametrize(
    ("sabotage", "promise"),
    [("skip-fsync", "two durable copies"), ("one-copy", "two durable copies")],
)
def test_a_sabotaged_system_is_caught(lab, sabotage, promise):
    options = ("--sabotage", sabotage, "--rounds", 1, "--faults", "blackout", "--patience", 20)
    assert promise in breaches(Record(audit(lab, "run", *options, code=1)))


def test_a_flipped_weight_is_never_saved(lab):
    audit(lab, "flip", "--targets", "weights", "--trials", 2, code=0, scenario="grid")


def test_bad_copies_of_the_latest_epoch_are_never_passed_over(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 2, nodes=4, machines=3))
    latest = lab.train(job).latest_epoch()
    for path in job.run.folder.glob(f"**/epochs/{latest:06}/*.safetensors"):
        flip_a_bit(path, random.Random(str(path.relative_to(job.run))))
    job.update(training={"epochs": latest + 2})
    lab.stratum("verify", job.run, code=1)
    lab.stratum("export", job.run, lab.fresh("weights"), code=1)
    assert f"epoch {latest}" in lab.stratum("train", job, code=1).stderr
    assert job.run.latest_epoch() == latest
    lab.stratum("train", job, "--redo-lost-epochs")
    assert job.run.history()[-1] == lab.reference(job).history()[-1]
    assert not list(once_and_in_order(Record(job.run.folder)))


def saved(epoch: int, time: float, **changes) -> dict:
    fields = {"epoch": epoch, "weights_sha256": f"hash {epoch}", "machines": ["m0", "m1"]}
    return {"time": time, "event": "epoch_saved"} | fields | changes


def stalled(time: float, *nodes: int) -> dict:
    return {"time": time, "event": "stalled", "unreachable": nodes, "reason": "a machine is lost"}


def resumed(epoch: int, time: float) -> dict:
    return {"time": time, "event": "resumed", "epoch": epoch}


FREEZE = [
    {"time": 2, "note": "fault", "id": 1, "kind": "freeze_machine", "stall": "must"}
    | {"machines": ["m1"], "nodes": [2, 3]},
    {"time": 20, "note": "healed", "id": 1},
    {"time": 30, "note": "recovered", "ok": True},
]
STALL, RESUME = stalled(8, 2, 3), resumed(1, 21)
#: What may follow the first epoch when machine m1 is frozen, and the promise that it breaks.
HISTORIES = {
    "as promised": ([STALL, RESUME, saved(2, 22)], None),
    "an unfenced commit": ([STALL, saved(2, 20), resumed(2, 21)], "nothing saved in a stall"),
    "an unfenced repeat": (
        [STALL, RESUME, saved(2, 22), saved(2, 23)],
        "each epoch once, in order",
    ),
    "a torn epoch": ([STALL, RESUME, saved(2, 22, weights_sha256="")], "the reference's bits"),
    "one copy": ([STALL, RESUME, saved(2, 22, machines=["m0", "m0"])], "two durable copies"),
    "a lost epoch": ([STALL, resumed(0, 21), saved(2, 22)], "nothing saved is lost"),
    "a late report": ([stalled(12.5, 2, 3), RESUME], "stalls reported in 10 s"),
    "the wrong name": ([stalled(8, 0), RESUME], "stalls reported in 10 s"),
    "too few names": ([stalled(8, 2), RESUME], "stalls reported in 10 s"),
    "too many names": ([stalled(8, 0, 2, 3), RESUME], "no healthy node blamed"),
    "a false cause": ([STALL | {"cause": "disk"}, RESUME], "a stall's cause is true"),
    "no report": ([saved(2, 22)], "no silent stall"),
    "saving on regardless": (
        [saved(n, n + 1) for n in range(2, 8)],
        "nothing saved without a node",
    ),
    "one epoch into the fault": (
        [saved(2, 7), STALL, resumed(2, 21)],
        "nothing committed without a node",
    ),
    "a stall with no fault": ([STALL, RESUME, stalled(35, 0), resumed(1, 36)], "no false stall"),
}


def breaches_of(folder: Path, history: list[dict], notes: list[dict]) -> dict:
    files = {
        "events": [saved(1, 1), *history, {"time": 40, "event": "finished"}],
        "reference": [saved(1, 0), saved(2, 0)],
        "notes": notes,
    }
    for name, lines in files.items():
        (folder / f"{name}.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in lines))
    return breaches(Record(folder))


@pytest.mark.parametrize(("history", "promise"), HISTORIES.values(), ids=HISTORIES)
def test_the_checker_tells_histories_apart(tmp_path, history, promise):
    found = breaches_of(tmp_path, history, FREEZE)
    assert promise in found if promise else not found


def moved(epoch: int, time: float, **shares: float) -> dict:
    fields = {"epoch": epoch, "tiles": 3, "shares": {"m0": 1.2, "m1": 0.6, "m2": 1.2} | shares}
    return {"time": time, "event": "rebalanced"} | fields


SLOWED = [FREEZE[0] | {"kind": "slow_machine", "stall": "never", "slows": True}, *FREEZE[1:]]
STARTED, REPLANNED = {"time": 6, "event": "node_started"}, resumed(1, 5) | {"event": "replanned"}
#: The same, when m1 is slow.
MOVES = {
    "as promised": ([moved(1, 4), saved(2, 8)], None),
    "a new plan after it": ([moved(1, 4), REPLANNED, STARTED, resumed(1, 7), saved(2, 8)], None),
    "told too soon": ([moved(2, 4), saved(2, 8)], "a move is told truly"),
    "too great a share": ([moved(1, 4, m0=1.3), saved(2, 8)], "a move is told truly"),
    "tiles that nobody took": ([moved(1, 4, m0=0.9, m2=0.9)], "a move is told truly"),
    "a node that died of it": ([moved(1, 4), STARTED, saved(2, 8)], "a move restarts no node"),
    "work that was redone": ([moved(1, 4), resumed(1, 7), saved(2, 8)], "a move restarts no node"),
}


@pytest.mark.parametrize(("history", "promise"), MOVES.values(), ids=MOVES)
def test_the_checker_tells_moves_of_tiles_apart(tmp_path, history, promise):
    assert list(breaches_of(tmp_path, history, SLOWED)) == [promise] * bool(promise)


def with_a_second(time: float, **changes) -> list[dict]:
    second = FREEZE[0] | {"time": time, "id": 2, "machines": ["m0"], "nodes": [0]} | changes
    return [*FREEZE, second, FREEZE[1] | {"id": 2}]


@pytest.mark.parametrize(
    ("notes", "blamed", "rightly"),
    [
        (with_a_second(4), 0, True),
        (with_a_second(4), 1, False),
        (with_a_second(9), 0, False),
        (with_a_second(4, kind="corrupt_frames", stall="may"), 0, True),
        (with_a_second(4, kind="corrupt_frames", stall="may"), 1, False),
        (with_a_second(4, kind="kill_etcd_member", stall="may"), 0, False),
    ],
)
def test_a_second_victim_may_be_named_once_it_is_struck(tmp_path, notes, blamed, rightly):
    found = breaches_of(tmp_path, [stalled(8, blamed, 2, 3), RESUME], notes)
    assert ("no healthy node blamed" not in found) == rightly


@pytest.mark.parametrize(("named_at", "in_time"), [(18, True), (19.5, False)])
def test_a_second_victim_must_be_named_in_time(tmp_path, named_at, in_time):
    found = breaches_of(tmp_path, [STALL, stalled(named_at, 0, 2, 3), RESUME], with_a_second(9))
    assert ("a second victim is named" not in found) == in_time


@pytest.mark.parametrize(
    ("between", "answered_at", "in_time"),
    [([saved(2, 5.5)], 12.7, True), ([saved(2, 5.5)], 16.5, False), ([], 12.7, False)],
)
def test_status_has_its_time_from_the_fault_that_stalled(tmp_path, between, answered_at, in_time):
    blip = [FREEZE[0], FREEZE[1] | {"time": 5}, FREEZE[2], *with_a_second(6)[3:]]
    status = {"note": "status", "time": answered_at, "asked": 9, "reply": {"state": "stalled"}}
    found = breaches_of(tmp_path, [*between, stalled(11, 0), resumed(2, 21)], [*blip, status])
    assert ("stalls reported in 10 s" not in found) == in_time


def test_a_notice_must_leave_two_copies_and_end_well(tmp_path):
    def found(code: int, held_by_m2: list[int]) -> set[str]:
        leaver = {"given": 2, "left": 4, "code": code, "has_nodes": True}
        held = {"m0": [0, 1], "m1": [0, 1], "m2": held_by_m2}
        note = {"time": 4, "note": "notice", "leavers": {"m1": leaver}, "held": held}
        history = [STALL | {"machines": ["m1"] if code == 0 else []}, RESUME]
        return {it for it in breaches_of(tmp_path, history, [*FREEZE, note]) if "leaver" in it}

    assert found(0, [0, 1]) == set()
    assert found(0, [0]) == found(0, [1]) == {"a leaver hands its epochs over"}
    assert found(1, [0, 1]) == {"a leaver exits with 0 in 30 s", "a leaver's loss is told"}


@pytest.mark.parametrize(
    ("kind", "usual_seconds", "is_silent"),
    [("slow_machine", 1, False), ("slow_machine", 0.3, True), ("crawling_node", 1, True)],
)
def test_slowness_excuses_only_one_slowed_epoch(tmp_path, kind, usual_seconds, is_silent):
    slowed = [FREEZE[0] | {"kind": kind, "stall": "may", "slows": True}, *FREEZE[1:]]
    found = breaches_of(tmp_path, [saved(2, 19, seconds=usual_seconds)], slowed)
    assert ("no silent stall" in found) == is_silent


@pytest.mark.parametrize(("told_at", "is_silent"), [(18.5, False), (19.5, True)])
def test_a_new_train_has_ten_seconds_while_a_machine_is_away(tmp_path, told_at, is_silent):
    typed = {"time": 9, "note": "train", "running": True}
    found = breaches_of(tmp_path, [STALL, stalled(told_at, 2, 3), RESUME], [*FREEZE, typed])
    assert ("no silent stall" in found) == is_silent


def test_silence_counts_after_the_healing_too(tmp_path):
    blip = [FREEZE[0], FREEZE[1] | {"time": 4}, FREEZE[2]]
    assert "no silent stall" in breaches_of(tmp_path, [saved(2, 14)], blip)


@pytest.mark.parametrize(
    ("later", "is_a_pause"),
    [
        pytest.param([saved(2, 22, seconds=19)], True, id="as promised"),
        pytest.param([saved(2, 22, seconds=1)], False, id="begun again"),
        pytest.param([saved(2, 25, seconds=22)], False, id="slow to go on"),
        pytest.param(
            [saved(2, 22, seconds=19), {"time": 23, "event": "node_started"}],
            False,
            id="a node restarted",
        ),
    ],
)
def test_a_pause_must_cost_only_its_length(tmp_path, later, is_a_pause):
    usual = [saved(epoch, 30 + epoch, seconds=0.5) for epoch in (3, 4)]
    found = breaches_of(tmp_path, [STALL, RESUME, *later, *usual], FREEZE)
    assert ("a pause costs only its length" not in found) == is_a_pause


@pytest.mark.parametrize(
    ("before", "reason", "is_a_pause"),
    [
        pytest.param([], "m2 is available; an epoch takes 900 ms", True, id="by choice"),
        pytest.param([], "machine m2 is available; the plan fits again", True, id="grown back"),
        pytest.param([], "machine m1 is available; the plan fits again", False, id="given up"),
        pytest.param([], "machine m2 is gone", False, id="another given up"),
        pytest.param([], "an epoch takes 5.2 s", False, id="misled by the pause"),
        pytest.param([], "m1's cores run at 5%; an epoch takes 900 ms", False, id="blamed"),
        pytest.param([stalled(22.5, 2)], "an epoch takes 900 ms", False, id="forced"),
    ],
)
def test_only_a_change_of_plan_by_choice_excuses_a_restart(tmp_path, before, reason, is_a_pause):
    paused = [saved(2, 1.5, seconds=1), STALL, resumed(2, 21), saved(3, 22, seconds=19), *before]
    move = {"time": 23, "event": "replanned", "epoch": 3, "reason": reason}
    found = breaches_of(tmp_path, [*paused, move, {"time": 24, "event": "node_started"}], FREEZE)
    assert ("a pause costs only its length" not in found) == is_a_pause


@pytest.mark.parametrize(
    ("faults", "seconds", "every", "later", "may"),
    [
        pytest.param(1, 30, 40, 5, False, id="once"),
        pytest.param(2, 15, 20, 5, False, id="twice"),
        pytest.param(3, 8, 16, 5, True, id="thrice"),
        pytest.param(3, 3, 16, 5, False, id="briefly"),
        pytest.param(5, 8, 300, 5, False, id="rarely"),
        pytest.param(3, 8, 16, 700, False, id="long ago"),
    ],
)
def test_a_machine_may_give_way_only_by_the_rule(tmp_path, faults, seconds, every, later, may):
    notes, times = [], [2 + every * at for at in range(faults)]
    for at, began in enumerate(times):
        fault, healed, recovered = (note | {"id": at} for note in FREEZE)
        ends = [healed | {"time": began + seconds}, recovered | {"time": began + seconds + 1}]
        notes += [fault | {"time": began}, *ends]
    swap = stalled(times[-1] + seconds + later, 2, 3)
    swap["reason"] = "machine m1 keeps freezing or dying, and is replaced"
    saves = [saved(2 + at, began - 0.1) for at, began in enumerate(times)]
    found = breaches_of(tmp_path, [*saves, swap, resumed(1 + faults, swap["time"] + 1)], notes)
    assert ("no false stall" not in found) == may


@pytest.mark.parametrize(("restarted_at", "is_a_pause"), [(23, True), (21.5, False)])
def test_a_recheck_excuses_only_its_own_restarts(tmp_path, restarted_at, is_a_pause):
    paused = [saved(2, 1.5, seconds=1), STALL, resumed(2, 21), saved(3, 22, seconds=19)]
    later = [{"time": restarted_at, "event": "node_started"}, {"time": 24, "event": "recomputed"}]
    history = sorted([*paused, *later], key=lambda event: event["time"])
    found = breaches_of(tmp_path, history, FREEZE)
    assert ("a pause costs only its length" not in found) == is_a_pause


@pytest.mark.parametrize(("seconds", "is_redone"), [(19, False), (1, True)])
def test_time_that_belongs_to_no_epoch_is_work_redone(tmp_path, seconds, is_redone):
    epochs = [saved(2, 1.5, seconds=0.5), STALL, resumed(2, 21), saved(3, 22, seconds=seconds)]
    found = breaches_of(tmp_path, [*epochs, saved(4, 23, seconds=1)], FREEZE)
    assert ("a pause redoes no work" in found) == is_redone


def committed(epoch: int, time: float, *machines: str) -> list[dict]:
    line = [epoch, hash(time), machines[:2]]
    return [{"time": time, "note": "ledger", "machine": name, "lines": [line]} for name in machines]


SPLIT = [
    {"time": 0, "note": "setup", "machines": 4},
    {"time": 2, "note": "split", "sides": [["m0", "m1"], ["m2", "m3"]]},
]
FAR = [note for epoch in range(2, 9) for note in committed(epoch, 4, "m2", "m3")]
LEAVE = {"time": 25, "note": "leave", "last_word": STALL | {"reason": "--redo-lost-epochs"}}
ONE_SIDE, NOT_BELOW = "one side of a split saves", "nothing resumes below the disks"


@pytest.mark.parametrize(
    ("earlier", "broken"),
    [
        pytest.param(committed(2, 3, "m2", "m3"), set(), id="an epoch in hand"),
        pytest.param(committed(2, 20, "m2", "m3"), {ONE_SIDE}, id="both sides"),
        pytest.param(committed(2, 1, "m1", "m2", "m3"), {NOT_BELOW}, id="known to most"),
        pytest.param(
            [note for note in committed(2, 1, "m0", "m1", "m2", "m3") if note["machine"] != "m0"],
            set(),
            id="known to most, but not to a holder",
        ),
        pytest.param(FAR, {NOT_BELOW}, id="far ahead"),
        pytest.param([*FAR, LEAVE | {"floor": 1}], set(), id="by the user's leave"),
        pytest.param([*FAR, LEAVE | {"floor": 2}], {NOT_BELOW}, id="further than need be"),
    ],
)
def test_the_checker_reads_the_ledgers(tmp_path, earlier, broken):
    notes = [*SPLIT, *earlier, *committed(2, 30, "m0", "m1")]
    assert set(breaches_of(tmp_path, [], notes)) == broken


@pytest.mark.parametrize(
    ("nodes", "descriptors", "grows"),
    [
        pytest.param([2, 2, 2, 2], [38, 38, 38, 38], False, id="steady"),
        pytest.param([2, 2, 2, 2], [30, 38, 44, 50], True, id="a leak"),
        pytest.param([0, 0, 2, 2], [22, 22, 38, 38], False, id="a spare put to work"),
        pytest.param([2, None, 2, 2], [38, None, 38, 38], False, id="mixed duties in one quarter"),
        pytest.param([2, None, 2, 2], [38, None, 44, 50], True, id="the same with a leak"),
        pytest.param([2, 0, 0, 2], [38, 22, 22, 50], True, id="a leak at each change of duties"),
    ],
)
def test_the_checker_tells_a_leak_from_more_work(tmp_path, nodes, descriptors, grows):
    idle = {"machine": "m0", "resident_bytes": 0, "threads": 0, "descriptors": 0}
    largest = idle | {"role": "agent", "pid": 1, "machine": "m1", "descriptors": 60}
    with (tmp_path / "notes.jsonl").open("w") as notes:
        for second in range(0, 4000, 10):
            count, held = nodes[second // 1000], descriptors[second // 1000]
            if count is None:
                count, held = [(2, 38), (2, 38), (1, 28), (0, 22), (3, 29)][second // 10 % 5]
            agent = idle | {"role": "agent", "pid": 2, "descriptors": held}
            rows = [largest, agent, *[idle | {"role": "node", "pid": 3}] * count]
            print(json.dumps({"time": second, "note": "processes", "all": rows}), file=notes)
    assert ("no growth" in breaches(Record(tmp_path))) == grows


@pytest.mark.parametrize(
    ("replaced_at", "leak_bytes_a_second", "grows"),
    [
        pytest.param(range(0, 2000, 100), 0, False, id="young members, and then an old one"),
        pytest.param(range(0, 2000, 100), 10_000, True, id="the same with a leak"),
        pytest.param(range(0, 4000, 100), 10_000, True, id="a leak that outlives members"),
        pytest.param([0], 10_000, True, id="a leak in one member"),
    ],
)
def test_the_checker_tells_a_leak_from_an_etcd_that_fills_out(
    tmp_path, replaced_at, leak_bytes_a_second, grows
):
    member = {"role": "etcd", "machine": "m0", "threads": 0, "descriptors": 0}
    with (tmp_path / "notes.jsonl").open("w") as notes:
        for second in range(0, 4000, 10):
            born = max(time for time in replaced_at if time <= second)
            size = 40e6 + 60_000 * min(second - born, 300) + leak_bytes_a_second * second
            rows = [member | {"pid": born, "resident_bytes": size}]
            print(json.dumps({"time": second, "note": "processes", "all": rows}), file=notes)
    assert ("no growth" in breaches(Record(tmp_path))) == grows


@pytest.mark.parametrize(
    ("started_at", "leak_threads", "grows"),
    [
        pytest.param([0, *range(3000, 4000, 24)], 0, False, id="an old one, and then young ones"),
        pytest.param([0, *range(3000, 4000, 24)], 12, True, id="the same with a leak"),
        pytest.param(range(0, 4000, 12), 16, True, id="a leak in young ones alone"),
        pytest.param(range(0, 4000, 200), 12, True, id="a leak that outlives processes"),
        pytest.param([0], 12, True, id="a leak in one process"),
    ],
)
def test_the_checker_tells_a_leak_from_a_train_that_starts(
    tmp_path, started_at, leak_threads, grows
):
    train = {"role": "train", "machine": "desk", "resident_bytes": 0, "descriptors": 0}
    with (tmp_path / "notes.jsonl").open("w") as notes:
        for second in range(0, 4000, 3):
            born = max(time for time in started_at if time <= second)
            threads = (22 if second - born < 15 else 14) + leak_threads * second / 4000
            rows = [train | {"pid": born, "threads": threads}]
            print(json.dumps({"time": second, "note": "processes", "all": rows}), file=notes)
    assert ("no growth" in breaches(Record(tmp_path))) == grows


@pytest.mark.parametrize(("filled_at", "grows"), [(2500, True), (3990, False)])
def test_a_disk_counts_while_the_run_lasts(tmp_path, filled_at, grows):
    disks = {"note": "disks", "etcd_bytes": {"desk": 0}}
    sizes = {second: 1e6 if second < filled_at else 5e6 for second in range(0, 6000, 10)}
    notes = [disks | {"time": time, "used_bytes": {"desk": size}} for time, size in sizes.items()]
    for name, lines in (("notes", notes), ("events", [{"time": 4000, "event": "finished"}])):
        (tmp_path / f"{name}.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in lines))
    assert ("no growth" in breaches(Record(tmp_path))) == grows
