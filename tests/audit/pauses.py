"""The promise that a fault which ends within `replace_after_seconds` costs only its own length."""

import re
from collections.abc import Iterator
from itertools import pairwise

from .record import REPLACE_AFTER_SECONDS, Fault, Record
from .stalls import EPOCHS_THAT_PROVE_RECOVERY

EXTRA_SECONDS = 3
#: How far nodes may run ahead of the saving, beyond their staleness.
UNSAVED_EPOCHS = 4
#: Faults that hold the nodes up for as long as they last.
HOLDING = ("cut_machine", "cut_one_way", "freeze_node", "freeze_machine")
#: Faults that lose no state.
PAUSES = (
    *HOLDING,
    *("cut_link", "firewall_nodes", "freeze_agent", "freeze_coordinator", "freeze_etcd_quorum"),
    *("hung_disk", "slow_disk", "slow_disks", "crawling_node"),
)


def cost_only_their_length(record: Record) -> Iterator[str]:
    """An epoch's `seconds` count afresh when its nodes start again, so they show a restart."""
    saves = [event for event in record.seen("epoch_saved") if "seconds" in event]
    for fault in _pauses(record) if saves else []:
        until = record.until_moved(fault)
        if any(fault.began < e["time"] < until for e in record.seen("node_started")):
            yield f"{fault}: a node was started again"
        for move in record.seen("replanned") if not fault.slows else []:
            is_due = fault.began < move["time"] < fault.over and not record.gives_way(move)
            if is_due and _is_laid_to(fault, move, saves):
                yield f"{fault}: it was taken for slowness: {move['reason']}"
        usual = max(record.usual_seconds(), _pace_before(record, fault))
        ended = _lifted(record, fault)
        after = next((event["time"] for event in saves if event["time"] > ended), None)
        if after and after - ended > usual + EXTRA_SECONDS:
            yield f"{fault}: the next epoch came {after - ended:.1f} s after it was healed"
        longest = max(
            (
                e["seconds"] * record.save_every
                for e in saves
                if fault.began < e["time"] <= fault.over
            ),
            default=0,
        )
        # On real machines the victim may be a spare, which holds nothing up.
        holds = fault.kind in HOLDING and fault.stall == "must"
        if holds and longest < fault.healed - fault.began - EXTRA_SECONDS:
            yield f"{fault}: no epoch lasted through it, so one was begun again"


def redo_nothing(record: Record) -> Iterator[str]:
    """Epochs' `seconds` add up to the time that has passed, unless work was thrown away.

    That is the run's own word. With long epochs the clock alone shows it, wherever the fault fell.
    """
    saves = [event for event in record.seen("epoch_saved") if "seconds" in event]
    for fault in _pauses(record):
        spell = [event for event in saves if event["time"] <= fault.began][-1:]
        until = record.until_moved(fault)
        spell += [event for event in saves if fault.began < event["time"] <= until]
        # Epochs that the nodes had in hand were timed before they began to wait.
        in_hand = 0 if fault.kind in HOLDING else UNSAVED_EPOCHS + record.setup.get("staleness", 0)
        if sum(event["time"] > fault.healed for event in spell) <= max(1, in_hand):
            continue
        passed = spell[-1]["time"] - spell[0]["time"]
        lost = passed - record.save_every * sum(event["seconds"] for event in spell[1:])
        if lost > EXTRA_SECONDS:
            yield f"{fault}: {lost:.1f} s belong to no epoch"
        if record.setup.get("has_long_epochs") and fault.kind in HOLDING:
            *others, longest = sorted(b["time"] - a["time"] for a, b in pairwise(spell))
            other = max(*others, _pace_before(record, fault))
            extra = longest - other - (_lifted(record, fault) - fault.began)
            if extra > EXTRA_SECONDS:
                yield f"{fault}: its epoch took {extra:.1f} s more than the fault and any other"


def _pace_before(record: Record, fault: Fault) -> float:
    """By the clock, the epoch before the fault, if no other touched it. A host's load varies."""
    times = [e["time"] for e in record.seen("epoch_saved") if e["time"] <= fault.began][-2:]
    if len(times) < 2 or any(f.began < times[1] and times[0] < f.healed for f in record.faults):
        return 0
    # One that a check or a change of plan began anew took just what a pause must not.
    was_restarted = any(times[0] < e["time"] < times[1] for e in record.seen("node_started"))
    return 0 if was_restarted else times[1] - times[0]


def _is_laid_to(fault: Fault, move: dict, saves: list[dict]) -> bool:
    """Whether a move's reason names the paused machine, or a pace that no epoch had just before."""
    before = [e["seconds"] for e in saves if e["time"] <= fault.began][-EPOCHS_THAT_PROVE_RECOVERY:]
    pace = re.search(r"an epoch takes ([\d.]+) (ms|s)\b", move["reason"])
    # A machine that was lost earlier has come back, which has nothing to do with any pace.
    if back := re.fullmatch(r"machines? (.+) (?:is|are) available; .* fits again", move["reason"]):
        return bool({*fault.machines} & {*re.findall(r"[\w-]+", back[1])})
    is_new = not pace or float(pace[1]) / {"ms": 1000, "s": 1}[pace[2]] > max(before, default=0)
    return is_new or any(f"{machine}'s" in move["reason"] for machine in fault.machines)


def _lifted(record: Record, fault: Fault) -> float:
    """A fault is noted as healed just before that is done, which for one that pulses takes long."""
    ends = (note["time"] for note in record.notes["lifted"] if note["id"] == fault.id)
    return next(ends, fault.healed)


def _pauses(record: Record) -> Iterator[Fault]:
    """Those that had their round to themselves, and met no check by `recompute_every`."""
    rechecks = record.rechecks()
    for fault in record.faults:
        alone = sum(other.over == fault.over for other in record.faults) == 1
        alone &= not any(since < fault.healed and fault.began < end for since, end in rechecks)
        if alone and fault.kind in PAUSES and fault.healed - fault.began < REPLACE_AFTER_SECONDS:
            yield fault
