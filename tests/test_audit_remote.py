"""What separate machines noted becomes a record in which the checker still finds faults."""

import json
from pathlib import Path

import pytest

from audit.checker import breaches
from audit.observer import Observer
from audit.record import Record
from audit.remote.host import Host, Post
from audit.remote.merge import merge

#: How far the machine's clock is ahead of the desk's.
SKEW_SECONDS = 100
NODE = {"pid": 7, "role": "node", "machine": "m0"}


def merged(folder, events: dict[float, dict], looks=(1, 5), desk_looks=()) -> Record:
    """m0 runs node 0, and by the desk's clock it is cut off from 10 s to 25 s.

    Its look at 2 s misses the node.
    """
    started = {0.5: {"event": "node_started", "node": 0} | NODE}
    desk = [
        {"time": 0, "note": "setup"},
        {"time": 1, "note": "clock", "machine": "m0", "reading": 1 + SKEW_SECONDS},
        {"time": 3, "note": "clock", "machine": "m0", "reading": 2 + SKEW_SECONDS},
        *({"time": time, "note": "seen", "event": e} for time, e in (started | events).items()),
        *({"time": time, "note": "processes", "all": []} for time in desk_looks),
        {"time": 60, "note": "finishing"},
    ]
    m0 = [{"time": time + SKEW_SECONDS, "note": "processes", "all": [NODE]} for time in looks]
    m0.insert(1, {"time": 2 + SKEW_SECONDS, "note": "processes", "all": []})
    files = {
        "desk/notes.jsonl": map(json.dumps, desk),
        "m0/notes.jsonl": map(json.dumps, m0),
        "m0/dealt.txt": ["110 cut_machine m0", "125 healed cut_machine"],
        "desk/events.jsonl": [],
        "reference/run/events.jsonl": [],
    }
    for name, lines in files.items():
        (path := folder / "gathered" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text("".join(f"{line}\n" for line in lines))
    merge(folder / "gathered", folder / "record")
    return Record(folder / "record")


@pytest.mark.parametrize(("told_at", "is_late"), [(19.5, False), (20.5, True)])
def test_a_report_is_timed_on_the_desks_clock(tmp_path, told_at, is_late):
    stall = {"event": "stalled", "unreachable": [0], "machines": ["m0"], "reason": "m0"}
    late = breaches(merged(tmp_path, {told_at: stall}))["stalls reported in 10 s"]
    assert any("no `stalled`" in line for line in late) == is_late


@pytest.mark.parametrize(("epochs", "ok"), [(5, False), (6, True)])
def test_a_recovery_takes_six_epochs_after_the_healing(tmp_path, epochs, ok):
    saves = {25 + epoch: {"event": "epoch_saved", "epoch": epoch} for epoch in range(epochs + 1)}
    assert [note["ok"] for note in merged(tmp_path, saves).notes["recovered"]] == [ok]


def test_a_process_ages_while_nobody_looks(tmp_path):
    record = merged(tmp_path, {}, looks=(1, 40), desk_looks=(1, 20, 40))
    assert [[row["born"] for row in n["all"]] for n in record.notes["processes"]] == [[1], [], [1]]


def test_the_observer_can_look_at_a_separate_machine(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    host = Host("m0", tmp_path / "notes", tmp_path)
    observer = Observer(Post(Path("stratum"), tmp_path / "notes", host))
    monkeypatch.setattr(observer, "every", lambda _, look: look())
    observer.watch_machines([host])
    (disks,) = Record(tmp_path / "notes").notes["disks"]
    assert list(disks["used_bytes"]) == ["m0"]
