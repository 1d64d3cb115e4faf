"""The promises about stalls. Times are those at which a reader had the news, where known."""

import re
from collections.abc import Iterator
from itertools import pairwise, takewhile

from .record import REPLACE_AFTER_SECONDS, Fault, Record

REPORT_SECONDS = 10
#: The least default, which no audited job changes.
#: A new command first reads its dataset, starts its launcher and plans, which is work that moves.
#: It gets no such time while a machine is held away.
STARTING_SECONDS = 30
#: How many times as long these faults can make an epoch. Any worse slowness must be reported.
SLOWDOWNS = {
    "slow_disk": 7,
    "saturate_cpu": 9,
    "slow_machine": 10,
    "slow_nodes_for_long": 10,
    "strike_while_moving": 10,
    "crowded_links": 25,
}
#: More than the nodes can have had in hand when a fault struck.
EPOCHS_THAT_PROVE_RECOVERY = 6
#: Faults that take the log's writer, so that nothing can be told while they last.
MUTING = ("blackout", "blackout_and_disk_loss", "lose_desk", "kill_submitter")
#: Faults that do their harm at once, however soon they are healed.
LASTING = (
    "kill_",
    "power_loss",
    "empty_disk",
    "old_disk",
    "lose_machine",
    "corrupt_copies",
    "corrupt_files",
)
#: Faults whose victims are started again at once, and so are not held away.
RESTARTED = ("kill_node", "kill_agent")
#: Faults that need not stall a run, but do come between their machine's nodes and their work.
HINDERING = ("corrupt_frames", "cut_link", "firewall_", "full_disk", "hung_disk")
#: What must be in the name of a fault for a stall to have this cause. The desk has the dataset.
GROUNDS = {
    "disk": ("full_disk", "hung_disk", "slow_disks"),
    "corrupt": ("corrupt",),
    "network": (
        "cut",
        "firewall",
        "split",
        "corrupt_frames",
        "crash_while",
        "predict_",
        "no_train",
        "_unseen",
    ),
    "dataset": (),
    "diverged": (),
}


def nothing_saved(record: Record) -> Iterator[str]:
    stalled = False
    for event in record.events("stalled", "resumed", "epoch_saved"):
        if event["event"] != "epoch_saved":
            stalled = event["event"] == "stalled"
        elif stalled:
            yield f"epoch {event['epoch']} was saved between `stalled` and `resumed`"


def nothing_saved_without(record: Record) -> Iterator[str]:
    """Whatever the log calls a stall: while a node is held away, only epochs in hand are saved."""
    news = record.seen("epoch_saved", "node_started")
    for fault in record.faults:
        if fault.stall == "must" and fault.nodes and fault.kind not in RESTARTED:
            until = min(fault.healed, replaced_unlogged(record, fault))
            during = (event for event in news if fault.began < event["time"] < until)
            saved = list(takewhile(lambda event: event["event"] == "epoch_saved", during))
            if len(saved) >= EPOCHS_THAT_PROVE_RECOVERY:
                yield f"{fault}: {len(saved)} epochs were saved, with no node replaced"


def reported(record: Record) -> Iterator[str]:
    """Each stall is in the log, on the terminal and in `status` in time, and names the victim."""
    news = record.seen("stalled", "resumed")
    for fault in _first_blows(record):
        deadline = fault.began + REPORT_SECONDS
        # If this fault need not stall the run, a stall after the next one may be that one's alone.
        until = min(deadline, fault.over if fault.stall == "must" else _alone_until(record, fault))
        timely = [event for event in news if fault.began <= event["time"] <= until]
        stalls = [event for event in timely if event["event"] == "stalled"]
        lasted = fault.healed > deadline or fault.kind.startswith(LASTING)
        if not stalls:
            has_ended = took_the_log(record, fault) and _is_requeued(record, fault.began, deadline)
            if fault.stall == "must" and lasted and (not has_ended or "cut" in fault.kind):
                yield f"{fault}: no `stalled` within {REPORT_SECONDS} s"
            continue
        if lasted and not any(_names(stall, fault) for stall in stalls):
            yield f"{fault}: the victim is not named by {[stall['reason'] for stall in stalls]}"
        named = {node for stall in stalls for node in stall["unreachable"]}
        if _holds_all_away(fault) and (unnamed := set(fault.nodes) - named):
            yield f"{fault}: nodes {sorted(unnamed)} are not named"
        printed = [n for n in record.notes["terminal"] if fault.began <= n["time"] <= deadline]
        if record.notes["seen"] and not printed:
            yield f"{fault}: nothing on the terminal"
        deadline = _stalled_since(record, fault, stalls[0]) + REPORT_SECONDS
        answers = [n for n in record.notes["status"] if fault.began <= n["time"] <= deadline]
        stood = all(e["event"] == "stalled" for e in news if fault.began <= e["time"] <= deadline)
        agreed = any(note["reply"]["state"] == "stalled" for note in answers)
        # A batch job that waits to start again is not running, and `status` says that.
        agreed |= any(_is_requeued(record, fault.began, n["time"]) for n in answers)
        if record.notes["status"] and stood and not agreed:
            yield f"{fault}: `status` did not say so within {REPORT_SECONDS} s"


