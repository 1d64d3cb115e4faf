"""The promises about what clients are told, held against the calls that `clients` recorded."""

import re
from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate
from math import inf
from pathlib import Path

from . import ledgers, stalls
from .backups import CATCH_UP_SECONDS
from .copies import REPAIR_SECONDS
from .departures import KEPT
from .ledgers import LEDGER_SECONDS
from .record import REPLACE_AFTER_SECONDS, Fault, Record, read_lines

SPOILING = ("corrupt_copies", "corrupt_files")
#: Faults that end all of a machine's processes.
DOWNING = ("kill_machine", "power_loss", "empty_disk", "old_disk", "corrupt_files")
#: A machine that is back may take this long to answer.
SETTLING_SECONDS = 5
#: Where a refusal names machines, and where one names the agent that it was told to ask.
SILENT = re.compile(r"((?:m\d+(?:, | and )?)+) cannot be (?:reached|read)")
NOBODY = "nobody with this run's credentials answers"

#: The call that broke a promise, if one did, and how.
Breaches = Iterator[tuple[dict | None, str]]


class Calls(Record):
    """A record with the calls that clients made."""

    def __init__(self, folder: Path):
        super().__init__(folder)
        self.calls = [call for call in read_lines(folder / "calls.jsonl") if not call["lost_power"]]
        self.answers = [call for call in self.calls if call.get("epoch") is not None]
        self.latest = [call for call in self.answers if call["asked"] is None]
        #: Also those of a `status` that failed for want of the latest epoch.
        self.states = [it for it in self.calls if it["command"] == "status" and "reply" in it]
        self.commits = ledgers._commits(self)
        self._announced = Highest((e["time"], e["epoch"]) for e in self.seen("epoch_saved"))
        self._answered = Highest((call["returned"], call["epoch"]) for call in self.latest)

    def announced(self, time: float) -> int:
        """The highest epoch that a reader of the log had by then."""
        return self._announced.before(time)

    def answered(self, time: float) -> int:
        """The highest epoch that any call had given as the latest by then."""
        return self._answered.before(time)

    def may_go_back(self, call: dict) -> bool:
        """Whether all copies may have been destroyed, or the user has given leave to redo them."""
        return any("lose_most" in fault.kind for fault in self.during(call))

    def during(self, call: dict) -> list[Fault]:
        return [f for f in self.faults if f.began <= call["returned"] and call["called"] <= f.over]

    def troubles(self, call: dict) -> list[Fault]:
        """The faults that may excuse a refusal. Ordinary slowness and strangers do not."""
        return [
            fault
            for fault in self.faults
            if fault.began <= call["returned"]
            and call["called"] - SETTLING_SECONDS <= fault.over + 60 * (fault.kind in SPOILING)
            and (fault.stall != "never" or "desk" in fault.machines or "cut_" in fault.kind)
        ]

    def describe(self, call: dict) -> str:
        way = f" --join {call['join']}" if call["join"] else ""
        way += "" if call["asked"] is None else f" --epoch {call['asked']}"
        faults = ", ".join(f"{f.kind} {' '.join(f.machines)}" for f in self.during(call))
        where = f"on {call['at']} at {call['called']:.1f} ({faults or 'no fault'})"
        return f"`{call['command']}{way}` {where}"


class Highest:
    def __init__(self, points: Iterator[tuple[float, int]]):
        points = sorted(points)
        self.times, self.highest = (
            [t for t, _ in points],
            [0, *accumulate((e for _, e in points), max)],
        )

    def before(self, time: float) -> int:
        return self.highest[bisect_left(self.times, time)]


def never_older(record: Calls) -> Breaches:
    for call in record.latest:
        if call["epoch"] < (told := record.announced(call["called"])) and not record.may_go_back(
            call
        ):
            state = call.get("reply", {}).get("state", "")
            yield call, f"gave {state} epoch {call['epoch']}, after {told} was announced"
    for call in record.states:
        is_blank = call.get("epoch", call["reply"].get("epoch")) is None
        if is_blank and (told := record.announced(call["called"])):
            for flaw in _flaws_of_a_blank(record, call):
                yield call, f"gave no epoch {flaw}, after {told} was announced"


def _flaws_of_a_blank(record: Calls, call: dict) -> Iterator[str]:
    """`status` may leave the epoch out only of a stall that it doubts, beside a `train`. To succeed
    too, that `train` must not have got the run going yet."""
    reply, since, until = call["reply"], call["called"], call["returned"]
    if not reply.get("doubt"):
        yield "and no doubt"
    if reply["state"] != "stalled":
        yield f"and said `{reply['state']}`"
    if reply.get("best"):
        yield "but a best one"
    notes = record.notes["train"]
    notes = [n for n in notes if n["time"] <= since][-1:] + [
        n for n in notes if since < n["time"] <= until
    ]
    typed = [note["time"] for note in notes if note["running"]]
    if not typed:
        yield "with no `train`"
    elif call["code"] == 0 and any(
        typed[-1] < event["time"] < since for event in record.events("epoch_saved", "resumed")
    ):
        yield "with exit code 0, beside a `train` that was not new"


