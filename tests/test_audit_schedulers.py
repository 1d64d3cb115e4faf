"""What the checker forgives a run under Ray or Slurm, and that it forgives no more."""

import pytest

from test_audit import FREEZE, RESUME, STALL, breaches_of, committed, resumed, saved, stalled

REPORTED, NOT_SILENT = "stalls reported in 10 s", "no silent stall"
LINE = "stalled: machine m0 is unreachable. The command in Slurm job 1 is silent too"
TERMINAL = {"time": 9, "note": "terminal", "line": LINE}
STATUS = {"time": 9, "note": "status", "asked": 8.5, "reply": {"state": "stalled", "epoch": 1}}
STOPPED = STATUS | {"reply": {"state": "stopped", "epoch": 1}}
REQUEUED = {"time": 5, "note": "train", "running": False}


def fault(launcher: str = "slurm", kind: str = "freeze_machine", machine: str = "m0") -> list[dict]:
    setup = {"time": 0, "note": "setup", "machines": 3, "launcher": launcher}
    return [setup, FREEZE[0] | {"kind": kind, "machines": [machine]}, *FREEZE[1:]]


@pytest.mark.parametrize(
    ("notes", "broken"),
    [
        pytest.param([*fault(), REQUEUED], set(), id="queued again at once"),
        pytest.param([*fault(), TERMINAL, STATUS], {REPORTED, NOT_SILENT}, id="not in the log"),
        pytest.param([*fault(kind="cut_machine"), REQUEUED], {REPORTED}, id="only cut"),
        pytest.param([*fault(kind="freeze_node"), REQUEUED], {REPORTED}, id="one node"),
        pytest.param([*fault(machine="m1"), REQUEUED], {REPORTED}, id="another host"),
        pytest.param([*fault("ray"), REQUEUED], {REPORTED}, id="under Ray"),
    ],
)
def test_the_log_may_lack_the_loss_of_its_writer_only_if_the_job_ends(tmp_path, notes, broken):
    assert set(breaches_of(tmp_path, [saved(2, 22)], notes)) == broken


@pytest.mark.parametrize(
    ("kind", "machine", "side", "says_so", "is_excused"),
    [
        ("cut_machine", "m0", None, True, True),
        ("cut_machine", "m0", None, False, False),
        ("cut_machine", "m1", None, True, False),
        ("freeze_machine", "m0", None, True, False),
        ("split_in_two", "m1", ["h4", "m0"], True, True),
        ("split_in_two", "m1", ["m2", "m0"], True, False),
    ],
)
def test_a_writer_that_is_cut_off_alone_may_name_both_sides(
    tmp_path, kind, machine, side, says_so, is_excused
):
    reason = "m1 is unreachable" + "; or it is this host that is cut off, with m0" * says_so
    notes = fault(kind=kind, machine=machine)
    notes[2:2] = [{"time": 2.1, "note": "split", "sides": [side, ["m1"]]}] if side else []
    found = breaches_of(tmp_path, [stalled(8, 0, 1, 2, 3) | {"reason": reason}, RESUME], notes)
    assert ("no healthy node blamed" not in found) == is_excused


@pytest.mark.parametrize("writer", [{"witness": "m1"}, {}])
@pytest.mark.parametrize(("logged_at", "is_silent"), [(29, False), (35, True)])
def test_epochs_must_be_logged_whoever_writes_the_log(tmp_path, writer, logged_at, is_silent):
    notes = sorted([*fault(), *committed(2, 28, "m1", "m2")], key=lambda note: note["time"])
    found = breaches_of(tmp_path, [STALL, RESUME | writer, saved(2, logged_at) | writer], notes)
    assert (NOT_SILENT in found) == is_silent


def test_only_slurm_has_the_writer_on_a_side_of_a_split(tmp_path):
    reason = "m1 is unreachable; or it is this host that is cut off, with m0"
    notes = fault("ray", "split_in_two", "m1")
    notes.insert(2, {"time": 2.1, "note": "split", "sides": [["m0"], ["m1"]]})
    found = breaches_of(tmp_path, [stalled(8, 0, 1, 2, 3) | {"reason": reason}, RESUME], notes)
    assert "no healthy node blamed" in found


def test_the_login_machine_tells_no_false_stall(tmp_path):
    notes = [*fault(), TERMINAL | {"time": 35}]
    assert "no false stall" in breaches_of(tmp_path, [STALL, RESUME], notes)


@pytest.mark.parametrize(
    ("notes", "is_excused"),
    [
        pytest.param([*fault(machine="m1"), REQUEUED], True, id="queued again"),
        pytest.param([*fault(machine="m1"), REQUEUED | {"time": 11}], False, id="only later"),
        pytest.param([*fault("ray", machine="m1"), REQUEUED], False, id="under Ray"),
    ],
)
def test_a_job_that_slurm_has_ended_has_no_healthy_nodes(tmp_path, notes, is_excused):
    found = breaches_of(tmp_path, [stalled(8, 0, 2, 3), RESUME], [*notes, STOPPED])
    assert ("no healthy node blamed" not in found) == is_excused
    assert (REPORTED not in found) == is_excused


@pytest.mark.parametrize(
    ("launcher", "before", "reason", "is_true"),
    [
        pytest.param("ray", [], "the run waits for machines m0", True, id="as it starts"),
        pytest.param("manual", [], "the run waits for machines m0", False, id="by hand"),
        pytest.param("ray", [], "machine m0 is unreachable", False, id="another reason"),
        pytest.param(
            "ray",
            [{"time": 33, "event": "node_started"}],
            "the run waits for machines m0",
            False,
            id="once it has started",
        ),
    ],
)
def test_a_command_may_wait_for_its_scheduler(tmp_path, launcher, before, reason, is_true):
    history = [STALL, RESUME, *before, stalled(35) | {"reason": reason}, resumed(1, 36)]
    notes = [*fault(launcher), {"time": 32, "note": "train", "running": True}]
    assert ("no false stall" not in breaches_of(tmp_path, history, notes)) == is_true


@pytest.mark.parametrize(
    ("kind", "machine", "at", "is_sound"),
    [
        pytest.param("freeze_machine", "m0", 25, True, id="on a spare"),
        pytest.param("freeze_machine", "m0", 15, False, id="before there can be one"),
        pytest.param("freeze_machine", "m1", 25, False, id="another host"),
        pytest.param("freeze_node", "m0", 25, False, id="one node"),
    ],
)
def test_a_spare_may_go_on_unlogged_without_the_writer(tmp_path, kind, machine, at, is_sound):
    setup, blow, healed, recovered = fault(kind=kind, machine=machine)
    notes = [setup, blow, healed | {"time": 29}, recovered, *committed(2, at, "m2", "m3")]
    assert "nothing committed without a node" in breaches_of(tmp_path, [saved(2, 30)], notes)
    spare = {"pid": 1, "role": "node", "machine": "m3", "started": 8}
    spare |= {"resident_bytes": 0, "descriptors": 0, "threads": 0}
    notes.append({"time": 9, "note": "processes", "all": [spare]})
    found = breaches_of(tmp_path, [saved(2, 30)], notes)
    assert ("nothing committed without a node" not in found) == is_sound
    worker = {"time": 1.5, "event": "node_started", "node": 0, "machine": "m3"}
    found = breaches_of(tmp_path, [worker, saved(2, 30)], notes)
    assert "nothing committed without a node" in found