def later_victims_named(record: Record) -> Iterator[str]:
    """A fault that strikes a troubled run is named in time too, unless it is named already."""
    news, first = record.seen("stalled", "resumed"), list(_first_blows(record))
    for fault in record.faults:
        deadline = fault.began + REPORT_SECONDS
        if fault.stall == "must" and fault.healed > deadline and fault not in first:
            standing = [event for event in news if event["time"] < fault.began][-1:]
            words = standing + [e for e in news if fault.began <= e["time"] <= deadline]
            if not any(word["event"] == "stalled" and _names(word, fault) for word in words):
                yield f"{fault}: not named by {[word.get('reason') for word in words]}"


def blames_rightly(record: Record) -> Iterator[str]:
    """Ten seconds after one machine or node is lost, the latest word names no healthy node."""
    news = record.seen("stalled", "resumed")
    for fault in _first_blows(record):
        deadline = fault.began + REPORT_SECONDS
        timely = [event for event in news if fault.began <= event["time"] <= deadline]
        if fault.stall == "must" and fault.healed > deadline and timely:
            since = (f for f in record.faults if fault.began <= f.began <= timely[-1]["time"])
            struck = {node for other in since if _harms_nodes(other) for node in other.nodes}
            struck |= _ended_nodes(record, fault, timely[-1]["time"])
            innocent = set(timely[-1].get("unreachable", [])) - struck
            is_excused = _is_requeued(record, fault.began, timely[-1]["time"])
            if innocent and not is_excused and not _names_both_ends(record, fault, timely[-1]):
                yield f"{fault}: nodes {sorted(innocent)} are blamed too: {timely[-1]['reason']}"


def never_silent(record: Record) -> Iterator[str]:
    """Ten seconds never pass without a saved epoch or a stall, beyond what a slowed epoch takes."""
    marks = record.seen("epoch_saved", "stalled", "resumed") + record.notes["train"]
    finishes = [event["time"] for event in record.seen("finished")]
    marks.sort(key=lambda mark: mark["time"])
    allowed = REPORT_SECONDS + record.usual_seconds() * record.setup.get("has_long_epochs", 0)
    for before, after in pairwise(marks) if record.faults else []:
        seconds = after["time"] - before["time"]
        if before.get("running") and seconds > _time_to_start(record, before["time"]):
            yield f"a new `train` told nothing for {seconds:.1f} s, until {after['time']:.1f}"
        if before.get("event") not in ("epoch_saved", "resumed"):
            continue
        faults = [f for f in record.faults if f.began < after["time"] and f.over > before["time"]]
        slowed_until = (_slowed_until(record, f, before["time"]) for f in faults if f.slows)
        first_began = [fault.began for fault in faults[:1]]
        # A finished run's command may go on for a while, to collect its epochs.
        until = min([after["time"], *(at for at in finishes if at >= before["time"])])
        seconds = until - max([before["time"], *first_began, *slowed_until])
        if seconds > allowed:
            load = record.load(before["time"], until)
            yield f"{seconds:.1f} s with no epoch and no stall, until {after['time']:.1f}{load}"


def _time_to_start(record: Record, typed: float) -> float:
    """How long a new command may tell nothing."""
    held = [f for f in record.faults if f.nodes and _holds_all_away(f) and f.kind not in MUTING]
    deadlines = ((max(typed, fault.began) + REPORT_SECONDS, fault.healed) for fault in held)
    return min([STARTING_SECONDS, *(due - typed for due, healed in deadlines if due < healed)])