def never_back(record: Calls) -> Breaches:
    """The same, for an epoch of which only another call had told."""
    for call in record.latest:
        told = record.answered(call["called"])
        if record.announced(call["called"]) <= call["epoch"] < told and not record.may_go_back(
            call
        ):
            yield call, f"gave epoch {call['epoch']}, after another call gave {told}"


def only_saved(record: Calls) -> Breaches:
    """An answer's epoch is in two commit logs by then, is announced in the end, and stays."""
    committed = Highest((commit.time, commit.epoch) for commit in record.commits)
    logged = {0} | {event["epoch"] for event in record.events("epoch_saved")}
    for call in record.answers:
        known = max(
            committed.before(call["returned"] + LEDGER_SECONDS),
            record.announced(call["returned"] + 1),
        )
        if call["epoch"] not in logged or call["epoch"] > known:
            yield call, f"gave epoch {call['epoch']}, when {known} was the last commit"
    answered = Highest((call["returned"], call["epoch"]) for call in record.answers)
    firsts: dict[int, float] = {}
    for commit in record.commits:
        first = firsts.setdefault(commit.epoch, commit.time)
        redone = (
            first < commit.time and answered.before(commit.time - LEDGER_SECONDS) >= commit.epoch
        )
        if redone and not record.had_leave(commit.epoch - 1, first, commit.time):
            yield None, f"epoch {commit.epoch} was given, and committed again at {commit.time:.1f}"


def none_saved_without_a_node(record: Calls) -> Breaches:
    """A record that reaches the commit logs while a node is held away is not given as saved."""
    written = ledgers._first_seen(record)
    for _, since, until in ledgers.held_away(record):
        for call in record.answers:
            if since < written.get(call["epoch"], 0) < until and call["returned"] < until:
                yield call, f"gave epoch {call['epoch']}, with no node replaced"


def none_saved_in_a_stall(record: Calls) -> Breaches:
    """Nor is one that reaches them in a stall."""
    for _, until, _, epochs in ledgers.written_in_stalls(record):
        for call in record.answers:
            if call["epoch"] in epochs and call["returned"] < until:
                yield call, f"gave epoch {call['epoch']}, which was committed in the stall"


def right_bits(record: Calls) -> Breaches:
    expected = {epoch: event["weights_sha256"] for epoch, event in record.reference.items()}
    for note in record.notes["initial"]:
        expected[0] = note["weights_sha256"]
    predictions = {n["epoch"]: n for n in record.notes["prediction"] if "sha256" in n}
    for call in record.answers:
        if call["asked"] not in (None, call["epoch"]):
            yield call, f"gave epoch {call['epoch']}"
        if call["command"] == "export" and call["epoch"] not in expected:
            yield call, f"wrote epoch {call['epoch']}, to which the reference did not get"
        elif call["command"] == "export" and call["sha256"] != expected[call["epoch"]]:
            yield call, f"wrote epoch {call['epoch']} with other bits than the reference's"
        if call["command"] == "predict":
            twin = predictions.get(call["epoch"], {})
            if (twin.get("sha256"), twin.get("weights")) != (
                call["sha256"],
                expected.get(call["epoch"]),
            ):
                yield call, f"differs from a run with no fault, or there was none: {twin}"
    for note in record.notes["kept"]:
        if note["weights_sha256"] != expected.get(note["epoch"], note["weights_sha256"]):
            yield None, f"the last export of epoch {note['epoch']} had other bits"


def no_hang_or_crash(record: Calls) -> Breaches:
    for call in record.calls:
        if call.get("hung"):
            yield call, f"had not ended after {call['returned'] - call['called']:.0f} s"
        elif call["code"] not in (0, 1, 2, 3) or "panicked" in call["stderr"]:
            yield call, f"ended with {call['code']}: {call['stderr']!r}"
        elif "unreadable" in call or call.get("left_a_file"):
            yield call, f"left a bad file: {call.get('unreadable')}"


def denies_nothing_saved(record: Calls) -> Breaches:
    """A refusal may say that it cannot tell, but not that a saved epoch does not exist."""
    for call in record.calls:
        denial = re.search(r"epoch (\d+) is not saved", call["stderr"])
        if (
            denial
            and int(denial[1]) <= record.announced(call["called"])
            and not record.may_go_back(call)
        ):
            yield call, f"{call['stderr'].strip()!r}"