def _slowed_until(record: Record, fault: Fault, since: float) -> float:
    """Until when that fault can explain that no epoch has followed the one of `since`."""
    stretched = SLOWDOWNS.get(fault.kind, 0) * record.usual_seconds()
    return min(fault.healed, max(since, fault.began) + stretched)


def causes_true(record: Record) -> Iterator[str]:
    """A cause that asks the user to act is given only when a fault of that sort was dealt."""
    for stall in record.events("stalled") if record.faults else []:
        cause, time = stall.get("cause"), stall["time"]
        if cause in GROUNDS and not has_grounds(record, cause, time, time):
            yield f"at {time:.1f}, `{cause}`: {stall['reason']}"


def has_grounds(record: Record, cause: str, since: float, until: float) -> bool:
    """Whether a fault of that sort stood between those times. A cut ends with those behind it."""

    def end(fault: Fault) -> float:
        harms = (note["time"] for note in record.notes["harm"] if note["time"] > fault.began)
        lost = next(harms, fault.over) if fault.kind.endswith("_unseen") else fault.over
        return min(fault.over, lost + REPORT_SECONDS)

    dealt = (fault.kind for fault in record.faults if fault.began <= until and since <= end(fault))
    return any(sort in kind for kind in dealt for sort in GROUNDS[cause])


def advice_true(record: Record) -> Iterator[str]:
    """Giving up saved epochs is offered only when a fault may have taken all their copies."""
    for stall in record.events("stalled") if record.faults else []:
        dealt = (f.kind for f in record.faults if f.began <= stall["time"] <= f.over)
        if "--redo-lost-epochs" in stall["reason"] and not any("lose_most" in it for it in dealt):
            yield f"at {stall['time']:.1f}: {stall['reason']}"


def never_false(record: Record) -> Iterator[str]:
    excuses = [fault for fault in record.faults if fault.stall != "never"]
    if not record.faults and not record.notes:
        return
    for note in record.notes["terminal"]:
        is_excused = any(fault.began <= note["time"] <= fault.over for fault in excuses)
        if "in Slurm job" in note["line"] and not is_excused:
            yield f"at {note['time']:.1f}, on the login machine: {note['line']}"
    for stall in record.events("stalled"):
        is_excused = any(fault.began <= stall["time"] <= fault.over for fault in excuses)
        if not (is_excused or _awaits_scheduler(record, stall) or record.gives_way(stall)):
            last = [fault for fault in record.faults if fault.began <= stall["time"]][-1:]
            yield f"at {stall['time']:.1f}, after {', '.join(map(str, last))}: {stall['reason']}"


def took_the_log(record: Record, fault: Fault) -> bool:
    """Whether it struck the whole of Slurm's first machine, whose command writes the log."""
    is_of_a_part = re.search("_node|_agent|_coordinator|etcd|corrupt", fault.kind)
    return record.setup.get("launcher") == "slurm" and "m0" in fault.machines and not is_of_a_part


def replaced_unlogged(record: Record, fault: Fault) -> float:
    """When a spare took over from the host that logs nodes' starts, as the kernel shows."""
    if not took_the_log(record, fault):
        return float("inf")
    nodes = [row for n in record.notes["processes"] for row in n["all"] if row["role"] == "node"]
    earlier = (event for event in record.seen("node_started") if event["time"] <= fault.began)
    workers = {event["node"]: event["machine"] for event in earlier}.values()
    of_spares = (row for row in nodes if row["machine"] not in workers)
    starts = [row["started"] for row in of_spares if row.get("started", 0) > fault.began]
    return max(min(starts, default=float("inf")), fault.began + REPLACE_AFTER_SECONDS)


def _names_both_ends(record: Record, fault: Fault, stall: dict) -> bool:
    """Whether a cut left the log's writer alone, as all others' loss would, and it says so."""
    sides = (n["sides"] for n in record.notes["split"] if fault.began <= n["time"] <= fault.healed)
    is_alone = any(re.findall(r"m\d+", " ".join(side)) == ["m0"] for it in sides for side in it)
    is_alone &= record.setup.get("launcher") == "slurm"
    is_alone |= took_the_log(record, fault) and fault.kind.startswith(
        ("cut_machine", "cut_one_way")
    )
    return is_alone and "it is this host that is cut off, with m0" in stall["reason"]


def _is_requeued(record: Record, since: float, until: float) -> bool:
    """Whether Slurm ended the job between those times, and with it every machine's agent."""
    ends = (n for n in record.notes["train"] if since <= n["time"] <= until and not n["running"])
    return record.setup.get("launcher") == "slurm" and any(ends)