def healthy_run_answers(record: Calls) -> Breaches:
    """While no fault is dealt and the run trains, `verify` and `export` find nothing wrong."""
    for call in record.calls:
        is_excused = _has_left(record, call) or _misses_only_destroyed_epochs(record, call)
        if _is_refused(record, call) and not record.troubles(call) and not is_excused:
            yield call, f"{call['stderr'].strip()!r}"


def _misses_only_destroyed_epochs(record: Calls, call: dict) -> bool:
    """Whether it asked for one of those, or complains of nothing but that they have no copy."""
    destroyed = record.destroyed_epochs(call["returned"])
    if call["asked"] is not None:
        return call["asked"] in destroyed and f"copy of epoch {call['asked']}" in call["stderr"]
    complaints = call["stderr"].split("; ")
    missed = [re.search(r"epoch (\d+) has 0 of the \d+ good copies", it) for it in complaints]
    return all(found and int(found[1]) in destroyed for found in missed)


def _has_left(record: Calls, call: dict) -> bool:
    """Whether it asked a machine that went down under Slurm since the job last started."""
    if record.setup.get("launcher") != "slurm" or NOBODY not in call["stderr"]:
        return False
    starts = (e for e in record.events("service_started") if e["machine"] == call["join"])
    up = max((e["time"] for e in starts if e["time"] < call["called"]), default=-inf)
    begun = (note["time"] for note in record.notes["train"] if note["running"])
    up = max([up, *(time for time in begun if time + stalls.STARTING_SECONDS < call["called"])])
    downs = (f for f in record.faults if f.kind in DOWNING and call["join"] in f.machines)
    return any(up < fault.began < call["called"] for fault in downs)


def refusals_are_grounded(record: Calls) -> Breaches:
    """A caller that no fault has struck finds only struck machines silent, and gets an answer
    from any other. A scheduler may end or move the agents of healthy machines too."""
    for call in record.calls if record.setup.get("launcher", "manual") == "manual" else []:
        troubles = record.troubles(call)
        gone = [f for f in record.faults if "lose_m" in f.kind and f.began <= call["returned"]]
        struck = {machine for fault in troubles + gone for machine in fault.machines}
        harms = (n for n in record.notes["harm"] if n["time"] <= call["returned"])
        struck |= {n["machine"] for n in harms if any(f.began <= n["time"] for f in troubles)}
        # The agent of a machine that was just bought may not listen yet.
        since, until = call["called"] - SETTLING_SECONDS, call["returned"]
        new = {note["machine"] for note in record.notes["bought"] if since < note["time"] < until}
        if troubles and _is_refused(record, call) and call["at"] not in struck:
            named = {*re.findall(r"m\d+", " ".join(SILENT.findall(call["stderr"])))}
            named |= {call["join"] or "desk"} if NOBODY in call["stderr"] else set()
            # The far side of a split is known by its sides, and not by its first victim.
            if (named := named - struck - new) and not any(
                "split" in fault.kind for fault in troubles
            ):
                yield call, f"found {sorted(named)} silent: {call['stderr'].strip()!r}"


def _is_refused(record: Calls, call: dict) -> bool:
    """A `status` that succeeds with no epoch has refused to give one."""
    has_failed = call["code"] == 1 or call.get("epoch", 0) is None
    return has_failed and call["command"] != "predict" and _trains(record, call)


def reasons_are_true(record: Calls) -> Breaches:
    """`status` tells of a cut in the network only when a fault of that sort was dealt."""
    for call in record.states:
        reason, times = call["reply"].get("reason") or "", (call["called"], call["returned"])
        if "the network is cut" in reason and not stalls.has_grounds(record, "network", *times):
            yield call, f"said {reason!r}"


def corrupt_is_true(record: Calls) -> Breaches:
    """Whatever else is amiss, only stored data that a fault has spoilt may be called corrupt."""
    for call in record.calls:
        if "error (corrupt)" in call["stderr"]:
            harms = [f for f in record.faults if f.kind in SPOILING]
            since, until = call["called"] - REPAIR_SECONDS, call["returned"]
            if not any(fault.began <= until and since <= fault.over for fault in harms):
                yield call, repr(call["stderr"].strip())


def losses_are_true(record: Calls) -> Breaches:
    """Giving up saved epochs is offered only when a fault may have taken all their copies."""
    for call in record.calls:
        words = f"{call['stderr']} {call.get('reply', {}).get('reason') or ''}"
        if "--redo-lost-epochs" in words and not record.may_go_back(call):
            yield call, repr(words.strip())