def _awaits_scheduler(record: Record, stall: dict) -> bool:
    """Whether Ray or Slurm had yet to start the agents of a command that was just typed."""
    typed = [n["time"] for n in record.notes["train"] if n["time"] <= stall["time"]][-1:]
    if not typed or record.setup.get("launcher", "manual") == "manual":
        return False
    started = (e for e in record.events("node_started") if typed[0] <= e["time"] <= stall["time"])
    return "waits for machines" in stall["reason"] and not any(started)


def report_seconds(record: Record) -> Iterator[tuple[Fault, float]]:
    """From a fault to its stall, unless the run plainly trained on in between."""
    news = record.seen("stalled", "epoch_saved")
    for fault in _first_blows(record):
        until = _alone_until(record, fault)
        first = [e for e in news if fault.began <= e["time"] <= until][:EPOCHS_THAT_PROVE_RECOVERY]
        if times := [event["time"] for event in first if event["event"] == "stalled"]:
            yield fault, times[0] - fault.began


def recovery_seconds(record: Record) -> Iterator[tuple[Fault, float]]:
    """From the end of a round's last fault to the next saved epoch."""
    saves = [event["time"] for event in record.seen("epoch_saved")]
    for fault in record.faults:
        if all(other.healed <= fault.healed for other in record.faults if other.over == fault.over):
            later = next((time for time in saves if time > fault.healed), None)
            if later:
                yield fault, later - fault.healed


def _first_blows(record: Record) -> Iterator[Fault]:
    """The faults that struck a healthy run. The others have `later_victims_named`."""
    news = record.seen("stalled", "resumed")
    for fault in record.faults:
        earlier = [event["event"] for event in news if event["time"] < fault.began]
        troubled = any(f.began < fault.began < f.over < float("inf") for f in record.faults)
        muted = any(f.kind in MUTING and f.began <= fault.began <= f.healed for f in record.faults)
        if earlier[-1:] != ["stalled"] and not troubled and not muted:
            yield fault


def _stalled_since(record: Record, fault: Fault, stall: dict) -> float:
    """When the fault began, or a later blow if this one was over and an epoch came between."""
    blows = [other.began for other in record.faults if other.began > fault.healed]
    leavers = [pair for note in record.notes["notice"] for pair in note["leavers"].items()]
    blows += [leaver["given"] for _, leaver in leavers if leaver["has_nodes"]]
    later = min((at for at in blows if fault.began < at <= stall["time"]), default=fault.began)
    # Machines that leave in turn are one fault, which may begin with spares that stall nothing.
    own = [leaver["given"] for name, leaver in leavers if name in fault.machines]
    spares = [given for given in own if fault.began < given < later]
    over = max(spares, default=float("inf") if fault.kind.startswith(LASTING) else fault.healed)
    saved = any(over < event["time"] < later for event in record.seen("epoch_saved"))
    return later if saved else fault.began


def _alone_until(record: Record, fault: Fault) -> float:
    return min([fault.over] + [other.began for other in record.faults if other.began > fault.began])


def _holds_all_away(fault: Fault) -> bool:
    """Whether each of its nodes is out of reach for the ten seconds."""
    lasts = fault.healed > fault.began + REPORT_SECONDS
    return fault.stall == "must" and lasts and fault.kind not in (*RESTARTED, "corrupt_copies")


def _ended_nodes(record: Record, fault: Fault, time: float) -> set[int]:
    """A machine that is struck between two plans has no live node, and is known by its last."""
    if fault.nodes:
        return set()
    hosts = {e["node"]: e["machine"] for e in record.seen("node_started") if e["time"] <= time}
    return {node for node, machine in hosts.items() if machine in fault.machines}


def _harms_nodes(fault: Fault) -> bool:
    """A machine that only loses its coordinator or its member of etcd still has healthy nodes."""
    return fault.stall == "must" or fault.kind.startswith(HINDERING)


def _names(stall: dict, fault: Fault) -> bool:
    if fault.stall == "must" and fault.nodes:
        return bool(set(fault.nodes) & set(stall["unreachable"]))
    culprits = [*fault.machines, *(word for word in ("etcd", "coordinator") if word in fault.kind)]
    return bool({*culprits} & {*stall.get("machines", []), *re.findall(r"[\w-]+", stall["reason"])})