def verify_is_current(record: Calls) -> Breaches:
    """`verify` passes only on two good copies of the latest announced epoch, or of a later one."""
    for call in record.calls:
        if call["command"] == "verify" and call["code"] == 0 and not record.may_go_back(call):
            on_two = (f for f in call["reply"]["findings"] if len(f["good"]) > 1)
            newest = max((f["epoch"] for f in on_two if f.get("copies", 2) > 1), default=None)
            # Epochs that the run removes during the call are rightly left out.
            moved = record.announced(call["returned"] + 1) - record.announced(call["called"])
            if (
                newest is None or newest < record.announced(call["called"])
            ) and moved < KEPT * record.save_every:
                yield call, f"passed, having read no epoch later than {newest}"


def state_is_true(record: Calls) -> Breaches:
    """`status` says `stalled` once a worker is away for 10 s, and never that a live run is over."""
    away = [
        f for f in record.faults if f.stall == "must" and f.nodes and f.kind not in stalls.RESTARTED
    ]
    away += [f for f in record.faults for note in record.notes["held"] if note["id"] == f.id]
    away = [f for f in away if f.kind != "corrupt_copies"]
    moves = [commit.time for commit in record.commits] + [
        e["time"] for e in record.seen("node_started")
    ]
    for call in record.states:
        state, since, until = (
            call["reply"]["state"],
            call["called"] - stalls.REPORT_SECONDS,
            call["returned"],
        )
        # Once a spare may have taken over and be loading, the run is about to train.
        held = any(
            f.began < since - 1 and until < min(f.healed, f.began + 4 + REPLACE_AFTER_SECONDS)
            for f in away
        )
        if (
            state != "stalled"
            and held
            and not any(since < time < until + LEDGER_SECONDS for time in moves)
        ):
            yield call, f"said `{state}`, with a worker away and nothing saved for 10 s"
        elif state in ("stopped", "finished") and _trains(record, call):
            yield call, f"said `{state}` of a run that nobody had stopped"
        elif state in ("stopped", "finished") and _goes_on_alone(record, call):
            yield call, f"said `{state}` of a run that went on without `train`"


def backup_lag_is_true(record: Calls) -> Breaches:
    """`status` does not count an epoch as lacking that was read from the backup well before."""
    read = Highest((note["time"], note["epoch"]) for note in record.notes["backed_up"])
    for call in record.states:
        behind = (call["reply"].get("backup") or {}).get("epochs_behind")
        known = read.before(call["called"] - CATCH_UP_SECONDS)
        if behind and call.get("epoch") and call["epoch"] - behind < known:
            yield call, f"put the backup at epoch {call['epoch'] - behind}, when it had {known}"


def _goes_on_alone(record: Calls, call: dict) -> bool:
    """Whether epochs were committed well after the call, before anyone typed `train` again."""
    notes, since = record.notes["train"], call["called"]
    if [note["running"] for note in notes if note["time"] <= since][-1:] != [False]:
        return False
    typed = next((n["time"] for n in notes if n["time"] > since and n["running"]), inf)
    return any(call["returned"] + LEDGER_SECONDS < it.time < typed for it in record.commits)


def _trains(record: Calls, call: dict) -> bool:
    """Whether `stratum train` followed the run from well before the call until well after it."""
    notes = [note for note in record.notes["train"] if note["time"] < call["returned"] + 1]
    ends = [event["time"] for event in record.events("finished", "failed")]
    is_over = any(time < call["returned"] + 30 for time in ends[-1:])
    return (
        bool(notes)
        and notes[-1]["running"]
        and notes[-1]["time"] < call["called"] - 20
        and not is_over
    )


PROMISES = {
    "never older than an announced epoch": never_older,
    "never older than an earlier answer": never_back,
    "only saved epochs": only_saved,
    "no epoch is given without a node": none_saved_without_a_node,
    "no epoch is given in a stall": none_saved_in_a_stall,
    "clients get the reference's bits": right_bits,
    "no hang and no crash": no_hang_or_crash,
    "a saved epoch is not denied": denies_nothing_saved,
    "a healthy run answers": healthy_run_answers,
    "only struck machines are silent": refusals_are_grounded,
    "status tells the true reason": reasons_are_true,
    "only harmed data is called corrupt": corrupt_is_true,
    "only lost epochs are called lost": losses_are_true,
    "verify vouches for the latest epoch": verify_is_current,
    "status tells the true state": state_is_true,
    "status tells the backup's lag": backup_lag_is_true,
}


def breaches(folder: Path) -> dict[str, list[str]]:
    if not (folder / "calls.jsonl").exists():
        return {}
    record = Calls(folder)
    return {
        promise: [f"{record.describe(call)} {how}" if call else how for call, how in check(record)]
        for promise, check in PROMISES.items()
    }
